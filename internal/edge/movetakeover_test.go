package edge_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// moveKind is one kind of handover from a1.
type moveKind struct {
	name             string
	to               func(*rig) *cell
	xn               bool
	forwards, direct bool // and N3 to the source is so slow that it has packets to forward
	balance          uint64
	lingers          time.Duration // the UE, after its command
}

var moveKinds = []moveKind{
	{name: "between edges", to: otherEdge, balance: 1 << 30},
	{name: "forwarding through both", to: otherEdge, forwards: true, balance: 1 << 20},
	{name: "forwarding directly", to: otherEdge, forwards: true, direct: true},
	{name: "conditional", to: otherEdge, forwards: true, balance: 1 << 20, lingers: 45 * ms},
	{name: "within an edge", to: sameEdge, forwards: true, balance: 1 << 20},
	{name: "over Xn", to: sameEdge, xn: true, balance: 1 << 20},
}

// outage is how long edges are dead. With lossy their last turn is committed, but leaves the process only on N2.
type outage struct {
	source, target bool
	lasts          time.Duration
	lossy          bool
}

func outages(betweenEdges bool) []outage {
	all := []outage{{true, false, 0, false}, {true, false, 120 * ms, true}}
	if betweenEdges {
		all = append(all, outage{false, true, 0, false}, outage{false, true, 120 * ms, true}, outage{true, true, 60 * ms, true})
	}
	return all
}

// strike kills the edges of an outage once they have taken so many turns. It calls killed just before, and returns how to disarm it.
func (r *rig) strike(o outage, fatalTurn int, killed func()) (disarm func()) {
	var victims []*site
	if o.source {
		victims = append(victims, r.a)
	}
	if o.target {
		victims = append(victims, r.b)
	}
	set := func(lossy bool, afterTurn func()) {
		for _, s := range victims {
			s.dying, s.lossy, s.afterTurn = lossy, lossy, afterTurn
		}
	}
	turns := 0
	var count func()
	count = func() {
		if turns++; turns <= fatalTurn {
			set(o.lossy && turns == fatalTurn, count)
			return
		}
		killed()
		for _, s := range victims {
			s.kill()
			s.afterTurn = nil
			r.After(o.lasts, func() { s.resume() })
		}
	}
	count()
	return func() {
		if turns <= fatalTurn {
			for _, s := range victims {
				for _, q := range s.outbox {
					s.dying = false
					output{s}.N3(q.to, q.datagram)
				}
				s.outbox = nil
			}
			set(false, nil)
		}
	}
}

// Bugs 507 and 2074. The kill comes at every turn of each kind of handover. The UE has a download beside its call.
func TestACallOutlivesAKillOfEitherEdgeInMidHandover(t *testing.T) {
	for _, kind := range moveKinds {
		for _, o := range outages(!slices.Contains([]string{"within an edge", "over Xn"}, kind.name)) {
			t.Run(fmt.Sprintf("%s, %+v", kind.name, o), func(t *testing.T) {
				t.Parallel()
				r := newRig(t, federation.Access{}, nil)
				for _, c := range []*cell{r.a1, kind.to(r)} {
					c.Forwards, c.Direct = kind.forwards, kind.direct
				}
				turn := 1
				for r.moveThroughAnOutage(kind, o, turn) {
					turn++
				}
				r.require(turn > 5, "it takes only %d turns", turn)
				r.requireNoUnheardByteBilled(kind.forwards && o.source && o.lasts > 0, kind.balance)
				r.requireNoLeak()
			})
		}
	}
}

// moveThroughAnOutage hands a new UE over, and reports whether that took so many turns.
func (r *rig) moveThroughAnOutage(kind moveKind, o outage, fatalTurn int) (struck bool) {
	p, to := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: kind.balance != 0, BalanceBytes: kind.balance})[0], r.a1), kind.to(r)
	if kind.lingers > 0 {
		p.Lingers = func() time.Duration { return kind.lingers }
	}
	hangUp, downloads := r.call(p), true
	var download func()
	download = func() {
		if downloads {
			r.sendDown(p, p.Address, false)
			r.After(10*ms, download)
		}
	}
	r.After(3*ms, download)
	r.wait(100 * ms)

	limit := o.lasts + 100*ms
	if kind.forwards {
		r.a1.wakesAt, limit = r.Now().Add(40*ms), limit+40*ms
	}
	commands := r.a1.Heard["HandoverCommand"]
	disarm := r.strike(o, fatalTurn, func() {
		if struck = true; r.a1.Heard["HandoverCommand"] > commands { // the rest needs nothing of the home
			edges, ground := []netip.AddrPort{r.Topology.MeshAddress(r.a.id), r.Topology.MeshAddress(r.b.id)}, r.Topology.MeshAddress(home.Node(0))
			r.Drop = func(from, to netip.AddrPort) bool { return from == ground && slices.Contains(edges, to) }
		}
	})
	r.Await(second, fmt.Sprint("the source lets the UE go, with a takeover after turn ", fatalTurn), func() bool {
		switch {
		case p.Cell() != r.a1.GNB:
		case kind.xn:
			r.a1.HandOverXn(p.UE, to.GNB)
		default:
			r.a1.HandOver(p.UE, to.GNB, nr.Completes) // again, if it has failed
		}
		return p.Handovers == 1 && (r.a1.Connections() == 0 || kind.direct && r.b.Edge != nil && r.b.Status().Sessions == 1)
	})
	disarm()
	r.wait(o.lasts + 120*ms)

	up, down := r.longestGap(p.up), r.longestGap(p.down)
	r.require(max(up, down) <= limit, "after turn %d the call is silent for %v up and %v down", fatalTurn, up, down)
	r.require(p.Serving() && p.Cell() == to.GNB && p.HasVoiceFlow, "after turn %d the UE is %v", fatalTurn, p)
	r.require(r.a.count(edge.BadMessages)+r.b.count(edge.BadMessages) == 0, "after turn %d a message is refused", fatalTurn)
	hangUp()
	downloads, r.Drop = false, nil
	r.wait(40 * ms)
	r.requireUnbroken(p)
	for _, d := range []direction{p.up, p.down} {
		slices.SortFunc(d.heard, func(a, b arrival) int { return a.number - b.number })
		r.require(len(slices.CompactFunc(slices.Clone(d.heard), func(a, b arrival) bool { return a.number == b.number })) == len(d.heard), "after turn %d a packet came twice", fatalTurn)
	}
	r.sleep(p) // NAS has come along too
	r.ping(p)
	p.Deregister(false)
	r.Await(second, "the gNBs have let it go", func() bool { return r.a1.Connections()+to.Connections() == 0 })
	return struck
}

