// Package addresses gives an edge's process the edge's three addresses: N2, N3, and the node's own, for the mesh and the radio.
// They outlive the process, so that no gNB is told that nobody is there.
//
//	hold.go    a process's share in the sockets of a keeper
//	keeper.go  the small process that holds sockets between two of the edge's
//	standin.go what that does meanwhile
//	tape.go    the last N2 packets, which a successor reads again
//	n3tape.go  and what was last read on N3
//	link.go    addresses that belong to no machine, and the routes that bring their packets in
//	arp.go     how those move between machines
//	watch.go   whether their interfaces still work
//	yield.go   what still comes to a member that has given them up
package addresses

import (
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/sctp"
	"baton/internal/edge/sctp/assoc"
)

// Sharing says how an edge's members share its addresses.
type Sharing int

const (
	// Alone is one member, on its machine's own addresses.
	Alone Sharing = iota
	// OneMachine is two members that hold the same sockets, on their machine's own addresses. What arrives during a takeover waits.
	OneMachine
	// OneLink is two members on one Ethernet link. The addresses belong to neither machine, and move by ARP. It needs CAP_NET_ADMIN.
	OneLink
)

// SharingOf returns how a pair shares an address: OneMachine if it is this machine's own, and otherwise OneLink.
func SharingOf(address netip.Addr) (Sharing, error) {
	own, err := net.InterfaceAddrs() // to bind it would not tell, since a machine may let programs bind any
	isOwn := func(a net.Addr) bool { return strings.HasPrefix(a.String(), address.String()+"/") }
	if address.IsLoopback() || address.IsUnspecified() || slices.ContainsFunc(own, isOwn) {
		return OneMachine, nil
	}
	return OneLink, err
}

// Config says what to open.
type Config struct {
	Core, N3 netip.AddrPort
	N2       sctp.Address
	Sharing  Sharing
	// Owner is the same for all of an edge's processes, and differs from any other edge's.
	Owner string
	// OneQueue leaves Core's priority queue shut, for the lab, whose links have their own.
	OneQueue bool
	// Replaced, unless it is nil, is called when another interface has taken the place of one on the link. The Set is of no use from then on.
	Replaced func()
}

// Set is one member's hold on the addresses. Use its sockets only between Take and Leave. It is for one goroutine, but for SendN2 and Answer.
type Set struct {
	Core, N3 *udp.Conn // with their priority queues open. Core's Read is woken by the other two.
	N3Tape   *N3Tape   // nil unless the members share the sockets

	n2        *sctp.Link
	tape      *tape
	n2Hold    *hold
	udpHold   *hold // with OneMachine
	link      *link // with OneLink
	overhears bool
	stopN2    func() // ends the overhearing
	replay    bool
}

// Open opens the addresses, and stands by.
func Open(c Config) (*Set, error) {
	s := new(Set)
	if err := s.open(c); err != nil {
		return nil, errors.Join(err, s.Close(Parting{}))
	}
	return s, nil
}

func (s *Set) open(c Config) (err error) {
	if c.Sharing == OneLink {
		if s.link, err = openLink(c); err != nil {
			return err
		}
	}
	if err := s.openUDP(c); err != nil {
		return err
	}
	if err := s.openN2(c); err != nil {
		return fmt.Errorf("N2: %w", err)
	}
	if s.link != nil {
		// A keeper may have a socket for SCTP in UDP that reads no frames.
		s.overhears = s.link.flooded != nil && len(s.n2.Sockets()) > 1
		if err := s.link.speak(c.N2.Addr(), s.overhears); err != nil {
			return err
		}
	}
	if c.Sharing == OneMachine {
		if s.N3Tape, err = openN3Tape(s.tape.file, s.N3); err != nil {
			return fmt.Errorf("N3: %w", err)
		}
	}
	s.Core.WatchSocket(s.N3)
	for _, socket := range s.n2.Inputs() {
		s.Core.Watch(socket)
	}
	return s.overhear()
}

func (s *Set) openUDP(c Config) (err error) {
	listen := udp.Listen
	if c.Sharing == OneLink {
		listen = udp.ListenFloating
	}
	open := func() (_ []int, err error) {
		if s.Core, err = listen(c.Core); err != nil {
			return nil, err
		}
		if !c.OneQueue {
			if err := s.Core.OpenPriorityQueue(); err != nil {
				return nil, err
			}
		}
		if s.N3, err = listen(c.N3); err == nil {
			err = s.N3.OpenQueueFor(gtpu.Evidence())
		}
		if err != nil {
			return nil, fmt.Errorf("N3: %w", err)
		}
		return append(s.N3.Sockets(), s.Core.Sockets()...), nil
	}
	if c.Sharing != OneMachine {
		_, err := open()
		return err
	}
	if s.udpHold, err = takeHold(fmt.Sprint(c.Owner, c.Core, c.N3), nil, open); err != nil || s.N3 != nil {
		return err
	}
	if s.N3, err = udp.Adopt(s.udpHold.sockets[:2]); err == nil {
		s.Core, err = udp.Adopt(s.udpHold.sockets[2:])
	}
	return err
}

