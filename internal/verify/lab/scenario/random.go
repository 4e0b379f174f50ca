package scenario

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
)

// Random draws moves and faults from the seed, round after round.
//
// It stays within what the promises assume. A core has one node fault in a
// round at most, healed before the round's last quarter, and after a disk has
// been wiped or rolled back the core is left alone for the next round too.
type Random struct {
	Every   time.Duration // the length of a round
	Faults  int           // in each round
	Actions []string      // the names of those to draw from
	line    int
}

// The worst that a Random does to a link.
const (
	longestDelay = 800 * time.Millisecond
	heaviestLoss = Whole * 2 / 5
	longestStall = 1500 * time.Millisecond
	longestFade  = 3 * time.Second // of all a core's radio links
)

var randomActions = []string{
	"cut", "degrade", "kill", "pause", "skew", "slow_disk", "full_disk", "fail_disk", "replay", "revoke", "replan", "credit", "detach", "stall", "lose",
	"kill_gateway", "stop_gateway",
}

func (r *reader) random(n *node) {
	o := &Random{Every: 10 * time.Second, Faults: 3, Actions: randomActions, line: n.line}
	r.read(n, fields{
		"every": into(&o.Every, r.atLeast(4*time.Second)), "faults": into(&o.Faults, r.between(0, 100)),
		"actions": func(n *node) {
			o.Actions = nil
			for _, item := range r.list(n) {
				o.Actions = append(o.Actions, oneOf(r, randomActions...)(item))
			}
		},
	})
	lacksGateways := func(name string) bool { return strings.HasSuffix(name, "_gateway") && r.Federation.Gateways < 2 }
	if n.child("actions") == nil {
		o.Actions = slices.DeleteFunc(slices.Clone(o.Actions), func(name string) bool { return name == "lose" && !r.Federation.Spreads() || lacksGateways(name) })
	}
	switch {
	case slices.ContainsFunc(o.Actions, lacksGateways):
		r.fail(n, "random: `kill_gateway` and `stop_gateway` need `federation: {gateways: 2}` or more")
	case slices.Contains(o.Actions, "lose") && !r.Federation.Spreads():
		r.fail(n, "random: `lose` needs ground cores that are spread over three sites or more")
	case r.Federation.Cores() < 2 || r.Federation.Replicas < 3:
		r.fail(n, "random needs at least two cores and three replicas")
	case len(o.Actions) == 0:
		r.fail(n, "random: `actions` is empty")
	case r.RunFor < o.Every || int(r.RunFor/o.Every)*(o.Faults+1) > maxSteps:
		r.fail(n, "random: run_for must hold at least one round of %v, and at most %d events", o.Every, maxSteps)
	}
	r.Random = o
}

// chaos draws the events of a Random.
type chaos struct {
	*Scenario
	*rand.Rand
	events []Event
	rested map[session.CoreID]time.Duration // when a core may have its next node fault
}

func (c *compiler) randomEvents() []Event {
	x := chaos{Scenario: c.Scenario, Rand: rand.New(rand.NewPCG(c.Seed, drawFaults)), rested: map[session.CoreID]time.Duration{}}
	every := c.Random.Every
	for start := time.Duration(0); start+every <= c.RunFor; start += every {
		x.add(start, 0, x.move())
		for range c.Random.Faults {
			// Phones leave in the first half of a window, so that is when faults strike.
			at := start + x.upTo(every/2)
			x.fault(choose(x, c.Random.Actions...), at, every/20+x.upTo(start+every*7/10-at), start+every)
		}
	}
	return x.events
}

func choose[T any](x chaos, choices ...T) T { return choices[x.IntN(len(choices))] }

func (x *chaos) upTo(d time.Duration) time.Duration {
	return time.Duration(x.Int64N(int64(d))).Truncate(time.Millisecond)
}

func (x *chaos) add(at, lasts time.Duration, a Action) {
	x.events = append(x.events, Event{At: at, For: lasts, Times: 1, Action: a, line: x.Random.line})
}

// two returns two different cores.
func (x *chaos) two() (a, b session.CoreID) {
	n := x.Federation.Cores()
	first := x.IntN(n)
	return session.CoreID(first + 1), session.CoreID((first+1+x.IntN(n-1))%n + 1)
}

// move fills its round, so that the next follows without a pause.
func (x *chaos) move() Move {
	every, fed := x.Random.Every, x.Federation
	m := Move{Selection: Selection{Group: AllGroups, Share: Whole}, From: coreRange(1, fed.Cores()), Window: every, Notice: choose(*x, 0, every/4, every, 2*every)}
	if x.IntN(2) == 0 {
		a, b := x.two()
		m.To, m.Share = []Weight{{a, 1 + x.IntN(4)}, {b, 1}}, choose(*x, Whole/4, Whole/2, Whole)
	}
	m.From = slices.DeleteFunc(m.From, func(from session.CoreID) bool { return len(fed.targets(m, from)) == 0 })
	return m
}

