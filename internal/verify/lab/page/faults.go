package page

import "baton/internal/verify/lab/check"

// aftermathS is how long after a fault's end its effects may still begin, as when its node returns.
const aftermathS = 1

// faultRow is a fault, and the worst that began during it. Faults that overlap share their effects.
type faultRow struct {
	check.Mark
	SilenceMs, OutageMs float64
	Resumed             uint64
}

func faultRows(t *check.Timeline) (rows []faultRow) {
	for _, mark := range marksThatAre(true, t.Marks) {
		row := faultRow{Mark: mark}
		for i, step := range t.Steps {
			if begins := float64(i) * t.StepS; begins+t.StepS > mark.FromS && begins < mark.UntilS+aftermathS {
				row.SilenceMs = max(row.SilenceMs, step.WorstSilenceMs)
				row.OutageMs = max(row.OutageMs, step.WorstOutageMs)
				row.Resumed += step.Resumed
			}
		}
		rows = append(rows, row)
	}
	return rows
}
