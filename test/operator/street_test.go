package operator

import (
	"crypto/rand"
	bin "encoding/binary"
	"fmt"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/phone"
)

const (
	frameEvery    = 20 * time.Millisecond
	uplinkBytes   = 60 // the two differ, so that a bill with its directions swapped is wrong
	downlinkBytes = 90
	farEnd        = session.Address(0xc0000201) // behind the gateway, which is this process
)

// handset is what one phone, and the party that it calls, have seen.
type handset struct {
	phone.Event        // the last Attached or Arrived
	attaches, saved    int
	refusal            session.Cause
	barred             bool
	up, down           int64 // bytes that arrived
	upQuiet, downQuiet int   // frames sent since one arrived
	longestQuiet       int
}

// street runs phones and the data network's gateway against a site.
type street struct {
	site *site
	stop func()

	mu       sync.Mutex
	beam     *phone.Beam
	gateway  *gateway.Gateway
	handsets []handset
	calling  bool
	onFrame  func(now mono.Time) // if it is not nil, it is called every frameEvery

	topology *federation.Topology // as at the start
	watcher  federation.Watcher
	rereadAt mono.Time
}

// street attaches nobody yet. Its phones are subscribers 0 to n-1.
func (s *site) street(n int) *street { return s.streetOf(firstSubscribers(n)) }

// phonesOnly is a street that leaves the gateway to other processes.
func (s *site) phonesOnly(n int) *street { return s.newStreet(firstSubscribers(n), false) }

func firstSubscribers(n int) []int {
	subscribers := make([]int, n)
	for i := range subscribers {
		subscribers[i] = i
	}
	return subscribers
}

// streetOf has a phone for each of the subscribers.
func (s *site) streetOf(subscribers []int) *street { return s.newStreet(subscribers, true) }

func (s *site) newStreet(subscribers []int, withGateway bool) *street {
	t := s.topology()
	id, err := t.NodeNamed("gateway.0.0")
	must(s.t, err)
	credentials, err := deploy.Credentials(s.dir, "gateway.0.0")
	must(s.t, err)
	address := t.Node(id).Address
	if !withGateway {
		address = netip.AddrPortFrom(address.Addr(), 0)
	}
	socket, err := udp.Listen(address)
	must(s.t, err)
	st := &street{site: s, handsets: make([]handset, len(subscribers)), topology: t}
	st.watcher.Path = filepath.Join(s.dir, federation.FileName)
	st.beam = phone.NewBeam(phone.Config{Topology: t, Rand: rand.Reader, Texts: silentTexter{}}, socket, st)
	if withGateway {
		st.gateway, err = gateway.New(mesh.Config{Topology: t, Credentials: credentials, Rand: rand.Reader}, socket, st.atFarEnd)
		must(s.t, err)
	}
	for _, i := range subscribers {
		sim, err := model.NamedSIM{IMSI: imsiOf(t, i), SIM: model.SIM{K: simK, OPc: simOPc}}.Parse(t)
		must(s.t, err)
		st.beam.Add(phone.SIM{IMSI: sim.IMSI, K: sim.K, OPc: sim.OPc}, 0)
	}
	quit, done := make(chan struct{}), make(chan struct{})
	st.stop = sync.OnceFunc(func() {
		close(quit)
		<-done
		must(s.t, socket.Close())
	})
	s.t.Cleanup(st.stop)
	go func() {
		defer close(done)
		for nextFrame := mono.Now(); ; {
			select {
			case <-quit:
				return
			default:
				nextFrame = st.turn(socket, nextFrame)
			}
		}
	}()
	return st
}

func (st *street) turn(socket udp.Socket, nextFrame mono.Time) mono.Time {
	datagrams := socket.Read(mono.Now().Add(time.Millisecond), mono.Now().Add(4*time.Millisecond))
	st.mu.Lock()
	defer st.mu.Unlock()
	now := mono.Now()
	for _, d := range datagrams {
		if len(d.Data) > 0 && d.Data[0]&udp.ProtocolMask == udp.ProtocolRadio {
			st.beam.Receive(now, d.Data)
		} else if st.gateway != nil {
			st.gateway.Receive(now, d)
		}
	}
	if now >= st.rereadAt {
		st.rereadAt = now.Add(federation.RereadEvery)
		_ = st.watcher.Check(st.topology, func(t *federation.Topology) error { // some tests spoil the file
			err := t.Succeeds(st.topology)
			if err == nil {
				st.beam.SetTopology(t)
			}
			if err == nil && st.gateway != nil {
				st.gateway.SetTopology(t)
			}
			return err
		})
	}
	if now >= nextFrame {
		nextFrame = now.Add(frameEvery)
		st.speak(now)
	}
	st.beam.Flush(now)
	if st.gateway != nil {
		st.gateway.Flush(now)
	}
	socket.Flush()
	return nextFrame
}

// speak counts silence in frames sent, so a stall of the test itself is not held against the cores.
func (st *street) speak(now mono.Time) {
	if st.onFrame != nil {
		st.onFrame(now)
	}
	for i := range st.handsets {
		if h := &st.handsets[i]; st.calling && h.Address != 0 {
			st.beam.SendPacket(now, phone.Index(i), voice(h.Address, farEnd, uplinkBytes))
			st.gateway.SendPacket(now, voice(farEnd, h.Address, downlinkBytes))
			h.longestQuiet = max(h.longestQuiet, h.upQuiet, h.downQuiet)
			h.upQuiet, h.downQuiet = h.upQuiet+1, h.downQuiet+1
		}
	}
}

