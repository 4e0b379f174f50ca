package check

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/explain"
	"baton/internal/verify/lab/history"
)

const (
	// maxExamples is how many violations of a promise the report describes.
	maxExamples = 5
	// sameMark is how close in time like marks must be to become one.
	sameMark = 0.5
)

// Summary is all that the report needs to know of some phones. Hosts exchange
// summaries as JSON. Only Holdings grows with the number of phones.
type Summary struct {
	Format int         `json:"format"`
	Run    history.Run `json:"run"`
	Phones uint64      `json:"phones"`

	Promises Promises  `json:"promises"`
	Groups   []figures `json:"groups"`
	Holdings []holding `json:"holdings"`

	Stranded       []Stranding       `json:"stranded"`
	Reattached     uint64            `json:"reattached"`
	Unattached     uint64            `json:"unattached"`
	Unanswered     uint64            `json:"unanswered"`
	StaleMessages  uint64            `json:"stale_messages"`
	OverspentBytes uint64            `json:"overspent_bytes"`
	LongestOutage  time.Duration     `json:"longest_outage_ns"`
	NR             NR                `json:"nr"`
	Usage          Usage             `json:"usage"`
	Data           Data              `json:"data"`
	DataExcused    uint64            `json:"data_excused"` // of Data.Sent, lost while their phones were not entitled
	DataDelay      history.Histogram `json:"data_delay"`
	Refusals       map[string]uint64 `json:"refusals"`
	Attaching      []period          `json:"attaching"`
	AttachTimes    history.Histogram `json:"attach_times"`
	Revocation     history.Histogram `json:"revocation"`
	Lag            history.Histogram `json:"lag"`
	Unread         history.Histogram `json:"unread"`

	Texts        history.TextCounts `json:"texts"`
	TextSaving   history.Histogram  `json:"text_saving"`
	TextDelivery history.Histogram  `json:"text_delivery"`

	Anchored map[session.ShardID]uint64 `json:"anchored"` // calls

	SilenceCount uint64            `json:"silence_count"`
	Silences     []explain.Silence `json:"silences"` // the longest of those
	Flights      []history.Flight  `json:"flights"`

	Steps   []Step         `json:"steps"`
	Moves   map[int32]Mark `json:"moves"`
	Marks   []Mark         `json:"marks"`
	Samples []Sample       `json:"samples"`
}

// figures is what becomes a group's Figures.
type figures struct {
	Handovers    Handovers               `json:"handovers"`
	Calls        Calls                   `json:"calls"`
	Frames       Frames                  `json:"frames"`
	Gap          history.Histogram       `json:"gap"`
	Silence      history.Histogram       `json:"silence"`
	Delay        history.Histogram       `json:"delay"`
	Interruption history.Histogram       `json:"interruption"`
	Storms       map[int32]time.Duration `json:"storms"`
}

func newFigures() figures { return figures{Storms: map[int32]time.Duration{}} }

func newSummary(run *history.Run) *Summary {
	s := &Summary{Format: history.Format, Run: *run, Refusals: map[string]uint64{}, Moves: map[int32]Mark{}, Anchored: map[session.ShardID]uint64{}}
	for range run.Groups {
		s.Groups = append(s.Groups, newFigures())
	}
	s.Steps = make([]Step, run.Finish.Sub(run.Start)/s.stepLength()+1)
	return s
}

// stepLength keeps the timeline of a long run small.
func (s *Summary) stepLength() time.Duration {
	if s.Run.End.Sub(s.Run.Start) > 2*time.Minute {
		return 250 * time.Millisecond
	}
	return 100 * time.Millisecond
}

// step returns the stretch of the timeline that is nearest to t.
func (s *Summary) step(t mono.Time) *Step {
	return &s.Steps[min(max(int(time.Duration(t)/s.stepLength()), 0), len(s.Steps)-1)]
}

func (s *Summary) noteMove(e *history.Event, w *world) {
	if _, ok := s.Moves[e.Move]; !ok {
		s.Moves[e.Move] = Mark{"move", "move from " + w.name(e.Core), seconds(e.At), seconds(min(e.Until, w.finish))}
	}
}

// noteStranded keeps the phones that have been stranded longest.
func (s *Summary) noteStranded(more ...Stranding) {
	s.Stranded = append(s.Stranded, more...)
	slices.SortFunc(s.Stranded, func(a, b Stranding) int { return cmp.Or(cmp.Compare(a.SinceS, b.SinceS), cmp.Compare(a.IMSI, b.IMSI)) })
	s.Stranded = s.Stranded[:min(len(s.Stranded), maxExamples)]
}

// markAction puts an action on the timeline, as part of the last mark if that is of the same batch.
func (s *Summary) markAction(a *history.Action, w *world) {
	m := Mark{a.Kind.String(), a.Kind.String(), seconds(a.Requested), seconds(min(a.Answered, w.finish))}
	if last := len(s.Marks) - 1; last < 0 || !s.Marks[last].absorb(m) {
		s.Marks = append(s.Marks, m)
	}
}

// absorb widens m to include another mark of the same thing.
func (m *Mark) absorb(other Mark) bool {
	if m.Text != other.Text || max(m.FromS-other.FromS, other.FromS-m.FromS) > sameMark {
		return false
	}
	m.FromS, m.UntilS = min(m.FromS, other.FromS), max(m.UntilS, other.UntilS)
	return true
}

