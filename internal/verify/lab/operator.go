package lab

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/scenario"
)

// provisionChunk is how many subscribers are in the runner's memory at once.
const provisionChunk = 250_000

// importers is how many hosts provision. Each keeps a batch under way for every home shard, and a node works on four at once.
const importers = 4

// provision creates this host's part of the subscribers, and on the first host the plans that `replan` needs.
func (r *run) provision(ctx context.Context) error {
	for _, step := range r.Plan.Steps {
		if replan, ok := step.Action.(scenario.Replan); ok && r.first() {
			service := session.Service{Voice: true, Data: true, RateBitsPerS: replan.RateBitsPerS}
			if err := r.api.PutPlan(ctx, admin.Plan{Name: planName(&step), Service: service}); err != nil {
				return fmt.Errorf("creating a plan: %w", err)
			}
		}
	}
	hosts := indexesOf(r.Hosts, runsPhones)
	hosts = hosts[:min(len(hosts), importers)]
	part := slices.Index(hosts, r.HostIndex)
	if part < 0 {
		return nil
	}
	from, to := r.Plan.Subscribers*part/len(hosts), r.Plan.Subscribers*(part+1)/len(hosts)
	chunk := make([]model.Subscriber, 0, min(provisionChunk, to-from))
	for n := from; n < to; n++ {
		s := r.Plan.Subscriber(n)
		put := admin.Subscriber{IMSI: s.IMSI, K: s.K, OPc: s.OPc, Anchor: s.Anchor, Prepaid: s.Prepaid, BalanceBytes: s.Balance()}
		if r.Complaints || r.Plan.TextsPerS > 0 {
			put.MSISDN = scenario.NumberOf(s.IMSI)
		}
		chunk = append(chunk, model.Subscriber{Subscriber: put, Home: s.Home})
		if len(chunk) < cap(chunk) && n < to-1 {
			continue
		}
		results, err := r.api.PutSubscribers(ctx, chunk)
		if err != nil {
			return fmt.Errorf("provisioning: %w", err)
		}
		for i, result := range results {
			if err := model.Failure(result.Outcome); err != nil {
				return fmt.Errorf("provisioning %v: %w", chunk[i].IMSI, err)
			}
		}
		chunk = chunk[:0]
		if (n+1-from)%(4*provisionChunk) == 0 {
			r.say("  %d subscribers to go", to-n-1)
		}
	}
	return nil
}

// planName is different for each `replan`, so that every one of them is a change.
func planName(step *scenario.Step) string { return fmt.Sprintf("lab-%d", step.Index) }

// holds reports whether a phone is in one of this host's crowds.
func (r *run) holds(phone int) bool { return r.hostOfCrowd[r.Plan.CrowdOf(phone)] == r.HostIndex }

// operate makes a Revoke, Replan or Credit for this host's phones, and records it.
func (r *run) operate(ctx context.Context, step *scenario.Step) error {
	change, action := admin.Change{Action: admin.Bar}, history.Action{Kind: history.Revoke}
	switch a := step.Action.(type) {
	case scenario.Replan:
		change, action = admin.Change{Action: admin.SetPlan, Plan: planName(step)}, history.Action{Kind: history.Replan, Voice: true, Data: true}
	case scenario.Credit:
		change, action = admin.Change{Action: admin.SetBalance, Bytes: a.Bytes}, history.Action{Kind: history.Credit, Bytes: a.Bytes}
	}
	var count int
	t, byShard := r.api.Topology(), map[session.ShardID][]model.Change{}
	for number := range step.Reached() {
		if r.holds(number) {
			phone := r.Plan.Phone(number)
			shard := t.HomeShard(phone.Home, phone.IMSI)
			change.IMSI = phone.IMSI
			byShard[shard] = append(byShard[shard], model.Change{Change: change, Home: phone.Home})
			count++
		}
	}
	if count > 0 {
		r.sayAt("%s %d subscribers", step.Action.Name(), count)
	}
	// Each shard is timed by itself, so that one that is down does not hide when the others answered.
	return inParallel(t.Homes, func(shard session.ShardID) error {
		changes, action := byShard[shard], action
		if len(changes) == 0 {
			return nil
		}
		action.Requested = mono.Now()
		results, err := r.api.ChangeSubscribers(ctx, changes)
		answered := mono.Now()
		for i, c := range changes {
			action.IMSI, action.Answered, action.Version = c.IMSI, 0, 0
			if i < len(results) && results[i].Outcome != 0 {
				if refused := model.Failure(results[i].Outcome); refused != nil {
					err = cmp.Or(err, refused)
					continue
				}
				action.Answered, action.Version = answered, results[i].Version
			}
			r.recorder.Action(action)
		}
		if err != nil && ctx.Err() == nil {
			r.sayAt("%s at %s: %v", step.Action.Name(), r.topology.ShardName(shard), err)
		}
		return nil
	})
}

// learnsAt returns when a storm's source is told of it. Below zero is before the clock starts.
func learnsAt(s *scenario.Storm) time.Duration { return s.Opens - s.Notice }

// announce tells cores of their storms, given the wall clock's reading at the start.
func (r *run) announce(ctx context.Context, storms []*scenario.Storm, start time.Time) error {
	var cores []session.CoreID
	moves := map[session.CoreID][]session.Move{}
	for _, s := range storms {
		if err := r.awaitCoresOf(ctx, s); err != nil {
			return err
		}
		if s.Phones > 0 && moves[s.From] == nil {
			cores = append(cores, s.From)
		}
		moves[s.From] = append(moves[s.From], s.Moves(start)...)
	}
	return inParallel(cores, func(core session.CoreID) error {
		for batch := range slices.Chunk(moves[core], admin.MaxBatch) {
			if err := r.api.Announce(ctx, core, batch); err != nil {
				return fmt.Errorf("announcing moves to %s: %w", r.Plan.Federation.CoreName(core), err)
			}
		}
		return nil
	})
}

// announcements groups the storms by when they are announced, in order. The first group, before the clock starts, may be empty.
// A move without notice is never announced: its phones just drive off.
func (r *run) announcements() [][]*scenario.Storm {
	var storms []*scenario.Storm
	for i := range r.Plan.Storms {
		if s := &r.Plan.Storms[i]; s.Notice > 0 {
			storms = append(storms, s)
		}
	}
	slices.SortStableFunc(storms, func(a, b *scenario.Storm) int { return cmp.Compare(max(learnsAt(a), 0), max(learnsAt(b), 0)) })
	groups, at := [][]*scenario.Storm{nil}, time.Duration(0)
	for _, s := range storms {
		if learnsAt(s) > at {
			groups, at = append(groups, nil), learnsAt(s)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], s)
	}
	return groups
}
