package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/meet"
	"baton/internal/verify/lab/page"
	"baton/internal/verify/lab/scenario"
)

// farewell is how long the first host waits for one that a fault from outside may have taken.
const farewell = 15 * time.Second

// readsReport is how long the first host allows for each other one to read the report.
const readsReport = 200 * time.Millisecond

func (r *run) groupNames() (names []string) {
	for _, g := range r.Plan.Groups {
		names = append(names, g.Name)
	}
	return names
}

// describeRun returns this host's part in the run, for its history.
func (r *run) describeRun(settled, finish mono.Time, cost history.Cost) history.Run {
	p, start := r.Plan, mono.Time(r.start.Load())
	r.mu.Lock()
	defer r.mu.Unlock()
	run := history.Run{
		Scenario: filepath.Base(p.Path), Seed: p.Seed, Transfer: "prestaged", Hosts: len(r.Hosts),
		Start: start, End: start.Add(p.RunFor), Settled: settled, Finish: finish,
		Lease: p.Federation.Lease, Radio: p.Links.Radio + p.Links.Jitter + p.Links.Retune, Loss: p.Links.Loss.Fraction(),
		Groups: r.groupNames(), Faults: slices.Clone(r.faults), Reshapes: r.reshapes, Failures: r.failures, Cost: cost, Expect: map[string]history.Bound{},
	}
	if r.machine != nil {
		r.machine.Nodes, run.Machine = slices.Sorted(maps.Keys(r.nodes)), r.machine
	}
	if p.Federation.Spreads() {
		run.Radio += p.Links.Terrestrial // to a ground core's replicas at other sites
	}
	if p.Federation.ViaHome {
		run.Transfer = "via_home"
	}
	for i, f := range run.Faults {
		if f.Until == mono.Never {
			run.Faults[i].Until = max(run.End, f.From)
		}
	}
	for i, g := range p.Groups {
		if g.Access == scenario.NR {
			run.Standard = append(run.Standard, i)
		}
		if g.IMS {
			run.IMS = append(run.IMS, i)
		}
		if g.Emergency {
			run.Emergency = append(run.Emergency, i)
		}
	}
	for _, c := range r.crowds {
		run.Crowds = append(run.Crowds, c.index)
	}
	for _, id := range p.Federation.CoreIDs() {
		run.Cores = append(run.Cores, r.describeCore(id))
	}
	finite := func(v float64) *float64 {
		if math.IsInf(v, 0) {
			return nil
		}
		return &v
	}
	for _, b := range p.Expect {
		run.Expect[b.Field] = history.Bound{Min: finite(b.Min), Max: finite(b.Max)}
	}
	return run
}

func (r *run) describeCore(id session.CoreID) history.Core {
	fed := r.Plan.Federation
	core := history.Core{ID: id, Name: fed.CoreName(id), Replicas: fed.Replicas, Shards: len(r.topology.Core(id).Shards)}
	most := fed.Replicas
	core.Resized = map[int]int{}
	for shard := range core.Shards {
		if replicas := r.topology.Replicas(id.Shard(shard)); replicas != fed.Replicas {
			core.Resized[shard], most = replicas, max(most, replicas)
		}
	}
	if fed.IsGround(id) {
		for replica := range most {
			core.Sites = append(core.Sites, fed.SiteOf(id.Shard(0).Node(replica)))
		}
		for shard := range core.Shards {
			var anchored history.Pool
			for i, pool := range r.topology.PoolsOf(id.Shard(shard)) {
				if i == 0 {
					anchored.First, anchored.Size = pool.First, pool.Size
				} else {
					anchored.More = append(anchored.More, history.Pool{First: pool.First, Size: pool.Size})
				}
			}
			core.Pools = append(core.Pools, anchored)
		}
	}
	return core
}

// judge closes this host's history and checks it. The first host merges the summaries, and every host saves the report.
func (r *run) judge(ctx context.Context, run history.Run) (*check.Report, error) {
	// Other hosts may still be reading the ledgers from this one's nodes.
	if err := r.awaitBilled(ctx); err != nil {
		return nil, err
	}
	r.timekeeper.stop()
	if err := errors.Join(r.saveFlights(), r.stopAll(), r.recorder.Close(run)); err != nil {
		return nil, err
	}
	r.say("checking the history")
	r.handInTimesheet(ctx, &run)
	own, err := check.Summarize(history.Dir(r.Out))
	if err == nil && !r.first() {
		err = meet.Post(ctx, r.board, noteOf("summary", r.HostIndex), own)
	}
	if err != nil {
		return nil, err
	}
	report, err := decide(ctx, r, "report", func() (*check.Report, error) {
		defer r.endJoining()
		return r.merge(ctx, own)
	})
	if err != nil {
		return nil, err
	}
	defer r.leave(ctx)
	err = errors.Join(report.Save(r.Out), page.Save(r.Out, report))
	r.say("report: %s", filepath.Join(r.Out, page.File))
	return report, err
}