// merge adds the summary of other phones in the same scenario.
func (s *Summary) merge(o *Summary) error {
	if o.Format != history.Format {
		return fmt.Errorf("summary format %d is unknown; this build reads format %d", o.Format, history.Format)
	}
	if o.Run.Seed != s.Run.Seed || !slices.Equal(o.Run.Groups, s.Run.Groups) || len(o.Groups) != len(s.Groups) {
		return fmt.Errorf("the summaries are of different runs: %s with seed %d, and %s with seed %d", s.Run.Scenario, s.Run.Seed, o.Run.Scenario, o.Run.Seed)
	}
	s.Texts.Add(o.Texts)
	s.TextSaving.Merge(&o.TextSaving)
	s.TextDelivery.Merge(&o.TextDelivery)
	theirs := o.Promises.All()
	for i, p := range s.Promises.All() {
		p.merge(theirs[i].Promise)
	}
	for i := range s.Groups {
		s.Groups[i].merge(&o.Groups[i])
	}
	s.mergeSilences(o)
	s.Phones += o.Phones
	s.Holdings = append(s.Holdings, o.Holdings...)
	s.noteStranded(o.Stranded...)
	s.Reattached += o.Reattached
	s.Unattached += o.Unattached
	s.Unanswered += o.Unanswered
	s.StaleMessages += o.StaleMessages
	s.OverspentBytes += o.OverspentBytes
	s.LongestOutage = max(s.LongestOutage, o.LongestOutage)
	s.Usage.add(o.Usage)
	s.NR.add(o.NR)
	s.Data.add(o.Data)
	s.DataExcused += o.DataExcused
	s.DataDelay.Merge(&o.DataDelay)
	for cause, n := range o.Refusals {
		s.Refusals[cause] += n
	}
	s.Attaching = unite(s.Attaching, o.Attaching)
	s.AttachTimes.Merge(&o.AttachTimes)
	s.Revocation.Merge(&o.Revocation)
	s.Lag.Merge(&o.Lag)
	s.Unread.Merge(&o.Unread)
	for anchor, calls := range o.Anchored {
		s.Anchored[anchor] += calls
	}
	s.Steps = append(s.Steps, make([]Step, max(len(o.Steps)-len(s.Steps), 0))...)
	for i, step := range o.Steps {
		mine := &s.Steps[i]
		mine.Handovers += step.Handovers
		mine.Resumed += step.Resumed
		mine.WorstGapMs = max(mine.WorstGapMs, step.WorstGapMs)
		mine.WorstSilenceMs = max(mine.WorstSilenceMs, step.WorstSilenceMs)
		mine.WorstOutageMs = max(mine.WorstOutageMs, step.WorstOutageMs)
	}
	maps.Copy(s.Moves, o.Moves)
	s.Marks = append(s.Marks, o.Marks...)
	s.Samples = append(s.Samples, o.Samples...)
	return nil
}

func (f *figures) merge(o *figures) {
	f.Handovers.Due += o.Handovers.Due
	f.Handovers.Completed += o.Handovers.Completed
	f.Handovers.Resumed += o.Handovers.Resumed
	f.Handovers.Stranded += o.Handovers.Stranded
	f.Calls.add(o.Calls)
	f.Frames.add(o.Frames)
	f.Gap.Merge(&o.Gap)
	f.Silence.Merge(&o.Silence)
	f.Delay.Merge(&o.Delay)
	f.Interruption.Merge(&o.Interruption)
	for move, d := range o.Storms {
		f.Storms[move] = max(f.Storms[move], d)
	}
}

// fail counts a violation. It asks for a description only while examples are wanted.
func (p *Promise) fail(describe func() string) {
	p.Violations++
	if len(p.Examples) < maxExamples {
		p.Examples = append(p.Examples, describe())
	}
}

func (p *Promise) merge(o *Promise) {
	p.Checked += o.Checked
	p.Violations += o.Violations
	p.Late += o.Late
	p.Examples = append(p.Examples, o.Examples...)
	slices.Sort(p.Examples) // so that the order of merging does not matter
	p.Examples = p.Examples[:min(len(p.Examples), maxExamples)]
}

func (c *Calls) add(o Calls) {
	*c = Calls{Count: c.Count + o.Count, Dropped: c.Dropped + o.Dropped, Clear: c.Clear + o.Clear, LongestSilenceMs: max(c.LongestSilenceMs, o.LongestSilenceMs)}
}

func (f *Frames) add(o Frames) {
	*f = Frames{f.Sent + o.Sent, f.Lost + o.Lost, f.Late + o.Late, f.Duplicated + o.Duplicated, f.Delayed + o.Delayed}
}

func (d *Data) add(o Data) {
	*d = Data{d.Sent + o.Sent, d.Lost + o.Lost, d.Duplicated + o.Duplicated}
}

func (u *Usage) add(o Usage) {
	u.Submitted += o.Submitted
	u.Acknowledged += o.Acknowledged
	u.Billed += o.Billed
	u.Lost += o.Lost
	u.Duplicated += o.Duplicated
	u.SentBytes += o.SentBytes
	u.DeliveredBytes += o.DeliveredBytes
	u.MeteredBytes += o.MeteredBytes
	u.UnmeteredBytes += o.UnmeteredBytes
	u.UndeliveredBytes += o.UndeliveredBytes
	u.OverbilledBytes += o.OverbilledBytes
}
