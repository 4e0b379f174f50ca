package lab

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/meet"
	"baton/internal/verify/lab/scenario"
	"baton/internal/verify/lab/timesheet"
)

// timekeeper samples this host's processes, if the run is to have a timesheet.
type timekeeper struct {
	timesheet.Schedule
	cancel   context.CancelFunc
	sampling sync.WaitGroup
	sheet    *timesheet.Sheet
	err      error
}

func (r *run) keepTime(ctx context.Context) {
	if !r.Timesheet {
		return
	}
	subjects := []timesheet.Subject{{Process: timesheet.Process{Name: "lab", Role: timesheet.Runner}, PID: os.Getpid}}
	for _, c := range r.crowds {
		p := timesheet.Process{ID: history.PhonesOf(r.Plan.Crowds[c.index].Gateway), Name: c.name, Role: timesheet.Crowd}
		subjects = append(subjects, timesheet.Subject{Process: p, PID: func() int { return c.cmd.Process.Pid }})
	}
	for _, group := range []map[session.NodeID]*node{r.nodes, r.edges, r.gateways} {
		for _, n := range group {
			subjects = append(subjects, n.subject())
		}
	}
	k := &r.timekeeper
	ctx, k.cancel = context.WithCancel(ctx)
	k.sampling.Go(func() { k.sheet, k.err = timesheet.Keep(ctx, r.Hosts[r.HostIndex].Name, r.processors, subjects) })
}

func (n *node) subject() timesheet.Subject {
	t := n.run.topology
	s := timesheet.Subject{Process: timesheet.Process{ID: n.id, Name: n.name, Core: n.id.Core()}, PID: n.pid}
	switch t.Core(n.id.Core()).Kind {
	case federation.Edge:
		s.Role, s.Core = timesheet.Edge, t.CoreOfEdge(t.Identity(n.id))
	case federation.Gateway:
		s.Role = timesheet.Gateway
	default:
		s.Role = timesheet.Node
		s.Progress = func(ctx context.Context) (held, unbilled int, err error) {
			if !n.isWorthAsking() {
				return 0, 0, errNotAsked
			}
			status, err := n.run.api.NodeStatus(ctx, n.id)
			if err != nil {
				return 0, 0, err
			}
			return status.Staged + status.Serving + status.Released, status.OutboxRecords + status.UnrecordedAccounts, nil
		}
	}
	return s
}

var errNotAsked = errors.New("the node was not asked")

// isWorthAsking spares a node the cost of a status, unless a storm has yet to reach it or the traffic is over.
func (n *node) isWorthAsking() bool {
	now := n.run.clock()
	if n.run.start.Load() == 0 {
		now = 0
	}
	return now > n.run.Plan.RunFor || slices.ContainsFunc(n.run.Plan.Storms, func(s scenario.Storm) bool {
		return now < s.Closes && slices.ContainsFunc(s.Legs, func(leg scenario.Leg) bool { return leg.To == n.id.Core() })
	})
}

func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.cmd.Process.Pid
}

func (k *timekeeper) stop() {
	if k.cancel != nil {
		k.cancel()
	}
	k.sampling.Wait()
}

// handInTimesheet saves this host's sheet, and posts it ahead of its summary. The verdict does not need it, so a failure is only said.
func (r *run) handInTimesheet(ctx context.Context, run *history.Run) {
	if !r.Timesheet {
		return
	}
	k, dir := &r.timekeeper, history.Dir(r.Out)
	k.Plan, k.Run = r.Plan, run
	var text []byte
	err := k.err
	if err == nil {
		err = k.sheet.Complete(dir, k.Schedule)
	}
	if err == nil {
		text, err = json.Marshal(k.sheet)
	}
	if err == nil {
		err = errors.Join(timesheet.Save(dir, r.HostIndex, text), r.board.Put(ctx, noteOf("timesheet", r.HostIndex), text))
	}
	if err != nil {
		r.say("this host has no timesheet: %v", err)
	}
}

// keepTimesheets saves those that the other hosts have posted.
func (r *run) keepTimesheets(ctx context.Context) error {
	for host := 1; host < len(r.Hosts); host++ {
		text, err := meet.Peek[json.RawMessage](ctx, r.board, noteOf("timesheet", host))
		if err == nil && text != nil {
			err = timesheet.Save(history.Dir(r.Out), host, *text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
