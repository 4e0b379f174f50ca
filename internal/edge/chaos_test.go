package edge_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

var chaosSeeds = flag.Uint64("seeds", 12, "how many seeds each test of chaos plays")

func underChaos(t *testing.T, script func(r *rig, random *rand.Rand)) {
	for seed := range *chaosSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRig(t, federation.Access{}, nil)
			script(r, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

// act has a UE or its gNB do one of the things that the standard lets them, whatever they are in the middle of.
func (r *rig) act(random *rand.Rand, p *phone, cells []*cell) {
	from, to := p.Cell(), cells[random.IntN(len(cells))]
	sameEdge := slices.ContainsFunc(cells, func(c *cell) bool { return c.GNB == from && c.site == to.site })
	switch random.IntN(14) {
	case 0, 1, 2:
		if from != to.GNB {
			from.HandOver(p.UE, to.GNB, []nr.Ending{nr.Completes, nr.Completes, nr.Completes, nr.Cancels, nr.Vanishes}[random.IntN(5)])
		}
	case 3:
		if from != to.GNB && sameEdge {
			from.HandOverXn(p.UE, to.GNB)
		}
	case 4:
		from.Cancel(p.UE)
	case 5:
		from.Release(p.UE)
	case 6:
		if p.Registered() {
			p.Update(random.IntN(2) == 0)
		}
	case 7:
		p.Camp([]*nr.GNB{from, from, to.GNB}[random.IntN(3)])
	case 8:
		if random.IntN(20) == 0 {
			to.Reset()
		}
	case 9:
		to.Forwards, to.Direct, to.Full = random.IntN(2) == 0, random.IntN(2) == 0, random.IntN(8) == 0
	default:
		if p.Address.IsValid() {
			r.sendUp(p, random.IntN(2) == 0)
			r.sendDown(p, p.Address, random.IntN(2) == 0)
		}
	}
}

// Procedures meet in every order. No packet may come twice or be billed wrongly, and in the end every UE is served.
func TestProceduresThatCross(t *testing.T) { underChaos(t, crossing(false)) }

// So it is while edges are killed and restarted, and the plan sends the UEs' cell to and fro.
func TestProceduresThatCrossRestartsAndMoves(t *testing.T) { underChaos(t, crossing(true)) }

// upset restarts an edge or announces a move, now and then.
func (r *rig) upset(random *rand.Rand, cells []*cell) {
	sites := []*site{r.a, r.b}
	i := random.IntN(2)
	switch random.IntN(200) {
	case 0:
		sites[i].kill()
		if random.IntN(2) == 0 {
			sites[i].resume()
			return
		}
		sites[i].start()
		for _, c := range cells {
			if c.site == sites[i] {
				c.connect()
			}
		}
	case 1:
		r.announce(sites[i], sites[1-i], 0, second, second)
	}
}

func crossing(upsets bool) func(*rig, *rand.Rand) {
	return func(r *rig, random *rand.Rand) {
		cells := []*cell{r.a1, r.a2, r.b1}
		for _, p := range r.provisioned(4, admin.Subscriber{}) {
			r.switchOn(p, r.a1)
		}
		for range 1500 {
			r.act(random, r.phones[random.IntN(len(r.phones))], cells)
			if upsets {
				r.upset(random, cells)
			}
			r.wait(time.Duration(random.IntN(12_000)) * time.Microsecond)
		}
		r.wait(40 * second)
		moved := 0
		for _, p := range r.phones {
			moved += p.Handovers
		}
		r.require(moved > 5, "only %d handovers completed", moved)
		for _, p := range r.phones {
			r.requireNothingTwice(p)
			p.Camp(p.Cell())
			r.sendUp(p, false)
			r.wait(20 * second)
			r.require(p.Serving(), "not served: %v", p)
			r.ping(p)
			r.requireUnbroken(p)
		}
		r.requireExactBills()
		if upsets { // an edge that has restarted does not withdraw its dormant records, nor release the contexts that it has lost
			r.Await(11*time.Minute, "those have expired", func() bool { return r.a.Holds()+r.b.Holds() == "" })
			r.Await(time.Minute, "so have these", func() bool { return r.a1.Connections()+r.a2.Connections()+r.b1.Connections() == 0 })
		}
		r.requireNoLeak()
	}
}

// garbled is any bytes as a NAS message, so that a UE will protect them.
type garbled struct {
	nas.RegComplete
	bytes []byte
}

func (g *garbled) MarshalBinary() ([]byte, error) { return g.bytes, nil }

func garble(random *rand.Rand, b []byte) []byte {
	b = slices.Clone(b)
	for range 1 + random.IntN(3) {
		b[random.IntN(len(b))] ^= 1 << random.IntN(8)
	}
	return b[:len(b)-random.IntN(2)*random.IntN(2)*random.IntN(len(b))]
}

// One gNB and its UEs garble what they send, at every step of every procedure. A call at another gNB of that edge hears nothing.
func TestGarbledMessagesDisturbNobodyElse(t *testing.T) {
	messages := []string{
		"\x7e\x00\x67\x01\x00\x07\x2e\x01\x01\xc1\xff\xff\x91\x12\x01\x81\x25\x09\x08internet", "\x7e\x00\x67\x01\x00\x04\x2e\x01\x02\xd1",
		"\x7e\x00\x4c\x10\x00\x07\xf4\x00\x40\x00\x00\x00\x01\x40\x02\x02\x00\x50\x02\x02\x00", "\x7e\x00\x43",
		"\x7e\x00\x41\x02\x00\x0b\xf2\x00\xf1\x10\x01\x00\x40\x00\x00\x00\x01\x2e\x02\xf0\x70\x71\x00\x03\x7e\x00\x41",
	}
	underChaos(t, func(r *rig, random *rand.Rand) {
		bystander := r.served(r.a1)
		hangUp := r.call(bystander)
		careless := *r.network
		careless.Fault = func(error) {} // it is told things that fit what it sent, and not what it meant
		r.network = &careless
		cells := []*cell{r.listedCell(r.a, 1), r.listedCell(r.b, 0)}
		r.wait(10 * ms)
		others := r.provisioned(4, admin.Subscriber{})
		for _, p := range others {
			r.switchOn(p, cells[0])
		}
		for _, c := range cells {
			c.garble = func(b []byte) []byte {
				if random.IntN(8) == 0 {
					return garble(random, b)
				}
				return b
			}
		}
		for range 1500 {
			switch p := others[random.IntN(len(others))]; {
			case random.IntN(50) == 0:
				p.LosePower()
				p.SwitchOn(p.Cell())
			case random.IntN(6) == 0 && p.Serving():
				p.SendProtected(&garbled{bytes: garble(random, []byte(messages[random.IntN(len(messages))]))})
			default:
				r.act(random, p, cells)
			}
			r.wait(time.Duration(random.IntN(12_000)) * time.Microsecond)
		}
		hangUp()
		r.requireWhole(bystander, 30*ms)
		r.require(r.a.count(edge.BadMessages) > 3, "only %d messages were bad", r.a.count(edge.BadMessages))
		for _, s := range []*site{r.a, r.b} {
			r.require(s.count(edge.CodingFaults)+s.count(edge.DownlinkLost) == 0, "edge %v counts faults of its own: %v", s.id, s.Status().Counters)
		}
	})
}
