package edge_test

import (
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/edge"
	"baton/internal/edge/edgetest"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/nr"
)

// announce tells an edge's core that a cell moves to another's, in a window that opens after lead.
func (r *rig) announce(from, to *site, cell session.Cell, lead, window time.Duration) {
	opens := r.UnixMs() + lead.Milliseconds()
	move := session.Move{Cells: []session.Cell{cell}, To: r.Topology.CoreOfEdge(to.id), OpensUnixMs: opens, ClosesUnixMs: opens + window.Milliseconds()}
	edgetest.Ask(r.World, r.Topology.CoreOfEdge(from.id).Shard(0), admin.Announce{Moves: []session.Move{move}})
}

// sleepers returns idle UEs under a1, on a patch of ground.
func (r *rig) sleepers(n int, patch session.Cell) []*phone {
	crowd := r.provisioned(n, admin.Subscriber{})
	for _, p := range crowd {
		p.Patch = patch
		p.SwitchOn(r.a1.GNB)
	}
	r.wait(second)
	for _, p := range crowd {
		r.require(p.Serving(), "not served: %v", p)
		r.a1.Release(p.UE)
	}
	r.wait(100 * ms)
	return crowd
}

func (r *rig) requireUnbroken(p *phone) {
	r.Helper()
	r.require(p.Sessions == 1 && p.MMCause == 0, "%v has had %d sessions", p, p.Sessions)
}

