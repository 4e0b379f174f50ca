package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// rollCallLimit is how long a node has to give its own status in a RollCall. It leaves `baton status` time to print within 2 s.
const rollCallLimit = 1700 * time.Millisecond

// NodeAnswer is a node's own status, or why there is none. A leader's is then what the federation's status has.
type NodeAnswer struct {
	ID session.NodeID
	admin.NodeStatus
	Err        error
	Leaderless bool // no leader of its shard has answered
}

// question is a request for a node's own status. Its answer may be read once done is closed.
type question struct {
	answer NodeAnswer
	done   chan struct{}
}

// RollCall returns the federation's status, and the answer of each node but those that their shard's leader says are down.
// All are asked at once, so the waits for a silent shard and for a node's API that is out of reach do not add up.
func (c *Client) RollCall(ctx context.Context) (model.Status, []NodeAnswer, error) {
	var asking sync.WaitGroup
	defer asking.Wait()
	limited, stop := context.WithTimeout(ctx, rollCallLimit)
	defer stop()
	t, questions, sound := c.Topology(), map[session.NodeID]*question{}, make(chan session.NodeID, 1)
	ask := func(id session.NodeID) {
		q := &question{answer: NodeAnswer{ID: id}, done: make(chan struct{})}
		questions[id] = q
		asking.Go(func() {
			defer close(q.done)
			q.answer.NodeStatus, q.answer.Err = c.NodeStatus(limited, id)
			if q.answer.gathersWell(t) {
				select {
				case sound <- id:
				default:
				}
			}
		})
	}
	for _, home := range firstHomes(t) {
		for replica := range t.Replicas(home) {
			ask(home.Node(replica))
		}
	}
	select {
	case id := <-sound:
		c.prefer(id)
	case <-time.After(probeEvery):
	}
	for _, id := range t.Nodes() {
		if !t.Stateless(id) && questions[id] == nil {
			ask(id)
		}
	}
	status, err := c.Status(ctx)
	if err != nil {
		return status, nil, err
	}
	answers := awaitAnswers(t, status, questions)
	countLeaderless(t, status.Sites, answers)
	return status, answers, nil
}

// countLeaderless counts the nodes that answer for themselves as up, where their shard has no leader to say so.
func countLeaderless(t *federation.Topology, sites []model.SiteStatus, answers []NodeAnswer) {
	for _, a := range answers {
		i := slices.IndexFunc(sites, func(s model.SiteStatus) bool { return s.NodesUnknown > 0 && s.Name == t.SiteName(t.Site(a.ID)) })
		if a.Leaderless && a.Err == nil && i >= 0 {
			sites[i].NodesUnknown--
			sites[i].NodesUp++
			sites[i].Lost = false
		}
	}
}

// firstHomes returns one home of each of a few cores. Their nodes are asked first, since an answer would otherwise wait behind a thousand handshakes.
func firstHomes(t *federation.Topology) []session.ShardID {
	const few = 4
	homes := slices.CompactFunc(slices.Clone(t.Homes), func(a, b session.ShardID) bool { return a.Core() == b.Core() })
	return homes[:min(len(homes), few)]
}

// gathersWell reports whether the node leads a home. Every shard asks such a node for leases, so it has a link to each already.
func (a *NodeAnswer) gathersWell(t *federation.Topology) bool {
	return a.Err == nil && t.IsHome(a.ID.Shard()) && a.Leader == a.ID.Replica() && a.Unsound(a.Leader) == nil
}

// awaitAnswers waits for the nodes that their leaders hear, and for those of a shard with no leader, since only they can say what it lacks.
func awaitAnswers(t *federation.Topology, status model.Status, questions map[session.NodeID]*question) (answers []NodeAnswer) {
	leaderless := map[string]bool{}
	for _, shard := range status.Shards {
		if shard.Leader == nil {
			leaderless[shard.Name] = true
			continue
		}
		for replica, up := range shard.Leader.ReplicasUp {
			q := questions[shard.Leader.Node.Shard().Node(replica)]
			if !up || q == nil {
				continue
			}
			<-q.done
			if q.answer.Err != nil && q.answer.ID == shard.Leader.Node {
				q.answer.NodeStatus = *shard.Leader
			}
			answers = append(answers, q.answer)
		}
	}
	for _, id := range t.Nodes() {
		if q := questions[id]; q != nil && leaderless[t.ShardName(id.Shard())] {
			<-q.done
			q.answer.Leaderless = true
			answers = append(answers, q.answer)
		}
	}
	return answers
}
