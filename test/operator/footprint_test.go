package operator

import (
	"context"
	"crypto/rand"
	bin "encoding/binary"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/sctp"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/aka"
	"baton/internal/verify/nr"
)

// station is a goroutine with a socket and a clock. Whatever it drives may be touched only through do.
type station struct {
	mu     sync.Mutex
	socket *udp.Conn
	agenda nr.Agenda
}

func (s *station) After(d time.Duration, f func()) { s.agenda.Add(mono.Now().Add(d), f) }

func (s *station) do(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *station) run(ctx context.Context, receive func(udp.Datagram), flush func()) {
	for ctx.Err() == nil {
		next := mono.Now().Add(time.Millisecond)
		datagrams := s.socket.Read(next, next)
		s.do(func() {
			for _, d := range datagrams {
				receive(d)
			}
			s.agenda.Run(mono.Now())
			flush()
			s.socket.Flush()
		})
	}
	_ = s.socket.Close()
}

// ear is what the receivers of one direction of some calls have heard.
type ear struct {
	heardAt  map[uint32]mono.Time // by call
	frames   int
	silence  time.Duration // the longest
	delaysMs [1000]int
}

func stamped(from, to session.Address, call session.Address) []byte {
	packet := voice(from, to, 73)
	bin.BigEndian.PutUint32(packet[28:], uint32(call))
	bin.BigEndian.PutUint64(packet[32:], uint64(mono.Now()))
	return packet
}

func (e *ear) hear(packet []byte) {
	now, call := mono.Now(), bin.BigEndian.Uint32(packet[28:])
	if last := e.heardAt[call]; last != 0 {
		e.silence = max(e.silence, now.Sub(last))
	}
	e.heardAt[call] = now
	e.frames++
	e.delaysMs[min(now.Sub(mono.Time(bin.BigEndian.Uint64(packet[32:]))).Milliseconds(), 999)]++
}

// mast is a gNB with its UEs. It dials its edge again whenever its association ends.
type mast struct {
	station
	*nr.GNB
	network *nr.Network
	ues     []*nr.UE
	ear     ear
	sent    int
}

type mastLink struct{ *mast }

func (mastLink) N2(uint16, []byte) {} // Connect takes its place

func (l mastLink) N3(to netip.Addr, datagram []byte) {
	l.socket.Send(netip.AddrPortFrom(to, federation.GTPPort), datagram)
	l.socket.Flush() // a run of datagrams would reach the edge as one, and cost it less than those of most gNBs
}

// footprint is the gNBs of one edge, and the data network.
type footprint struct {
	site  *site
	masts []*mast

	station
	gateway *gateway.Gateway
	ear     ear
	sent    int

	subscribers int
}

func (s *site) footprint() *footprint {
	t, f := s.topology(), &footprint{site: s, ear: ear{heardAt: map[uint32]mono.Time{}}}
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(context.Background())
	s.t.Cleanup(func() {
		stop()
		running.Wait()
	})
	credentials, err := deploy.Credentials(s.dir, "gateway.0.0")
	must(s.t, err)
	f.socket, err = udp.Listen(t.Node(credentials.Node).Address)
	must(s.t, err)
	f.gateway, err = gateway.New(mesh.Config{Topology: t, Credentials: credentials, Rand: rand.Reader}, f.socket, func(_ mono.Time, _ session.Epoch, packet []byte) { f.ear.hear(packet) })
	must(s.t, err)
	running.Go(func() {
		f.run(ctx, func(d udp.Datagram) { f.gateway.Receive(mono.Now(), d) }, func() { f.gateway.Flush(mono.Now()) })
	})
	settings := t.EdgeOf(t.Edges()[0])
	for _, listed := range settings.GNBs {
		m := &mast{ear: ear{heardAt: map[uint32]mono.Time{}}}
		m.socket, err = udp.Listen(listed.Tunnel())
		must(s.t, err)
		m.socket.IgnoreMarks()
		m.network = &nr.Network{
			MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: m, Rand: rand.Reader,
			Fault: func(err error) { s.t.Error(err) }, Radio: 4 * time.Millisecond,
		}
		m.GNB = m.network.NewGNB(listed.ID, listed.Address, mastLink{m})
		running.Go(func() { m.run(ctx, func(d udp.Datagram) { m.GNB.N3(d.From.Addr(), d.Data) }, func() {}) })
		running.Go(func() {
			m.Connect(ctx, listed.Address, sctp.Address{AddrPort: settings.N2, UDPPort: settings.SCTPOverUDP}, m.do)
		})
		f.masts = append(f.masts, m)
	}
	f.await("the gNBs are set up", f.masts, func(m *mast) bool { return m.Ready })
	return f
}

func (f *footprint) await(what string, masts []*mast, holds func(*mast) bool) {
	f.site.t.Helper()
	eventually(f.site.t, func() (err error) {
		for _, m := range masts {
			m.do(func() {
				if !holds(m) {
					err = fmt.Errorf("waiting until %s", what)
				}
			})
		}
		return err
	})
}

