package lab

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/verify/lab/scenario"
)

// electionPatience is how long a fault waits for a core to have a leader. After that, any node will do.
const electionPatience = 2 * time.Second

// choose picks a fault's nodes in each of its cores.
func (p *player) choose(step *scenario.Step, pick scenario.Nodes) []session.NodeID {
	chosen := make([][]session.NodeID, len(pick.Cores))
	var group sync.WaitGroup
	for i, core := range pick.Cores {
		group.Go(func() {
			all := slices.DeleteFunc(p.topology.Nodes(), func(id session.NodeID) bool { return id.Core() != core })
			chosen[i] = p.chooseAmong(step, pick.Which, all)
		})
	}
	group.Wait()
	return slices.Concat(chosen...)
}

func (p *player) chooseAmong(step *scenario.Step, which scenario.Which, nodes []session.NodeID) []session.NodeID {
	var leader session.NodeID
	if which == scenario.Leader || which == scenario.Follower {
		giveUp := time.Now().Add(electionPatience)
		for leader = p.busiestLeader(nodes); leader == 0 && time.Now().Before(giveUp); leader = p.busiestLeader(nodes) {
			if sleep(p.timed, 50*time.Millisecond) != nil {
				break
			}
		}
	}
	// Picking and marking are one step, so that two faults at one instant take two nodes.
	p.mu.Lock()
	defer p.mu.Unlock()
	if which != scenario.All {
		nodes = prefer(nodes, func(id session.NodeID) bool { return p.stopped[id] == 0 })
		nodes = prefer(nodes, func(id session.NodeID) bool { return p.api.Topology().Node(id) != nil }) // reshapes add and remove some
		nodes = prefer(nodes, func(id session.NodeID) bool {
			return id.Shard() == leader.Shard() && (id == leader) == (which == scenario.Leader)
		})
		i := p.dice(step, nodes[0].Core()).IntN(len(nodes))
		nodes = nodes[i : i+1]
	}
	p.markStopped(step.Action, nodes, +1)
	return nodes
}

// dice returns the random numbers of one step in one core. They are the same on every host.
func (r *run) dice(step *scenario.Step, core session.CoreID) *rand.Rand {
	return rand.New(rand.NewPCG(r.Plan.Seed, uint64(step.Index)<<32|uint64(core)))
}

// chooseCrowds picks one crowd or all, and returns their gateways.
func (r *run) chooseCrowds(step *scenario.Step, which scenario.Which) (gateways []session.NodeID) {
	for _, c := range r.Plan.Crowds {
		gateways = append(gateways, c.Gateway.Shard(0).Node(0))
	}
	if which == scenario.All {
		return gateways
	}
	i := r.dice(step, gateways[0].Core()).IntN(len(gateways))
	return gateways[i : i+1]
}

// drawPeers picks the processes at the far ends of a share of the links of some others.
func (r *run) drawPeers(step *scenario.Step, links scenario.Share, of []session.NodeID) []session.NodeID {
	peers := r.topology.Nodes()
	if len(of) == 1 {
		peers = slices.DeleteFunc(peers, func(id session.NodeID) bool { return id == of[0] })
	}
	r.dice(step, 0).Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	return peers[:links.Of(len(peers))]
}

// prefer returns the nodes that fit, or all of them if none does.
func prefer(nodes []session.NodeID, fits func(session.NodeID) bool) []session.NodeID {
	if fitting := slices.DeleteFunc(slices.Clone(nodes), func(id session.NodeID) bool { return !fits(id) }); len(fitting) > 0 {
		return fitting
	}
	return nodes
}

// markStopped counts the kills and pauses that each node is under. The caller holds run.mu.
func (p *player) markStopped(action scenario.Action, nodes []session.NodeID, change int) {
	switch action.(type) {
	case scenario.Kill, scenario.Pause, scenario.Lose:
		for _, id := range nodes {
			p.stopped[id] += change
		}
	}
}

// busiestLeader returns the leader that holds the most sessions, or zero if none of the nodes leads.
func (p *player) busiestLeader(ids []session.NodeID) (leader session.NodeID) {
	ctx, cancel := context.WithTimeout(p.timed, 300*time.Millisecond)
	defer cancel()
	statuses := make([]admin.NodeStatus, len(ids))
	var group sync.WaitGroup
	p.mu.Lock()
	for i, id := range ids {
		if p.stopped[id] == 0 {
			// A node that does not answer leaves an empty status, and is not picked.
			group.Go(func() { statuses[i], _ = p.api.NodeStatus(ctx, id) })
		}
	}
	p.mu.Unlock()
	group.Wait()
	most := -1
	for _, s := range statuses {
		if busy := s.Serving + s.Staged + s.Sessions + s.Anchored; s.Node != 0 && s.Leader == s.Node.Replica() && busy > most {
			leader, most = s.Node, busy
		}
	}
	return leader
}
