package echo

import (
	"fmt"
	"slices"
	"strings"
	"time"
)

// Stall is a run of probes of which none was answered in time.
type Stall struct {
	From   time.Time
	Lasted time.Duration // until any of them, or a later one, was answered
	Lost   int
}

// heard returns the probes from the first that was answered to the last. Before and after, the peer may not have been running.
func (l *Link) heard() []Probe {
	answered := func(p Probe) bool { return p.Took > 0 }
	probes := l.Probes
	for len(probes) > 0 && !answered(probes[len(probes)-1]) {
		probes = probes[:len(probes)-1]
	}
	return probes[max(slices.IndexFunc(probes, answered), 0):]
}

// Stalls lists the times when no answer came for longer than limit after a probe.
func (l *Link) Stalls(limit time.Duration) (stalls []Stall) {
	probes := l.heard()
	// ends[i] is when the first answer came to probe i or a later one.
	ends := make([]time.Time, len(probes))
	for i, p := range slices.Backward(probes) {
		ends[i] = p.Sent.Add(p.Took)
		if i+1 < len(ends) && (p.Took == 0 || ends[i+1].Before(ends[i])) {
			ends[i] = ends[i+1]
		}
	}
	for i := 0; i < len(probes); {
		s, end := Stall{From: probes[i].Sent, Lasted: ends[i].Sub(probes[i].Sent)}, ends[i]
		if s.Lasted <= limit {
			i++
			continue
		}
		for ; i < len(probes) && probes[i].Sent.Before(end); i++ {
			if probes[i].Took == 0 {
				s.Lost++
			}
		}
		stalls = append(stalls, s)
	}
	return stalls
}

// Report has a tab-separated line for each link, each stall, and each time that the prober itself did not run for longer than limit.
func Report(self string, links []Link, limit time.Duration) string {
	var text strings.Builder
	line := func(format string, args ...any) { text.WriteString(fmt.Sprintf(format, args...) + "\n") }
	stamp := func(t time.Time) string { return t.UTC().Format("15:04:05.000") }
	for _, l := range links {
		probes, stalls := l.heard(), l.Stalls(limit)
		var lost int
		var slowest time.Duration
		for _, p := range probes {
			slowest = max(slowest, p.Took)
			if p.Took == 0 {
				lost++
			}
		}
		line("link\t%s\t%s\t%d probes\t%d lost\t%d stalls\t%d ms at most", self, l.Peer, len(probes), lost, len(stalls), slowest.Milliseconds())
		for _, s := range stalls {
			line("stall\t%s\t%s\t%s\t%d ms\t%d lost", self, l.Peer, stamp(s.From), s.Lasted.Milliseconds(), s.Lost)
		}
	}
	if len(links) > 0 {
		probes := links[0].Probes
		for i := 1; i < len(probes); i++ {
			if gap := probes[i].Sent.Sub(probes[i-1].Sent); gap > limit+Every {
				line("pause\t%s\t%s\t%d ms", self, stamp(probes[i-1].Sent), gap.Milliseconds())
			}
		}
	}
	return text.String()
}
