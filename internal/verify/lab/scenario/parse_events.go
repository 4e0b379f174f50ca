package scenario

import (
	"maps"
	"math"
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// defaultWindow is the window of a move that gives none: that of a setting satellite.
const defaultWindow = 10 * time.Second

func (r *reader) actions() map[string]func(*node) Action {
	actions := map[string]func(*node) Action{
		"move": r.move, "cut": r.cut, "degrade": r.degrade, "kill": r.kill, "skew": r.skew, "slow_disk": r.slowDisk,
		"pause":        func(n *node) Action { return Pause{r.pick(n, fields{})} },
		"full_disk":    func(n *node) Action { return FullDisk{r.pick(n, fields{})} },
		"fail_disk":    func(n *node) Action { return FailDisk{r.pick(n, fields{})} },
		"revoke":       func(n *node) Action { return Revoke{r.selection(n, fields{})} },
		"kill_gateway": func(n *node) Action { return r.endGateway(n, false) },
		"stop_gateway": func(n *node) Action { return r.endGateway(n, true) },
		"attach":       func(n *node) Action { return r.attach(n) },
		"detach":       func(n *node) Action { return Detach(r.attach(n)) },
		"replay":       r.replay, "credit": r.credit, "stall": r.stall, "lose": r.lose, "reshape": r.reshape, "replan": r.replan,
	}
	for _, kind := range history.EdgeFaults {
		actions[string(kind)] = func(n *node) Action { return r.edgeFault(n, kind) }
	}
	return actions
}

func (r *reader) event(n *node) {
	e := Event{For: Forever, Times: 1, line: n.line}
	n.name = "an event"
	known := fields{
		"at": into(&e.At, r.duration), "for": into(&e.For, r.duration),
		"every": into(&e.Every, r.atLeast(time.Millisecond)), "times": into(&e.Times, r.between(1, maxSteps)),
		"when": func(n *node) {
			e.Triggered = true
			r.read(n, fields{"moved": into(&e.Moved, r.share)}, "moved")
		},
	}
	actions := r.actions()
	for name, read := range actions {
		known[name] = func(n *node) {
			if e.Action != nil {
				r.fail(n, "an event has one action, and this has both %s and %s", e.Action.Name(), name)
			}
			e.Action = read(n)
		}
	}
	r.read(n, known)
	if e.Action == nil {
		r.fail(n, "an event needs an action: one of %q", slices.Sorted(maps.Keys(actions)))
		return
	}
	if e.Every > 0 && n.child("times") == nil {
		e.Times = math.MaxInt
	}
	if !isFault(e.Action) {
		e.For = 0
	}
	r.checkTiming(n, e)
	r.checkReshapeOrder(n, e)
	r.Events = append(r.Events, e)
}

// byPhones reports whether the crowds play an action, by their own clocks.
func byPhones(a Action) bool {
	switch a.(type) {
	case Move, Attach, Detach:
		return true
	}
	return false
}

func isFault(a Action) bool {
	switch a.(type) {
	case Revoke, Replan, Credit, Reshape:
		return false
	}
	return !byPhones(a)
}

func (r *reader) checkTiming(n *node, e Event) {
	switch {
	case e.Triggered == (n.child("at") != nil):
		r.fail(n, "an event needs either `at` or `when`")
	case e.At > r.RunFor:
		r.fail(n, "at: %v is after the end of the run, %v", e.At, r.RunFor)
	case e.Times > 1 && e.Every == 0:
		r.fail(n, "`times` needs `every`")
	case !isFault(e.Action) && n.child("for") != nil:
		r.fail(n, "only a fault takes `for`, and %s is none", e.Action.Name())
	case e.Triggered && byPhones(e.Action):
		r.fail(n, "%s takes `at`, not `when`", e.Action.Name())
	case e.Triggered && !slices.ContainsFunc(r.Events, func(e Event) bool { _, ok := e.Action.(Move); return ok }):
		r.fail(n, "`when: {moved: …}` needs a move earlier in the list")
	}
}

// selection reads an action that has `phones` and `share` beside its own fields.
func (r *reader) selection(n *node, own fields, required ...string) Selection {
	s := Selection{Group: AllGroups, Share: Whole}
	own["share"] = into(&s.Share, r.share)
	own["phones"] = func(n *node) {
		s.Group = r.groupNamed(r.text(n))
		if s.Group < 0 && n.text != "all" {
			r.fail(n, "phones: no group is named %q", n.text)
		}
	}
	r.read(n, own, required...)
	return s
}

// pick reads an action that has `core` and `node` beside its own fields.
func (r *reader) pick(n *node, own fields, required ...string) Nodes {
	nodes := Nodes{Which: Any}
	own["core"], own["node"] = into(&nodes.Cores, r.cores), into(&nodes.Which, r.which)
	r.read(n, own, append(required, "core")...)
	return nodes
}

func (r *reader) which(n *node) Which {
	which := oneOf(r, Leader, Follower, Any, All)(n)
	if which == Follower && r.Federation.Replicas == 1 {
		r.fail(n, "node: with one replica there is no follower")
	}
	return which
}

func (r *reader) move(n *node) Action {
	m := Move{Window: defaultWindow, Notice: Forever}
	if len(r.Federation.Added)+len(r.retired) > 0 {
		m.ring = r.inService(r.Federation.CoreIDs())
	}
	m.Selection = r.selection(n, fields{
		"from": into(&m.From, r.cores), "window": into(&m.Window, r.duration), "notice": into(&m.Notice, r.duration),
		"to": func(n *node) {
			m.Swaps = n.text == "partner"
			if n.text != "next" && !m.Swaps {
				m.To = r.weights(n)
			}
		},
	}, "from", "to")
	m.From = slices.DeleteFunc(m.From, func(from session.CoreID) bool { return len(r.Federation.targets(m, from)) == 0 })
	if len(m.From) == 0 {
		r.fail(n, "move: `to` names no core other than `from`")
	}
	return m
}

// ends reads an action that has `a`, `b` and `node` beside its own fields.
func (r *reader) ends(n *node, own fields) Between {
	l := Between{Which: All}
	own["a"], own["node"] = into(&l.A, r.side), into(&l.Which, r.which)
	own["b"] = func(n *node) {
		l.Phones, l.Gateways = n.text == "phones", n.text == "gateway"
		if !l.Phones && !l.Gateways {
			l.B = r.side(n)
		}
	}
	r.read(n, own, "a", "b")
	switch alone := len(l.A.Cores)+len(l.A.Sites) == 1; {
	case alone && slices.Equal(l.A.Cores, l.B.Cores) && slices.Equal(l.A.Sites, l.B.Sites):
		r.fail(n, "%s: `a` and `b` are the same, so no link joins them", n.name)
	case l.Which != All && len(l.A.Sites) > 0:
		r.fail(n, "%s: `node` picks from cores, and `a` names a site", n.name)
	}
	return l
}

func (r *reader) cut(n *node) Action {
	var c Cut
	c.Between = r.ends(n, fields{"one_way": func(n *node) {
		way := oneOf(r, "true", "false", "reverse")(n)
		c.OneWay, c.Reverse = way == "true", way == "reverse"
	}})
	return c
}

func (r *reader) degrade(n *node) Action {
	var d Degrade
	d.Between = r.ends(n, fields{
		"delay": into(&d.Delay, r.duration), "loss": into(&d.Loss, r.share), "rate": into(&d.RateBitsPerS, r.rate), "reorder": into(&d.Reorder, r.share),
	})
	if n.child("delay") == nil && n.child("loss") == nil && n.child("rate") == nil && n.child("reorder") == nil {
		r.fail(n, "degrade needs `delay`, `loss`, `rate` or `reorder`")
	}
	return d
}

func (r *reader) stall(n *node) Action {
	s := Stall{Links: Whole}
	own := fields{"links": into(&s.Links, r.share)}
	if core := n.child("core"); core == nil || core.text != "phones" {
		s.Nodes = r.pick(n, own)
		return s
	}
	own["core"] = func(*node) { s.Crowd = true }
	own["node"] = into(&s.Which, oneOf(r, Any, All))
	r.read(n, own)
	return s
}

func (r *reader) lose(n *node) Action {
	l := Lose{Disk: PowerLoss}
	r.read(n, fields{"site": into(&l.Sites, r.sites), "disk": into(&l.Disk, oneOf(r, PowerLoss, Empty))}, "site")
	return l
}

func (r *reader) kill(n *node) Action {
	k := Kill{Disk: Keep}
	k.Nodes = r.pick(n, fields{"disk": into(&k.Disk, oneOf(r, Keep, PowerLoss, Empty, Old))})
	return k
}

func (r *reader) endGateway(n *node, clean bool) Action {
	e := EndGateway{Clean: clean}
	if r.Federation.Gateways < 2 {
		r.fail(n, "%s needs `federation: {gateways: 2}` or more", e.Name())
	}
	r.read(n, fields{"node": into(&e.Replica, r.between(0, r.Federation.Gateways-1))})
	return e
}

func (r *reader) replan(n *node) Action {
	var p Replan
	p.Selection = r.selection(n, fields{"rate": into(&p.RateBitsPerS, r.rate)})
	return p
}

func (r *reader) skew(n *node) Action {
	var s Skew
	s.Nodes = r.pick(n, fields{"by": into(&s.By, r.offset)}, "by")
	return s
}

func (r *reader) slowDisk(n *node) Action {
	var s SlowDisk
	s.Nodes = r.pick(n, fields{"delay": into(&s.Delay, r.duration)}, "delay")
	return s
}

func (r *reader) replay(n *node) Action {
	var replay Replay
	r.read(n, fields{"core": into(&replay.Cores, r.cores)}, "core")
	return replay
}

func (r *reader) credit(n *node) Action {
	var c Credit
	c.Selection = r.selection(n, fields{"bytes": into(&c.Bytes, r.bytes)}, "bytes")
	for i, g := range r.Groups {
		if c.includes(i) && g.Prepaid > 0 {
			return c
		}
	}
	r.fail(n, "credit: none of these phones is prepaid")
	return c
}

func (r *reader) attach(n *node) Attach {
	var a Attach
	a.Selection = r.selection(n, fields{"over": into(&a.Over, r.duration), "core": into(&a.Cores, r.cores)})
	return a
}