// requireNoUnheardByteBilled demands that each bill is exactly what its UE has heard. A source that may have missed forwarded packets
// bills none that were unproven then.
func (r *rig) requireNoUnheardByteBilled(mayHaveMissed bool, balance uint64) {
	const unproven = 10 * 88 // at the source's gNB at the command: 40 ms of slow N3, and a round
	billed := r.finalBills()
	for i, p := range r.phones {
		up, down, heard := billed[p.IMSI][0], billed[p.IMSI][1], uint64(len(p.down.heard))*88
		r.require(up == p.up.bytes && (down == heard || mayHaveMissed && down < heard && down+unproven >= heard),
			"after turn %d the UE is billed %v, for %d up and %d down", i+1, billed[p.IMSI], p.up.bytes, heard)
		left := r.atHome(p).BalanceBytes
		r.require(balance == 0 || left == int64(balance-up-down), "after turn %d the UE has %d bytes left, and is billed %v", i+1, left, billed[p.IMSI])
	}
}

// A packet for the UE then finds it under the target's gNB.
func TestAnIdleMoveOutlivesATakeoverAtEveryTurn(t *testing.T) {
	for _, o := range outages(true) {
		t.Run(fmt.Sprintf("%+v", o), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, federation.Access{}, nil)
			for turn, struck := 1, true; struck; turn++ {
				p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
				r.ping(p)
				r.sleep(p)
				r.wait(30 * ms)
				p.Camp(r.b1.GNB)
				struck = false
				disarm := r.strike(o, turn, func() { struck = true })
				r.Await(o.lasts+300*ms, fmt.Sprint("it has moved, with a takeover after turn ", turn), func() bool {
					if r.a.Edge == nil || r.b.Edge == nil {
						return false
					}
					r.a.do(func() { r.a.MoveIdle(r.Now(), r.b.id) }) // as the plan would
					return r.a.Status().Registered == 0 && r.b.Status().Registered == 1
				})
				disarm()
				r.require(struck || turn > 5, "it takes only %d turns", turn)
				r.wait(o.lasts + 50*ms)
				r.reach(p, 200*ms)
				r.require(r.b.count(edge.Fetches)+r.b.count(edge.Rescues) == 0, "after turn %d it has to be fetched", turn)
				r.requireUnbroken(p)
				p.Deregister(false)
				r.wait(50 * ms)
			}
			r.requireExactBills()
			r.requireNoLeak()
		})
	}
}

// Bug 2231. The link between the edges takes long to come back.
func TestATargetsSuccessorWaitsForTheLastStateToBeSentAgain(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.call(p)
	r.wait(100 * ms)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.Await(second, "the target is ready", func() bool { return r.b1.Heard["HandoverRequest"] == 1 })
	r.wait(10 * ms)
	target := r.Topology.MeshAddress(r.b.id)
	r.Drop = func(from, to netip.AddrPort) bool { return to == target }
	r.Await(second, "the UE is told to go", func() bool { return r.a1.Heard["HandoverCommand"] == 1 })
	r.b.takeOver(60 * ms)
	r.Drop = func(from, to netip.AddrPort) bool {
		return to == target && from != r.Topology.MeshAddress(federationtest.Other)
	}
	r.wait(110 * ms)
	r.Drop = nil
	r.wait(second)
	counters := map[string]uint64{}
	r.b.Counters(counters)
	r.require(counters["proxy_handovers_in"] == 1 && counters["edge_last_states_missed"] == 0, "the successor counts %v", counters)
}

// Bug 2232.
func TestALastStateThatIsSentAgainOvertakesTheBacklog(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.served(r.a1)
	r.call(p)
	var others []*nr.UE
	for range 150 {
		others = append(others, r.served(r.a1).UE)
	}
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	r.Await(second, "the target is asked", func() bool { return r.b1.Heard["HandoverRequest"] == 1 })
	source, target := r.Topology.MeshAddress(r.a.id), r.Topology.MeshAddress(r.b.id)
	r.Drop = func(from, to netip.AddrPort) bool { return to == target && from == source }
	for _, u := range others {
		r.a1.HandOver(u, r.b1.GNB, nr.Completes)
	}
	r.Await(second, "the UE is told to go", func() bool { return r.a1.Heard["HandoverCommand"] == 1 })
	r.b.kill()
	r.wait(120 * ms)
	r.Drop = nil
	r.b.resume()
	counters := map[string]uint64{}
	r.Await(second, "the UE has come", func() bool {
		r.b.Counters(counters)
		return counters["proxy_handovers_in"] > 0
	})
	asked := r.b1.Heard["HandoverRequest"]
	r.require(counters["edge_last_states_missed"] == 0 && asked < len(others)/4, "it has come after %d requests, and the successor counts %v", asked, counters)
}
