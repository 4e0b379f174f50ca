package sim

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
	"baton/internal/verify/nr"
)

// tower is a gNB's machine, and its links to its edge.
type tower struct {
	at          *site
	listed      federation.GNB
	gnb         *nr.GNB // of its latest life
	off         bool
	association edge.Association // the one that the gNB has, or zero. It ends with the edge's machine.
	endedUnseen bool             // its edge will learn of the last one's end only from the next
	dials       int
	gnbDead     bool // it takes nothing on N3, and nothing that it is sent may be billed

	n2Up, n2Down n2Direction
	n3Up, n3Down int // how many cuts each has
	rounds       []round
	reading      *packet // that its gNB is being given, or nil
	refusals     []refusal
}

// n2Direction is one way of an association. SCTP repeats what a cut loses, so that comes late and in order, unless the association ends.
type n2Direction struct {
	cuts    int
	waiting []func()
}

func (d *n2Direction) carry(arrive func()) {
	d.waiting = append(d.waiting, arrive)
	d.flush()
}

func (d *n2Direction) flush() {
	for d.cuts == 0 && len(d.waiting) > 0 {
		arrive := d.waiting[0]
		d.waiting = d.waiting[1:]
		arrive()
	}
}

// round is the downlink before an Echo Request.
type round struct {
	endedAt  time.Duration
	by       *loop
	sequence uint16
	answered bool
}

// refusal is the time for which a gNB's Error Indication puts one UE's downlink in doubt: from the last request that it had answered.
type refusal struct {
	of          *subscriber
	from, until time.Duration
}

func (w *world) towers() (all []*tower) {
	for _, e := range w.edges {
		if e.site != nil {
			all = append(all, e.site.towers...)
		}
	}
	return all
}

// towerAt returns nil for an address that is no gNB's.
func (w *world) towerAt(address netip.Addr) *tower {
	for _, e := range w.edges {
		for _, t := range e.site.towers {
			if t.listed.Address == address {
				return t
			}
		}
	}
	return nil
}

// anyGNB returns one of the site's that is on, or else nowhere.
func (s *site) anyGNB() *nr.GNB {
	switch on := slices.DeleteFunc(slices.Clone(s.towers), func(t *tower) bool { return t.off }); len(on) {
	case 0:
		return s.w.radios.nowhere
	case 1:
		return on[0].gnb
	default:
		return oneOf(s.w, on...).gnb
	}
}

// boot begins a life of the gNB, which numbers its UEs and tunnels from one again.
func (t *tower) boot() {
	w, last, link := t.at.w, t.gnb, &gnbLink{tower: t}
	t.gnb, t.off = w.radios.NewGNB(t.listed.ID, t.listed.Address, link), false
	link.life = t.gnb
	if last != nil {
		t.gnb.Succeed(last)
		t.gnb.Forwards, t.gnb.Direct, t.gnb.Retains = last.Forwards, last.Direct, last.Retains
		t.gnb.VoiceAtOnce = last.VoiceAtOnce
	}
}

// redial has the gNB set up on a new association, after a while and once N2 works both ways.
func (t *tower) redial() {
	s, w, life := t.at, t.at.w, t.at.loop
	t.dials++
	dial := t.dials
	w.after(w.between(ms, oneOf(w, 10*ms, 500*ms)), func() {
		s.input(life, func(now mono.Time) {
			switch {
			case t.off || dial != t.dials:
			case t.n2Up.cuts+t.n2Down.cuts > 0:
				t.redial()
			default:
				if t.endedUnseen { // the edge now takes the gNB for one that has died
					t.endedUnseen, t.rounds = false, append(t.rounds, round{endedAt: w.now})
				}
				w.radios.associations++
				t.association = w.radios.associations
				s.whole.AssociationUp(now, t.association, t.listed.Address, 2)
				t.gnb.SetUp()
			}
		})
	})
}

func (t *tower) hearN2(a edge.Association, coded []byte) {
	t.n2Down.carry(func() {
		if a == t.association {
			t.gnb.N2(coded)
		}
	})
}

