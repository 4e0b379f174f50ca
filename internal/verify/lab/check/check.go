package check

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// A crowd's record is read once for each share of its phones, and shares are
// sized to about shareEvents events. With maxWorkers at a time, that bounds
// memory however long the run was.
const (
	shareEvents = 1 << 19
	maxWorkers  = 12
)

// HostsDir is where, in its history directory, the first of several hosts keeps the others' summaries.
const HostsDir = "hosts"

// Run checks the run that was recorded in an output directory, and saves the report there.
func Run(out string) (*Report, error) {
	summary, err := Summarize(history.Dir(out))
	if err != nil {
		return nil, err
	}
	others, err := readOthers(history.Dir(out))
	if err != nil {
		return nil, err
	}
	report, err := Merge(append([]*Summary{summary}, others...))
	if err != nil {
		return nil, err
	}
	return report, report.Save(out)
}

// readOthers reads the summaries that the first of several hosts has kept of the others.
func readOthers(dir string) ([]*Summary, error) {
	entries, err := os.ReadDir(filepath.Join(dir, HostsDir))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	others := make([]*Summary, len(entries))
	for i, entry := range entries {
		others[i] = new(Summary)
		if err := history.ReadJSON(filepath.Join(dir, HostsDir, entry.Name()), others[i]); err != nil {
			return nil, err
		}
	}
	return others, nil
}

// Save writes the report into a run's output directory.
func (r *Report) Save(out string) error {
	text, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, ReportFile), append(text, '\n'), 0o644)
}

// ReadReport reads the report in a run's output directory.
func ReadReport(out string) (*Report, error) {
	var r Report
	return &r, history.ReadJSON(filepath.Join(out, ReportFile), &r)
}

// Summarize judges the phones of one host's history directory.
func Summarize(dir string) (*Summary, error) { return summarize(dir, shareEvents) }

func summarize(dir string, shareEvents uint64) (*Summary, error) {
	run, err := history.ReadRun(dir)
	if err != nil {
		return nil, err
	}
	w, err := newWorld(run)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", dir, err)
	}
	all := newSummary(run)
	crowds, accounts, err := openCrowds(dir, w, all)
	if err != nil {
		return nil, err
	}
	if err := accounts.readActions(dir, w, all); err != nil {
		return nil, err
	}
	if err := accounts.readBills(dir, all); err != nil {
		return nil, err
	}
	for _, c := range crowds {
		all.judgeTexts(c, accounts)
	}
	for _, f := range w.faults {
		kind := string(f.Kind)
		if f.Foreseen {
			kind = SkyCut
		}
		all.Marks = append(all.Marks, Mark{kind, f.Text, seconds(f.From), seconds(f.Until)})
	}
	err = history.ReadSamples(dir, func(s *history.Sample) error {
		all.Samples = append(all.Samples, Sample{AtS: seconds(s.At - run.Start), RSSBytes: s.RSSBytes, DiskBytes: s.DiskBytes})
		return nil
	})
	if err != nil {
		return nil, err
	}

	all.Flights, err = readFlights(dir, run)
	if err != nil {
		return nil, err
	}

	var group errgroup.Group
	var mu sync.Mutex
	group.SetLimit(min(runtime.GOMAXPROCS(0), maxWorkers))
	for nth, c := range crowds {
		shares := min(int(c.Totals.Events/shareEvents), len(c.Phones)) + 1
		for i := range shares {
			group.Go(func() error {
				part, err := share{c, i, shares}.judge(w, accounts)
				if err != nil {
					return err
				}
				for j := range part.Silences {
					part.Silences[j].Crowd = run.Crowds[nth]
				}
				mu.Lock()
				defer mu.Unlock()
				return all.merge(part)
			})
		}
	}
	return all, group.Wait()
}

