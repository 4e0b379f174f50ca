package check

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/explain"
	"baton/internal/verify/lab/history"
)

// Merge makes the report of a run from the summary of each of its hosts.
func Merge(hosts []*Summary) (*Report, error) {
	if len(hosts) == 0 {
		return nil, errors.New("there is no summary to report on")
	}
	run := &hosts[0].Run
	if want := max(run.Hosts, 1); len(hosts) != want {
		return nil, fmt.Errorf("the run had %d hosts, but there are summaries of %d; the first host's directory has them all, in history/%s", want, len(hosts), HostsDir)
	}
	all, cost := newSummary(run), Cost{}
	for i, host := range hosts {
		holdings, samples := len(all.Holdings), len(all.Samples)
		if err := all.merge(host); err != nil {
			return nil, err
		}
		for j := holdings; j < len(all.Holdings); j++ {
			all.Holdings[j].host = i
		}
		for j := samples; j < len(all.Samples); j++ {
			all.Samples[j].Host = i
		}
		cost.add(host.Run.Cost)
	}
	r := all.report()
	r.Cost, r.Machines = cost, judgeMachines(hosts)
	r.Silences = explain.Explain(toExamine(hosts), all.SilenceCount, all.Flights, run.Cores, run.End-run.Start)
	for _, host := range hosts {
		r.Failures = append(r.Failures, host.Run.Failures...)
	}
	r.judgePromises()
	if err := r.expect(run.Expect, all); err != nil {
		return nil, err
	}
	r.decide()
	return r, nil
}

// Absent stands in for the summary of a host with no crowds that did not see the end of a run.
func Absent(run history.Run, failures []string) *Summary {
	run.Crowds, run.Machine, run.Cost, run.Failures = nil, nil, history.Cost{}, failures
	return newSummary(&run)
}

func (c *Cost) add(o history.Cost) {
	c.NodeProcesses += o.NodeProcesses
	c.NodeCPUSeconds += o.NodeCPUSeconds
	c.NodePeakRSSBytes += o.NodePeakRSSBytes
	c.HomeLogWrites += o.HomeLogWrites
	c.FramesSent += o.FramesSent
	c.FrameDatagrams += o.FrameDatagrams
	c.LateTurns += o.LateTurns
	c.PacketsShed += o.PacketsShed
	c.EdgeProcesses += o.EdgeProcesses
	c.EdgeCPUSeconds += o.EdgeCPUSeconds
	c.EdgePeakRSSBytes += o.EdgePeakRSSBytes
	c.CrowdCPUSeconds += o.CrowdCPUSeconds
	c.GatewayCPUSeconds += o.GatewayCPUSeconds
	c.LinkBytes = c.LinkBytes.Plus(o.LinkBytes)
	c.FramesPerDatagram = ratio(float64(c.FramesSent), float64(c.FrameDatagrams))
}

// ratio returns a/b to three decimal places, or zero if b is.
func ratio(a, b float64) float64 {
	if b == 0 {
		return 0
	}
	return math.Round(a/b*1000) / 1000
}

func (s *Summary) report() *Report {
	attaches := s.AttachTimes.Count()
	r := &Report{
		Format: history.Format, Scenario: s.Run.Scenario, Seed: s.Run.Seed, Transfer: s.Run.Transfer,
		Phones: s.Phones, RunForS: s.Run.End.Sub(s.Run.Start).Seconds(), Failures: []string{},
		Promises:       s.Promises,
		Sessions:       Sessions{s.Reattached, milliseconds(s.LongestOutage), s.StaleMessages},
		Prepaid:        Prepaid{s.OverspentBytes},
		Attach:         Attach{attaches, ratio(float64(attaches), periods(s.Attaching).total().Seconds()), s.Unattached, s.Unanswered},
		AttachMs:       distribution(&s.AttachTimes),
		ReshapeS:       reshapeTimes(s.Run.Reshapes),
		RevocationMs:   distribution(&s.Revocation),
		Usage:          s.Usage,
		NR:             s.NR,
		Data:           Data{s.Data.Sent - s.DataExcused, s.Data.Lost, s.Data.Duplicated},
		DataDelayMs:    distribution(&s.DataDelay),
		Texts:          s.Texts,
		TextSavingMs:   distribution(&s.TextSaving),
		TextDeliveryMs: distribution(&s.TextDelivery),
		GeneratorLagMs: distribution(&s.Lag),
		Lab:            labOf(&s.Lag, &s.Unread),
		Anchors:        anchorsOf(s.Run.Cores, s.Anchored),
		Groups:         map[string]Figures{},
		Refusals:       s.Refusals,
		Stranded:       s.Stranded,
		GapHistogram:   []Bar{},
		Timeline:       Timeline{s.stepLength().Seconds(), s.Steps, s.marks(), append([]Sample{}, s.Samples...)},
	}
	r.Addresses.Duplicated = judgeAddresses(s.Holdings, &r.Promises.IdentityAndAddress)
	whole := newFigures()
	for i, name := range s.Run.Groups {
		r.Groups[name] = s.Groups[i].report()
		whole.merge(&s.Groups[i])
	}
	r.Figures = whole.report()
	for top, n := range whole.Gap.Buckets() {
		r.GapHistogram = append(r.GapHistogram, Bar{milliseconds(top), n})
	}
	return r
}

