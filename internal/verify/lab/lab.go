// Package lab runs a scenario: it starts a federation and its crowds as
// processes, provisions and bills through the operator's API, injects the
// faults, and has the history checked.
//
// Every host of a run goes through the same phases, each with its own share of
// the processes. The first host decides when a phase is over, and one machine
// alone is simply a run whose only host is the first.
//
// A host may be marked `=phones`, `=nodes`, `=gateways` or `=site-N`. One with no mark runs both phones and nodes. A shard's replicas
// go on different hosts if there are enough. The scenario's link delays come on top of the real network's.
//
// The first host listens on `--port`, and each process takes ports after it. The hosts exchange credentials and results over plain
// HTTP, so set `BATON_LAB_SECRET` on each if the network is not yours alone. Each host checks its own subscribers, and the first merges
// the results. Wall clocks may differ.
//
// Faults from outside the scenario:
//   - A `nodes` host is partitioned or paused. The run goes on. The host gives up after 5 minutes without the first.
//   - A `nodes` host loses power or is replaced. Start the same command again. It notices that it has been in the run, and restarts its
//     nodes on whatever their disks hold. If it never returns, `cost` leaves it out. A failure that it had seen still fails the run.
//   - The first host, or one with phones or gateways, is lost. The run fails with status 2.
//
// The checker is not told of these faults, so it excuses nothing for them.
package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/crowd"
	"baton/internal/verify/lab/history"
	"baton/internal/verify/lab/links"
	"baton/internal/verify/lab/meet"
	"baton/internal/verify/lab/rig"
	"baton/internal/verify/lab/scenario"
)

// Options says what to run, and where.
type Options struct {
	Plan     *scenario.Plan
	Out      string    // the directory for the report, the history and the logs
	Data     string    // where the nodes' disks go (default: in Out); they are removed afterwards
	Binary   string    // the baton executable
	Progress io.Writer // lines for a person to follow
	Profile  bool      // have every process profile the timed part
	// Complaints has the run fail unless the subscribers' histories have just the drops that the lab heard. It needs all crowds on one host.
	Complaints bool
	Stay       time.Duration // for which the federation runs on before it is judged
	// Timesheet has each host sample its processes, for `roofline -where`.
	Timesheet bool
	// Trial is how long each machine is loaded first. Unless it is zero, each is then monitored for stalls while the clock runs.
	Trial time.Duration
	// KeepSick has the run go on with machines that have failed their trial.
	KeepSick bool

	Hosts     []Host // empty for one machine
	HostIndex int
	Port      int    // where the first host listens; the processes take the ports after it
	Secret    string // that all hosts share; may be empty
}

const (
	// setUpPatience is how long attaching or dialling may stand still.
	setUpPatience = 30 * time.Second
	// settlePatience is the same for the last handovers and records, once all is healed.
	settlePatience = 10 * time.Second
	// startLead is the time that hosts and crowds are given to hear of the start.
	startLead = 500 * time.Millisecond
)

// run is one host's part in a run.
type run struct {
	Options
	began      time.Time
	abort      context.CancelCauseFunc
	board      meet.Board
	endJoining func()       // on the first host: from now on, a host that asks to join is one of the next run
	leftovers  []string     // paths that an earlier run may have left
	rejoined   bool         // this host was in the run before it lost power or was replaced
	watched    map[int]bool // the storms that a `when` waits for

	addresses  []netip.Addr     // of the hosts
	processors []int            // that this host may use
	machine    *history.Machine // nil without a trial

	lifeline        *os.File // see rig.HoldLifeline; nil once it is let go
	lifelineSetting string

	topology    *federation.Topology
	api         *client.Client
	recorder    *history.Recorder
	nodes       map[session.NodeID]*node
	edges       map[session.NodeID]*node
	gateways    map[session.NodeID]*node // those that are processes of their own
	phones      links.Phones
	crowds      []*crowdProcess
	shares      map[session.NodeID]share
	hostOfCrowd []int
	crowdHosts  []int          // each once
	readers     sync.WaitGroup // of the crowds' output
	ledgers     []*ledger      // this host's share
	inbox       inbox
	flights     flights
	timekeeper  timekeeper
	start       atomic.Int64 // the mono.Time at which the scenario's clock reads zero

	coresInForce atomic.Int64 // as of the last reshape that has finished

	rigMu    sync.Mutex
	rigSaved func() error // waits for the batch of changes that is open, if any
	rig      rig.Setup

	mu       sync.Mutex
	faults   []history.Fault
	reshapes []history.Reshape
	failures []string

	telling sync.Mutex // see tellFailures
}

