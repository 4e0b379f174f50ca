package addresses

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
)

// N3Tape is N3's socket, for a member that shares it. What a bill depends on is read only once from there, and its reader may be
// paused or killed before its turn is saved. So each member's reads land in memory that the keeper holds, and leave traces there.
// A successor is given its predecessors' last, and any that a deposed member reads after the takeover.
type N3Tape struct {
	*udp.Conn
	memory []byte
	own    int
	// Of each member's, the traces up to these have been given to Overheard.
	given [2]uint64
	// Nor is a batch given twice while it stays in the other's landing.
	landed, landing []gtpu.Trace
	resumes         bool
}

// track is one member's part. Only that member writes it.
type track struct {
	written atomic.Uint64
	began   atomic.Int64 // its last term, once that had heard the earlier ones
	traces  [1 << 14]trace
}

func (k *track) lastAt() mono.Time { return k.traces[(k.written.Load()-1)%uint64(len(k.traces))].at }

type trace struct {
	at      mono.Time
	number  uint32
	address [4]byte
	port    uint16
	kind    gtpu.Type
}

const (
	trackBytes  = (int(unsafe.Sizeof(track{})) + 0xffff) &^ 0xffff
	memberBytes = trackBytes + udp.LandingBytes
	// Even a starved member saves what it has read within unsavedFor, or else reads no more.
	unsavedFor = 2 * time.Second
	// The numbers of requests do not come round in answersFor.
	answersFor = time.Minute
)

// openN3Tape uses the part of a file that follows N2's tape.
func openN3Tape(file int, n3 *udp.Conn) (*N3Tape, error) {
	if err := unix.Ftruncate(file, tapeBytes+2*int64(memberBytes)); err != nil {
		return nil, err
	}
	memory, err := unix.Mmap(file, tapeBytes, 2*memberBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &N3Tape{Conn: n3, memory: memory}, nil
}

// close follows that of the socket. t may be nil.
func (t *N3Tape) close(err error) error {
	if t == nil {
		return err
	}
	return errors.Join(err, unix.Munmap(t.memory))
}

func (t *N3Tape) trackOf(member int) *track {
	return (*track)(unsafe.Pointer(&t.memory[member*memberBytes]))
}

func (t *N3Tape) landingOf(member int) udp.Landing {
	return t.memory[member*memberBytes+trackBytes:][:udp.LandingBytes]
}

// Resume begins a member's term. Overheard must precede each use of what it then reads.
func (t *N3Tape) Resume(member int) {
	t.own, t.resumes, t.landed = member, true, nil
	own := t.trackOf(member)
	t.record(max(own.lastAt(), mono.Time(own.began.Load()))) // its last process may have been killed as it read
	t.LandPriorityIn(t.landingOf(member))
}

// ReadPriority is the socket's.
func (t *N3Tape) ReadPriority() []udp.Datagram {
	batch := t.Conn.ReadPriority()
	if len(batch) > 0 {
		t.record(t.PriorityReadAt())
	}
	return batch
}

// record moves the traces of the last batch to the track.
func (t *N3Tape) record(now mono.Time) {
	own, landing := t.trackOf(t.own), t.landingOf(t.own)
	next := own.written.Load()
	landing.Each(func(from netip.AddrPort, run []byte) {
		gtpu.EachTrace(from, run, func(each gtpu.Trace) {
			own.traces[next%uint64(len(own.traces))] = trace{now, each.Number, from.Addr().As4(), from.Port(), each.Type}
			next++
		})
	})
	own.written.Store(next)
	landing.Forget()
}

// Overheard calls take with what others have read since the last call.
func (t *N3Tape) Overheard(now mono.Time, take func(gtpu.Trace)) {
	other := 1 - t.own
	t.landing = t.landing[:0]
	t.landingOf(other).Each(func(from netip.AddrPort, run []byte) { // before its track, to which they may be moving
		gtpu.EachTrace(from, run, func(each gtpu.Trace) { t.landing = append(t.landing, each) })
	})
	since := now.Add(-answersFor)
	if t.resumes {
		since = max(since, mono.Time(t.trackOf(0).began.Load()), mono.Time(t.trackOf(1).began.Load()))
		t.resumes, t.given = false, [2]uint64{}
		t.replay(t.own, since, take)
		defer t.trackOf(t.own).began.Store(int64(now))
	}
	t.replay(other, since, take)
	if !slices.Equal(t.landing, t.landed) {
		for _, each := range t.landing {
			take(each)
		}
		t.landed = append(t.landed[:0], t.landing...)
	}
}

// replay leaves out the refusals and packets whose turns have been saved, since each takes more off a bill. An answer can do no harm.
func (t *N3Tape) replay(member int, since mono.Time, take func(gtpu.Trace)) {
	k := t.trackOf(member)
	end, size := k.written.Load(), uint64(len(k.traces))
	lastAt := k.lastAt()
	for i := max(t.given[member], end-min(end, size)); i < end; i++ {
		if each := k.traces[i%size]; each.at >= since && (each.kind == gtpu.EchoResponse || lastAt.Sub(each.at) < unsavedFor) {
			take(gtpu.Trace{From: netip.AddrPortFrom(netip.AddrFrom4(each.address), each.port), Type: each.kind, Number: each.number})
		}
	}
	t.given[member] = end
}
