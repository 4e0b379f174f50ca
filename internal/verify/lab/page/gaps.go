package page

import (
	"fmt"
	"math"
	"slices"

	"baton/internal/verify/lab/check"
)

// Run is a report under the name that a plot gives it.
type Run struct {
	Label  string
	Report *check.Report
}

const (
	chartWidth    = 1000
	binsPerDecade = 16
	legendRow     = 22
)

// Gaps draws the runs' voice gaps as an SVG picture: their histograms on the
// left, and on the right their tails, where the rare long gaps can be read.
func Gaps(runs []Run) (string, error) {
	if len(runs) > len(seriesColours) {
		return "", fmt.Errorf("%d runs are too many for one plot; the most is %d", len(runs), len(seriesColours))
	}
	longest, most := float64(droppedMs), uint64(10)
	for _, run := range runs {
		if len(run.Report.GapHistogram) == 0 {
			return "", fmt.Errorf("%s has no voice gap: no phone changed core during a call", run.Label)
		}
		longest, most = max(longest, run.Report.VoiceGapMs.Max), max(most, run.Report.VoiceGapMs.Count)
	}
	c := newCanvas(chartWidth, 310+legendRow*float64(len(runs)), "Distribution of the voice gap")
	x := axis{low: 1, high: 1.6 * longest, from: 56, to: 470, log: true}
	histograms(c, runs, x)
	x.from, x.to = 580, 984
	tails(c, runs, x, most)
	for i, run := range runs {
		y, gap := 312+legendRow*float64(i), run.Report.VoiceGapMs
		c.rect(56, y-10, 12, 12, seriesColours[i], 1, "")
		c.text(76, y, "start", ink, run.Label)
		c.text(x.to, y, "end", muted, fmt.Sprintf("median %s ms · p99 %s ms · p99.9 %s ms · max %s ms · %s handovers",
			figure(gap.P50), figure(gap.P99), figure(gap.P999), figure(gap.Max), thousands(gap.Count)))
	}
	return c.finish(), nil
}

func histograms(c *canvas, runs []Run, x axis) {
	var shares [][]float64
	tallest := 1.0
	for _, run := range runs {
		bins := percentByBin(run.Report.GapHistogram)
		shares, tallest = append(shares, bins), max(tallest, slices.Max(bins))
	}
	y := axis{high: 1.05 * tallest, from: 260, to: 40}
	gapFrame(c, x, y, "Share of handovers by voice gap")
	for i, bins := range shares {
		for bin, share := range bins {
			if share > 0 {
				left, right, top := x.at(binEnd(bin)), x.at(binEnd(bin+1)), min(y.at(share), y.from-1)
				c.rect(left, top, max(right-left-1, 1), y.from-top, seriesColours[i], 0.75, "")
			}
		}
	}
}

func binEnd(bin int) float64 { return math.Pow(10, float64(bin)/binsPerDecade) }

// percentByBin gathers the bars into bins of equal width on a logarithmic axis from 1 ms.
func percentByBin(bars []check.Bar) []float64 {
	var bins []float64
	whole := total(bars)
	for _, bar := range bars {
		bin := max(int(math.Ceil(binsPerDecade*math.Log10(max(bar.UpToMs, 1))))-1, 0)
		for len(bins) <= bin {
			bins = append(bins, 0)
		}
		bins[bin] += 100 * float64(bar.Count) / whole
	}
	return bins
}

func tails(c *canvas, runs []Run, x axis, most uint64) {
	y := axis{low: math.Pow10(1 - int(math.Log10(float64(most)))), high: 100, from: 260, to: 40, log: true}
	gapFrame(c, x, y, "Share of handovers with a longer gap")
	for i, run := range runs {
		whole := total(run.Report.GapHistogram)
		left, points := whole, []point{{x.from, y.to}}
		for _, bar := range run.Report.GapHistogram {
			if bar.Count > 0 {
				points = append(points, point{x.at(bar.UpToMs), y.at(100 * left / whole)})
				left -= float64(bar.Count)
				points = append(points, point{x.at(bar.UpToMs), y.at(100 * left / whole)})
			}
		}
		c.curve(points, seriesColours[i])
	}
}

func gapFrame(c *canvas, x, y axis, heading string) {
	c.heading(x.from, 20, heading)
	c.rows(x, y, "%")
	c.columns(x, y, " ms")
	c.limit(x.at(droppedMs), y.from, x.at(droppedMs), y.to)
	c.text(x.at(droppedMs)-6, y.to+14, "end", red, "a call drops")
}

func total(bars []check.Bar) float64 {
	var n uint64
	for _, bar := range bars {
		n += bar.Count
	}
	return float64(max(n, 1))
}
