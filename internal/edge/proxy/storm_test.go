package proxy_test

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/edgetest"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

var stormUEs = flag.Int("ues", 500, "how many UEs TestAFootprintRegistersMovesAndOutlivesARestart has")

const (
	home       = session.ShardID(1 << 8)
	frameEvery = 20 * time.Millisecond
	voiceBytes = 60
)

// ue is a subscriber as its gNB sees it.
type ue struct {
	dormant []byte // what its standby edge was last sent
	imsi    session.IMSI
	keys    aka.Keys
	sqn     uint64
	at      *site
	id      proxy.UE
	next    proxy.UE // at its target
	address session.Address
	served  bool
	ended   session.Cause

	up, down uint64 // bytes that the gateway has passed on, and that have been sent on N3
	heardAt  mono.Time
	longest  time.Duration // of the silences in its downlink
}

// site is an edge, and the time that its proxy has taken.
type site struct {
	notes int // that it has heard from the other edge
	plans int // that its core has sent it
	// turnsEvery, if it is set, is how long its calls make each turn.
	turnsEvery time.Duration
	turnAt     mono.Time

	*footprint
	id     session.NodeID
	proxy  *proxy.Proxy
	memory memory
	ues    map[proxy.UE]*ue
	wake   func()
	busy   time.Duration
}

type memory []byte

func (m *memory) Bytes() []byte { return *m }

func (m *memory) Grow() bool {
	*m = append(*m, make([]byte, 1<<20)...)
	return true
}

// footprint is two edges of different planes, and their UEs.
type footprint struct {
	*edgetest.World
	t         *testing.T
	a, b      *site
	all       []*ue
	byAddress map[session.Address]*ue
}

func newFootprint(t *testing.T, n int) *footprint {
	one := func(kind federation.Kind) federationtest.Core {
		return federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	}
	file := federationtest.File(1<<15, one(federation.Ground), one(federation.Plane), one(federation.Plane))
	a, b := federationtest.AddEdge(&file, federationtest.Plane.Core(), 1), federationtest.AddEdge(&file, federationtest.Other.Core(), 2)
	f := &footprint{World: edgetest.New(t, file), t: t, byAddress: map[session.Address]*ue{}}
	f.OnPacket = func(ip []byte) { f.byAddress[session.Packet(ip).Source()].up += uint64(len(ip)) }
	f.a, f.b = f.newSite(a), f.newSite(b)
	var put []admin.Subscriber
	for i := range n {
		u := &ue{imsi: session.IMSI([]byte(fmt.Sprintf("00101%010d", i))), keys: aka.Keys{K: [16]byte{1, byte(i)}, OPc: [16]byte{2}}}
		f.all, put = append(f.all, u), append(put, admin.Subscriber{IMSI: u.imsi, K: u.keys.K, OPc: u.keys.OPc})
	}
	for some := range slices.Chunk(put, 1000) {
		edgetest.Ask(f.World, home, admin.PutSubscribers{Subscribers: some})
	}
	f.Run(2 * time.Second)
	return f
}

func (f *footprint) newSite(id session.NodeID) *site {
	s := &site{footprint: f, id: id}
	s.wake = f.Loop(s.turn)
	s.start()
	return s
}

// start begins a process, in place of any other.
func (s *site) start() {
	socket, cfg := s.Listen(s.id, func(d udp.Datagram) { s.do(func(now mono.Time) { s.proxy.Receive(now, d) }) })
	var err error
	s.proxy, err = proxy.New(cfg, socket, func(now mono.Time, id proxy.UE, _ session.Network, ip []byte) {
		u := s.ues[id]
		if u.heardAt != 0 {
			u.longest = max(u.longest, now.Sub(u.heardAt))
		}
		u.down, u.heardAt = u.down+uint64(len(ip)), now
	})
	if err != nil {
		s.t.Fatal(err)
	}
	s.ues = map[proxy.UE]*ue{}
	s.do(func(now mono.Time) { s.proxy.KeepUEsIn(now, records.Open(&s.memory), s) })
}

func (s *site) do(act func(now mono.Time)) {
	began := time.Now()
	act(s.Now())
	s.busy += time.Since(began)
	s.wake()
}

func (s *site) turn() (next mono.Time) {
	if s.Now() < s.turnAt {
		return s.turnAt
	}
	s.turnAt = s.Now().Add(s.turnsEvery)
	for e, ok := s.proxy.Next(); ok; e, ok = s.proxy.Next() {
		s.take(e)
	}
	began := time.Now()
	next = s.proxy.Flush(s.Now())
	s.proxy.EndTurn()
	s.busy += time.Since(began)
	return next
}

func numberOf(u *ue) []byte { return u.imsi[:] }

func (f *footprint) named(data []byte) *ue {
	i, _ := slices.BinarySearchFunc(f.all, data, func(u *ue, name []byte) int { return slices.Compare(u.imsi[:], name) })
	return f.all[i]
}

