package sim

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cockroachdb/datadriven"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// This file carries out the statements of a transcript.

// cast names the cores: those of the usual layout, and a third plane.
var cast = []string{"home", "anchor", "S", "T", "U"}

var causeNames = map[string]session.Cause{
	"home-unreachable": session.CauseHomeUnreachable, "lease-ended": session.CauseLeaseExpired,
	"target-not-ready": session.CauseTargetNotReady, "awaiting-owner": session.CauseAwaitingOwner,
}

// story is a scene that a transcript scripts.
type story struct {
	scene
	names   map[*subscriber]string
	repairs []func()
	losing  map[string]bool // by channel and kind
	call    *talk

	tellsWaysBack bool
	hidden        map[session.Ref]bool // the ways back that it does not tell of

	lines  []string        // of this block
	said   []string        // in all blocks, with single spaces
	causes []session.Cause // those that this block is about
}

func newStory(w *world) *story {
	st := &story{scene: scene{w}, names: map[*subscriber]string{}, losing: map[string]bool{}, hidden: map[session.Ref]bool{}, call: &talk{}}
	w.onlooker, w.intercept = st, st.message
	return st
}

// tell plays one block.
func (st *story) tell(d *datadriven.TestData) {
	if st.topology == nil {
		l := usual()
		l.cores, l.lease = append(l.cores, coreOf(federation.Plane, 1, 3)), 10*second
		st.build(l)
		st.recordLimit = 1 << 20
	}
	st.require(d.Cmd == "do" || d.Cmd == "show", "a block starts with do or show")
	st.causes = nil
	for name, cause := range causeNames {
		if strings.Contains(d.Input, name) {
			st.causes = append(st.causes, cause)
		}
	}
	for line := range strings.Lines(d.Input) {
		statement, _, _ := strings.Cut(line, "#")
		words := strings.Fields(statement)
		if len(words) > 0 {
			st.perform(words[0], words[1:])
		}
	}
}

func (st *story) end() {
	st.call.over = true
	st.heal()
	for _, sub := range st.subscribers {
		if sub.deleted {
			st.provision(sub)
		}
	}
	st.settle()
}

func (st *story) heal() {
	for _, repair := range st.repairs {
		repair()
	}
	st.repairs = nil
	clear(st.losing)
}

func (st *story) perform(verb string, args []string) {
	switch verb {
	case "run":
		st.run(st.duration(args[0]))
	case "expect":
		st.require(st.holds(args), "expected: %s", strings.Join(args, " "))
	case "within":
		for end := st.now + st.duration(args[0]); !st.holds(args[1:]); st.run(ms / 10) {
			st.require(st.now < end, "not within %s", strings.Join(args, " "))
		}
	case "heal":
		st.heal()
	case "undo": // heals the last fault only
		st.repairs[len(st.repairs)-1]()
		st.repairs = st.repairs[:len(st.repairs)-1]
	case "tell-ways-back":
		st.tellsWaysBack = true
	case "replay":
		st.replay()
	case "hangup":
		st.hush(st.call)
	case "lose", "keep":
		st.losing[strings.Join(args, " ")] = verb == "lose"
	case "cut", "isolate", "kill", "pause", "stall-log", "mute", "slow", "fade":
		st.repairs = append(st.repairs, st.strike(verb, args)...)
	default:
		st.act(verb, st.subscriber(args[0]), args[1:])
	}
}