// Run makes the run and returns its report. An error says that it could not be made.
func Run(ctx context.Context, o Options) (report *check.Report, err error) {
	if len(o.Hosts) == 0 {
		o.Hosts = []Host{{Name: "localhost", Nodes: true, Phones: true}}
	}
	if o.HostIndex < 0 || o.HostIndex >= len(o.Hosts) {
		return nil, fmt.Errorf("host index %d is not from 0 to %d", o.HostIndex, len(o.Hosts)-1)
	}
	if err := checkSites(o.Hosts, o.Plan.Federation.Ground); err != nil {
		return nil, err
	}
	r := &run{Options: o, began: time.Now(), watched: map[int]bool{}, nodes: map[session.NodeID]*node{}, edges: map[session.NodeID]*node{}}
	fields := check.Fields(r.groupNames())
	if err := o.Plan.CheckExpect(func(field string) bool { return slices.Contains(fields, field) }); err != nil {
		return nil, err
	}
	release, err := r.claimOut(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, release()) }()
	ctx, r.abort = context.WithCancelCause(ctx)
	defer r.abort(nil)
	closeBoard, err := r.openBoard(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeBoard()) }()
	go r.watchOthers(ctx)

	report, err = r.phases(ctx)
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		r.tellOthers(ctx, err)
	}
	r.abort(err)
	return report, errors.Join(err, r.stopAll(), r.flights.remove())
}

