// Package stats counts what becomes of packets on one node.
package stats

import "baton/internal/dataplane/triage"

// Counter names a count.
type Counter uint8

// The counters.
const (
	Uplink Counter = iota
	Downlink
	Anchored
	PassedOn
	Malformed
	Unknown
	Stale
	Unauthentic
	NoLease
	Behind
	Policy
	Copy
	Overflow
	Late
	Unacknowledged
	Doubted
	shedData
	shedSecondLeg
	shedNewCall
	shedCall
	Refusals
	NoPlace
	CallsRefused
	CallsDisplaced
	EmergencyUses
	counters
)

var names = [counters]string{
	Uplink:         "packets_uplink",
	Downlink:       "packets_downlink",
	Anchored:       "packets_anchored",
	PassedOn:       "packets_passed_on",
	Malformed:      "dropped_malformed",
	Unknown:        "dropped_unknown_session",
	Stale:          "dropped_stale_epoch",
	Unauthentic:    "dropped_unauthentic",
	NoLease:        "dropped_no_lease",
	Behind:         "dropped_profile_behind",
	Policy:         "dropped_by_policy",
	Copy:           "dropped_copies",
	Overflow:       "dropped_held_overflow",
	Late:           "dropped_late",
	Unacknowledged: "dropped_unacknowledged",
	shedData:       "dropped_data_for_room",
	shedSecondLeg:  "dropped_second_leg",
	shedNewCall:    "dropped_new_call",
	shedCall:       "dropped_established_call",
	Refusals:       "call_refusals_sent",
	NoPlace:        "dropped_no_place",
	CallsRefused:   "calls_refused",
	CallsDisplaced: "calls_displaced",
	EmergencyUses:  "emergency_uses",
	Doubted:        "radio_records_doubted",
}

// Shed returns the counter of the packets of a rank that are shed.
func Shed(rank triage.Level) Counter {
	switch {
	case rank < triage.SecondLegs:
		return shedData
	case rank < triage.NewCalls:
		return shedSecondLeg
	case rank < triage.Established:
		return shedNewCall
	}
	return shedCall
}

// Counts has one count for each Counter.
type Counts [counters]uint64

// Add counts one.
func (c *Counts) Add(which Counter) { c[which]++ }

// AddTo adds the counts to others of the same names.
func (c *Counts) AddTo(byName map[string]uint64) {
	for which, name := range names {
		byName[name] += c[which]
	}
}