func (r *run) awaitBilled(ctx context.Context) error {
	if err := meet.Post(ctx, r.board, noteOf("billed", r.HostIndex), true); err != nil {
		return err
	}
	return r.phase(ctx, "billed", func() error {
		_, err := collect[bool](ctx, r, "billed", r.crowdHosts, hostPatience)
		return err
	})
}

// merge needs the summary of every host with phones. One with only nodes adds their cost, and its failures.
func (r *run) merge(ctx context.Context, own *check.Summary) (*check.Report, error) {
	var needed, optional []int
	for host := 1; host < len(r.Hosts); host++ {
		if slices.Contains(r.crowdHosts, host) {
			needed = append(needed, host)
		} else {
			optional = append(optional, host)
		}
	}
	summaries, err := collect[*check.Summary](ctx, r, "summary", needed, hostPatience+r.Plan.RunFor)
	if err != nil {
		return nil, err
	}
	if _, missing := collect[json.RawMessage](ctx, r, "summary", optional, farewell); missing != nil {
		r.say("`cost` leaves out some hosts: %v", missing)
	}
	for _, host := range optional {
		summary, err := meet.Peek[check.Summary](ctx, r.board, noteOf("summary", host))
		if err == nil && summary == nil {
			var failures []string
			failures, err = r.failuresOf(ctx, host)
			summary = check.Absent(own.Run, failures)
		}
		if err != nil {
			return nil, err
		}
		summaries = append(summaries, summary)
	}
	if err := errors.Join(r.keepSummaries(summaries), r.keepTimesheets(ctx)); err != nil {
		return nil, err
	}
	summaries = slices.Insert(summaries, 0, own)
	if err := check.SaveFlights(r.Out, summaries); err != nil {
		return nil, err
	}
	return check.Merge(summaries)
}

// failuresOf returns what a host has told the first of, in this life or an earlier one.
func (r *run) failuresOf(ctx context.Context, host int) ([]string, error) {
	failures, err := meet.Peek[[]string](ctx, r.board, noteOf("failures", host))
	if failures == nil {
		return nil, err
	}
	return *failures, err
}

// tellFailures keeps this host's failures on the board, where they outlast it.
func (r *run) tellFailures() {
	r.telling.Lock()
	defer r.telling.Unlock()
	r.mu.Lock()
	failures := slices.Clone(r.failures)
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), hostPatience)
	defer cancel()
	if meet.Post(ctx, r.board, noteOf("failures", r.HostIndex), failures) == nil { // otherwise only its summary has them
		r.say("the first host has been told")
	}
}

// keepSummaries saves the other hosts' summaries in the history, for `baton check`.
func (r *run) keepSummaries(summaries []*check.Summary) error {
	dir := filepath.Join(history.Dir(r.Out), check.HostsDir)
	for i, s := range summaries {
		text, err := json.Marshal(s)
		if err != nil {
			return err
		}
		if err := errors.Join(os.MkdirAll(dir, 0o755), os.WriteFile(filepath.Join(dir, fmt.Sprintf("%d.json", i+1)), text, 0o644)); err != nil {
			return err
		}
	}
	return nil
}

// leave keeps the board open until the other hosts have read how the run ended.
// Those that cannot be reached give up by themselves, so errors change nothing.
func (r *run) leave(ctx context.Context) {
	// Every host's copy of the report crosses the first one's link.
	patience := 3*time.Second + time.Duration(len(r.Hosts))*readsReport
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
	defer cancel()
	if r.first() {
		_, _ = collect[bool](ctx, r, "left", indexesOf(r.Hosts, anyHost)[1:], patience)
	} else {
		_ = meet.Post(ctx, r.board, noteOf("left", r.HostIndex), true)
	}
}

// watchOthers ends this host's part when another says that the run has failed.
func (r *run) watchOthers(ctx context.Context) {
	why, err := meet.Await[string](ctx, r.board, "failed")
	if err == nil {
		r.endJoining()
		err = failedElsewhere(why)
	}
	r.abort(err)
}

type failedElsewhere string

func (f failedElsewhere) Error() string { return string(f) }

// tellOthers says that the run has failed here. A host of nodes only that is
// interrupted keeps quiet: to the others, that is one more fault from outside.
func (r *run) tellOthers(ctx context.Context, err error) {
	r.endJoining()
	_, known := errors.AsType[failedElsewhere](err)
	if !r.first() && !r.Hosts[r.HostIndex].Phones && errors.Is(err, context.Canceled) {
		return
	}
	if !known {
		limited, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
		defer cancel()
		// If the first host cannot be told, it finds out by waiting.
		_ = meet.Post(limited, r.board, "failed", fmt.Sprintf("host %d (%s): %v", r.HostIndex, r.Hosts[r.HostIndex].Name, err))
	}
	r.leave(ctx)
}
