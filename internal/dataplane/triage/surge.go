package triage

import (
	"slices"
	"time"

	"baton/internal/base/mono"
)

// Calls are surging while each surgeStep brings over surgePercent of them. Calls of two minutes turn over at a fifth of that pace.
const (
	surgeStep    = 800 * time.Millisecond
	surgePercent = 3
)

// SurgeBegan returns when the calls began to come that have filled a process, which was at latest or before.
// The calls since then give way to the older ones. It is given when each call began, and sorts that.
func SurgeBegan(latest mono.Time, calls []mono.Time) mono.Time {
	slices.Sort(calls)
	for began := latest; ; began = began.Add(-surgeStep) {
		first, _ := slices.BinarySearch(calls, began.Add(-surgeStep))
		end, _ := slices.BinarySearch(calls, began)
		if 100*(end-first) <= surgePercent*len(calls) {
			return began
		}
	}
}