func (x *chaos) fault(name string, at, lasts, roundEnd time.Duration) {
	a, _ := x.two()
	one, some := []session.CoreID{a}, Selection{Group: AllGroups, Share: Whole / 50}
	switch name {
	case "cut":
		way := x.IntN(4)
		cut := Cut{Between: x.links(), OneWay: way == 0, Reverse: way == 1}
		if cut.Phones && cut.Which == All {
			lasts = min(lasts, x.upTo(longestFade))
		}
		x.add(at, lasts, cut)
	case "degrade":
		x.add(at, lasts, x.degrade())
	case "stall":
		stall := Stall{Nodes: Nodes{one, Any}, Links: choose(*x, Whole/8, Whole*2/5, Whole)}
		if x.IntN(4) == 0 {
			stall.Cores, stall.Crowd = nil, true
		}
		x.add(at, min(lasts, x.upTo(longestStall)), stall)
	case "lose":
		x.lose(at, lasts, roundEnd)
	case "kill_gateway", "stop_gateway":
		x.add(at, lasts, EndGateway{x.IntN(x.Federation.Gateways), name == "stop_gateway"})
	case "replay":
		x.add(at, 0, Replay{one})
	case "revoke":
		// A bar is for good, so a whole run bars about a tenth of the phones at most.
		some.Share = min(some.Share, Whole/10*Share(len(x.Random.Actions))/Share(int(x.RunFor/x.Random.Every)*x.Random.Faults))
		x.add(at, 0, Revoke{some})
	case "replan":
		x.add(at, 0, Replan{some, 16_000})
	case "credit":
		x.add(at, 0, Credit{some, choose[uint64](*x, 0, 20_000, AmpleBalance)})
	case "detach":
		x.add(at, 0, Detach{Selection: some})
		x.add(at+lasts, 0, Attach{Selection: some})
	default:
		if x.rested[a] <= at {
			x.rested[a] = roundEnd
			x.add(at, lasts, x.nodeFault(name, Nodes{one, choose(*x, Leader, Leader, Follower, Any)}))
		}
	}
}

// links draws the links of a core, of one of its nodes, or of a site.
func (x *chaos) links() Between {
	fed := x.Federation
	a, b := x.two()
	l := Between{A: Side{Cores: []session.CoreID{a}}, Which: choose(*x, All, All, All, Leader, Any)}
	if l.Which == All && fed.Spreads() && x.IntN(4) == 0 {
		l.A = Side{Sites: []int{1 + x.IntN(fed.Ground)}}
	}
	switch far := x.IntN(8); {
	case far < 2:
		l.Phones = true
	case far == 2 && fed.IsGround(a):
		l.Gateways = true
	default:
		l.B.Cores = choose(*x, []session.CoreID{b}, append(coreRange(1, fed.Ground), b), coreRange(1, fed.Cores()))
	}
	return l
}

// degrade draws links that are a little worse, very slow or very lossy.
func (x *chaos) degrade() Degrade {
	const ms = time.Millisecond
	d := Degrade{
		Between: x.links(),
		Delay:   x.upTo(choose(*x, 60*ms, 60*ms, longestDelay)),
		Loss:    Share(x.Int64N(int64(choose(*x, Whole/25, Whole/25, heaviestLoss)))),
	}
	if d.Delay%(3*ms) == 0 { // a third of them
		d.Reorder = Whole / 20
	}
	if !d.Phones {
		d.RateBitsPerS = choose[uint64](*x, 0, 0, 50e6)
	}
	return d
}

// lose is a node fault in every ground core, so all must have rested.
func (x *chaos) lose(at, lasts, roundEnd time.Duration) {
	grounds := coreRange(1, x.Federation.Ground)
	if slices.ContainsFunc(grounds, func(c session.CoreID) bool { return x.rested[c] > at }) {
		return
	}
	lose := Lose{Sites: []int{1 + x.IntN(len(grounds))}, Disk: PowerLoss}
	mostAtOneSite := ceilDiv(x.Federation.Replicas, len(grounds))
	if 2*mostAtOneSite < x.Federation.Replicas && x.IntN(2) == 0 {
		lose.Disk, roundEnd = Empty, roundEnd+x.Random.Every
	}
	for _, c := range grounds {
		x.rested[c] = roundEnd
	}
	x.add(at, lasts, lose)
}

func (x *chaos) nodeFault(name string, nodes Nodes) Action {
	switch name {
	case "pause":
		return Pause{nodes}
	case "skew":
		return Skew{nodes, x.upTo(2*time.Hour) - time.Hour}
	case "slow_disk":
		return SlowDisk{nodes, x.upTo(500 * time.Millisecond)}
	case "full_disk":
		return FullDisk{nodes}
	case "fail_disk":
		return FailDisk{nodes}
	}
	kill := Kill{nodes, choose(*x, Keep, PowerLoss, Empty, Old)}
	if kill.Disk == Empty || kill.Disk == Old {
		x.rested[nodes.Cores[0]] += x.Random.Every
	} else if x.IntN(5) == 0 {
		kill.Which = All
	}
	return kill
}
