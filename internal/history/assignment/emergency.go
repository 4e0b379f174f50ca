package assignment

import (
	"cmp"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// SameUseMs is how far apart the records of one use of the emergency service may be. Each replica that
// carries it makes one, and may repeat that. A replica records a new use only after session.EmergencyLasts.
const SameUseMs = 20_000

// Emergencies returns one record for each use in a span, the latest first, as Latest cuts them.
func (v *View) Emergencies(q admin.FindEmergencies) (found admin.AssignmentPage, err error) {
	var records []Record
	err = v[emergencyLane].each(func(r *Record) {
		if r.UnixMs >= q.FromUnixMs-SameUseMs && r.UnixMs < q.UntilUnixMs && (q.IMSI == session.IMSI{} || r.IMSI == q.IMSI) {
			records = append(records, *r)
		}
	})
	for _, r := range Latest(UsesFrom(records, q.FromUnixMs), q.Limit) {
		found.Records = wire.Append(found.Records, &r)
	}
	return found, err
}

// UsesFrom keeps the first record of each use that began at a time or later.
func UsesFrom(records []Record, fromUnixMs int64) []Record {
	slices.SortStableFunc(records, func(a, b Record) int { return cmp.Compare(a.UnixMs, b.UnixMs) })
	latest := map[Record]int64{} // by a record without its time and epoch
	return slices.DeleteFunc(records, func(r Record) bool {
		at := r.UnixMs
		r.UnixMs, r.Epoch = 0, 0
		before, seen := latest[r]
		latest[r] = at
		return at < fromUnixMs || seen && at-before < SameUseMs
	})
}

// Latest sorts records, the latest first, and drops copies: a home that has given everybody away and its heir both have its register.
// It keeps limit of them, and any more of the same millisecond, so that a next page can begin before that.
func Latest(records []Record, limit int) []Record {
	slices.SortFunc(records, func(a, b Record) int {
		return cmp.Or(cmp.Compare(b.UnixMs, a.UnixMs), cmp.Compare(a.Session, b.Session), cmp.Compare(a.Cell, b.Cell))
	})
	records = slices.Compact(records)
	end := min(max(limit, 1), len(records))
	for end < len(records) && records[end].UnixMs == records[end-1].UnixMs {
		end++
	}
	return records[:end]
}
