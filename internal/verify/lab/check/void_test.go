package check

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/machine"
)

// stalledRun is a call that is silent from 5 s to 6 s. Its phones have the first host, and each node of plane-1 one of the next three.
type stalledRun struct {
	*tale
	caller   *actor
	machines [4]history.Machine
}

func (s *stalledRun) stall(host int, from, until float64) *machine.Stall {
	m := &s.machines[host]
	m.Stalls = append(m.Stalls, machine.Stall{Of: machine.Processor, From: at(from), Until: at(until), Before: machine.Load{Busy: 0.7, Sent: 34_000}})
	return &m.Stalls[len(m.Stalls)-1]
}

func verdictOf(t *testing.T, tell func(*stalledRun)) *Report {
	s := &stalledRun{tale: newTale(t)}
	s.run.Hosts, s.run.Cores[1].Shards = len(s.machines), 1
	s.run.Expect = map[string]history.Bound{"calls.dropped": {Max: new(0.0)}, "groups.a.calls.silence_ms.max": {Max: new(250.0)}}
	s.caller = s.phone()
	s.caller.call()
	s.caller.heard(5000, 1000)
	for i := range s.machines {
		s.machines[i].Trial.Mean.Received = 50_000
	}
	tell(s)
	s.run.Machine = &s.machines[0]
	first, err := Summarize(history.Dir(s.write()))
	must(t, err)
	hosts := []*Summary{first}
	for replica := range 3 {
		host := Absent(first.Run, nil)
		host.Run.Machine = &s.machines[replica+1]
		host.Run.Machine.Nodes = []session.NodeID{plane1.Shard(0).Node(replica)}
		hosts = append(hosts, host)
	}
	report, err := Merge(hosts)
	must(t, err)
	return report
}

func TestARunIsVoidOnlyIfStallsAccountForEveryDropAndNothingElseFailed(t *testing.T) {
	for name, c := range map[string]struct {
		want Verdict
		tell func(*stalledRun)
	}{
		"no stall":                       {Fail, func(*stalledRun) {}},
		"the phones' own host":           {Void, func(s *stalledRun) { s.stall(0, 5000, 5700) }},
		"and a recovery of over 300 ms":  {Fail, func(s *stalledRun) { s.stall(0, 5000, 5699) }},
		"after the call had dropped":     {Fail, func(s *stalledRun) { s.stall(0, 5301, 6000) }},
		"with its processors full":       {Fail, func(s *stalledRun) { s.stall(0, 5000, 6000).Before.Busy = 0.71 }},
		"with its network full":          {Fail, func(s *stalledRun) { s.stall(0, 5000, 6000).Before.Received = 35_100 }},
		"one node's host":                {Fail, func(s *stalledRun) { s.stall(1, 5000, 6000) }},
		"two nodes' hosts in turn":       {Fail, func(s *stalledRun) { s.stall(1, 5000, 5500); s.stall(3, 5500, 6000) }},
		"two nodes' hosts together":      {Void, func(s *stalledRun) { s.stall(1, 5000, 6000); s.stall(3, 4000, 5900) }},
		"another drop that has no stall": {Fail, func(s *stalledRun) { s.stall(0, 5000, 6000); s.caller.heard(9000, 400) }},
		"a wrong bill beside it":         {Fail, func(s *stalledRun) { s.stall(0, 5000, 6000); s.caller.usage(5500, 2) }},
		"a node that ended by itself":    {Fail, func(s *stalledRun) { s.stall(0, 5000, 6000); s.run.Failures = []string{"it ended"} }},
		"a bound on something else": {Fail, func(s *stalledRun) {
			s.stall(0, 5000, 6000)
			s.run.Expect["calls.count"] = history.Bound{Min: new(2.0)}
		}},
		"a scenario that allows its drop": {Pass, func(s *stalledRun) { s.stall(0, 5000, 6000); s.run.Expect = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			if r := verdictOf(t, c.tell); r.Verdict != c.want || r.Passed != (c.want == Pass) || r.Calls.Dropped != 1 {
				t.Errorf("the verdict is %s, with %d dropped calls and %+v: %q", r.Verdict, r.Calls.Dropped, r.Machines, r.Failures)
			}
		})
	}
}