func (f *figures) report() Figures {
	storms := slices.Sorted(maps.Values(f.Storms))
	quantile := func(q float64) float64 {
		if len(storms) == 0 {
			return 0
		}
		return storms[history.Rank(q, uint64(len(storms)))-1].Round(time.Microsecond).Seconds()
	}
	calls := f.Calls
	calls.SilenceMs = distribution(&f.Silence)
	return Figures{
		Handovers: f.Handovers, Calls: calls, Frames: f.Frames,
		VoiceGapMs: distribution(&f.Gap), VoiceDelayMs: distribution(&f.Delay), InterruptionMs: distribution(&f.Interruption),
		StormS: newDistribution(uint64(len(storms)), quantile),
	}
}

func newDistribution(count uint64, quantile func(float64) float64) Distribution {
	return Distribution{count, quantile(0.5), quantile(0.99), quantile(0.999), quantile(1)}
}

// reshapeTimes sums up, in seconds, the reshapes that finished.
func reshapeTimes(reshapes []history.Reshape) Distribution {
	var h history.Histogram
	for _, r := range reshapes {
		if r.Until != mono.Never {
			h.Add(r.Until.Sub(r.From))
		}
	}
	return newDistribution(h.Count(), func(q float64) float64 { return h.Quantile(q).Seconds() })
}

// distribution sums up a histogram in milliseconds.
func distribution(h *history.Histogram) Distribution {
	return newDistribution(h.Count(), func(q float64) float64 { return milliseconds(h.Quantile(q)) })
}

// marks lists the timeline's marks in order. Moves with one window become one
// mark, and so do several hosts' notes of one fault.
func (s *Summary) marks() []Mark {
	all := slices.Clone(s.Marks)
	windows := map[[2]float64][]Mark{}
	for _, m := range s.Moves {
		windows[[2]float64{m.FromS, m.UntilS}] = append(windows[[2]float64{m.FromS, m.UntilS}], m)
	}
	for _, moves := range windows {
		if len(moves) > 1 {
			moves[0].Text = fmt.Sprintf("moves from %d cores", len(moves))
		}
		all = append(all, moves[0])
	}
	slices.SortFunc(all, func(a, b Mark) int { return cmp.Or(cmp.Compare(a.Text, b.Text), cmp.Compare(a.FromS, b.FromS)) })
	marks := []Mark{}
	for _, m := range all {
		if last := len(marks) - 1; last < 0 || !marks[last].absorb(m) {
			marks = append(marks, m)
		}
	}
	slices.SortStableFunc(marks, func(a, b Mark) int { return cmp.Compare(a.FromS, b.FromS) })
	return marks
}

func (r *Report) judgePromises() {
	if r.Attach.Count == 0 {
		r.Failures = append(r.Failures, "no phone ever attached, so no promise was judged")
	}
	for _, p := range r.Promises.All() {
		if p.Violations > 0 {
			r.Failures = append(r.Failures, fmt.Sprintf("%s was violated in %d of %d cases", p.Name, p.Violations, p.Checked))
		}
	}
	if r.NR.Faults > 0 {
		r.Failures = append(r.Failures, fmt.Sprintf("gNBs and UEs found %d faults, such as: %s", r.NR.Faults, r.NR.FirstFault))
	}
	if doubled := r.Frames.Duplicated + r.Data.Duplicated; doubled > 0 {
		r.Failures = append(r.Failures, fmt.Sprintf("%d packets were delivered twice", doubled))
	}
}
