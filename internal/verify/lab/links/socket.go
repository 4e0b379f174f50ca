// Package links puts the lab's network below a process's socket: delay,
// jitter, loss, cuts, stalls and rate caps on what it receives, and replay of what it
// sent. Every process shapes its own socket under the same Rules.
//
//	conn, err := udp.Listen(address)
//	sock := links.Shape(conn, links.Config{Topology: t, Self: node, SiteOf: siteOf, Seed: seed, Rules: rules})
//	sock.SetRules(worse) // from any goroutine
//
// A sender is known by its address in the topology; any other address is a
// phone. The radio protocol always takes the radio link, so one socket can be a
// gateway and hold phones too. Delay counts from the kernel's time of arrival,
// so the pace of the reading loop does not add to it.
package links

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// maxDrains bounds the system calls with which one turn empties the real socket.
const maxDrains = 16

// drainEvery is how often ReadPriority empties it within a turn.
const drainEvery = time.Millisecond

// Config says whose socket is shaped.
type Config struct {
	Topology *federation.Topology
	Self     session.NodeID           // a node, or a gateway with or without phones
	SiteOf   func(session.NodeID) int // of a ground node, from 1; zero for a plane's
	Phones   Phones
	Seed     uint64
	Rules    Rules
}

// Socket is a udp.Socket at the far end of the lab's links. Any goroutine may
// call Wake, SetRules, SetTopology, Record and Replay.
type Socket struct {
	conn       *udp.Conn
	cfg        Config
	topology   *federation.Topology
	rules      Rules
	line       *line
	tape       tape
	backlog    bool
	readAt     mono.Time
	priorityAt mono.Time // when that queue was last read
	arriving   bool      // the last look at the real socket found something
	closed     bool
	woken      atomic.Bool

	ordered atomic.Bool
	mutex   sync.Mutex
	orders  []func(s *Socket, now mono.Time) // from other goroutines, for the one that reads
}

// Shape wraps conn, which it then owns.
func Shape(conn *udp.Conn, cfg Config) *Socket {
	s := &Socket{conn: conn, cfg: cfg, topology: cfg.Topology, rules: cfg.Rules, line: newLine(cfg)}
	s.tape.rand = s.line.rand
	return s
}

func (s *Socket) order(do func(s *Socket, now mono.Time)) {
	s.mutex.Lock()
	s.orders = append(s.orders, do)
	s.mutex.Unlock()
	s.ordered.Store(true)
	s.conn.Wake()
}

func (s *Socket) obey(now mono.Time) {
	if !s.ordered.Load() {
		return
	}
	s.ordered.Store(false)
	s.mutex.Lock()
	orders := s.orders
	s.orders = nil
	s.mutex.Unlock()
	for _, do := range orders {
		do(s, now)
	}
}

// SetRules replaces the rules. It keeps their slices.
func (s *Socket) SetRules(rules Rules) {
	s.order(func(s *Socket, now mono.Time) {
		s.rules = rules
		s.line.configure(now, s.topology, &s.rules)
	})
}

// SetTopology makes new nodes known.
func (s *Socket) SetTopology(t *federation.Topology) {
	s.order(func(s *Socket, now mono.Time) {
		s.topology = t
		s.line.configure(now, t, &s.rules)
	})
}

// Record starts or stops keeping a sample of everything sent, for Replay.
func (s *Socket) Record(on bool) { s.order(func(s *Socket, _ mono.Time) { s.tape.recording = on }) }

// Replay sends everything kept once more, to the same receivers, a few datagrams a millisecond.
func (s *Socket) Replay() { s.order(func(s *Socket, now mono.Time) { s.tape.rewind(now) }) }

// Send implements udp.Socket.
func (s *Socket) Send(to netip.AddrPort, data []byte) {
	s.conn.Send(to, data)
	s.line.countSent(to, data)
	if s.tape.recording {
		s.tape.note(mono.Now(), to, data)
	}
}

