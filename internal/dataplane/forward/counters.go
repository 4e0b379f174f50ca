package forward

import (
	"baton/internal/protocol/admin"
)

type counter uint8

const (
	packetsUp counter = iota
	packetsDown
	packetsAnchored
	packetsHanded
	packetsFollowed
	droppedMalformed
	droppedUnknown
	droppedStale
	droppedUnauthentic
	droppedNoLease
	droppedBehind
	droppedPolicy
	droppedCopy
	droppedOverflow
	droppedLate
	recordsDoubted
	counterCount
)

var counterNames = [counterCount]string{
	packetsUp:          "packets_uplink",
	packetsDown:        "packets_downlink",
	packetsAnchored:    "packets_anchored",
	packetsHanded:      "packets_handed_to_sibling",
	packetsFollowed:    "packets_passed_after_phone",
	droppedMalformed:   "dropped_malformed",
	droppedUnknown:     "dropped_unknown_session",
	droppedStale:       "dropped_stale_epoch",
	droppedUnauthentic: "dropped_unauthentic",
	droppedNoLease:     "dropped_no_lease",
	droppedBehind:      "dropped_profile_behind",
	droppedPolicy:      "dropped_by_policy",
	droppedCopy:        "dropped_copies",
	droppedOverflow:    "dropped_held_overflow",
	droppedLate:        "dropped_late",
	recordsDoubted:     "radio_records_doubted",
}

func (p *Path) count(c counter) { p.counters[c]++ }

// Describe adds the packet path's figures to a status.
func (p *Path) Describe(st *admin.NodeStatus) {
	for c, name := range counterNames {
		st.Counters[name] += p.counters[c]
	}
	st.Counters["radio_records_sent"] += p.radio.Records
	st.Counters["radio_datagrams_sent"] += p.radio.Datagrams
}
