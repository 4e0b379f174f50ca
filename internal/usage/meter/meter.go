// Package meter is one replica's part in billing one session under one epoch.
//
// The bill is made from the counts of last receivers, so a Meter counts nothing that is billed. It keeps the phone's
// report and the gateways' acknowledgements (acks.go) until they are saved, so that two parties know each byte. And it
// holds a dishonest phone to its plan (policy.go), to its balance (credit.go) and to the downlink that it has
// acknowledged (downlink.go) and taken (denial.go, repeats.go). It keeps strangers from one that asks (screen.go).
// It is pure: the time is passed in.
package meter

import (
	"math"
	"slices"
	"unsafe"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// Once a replica has carried twice the credit that was left, and overdraft more, data goes on at slowedBitsPerS.
	overdraft      = 256 << 10
	slowedBitsPerS = 256_000
	// maxUnsavedBytes keeps a fast stream's last reading far below what a home warns of, when it comes from a former owner.
	maxUnsavedBytes = 64 << 20
)

// Outcome is what a Meter makes of a packet.
type Outcome uint8

// The outcomes.
const (
	Carried        Outcome = iota
	Refused                // by the plan, a bar or an empty balance
	Unacknowledged         // refused until the phone acknowledges what it has been sent
	Unaware                // refused until the phone knows of the balance that would pay for it
	Repeated               // the last packet of data goes again in its place: see Kept
)

// Meter is made by New. What every packet needs comes first.
type Meter struct {
	profile session.Profile
	// drawn is what had been spent when the Meter began under this credit version, and half of what it has carried since.
	drawn        uint64
	unsaved      bool
	stopped      bool   // by the phone's latest report, at the present allowance
	mibAtReading uint16 // of what it had carried; it wraps
	unconfirmed  uint32 // see session.Unconfirmed; this is the part that went to gateways
	screen       *screen
	credit       Credit
	policy       policy
	downlink     downlink
	acks         acks

	toPhones byClass
	// sentToPhones is the phone's count of that, and what has followed it. It covers the receipts of a phone that is lost before its next report.
	sentToPhones uint64
	report       uint32          // the number of the phone's latest
	denied       uint32          // see denial.go
	openToPhones uint32          // the other part of unconfirmed
	openUnder    session.Version // the balance that the report's share of both was paid from
	counts       []session.Count // in that report
	repeater     *repeater
}

// UplinkBytes is how much of a Meter is needed for voice to a gateway.
const UplinkBytes = unsafe.Offsetof(Meter{}.policy) + unsafe.Sizeof(policy{}.voiceUp)

// New returns the Meter of a session as the log has it.
func New(h *session.Held) Meter {
	m := Meter{profile: h.Profile, drawn: h.Spent.Under(h.Profile.CreditVersion)}
	m.Follow(h)
	return m
}

// Follow takes in the log's profile and spend. Call Reading first if its Rating is new.
func (m *Meter) Follow(h *session.Held) {
	if h.Profile.CreditVersion != m.profile.CreditVersion {
		m.drawn = 0
		m.downlink.beginBalance()
		m.dropOpenBefore(h.Profile.CreditVersion)
	}
	if h.Profile.Rating() != m.profile.Rating() {
		m.downlink.restart()
		m.screen.restart()
	}
	if !sameCap(&h.Profile.Service, &m.profile.Service) {
		m.policy.data = nil
	}
	m.stopped = m.stopped && h.Profile.CreditVersion == m.profile.CreditVersion && h.Profile.AllowanceBytes == m.profile.AllowanceBytes
	m.profile = h.Profile
	m.Inherit(h.Spent)
}

// dropOpenBefore forgets unconfirmed uplink that an earlier balance has paid for. It can never be billed to this one.
func (m *Meter) dropOpenBefore(credit session.Version) {
	if m.openUnder < credit {
		m.unconfirmed, m.openToPhones = 0, 0
	}
}

// Inherit takes in what another replica or owner knows to have been spent.
func (m *Meter) Inherit(spent session.Spend) { m.credit.Merge(&m.profile, spent) }

// Spent returns the most that the session is known to have spent.
func (m *Meter) Spent() session.Spend { return m.credit.Spent }

// Dry reports whether the credit has run out.
func (m *Meter) Dry() bool { return m.credit.Dry(&m.profile) }

// Uplink judges a packet from the phone, which had seen a profile version.
// One that the phone sends again counts again: its first copy may have reached no replica, and receipts are billed only up to this count.
func (m *Meter) Uplink(now mono.Time, p *frame.Packet, seen session.Version, toPhone bool) Outcome {
	switch {
	case m.profile.Prepaid && seen < m.profile.Rating(): // the phone has not paid for it from that account
		return Unaware
	case !m.admits(now, up, p):
		return Refused
	}
	if m.profile.Prepaid {
		open := &m.unconfirmed
		if toPhone {
			open = &m.openToPhones
		}
		*open, m.unsaved = narrow(uint64(*open)+uint64(p.Size)), true
	}
	if !toPhone {
		return Carried
	}
	m.toPhones[p.Class] += uint64(p.Size)
	m.sentToPhones += uint64(p.Size)
	m.unsaved = true
	return Carried
}

