package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/phone"
	"baton/internal/verify/nr"
)

// This file runs a whole edge, with its NAS, NGAP and GTP-U, against the gNBs of nr_gnb.go and the UEs of nr_ue.go.

// site is a whole edge and its gNBs. It is the edge's edge.Output, and its proxy.Witness.
type site struct {
	*edgeNode
	*tower // the first
	towers []*tower
	whole  *edge.Edge // of its latest life
	n3     netip.Addr
	names  []byte // on its disk
	copies map[proxy.UE]*ueCopy
	unread []n2Message // SCTP keeps those for whichever life comes to read them
}

type n2Message struct {
	from edge.Association
	n2.Message
}

// ueCopy is what the checker knows of one UE at one edge.
type ueCopy struct {
	counter *counter
	stamp   phone.Stamp
}

// nasCount is one downlink NAS COUNT under one key.
type nasCount struct {
	key   [32]byte
	count uint32
}

// radioNetwork is a world's standard gNBs.
type radioNetwork struct {
	nr.Network
	nowhere      *nr.GNB // at which a UE with no cover camps
	sealed       map[nasCount]session.NodeID
	associations edge.Association // so far
}

// After implements nr.Clock.
func (w *world) After(d time.Duration, f func()) { w.after(d, f) }

func (w *world) buildSites() {
	t, r := w.topology, &radioNetwork{sealed: map[nasCount]session.NodeID{}}
	r.Network = nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: w, Rand: w.entropy, Radio: radioDelay, Retune: w.layout.retune, AfterPackets: func(f func()) { f() },
		Fault: func(err error) { w.fail("standard", "%v", err) },
	}
	r.nowhere, w.radios = r.NewGNB(0, netip.Addr{}, noLink{}), r
	for _, e := range w.edges {
		settings := t.EdgeOf(e.id)
		e.site = &site{edgeNode: e, n3: settings.N3.Addr()}
		for _, listed := range settings.GNBs {
			t := &tower{at: e.site, listed: listed}
			t.boot()
			e.site.towers = append(e.site.towers, t)
		}
		e.site.tower = e.site.towers[0]
	}
}

// startWhole starts the edge's process. Its gNBs notice only if it has lost its records, and then after a while.
func (s *site) startWhole(cfg mesh.Config) (err error) {
	if s.whole != nil {
		s.names = s.whole.AppendNames(nil)
	}
	s.whole, err = edge.New(cfg, s.edgeNode, s)
	if err != nil {
		return err
	}
	s.proxy, s.copies, s.whole.OnSeal = s.whole.Proxy(), map[proxy.UE]*ueCopy{}, s.checkCount
	s.proxy.SetWitness(s)
	s.whole.RecallNames(s.names)
	s.whole.Retain(s.clock.read(), records.Open(&s.slate))
	kept := s.whole.Associations()
	for _, t := range s.towers {
		if i := slices.Index(kept, t.association); i >= 0 {
			kept = slices.Delete(kept, i, i+1)
		} else {
			t.redial()
		}
	}
	for _, ended := range kept {
		s.whole.AssociationDown(s.clock.read(), ended)
	}
	s.input(s.loop, s.readN2)
	return nil
}

func (s *site) readN2(now mono.Time) {
	for _, m := range s.unread {
		s.w.log("edge %v hears %T %v", s.id, m.Message, connectionOf(m.Message))
		s.whole.N2(now, m.from, m.Message)
	}
	s.unread = nil
}

// input has one life of the edge take something in its next turn.
func (s *site) input(life *loop, take func(now mono.Time)) {
	if life == s.loop && !life.dead {
		s.waiting = append(s.waiting, func() { take(s.now()) })
		s.alarm.wake()
	}
}

func (s *site) checkCount(key [32]byte, count uint32) {
	sealed, this := s.w.radios.sealed, nasCount{key, count}
	if other, used := sealed[this]; used {
		s.w.fail("single_owner", "edge %v seals under NAS COUNT %d, as %v has", s.id, count, other)
	}
	sealed[this] = s.id
}

// N2 implements edge.Output.
func (s *site) N2(a edge.Association, _ uint16, m n2.Message) {
	s.w.log("edge %v says %T %v", s.id, m, connectionOf(m))
	coded, err := n2.Encode(m)
	if err != nil {
		s.w.fail("crash", "%v", err)
	}
	s.w.after(edgeDelay, func() {
		for _, t := range s.towers {
			t.hearN2(a, coded)
		}
	})
	s.tookStep()
}

