package page

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"baton/internal/verify/lab/check"
)

const (
	laneHeight  = 20
	mostColumns = 150
)

// markColours holds the kinds of mark that are not faults.
var markColours = map[string]string{
	"move": blue, check.SkyCut: muted, "attach": green, "detach": green, "revoke": purple, "replan": purple, "credit": purple,
}

func clockAxis(r *check.Report) axis {
	return axis{high: max(r.RunForS, r.Timeline.StepS*float64(len(r.Timeline.Steps)), 1), from: 84, to: chartWidth - 24}
}

// isFault reports whether a kind of mark is something going wrong.
func isFault(kind string) bool { return markColours[kind] == "" }

// marksThatAre returns the marks that are faults, or else the others.
func marksThatAre(faults bool, marks []check.Mark) []check.Mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m check.Mark) bool { return isFault(m.Kind) != faults })
}

// peak is the worst of something in a column, and when it began. Drawn from the
// start of its column, or even of its step, harm would come before its cause.
type peak struct{ ms, atS float64 }

func (p *peak) note(ms, atS float64) {
	if ms > p.ms {
		*p = peak{ms, atS}
	}
}

// column is as many steps as it takes to be wide enough to see.
type column struct {
	handovers    uint64
	resumed      uint64 // of those
	gap, silence peak
}

func columns(t check.Timeline) (all []column, widthS float64) {
	n := max((len(t.Steps)+mostColumns-1)/mostColumns, 1)
	all = make([]column, (len(t.Steps)+n-1)/n)
	struckS := map[int]float64{} // by step: when its last fault struck
	for _, fault := range marksThatAre(true, t.Marks) {
		i := int(fault.FromS / t.StepS)
		struckS[i] = max(struckS[i], fault.FromS)
	}
	for i, step := range t.Steps {
		c, atS := &all[i/n], max(float64(i)*t.StepS, struckS[i])
		c.handovers += step.Handovers
		c.resumed += step.Resumed
		c.gap.note(step.WorstGapMs, atS)
		c.silence.note(step.WorstSilenceMs, atS)
	}
	return all, float64(n) * t.StepS
}

// lanes lists the kinds of mark, with the faults last, next to the harm that they do.
func lanes(marks []check.Mark) []string {
	kinds := map[bool][]string{}
	for _, mark := range marks {
		fault := isFault(mark.Kind)
		if !slices.Contains(kinds[fault], mark.Kind) {
			kinds[fault] = append(kinds[fault], mark.Kind)
		}
	}
	return append(kinds[false], kinds[true]...)
}

// timeline draws, on one clock, a lane for each kind of event, what calls heard, and the handovers.
func timeline(r *check.Report) string {
	kinds := lanes(r.Timeline.Marks)
	worst, busiest := float64(droppedMs), 1.0
	steps, stepS := columns(r.Timeline)
	for _, step := range steps {
		worst, busiest = max(worst, step.gap.ms, step.silence.ms), max(busiest, float64(step.handovers)/stepS)
	}
	top := 44 + laneHeight*float64(len(kinds))
	x := clockAxis(r)
	voice := axis{low: 1, high: 1.8 * worst, from: top + 190, to: top, log: true}
	rate := axis{high: 1.05 * busiest, from: top + 320, to: top + 232}

	c := newCanvas(chartWidth, rate.from+30, "Faults and moves against the voice gap")
	for lane, kind := range kinds {
		c.text(x.from-8, 19+laneHeight*float64(lane), "end", muted, kind)
	}
	for _, mark := range r.Timeline.Marks {
		left, colour := x.at(mark.FromS), cmp.Or(markColours[mark.Kind], red)
		width := max(x.at(mark.UntilS)-left, 2)
		opacity := 0.85
		if mark.Kind == "move" || mark.Kind == check.SkyCut { // they lie many deep
			opacity = 0.25
		}
		c.rect(left, 8+laneHeight*float64(slices.Index(kinds, mark.Kind)), width, laneHeight-6, colour, opacity,
			fmt.Sprintf("%s, %s to %s s", mark.Text, figure(mark.FromS), figure(mark.UntilS)))
		if isFault(mark.Kind) {
			c.rect(left, voice.to, width, voice.from-voice.to, red, 0.06, "")
		}
	}

	c.heading(x.from, voice.to-12, "What calls heard")
	c.text(x.to-190, voice.to-12, "end", blue, "■ worst voice gap at a handover")
	c.text(x.to, voice.to-12, "end", orange, "■ longest silence of any call")
	c.rows(x, voice, " ms")
	c.heading(x.from, rate.to-12, "Handovers per second")
	c.text(x.to-190, rate.to-12, "end", green, "■ from core to core")
	c.text(x.to, rate.to-12, "end", purple, "■ resumed by the home")
	c.rows(x, rate, "")
	for i, step := range steps {
		bar := func(y axis, base, value, at float64, colour string, opacity float64, unit string) {
			if value > 0 {
				width := x.at(at+stepS) - x.at(at)
				c.rect(x.at(at), y.at(base+value), max(0.85*width, 1), y.at(base)-y.at(base+value), colour, opacity, fmt.Sprintf("%s%s at %s s", figure(value), unit, figure(at)))
			}
		}
		bar(voice, 0, step.silence.ms, step.silence.atS, orange, 0.55, " ms of silence")
		bar(voice, 0, step.gap.ms, step.gap.atS, blue, 1, " ms of gap")
		resumed := float64(step.resumed) / stepS
		bar(rate, 0, resumed, float64(i)*stepS, purple, 0.9, " resumptions a second")
		bar(rate, resumed, float64(step.handovers-step.resumed)/stepS, float64(i)*stepS, green, 0.9, " handovers a second")
	}
	c.limit(x.from, voice.at(droppedMs), x.to, voice.at(droppedMs))
	c.text(x.to, voice.at(droppedMs)-5, "end", red, "a call drops")
	c.columns(x, rate, " s")
	return c.finish()
}

// resources draws the memory and the disk of each host's nodes.
func resources(r *check.Report) string {
	byHost, largest := map[int][]check.Sample{}, 1.0
	for _, s := range r.Timeline.Samples {
		byHost[s.Host] = append(byHost[s.Host], s)
		largest = max(largest, mebibytes(s.RSSBytes), mebibytes(s.DiskBytes))
	}
	x, y := clockAxis(r), axis{high: 1.1 * largest, from: 150, to: 32}
	c := newCanvas(chartWidth, 180, "Memory and disk of the nodes")
	c.heading(x.from, 18, "Each host's nodes together")
	c.text(x.to-60, 18, "end", blue, "■ memory")
	c.text(x.to, 18, "end", orange, "■ disk")
	c.rows(x, y, " MiB")
	c.columns(x, y, " s")
	for _, host := range slices.Sorted(maps.Keys(byHost)) {
		var memory, disk []point
		for _, s := range byHost[host] {
			memory = append(memory, point{x.at(s.AtS), y.at(mebibytes(s.RSSBytes))})
			disk = append(disk, point{x.at(s.AtS), y.at(mebibytes(s.DiskBytes))})
		}
		c.curve(memory, blue)
		c.curve(disk, orange)
	}
	return c.finish()
}
