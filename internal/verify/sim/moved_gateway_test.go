package sim

import (
	"net/netip"
	"testing"

	"baton/internal/model/session"
)

// Bug 375. The shard and the gateway's old process boot with their old files, and carry a call until the shard has the new one.
func TestAShardThatWasDownInAGatewaysMoveBillsWhatTheOldProcessSentOut(t *testing.T) {
	stage(t, "but for what a dead gateway may leave", 4, usual(), func(s scene) {
		a, g, shard := s.anchoredAt(ground, planeA), s.gateways[0], s.nodesOfShard(ground.Shard(0))
		s.withheld = map[session.NodeID]bool{g.id: true}
		for _, n := range shard {
			n.kill(diskKept)
			s.withheld[n.id] = true
		}
		g.kill()
		moved := s.topology.Clone()
		place := &moved.Cores[g.id.Core()-1].Shards[0].Nodes[0]
		place.Address = netip.AddrPortFrom(place.Address.Addr(), place.Address.Port()+1000)
		s.publish(moved)
		s.run(2 * second)
		g.start()
		for _, n := range shard {
			n.start()
		}
		s.servedBy(a, planeA, 10*second)
		call := s.converse(a, nil, voiceFlow)
		s.run(5 * second)
		s.require(s.heardBytes(a, nil, s.now-100*ms) > 0, "the old process sends nothing out")
		s.withheld = map[session.NodeID]bool{g.id: true}
		s.run(10 * second)
		s.require(s.heardBytes(a, nil, s.now-5*second) == 0, "the old process has not been shut out")
		s.hush(call)
		g.kill()
		clear(s.withheld)
		s.stations[g.place].address = place.Address
		s.places[place.Address] = g.place
		s.run(second)
		g.start()
		s.settle()
	})
}