// openCrowds reads who the phones are, and adds the crowds' totals to the summary.
func openCrowds(dir string, w *world, s *Summary) ([]*history.Crowd, accounts, error) {
	crowds := make([]*history.Crowd, len(w.run.Crowds))
	var group errgroup.Group
	for i, index := range w.run.Crowds {
		group.Go(func() (err error) {
			crowds[i], err = history.OpenCrowd(history.CrowdDir(dir, index))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	phones := 0
	for _, c := range crowds {
		phones += len(c.Phones)
	}
	all, store := make(accounts, phones), make([]account, phones)
	for i, c := range crowds {
		where := history.CrowdDir(dir, w.run.Crowds[i])
		for _, p := range c.Phones {
			if all[p.IMSI] != nil || !w.has(p.Home) || p.Group < 0 || p.Group >= len(s.Groups) {
				return nil, nil, fmt.Errorf("%s: phone %v is listed twice, or the run has no home %d or no group %d", where, p.IMSI, p.Home, p.Group)
			}
			all[p.IMSI], store = &store[0], store[1:]
		}
		if groups := max(len(c.Totals.VoiceDelay), len(c.Totals.Delayed)); groups > len(s.Groups) {
			return nil, nil, fmt.Errorf("%s: it has delays of %d groups, but the run has %d", where, groups, len(s.Groups))
		}
		for g, frames := range c.Totals.Delayed {
			s.Groups[g].Frames.Delayed += frames
		}
		s.Data.add(Data{Sent: c.Totals.DataSent, Duplicated: c.Totals.DataDuplicated})
		s.DataDelay.Merge(&c.Totals.DataDelay)
		for g := range c.Totals.VoiceDelay {
			s.Groups[g].Delay.Merge(&c.Totals.VoiceDelay[g])
		}
		s.NR.add(NR{AssociationsLost: c.Totals.AssociationsLost, Faults: c.Totals.EdgeFaults, FirstFault: c.Totals.FirstEdgeFault})
		s.Lag.Merge(&c.Totals.Lag)
		s.Unread.Merge(&c.Totals.Unread)
	}
	return crowds, all, nil
}

// share is one of several parts of a crowd. Partners are in the same one.
type share struct {
	*history.Crowd
	index, of int
}

func (s share) has(phone int32) bool {
	if phone == history.Nobody {
		return s.index == 0
	}
	if partner := s.Phones[phone].Partner; partner != history.Nobody {
		phone = min(phone, partner)
	}
	return int(phone)%s.of == s.index
}

// read returns the events of the share's phones, by phone and on the scenario's clock.
func (s share) read(w *world, out *Summary) ([][]*history.Event, error) {
	events := make([][]*history.Event, len(s.Phones))
	var block []history.Event
	var problem error
	err := s.ReadEvents(s.has, func(e *history.Event) {
		e.At, e.Since, e.Until = e.At-w.run.Start, e.Since-w.run.Start, e.Until-w.run.Start
		switch {
		case e.Phone == history.Nobody:
			promise := &out.Promises.IdentityAndAddress
			promise.Checked++
			promise.fail(func() string {
				return fmt.Sprintf("a far end at %.3f s: a bad packet was delivered: %v", seconds(e.At), e.Damage)
			})
		case !w.knows(e):
			problem = fmt.Errorf("phone %v has a %v event that names no core of the run", s.Phones[e.Phone].IMSI, e.Kind)
		default:
			if len(block) == cap(block) {
				block = make([]history.Event, 0, 4096)
			}
			block = append(block, *e)
			events[e.Phone] = append(events[e.Phone], &block[len(block)-1])
		}
	})
	if err != nil {
		return nil, err
	}
	return events, problem
}

// knows reports whether the run has every core that an event must name.
func (w *world) knows(e *history.Event) bool {
	switch e.Kind {
	case history.Attached, history.Arrived, history.Told, history.Saved, history.Down:
		return w.has(e.Node.Core())
	case history.Left:
		return e.Target == 0 || w.has(e.Target)
	case history.Move:
		return w.has(e.Core)
	default:
		return !slices.ContainsFunc(e.Cores, func(c session.CoreID) bool { return !w.has(c) })
	}
}

func (s share) judge(w *world, all accounts) (*Summary, error) {
	out := newSummary(w.run)
	events, err := s.read(w, out)
	if err != nil {
		return nil, err
	}
	lag := s.Totals.Lag.Quantile(1)
	arranged := func(phone int32) *life {
		p := &s.Phones[phone]
		l := &life{Phone: p, world: w, lag: lag, account: all[p.IMSI], events: events[phone], out: out}
		l.arrange()
		return l
	}
	for phone := range int32(len(s.Phones)) {
		switch partner := s.Phones[phone].Partner; {
		case !s.has(phone):
		case partner == history.Nobody:
			arranged(phone).judge()
		case partner > phone:
			a, b := arranged(phone), arranged(partner)
			a.partner, b.partner = b, a
			a.judge()
			b.judge()
		}
	}
	out.Attaching = unite(out.Attaching)
	return out, nil
}