func connectionOf(m n2.Message) (ids n2.IDs) {
	if about, ok := m.(interface{ Connection() n2.IDs }); ok {
		return about.Connection()
	}
	return ids
}

// N3 implements edge.Output.
func (s *site) N3(to netip.AddrPort, datagram []byte) {
	m, _ := gtpu.Parse(datagram)
	if t, p := s.w.towerAt(to.Addr()), s.w.packetIn(m.Payload); m.Type == gtpu.EchoRequest {
		t.noteRequest(m.Sequence)
	} else if t != nil && p != nil {
		p.sentTo, p.handedBack = append(p.sentTo, t), false
	}
	s.w.carryOnN3(s.n3, to.Addr(), slices.Clone(datagram))
}

// Abort implements edge.Output.
func (s *site) Abort(a edge.Association) {
	if slices.ContainsFunc(s.towers, func(t *tower) bool { return t.association == a }) {
		s.w.fail("standard", "edge %v aborts its gNB's association", s.id)
	}
}

// noLink is an nr.Link to nobody.
type noLink struct{}

func (noLink) N2(uint16, []byte)     {}
func (noLink) N3(netip.Addr, []byte) {}

// copyOf returns whose a UE is, or nil until the home has said, and what is known of it here.
func (s *site) copyOf(ue proxy.UE) (*subscriber, *ueCopy) {
	imsi, _ := s.proxy.IMSIOf(ue)
	sub := s.w.byIMSI[imsi]
	if sub != nil && s.copies[ue] == nil {
		c := &ueCopy{counter: newCounter(fmt.Sprintf("%v at edge %v as %x", imsi, s.id, ue), s.w.unbilledPerPhone)}
		s.copies[ue], s.counted = c, append(s.counted, c.counter)
	}
	return sub, s.copies[ue]
}

// Event implements proxy.Witness. The checker follows the copy that has the latest epoch.
func (s *site) Event(_ mono.Time, ue proxy.UE, e phone.Event) {
	sub, c := s.copyOf(ue)
	if sub == nil {
		return
	}
	s.w.log("%s sees %+v", c.counter.name, e)
	h := sub.handset
	switch e.Kind {
	case phone.Attached, phone.Arrived, phone.Told:
		s.checkStamp(sub, c, e.Stamp)
		if e.Barred { // a bar deregisters a standard UE
			sub.endedByBar = max(sub.endedByBar, e.Session)
		}
		if e.Stamp.Epoch >= max(h.fence, sub.renouncedBelow) {
			h.session, h.stamp, h.fence, h.barred, h.noCredit = e.Session, e.Stamp, e.Stamp.Epoch, e.Barred, e.NoCredit
			h.counter, sub.holder = c.counter, s
		}
	case phone.Left:
		if e.Renounced && e.NextEpoch > sub.renouncedBelow {
			sub.renouncedBelow, h.counter, sub.holder = e.NextEpoch, c.counter, s
		}
	default:
	}
	s.tookStep()
}

func (s *site) checkStamp(sub *subscriber, c *ueCopy, stamp phone.Stamp) {
	t := sub.tenures[stamp.Epoch]
	switch {
	case t == nil || t.shard != stamp.Node.Shard():
		s.w.fail("single_owner", "%s accepts %+v, which was never granted", c.counter.name, stamp)
	case stamp.Epoch < c.stamp.Epoch:
		s.w.fail("stale_rejected", "%s accepts %+v after %+v", c.counter.name, stamp, c.stamp)
	case stamp.Version < c.stamp.Version:
		s.w.fail("profile_order", "%s is served by %+v after %+v", c.counter.name, stamp, c.stamp)
	}
	c.stamp = stamp
	s.w.noteCarriers(sub, t.shard, t.address)
}

// Packet implements proxy.Witness.
func (s *site) Packet(_ mono.Time, ue proxy.UE, from phone.Stamp, carried session.Epoch, ip []byte) {
	sub, c := s.copyOf(ue)
	s.checkStamp(sub, c, from)
	s.w.packetIn(ip).countedFor = sub
	if s.gnbDead {
		return
	}
	here := slices.ContainsFunc(s.w.handsets, func(h *handset) bool {
		u, whole := h.radio.(*nrUE)
		return whole && h.sub == sub && u.Connected() && !u.inAir && u.site() == s
	})
	if here {
		s.w.taken(sub, c.counter, carried, ip)
	} else {
		s.w.strand(sub, c.counter, ip)
	}
}
