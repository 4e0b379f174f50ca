package gateway

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// A node sends a packet out before anybody else can know of it, and on a slow or overloaded link that is long before. So it also writes each
// count that its home has yet to log on a slate: memory that outlives the process. The next process on that machine hands in what it finds there.
// Counts merge by maximum, so one that had been logged after all does no harm.

// A slot holds one value of a tally: its session, life, credit version, epoch and time, and then its bytes. Those are written last,
// and are zero in a free slot. The time is in seconds of mono.Time, or zero if release 0.6.0 wrote the slot.
const (
	lifeAt, creditAt, epochAt, secondsAt, takenAt = 8, 12, 16, 20, 24
	slotBytes                                     = 32
)

// Memory outlives a process.
type Memory interface {
	// Bytes returns all of it. It is zero where it has never been written.
	Bytes() []byte
	// Grow makes it longer, and reports whether it could. With CountWhenWritten, that must not move it.
	Grow() bool
}

// slate is the slots in a Memory. The zero slate has none.
type slate struct {
	memory Memory // nil once it cannot grow
	bytes  []byte
	free   []slot
}

// slot is a place on the slate, from one. Zero is none.
type slot uint32

// KeepCountsIn gives a new node its slate, and takes over the counts that earlier lives have left there. It returns how many those are.
// lastWrites are the marks of writes that the interface took from the last process, which may have died before it could count them.
func (g *Gateway) KeepCountsIn(now mono.Time, m Memory, lastWrites ...WriteMark) int {
	s := &g.counts.slate
	*s = slate{memory: m, bytes: m.Bytes()}
	for _, mark := range lastWrites {
		s.countWrite(mark)
	}
	var left []*tally
	for n := s.slots(); n > 0; n-- {
		t := s.read(now, n, g.links.Self)
		if t.Taken == 0 || !g.links.Topology.IsHome(g.links.Topology.Issuer(t.session)) {
			s.erase(n)
		} else {
			left = append(left, new(t))
		}
	}
	slices.SortStableFunc(left, func(a, b *tally) int { return cmp.Or(cmp.Compare(a.lastAt, b.lastAt), cmp.Compare(a.Taken, b.Taken)) })
	for _, t := range left {
		g.counts.add(t.lastAt, t)
	}
	return len(left)
}

func (s *slate) slots() slot { return slot(len(s.bytes) / slotBytes) }

func (s *slate) used() int { return int(s.slots()) - len(s.free) }

func (s *slate) at(n slot) []byte { return s.bytes[(n-1)*slotBytes:][:slotBytes] }

// taken returns a slot's bytes, which the goroutine that writes to the interface raises too.
func (s *slate) taken(n slot) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&s.at(n)[takenAt]))
}

func (s *slate) life(n slot) frame.Life {
	return frame.Life(binary.LittleEndian.Uint32(s.at(n)[lifeAt:]))
}

func (s *slate) read(now mono.Time, n slot, node session.NodeID) tally {
	b, order := s.at(n), binary.LittleEndian
	t := tally{session: session.ID(order.Uint64(b)), epoch: session.Epoch(order.Uint32(b[epochAt:])), slot: n, lastAt: now}
	t.Ack = frame.Ack{By: frame.GatewayIncarnation(node, s.life(n)), Credit: session.Version(order.Uint32(b[creditAt:])), Taken: s.taken(n).Load()}
	if seconds := order.Uint32(b[secondsAt:]); seconds != 0 {
		t.lastAt = min(now, mono.Time(seconds)*mono.Time(time.Second))
	}
	return t
}

// write keeps a value of a tally in a slot, or with zero in a free one. It returns the slot, or zero if there is no room or the count is a sibling's.
func (s *slate) write(n slot, t *tally, value step) slot {
	if n == 0 {
		if t.foreign || len(s.free) == 0 && !s.grow() {
			return 0
		}
		n, s.free = s.free[len(s.free)-1], s.free[:len(s.free)-1]
	}
	b, order := s.at(n), binary.LittleEndian
	order.PutUint64(b, uint64(t.session))
	order.PutUint32(b[lifeAt:], uint32(t.By.Life()))
	order.PutUint32(b[creditAt:], uint32(t.Credit))
	order.PutUint32(b[epochAt:], uint32(value.epoch))
	order.PutUint32(b[secondsAt:], uint32(value.at.Add(time.Second-1)/mono.Time(time.Second)))
	if taken := s.taken(n); taken.Load() < value.bytes {
		taken.Store(value.bytes)
	}
	return n
}

// erase frees a slot, unless that is zero.
func (s *slate) erase(n slot) {
	if n != 0 {
		s.taken(n).Store(0)
		clear(s.at(n)[:takenAt])
		s.free = append(s.free, n)
	}
}

func (s *slate) grow() bool {
	if s.memory == nil || !s.memory.Grow() {
		s.memory = nil
		return false
	}
	had := s.slots()
	s.bytes = s.memory.Bytes()
	for n := s.slots(); n > had; n-- {
		s.free = append(s.free, n)
	}
	return true
}
