package addresses

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/edge/sctp"
)

// The active member answers ARP for the edge's addresses (RFC 826), and announces and defends them (RFC 5227). It sends only in
// answer, which its gate calls. A member that was paused just there can still send one stale reply. So every reply goes with an
// announcement, which its successor hears and contradicts at once.
const (
	// After a takeover it announces at once, and then after twice as long each time, from the least pause to the most.
	leastPause, mostPause = 10 * time.Millisecond, 2 * time.Second
	// It contradicts others that often at most, so that two machines that are given one address do not flood the link.
	defendEvery = 10 * time.Millisecond
	// mostReplies may wait. Further requests are left to be asked again.
	mostReplies = 512

	macBytes       = 6
	request, reply = 1, 2
)

var (
	arpOfIPv4 = []byte{0, 1, 8, 0, macBytes, 4, 0} // up to the operation's low byte
	everybody = [macBytes]byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff}
)

type station struct {
	address netip.Addr
	mac     [macBytes]byte
}

type arp struct {
	operation      byte
	sender, target station
}

func (a arp) bytes() []byte {
	return slices.Concat(arpOfIPv4, []byte{a.operation}, a.sender.mac[:], a.sender.address.AsSlice(), a.target.mac[:], a.target.address.AsSlice())
}

func parseARP(b []byte) (a arp, ok bool) {
	const senderAt, stationBytes = 8, macBytes + 4
	if len(b) < senderAt+2*stationBytes || !bytes.HasPrefix(b, arpOfIPv4) {
		return a, false
	}
	at := func(b []byte) station { return station{netip.AddrFrom4([4]byte(b[macBytes:])), [macBytes]byte(b)} }
	return arp{b[senderAt-1], at(b[senderAt:]), at(b[senderAt+stationBytes:])}, true
}

// speaker is ARP on one interface.
type speaker struct {
	device int
	socket int
	stop   func() // its reading
	due    atomic.Bool

	mu          sync.Mutex
	own         []station
	mac         [macBytes]byte // the interface's
	wake        func()         // nil while it stands by
	replies     []arp
	timer       *time.Timer
	pause       time.Duration
	defendedAt  time.Time
	contestedAt time.Time // when another machine first claimed an address, since this one last announced it
}

func openSpeaker(device int, mac [macBytes]byte) (*speaker, error) {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	s := &speaker{device: device, socket: socket, mac: mac}
	s.timer = time.AfterFunc(time.Hour, s.announce)
	if err = unix.Bind(socket, s.frameTo(everybody)); err == nil {
		s.stop, err = sctp.Listen(socket, s.read)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(socket))
	}
	return s, nil
}

func (s *speaker) frameTo(mac [macBytes]byte) *unix.SockaddrLinklayer {
	to := &unix.SockaddrLinklayer{Protocol: sctp.EtherType(unix.ETH_P_ARP), Ifindex: s.device, Halen: macBytes}
	copy(to.Addr[:], mac[:])
	return to
}

func (s *speaker) add(own station) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own = append(s.own, own)
}

func (s *speaker) read() {
	var frame [64]byte
	for {
		n, err := unix.Read(s.socket, frame[:])
		if err == unix.EAGAIN {
			return
		}
		if a, ok := parseARP(frame[:max(n, 0)]); ok {
			s.hear(a)
		}
	}
}

func (s *speaker) hear(a arp) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, own := range s.own {
		if a.sender.address == own.address && a.sender != own && s.contestedAt.IsZero() {
			s.contestedAt = time.Now()
		}
		switch {
		case s.wake == nil || a.sender == own:
		case a.sender.address == own.address:
			s.timer.Reset(defendEvery - time.Since(s.defendedAt))
			s.pause = leastPause
		case a.operation == request && a.target.address == own.address && len(s.replies) < mostReplies:
			s.replies = append(s.replies, arp{reply, own, a.sender})
			s.due.Store(true)
			s.wake()
		}
	}
}

func (s *speaker) announce() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.wake != nil {
		s.followMAC()
		s.timer.Reset(s.pause)
		s.pause, s.defendedAt = min(2*s.pause, mostPause), time.Now()
		s.due.Store(true)
		s.wake()
	}
}

// followMAC takes the interface's present MAC address, which a bond or a bridge changes with its ports.
func (s *speaker) followMAC() {
	name, _ := unix.Getsockname(s.socket) // with none it keeps the last
	if at, is := name.(*unix.SockaddrLinklayer); is && at.Halen == macBytes {
		was := s.mac
		s.mac = [macBytes]byte(at.Addr[:])
		for i := range s.own {
			if s.own[i].mac == was {
				s.own[i].mac = s.mac
			}
		}
	}
}

func (s *speaker) take(wake func()) {
	s.mu.Lock()
	s.wake, s.pause = wake, leastPause
	s.mu.Unlock()
	s.announce()
}

// answer sends the replies first, so that the announcements are the last that a successor hears.
func (s *speaker) answer() {
	if !s.due.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.due.Store(false)
	s.contestedAt = time.Time{}
	// One that is lost is asked for again, or announced again.
	for _, a := range s.replies {
		_ = unix.Sendto(s.socket, a.bytes(), 0, s.frameTo(a.target.mac))
	}
	s.replies = s.replies[:0]
	for _, own := range s.own {
		_ = unix.Sendto(s.socket, arp{request, own, station{address: own.address}}.bytes(), 0, s.frameTo(everybody))
	}
}

// lostFor reports whether another machine has had the addresses for so long.
func (s *speaker) lostFor(d time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.contestedAt.IsZero() && time.Since(s.contestedAt) >= d
}

func (s *speaker) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.timer.Stop()
	s.wake, s.replies = nil, nil
	s.due.Store(false)
}

func (s *speaker) close() error {
	s.leave()
	s.stop()
	return unix.Close(s.socket)
}
