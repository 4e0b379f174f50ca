package edge_test

import (
	"bytes"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/edge"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// wideRig has more edges than a stranger is sought at. The others are in front of b's core, and each has one gNB.
type wideRig struct {
	*rig
	others []*cell // b's first
}

func wideFile() federation.File {
	file := rigFile(1, federation.Access{}, federationtest.Other.Core())
	for gnb := range uint32(6) {
		federationtest.AddEdge(&file, federationtest.Other.Core(), 10+gnb)
	}
	return file
}

func newWideRig(t *testing.T) wideRig { return newWideRigOf(t, wideFile()) }

func newWideRigOf(t *testing.T, file federation.File) wideRig {
	r := wideRig{rig: newRigOf(t, file, nil)}
	r.others = []*cell{r.b1}
	for _, id := range r.Topology.Edges()[2:] {
		r.others = append(r.others, r.listedCell(r.newSite(id), 0))
	}
	r.wait(2 * second)
	return r
}

// under returns a gNB whose edge has a copy of the one UE, or one whose edge has none.
func (r wideRig) under(keeper bool) *cell {
	r.Helper()
	r.wait(second)
	i := slices.IndexFunc(r.others, func(c *cell) bool { return (c.site.Copies() > 0) == keeper })
	r.require(i >= 0, "no edge has a copy")
	return r.others[i]
}

// Bug 1831.
func TestAnIdleUEIsReachedAfterItHasLeftAPlaneThatIsCutOff(t *testing.T) {
	for name, c := range map[string]struct{ atKeeper, misdirected, speaks, connected, hours bool }{
		"under its keeper":                  {atKeeper: true},
		"under a third edge":                {},
		"under a third edge, and it speaks": {speaks: true},
		"announced to another edge":         {misdirected: true},
		"connected when the cut began":      {connected: true},
		"long after its last word":          {hours: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newWideRig(t)
			p := r.sleepers(1, 7)[0]
			switch {
			case c.misdirected:
				r.announce(r.a, r.b, 7, 5*second, 2*second)
				r.wait(2 * second)
			case c.connected:
				r.ping(p)
			case c.hours:
				r.wait(11 * 60 * second)
			}
			to := r.under(c.atKeeper)
			r.cutOffWithCore()
			r.wait(2 * second)
			if c.connected {
				r.sleep(p)
			}
			p.Camp(to.GNB)
			if c.speaks {
				r.sendUp(p, false)
				r.Await(2*second, "the UE is served", func() bool { return len(p.up.heard) > 0 })
			}
			before := len(p.down.heard)
			for range 5 {
				r.wait(second)
				r.sendDown(p, p.Address, false)
			}
			r.wait(100 * ms)
			r.require(len(p.down.heard) > before, "none of %d packets has reached it", p.down.sent)
			r.Drop = nil
			r.wait(15 * second)
			r.ping(p)
			r.requireUnbroken(p)
			r.require(r.a.Status().Registered == 0, "its old edge still has it")
		})
	}
}

func TestAKeeperPassesNoCopyToAnEdgeThatHasOnlyTheUEsKeys(t *testing.T) {
	file := wideFile()
	file.Level = level.V6 // from then on that copy shows no key, and any edge is passed it
	r := newWideRigOf(t, file)
	p, thief := r.sleepers(1, 7)[0], r.newPhone()
	at := r.under(false)
	r.cutOffWithCore()
	thief.StealContext(p.UE, at.GNB)
	thief.IgnoresNAS = true
	thief.Update(false)
	r.wait(1500 * ms)
	thief.SendProtected(&nas.AuthRsp{AuthRspParam: &ie.AuthRspParam{Res: make([]byte, 16)}})
	r.wait(10 * second)
	r.require(r.under(true).site.count(edge.AuthenticationsFailed) == 1, "the keeper has not judged the thief's answer")
	r.require(at.site.Copies()+int(at.site.count(edge.Rescues)) == 0, "the thief's edge has been given the copy")
}

func TestAnEdgeThatHasOnlyTheUEsKeysOpensNoCopy(t *testing.T) {
	r := newWideRig(t)
	p, thief := r.sleepers(1, 7)[0], r.newPhone()
	at := r.under(false)
	r.cutOffWithCore()
	thief.StealContext(p.UE, at.GNB)
	thief.IgnoresNAS = true
	thief.Update(false)
	r.wait(1500 * ms)
	thief.SendProtected(&nas.AuthRsp{AuthRspParam: &ie.AuthRspParam{Res: make([]byte, 16)}})
	r.wait(10 * second)
	r.require(at.site.count(edge.AuthenticationsFailed) == 1 && at.site.count(edge.Rescues) == 0, "%v", at.site.Status().Counters)
	r.Drop = nil
	r.wait(3 * second)
	r.ping(p)
	r.requireUnbroken(p)
}