func voice(from, to session.Address, size int) []byte {
	ip := make([]byte, size)
	ip[0], ip[1], ip[8], ip[9] = 0x45, 46<<2, 64, 17
	bin.BigEndian.PutUint16(ip[2:], uint16(size))
	bin.BigEndian.PutUint32(ip[12:], uint32(from))
	bin.BigEndian.PutUint32(ip[16:], uint32(to))
	return ip
}

func (st *street) atFarEnd(_ mono.Time, _ session.Epoch, ip []byte) {
	for i := range st.handsets {
		if h := &st.handsets[i]; h.Address == session.Address(bin.BigEndian.Uint32(ip[12:])) {
			h.up, h.upQuiet = h.up+int64(len(ip)), 0
		}
	}
}

func (st *street) Packet(_ mono.Time, p phone.Index, _ phone.Stamp, _ session.Epoch, ip []byte) {
	h := &st.handsets[p]
	h.down, h.downQuiet = h.down+int64(len(ip)), 0
}

func (st *street) Event(_ mono.Time, p phone.Index, e phone.Event) {
	switch h := &st.handsets[p]; e.Kind {
	case phone.Attached:
		h.Event = e
		h.attaches++
	case phone.Arrived:
		h.Event = e
	case phone.Told:
		h.barred = e.Barred
	case phone.Saved:
		h.saved++
	case phone.Refused:
		h.refusal = e.Cause
	case phone.Ended:
		h.Address = 0
	}
}

// each runs f for every phone, between two turns of the loop.
func (st *street) each(f func(now mono.Time, p phone.Index, h *handset)) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for i := range st.handsets {
		f(mono.Now(), phone.Index(i), &st.handsets[i])
	}
}

func (st *street) handset(i int) handset {
	st.mu.Lock()
	defer st.mu.Unlock()
	return st.handsets[i]
}

// await waits until every phone is as wanted.
func (st *street) await(what string, wanted func(i int, h handset) bool) {
	st.site.t.Helper()
	eventually(st.site.t, func() error {
		for i := range st.handsets {
			if h := st.handset(i); !wanted(i, h) {
				return fmt.Errorf("waiting for %s: phone %d is at %+v", what, i, h)
			}
		}
		return nil
	})
}

// cover has every phone hear these cores. If the first is setting, phones leave it for the next.
func (st *street) cover(setting bool, cores ...string) {
	var beacons []phone.Beacon
	for _, name := range cores {
		beacons = append(beacons, phone.Beacon{Core: st.site.topology().CoreNamed(name).ID, Until: mono.Never})
	}
	if setting {
		beacons[0].Until = mono.Now().Add(2 * time.Second)
	}
	st.each(func(now mono.Time, p phone.Index, _ *handset) { st.beam.Cover(now, p, beacons) })
}

func (st *street) dial(core string) {
	st.cover(false, core)
	st.each(func(now mono.Time, p phone.Index, _ *handset) { st.beam.Attach(now, p) })
}

func (st *street) attach(core string) {
	st.site.t.Helper()
	st.dial(core)
	st.servedBy(core)
}

func (st *street) servedBy(core string) {
	st.site.t.Helper()
	id := st.site.topology().CoreNamed(core).ID
	st.await("service from "+core, func(_ int, h handset) bool { return h.Address != 0 && h.Stamp.Node.Core() == id })
}

func (st *street) setCalling(on bool) {
	st.each(func(mono.Time, phone.Index, *handset) { st.calling = on })
}

// talk returns once ten more frames have arrived each way in every call.
func (st *street) talk() {
	st.site.t.Helper()
	var before []handset
	st.each(func(_ mono.Time, _ phone.Index, h *handset) { before = append(before, *h) })
	st.await("voice", func(i int, h handset) bool {
		return h.up >= before[i].up+10*uplinkBytes && h.down >= before[i].down+10*downlinkBytes
	})
}

// call starts a call on every phone, and counts silence from when all are up.
func (st *street) call() {
	st.site.t.Helper()
	st.setCalling(true)
	st.talk()
	st.each(func(_ mono.Time, _ phone.Index, h *handset) { h.longestQuiet = 0 })
}

// noCallDropped fails if a call has been silent for over 300 ms, or a phone has lost its session.
func (st *street) noCallDropped(during string) {
	st.site.t.Helper()
	st.talk()
	var longest time.Duration
	var reattached int
	st.each(func(_ mono.Time, _ phone.Index, h *handset) {
		longest, reattached = max(longest, time.Duration(h.longestQuiet)*frameEvery), reattached+h.attaches-1
		h.longestQuiet = 0
	})
	if st.site.t.Logf("the longest silence during %s was %v", during, longest); longest > 300*time.Millisecond || reattached > 0 {
		st.site.t.Errorf("during %s a call was silent for %v, and %d sessions were lost", during, longest, reattached)
	}
}

// submit has every phone save n more event records, whose units count from 1.
func (st *street) submit(n int) {
	st.site.t.Helper()
	submitted := make([]int, len(st.handsets))
	st.each(func(_ mono.Time, _ phone.Index, h *handset) { h.saved = 0 })
	eventually(st.site.t, func() (err error) {
		st.each(func(now mono.Time, p phone.Index, h *handset) {
			for ok := true; ok && submitted[p] < min(n, h.saved+8); {
				if _, ok = st.beam.Submit(now, p, session.UsageEvent, uint32(submitted[p]+1)); ok {
					submitted[p]++
				}
			}
			if h.saved < n && err == nil {
				err = fmt.Errorf("phone %d has saved %d records", p, h.saved)
			}
		})
		return err
	})
}
