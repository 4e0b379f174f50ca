package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
	"baton/internal/usage/meter"
)

const (
	// What a phone that is switched off has not reported goes unbilled. It reports this soon after a count has changed, and
	// after so many bytes or voice frames. It reports every second packet of data, but no sooner than dataReportAfter.
	reportAfter       = 600 * time.Millisecond
	reportAfterBytes  = meter.MaxUnacknowledged / 8
	reportAfterFrames = 30
	dataReportAfter   = 80 * time.Millisecond
	// A core saves a report within 10 s. One that it has not is repeated, and then every overdueEvery.
	overdueAfter = 11 * time.Second
	overdueEvery = 2 * time.Second
)

// count is one of a phone's running counts.
type count struct {
	session.Count
	unsaved    bool
	reportedIn uint32 // the first of the reports that have all had its present value, or zero
}

// reading returns the bytes of a count, which may be nil.
func (n *count) reading() uint64 {
	if n == nil {
		return 0
	}
	return n.Bytes
}

// books are a phone's counts of what it has spent and taken. They outlive its sessions, and it
// repeats them, to whichever core serves it, until they are saved. So no core's death loses any.
type books struct {
	purse
	outlays     []outlay  // of its session
	closeAt     mono.Time // their next tick, or zero
	reportAt    mono.Time // zero if no report is due
	reportedAt  mono.Time
	declines    bool // its user can be given no packet
	takesData   bool // it has, so records may come fast
	spell       spell
	closed      bool // it is about to be switched off, and handles no more packets
	unreported  unreported
	reports     uint32
	late        late
	last        session.LastSpend
	shelf       map[session.Count]outlay // those that are idle, by the name of the receipt; nil until there are many
	savedBy     mono.Time                // its reports are overdue from then on; zero until one is waiting to be saved
	counts      []*count                 // those not known to be saved, in the order in which reports take them
	turnedAt    uint32                   // the last report before that order was turned
	formerHomes []formerHome
}

// unreported is the downlink since the last report.
type unreported struct {
	bytes   uint32
	packets [frame.Classes]uint16
}

// count adds to the running count at *c, which it first replaces if that is not the one named.
func (b *Beam) count(p *phone, c **count, name session.Count, bytes int) {
	if *c != nil && (*c).Same(name) {
		name.Bytes = (*c).Bytes
	}
	name.Bytes += uint64(bytes)
	b.raise(p, c, name)
}

// raise merges a reading into the running count at *c, which it first replaces if that is another.
func (b *Beam) raise(p *phone, c **count, reading session.Count) {
	switch {
	case *c == nil || !(*c).Same(reading):
		*c = &count{}
	case reading.Bytes <= (*c).Bytes:
		return
	}
	if reading.Bytes == 0 {
		return
	}
	if p.late.session != p.id {
		b.keepLateKey(p)
	}
	n := *c
	n.Count = reading
	n.reportedIn = 0
	b.noteBooks(p)
	if !n.unsaved {
		n.unsaved, p.counts = true, append(p.counts, n)
	}
	b.reportBy(p, b.now.Add(reportAfter))
}

// countReceipt counts what another phone has sent, for that one's bill.
func (b *Beam) countReceipt(p *phone, s *source, origin *frame.Origin, bytes int) {
	ack := frame.Ack{By: s.Receiver, Credit: origin.Credit}
	b.count(p, s.receiptUnder(origin.Credit), ack.Receipt(session.ID(origin.ID), p.address), bytes)
}

func (b *Beam) countDownlink(p *phone, class frame.Class, bytes int) {
	account := session.Account{Session: p.id, Credit: p.profile.CreditVersion}
	b.count(p, &p.flows.received, session.Count{Account: account, Kind: session.Received, Receiver: uint64(p.branch())}, bytes)
	b.spend(p, uint64(bytes))
	p.unreported.bytes += uint32(bytes)
	p.unreported.packets[class]++
}

// reportDownlink follows countDownlink, and reports if enough has been taken.
func (b *Beam) reportDownlink(p *phone, class frame.Class) {
	u, since := &p.unreported, b.now.Sub(p.reportedAt)
	callBegins := class == frame.Voice && since > 2*reportAfter // or goes on after a fade, which may have taken its last report
	if u.bytes >= reportAfterBytes || u.packets[frame.Voice] >= reportAfterFrames || u.packets[frame.Data] >= 2 && since >= dataReportAfter || callBegins {
		b.report(p)
	}
}

func (b *Beam) reportBy(p *phone, at mono.Time) {
	if p.reportAt == 0 || at < p.reportAt {
		p.reportAt = at
		b.wake(p, at)
	}
}

// reportSoon follows a change of replica or core, or a replica's restart, since it lacks what the last was told.
func (b *Beam) reportSoon(p *phone) {
	switch {
	case b.overdue(p):
		b.reportBy(p, b.now)
	case len(p.counts) > 0 || p.credit.Dry(&p.profile):
		b.reportBy(p, b.now.Add(reportAfter))
	}
}

func (b *Beam) overdue(p *phone) bool {
	return len(p.counts) > 0 && p.savedBy != 0 && b.now >= p.savedBy
}

// reportOnArrival follows a core's first answer. A source that gave a ticket has saved what it was told. Any other may have had nothing.
func (b *Beam) reportOnArrival(p *phone, ticketed bool) {
	p.savedBy = 0
	if !ticketed && len(p.counts) > 0 {
		p.savedBy = b.now
	}
	b.reportSoon(p)
}