func (s *Set) openN2(c Config) (err error) {
	name := fmt.Sprint(c.Owner, c.N2.AddrPort, c.N2.UDPPort)
	if s.link != nil && c.N2.UDPPort == 0 {
		name = fmt.Sprintln(name, s.link.n2Device, s.link.flooded)
	} else if s.link != nil { // only one keeper can have the port
		name = fmt.Sprintln(name, s.link.n2Device, net.HardwareAddr{})
	}
	s.n2Hold, err = takeHold(name, []string{c.N2.AddrPort.String(), fmt.Sprint(c.N2.UDPPort)}, func() (_ []int, err error) {
		var opened *sctp.Link
		if s.link != nil {
			opened, err = sctp.OpenFloating(c.N2, s.link.n2Device, s.link.flooded)
		} else {
			opened, err = sctp.Open(c.N2)
		}
		if err != nil {
			return nil, err
		}
		file, err := newTapeFile()
		if err != nil {
			return nil, errors.Join(err, opened.Close())
		}
		return append([]int{file}, opened.Sockets()...), nil
	})
	if err != nil {
		return err
	}
	s.n2 = sctp.Adopt(c.N2, s.n2Hold.sockets[1:])
	if s.tape, err = openTape(s.n2Hold.sockets[0]); err != nil {
		return errors.Join(err, unix.Close(s.n2Hold.sockets[0]))
	}
	return nil
}

// overhear tapes what the gNBs send to the active member, where this one hears that too.
func (s *Set) overhear() (err error) {
	if s.overhears {
		inputs := s.n2.Inputs()
		s.stopN2, err = sctp.Listen(inputs[len(inputs)-1], func() {
			s.n2.Read(math.MaxInt, func(way netip.AddrPort, packet []byte) { s.tape.add(mono.Now(), way, packet) })
		})
	}
	return err
}

func (s *Set) stopOverhearing() {
	if s.stopN2 != nil {
		s.stopN2()
		s.stopN2 = nil
	}
}

// Lame returns why packets for the addresses cannot reach this machine, or nothing. Any goroutine may call it.
func (s *Set) Lame() string {
	if s.link == nil {
		return ""
	}
	return *s.link.lame.Load()
}

// Take makes this the active member. On a link it has the addresses once Answer has announced them, and wake asks for a call of that.
func (s *Set) Take(wake func()) error {
	s.stopOverhearing()
	s.replay = true
	if s.link != nil {
		s.link.take(wake)
	}
	return nil
}

// Answer sends the ARP that is due. Call it only when a turn has passed the gate, so that a member that has lost says nothing.
func (s *Set) Answer() {
	if s.link != nil {
		s.link.answer()
	}
}

// Leave stands by again. The caller must have stopped reading the sockets. On a link it returns once the successor has the addresses, or after 250 ms.
func (s *Set) Leave() error {
	s.stopOverhearing()
	if s.link == nil {
		return nil
	}
	err := errors.Join(s.link.leave(), s.overhear())
	s.link.passOn(s.Core, s.N3)
	return err
}

// ReadN2 takes the SCTP packets that wait, up to a number, and reports whether it may have left some. After Take it first takes
// those that came just before: the last member may have died before it had acted on them, and a gNB takes a second to repeat one.
func (s *Set) ReadN2(now mono.Time, most int, take sctp.Take) (more bool) {
	if s.replay {
		s.replay = false
		s.tape.replay(now, func(way netip.AddrPort, packet []byte) {
			if !assoc.Opens(packet) { // it could bring back one that has since ended, and no call waits for it
				take(way, packet)
			}
		})
	}
	return s.n2.Read(most, func(way netip.AddrPort, packet []byte) {
		s.tape.add(now, way, packet)
		take(way, packet)
	})
}

// SendN2 sends an SCTP packet. Any goroutine may call it, until Close.
func (s *Set) SendN2(way netip.AddrPort, packet []byte) { s.n2.Send(way, packet) }

// SetTags takes assoc.Endpoint.AppendTags now and then, in case this process should die.
func (s *Set) SetTags(list []byte) { s.tape.setTags(list) }

// Parting says what is to become of N2 if no other process of the edge's is left on this machine.
type Parting struct {
	// Outline is the front's, or nil. Its associations are shut down in order if no process comes.
	Outline []byte
	// Awaited says to hold N2 for such a process, for KeptFor at most. Otherwise Close returns when N2 is closed.
	Awaited bool
}

// Close ends this process's hold.
func (s *Set) Close(p Parting) (err error) {
	s.stopOverhearing()
	for _, h := range []*hold{s.udpHold, s.n2Hold} {
		h.stopGuarding()
	}
	if s.link != nil {
		err = s.link.close()
	}
	for _, conn := range []*udp.Conn{s.Core, s.N3} {
		if conn != nil {
			err = errors.Join(err, conn.Close())
		}
	}
	if err = s.N3Tape.close(err); s.n2 != nil {
		err = errors.Join(err, s.n2.Close())
	}
	if s.tape != nil {
		err = errors.Join(err, s.tape.close())
	}
	return errors.Join(err, s.udpHold.release(Parting{}), s.n2Hold.release(p))
}
