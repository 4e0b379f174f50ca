package main

import (
	"fmt"
	"io"
	"time"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/timesheet"
	"baton/internal/verify/roofline"
)

// printWhere prints each run's outcome, its processor time beside the floor, and its table.
func printWhere(out io.Writer, c roofline.Costs, turn time.Duration, dirs []string, reports []check.Report) error {
	floor := func(p roofline.Procedure) time.Duration {
		return time.Duration(c.ProcedureFloor(p) * float64(time.Microsecond))
	}
	floors := timesheet.Floors{
		timesheet.Attach: floor(roofline.Registration), timesheet.Staging: floor(roofline.Grant), timesheet.Handovers: floor(roofline.Handover),
		timesheet.IdleMoves: floor(roofline.IdleMove), timesheet.Paging: floor(roofline.Page),
	}
	for i, dir := range dirs {
		sheets, err := timesheet.Read(history.Dir(dir))
		if err != nil {
			return err
		}
		if _, err := io.WriteString(out, outcome(c, turn, &reports[i], sheets)+"\n\n"+timesheet.Table(sheets, floors)); err != nil {
			return err
		}
	}
	return nil
}

func outcome(c roofline.Costs, turn time.Duration, r *check.Report, sheets []*timesheet.Sheet) string {
	processors := 0
	for _, s := range sheets {
		processors += s.Processors
	}
	hardware := fmt.Sprintf("Hosts: %d. Processors: %d.", len(sheets), processors)
	if r.Scenario == "" {
		return hardware + " The run has no report."
	}
	load := edgeLoad(r)
	load.Batched = true
	packets, procedures := c.EdgesFloor(load)
	nodes := c.Floor(nodeLoad(r, turn)).Total() * callSeconds(r) / 1e6
	return fmt.Sprintf("%s, seed %d. %s Verdict: %s. Calls dropped: %d of %d. Gap: %.1f ms, and %.1f at its p99.9. Longest storm: %.1f s.\n"+
		"Processor-seconds in %.0f s: edges %.0f, for a floor of %.1f; nodes %.0f, for a floor of %.1f; the lab %.0f.",
		r.Scenario, r.Seed, hardware, r.Verdict, r.Calls.Dropped, r.Calls.Count, r.VoiceGapMs.P50, r.VoiceGapMs.P999, r.StormS.Max,
		r.RunForS, r.Cost.EdgeCPUSeconds, packets+procedures, r.Cost.NodeCPUSeconds, nodes, r.Cost.CrowdCPUSeconds)
}