// switchOn has n more UEs register, evenly over a time and over some gNBs.
func (f *footprint) switchOn(n int, over time.Duration, masts []*mast) {
	f.switchOnSIMsOf(f.site.topology(), n, over, masts)
}

func (f *footprint) switchOnSIMsOf(t *federation.Topology, n int, over time.Duration, masts []*mast) {
	issuer := &nr.Network{MCC: t.MCC, MNC: t.MNC, HomeKey: t.HomeKey}
	for k, m := range masts {
		var ues []*nr.UE
		for i := k; i < n; i += len(masts) {
			sim, err := model.NamedSIM{IMSI: imsiOf(t, f.subscribers+i), SIM: model.SIM{K: simK, OPc: simOPc}}.Parse(t)
			must(f.site.t, err)
			u := m.network.NewUE(sim.IMSI, aka.Keys{K: sim.K, OPc: sim.OPc})
			u.Issuer = issuer
			ues = append(ues, u)
		}
		defer m.do(func() {
			m.ues = append(m.ues, ues...)
			for i, u := range ues {
				m.After(over*time.Duration(i)/time.Duration(len(ues)), func() { u.SwitchOn(m.GNB) })
			}
		})
	}
	f.subscribers += n
}

// count returns for how many UEs of some gNBs a condition holds.
func count(masts []*mast, holds func(*nr.UE) bool) (n int) {
	for _, m := range masts {
		m.do(func() {
			for _, u := range m.ues {
				if holds(u) {
					n++
				}
			}
		})
	}
	return n
}

// every runs f on a station from after a wait, at a fixed rate.
func (s *station) every(wait, period time.Duration, f func()) {
	due := mono.Now().Add(wait)
	var tick func()
	tick = func() {
		f()
		due = due.Add(period)
		s.After(due.Sub(mono.Now()), tick)
	}
	s.do(func() { s.After(wait, tick) })
}

// call puts every UE of a gNB in a call with the data network.
func (f *footprint) call(m *mast) {
	const phases = 20
	var ues []*nr.UE
	var addresses []session.Address
	m.do(func() {
		ues = m.ues
		for _, u := range ues {
			u.OnPacket = m.ear.hear
			addresses = append(addresses, session.AddressOf(u.Address))
		}
	})
	for phase := range phases {
		wait := frameEvery * time.Duration(phase) / phases
		m.every(wait, frameEvery, func() {
			for i := phase; i < len(ues); i += phases {
				ues[i].Send(stamped(addresses[i], farEnd, addresses[i]))
				m.sent++
			}
		})
		f.every(wait, frameEvery, func() {
			for i := phase; i < len(ues); i += phases {
				f.gateway.SendPacket(mono.Now(), stamped(farEnd, addresses[i], addresses[i]))
				f.sent++
			}
		})
	}
}

// page releases every UE of some gNBs, and from then on sends a packet to one after another. Each is released again once it has that.
func (f *footprint) page(masts []*mast, perS int) {
	var addresses []session.Address
	for _, m := range masts {
		m.do(func() {
			for i, u := range m.ues {
				addresses = append(addresses, session.AddressOf(u.Address))
				m.After(time.Duration(i)*200*time.Microsecond, func() { m.Release(u) })
				u.OnPacket = func([]byte) { m.After(100*time.Millisecond, func() { m.Release(u) }) }
			}
		})
	}
	f.await("the UEs are idle", masts, func(m *mast) bool { return m.Connections() == 0 })
	next := 0
	f.every(0, time.Second/time.Duration(perS), func() {
		packet := voice(farEnd, addresses[next*7919%len(addresses)], 200)
		packet[1] = 0
		f.gateway.SendPacket(mono.Now(), packet)
		next++
	})
}

// listen returns what both directions of all calls have heard since it was last called, and how many frames were sent.
func (f *footprint) listen() (all ear, sent int) {
	take := func(e *ear, n *int) {
		all.frames, all.silence, sent = all.frames+e.frames, max(all.silence, e.silence), sent+*n
		for _, at := range e.heardAt { // a call may be silent still
			all.silence = max(all.silence, mono.Now().Sub(at))
		}
		for ms, frames := range e.delaysMs {
			all.delaysMs[ms] += frames
		}
		*e, *n = ear{heardAt: e.heardAt}, 0
	}
	f.do(func() { take(&f.ear, &f.sent) })
	for _, m := range f.masts {
		m.do(func() { take(&m.ear, &m.sent) })
	}
	return all, sent
}

func (e *ear) delayMs(quantile float64) int {
	left := int(quantile * float64(e.frames))
	for ms, frames := range e.delaysMs {
		left -= frames
		if left <= 0 {
			return ms
		}
	}
	return len(e.delaysMs)
}