func (*site) Expect(proxy.Serial, []byte) bool { return false }

func (s *site) Inherit(_ mono.Time, e *proxy.Event) {
	u := s.named(e.Data)
	s.ues[e.UE], u.id, u.served = u, e.UE, false
}

func (s *site) take(e proxy.Event) {
	p, u := s.proxy, s.ues[e.UE]
	switch e.Kind {
	case proxy.Challenged:
		answer := aka.Respond(u.keys, u.sqn, e.RAND, e.AUTN, s.Topology.ServingNetwork())
		s.do(func(now mono.Time) { p.Answer(now, e.UE, answer.RESStar) })
	case proxy.Attached:
		if u.address != 0 && u.address != e.Address {
			s.t.Fatalf("%v had %v, and has %v", u.imsi, u.address, e.Address)
		}
		u.address, u.served, s.byAddress[e.Address] = e.Address, true, u
		s.do(func(now mono.Time) {
			p.Remember(now, e.UE, numberOf(u))
			p.Release(now, e.UE, session.AllNetworks)
		})
	case proxy.Incoming:
		u = s.named(e.Data)
		s.ues[e.UE], u.next = u, e.UE
		s.do(func(now mono.Time) { p.Accept(now, e.UE, nil) })
	case proxy.Prepared:
		s.do(func(now mono.Time) {
			p.Lend(now, e.UE)
			p.Freeze(now, e.UE)
		})
		s.After(10*time.Millisecond, func() {
			u.at, u.id, u.served = s.b, u.next, false
			s.b.do(func(now mono.Time) { s.b.proxy.Commit(now, u.id) })
		})
	case proxy.Heard:
		s.notes++
	case proxy.Planned:
		s.plans++
	case proxy.Dormant:
		s.named(e.IMSI[:]).dormant = e.Data
	case proxy.Failed:
		s.t.Fatalf("the handover of %v fails: %v", u.imsi, e.Cause)
	case proxy.Ended:
		u.ended = e.Cause
	default:
	}
}

func (f *footprint) register(u *ue, who proxy.Identity) {
	f.a.do(func(now mono.Time) { u.at, u.id = f.a, f.a.proxy.Register(now, who, 1) })
	f.a.ues[u.id] = u
}

func (f *footprint) profileA(u *ue) proxy.Identity {
	var ephemeral [32]byte
	_, _ = f.Rand.Read(ephemeral[:])
	return proxy.Identity{Scheme: aka.ProfileA, Output: aka.Conceal(u.imsi, 2, f.Topology.HomeKey, ephemeral)}
}

func voice(from, to session.Address) []byte {
	ip := make([]byte, voiceBytes)
	ip[0], ip[1], ip[3], ip[8] = 0x45, 46<<2, voiceBytes, 64
	binary.BigEndian.PutUint32(ip[12:], uint32(from))
	binary.BigEndian.PutUint32(ip[16:], uint32(to))
	return ip
}

// call sends frames both ways until *over is set.
func (f *footprint) call(u *ue, over *bool) {
	const farEnd = 198<<24 | 51<<16 | 100<<8 | 1
	if *over {
		return
	}
	ip := voice(u.address, farEnd)
	u.at.do(func(now mono.Time) { u.at.proxy.Send(now, u.id, ip) })
	f.SendPacket(voice(farEnd, u.address))
	f.After(frameEvery, func() { f.call(u, over) })
}

// phase plays one part of a test, and logs what it has cost each proxy.
func (f *footprint) phase(name string, play func()) {
	f.a.busy, f.b.busy = 0, 0
	began := f.Now()
	play()
	f.t.Logf("%s: %v simulated; the proxies took %v and %v", name, f.Now().Sub(began), f.a.busy.Round(time.Millisecond), f.b.busy.Round(time.Millisecond))
}

func (f *footprint) awaitServedAt(s *site, limit time.Duration) {
	f.t.Helper()
	next := 0
	f.Await(limit, "every UE is served", func() bool {
		for next < len(f.all) && f.all[next].served && f.all[next].at == s {
			next++
		}
		return next == len(f.all)
	})
}

