package check

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"baton/internal/verify/lab/explain"
)

// Print writes the report for a person to read at a glance. The verdict comes last.
func (r *Report) Print(w io.Writer) error {
	var out printout
	r.printService(&out)
	r.printCost(&out)
	r.printSilences(&out)
	r.printMachines(&out)
	r.printVerdict(&out)

	var text bytes.Buffer
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, out.String()); err != nil {
		return err
	}
	if err := table.Flush(); err != nil {
		return err
	}
	_, err := text.WriteTo(w)
	return err
}

// printout is lines whose columns are divided by tabs.
type printout struct{ strings.Builder }

func (p *printout) row(format string, args ...any) {
	p.WriteString(fmt.Sprintf(format, args...) + "\n")
}

// spread adds a row for a distribution, unless that is empty.
func (p *printout) spread(name, unit string, d Distribution) {
	if d.Count > 0 {
		p.row("  %s\tp50 %.4g, p99 %.4g, p99.9 %.4g, max %.5g %s (of %d)", name, d.P50, d.P99, d.P999, d.Max, unit, d.Count)
	}
}

func (r *Report) printService(out *printout) {
	out.row("%s: %d phones for %g s, seed %d, %s", r.Scenario, r.Phones, r.RunForS, r.Seed, r.Transfer)
	out.row("  handovers\t%d of %d completed, %d resumed, %d stranded", r.Handovers.Completed, r.Handovers.Due, r.Handovers.Resumed, r.Handovers.Stranded)
	if r.Cost.EdgeProcesses > 0 {
		out.row("  standard UEs\t%d N2 handovers, %d pages answered, %d associations lost", r.NR.Handovers, r.NR.Pages, r.NR.AssociationsLost)
	}
	out.spread("voice gap", "ms", r.VoiceGapMs)
	out.spread("longest silence", "ms", r.Calls.SilenceMs)
	out.spread("voice delay", "ms", r.VoiceDelayMs)
	out.spread("interruption", "ms", r.InterruptionMs)
	out.spread("storm", "s", r.StormS)
	if r.Calls.Count > 0 {
		out.row("  calls\t%d, %d dropped, %d clear, longest silence %.1f ms", r.Calls.Count, r.Calls.Dropped, r.Calls.Clear, r.Calls.LongestSilenceMs)
		out.row("  frames\t%d, %d lost, %d duplicated, %d delayed", r.Frames.Sent, r.Frames.Lost, r.Frames.Duplicated, r.Frames.Delayed)
	}
	if r.Calls.Count > 0 && len(r.Anchors.Calls) > 1 {
		out.row("  anchors\t%v", r.Anchors)
	}
	if r.Data.Sent > 0 {
		out.row("  data\t%d packets, %d lost, %d duplicated", r.Data.Sent, r.Data.Lost, r.Data.Duplicated)
	}
	out.spread("data delay", "ms", r.DataDelayMs)
	if t := r.Texts; t.Sent > 0 {
		out.row("  texts\t%d, %d acknowledged, %d delivered, %d failed, %d waiting, %d repeated to UEs", t.Sent, t.Acknowledged, t.Delivered, t.Failed, t.Waiting, t.Repeated)
	}
	out.spread("text saved", "ms", r.TextSavingMs)
	out.spread("text delivered", "ms", r.TextDeliveryMs)
	out.row("  sessions\t%d attaches at %.0f/s, %d made anew, longest outage %.1f ms", r.Attach.Count, r.Attach.PerS, r.Sessions.Reattached, r.Sessions.LongestOutageMs)
	out.spread("reshape", "s", r.ReshapeS)
	out.spread("revocation", "ms", r.RevocationMs)
	out.row("  usage\t%d acknowledged, %d billed, %d lost, %d duplicated", r.Usage.Acknowledged, r.Usage.Billed, r.Usage.Lost, r.Usage.Duplicated)
	out.row("  bytes\t%d delivered, %d not billed, %d billed and not delivered, %d beyond a balance",
		r.Usage.DeliveredBytes, r.Usage.UnmeteredBytes, r.Usage.UndeliveredBytes, r.Prepaid.OverspentBytes)
}

