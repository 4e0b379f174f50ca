package proxy

import (
	"cmp"
	"container/list"
	"iter"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/records"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// The checkpoints that an edge keeps of other edges' UEs. Only a home can tell a true one from one that was made up.
//
// Invariant, from level 7: nothing that one edge sends displaces a copy that another has sent.

const (
	// maxDormant bounds them. Past it the edge that has sent the most loses its oldest.
	maxDormant = 1 << 18
	// maxPassed bounds those of one session that one keeper has passed on.
	maxPassed = 4
)

// Copy names a copy of a session at this edge. With no Holder it is the edge's own UE.
type Copy struct {
	Session  session.ID
	Holder   session.NodeID // the edge whose UE it is of
	PassedBy session.NodeID // the keeper that says so, or zero if it has come from that edge
}

// Sender returns the edge from which it has come.
func (c Copy) Sender() session.NodeID { return cmp.Or(c.PassedBy, c.Holder) }

// dormant is a checkpoint of a UE that another edge has.
type dormant struct {
	*standby
	from, passedBy session.NodeID
	at             mono.Time
}

func (d *dormant) name() Copy { return Copy{d.Session, d.from, d.passedBy} }

// dormants lists them. Few are ever used, so the rest of each is only in its session's record.
type dormants struct {
	bySession map[session.ID][]*dormantHead
	count     int
	dueAt     mono.Time // no copy expires before this
}

type dormantHead struct {
	Copy
	number uint64 // of its move
	epoch  session.Epoch
	at     mono.Time
	place  *list.Element // in its sender's copies
}

func (p *Proxy) headOf(c Copy) *dormantHead {
	p.restoreDormant(c.Session)
	all := p.dormants.bySession[c.Session]
	if i := slices.IndexFunc(all, func(h *dormantHead) bool { return h.Copy == c }); i >= 0 {
		return all[i]
	}
	return nil
}

// standbyAsked keeps a checkpoint, or drops the one that its sender has withdrawn.
func (p *Proxy) standbyAsked(from session.NodeID, m *standby) {
	if len(m.State) > 0 {
		p.takeCopy(&dormant{standby: m, from: from, at: p.now})
	} else if h := p.headOf(Copy{Session: m.Session, Holder: from}); h != nil && (h.number == m.Number || h.number == hideNumber(m.Number)) {
		p.dropDormant(h)
	}
}

func (p *Proxy) copyPassed(keeper session.NodeID, m *passedCopy) {
	if !p.topology.AtLevel(level.V7) {
		keeper = 0
	}
	if len(m.State) > 0 && p.topology.CoreOfEdge(m.Holder) != 0 {
		p.takeCopy(&dormant{&m.standby, m.Holder, keeper, p.now})
	}
}

func (p *Proxy) takeCopy(d *dormant) {
	p.restoreDormant(d.Session)
	fromSender := 0
	for _, h := range slices.Clone(p.dormants.bySession[d.Session]) {
		switch replaces := h.Copy == d.name() || !p.topology.AtLevel(level.V7); {
		case replaces && phone.SessionOf(d.State).Epoch < h.epoch: // it is late
			return
		case h.Copy == d.name():
			p.unlistDormant(h)
		case replaces:
			p.dropDormant(h)
		case h.Sender() == d.name().Sender():
			if fromSender++; fromSender >= maxPassed {
				p.dropDormant(h)
			}
		}
	}
	p.addDormant(d)
	p.keepDormants(d.Session, d)
}

func (p *Proxy) addDormant(d *dormant) {
	h, all := &dormantHead{Copy: d.name(), number: d.Number, epoch: phone.SessionOf(d.State).Epoch, at: d.at}, &p.dormants
	h.place = p.neighbour(h.Sender()).copies.PushBack(h)
	all.bySession[d.Session], all.count, all.dueAt = append(all.bySession[d.Session], h), all.count+1, min(all.dueAt, d.at.Add(dormantFor))
	p.announceDormant(d)
}

func (p *Proxy) announceDormant(d *dormant) {
	p.events.add(Event{Kind: Dormant, Session: d.Session, IMSI: d.IMSI, Edge: d.from, PassedBy: d.passedBy, Data: d.Data, Seal: d.Seal})
}

func (p *Proxy) unlistDormant(h *dormantHead) {
	all := &p.dormants
	p.neighbour(h.Sender()).copies.Remove(h.place)
	all.count--
	if others := slices.DeleteFunc(all.bySession[h.Session], func(other *dormantHead) bool { return other == h }); len(others) > 0 {
		all.bySession[h.Session] = others
	} else {
		delete(all.bySession, h.Session)
	}
}

func (p *Proxy) dropDormant(h *dormantHead) {
	p.unlistDormant(h)
	p.keepDormants(h.Session, nil)
	p.events.add(Event{Kind: DormantDropped, Session: h.Session, Edge: h.Holder, PassedBy: h.PassedBy})
}

func (p *Proxy) expireDormants() {
	all, left := &p.dormants, timersPerFlush
	for ; left > 0 && all.count > maxDormant; left-- {
		most := slices.MaxFunc(p.neighbours, func(a, b *neighbour) int { return a.copies.Len() - b.copies.Len() })
		p.dropDormant(most.copies.Front().Value.(*dormantHead))
	}
	if p.now < all.dueAt {
		return
	}
	all.dueAt = mono.Never
	for _, n := range p.neighbours {
		for ; n.copies.Len() > 0; left-- {
			oldest := n.copies.Front().Value.(*dormantHead)
			if dueAt := oldest.at.Add(dormantFor); p.now < dueAt || left == 0 {
				all.dueAt = min(all.dueAt, dueAt)
				break
			}
			p.dropDormant(oldest)
		}
	}
}

// DropCopy forgets a dormant one. DormantDropped follows.
func (p *Proxy) DropCopy(c Copy) {
	if h := p.headOf(c); h != nil {
		p.dropDormant(h)
	}
}

// CopiesOf returns a session's dormant ones.
func (p *Proxy) CopiesOf(id session.ID) (all []Copy) {
	p.restoreDormant(id)
	for _, h := range p.dormants.bySession[id] {
		all = append(all, h.Copy)
	}
	return all
}

// CopiesFrom yields those that an edge has sent, oldest first.
func (p *Proxy) CopiesFrom(edge session.NodeID) iter.Seq[Copy] {
	return func(yield func(Copy) bool) {
		for at := p.neighbour(edge).copies.Front(); at != nil && yield(at.Value.(*dormantHead).Copy); {
			at = at.Next()
		}
	}
}

// PassCopy sends another edge a dormant session. Unless that has no key in the clear, its SIM must just have answered a challenge there.
func (p *Proxy) PassCopy(now mono.Time, c Copy, to session.NodeID) {
	p.now = now
	if d, _ := p.copyNamed(c); d != nil {
		p.sendOnce(to, &passedCopy{*d.standby, d.from})
	}
}

// dormantRecord is the copies of one session. Below level 7 it has one, and no keeper has passed that.
type dormantRecord struct {
	all   []*dormant
	clock records.Clock
}

func (r *dormantRecord) Code(c *wire.Codec) {
	for i := 0; c.Reading() && c.More() || i < len(r.all); i++ {
		if c.Reading() {
			r.all = append(r.all, &dormant{standby: new(standby)})
		}
		d := r.all[i]
		d.standby.Code(c)
		wire.Int(c, &d.from)
		r.clock.Code(c, &d.at)
		if c.Reading() && c.More() || d.passedBy != 0 || i+1 < len(r.all) {
			wire.Int(c, &d.passedBy)
		}
	}
}

// keepDormants brings a session's record up to date with its list, and with a copy that has changed, which may be nil.
func (p *Proxy) keepDormants(id session.ID, changed *dormant) {
	r := dormantRecord{clock: p.records.Clock()}
	for _, h := range p.dormants.bySession[id] {
		d := changed
		if d == nil || d.name() != h.Copy {
			d = p.readDormant(h.Copy)
		}
		if d != nil {
			r.all = append(r.all, d)
		}
	}
	if len(r.all) == 0 {
		p.records.Delete(records.Dormant, uint64(id))
		return
	}
	p.record = wire.Append(p.record[:0], &r)
	p.records.Put(records.Dormant, uint64(id), p.record)
}

// readDormants returns copies that may be kept.
func (p *Proxy) readDormants(id session.ID) []*dormant {
	r := dormantRecord{clock: p.records.Clock()}
	if wire.Decode(slices.Clone(p.records.Get(records.Dormant, uint64(id))), &r) != nil {
		return nil
	}
	return r.all
}

// readDormant returns one of those, or nil.
func (p *Proxy) readDormant(c Copy) *dormant {
	for _, d := range p.readDormants(c.Session) {
		if d.name() == c {
			return d
		}
	}
	return nil
}