func (b *Beam) stepReport(p *phone) {
	if p.reportAt != 0 && b.now >= p.reportAt {
		b.report(p)
	}
	if p.reportAt != 0 {
		b.wake(p, p.reportAt)
	}
}

// nextReport numbers a report, and returns its counts. If not all fit, the phone's own go first: nobody else has its downlink.
func (p *phone) nextReport() (counts []session.Count) {
	p.reports++
	if len(p.counts) > radio.MaxCounts {
		slices.SortStableFunc(p.counts, func(a, b *count) int { return cmp.Compare(a.rank(), b.rank()) })
	}
	for i, n := range p.counts {
		if i < radio.MaxCounts {
			counts, n.reportedIn = append(counts, n.Count), cmp.Or(n.reportedIn, p.reports)
		} else {
			n.reportedIn = 0
		}
	}
	return counts
}

func (n *count) rank() int {
	if n.Kind == session.Receipt {
		return 1
	}
	return 0
}

// turnCounts follows the saving of a report. Counts that keep changing would keep their places for ever, so they go behind those that did not fit.
func (p *phone) turnCounts(report uint32) {
	if len(p.counts) > radio.MaxCounts && report > p.turnedAt {
		p.counts, p.turnedAt = slices.Concat(p.counts[radio.MaxCounts:], p.counts[:radio.MaxCounts]), p.reports
	}
}

// acknowledges reports whether the phone can take more, and keeps no packet that it has yet to count.
func (p *phone) acknowledges() bool {
	return !p.closed && !p.declines && p.state != detaching && p.shortAt == 0 && len(p.spell.waiting) == 0 && !p.keepsDownlink()
}

// acknowledge has a report say what the phone has heard from one replica. A gap may yet be filled by a packet that
// this report does not count, so a hold on the phone's credit must cover it. spec/overtaken.pml is the model.
func (b *Beam) acknowledge(p *phone, node session.NodeID, m *radio.Report) {
	heard := p.streams.present(node)
	m.Acknowledged = heard.High()
	if p.profile.Prepaid && b.cfg.Topology.AtLevel(level.V4) {
		m.Gaps = uint16(heard.Gaps())
	}
}

// reportOvertaken follows a packet that came late. Below level 4 a report names no gaps, so no hold covers that packet until the next.
func (b *Beam) reportOvertaken(p *phone) {
	if p.state == served && p.profile.Prepaid && !b.cfg.Topology.AtLevel(level.V4) {
		b.reportBy(p, max(b.now, p.reportedAt.Add(dataReportAfter)))
	}
}

// report sends the phone's counts to its legs, and to any other replica that is named.
func (b *Beam) report(p *phone, others ...session.NodeID) {
	to := append(make([]session.NodeID, 0, 3), p.node)
	if p.second() != p.node { // so that a phone and one replica may both be lost
		to = append(to, p.second())
	}
	for _, node := range others {
		if !slices.Contains(to, node) {
			to = append(to, node)
		}
	}
	b.reportTo(p, to)
}

func (b *Beam) reportTo(p *phone, replicas []session.NodeID) {
	b.settle()
	counts := p.nextReport()
	m := radio.Report{Number: p.reports, Overdue: b.overdue(p), Spent: p.credit.Spent, Open: p.openUplink(), Counts: counts, Taken: b.taken(p, frame.Voice)}
	p.refunded = false
	for _, node := range replicas {
		if p.acknowledges() {
			b.acknowledge(p, node, &m)
		}
		b.signal(p, node, &m)
	}
	p.unreported, p.spell.sinceReport, p.reportAt, p.reportedAt = unreported{}, 0, 0, b.now
	switch {
	case len(p.counts) == 0:
		return
	case m.Overdue:
		p.reportAt = b.now.Add(overdueEvery)
		b.expect(p, overdueEvery) // an idle phone has no other way to learn that its core has lost it
	default:
		p.savedBy = cmp.Or(p.savedBy, b.now.Add(overdueAfter))
		p.reportAt = p.savedBy
	}
	b.wake(p, p.reportAt)
}

// counted forgets the counts that have not changed since a report which has been saved.
func (b *Beam) counted(p *phone, report uint32) {
	p.turnCounts(report)
	p.counts = slices.DeleteFunc(p.counts, func(n *count) bool {
		n.unsaved = n.reportedIn == 0 || n.reportedIn > report
		return !n.unsaved
	})
	p.savedBy = 0
	if len(p.counts) == 0 {
		p.spell.sinceReport = 0
	}
	if len(p.counts) == 0 || report == p.reports {
		p.spell.since = p.spell.sinceReport
	}
	switch {
	case slices.ContainsFunc(p.counts, func(n *count) bool { return n.reportedIn == 0 }):
		b.reportSoon(p)
	case len(p.counts) > 0:
		p.savedBy = b.now.Add(overdueAfter)
	case !p.credit.Dry(&p.profile) && !p.refunded:
		p.reportAt = 0
	}
}

// CloseBooks makes a phone's counts final, and asks for them to be saved at once. It sends and takes no packet afterwards.
// Call it until Unsaved is false, and then Detach.
func (b *Beam) CloseBooks(now mono.Time, i Index) {
	p := b.at(now, i)
	p.closed = true
	if p.state == served && len(p.counts) > 0 {
		p.savedBy = now
		b.report(p)
	}
}

// Unsaved reports whether a phone holds counts of bytes that no core is known to have saved.
func (b *Beam) Unsaved(i Index) bool { return len(b.phones[i].counts)+len(b.phones[i].formerHomes) > 0 }