// Bug 2720.
func TestAKeeperCannotTakeASessionWithNoAnswerFromItsSIM(t *testing.T) {
	r := newWideRig(t)
	p := r.sleepers(1, 7)[0]
	keeper := r.under(true).site
	kamf, id := r.a.KeyOfFirst()
	keeper.do(func() {
		kept, proxy := keeper.CopyOf(id)
		r.require(len(kept) > 0 && !bytes.Contains(kept, kamf[:]) && !bytes.Contains(kept, p.IMSI[:]), "the keeper can read K_AMF or the IMSI")
		r.require(proxy.Unseal(proxy.LatestCopy(id), session.Key{}) == nil && proxy.Rescue(r.Now(), proxy.LatestCopy(id)) == 0, "the keeper has gone on from its copy")
	})
	r.wait(3 * second)
	r.require(r.a.Status().Registered == 1, "its own edge has lost it")
	r.ping(p)
}

func TestAStrangerIsFoundWithNoWordToMostEdges(t *testing.T) {
	r := newWideRig(t)
	p := r.sleepers(1, 7)[0]
	at := r.under(false)
	from, asked := r.Topology.Node(at.site.id).Address, map[netip.AddrPort]bool{}
	r.Drop = func(sender, to netip.AddrPort) bool {
		if sender == from && slices.ContainsFunc(r.others, func(c *cell) bool { return r.Topology.Node(c.site.id).Address == to }) {
			asked[to] = true
		}
		return false
	}
	p.Camp(at.GNB)
	r.sendUp(p, false)
	r.Await(150*ms, "the UE is served", func() bool { return len(p.up.heard) > 0 })
	r.require(len(asked) <= 2, "%d edges were asked, beside its own", len(asked))
	r.requireUnbroken(p)
}

func TestAPageCostsAKeeperOneCopy(t *testing.T) {
	r := newWideRigOf(t, rigFile(1, federation.Access{}, federationtest.Other.Core()))
	p := r.sleepers(1, 7)[0]
	keeper := r.under(true).site
	_, id := r.a.KeyOfFirst()
	r.sendDown(p, p.Address, false)
	copies := r.copiesSent(keeper, id)
	r.require(len(p.down.heard) == 1 && copies == 1, "%d packets have cost %d copies", len(p.down.heard), copies)
}

// Bug 4033.
func TestAKeeperThatHasRebootedIsSentItsCopiesAgain(t *testing.T) {
	for name, cutFor := range map[string]time.Duration{"at once": 0, "after a cut": 20 * second} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, federation.Access{}, nil)
			crowd := r.sleepers(20, 7)
			r.wait(second)
			r.b.kill()
			r.cutOff(r.b.id)
			r.reboot(r.b)
			r.b1.connect()
			r.wait(cutFor)
			r.Drop = nil
			r.Await(6*second, "the keeper has its copies", func() bool { return r.b.Copies() == len(crowd) })
			r.cutOffWithCore()
			r.wait(2 * second)
			r.requireKeptAt(r.b1, crowd)
		})
	}
}

// requireKeptAt has some UEs speak under a gNB, where they must have the sessions that they had.
func (r *rig) requireKeptAt(at *cell, crowd []*phone) {
	r.Helper()
	for _, p := range crowd {
		p.Camp(at.GNB)
		r.sendUp(p, false)
	}
	r.wait(5 * second)
	for _, p := range crowd {
		r.requireUnbroken(p)
		r.ping(p)
	}
}

// Bug 4031. The rescuer's core stalls, so no UE has had its new key when it goes back and is renamed.
func TestAnyNumberOfHalfRescuedUEsMayGoBack(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	r.inOneLane()
	crowd := r.sleepers(100, 7)
	r.announce(r.a, r.b, 7, 3*time.Minute, 5*second)
	r.wait(3 * second)
	r.cutOffWithCore()
	cut, core := r.Drop, r.Topology.Node(federationtest.Other).Address
	r.wait(second)
	r.Drop = func(from, to netip.AddrPort) bool { return cut(from, to) || from == core || to == core }
	for _, p := range crowd {
		p.Camp(r.b1.GNB)
		p.Update(false)
	}
	r.Await(3*second, "their rescues have begun", func() bool { return r.b.Status().Registered == len(crowd) })
	for range 3 {
		for _, p := range crowd {
			p.Camp(r.a1.GNB)
			p.Update(false)
		}
		r.wait(300 * ms)
	}
	r.require(int(r.a.count(edge.RegistrationUpdates)) == 3*len(crowd), "%d renamings", r.a.count(edge.RegistrationUpdates))
	r.Drop = cut
	r.wait(2 * second)
	r.Drop = nil
	r.wait(10 * second)
	r.requireKeptAt(r.a1, crowd)
}