// Flush implements udp.Socket.
func (s *Socket) Flush() { s.conn.Flush() }

// Discard implements udp.Socket.
func (s *Socket) Discard() { s.conn.Discard() }

// Wake implements udp.Socket.
func (s *Socket) Wake() {
	s.woken.Store(true)
	s.conn.Wake()
}

// Close implements udp.Socket.
func (s *Socket) Close() error {
	s.closed = true
	return s.conn.Close()
}

// ReadAt returns the time up to which the last Read counted Datagram.Waited.
func (s *Socket) ReadAt() mono.Time { return s.readAt }

// LocalAddr returns the address that the socket is bound to.
func (s *Socket) LocalAddr() netip.AddrPort { return s.conn.LocalAddr() }

// Counters adds the counters of the links and of the real socket. Call it from the goroutine that reads.
func (s *Socket) Counters(into map[string]uint64) {
	s.conn.Counters(into)
	into["links_cut"] += s.line.cut
	into["links_lost"] += s.line.lost
	into["links_overflowed"] += s.line.overflowed
	into["links_replayed"] += s.tape.replayed
	into[RadioBytes] += s.line.bytes[radio]
	into[FeederBytes] += s.line.bytes[feeder]
	into[CrosslinkBytes] += s.line.bytes[crosslink]
	into[TerrestrialBytes] += s.line.bytes[terrestrial]
}

// Read implements udp.Socket.
func (s *Socket) Read(notBefore, until mono.Time) []udp.Datagram {
	if s.backlog || s.line.nextPriority() <= s.priorityAt {
		notBefore = 0
	}
	for now := mono.Now(); ; {
		s.obey(now)
		s.wait(now, notBefore, until)
		now = mono.Now()
		if s.tape.play(now, s.conn) {
			s.conn.Flush()
		}
		if now < notBefore && !s.conn.Backlog() {
			continue
		}
		batch := s.line.take(now)
		s.readAt = now
		s.backlog = s.line.next() <= now || s.conn.Backlog()
		// With a link of no delay, every arrival ends the wait. The caller's next
		// notBefore then keeps that from happening once per datagram.
		if woken := s.woken.Swap(false); woken || s.conn.Stirred() || len(batch) > 0 || s.line.nextPriority() <= now || now >= until || s.line.shortest == 0 || s.closed {
			return batch
		}
	}
}

// OpenPriorityQueue is that of a udp.Conn, and precedes the first Read. The datagrams are set apart where the kernel would do that: at the far end of their links.
func (s *Socket) OpenPriorityQueue() error {
	s.line.priority = new(hold)
	return nil
}

// ReadPriority implements udp.PriorityQueue.
func (s *Socket) ReadPriority() []udp.Datagram {
	if s.line.priority == nil {
		return nil
	}
	s.priorityAt = mono.Now()
	if s.priorityAt.Sub(s.readAt) >= drainEvery {
		s.drain(0, 0)
	}
	return s.line.priority.take(s.priorityAt)
}

// wait sleeps until something may be due, and moves arrivals onto their links.
func (s *Socket) wait(now, notBefore, until mono.Time) {
	until = min(until, s.line.next(), s.line.nextPriority(), s.tape.next())
	if s.woken.Load() {
		until = 0
	}
	if s.line.shortest > 0 && s.arriving && !s.conn.Backlog() {
		// Nothing that arrives from now on can be due before the shortest delay has passed.
		s.conn.Doze(notBefore, min(until, now.Add(s.line.shortest)))
		until = 0
	}
	s.drain(notBefore, until)
}

// drain moves arrivals onto their links. It waits for the first as Read does.
func (s *Socket) drain(notBefore, until mono.Time) {
	for range maxDrains {
		batch := s.conn.Read(notBefore, until)
		for _, d := range batch {
			s.line.admit(s.conn.ReadAt().Add(-d.Waited), d)
		}
		s.arriving = len(batch) > 0
		if !s.conn.Backlog() {
			return
		}
		notBefore, until = 0, 0
	}
}
