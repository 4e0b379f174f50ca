// Package meter is one replica's part in billing one session under one epoch.
//
// The bill is made from the counts of last receivers, so a Meter counts nothing that an honest phone's report
// would not. It keeps that report until it is saved, so that two parties know each byte. And it holds a
// dishonest phone to its plan (policy.go), to its balance (credit.go) and to the downlink that it has
// acknowledged (floor.go). It is pure: the time is passed in.
package meter

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

const (
	// maxRepeats is how many packets a phone may send again without paying for them again from its credit.
	maxRepeats = 64
	// maxCrossed bounds the uplink that is carried after the credit has run out: see crossed.
	maxCrossed = 4 * session.MTU
)

// Outcome is what a Meter makes of a packet.
type Outcome uint8

// The outcomes.
const (
	Carried        Outcome = iota
	Refused                // by the plan, a bar or an empty balance
	RanDry                 // refused, and the first for which the credit is too little
	Unacknowledged         // refused until the phone acknowledges what it has been sent
)

// Meter is made by New.
type Meter struct {
	profile      session.Profile
	credit       Credit
	floor        floor
	policy       policy
	repeats      uint8
	crossedBytes uint64
	unsaved      bool

	id           session.ID
	received     uint64 // the phone's word, for the present account
	logged       uint64 // the log's
	sentToPhones uint64
	report       uint32          // the number of the phone's latest
	others       []session.Count // in that report: receipts, and counts of earlier accounts
}

// New returns the Meter of a session as the log has it.
func New(h *session.Held) Meter {
	m := Meter{id: h.ID, profile: h.Profile, floor: newFloor()}
	m.Follow(h)
	return m
}

// Follow takes in the log's profile and figures. Call Reading first if the credit version is new.
func (m *Meter) Follow(h *session.Held) {
	if h.Profile.CreditVersion != m.profile.CreditVersion {
		m.received, m.logged, m.crossedBytes = 0, 0, 0
		m.floor.restart()
	}
	m.profile, m.logged = h.Profile, max(m.logged, h.Received)
	m.Inherit(h.Spent, h.Received)
}

// Inherit takes in what another replica or owner knows of the present account.
func (m *Meter) Inherit(spent session.Spend, received uint64) {
	m.credit.Merge(&m.profile, spent)
	m.floor.raise(received)
}

// Spent returns the most that the session is known to have spent.
func (m *Meter) Spent() session.Spend { return m.credit.Spent }

// Received returns the downlink that the present account owes for.
func (m *Meter) Received() uint64 { return max(m.received, m.logged, m.floor.bytes()) }

// Dry reports whether the credit has run out.
func (m *Meter) Dry() bool { return m.credit.Dry(&m.profile) }

// Uplink judges a packet from the phone, which had seen a profile version. A repeat is one that the phone says it has sent before.
func (m *Meter) Uplink(now mono.Time, p *frame.Packet, seen session.Version, repeat, toPhone bool) Outcome {
	paidByPhone := seen >= m.profile.CreditVersion
	switch {
	case !m.policy.admits(now, &m.profile, up, p):
		return Refused
	case repeat && m.repeats < maxRepeats && (paidByPhone || !m.profile.Prepaid):
		m.repeats++
		return Carried
	case !paidByPhone: // the phone's count lacks this packet, so it is not the exact one
		m.crossedBytes = maxCrossed
	}
	outcome := Carried
	if !m.crossed(p.Size) {
		outcome = m.pay(p.Size)
	}
	if outcome == Carried && toPhone {
		m.sentToPhones += uint64(p.Size)
		m.unsaved = true
	}
	return outcome
}

// crossed reports whether uplink may go on although the credit has run out. The phone and the replica can spend the last
// of it at once, each on what it sends. The phone then refuses that downlink, so its own packets have been paid for.
func (m *Meter) crossed(bytes int) bool {
	total := m.crossedBytes + uint64(bytes)
	if !m.Dry() || total > min(m.floor.outstanding(), maxCrossed) {
		return false
	}
	m.crossedBytes = total
	return true
}

// Downlink judges a packet for the phone.
func (m *Meter) Downlink(now mono.Time, p *frame.Packet) Outcome {
	if m.floor.full() {
		return Unacknowledged
	}
	if m.Dry() || !m.policy.admits(now, &m.profile, down, p) {
		return Refused
	}
	outcome := m.pay(p.Size)
	if outcome == Carried {
		m.floor.send(p.Size)
	}
	return outcome
}

// WantsReport reports whether so much is unacknowledged that the phone should be asked for a report.
func (m *Meter) WantsReport() bool { return m.floor.filling() }

func (m *Meter) pay(bytes int) Outcome {
	if m.Dry() {
		return Refused
	}
	if !m.credit.Pay(&m.profile, bytes) {
		m.unsaved = true
		return RanDry
	}
	m.unsaved = m.unsaved || m.profile.Prepaid
	return Carried
}

// Report takes a phone's report. counter is that of the last record which this replica has sent the phone.
func (m *Meter) Report(r *radio.Report, counter uint32) {
	m.floor.acknowledge(r.Acknowledged, counter)
	m.credit.Merge(&m.profile, r.Spent)
	if r.Number < m.report {
		return
	}
	m.report, m.others, m.unsaved = r.Number, m.others[:0], true
	for _, n := range r.Counts {
		switch {
		case n.Same(m.receivedCount()):
			m.received = max(m.received, n.Bytes)
			m.floor.raise(n.Bytes)
		case n.Same(m.sentCount()):
			m.sentToPhones = max(m.sentToPhones, n.Bytes)
		default:
			m.others = append(m.others, n)
		}
	}
}

func (m *Meter) receivedCount() session.Count {
	return session.Count{Account: session.Account{Session: m.id, Credit: m.profile.CreditVersion}, Kind: session.Received, Bytes: m.Received()}
}

func (m *Meter) sentCount() session.Count {
	return session.Count{Account: session.Account{Session: m.id}, Kind: session.SentToPhones, Bytes: m.sentToPhones}
}

// Unsaved reports whether a Reading would tell the log something.
func (m *Meter) Unsaved() bool { return m.unsaved }

// Covered reports whether the log has the downlink already, from another replica.
func (m *Meter) Covered() bool { return m.Received() <= m.logged && len(m.others) == 0 }

// InDebt reports whether the phone has acknowledged more downlink than it, or the log, has counted.
func (m *Meter) InDebt() bool { return m.floor.bytes() > max(m.received, m.logged) }

// Urgent reports whether the reading should not wait its turn: the credit is gone, or it holds counts that are final.
func (m *Meter) Urgent() bool {
	final := func(n session.Count) bool { return n.Kind != session.Receipt }
	return m.unsaved && (m.Dry() || len(m.others) > radio.MaxCounts/2 || slices.ContainsFunc(m.others, final))
}

// Reading returns what the log should be told, and takes it as told.
func (m *Meter) Reading(h *session.Held) session.Reading {
	counts := append(make([]session.Count, 0, len(m.others)+2), m.others...)
	if m.Received() > m.logged {
		counts = append(counts, m.receivedCount())
	}
	if m.sentToPhones > 0 {
		counts = append(counts, m.sentCount())
	}
	m.unsaved = false
	return session.Reading{Ref: h.Ref(), IMSI: h.IMSI, Address: h.Address, Warrant: h.Warrant, Spent: m.Spent(), Counts: counts, Report: m.report}
}