func (r *run) phases(ctx context.Context) (*check.Report, error) {
	if err := r.setUp(ctx); err != nil {
		return nil, err
	}
	r.keepTime(ctx)
	if !r.rejoined {
		if err := r.warmUp(ctx); err != nil {
			return nil, err
		}
	}
	var from, to tally
	err := r.monitored(func() error {
		wallStart, err := r.startClock(ctx)
		if err == nil {
			from, to, err = r.play(ctx, wallStart)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	settled, finish, err := r.windDown(ctx)
	if err != nil {
		return nil, err
	}
	if err := r.compareDrops(ctx); err != nil {
		return nil, err
	}
	r.stay(ctx)
	return r.judge(ctx, r.describeRun(settled, finish, r.cost(from, to)))
}

// setUp lays out the federation, and starts this host's processes.
func (r *run) setUp(ctx context.Context) (err error) {
	if err := r.join(ctx); err != nil {
		return err
	}
	if err := r.clearOut(); err != nil {
		return err
	}
	if r.first() {
		r.topology, err = r.createFederation(ctx)
		if err == nil && r.shared() {
			err = r.handOut(ctx, r.topology)
		}
	} else if err = r.fetchFiles(ctx); err == nil {
		r.topology, err = federation.Load(r.wholePath())
	}
	if err != nil {
		return err
	}
	r.phones, err = decide(ctx, r, "crowd-hosts", func() (links.Phones, error) { return r.phones, nil })
	if err != nil {
		return err
	}
	r.addresses, err = decide(ctx, r, "addresses", func() ([]netip.Addr, error) { return r.addresses, nil })
	if err != nil {
		return err
	}
	r.api, err = client.Open(r.federationDir())
	if err != nil {
		return err
	}
	// A request outlasts any fault: its context ends it.
	r.api.Patience = r.Plan.RunFor + readyPatience
	r.processors, err = allowedProcessors()
	if err != nil {
		return err
	}
	r.takeShare()
	if err := errors.Join(r.prepareFiles(), r.listFlights()); err != nil {
		return err
	}
	if err := r.tryMachines(ctx); err != nil {
		return err
	}
	go r.keepGathering(ctx)
	if err := r.openInbox(ctx); err != nil {
		return err
	}
	if err := meet.Post(ctx, r.board, noteOf("started", r.HostIndex), true); err != nil {
		return err
	}
	if needed := r.Plan.Processors(len(r.nodes) + len(r.edges)/federation.MaxMembers + len(r.crowds)); !r.shared() && needed > len(r.processors) {
		r.say("THIS MACHINE IS TOO SMALL: the scenario needs about %d processors, and has %d, so calls may drop. "+
			"Play fewer phones with --set phones.%s.count=N, or share the run with --hosts", needed, len(r.processors), r.Plan.Groups[0].Name)
	}
	r.say("starting %d nodes, %d edges of two members, %d gateways and %d crowds for %d cores",
		len(r.nodes), len(r.edges)/federation.MaxMembers, len(r.gateways), len(r.crowds), r.Plan.Federation.Cores())
	start := func(n *node) error { return n.start(!r.rejoined) }
	if err := errors.Join(inParallel(r.crowds, r.startCrowd), r.eachNode(start), r.eachEdge(start), r.eachGateway(start)); err != nil {
		return err
	}
	if !r.first() && len(r.crowds) > 0 {
		go func() { r.abort(r.reportStanding(ctx)) }()
	}
	return nil
}

// takeShare works out which processes are this host's, and shares out its processors among them.
func (r *run) takeShare() {
	placed := r.place(r.topology)
	r.gateways = map[session.NodeID]*node{}
	var own []session.NodeID
	for id, host := range placed {
		if host != r.HostIndex {
			continue
		}
		own = append(own, id)
		n := &node{run: r, id: id, name: r.topology.NodeName(id)}
		if r.api.Topology().Node(id) == nil {
			n.unlisted, n.unborn = true, true
		}
		switch {
		case r.topology.Is(id.Core(), federation.Edge):
			r.edges[id] = n
		case !r.topology.Is(id.Core(), federation.Gateway):
			r.nodes[id] = n
		case r.gatewaysApart():
			r.gateways[id] = n
		}
	}
	r.shares = shareOut(r.topology, own, r.processors)
	for i := range r.Plan.Crowds {
		host := r.placeCrowd(i)
		r.hostOfCrowd = append(r.hostOfCrowd, host)
		if host == r.HostIndex {
			r.crowds = append(r.crowds, &crowdProcess{index: i})
		}
		if !slices.Contains(r.crowdHosts, host) {
			r.crowdHosts = append(r.crowdHosts, host)
		}
	}
	for _, step := range r.Plan.Steps {
		if step.Trigger != nil {
			for _, storm := range step.Trigger.Storms {
				r.watched[storm] = true
			}
		}
	}
}

// warmUp provisions the subscribers, attaches the phones and dials their calls.
func (r *run) warmUp(ctx context.Context) error {
	steps := []func() error{
		func() error { return r.awaitNodes(ctx) },
		func() error { return r.barrier(ctx, "ready") },
		func() error { return r.eachEdge(func(n *node) error { return n.awaitMirror(ctx) }) },
		r.showConsole,
		func() error {
			r.say("provisioning %d subscribers", r.Plan.Subscribers)
			return r.provision(ctx)
		},
		func() error { return r.barrier(ctx, "provisioned") },
		func() error {
			r.say("attaching the phones")
			r.timekeeper.Attaching = mono.Now()
			return r.tell(ctx, crowd.Command{Do: crowd.Attach})
		},
		func() error {
			return r.settle(ctx, "phones to attach", setUpPatience, func(s standing) int { return s.ToAttach - s.Attached })
		},
		r.keepOldDisks,
		func() error { return r.awaitNodes(ctx) },
		func() error { return r.barrier(ctx, "copied") },
		func() error {
			r.say("dialling")
			return r.tell(ctx, crowd.Command{Do: crowd.Dial})
		},
		func() error { return r.phase(ctx, "calls-to-come-up", func() error { return r.awaitCalls(ctx) }) },
	}
	for _, step := range steps {
		if err := cmp.Or(step(), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return nil
}

// awaitCalls waits until every call is heard both ways. An edge that is short of time refuses calls without telling their UEs,
// and lets a few in at a time. So with edges the run goes on after setUpPatience, and the calls that have not come up count as dropped.
func (r *run) awaitCalls(ctx context.Context) error {
	giveUpAt := time.Now().Add(setUpPatience)
	return r.awaitPhones(ctx, "calls to come up", setUpPatience, func(s standing) int {
		if len(r.Plan.Edges) > 0 && s.Dialled && s.CallsUp > 0 && time.Now().After(giveUpAt) {
			r.say("the clock starts with %d calls that have not come up", s.Calls-s.CallsUp)
			return 0
		}
		return unless(s.Dialled, s.Calls-s.CallsUp, r.Plan.Phones)
	})
}

// unless returns n if it is known yet, and otherwise the most that it could be.
func unless(known bool, n, most int) int {
	if known {
		return n
	}
	return most
}

// settle is the phase that lasts until nothing is left of something that the phones do.
func (r *run) settle(ctx context.Context, what string, patience time.Duration, left func(standing) int) error {
	return r.phase(ctx, strings.ReplaceAll(what, " ", "-"), func() error { return r.awaitPhones(ctx, what, patience, left) })
}

// startClock announces what the cores know from the start, and agrees on when that is.
func (r *run) startClock(ctx context.Context) (wallStart time.Time, err error) {
	wallStart, r.timekeeper.Announcing = time.Now().Add(2*startLead), mono.Now()
	start, err := decide(ctx, r, "start", func() (mono.Time, error) {
		limited, cancel := context.WithTimeout(ctx, readyPatience)
		defer cancel()
		if err := errors.Join(r.announce(limited, r.announcements()[0], wallStart), r.alignSky(wallStart)); err != nil {
			return 0, err
		}
		return mono.Now().Add(max(time.Until(wallStart), startLead)), nil
	})
	if err != nil {
		return wallStart, err
	}
	ahead, err := r.board.Ahead(ctx)
	if err != nil {
		return wallStart, err
	}
	r.start.Store(int64(start.Add(ahead)))
	r.say("the clock starts at %s UTC, and runs for %v", time.Now().Add(-r.clock()).UTC().Format("15:04:05.000"), r.Plan.RunFor)
	return wallStart, r.tell(ctx, crowd.Command{Do: crowd.Start, At: start.Add(ahead)})
}

// windDown waits for the healed federation to catch up, drains the usage and stops the phones.
// Phones and gateways report usage themselves, so they go last.
func (r *run) windDown(ctx context.Context) (settled, finish mono.Time, err error) {
	r.say("all is healed; waiting for the last handovers and records")
	if err := r.eachNode(func(n *node) error { return n.start(false) }); err != nil {
		return 0, 0, err
	}
	if err := r.awaitNodes(ctx); err != nil {
		r.fail(err)
	}
	err = r.phase(ctx, "settled", func() error {
		// Whoever is still waiting after this is for the checker to count.
		err := r.awaitPhones(ctx, "handovers and records to finish", settlePatience, func(s standing) int {
			return unless(s.Stopped, s.Moving+s.Unsaved, r.Plan.Phones)
		})
		if errors.Is(err, errStalled) {
			r.say("%v", err)
			return nil
		}
		return err
	})
	if err != nil {
		return 0, 0, err
	}
	settled = mono.Now()
	r.say("draining usage to billing")
	if err := r.drain(ctx); err != nil {
		return 0, 0, err
	}
	r.sample()
	if err := r.tell(ctx, crowd.Command{Do: crowd.Finish}); err != nil {
		return 0, 0, err
	}
	return settled, mono.Now(), r.awaitCrowds(ctx)
}

// stopAll kills whatever still runs.
func (r *run) stopAll() error {
	kill := func(n *node) error { return n.kill(scenario.Keep) }
	err := errors.Join(r.eachNode(kill), r.eachGateway(kill), r.dismantleEdges())
	for _, c := range r.crowds {
		if c.process != nil {
			c.kill()
		}
	}
	r.readers.Wait()
	if r.api != nil {
		r.api.Close()
	}
	return err
}

// fail notes something that makes the run's verdict a failure, and lets the run go on.
func (r *run) fail(err error) {
	r.say("FAILURE: %v", err)
	r.mu.Lock()
	defer r.mu.Unlock()
	first, _, _ := strings.Cut(err.Error(), " says:\n")
	r.failures = append(r.failures, first)
	if !r.first() {
		go r.tellFailures()
	}
}

// say prints a line of progress. A run is not given up because nobody is reading.
func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = fmt.Fprintf(r.Progress, "%6.1fs  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

// sayAt is say with the scenario's time.
func (r *run) sayAt(format string, args ...any) {
	r.say("at %5.1fs  %s", r.clock().Seconds(), fmt.Sprintf(format, args...))
}