// Downlink judges a packet for the phone.
func (m *Meter) Downlink(now mono.Time, p *frame.Packet) Outcome {
	repeats := p.Class == frame.Data && m.repeater.due(now)
	switch {
	case m.downlink.stopped():
		return Unacknowledged
	case repeats && m.admitsRepeat(now):
		m.repeater.send(now, 0)
		return Repeated
	case repeats || !m.admits(now, down, p):
		return Refused
	}
	if m.repeater.active() && p.Class == frame.Data {
		m.repeater.send(now, int(p.Size))
	}
	m.downlink.send(now, p)
	m.unsaved = m.unsaved || m.profile.Prepaid // see home's holds
	return Carried
}

// admits applies the plan and the balance. A replica cannot tell how much of what it carries arrives, so it stops only on
// the phone's word or the home's. But where neither comes, it slows a session that has had far more than its credit.
func (m *Meter) admits(now mono.Time, dir direction, p *frame.Packet) bool {
	if m.Dry() || !m.policy.admits(now, &m.profile, dir, p) {
		return false
	}
	overdrawn := m.profile.Prepaid && m.drawn > m.profile.MostAllowed()+overdraft/2
	slowed := overdrawn || dir == down && m.deniesMuch()
	if slowed && p.Class == frame.Data && !m.policy.slowed.Allows(now, flow.Cost(p.Size, slowedBitsPerS), dataBurst) {
		return false
	}
	m.drawn += uint64(p.Size / 2)
	return true
}

// Acknowledged takes a gateway's count of the phone's uplink.
func (m *Meter) Acknowledged(ack *frame.Ack) {
	m.acks.note(ack)
	m.unsaved = true
}

// AskForReport precedes each packet for the phone, and reports whether to ask it for a report now.
func (m *Meter) AskForReport(now mono.Time) bool { return m.downlink.ask(now) }

// Report takes the report of a session's phone. counter is that of the last record which this replica has sent the phone.
func (m *Meter) Report(id session.ID, r *radio.Report, counter uint32) {
	before := m.downlink.acknowledged[frame.Data]
	m.downlink.acknowledge(r.Acknowledged, counter)
	m.downlink.noteGaps(r, r.Number >= m.report)
	m.noteDenied(id, m.downlink.acknowledged[frame.Data]-before, r)
	m.credit.Merge(&m.profile, r.Spent)
	if r.Number < m.report {
		return
	}
	m.stopped = r.Spent.CreditVersion == m.profile.CreditVersion && r.Spent.ShortOf == m.profile.AllowanceBytes
	was := m.branch(id)
	m.report, m.counts, m.unsaved = r.Number, append(m.counts[:0], r.Counts...), true
	toPhones := min(r.Open.ToPhones, r.Open.Bytes)
	m.unconfirmed, m.openToPhones, m.openUnder = narrow(r.Open.Bytes-toPhones), narrow(toPhones), r.Open.Credit
	m.dropOpenBefore(m.profile.CreditVersion)
	m.sentToPhones = max(m.sentToPhones, toPhones) // the phone's count may have been saved before it came to this replica
	m.counts = slices.DeleteFunc(m.counts, func(n session.Count) bool { return !n.Kind.OfPhone() })
	switch latest := m.branch(id); {
	case latest.Receiver < was.Receiver: // the phone reports it no more, since it is saved
		m.counts = append(m.counts, was)
	case latest.Bytes > 0:
		m.sentToPhones = latest.Bytes
	}
}

// branch returns the latest session.Branch of what the phone has reported sending to phones. That is the one which goes on rising.
func (m *Meter) branch(id session.ID) session.Count {
	latest := session.Count{Account: session.Account{Session: id}, Kind: session.SentToPhones}
	for _, n := range m.counts {
		if n.Kind == latest.Kind && n.Session == id && n.Receiver >= latest.Receiver {
			latest = n
		}
	}
	return latest
}

// Unsaved reports whether a Reading would tell the log something.
func (m *Meter) Unsaved() bool { return m.unsaved }

// Urgent reports whether the reading should not wait its turn: the credit is gone, or it holds many bytes, many counts, or some that are final.
func (m *Meter) Urgent(id session.ID) bool {
	final := func(n session.Count) bool {
		switch n.Kind {
		case session.Received:
			return n.Account != session.Account{Session: id, Credit: m.profile.Rating()}
		case session.SentToPhones:
			return n.Session != id
		}
		return false
	}
	large := m.carriedMiB()-m.mibAtReading >= maxUnsavedBytes>>20 || len(m.counts) > radio.MaxCounts/2
	return m.unsaved && (m.Dry() || m.credit.InGrace(&m.profile) || large || slices.ContainsFunc(m.counts, final))
}

