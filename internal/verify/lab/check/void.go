package check

import (
	"fmt"
	"regexp"
	"slices"

	"baton/internal/model/session"
	"baton/internal/verify/lab/explain"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/machine"
)

// Verdict is the outcome of a run. doc.go gives the rule.
type Verdict string

// The verdicts.
const (
	Pass Verdict = "pass"
	Fail Verdict = "fail"
	Void Verdict = "void" // its machines' stalls dropped calls, so it shows neither that Baton keeps them nor that it does not
)

// fullAbove is the share of a machine's capacity above which a stall may be the load's doing.
const fullAbove = 0.7

// ofVoice matches the report's fields that a stall in a call's way must spoil.
var ofVoice = regexp.MustCompile(`^(groups\.[^.]+\.)?(calls\.(dropped|clear|longest_silence_ms|silence_ms\.(p|max))|voice_(gap|delay)_ms\.(p|max)|frames\.(lost|late|delayed))`)

// Machines is what the hosts' monitors saw, and what that accounts for. No figure is changed by it.
type Machines struct {
	Monitored uint64 `json:"monitored"`
	// Drops counts the silences that dropped a call, in each direction. Void is those of them that stalls account for.
	Drops  uint64         `json:"drops"`
	Void   uint64         `json:"void"`
	Stalls []MachineStall `json:"stalls"`
}

// MachineStall is a machine.Stall on the scenario's clock.
type MachineStall struct {
	Host   string       `json:"host"`
	Of     machine.Part `json:"of"`
	FromS  float64      `json:"from_s"`
	UntilS float64      `json:"until_s"`
	Before machine.Load `json:"before"`
	Full   bool         `json:"full"` // so it accounts for nothing
}

// judgeMachines finds which drops the hosts' stalls account for.
func judgeMachines(hosts []*Summary) Machines {
	m := Machines{Stalls: []MachineStall{}}
	ofHost, ofNode := make([]periods, len(hosts)), map[session.NodeID]periods{}
	for i, host := range hosts {
		if host.Run.Machine != nil {
			ofHost[i] = m.add(&host.Run)
			for _, n := range host.Run.Machine.Nodes {
				ofNode[n] = ofHost[i]
			}
		}
	}
	ofShard := map[session.ShardID]periods{}
	for _, c := range hosts[0].Run.Cores {
		for shard := range c.Shards {
			ofShard[c.ID.Shard(shard)] = majorityOf(c.ID.Shard(shard), c.ReplicasOf(shard), ofNode)
		}
	}
	for i, host := range hosts {
		kept := 0
		for _, s := range host.Silences {
			if !s.Dropped {
				continue
			}
			stalled := ofHost[i]
			for _, shard := range shardsOf(&s) {
				stalled = unite(stalled, ofShard[shard])
			}
			if kept++; s.Length()-stalled.within(period{s.From, s.Until}).total() <= history.DropSilence {
				m.Void++
			}
		}
		if kept == len(host.Silences) { // the shorter ones that it has left out may be drops too
			kept = int(host.SilenceCount)
		}
		m.Drops += uint64(kept)
	}
	return m
}

// add lists a host's stalls, and returns when it was stalled with capacity to spare.
func (m *Machines) add(run *history.Run) periods {
	m.Monitored++
	var stalled []period
	for _, s := range run.Machine.Stalls {
		when := period{s.From - run.Start, s.Until - run.Start}
		full := s.Before.Busy > fullAbove || max(s.Before.Received, s.Before.Sent) > fullAbove*run.Machine.Trial.Mean.Received && run.Hosts > 1
		m.Stalls = append(m.Stalls, MachineStall{run.Machine.Name, s.Of, seconds(when.From), seconds(when.Until), s.Before, full})
		if !full {
			stalled = append(stalled, when)
		}
	}
	return unite(stalled)
}

// majorityOf returns when the hosts of most of a shard's nodes were stalled. A call must survive any fewer.
func majorityOf(shard session.ShardID, replicas int, stalled map[session.NodeID]periods) periods {
	atLeast := make([]periods, replicas/2+2) // by the number of nodes
	atLeast[0] = periods{{dawn, forever}}
	for replica := range replicas {
		for n := len(atLeast) - 1; n > 0; n-- {
			atLeast[n] = unite(atLeast[n], atLeast[n-1].and(stalled[shard.Node(replica)]))
		}
	}
	return atLeast[len(atLeast)-1]
}

// shardsOf lists those that served or anchored either end of a call.
func shardsOf(s *explain.Silence) (shards []session.ShardID) {
	for _, p := range []*explain.Phone{s.Speaker, s.Listener} {
		if p != nil {
			shards = append(append(shards, p.Serving...), p.Anchor)
		}
	}
	return shards
}

// decide gives the verdict, once all failures are listed.
func (r *Report) decide() {
	spoilt := slices.DeleteFunc(slices.Clone(r.Expect), func(e Expectation) bool { return e.Held || !ofVoice.MatchString(e.Field) })
	switch m := &r.Machines; {
	case len(r.Failures) == 0:
		r.Verdict, r.Passed = Pass, true
	case len(r.Failures) == len(spoilt) && m.Drops > 0 && m.Void == m.Drops:
		r.Verdict = Void
	default:
		r.Verdict = Fail
	}
}

func (r *Report) voidLine() string {
	return fmt.Sprintf("VOID, WHICH IS NO PASS: stalls of the machines account for all %d dropped calls, and nothing else failed", r.Calls.Dropped)
}