// Bug 4165.
func TestAnEdgeThatComesBackEmptyGetsItsUEsFromTheirKeepers(t *testing.T) {
	for name, c := range map[string]struct{ losesDisk, elsewhere, connected, thirdIsLost bool }{
		"by its own list of names":           {},
		"with no disk":                       {losesDisk: true},
		"under another edge":                 {losesDisk: true, elsewhere: true},
		"connected":                          {connected: true},
		"while another edge is out of reach": {thirdIsLost: true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRigOfThree(t)
			if c.thirdIsLost {
				r.c1.site.kill()
				r.wait(10 * second)
			}
			crowd := r.sleepers(10, 7)
			for _, p := range crowd {
				if r.ping(p); !c.connected {
					r.sleep(p)
				}
				if c.elsewhere {
					p.Camp(r.b1.GNB)
				}
			}
			r.wait(second)
			r.killWithItsMachine(func() {
				if c.losesDisk {
					r.a.names = nil
				}
			})
			r.Await(10*second, "all are rescued, though none has spoken", func() bool {
				return int(r.a.count(edge.Rescues)+r.b.count(edge.Rescues)) == len(crowd)
			})
			r.wait(second)
			for _, p := range crowd {
				r.sendDown(p, p.Address, false) // as after any rescue, it is refused if its gateway still has the stamp of the lost flow
				r.wait(50 * ms)
				r.reach(p, second)
				r.ping(p)
				r.requireUnbroken(p)
			}
			r.requireExactBills()
		})
	}
}

// Bug 3187. The source has let the UE go, and the home takes no copy of the source's epoch.
func TestAUEKeepsItsSessionThoughItsTargetLosesItsMemoryJustAfterItsMove(t *testing.T) {
	for name, move := range map[string]func(*rig, *phone){
		"in a handover": func(r *rig, p *phone) { r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes) },
		"idle": func(r *rig, p *phone) {
			r.sleep(p)
			p.Camp(r.b1.GNB)
			r.a.do(func() { r.a.MoveIdle(r.Now(), r.b.id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, after := range []time.Duration{0, ms, 3 * ms, 8 * ms, 15 * ms, 100 * ms, 190 * ms} {
				r := newRig(t, federation.Access{}, nil)
				p := r.served(r.a1)
				r.wait(second)
				move(r, p)
				for r.b.Status().Registered == 0 {
					r.wait(50 * time.Microsecond)
				}
				r.wait(after + 50*time.Microsecond)
				r.b.kill()
				r.wait(second)
				p.Camp(r.a1.GNB)
				r.sendUp(p, false)
				r.wait(10 * second)
				if !p.Serving() || p.Sessions != 1 {
					t.Errorf("with the death %v after the commit: %v", after, p)
				}
			}
		})
	}
}

// Bug 3187. The source lets the UE go at the target's word of its arrival. The target dies before the answer, which has the last state.
func TestAUEKeepsItsSessionThoughItsTargetDiesAsAConditionalHandoverEnds(t *testing.T) {
	source, third := func(r *rig) *cell { return r.a1 }, func(r *rig) *cell { return r.c1 }
	for name, c := range map[string]struct {
		lingers time.Duration
		next    func(*rig) *cell
	}{"it goes back": {second, source}, "it goes to a third edge": {second, third}, "its target's state is old": {15 * second, third}} {
		t.Run(name, func(t *testing.T) {
			r := newRigOfThree(t)
			r.a1.dropStatusTransfers()
			p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: 1 << 20})[0], r.a1)
			r.ping(p)
			r.commandEarly(p, r.b1, c.lingers)
			r.wait(c.lingers - 10*ms)
			for r.b.Status().Registered == 0 {
				r.wait(50 * time.Microsecond)
			}
			r.wait(50 * time.Microsecond)
			r.require(r.b.proxyCount("proxy_handovers_in") == 0, "the target has committed")
			r.b.kill()
			r.wait(5 * second)
			r.require(r.a.count(edge.HandoversOut) == 1, "the source has kept the UE")
			p.Camp(c.next(r).GNB)
			r.sendUp(p, false)
			r.wait(10 * second)
			r.require(p.Serving() && p.Sessions == 1, "it has lost its session: %v", p)
			r.ping(p)
			r.requireExactBills()
		})
	}
}