func narrow(bytes uint64) uint32 { return uint32(min(bytes, math.MaxUint32)) }

func (m *Meter) carriedMiB() uint16 {
	return uint16((m.downlink.sent.total() + m.toPhones.total()) >> 20)
}

// Reading returns what the log should be told by one of the shard's replicas, and takes it as told.
func (m *Meter) Reading(h *session.Held, replica int) session.Reading {
	counts := m.acks.moveTo(slices.Clone(m.counts), h.ID)
	if m.sentToPhones > 0 {
		counts = session.MergeCount(counts, session.Count{Account: session.Account{Session: h.ID}, Kind: session.SentToPhones, Receiver: m.branch(h.ID).Receiver, Bytes: m.sentToPhones})
	}
	account := session.Account{Session: h.ID, Credit: m.profile.Rating()}
	tell := func(kind session.CountKind, share, bytes uint64) {
		if bytes > 0 {
			counts = append(counts, session.Count{Account: account, Kind: kind, Receiver: share, Bytes: bytes})
		}
	}
	tell(session.SentDown, session.VoiceShare, m.sentDown(frame.Voice))
	tell(session.SentDown, session.DataShare(replica), m.sentDown(frame.Data))
	account.Credit = m.profile.CreditVersion // the rest run on through a new rating version
	tell(session.CarriedToPhones, session.VoiceShare, m.toPhones[frame.Voice])
	tell(session.CarriedToPhones, session.DataShare(replica), m.toPhones[frame.Data])
	if m.profile.Prepaid || m.downlink.overdue {
		tell(session.Unreported, uint64(replica), session.UnreportedFigure(m.report, m.unreported()))
	}
	if m.profile.Prepaid {
		tell(session.Unconfirmed, uint64(replica), session.UnreportedFigure(m.report, uint64(m.unconfirmed)))
	}
	if m.sentToPhones > 0 { // also if it is postpaid: it may be given a balance, which has paid for none of those
		tell(session.Unconfirmed, session.ToPhones|uint64(replica), session.UnreportedFigure(m.report, uint64(m.openToPhones)))
	}
	m.unsaved, m.mibAtReading = false, m.carriedMiB()
	return session.Reading{Ref: h.Ref(), IMSI: h.IMSI, Address: h.Address, Warrant: h.Warrant, Spent: m.Spent(), Counts: counts, Report: m.report}
}

// A prepaid phone's every Reading has the figure of its unreported downlink, for a hold. A postpaid phone's only dates bytes that are
// reported late. So it is given once a report is overdue, and a sound session makes no more readings for it.

// MayOweFigure reports whether LookForReport has anything to do.
func (m *Meter) MayOweFigure() bool {
	return m.downlink.unreportedAt != 0 && !m.downlink.overdue
}

// LookForReport has the next Reading give the figure, if the phone's report is overdue.
func (m *Meter) LookForReport(now mono.Time) {
	if m.MayOweFigure() && now.Sub(m.downlink.unreportedAt) >= reportDue {
		m.downlink.overdue, m.unsaved = true, true
	}
}

// Overdue returns the figure, and when the first of those packets was sent, if LookForReport has found the report overdue.
func (m *Meter) Overdue() (bytes uint64, since mono.Time) {
	if !m.downlink.overdue {
		return 0, 0
	}
	return m.unreported(), m.downlink.unreportedAt
}

// OpenUplink returns the session.Unconfirmed counts that the next Reading would have, if the phone is prepaid and has any bytes open.
func (m *Meter) OpenUplink(id session.ID, replica int) session.OpenUplink {
	if !m.profile.Prepaid || m.unconfirmed == 0 && m.openToPhones == 0 {
		return session.OpenUplink{}
	}
	figure := func(receiver int, bytes uint32) session.Count {
		account := session.Account{Session: id, Credit: m.profile.CreditVersion}
		return session.Count{Account: account, Kind: session.Unconfirmed, Receiver: uint64(receiver), Bytes: session.UnreportedFigure(m.report, uint64(bytes))}
	}
	return session.OpenUplink{figure(replica, m.unconfirmed), figure(session.ToPhones|replica, m.openToPhones)}
}

// unreported returns the most downlink that the phone may have taken beyond its reports. One that has reported that it
// has stopped at this allowance takes nothing more, though it acknowledges nothing either.
func (m *Meter) unreported() uint64 {
	if m.stopped {
		return 0
	}
	return m.downlink.unreported()
}

// Draft returns the phone's latest report, for the log to keep until the next Reading.
func (m *Meter) Draft(h *session.Held) session.Reading {
	return session.Reading{Ref: h.Ref(), IMSI: h.IMSI, Warrant: h.Warrant, Counts: slices.Clone(m.counts), Draft: true}
}