func (w *world) carryOnN3(from, to netip.Addr, datagram []byte) {
	sender, receiver := w.towerAt(from), w.towerAt(to)
	m, _ := gtpu.Parse(datagram)
	var refused *packet
	if sender != nil && m.Type == gtpu.ErrorIndication {
		refused = sender.reading
	}
	if sender != nil && receiver == nil && m.Type == gtpu.GPDU && m.TEID&gtpu.Forwarding != 0 && sender.reading != nil {
		sender.reading.handedBack = true
	}
	w.after(edgeDelay, func() {
		if receiver != nil && !receiver.gnbDead && !receiver.off && receiver.n3Down == 0 {
			receiver.reading = w.packetIn(m.Payload)
			receiver.gnb.N3(from, datagram)
			receiver.reading = nil
		}
		for _, e := range w.edges {
			if s := e.site; s.n3 == to && (sender == nil || sender.n3Up == 0) {
				s.input(s.loop, func(now mono.Time) {
					if m.Type == gtpu.EchoResponse {
						sender.noteAnswer(m.Sequence)
					}
					if refused != nil {
						sender.noteRefusal(refused.to)
					}
					s.whole.N3(now, netip.AddrPortFrom(from, federation.GTPPort), datagram)
				})
			}
		}
	})
}

func (t *tower) noteRequest(sequence uint16) {
	t.rounds = append(t.rounds, round{endedAt: t.at.w.now, by: t.at.loop, sequence: sequence})
}

func (t *tower) noteAnswer(sequence uint16) {
	for i, r := range slices.Backward(t.rounds) {
		if r.by == t.at.loop && r.sequence == sequence {
			t.rounds[i].answered = true
			return
		}
	}
}

func (t *tower) noteRefusal(of *subscriber) {
	doubt := refusal{of: of, until: t.at.w.now}
	for _, r := range t.rounds {
		if r.answered {
			doubt.from = r.endedAt
		}
	}
	t.refusals = append(t.refusals, doubt)
}

// refused reports whether a refusal covers a UE's downlink of some time.
func (t *tower) refused(of *subscriber, at time.Duration) bool {
	return slices.ContainsFunc(t.refusals, func(r refusal) bool { return r.of == of && r.from <= at && at <= r.until })
}

// doubts reports whether a time is beside a request that was never answered.
func (t *tower) doubts(at time.Duration) bool {
	for i, r := range t.rounds {
		if !r.answered && (i == 0 || t.rounds[i-1].endedAt <= at) && (i+1 == len(t.rounds) || at <= t.rounds[i+1].endedAt) {
			return true
		}
	}
	return false
}

// unproven returns how many of the bytes an edge may write off. Only a world whose gNBs fail allows that for an unanswered request.
// A packet that was handed back, and sent to no gNB since, has not been delivered.
func (w *world) unproven(of *tally) (bytes uint64) {
	for _, d := range of.deliveries {
		p := w.packets[d.packet]
		if p.handedBack || slices.ContainsFunc(p.sentTo, func(t *tower) bool { return w.layout.troubledGNBs && t.doubts(d.at) || t.refused(p.to, d.at) }) {
			bytes += d.bytes
		}
	}
	return bytes
}

// gnbLink is a tower as the nr.Link of one life of its gNB.
type gnbLink struct {
	*tower
	life *nr.GNB
}

func (l *gnbLink) isDead() bool { return l.off || l.life != l.gnb }

func (l *gnbLink) N2(stream uint16, coded []byte) {
	s, a := l.at, l.association
	if l.isDead() || s.w.layout.troubledGNBs && stream != 0 && !l.gnb.Ready { // it says nothing of a UE until it is set up
		return
	}
	s.w.after(edgeDelay, func() {
		l.n2Up.carry(func() {
			s.unread = append(s.unread, n2Message{a, n2.Decode(coded)})
			s.input(s.loop, s.readN2)
		})
	})
}

func (l *gnbLink) N3(to netip.Addr, datagram []byte) {
	if !l.isDead() {
		l.at.w.carryOnN3(l.listed.Address, to, slices.Clone(datagram))
	}
}