func (r *Report) printCost(out *printout) {
	out.spread("generator lag", "ms", r.GeneratorLagMs)
	out.row("  cost\t%d nodes, %.1f CPU s, %d MiB, %d home log writes, %.1f frames a datagram",
		r.Cost.NodeProcesses, r.Cost.NodeCPUSeconds, r.Cost.NodePeakRSSBytes>>20, r.Cost.HomeLogWrites, r.Cost.FramesPerDatagram)
	if r.Cost.EdgeProcesses > 0 {
		out.row("  edges\t%d members, %.1f CPU s, %d MiB", r.Cost.EdgeProcesses, r.Cost.EdgeCPUSeconds, r.Cost.EdgePeakRSSBytes>>20)
	}
	links := r.Cost.LinkBytes
	out.row("  links\t%d MB radio, %d feeder, %d crosslink, %d terrestrial; the crowds took %.1f CPU s, %.1f of them as gateways",
		links.Radio/1e6, links.Feeder/1e6, links.Crosslink/1e6, links.Terrestrial/1e6, r.Cost.CrowdCPUSeconds, r.Cost.GatewayCPUSeconds)
	out.row("  overload\t%d late turns, %d packets shed", r.Cost.LateTurns, r.Cost.PacketsShed)
}

func (r *Report) printSilences(out *printout) {
	if s := r.Silences; s.Count > 0 {
		out.row("silences over %v: %d; %d explained, %d stalls of the phones' own host, %d partly explained, %d not",
			explain.Over, s.Count, s.Explained, s.OwnHost, s.Partly, s.Unexplained+s.Unexamined)
		for _, e := range s.Worst(shownEpisodes) {
			out.row("  %.2f s\t%d %s, up to %d ms\t%s\t%s", e.AtS, e.Count, e.Direction, e.LongestMs, e.Verdict, e.Cause)
		}
	}
}

func (r *Report) printMachines(out *printout) {
	if m := r.Machines; m.Monitored > 0 {
		out.row("machines: %d monitored, %d stalls, which account for %d of the %d silences that dropped a call", m.Monitored, len(m.Stalls), m.Void, m.Drops)
		longest := slices.SortedFunc(slices.Values(m.Stalls), func(a, b MachineStall) int { return cmp.Compare(b.UntilS-b.FromS, a.UntilS-a.FromS) })
		for _, s := range longest[:min(len(longest), shownEpisodes)] {
			out.row("  %.2f s\t%s of %s, %.0f ms\t%.0f%% busy, %.0f packets a second",
				s.FromS, s.Of, s.Host, 1000*(s.UntilS-s.FromS), 100*s.Before.Busy, max(s.Before.Received, s.Before.Sent))
		}
	}
}

func (r *Report) printVerdict(out *printout) {
	out.row("promises")
	for _, p := range r.Promises.All() {
		switch {
		case p.Violations > 0:
			out.row("  %s\tVIOLATED in %d of %d cases", p.Name, p.Violations, p.Checked)
		case p.Checked == 0:
			out.row("  %s\tnot put to the test", p.Name)
		default:
			out.row("  %s\theld in %d cases", p.Name, p.Checked)
		}
	}
	for _, p := range r.Promises.All() {
		for _, example := range p.Examples {
			out.row("%s: %s", p.Name, example)
		}
	}
	for _, s := range r.Stranded {
		out.row("stranded: %s, since %.3f s", s.IMSI, s.SinceS)
	}
	if r.Lab.WasTheLimit {
		out.row("%s", r.labWarning())
	}
	for _, failure := range r.Failures {
		out.row("FAILED: %s", failure)
	}
	if r.Passed {
		out.row("%s", r.verdict())
	} else if r.Verdict == Void {
		out.row("%s", r.voidLine())
	}
}

// Harm lists what befell the phones that no promise covers. A run passes in spite of it, unless `expect` forbids it.
func (r *Report) Harm() string {
	var found []string
	for _, h := range []struct {
		count uint64
		what  string
	}{
		{r.Calls.Dropped, fmt.Sprintf("of %d calls dropped", r.Calls.Count)},
		{r.Handovers.Stranded, "phones stranded"},
		{r.Attach.Unanswered, "phones left unattached"},
	} {
		if h.count > 0 {
			found = append(found, fmt.Sprint(h.count, " ", h.what))
		}
	}
	return strings.Join(found, ", ")
}

// verdict is the last line of a run that passed.
func (r *Report) verdict() string {
	held := fmt.Sprintf("no promise was violated, and all %d expected bounds held", len(r.Expect))
	if len(r.Expect) == 0 {
		held = "no promise was violated, and the scenario expects nothing more"
	}
	if harm := r.Harm(); harm != "" {
		return fmt.Sprintf("PASSED, BUT WITH %s: %s", harm, held)
	}
	return "PASSED: " + held
}