// Bug 4165. Its copy knows nothing of its last packets.
func TestAUEThatItsOwnEdgeRescuesSpendsNoCreditTwice(t *testing.T) {
	const packet, balance = 88, 300 * 88
	r := newRig(t, federation.Access{}, nil)
	p := r.switchOn(r.provisioned(1, admin.Subscriber{Prepaid: true, BalanceBytes: balance})[0], r.a1)
	talk := func(packets int) {
		for range packets {
			r.sendUp(p, false)
			r.sendDown(p, p.Address, false)
			r.wait(5 * ms)
		}
	}
	r.wait(5 * second)
	talk(80)
	r.wait(second) // what it had not reported would go unbilled
	r.killWithItsMachine(func() {})
	r.Await(10*second, "the UE is rescued", func() bool { return r.a.count(edge.Rescues) == 1 })
	r.wait(30 * second)
	before := len(p.up.heard)
	talk(200)
	used := packet * (len(p.up.heard) + len(p.down.heard))
	r.require(len(p.up.heard) > before && used <= balance, "it has sent %d more packets, and used %d bytes of %d", len(p.up.heard)-before, used, balance)
}

// Bug 4173. Their first rescue is passed its copies, and gets no further while their home is away.
func TestACopyThatWasPassedLongAgoCostsNoUEItsNextRescue(t *testing.T) {
	r := newRigOfThree(t)
	crowd := r.sleepers(8, 7)
	r.wait(second)
	kept := r.b.Copies()
	holder, ground := r.Topology.MeshAddress(r.a.id), r.Topology.MeshAddress(federationtest.Ground)
	r.Drop = func(from, to netip.AddrPort) bool { return from == holder || to == holder || to == ground }
	for _, p := range crowd {
		p.Camp(r.b1.GNB)
		r.sendUp(p, false)
	}
	r.Await(3*second, "the copies are passed", func() bool { return kept < len(crowd) && r.b.Copies() == len(crowd) })
	for _, p := range crowd {
		p.Camp(r.a1.GNB)
	}
	r.Drop = nil
	r.wait(20 * second)
	for _, p := range crowd {
		r.ping(p)
		r.handOver(p, r.c1)
		r.handOver(p, r.a1)
		r.sleep(p)
	}
	r.wait(second)
	r.cutOffWithCore()
	r.requireKeptAt(r.b1, crowd)
}

// Bug 4174.
func TestAnEdgeThatComesBackEmptyGetsItsUEsThoughItIsTakenOverAtOnce(t *testing.T) {
	for _, after := range []time.Duration{ms, 3 * ms, 5 * ms, 7 * ms, 9 * ms, 11 * ms, 15 * ms, 20 * ms, 30 * ms} {
		r := newRig(t, federation.Access{}, nil)
		crowd := r.sleepers(3, 7)
		r.wait(5 * second)
		r.a.kill()
		r.a.names = nil
		r.reboot(r.a)
		r.wait(after)
		r.a.takeOver(50 * ms)
		r.a1.connect()
		r.Await(10*second, fmt.Sprint("all are rescued, with a takeover after ", after), func() bool { return r.a.Status().Registered == len(crowd) })
		r.requireKeptAt(r.a1, crowd)
	}
}

// copiesSent counts the changes of a session's copy at an edge, for a second.
func (r *rig) copiesSent(to *site, id session.ID) (copies int) {
	kept, _ := to.CopyOf(id)
	last := slices.Clone(kept)
	for range 1000 {
		if r.wait(ms); to.Copies() == 0 {
			continue
		}
		if kept, _ := to.CopyOf(id); !bytes.Equal(kept, last) {
			last, copies = slices.Clone(kept), copies+1
		}
	}
	return copies
}

func TestTheEdgeThatAUEIsDueAtIsSentTwoCopiesForAPageAndNoneForItsHandover(t *testing.T) {
	r := newRig(t, federation.Access{}, nil)
	p := r.sleepers(1, 7)[0]
	_, id := r.a.KeyOfFirst()
	r.announce(r.a, r.b, 7, 20*second, 2*second)
	r.wait(3 * second)
	r.sendDown(p, p.Address, false)
	copies := r.copiesSent(r.b, id)
	r.require(len(p.down.heard) == 1 && copies == 2, "%d packets have cost %d copies", len(p.down.heard), copies)
	r.a1.HandOver(p.UE, r.b1.GNB, nr.Completes)
	copies = r.copiesSent(r.b, id)
	r.require(p.Handovers == 1 && copies == 0, "%d handovers have cost %d copies", p.Handovers, copies)
}