// act does what a subscriber does, or has done to it.
func (st *story) act(verb string, sub *subscriber, args []string) {
	switch verb {
	case "attach":
		st.setCover(sub, cover{st.core(args[0]), never})
		sub.handset.attach()
	case "restart": // it has no memory of its session
		sub.handset.switchOff()
		st.setCover(sub, cover{st.core(args[0]), never})
		st.switchOn(sub).attach()
	case "submit":
		sub.handset.submit()
	case "detach":
		sub.handset.detach()
	case "provision": // naming it has done that
	case "call":
		st.packets, st.call = nil, st.converse(sub, st.party(args[0]), voiceFlow)
	case "browse": // unlike a call, such a phone hears no beacons, and asks any core
		st.packets, st.call = nil, st.converse(sub, st.party(args[0]), dataFlow)
	case "foresee":
		st.announce(sub.cover[0].core, st.core(args[0]), sub.cell, st.duration(args[1]), 2*second)
	case "move":
		st.move(sub, st.duration(args[0]), st.cores(args[1:])...)
	case "cover":
		var covers []cover
		for _, core := range st.cores(args) {
			covers = append(covers, cover{core, never})
		}
		st.setCover(sub, covers...)
	case "change":
		st.edit(sub, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
	case "delete":
		st.edit(sub, admin.Change{Action: admin.Delete})
	default:
		st.require(false, "%q is no statement", verb)
	}
}

// strike starts a fault, and returns what heals it.
func (st *story) strike(verb string, args []string) (repairs []func()) {
	switch verb {
	case "fade":
		return append(repairs, st.subscriber(args[0]).handset.fade())
	case "cut":
		return append(repairs, st.sever(st.nodesNamed(args[0]), st.nodesNamed(args[1])))
	case "isolate":
		core := st.nodesNamed(args[0])[0].id.Core()
		return append(repairs, st.afflict(st.linksBeyond(st.nodesNamed(args[0]), core), trouble{cuts: 1}))
	}
	for _, n := range st.nodesNamed(args[0]) {
		switch verb {
		case "kill":
			n.kill(diskPowerCut)
			repairs = append(repairs, n.start)
		case "pause":
			repairs = append(repairs, n.life.stall(1, 1))
		case "stall-log":
			repairs = append(repairs, n.life.stall(0, 1))
		case "mute":
			repairs = append(repairs, n.losePhones(1))
		case "slow":
			repairs = append(repairs, st.afflict([]*link{&n.toPhones}, trouble{delay: st.duration(args[1])}))
		}
	}
	return repairs
}

// holds judges a condition.
func (st *story) holds(words []string) bool {
	verb, args := words[0], words[1:]
	switch verb {
	case "not":
		return !st.holds(args)
	case "seen":
		return slices.ContainsFunc(st.said, func(line string) bool { return strings.HasPrefix(line, strings.Join(args, " ")) })
	case "holds":
		return !slices.ContainsFunc(st.nodesNamed(args[0]), func(n *node) bool { return holding(n.status()) != args[1] })
	case "addresses":
		return strconv.Itoa(st.leaderOf(ground.Shard(0)).status().AddressesHeld) == args[0]
	case "leased":
		return slices.ContainsFunc(st.nodesNamed(args[0]), func(n *node) bool {
			return slices.ContainsFunc(n.status().Leases, func(l admin.Lease) bool { return l.Home.Core() == ground && l.Left > 0 })
		})
	}
	sub := st.subscriber(args[0])
	h := sub.handset
	switch verb {
	case "served":
		return h.served && h.stamp.Node.Core() == st.core(args[1]) && (len(args) == 2 || strconv.Itoa(int(h.stamp.Epoch)) == args[3])
	case "refused":
		return slices.ContainsFunc(h.events, func(e phone.Event) bool { return e.Kind == phone.Refused && e.Cause == causeNames[args[1]] })
	case "left":
		return h.count(phone.Left) > 0
	case "rejected-stale":
		return h.count(phone.Stale) > 0
	case "reaches":
		since, other := st.now, st.party(args[1])
		st.send(sub, other, voiceFlow)
		st.run(150 * ms)
		return st.heardBytes(sub, other, since) > 0
	case "silence":
		st.requireNoSilence(sub, st.party(args[1]), st.duration(args[3]))
		return true
	case "no-loss":
		st.requireEachPacketOnce()
		return true
	}
	st.require(false, "%q is no condition", verb)
	return false
}

// holding says in a word what a node holds.
func holding(st admin.NodeStatus) string {
	switch {
	case st.Serving > 0:
		return "serving"
	case st.Staged > 0:
		return "staged"
	case st.Released > 0:
		return "given-up"
	}
	return "nothing"
}

// subscriber returns the one of that name, which is provisioned when it is first named.
func (st *story) subscriber(name string) *subscriber {
	for sub, known := range st.names {
		if known == name {
			return sub
		}
	}
	sub := st.provisioned(planeA)
	st.names[sub] = name
	ask(st.world, sub.home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: sub.sim.IMSI, KeepKeys: true, Anchor: otherGround}}})
	return sub
}

func (st *story) party(name string) *subscriber {
	if name == "outside" {
		return nil
	}
	return st.subscriber(name)
}

func (st *story) core(name string) session.CoreID {
	st.require(slices.Contains(cast, name), "%q is no core", name)
	return session.CoreID(slices.Index(cast, name) + 1)
}

func (st *story) cores(names []string) (cores []session.CoreID) {
	for _, name := range names {
		cores = append(cores, st.core(name))
	}
	return cores
}

// nodesNamed reads CORE, CORE/leader, CORE/follower, or CORE/SUBSCRIBER for the replica that its packets prefer.
func (st *story) nodesNamed(name string) []*node {
	core, which, one := strings.Cut(name, "/")
	nodes := st.nodesOfCore(st.core(core))
	switch {
	case !one:
		return nodes
	case which == "leader":
		return []*node{nodes[nodes[0].status().Leader]}
	case which == "follower":
		return []*node{nodes[(nodes[0].status().Leader+1)%len(nodes)]}
	}
	return []*node{st.onPath(nodes[0].id.Shard(), st.subscriber(which))}
}

func (st *story) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	st.require(err == nil, "%v", err)
	return d
}