var idleMoveStories = []story{
	{"by the plan, with nothing on the air", func(r *rig) {
		leaving, staying := r.sleepers(50, 0xabcdef12), r.sleepers(1, 8)[0]
		before := r.a1.Heard["Paging"] + r.a1.Heard["DownlinkNASTransport"] + r.b1.Heard["Paging"]
		r.announce(r.a, r.b, 0xabcdef12, 2*second, 10*second)
		r.wait(5 * second)
		r.require(r.b.Status().Registered == 0, "idle UEs move while calls should")
		r.wait(3 * second)
		r.require(r.a.Status().Registered > 10 && r.b.Status().Registered > 10, "they are not spread over the window")
		r.wait(3 * second)
		r.require(r.a.Status().Registered == 1 && r.b.count(edge.IdleMovesIn) == 50, "%d have moved", r.b.count(edge.IdleMovesIn))
		r.require(r.a1.Heard["Paging"]+r.a1.Heard["DownlinkNASTransport"]+r.b1.Heard["Paging"] == before, "a UE was told")
		r.ping(staying)
		r.cutOff(r.a.id)
		for _, p := range leaving {
			p.Camp(r.b1.GNB)
			r.sendDown(p, p.Address, false)
		}
		r.wait(300 * ms)
		r.Drop = nil
		for _, p := range leaving {
			r.require(len(p.down.heard) == 1, "%v is not reached at the new core", p)
			r.requireUnbroken(p)
		}
		r.wait(5 * second)
		r.requireExactBills()
	}},
	{"in the window a UE is reached under either satellite, wherever its context is", func(r *rig) {
		crowd := r.sleepers(200, 7)
		r.announce(r.a, r.b, 7, 2*second, 4*second)
		r.wait(2 * second)
		for i, p := range crowd {
			p.Camp([]*cell{r.a1, r.b1}[i%2].GNB)
			if i/2%2 == 0 {
				r.sendDown(p, p.Address, false)
			} else {
				r.sendUp(p, false)
			}
			r.After(200*ms, func() {
				if len(p.up.heard)+len(p.down.heard) != 1 {
					r.Errorf("the packet of UE %d has not come", i)
				}
				p.Cell().Release(p.UE)
			})
			r.wait(17 * ms)
		}
		r.wait(2 * second)
		r.require(r.b.Status().Registered == len(crowd) && r.a.Holds() == "", "the source holds %s", r.a.Holds())
		for _, p := range crowd {
			r.requireUnbroken(p)
		}
		r.requireExactBills()
	}},
	{"a move is tried again once its target is back", func(r *rig) {
		p := r.sleepers(1, 7)[0]
		r.announce(r.a, r.b, 7, second, 10*second)
		r.cutOff(r.b.id)
		r.Await(15*second, "the move fails", func() bool { return r.a.count(edge.IdleMovesFailed) > 0 })
		r.Drop = nil
		r.Await(10*second, "it has moved", func() bool { return r.b.Status().Registered == 1 })
		p.Camp(r.b1.GNB)
		r.ping(p)
		r.requireUnbroken(p)
	}},
	{"and once its home is, however long after the window (fault 2954)", func(r *rig) {
		crowd := r.sleepers(5, 7)
		r.announce(r.a, r.b, 7, 2*second, 2*second)
		r.wait(2 * second)
		r.cutOff(federationtest.Ground)
		r.wait(40 * second)
		r.require(r.b.Status().Registered == 0, "a UE has moved with no secret")
		r.Drop = nil
		r.Await(15*second, "they have moved", func() bool { return r.b.Status().Registered == len(crowd) })
		for _, p := range crowd {
			p.Camp(r.b1.GNB)
			r.ping(p)
			r.requireUnbroken(p)
		}
	}},
	{"all are due with over a quarter of the window left (fault 2955)", func(r *rig) {
		crowd := r.sleepers(50, 7)
		r.announce(r.a, r.b, 7, 2*second, 10*second)
		r.wait(9500 * ms)
		r.require(r.b.Status().Registered == len(crowd), "%d have moved", r.b.Status().Registered)
	}},
	{"a UE that has travelled is fetched when it speaks", func(r *rig) {
		p := r.served(r.a1)
		for _, to := range []*cell{r.b1, r.a2} {
			r.sleep(p)
			p.Camp(to.GNB)
			r.ping(p)
		}
		r.sleep(p)
		p.Camp(r.b1.GNB)
		p.Update(true)
		r.Await(second, "its update is accepted", func() bool { return p.Registrations == 2 })
		r.ping(p)
		r.requireUnbroken(p)
		r.requireExactBills()
	}},
	{"and is found by the last page", func(r *rig) {
		p := r.served(r.a1)
		r.sleep(p)
		p.Camp(r.b1.GNB)
		r.sendDown(p, p.Address, false)
		r.Await(7*second, "the packet arrives", func() bool { return len(p.down.heard) == 1 })
		r.requireUnbroken(p)
		r.requireExactBills()
	}},
	{"a call that loses its radio goes on under another edge", func(r *rig) {
		p := r.served(r.a1)
		hangUp := r.call(p)
		r.wait(200 * ms)
		p.Camp(r.b1.GNB)
		r.wait(300 * ms)
		r.b1.HandOver(p.UE, r.a1.GNB, nr.Vanishes)
		r.Await(second, "the UE has left", func() bool { return !p.Serving() })
		r.wait(10 * ms)
		p.Camp(r.a1.GNB)
		r.wait(300 * ms)
		hangUp()
		r.wait(100 * ms)
		for _, heard := range [][]arrival{p.up.heard, p.down.heard} {
			r.require(len(heard) > p.up.sent-10, "%d frames of %d came", len(heard), p.up.sent)
		}
		r.requireUnbroken(p)
		r.requireExactBills()
	}},
	{"an edge that once held a UE, and so has its keys, cannot fetch it back", func(r *rig) {
		p, forger := r.served(r.a1), r.newPhone()
		hangUp := r.call(p)
		r.wait(100 * ms)
		r.handOver(p, r.b1)
		forger.StealContext(p.UE, r.a1.GNB)
		forger.Update(true)
		r.Await(2*second, "it is refused", func() bool { return forger.MMCause == ie.Cause5GMM_UEIdCannotBeDerivedByTheNw })
		r.require(r.b.count(edge.AuthenticationsFailed) == 1, "the holder did not challenge it")
		hangUp()
		r.requireWhole(p, hear)
		r.require(r.b.count(edge.IdleMovesOut) == 0, "the UE was given up")
	}},
	{"a replayed or forged message fetches nobody", func(r *rig) {
		p, other := r.served(r.a1), r.newPhone()
		r.sleep(p)
		r.ping(p)
		forged := append([]byte(nil), p.LastNAS()...)
		forged[6]++ // the sequence number
		for _, pdu := range [][]byte{p.LastNAS(), forged} {
			other.Camp(r.b1.GNB)
			other.SendNAS(pdu)
			r.wait(100 * ms)
		}
		r.require(r.b.count(edge.Fetches) == 2 && r.b.count(edge.NASRefused) == 2 && p.Serving(), "the UE was disturbed")
	}},
}
