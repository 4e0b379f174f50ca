package federation

import (
	"slices"

	"baton/internal/model/session"
)

// RemovedLedger is where a removed home's ledger ended. Billing can tell from it that a store has lost some of its records.
type RemovedLedger struct {
	Home ShardRef `yaml:"home"`
	End  uint64   `yaml:"end"` // the position after its last record
}

// RemovedLedgers lists those that had records, from level 5 on. The caller must not change it.
func (t *Topology) RemovedLedgers() []RemovedLedger { return t.layout.RemovedLedgers }

// EndLedger precedes RemoveClosed, in the same Clone.
func (f *File) EndLedger(home session.ShardID, end uint64) {
	if end == 0 {
		return
	}
	l := *f.Layout
	l.RemovedLedgers = append(slices.Clone(l.RemovedLedgers), RemovedLedger{refTo(home), end})
	f.Layout = &l
}
