package sim

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// subscriber is a SIM, where it is, and all that has been seen of it.
type subscriber struct {
	sim      phone.SIM
	realm    session.CoreID
	home     session.ShardID // where the operator last found it
	cell     session.Cell
	cover    []cover
	handset  *handset // the one that its owner uses now
	talk     *talk
	standard bool // its phones are standard UEs
	// lostWithEdge is the last session that a whole edge had when its machine died.
	lostWithEdge session.ID
	// endedByBar is the last that a whole edge has heard to be barred.
	endedByBar session.ID
	holder     *site // the whole edge that has its latest epoch, or nil

	busy    bool // the operator awaits an answer about it
	deleted bool
	account
}

// cover is a core that a subscriber hears until a true time.
type cover struct {
	core  session.CoreID
	until time.Duration
}

// handset is one phone from switching on to switching off. It has a Beam to
// itself, so that it has its own radio link.
type handset struct {
	firstFile *federation.Topology // that it was switched on with
	revision  uint64               // of the latest that it has

	w        *world
	sub      *subscriber
	endpoint netip.AddrPort
	clock    clock
	alarm    alarm
	beam     *phone.Beam   // nil for a standard UE
	radio    standardRadio // nil for any other
	ue       *standardUE   // that radio, if its edges are only proxies
	up, down link
	counter  *counter
	wanted   bool // it should have a session
	view

	// What makes its Beam again.
	sim       phone.SIM
	seed      [32]byte
	inputs    []input
	recalling bool // it is being given them, and nobody sees what it does
}

func (h *handset) String() string {
	return fmt.Sprintf("phone %v/%d", h.sub.sim.IMSI, h.endpoint.Port())
}

// newSubscriber makes a SIM and its phone under a core. The home does not know it yet.
func (w *world) newSubscriber(home, under session.CoreID) *subscriber {
	imsi, err := session.ParseIMSI(fmt.Sprintf("001%s%0*d", w.layout.mnc, 12-len(w.layout.mnc), len(w.subscribers)))
	if err != nil {
		w.fail("crash", "%v", err)
	}
	s := &subscriber{
		sim:   phone.SIM{IMSI: imsi, K: [16]byte{byte(len(w.subscribers)), 1}, OPc: [16]byte{2}, Home: home},
		realm: home, home: w.topology.HomeShard(home, imsi), cell: session.Cell(under), cover: []cover{{under, never}}, account: newAccount(),
	}
	w.subscribers, w.byIMSI[imsi] = append(w.subscribers, s), s
	w.switchOn(s)
	return s
}

// switchOn gives a subscriber a new phone. The old one, if it is still on, has a copy of the SIM.
func (w *world) switchOn(s *subscriber) *handset {
	if s.standard {
		return w.switchOnStandard(s)
	}
	h := w.newHandset(s, w.newClock())
	h.sim = s.sim
	binary.LittleEndian.PutUint64(h.seed[:], w.random.Uint64())
	h.makeBeam()
	w.setCover(s, s.cover...)
	return h
}

// newHandset has no Beam yet.
func (w *world) newHandset(s *subscriber, c clock) *handset {
	h := &handset{w: w, firstFile: w.topology, revision: w.topology.Revision, sub: s, clock: c, up: link{delay: radioDelay}, down: link{delay: radioDelay}}
	w.handsets, s.handset = append(w.handsets, h), h
	h.endpoint = netip.AddrPortFrom(phonesAddress, uint16(len(w.handsets)))
	h.counter = newCounter(h.String(), w.unbilledPerPhone)
	h.alarm = alarm{clock: h.clock, ring: func() {
		var next mono.Time
		h.give(func(b *phone.Beam, now mono.Time) { next = b.Flush(now) })
		h.alarm.set(next)
	}}
	return h
}

// do has no effect on a standard UE.
func (h *handset) do(act func(*phone.Beam, mono.Time)) {
	if h.radio != nil {
		return
	}
	h.give(act)
	h.alarm.ring()
}

func (h *handset) attach() {
	h.w.log("%v attaches", h)
	h.wanted = true
	if h.radio != nil {
		h.radio.losePower()
	}
	h.do(func(b *phone.Beam, now mono.Time) { b.Attach(now, 0) })
}

func (h *handset) detach() {
	h.w.log("%v detaches", h)
	h.wanted = false
	if h.radio != nil {
		h.radio.deregister()
	}
	h.do(func(b *phone.Beam, now mono.Time) { b.Detach(now, 0) })
}

func (h *handset) switchOff() {
	h.w.log("%v is switched off", h)
	h.wanted, h.served, h.address = false, false, 0
	if h.radio != nil { // its edge still has its counts
		h.radio.losePower()
		return
	}
	h.counter.lostAt = cmp.Or(h.counter.lostAt, h.w.now)
	h.beam.SwitchOff(0)
}

// submit hands in a usage record, if the phone takes one.
func (h *handset) submit() {
	if h.radio != nil {
		return
	}
	kind, units := oneOf(h.w, session.UsageCall, session.UsageEvent), h.w.random.Uint32N(1000)
	var id session.RecordID
	var taken bool
	h.give(func(b *phone.Beam, now mono.Time) { id, taken = b.Submit(now, 0, kind, units) })
	if taken {
		h.noteSubmitted(id, units)
	}
	h.alarm.ring()
}

// Send is the phone's radio.
func (h *handset) Send(to netip.AddrPort, data []byte) {
	if h.recalling {
		return
	}
	n, data := h.w.nodeByID[h.w.stations[h.w.places[to]].id], slices.Clone(data)
	if h.w.onlooker != nil {
		h.w.onlooker.onAir(h, n, true, data)
	}
	h.checkUplink(data)
	h.w.sent.datagrams++
	h.w.countRecords(data)
	h.w.sendOnAir(&h.up, &n.fromPhones, data, func() { n.arrive(h.endpoint, data) })
}

func (w *world) setCover(s *subscriber, covers ...cover) {
	s.cover = covers
	h, beacons := s.handset, make([]phone.Beacon, len(covers))
	for i, c := range covers {
		beacons[i] = (phone.Beacon{Core: c.core, Until: mono.Never})
		if c.until != never {
			beacons[i].Until = h.clock.at(c.until)
		}
	}
	w.log("%v hears %v", h, covers)
	h.do(func(b *phone.Beam, now mono.Time) { b.Cover(now, 0, beacons) })
}

// move opens a window: the cores that cover s now go when it closes, and the targets stay.
func (w *world) move(s *subscriber, window time.Duration, targets ...session.CoreID) {
	var covers []cover
	for _, c := range s.cover {
		if !slices.Contains(targets, c.core) {
			covers = append(covers, cover{c.core, min(c.until, w.now+window)})
		}
	}
	for _, to := range targets {
		covers = append(covers, cover{to, never})
	}
	w.setCover(s, covers...)
	w.after(window, func() {
		w.setCover(s, slices.DeleteFunc(slices.Clone(s.cover), func(c cover) bool { return c.until <= w.now })...)
	})
}
