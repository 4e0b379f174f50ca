package phone

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// books is the parts of a phone that a report draws on. A relayed phone's next edge takes them over together.
type books struct {
	takesData    bool // the phone has taken data, so records may come fast
	declines     bool // the phone's user can be given no packet
	reportWindow reportWindow
	wallet       wallet
	late         late
	usage        usageReporter

	last        session.LastSpend // of its last session
	formerHomes []formerHome
}

// countReceipt counts what another phone has sent, for that one's bill.
func (p *phone) countReceipt(s *source, origin *frame.Origin, bytes int, proofs []rise) {
	ack := frame.Ack{By: s.Receiver, Credit: origin.Credit}
	receipt := s.receiptUnder(origin.Credit)
	p.usage.count(p, receipt, ack.Receipt(session.ID(origin.ID), p.address), bytes)
	p.noteUnproven(*receipt, proofs)
}

// downlinkCount names the count of what the phone pays to receive now.
func (p *phone) downlinkCount() session.Count {
	return session.Count{Account: session.Account{Session: p.id, Credit: p.wallet.profile.Rating()}, Kind: session.Received, Receiver: uint64(p.branch())}
}

func (p *phone) countDownlink(class frame.Class, packets, bytes int, proofs []rise) {
	p.usage.count(p, &p.flows.received, p.downlinkCount(), bytes)
	p.noteUnproven(p.flows.received, proofs)
	p.wallet.spend(p, uint64(bytes))
	p.usage.noteDownlink(class, packets, bytes)
}

// reportPatience returns how long a count that has changed may go unreported.
func (p *phone) reportPatience() time.Duration {
	if p.relayed != nil {
		return relayedReportAfter
	}
	return reportAfter
}

// acknowledges reports whether the phone can take more, and keeps no packet that it has yet to count.
func (p *phone) acknowledges() bool {
	return !p.wallet.refusesAll() && !p.declines && p.state != detaching && len(p.reportWindow.waiting) == 0 && !p.keepsDownlink()
}

// acknowledge has a report say what the phone has heard from one replica. A gap may yet be filled by a packet that
// this report does not count, so a hold on the phone's credit must cover it. spec/overtaken.pml is the model.
func (p *phone) acknowledge(node session.NodeID, m *radio.Report) {
	heard := p.streams.present(node)
	m.Acknowledged = heard.High()
	if p.wallet.profile.Prepaid {
		m.Gaps = uint16(heard.Gaps())
	}
}

// report sends the phone's counts to its legs, and to any other replica that is named.
func (p *phone) report(others ...session.NodeID) {
	to := append(make([]session.NodeID, 0, 3), p.node)
	if p.second() != p.node { // so that a phone and one replica may both be lost
		to = append(to, p.second())
	}
	for _, node := range others {
		if !slices.Contains(to, node) {
			to = append(to, node)
		}
	}
	p.reportTo(to)
}

func (p *phone) reportTo(replicas []session.NodeID) {
	p.settle()
	counts := p.usage.nextReport(p)
	m := radio.Report{Number: p.usage.reports, Overdue: p.usage.overdue(p), Spent: p.wallet.credit.Spent, Open: p.wallet.openUplink(), Counts: counts, Taken: p.taken(frame.Voice)}
	p.leaveOpen(&m)
	p.wallet.reported()
	for _, node := range replicas {
		if p.acknowledges() {
			p.acknowledge(node, &m)
		}
		p.signal(node, &m)
	}
	p.reportWindow.reported()
	p.usage.sent(p, m.Overdue)
}

// counted takes word that a report has been saved.
func (p *phone) counted(report uint32) {
	p.usage.saved(p, report)
	p.reportWindow.saved(!p.usage.hasUnsaved(), report == p.usage.reports)
}

// CloseBooks makes a phone's counts final, and asks for them to be saved at once. It sends and takes no packet afterwards.
// Call it until Unsaved is false, and then Detach.
func (b *Beam) CloseBooks(now mono.Time, i Index) {
	p := b.at(now, i)
	p.wallet.finalise()
	waits := b.AwaitsProof(now, i) // a replica would put off saving a second report
	if !waits && p.state == served && p.usage.hasUnsaved() {
		p.usage.hurry(now)
		p.report()
	}
}

// Unsaved reports whether a phone holds counts of bytes that no core is known to have saved.
func (b *Beam) Unsaved(i Index) bool {
	return b.phone(i).usage.hasUnsaved() || len(b.phone(i).formerHomes) > 0
}
