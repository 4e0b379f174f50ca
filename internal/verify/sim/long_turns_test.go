package sim

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A turn that takes 150 ms is discarded. Here the answer to one request is enough for that, and so is each repeat of it.
func TestAnAnswerThatTakesTooLongToSendInOneTurnStillArrives(t *testing.T) {
	l := usual()
	l.weight = 300
	stage(t, "to a sibling", 4, l, func(s scene) {
		a := s.attached(planeA)
		leader := s.leaderOf(a.home)
		asked := admin.GetSubscribers{IMSIs: make([]session.IMSI, 1000)}
		for i := range asked.IMSIs {
			asked.IMSIs[i] = a.sim.IMSI
		}
		for range 6 { // by any of the replicas
			s.require(len(ask(s.world, a.home, asked)) == len(asked.IMSIs), "the answer is short")
		}
		busy := leader.host.processor.busy
		s.run(5 * second)
		s.require(leader.host.processor.busy-busy < 2*second, "the leader works on for %v", leader.host.processor.busy-busy)
	})
}
