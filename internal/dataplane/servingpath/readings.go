package servingpath

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// SaveEvery is the longest that a phone's report stays unsaved. Meanwhile the phone has it too.
	SaveEvery = 10 * time.Second
	// draftEvery is how often a report is put on the shard's disks until then: see serving.Drafts.
	draftEvery = time.Second
	// saveTick makes readings fall due together, so that they seldom wake the control loop.
	saveTick = mono.Time(250 * time.Millisecond)
	// urgentEvery is how often a reading that cannot wait may be saved.
	urgentEvery = 200 * time.Millisecond
	// An unsaved reading is looked at every lookEvery. reporting is how lately a report must have come for another to be expected.
	lookEvery = time.Second
	reporting = 1500 * time.Millisecond
	// A phone's second replica leaves its reports to the first for up to secondSavesEvery.
	secondSavesEvery = time.Minute
)

// reading is a meter's progress towards the log.
type reading struct {
	unsavedAt  mono.Time // since when the log has lacked something, or zero
	draftedAt  mono.Time
	savedAt    mono.Time
	reportedAt mono.Time
}

// report takes a phone's counts.
func (p *Path) report(b *bearer, m *radio.Report) {
	if b.Phase == session.Staged {
		return
	}
	t := b.active()
	t.noteTaken(p.now(), m.Taken)
	// A sender that has stopped may have detached, and its bill waits for this phone's count. So that is saved, in place of a draft.
	senderStopped := p.draftDue(b) && repeatsReceipt(b.ID, m, t.meter.Draft(b.Held).Counts)
	ofEdge := p.links.Topology.HasEdgeAt(b.Radio)
	if !ofEdge { // a phone must not choose its rating group
		m.Counts = slices.DeleteFunc(m.Counts, func(n session.Count) bool { return n.Kind.OfIMS() })
	}
	t.meter.Report(b.ID, m, b.counter)
	if ofEdge {
		t.meter.Excuse()
	}
	if (t.meter.Dry() || t.meter.Spent() != m.Spent && b.Profile.Prepaid && p.first(b)) && p.serves(b) {
		p.signal(b, &radio.Status{})
	}
	t.reportedAt = p.now()
	urgent := m.Overdue || senderStopped || b.Phase != session.Serving || t.meter.Urgent(b.ID) && p.first(b)
	if urgent && !p.within(urgentEvery, t.savedAt) {
		p.save(b)
	}
	p.saveLater(b)
	if p.draftDue(b) {
		t.draftedAt = p.now()
		p.control.Save(t.meter.Draft(b.Held))
	} else if t.unsavedAt != 0 && !p.within(draftEvery/2, t.draftedAt) && !p.first(b) {
		t.draftedAt = p.now()
		draft := t.meter.Draft(b.Held)
		draft.Standby = true
		p.control.Save(draft)
	}
}

func (p *Path) draftDue(b *bearer) bool {
	t := b.traffic
	return t.unsavedAt != 0 && !p.within(draftEvery/2, t.unsavedAt) && !p.within(draftEvery, t.draftedAt) && p.first(b)
}

// repeatsReceipt reports whether a phone has taken nothing more from one of its senders since the report that had those counts.
// Receipts under its own session are of what it has sent.
func repeatsReceipt(own session.ID, m *radio.Report, before []session.Count) bool {
	return slices.ContainsFunc(m.Counts, func(n session.Count) bool {
		return n.Kind == session.Receipt && n.Session != own && slices.Contains(before, n)
	})
}

// keepAck takes the gateway's count, if there is one, from a frame that has come from the anchor.
func (p *Path) keepAck(b *bearer, f *frame.Frame) {
	ack := f.GatewayAck()
	if ack.By != 0 && b.Phase != session.Staged && f.Packet.Receiver.SameReceiver(frame.PhoneIncarnation(b.ID, b.Epoch)) {
		b.active().meter.Acknowledged(&ack)
		p.saveLater(b)
	}
}

func (p *Path) saveLater(b *bearer) {
	t := b.traffic
	if t.meter.Unsaved() && t.unsavedAt == 0 {
		t.unsavedAt = p.now()
	}
	if !t.queued && (t.unsavedAt != 0 || t.meter.MayOweFigure()) {
		t.queued = true
		p.readings = append(p.readings, timer{b: b, at: p.now().Add(lookEvery) / saveTick * saveTick})
	}
}

func (p *Path) readingDue(due timer) {
	b, t := due.b, due.b.traffic
	if t == nil {
		return
	}
	t.queued = false
	p.renewKey(b)
	t.meter.LookForReport(p.now())
	if t.unsavedAt != 0 && p.now().Sub(t.unsavedAt) > p.patience(b)-lookEvery {
		p.save(b)
	}
	p.saveLater(b)
}

// patience is how long a reading may stay unsaved. A report is safe enough while the phone and two replicas know it.
// The second of those does not wait for ever, since a phone could tell each replica that it is the second.
func (p *Path) patience(b *bearer) time.Duration {
	t, second := b.traffic, b.replicas != 0 && !p.first(b)
	reports := p.within(reporting, t.reportedAt)
	switch {
	case p.lacksSibling():
		return 0
	case second && reports:
		return secondSavesEvery
	case second || reports || p.within(reporting, t.unsavedAt):
		return SaveEvery
	}
	return 0
}

func (p *Path) lacksSibling() bool {
	shard := p.links.Self.Shard()
	for replica := range p.links.Topology.Replicas(shard) {
		if shard.Node(replica) != p.links.Self && !p.links.Usable(shard.Node(replica)) {
			return true
		}
	}
	return false
}

func (p *Path) save(b *bearer) {
	if b.traffic != nil && b.traffic.meter.Unsaved() {
		b.traffic.savedAt, b.traffic.unsavedAt = p.now(), 0
		r := b.traffic.meter.Reading(b.Held, p.links.Self.Replica())
		r.Counts = b.appendOverdue(r.Counts)
		p.control.Save(r)
	}
}

// appendOverdue tells the homes of the phones whose packets a silent one may have taken, so that a late receipt is dated rightly.
func (b *bearer) appendOverdue(counts []session.Count) []session.Count {
	bytes, since := b.traffic.meter.Overdue()
	for i := 0; bytes > 0 && i < len(b.traffic.inbound); i++ {
		in := &b.traffic.inbound[i]
		if origin, ack := (frame.Origin{ID: in.Origin}), (frame.Ack{By: in.Receiver}); origin.Phone() && in.TakenAt >= since {
			counts = append(counts, ack.Receipt(session.ID(in.Origin), b.Address).Overdue(bytes))
		}
	}
	return counts
}

// openUplink returns what a surrender is to tell the home.
func (p *Path) openUplink(b *bearer) session.OpenUplink {
	if b.traffic == nil {
		return session.OpenUplink{}
	}
	return b.traffic.meter.OpenUplink(b.ID, p.links.Self.Replica())
}

// SaveAll hands over every reading, before the process stops.
func (p *Path) SaveAll() {
	for _, b := range slices.SortedFunc(p.bearers.Values(), func(a, b *bearer) int { return cmp.Compare(a.ID, b.ID) }) {
		p.save(b)
	}
}