// With -ues 25000 -v it gives a proxy's cost for a whole footprint.
func TestAFootprintRegistersMovesAndOutlivesARestart(t *testing.T) {
	const registersEvery, movesEvery = time.Second / 5000, 8 * time.Second / 25_000
	f := newFootprint(t, *stormUEs)
	f.phase("registration", func() {
		for i, u := range f.all {
			who := f.profileA(u)
			f.After(time.Duration(i)*registersEvery, func() { f.register(u, who) })
		}
		f.awaitServedAt(f.a, 10*time.Second)
	})
	over := false
	for i := 0; i < len(f.all); i += 10 {
		f.After(time.Duration(i/10%20)*time.Millisecond, func() { f.call(f.all[i], &over) })
	}
	f.Run(time.Second)
	f.phase("calls", func() { f.Run(time.Second) })
	f.phase("storm", func() {
		for i, u := range f.all {
			f.After(time.Duration(i)*movesEvery, func() { f.a.do(func(now mono.Time) { f.a.proxy.Prepare(now, u.id, f.b.id, numberOf(u)) }) })
		}
		f.awaitServedAt(f.b, 10*time.Second)
	})
	f.Run(time.Second)
	f.phase("restart", func() {
		f.b.turn()
		f.b.start()
		f.b.turn()
		f.awaitServedAt(f.b, 2*time.Second)
	})
	t.Logf("the records have %d kB", len(f.b.memory)>>10)
	f.Run(time.Second)
	over = true
	f.Run(time.Second)
	f.requireExactBills()
	for _, u := range f.all {
		if u.longest > 60*time.Millisecond {
			t.Fatalf("%v has had a silence of %v", u.imsi, u.longest)
		}
	}
}

func (f *footprint) requireExactBills() {
	f.b.do(func(now mono.Time) { f.b.proxy.Stop(now, true) })
	f.Await(3*time.Second, "the counts are saved", f.b.proxy.Saved)
	f.Run(15 * time.Second)
	billed := map[session.IMSI][2]uint64{}
	for from, end := uint64(0), uint64(1); from < end; {
		page := edgetest.Ask(f.World, home, admin.ReadLedger{From: from, Limit: admin.MaxBatch})
		for _, c := range page.Records {
			sum := billed[c.Usage.IMSI]
			billed[c.Usage.IMSI] = [2]uint64{sum[0] + c.Usage.UplinkBytes, sum[1] + c.Usage.DownlinkBytes}
		}
		from, end = page.First+uint64(len(page.Records)), page.End
	}
	for i, u := range f.all {
		if billed[u.imsi] != [2]uint64{u.up, u.down} || i%10 == 0 && min(u.up, u.down) == 0 {
			f.t.Fatalf("%v is billed %v, for %d up and %d down", u.imsi, billed[u.imsi], u.up, u.down)
		}
	}
}

// concealB is a SIM's half of profile B (TS 33.501 Annex C.3.2), for the MSIN 0000000000.
func concealB(t *testing.T, home *ecdh.PublicKey) []byte {
	ephemeral := aka.ProfileBKey([32]byte{9})
	shared, err := ephemeral.ECDH(home)
	if err != nil {
		t.Fatal(err)
	}
	public := aka.Compressed(ephemeral.PublicKey())
	first, second := sha256.Sum256(slices.Concat(shared, []byte{0, 0, 0, 1}, public)), sha256.Sum256(slices.Concat(shared, []byte{0, 0, 0, 2}, public))
	block, err := aes.NewCipher(first[:16])
	if err != nil {
		t.Fatal(err)
	}
	hidden, mac := make([]byte, 5), hmac.New(sha256.New, second[:])
	cipher.NewCTR(block, first[16:]).XORKeyStream(hidden, hidden)
	mac.Write(hidden)
	return slices.Concat(public, hidden, mac.Sum(nil)[:8])
}

func TestAnIdentityIsServedOrRefusedAtOnce(t *testing.T) {
	f := newFootprint(t, 1)
	u, good := f.all[0], concealB(t, aka.ProfileBKey(federationtest.HomeKey).PublicKey())
	for _, c := range []struct {
		name string
		who  proxy.Identity
		want session.Cause
	}{
		{"profile B", proxy.Identity{Scheme: aka.ProfileB, Output: good}, session.CauseNone},
		{"an IMSI that the edge knows", proxy.Identity{IMSI: u.imsi}, session.CauseNone},
		{"another home's key", proxy.Identity{Scheme: aka.ProfileB, Output: concealB(t, aka.ProfileBKey([32]byte{7}).PublicKey())}, session.CauseBadSUCI},
		{"the wrong profile", proxy.Identity{Scheme: aka.ProfileA, Output: good}, session.CauseBadSUCI},
		{"a long output", proxy.Identity{Scheme: aka.ProfileA, Output: make([]byte, 2000)}, session.CauseBadSUCI},
		{"an unknown scheme", proxy.Identity{Scheme: 12, Output: good}, session.CauseBadSUCI},
		{"the null scheme", proxy.Identity{Scheme: aka.Null, Output: make([]byte, 5)}, session.CauseBadSUCI},
		{"a stranger", proxy.Identity{IMSI: session.IMSI([]byte("001019999999999"))}, session.CauseUnknownSubscriber},
	} {
		u = &ue{imsi: u.imsi, keys: u.keys}
		f.register(u, c.who)
		f.Await(time.Second, c.name, func() bool { return u.served || u.ended != session.CauseNone })
		if u.ended != c.want {
			t.Errorf("%s: %v", c.name, u.ended)
		}
	}
}
