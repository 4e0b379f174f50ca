package explain

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

const (
	// Over is the length above which a silence is explained.
	Over = 100 * time.Millisecond
	// Silences with one cause are one Episode while each begins within sameEpisode of the last.
	sameEpisode = 300 * time.Millisecond
)

// Silence is a time in which one direction of a call heard nothing. All times here are on the scenario's clock.
type Silence struct {
	IMSI    string    `json:"imsi"`
	Crowd   int       `json:"crowd"`
	From    mono.Time `json:"from_ns"`
	Until   mono.Time `json:"until_ns"`
	Dropped bool      `json:"dropped,omitempty"` // it is long enough to drop the call
	// Each is nil for the far end.
	Speaker  *Phone `json:"speaker,omitempty"`
	Listener *Phone `json:"listener,omitempty"`
}

// Phone is what one phone saw round a Silence.
type Phone struct {
	Address  session.Address   `json:"address"`
	Anchor   session.ShardID   `json:"anchor"`
	Serving  []session.ShardID `json:"serving"`
	Standard bool              `json:"standard,omitempty"` // it is behind an edge
	// From Left until Arrived it was between cores. Both are zero if it was not.
	Left    mono.Time `json:"left_ns,omitempty"`
	Arrived mono.Time `json:"arrived_ns,omitempty"`
	Refused bool      `json:"refused,omitempty"` // it was told that there is no room for its call
}

// Length returns how long the silence was.
func (s *Silence) Length() time.Duration { return s.Until.Sub(s.From) }

func (s *Silence) direction() string {
	switch {
	case s.Speaker == nil:
		return "downlink"
	case s.Listener == nil:
		return "uplink"
	}
	return "between phones"
}

// Verdict says how well a silence is understood.
type Verdict string

// The verdicts.
const (
	Explained   Verdict = "explained"   // something is recorded that stopped every leg, for half of the silence or more
	OwnHost     Verdict = "own_host"    // that was a stall of the process or the host that plays the phones
	Partly      Verdict = "partly"      // what is recorded struck only one leg, or was too short
	Unexplained Verdict = "unexplained" // nothing that stops packets is recorded on the call's way
)

// Report is the `silences` of a lab report. doc.go defines its fields.
type Report struct {
	Count       uint64    `json:"count"`
	Explained   uint64    `json:"explained"`
	OwnHost     uint64    `json:"own_host"`
	Partly      uint64    `json:"partly"`
	Unexplained uint64    `json:"unexplained"`
	Unexamined  uint64    `json:"unexamined"`
	Overwritten uint64    `json:"events_overwritten"`
	Episodes    []Episode `json:"episodes"`
}

// Episode is silences that began together, and have one cause.
type Episode struct {
	AtS       float64  `json:"at_s"`
	Direction string   `json:"direction"`
	Count     uint64   `json:"count"`
	Dropped   uint64   `json:"dropped"`
	LongestMs int64    `json:"longest_ms"`
	Verdict   Verdict  `json:"verdict"`
	Hop       string   `json:"hop"`
	Where     string   `json:"where"`
	Kind      string   `json:"kind"`
	Cause     string   `json:"cause"` // this and the rest are of its longest silence
	Also      []string `json:"also"`
	IMSI      string   `json:"imsi"`
}

// Explain examines silences, which are some of count, in a run whose traffic stopped at end.
func Explain(silences []Silence, count uint64, flights []history.Flight, cores []history.Core, end mono.Time) Report {
	r := Report{Count: count, Unexamined: count - uint64(len(silences)), Episodes: []Episode{}}
	for i := range flights {
		r.Overwritten += flights[i].Overwritten
	}
	ev := gatherEvidence(flights, cores, end)
	slices.SortFunc(silences, func(a, b Silence) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.IMSI, b.IMSI), cmp.Compare(a.direction(), b.direction()))
	})
	type place struct {
		index  int
		lastAt mono.Time
	}
	open := map[[4]string]place{}
	totals := map[Verdict]*uint64{Explained: &r.Explained, OwnHost: &r.OwnHost, Partly: &r.Partly, Unexplained: &r.Unexplained}
	for i, one := range ev.explainAll(silences) {
		s := &silences[i]
		*totals[one.Verdict]++
		key := [4]string{one.Direction, string(one.Verdict), one.Where, one.Kind}
		p, known := open[key]
		if known && s.From.Sub(p.lastAt) <= sameEpisode {
			r.Episodes[p.index].absorb(&one)
		} else {
			p.index, r.Episodes = len(r.Episodes), append(r.Episodes, one)
		}
		open[key] = place{p.index, s.From}
	}
	return r
}

// explainAll uses every processor, since a long silence in a troubled peak takes a millisecond or more.
func (ev *evidence) explainAll(silences []Silence) []Episode {
	episodes, workers := make([]Episode, len(silences)), runtime.GOMAXPROCS(0)
	var all sync.WaitGroup
	for first := range workers {
		all.Go(func() {
			for i := first; i < len(silences); i += workers {
				episodes[i] = ev.explain(&silences[i])
			}
		})
	}
	all.Wait()
	return episodes
}

func (e *Episode) absorb(o *Episode) {
	e.Count += o.Count
	e.Dropped += o.Dropped
	if o.LongestMs > e.LongestMs {
		e.LongestMs, e.Cause, e.Also, e.IMSI = o.LongestMs, o.Cause, o.Also, o.IMSI
	}
}

// Worst returns the n episodes that did the most harm, in order of time.
func (r Report) Worst(n int) []Episode {
	worst := slices.Clone(r.Episodes)
	slices.SortStableFunc(worst, func(a, b Episode) int {
		return cmp.Or(cmp.Compare(b.Dropped, a.Dropped), cmp.Compare(b.Count, a.Count))
	})
	worst = worst[:min(n, len(worst))]
	slices.SortStableFunc(worst, func(a, b Episode) int { return cmp.Compare(a.AtS, b.AtS) })
	return worst
}

// WriteEvents lists the events of all recorders in order of time, as tab-separated lines.
func WriteEvents(w io.Writer, flights []history.Flight, cores []history.Core) error {
	type line struct {
		*flight.Event
		by string
	}
	var lines []line
	for _, f := range flights {
		for i := range f.Events {
			lines = append(lines, line{&f.Events[i], f.Name})
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.At, b.At) })
	names := newEvidence(flights, cores)
	for _, l := range lines {
		if _, err := fmt.Fprintf(w, "%.3f\t%s\t%s\t%s\n", seconds(l.At), l.by, l.Kind, l.Describe(names.name)); err != nil {
			return err
		}
	}
	return nil
}

func seconds(t mono.Time) float64 { return float64(time.Duration(t).Milliseconds()) / 1000 }
