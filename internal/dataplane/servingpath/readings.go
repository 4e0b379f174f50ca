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
	// saveTick makes readings fall due together, so that they seldom wake the control loop.
	saveTick = mono.Time(250 * time.Millisecond)
	// urgentEvery is how often a reading that cannot wait may be saved.
	urgentEvery = 200 * time.Millisecond
	// reporting is how lately a report must have come for another to be expected.
	reporting = 2 * time.Second
	// maxDeferrals is how many of its turns in a row a call's second replica lets pass.
	maxDeferrals = 5
)

// reading is a meter's progress towards the log.
type reading struct {
	queued     bool // in Path.readings
	deferrals  uint8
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
	t.meter.Report(m, b.counter)
	if (t.meter.Dry() || t.meter.Spent() != m.Spent && b.Profile.Prepaid && p.first(b)) && p.serves(b) {
		p.signal(b, &radio.Status{})
	}
	t.reportedAt = p.now()
	urgent := m.Overdue || b.Phase != session.Serving || t.meter.Urgent(b.ID) && p.first(b)
	if urgent && !p.within(urgentEvery, t.savedAt) {
		p.save(b)
	}
	p.saveLater(b)
}

// keepAck takes the gateway's count, if there is one, from a frame that has come from the anchor.
func (p *Path) keepAck(b *bearer, f *frame.Frame) {
	ack := &f.Origin.Ack
	if f.Packet.Note() {
		answer, ok := f.Packet.Body().(*frame.Answer)
		if !ok || f.Origin.Phone() {
			return
		}
		ack = &answer.Ack
	}
	if b.Phase != session.Staged && f.Packet.Receiver.SameReceiver(frame.PhoneIncarnation(b.ID, b.Epoch)) {
		b.active().meter.Acknowledged(ack)
		p.saveLater(b)
	}
}

func (p *Path) saveLater(b *bearer) {
	t := b.traffic
	if !t.queued && t.meter.Unsaved() {
		t.queued = true
		p.readings = append(p.readings, timer{b: b, at: p.now().Add(SaveEvery) / saveTick * saveTick})
	}
}

// readingDue saves a reading. A call's second replica leaves that to the first, unless the phone
// has fallen silent. It does so only for a while, since a phone could tell each replica that it is the second.
func (p *Path) readingDue(due timer) {
	b, t := due.b, due.b.traffic
	if t == nil {
		return
	}
	t.queued = false
	second := b.replicas != 0 && !p.first(b)
	if second && p.within(reporting, t.reportedAt) && t.deferrals < maxDeferrals {
		t.deferrals++
		p.saveLater(b)
		return
	}
	p.save(b)
}

func (p *Path) save(b *bearer) {
	if b.traffic != nil && b.traffic.meter.Unsaved() {
		b.traffic.savedAt, b.traffic.deferrals = p.now(), 0
		p.control.Save(b.traffic.meter.Reading(b.Held, p.links.Self.Replica()))
	}
}

// SaveAll hands over every reading, before the process stops.
func (p *Path) SaveAll() {
	for _, b := range slices.SortedFunc(p.bearers.Values(), func(a, b *bearer) int { return cmp.Compare(a.ID, b.ID) }) {
		p.save(b)
	}
}
