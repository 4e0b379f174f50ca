package shard

import (
	"testing"
	"time"

	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// stallLog has the plane's followers get heartbeats and no entries.
func (w billedWorld) stallLog() (leader *member, heal func()) {
	leader = w.leader(servingPlane)
	leader.cfg.Network = withoutBulk{leader}
	return leader, func() { leader.cfg.Network = leader }
}

type withoutBulk struct{ *member }

func (n withoutBulk) ToNode(to session.NodeID, bulk bool, msg []byte) {
	if !bulk {
		n.member.ToNode(to, bulk, msg)
	}
}

func TestASlowLogTakesNoRepeatOfWhatIsOnItsWay(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	h := from.held[homeA]
	record := func() *serving.Submit {
		return &serving.Submit{Bill: peer.Bill{Warrant: h.Warrant, Usage: session.Usage{IMSI: h.IMSI, Session: h.ID, Epoch: h.Epoch, Kind: session.UsageEvent, ID: 1}}}
	}
	leader, heal := w.stallLog()
	saved := func(lane stream.Lane) stream.Position {
		return leader.machine.streams.End(stream.Key{Peer: homeA, Lane: lane})
	}
	from.read(homeA, 7, 5000)
	for range 8 {
		from.Signal(record())
		w.run(250 * time.Millisecond)
	}
	if from.ReadingsSaved() {
		t.Fatal("the log has not stalled")
	}
	heal()
	w.run(time.Second)
	if counts, records := saved(stream.Counts), saved(stream.Usage); counts != 1 || records != 1 || !from.ReadingsSaved() {
		t.Errorf("it has saved one reading %d times, and one record %d times", counts, records)
	}
	from.Signal(record()) // the phone has missed the answer
	if w.run(time.Second); saved(stream.Usage) != 2 || len(leader.lead.awaited) != 0 {
		t.Errorf("a repeat after the answer is not logged, or %d requests are still awaited", len(leader.lead.awaited))
	}
}

// Bug 3001.
func TestASlowHomeLogsAnEdgesRequestForASecretOnce(t *testing.T) {
	w := newBilledWorld(t)
	leader := w.leader(homeA)
	isLogged := func(number uint64, attempt byte) bool {
		request := peer.AskSecret{Held: session.Ref{ID: session.NewID(homeA, 1), Epoch: 1}, Number: number, Request: session.Tag{attempt}}
		before := len(leader.lead.entry)
		leader.post.Propose(&home.GiveSecret{AskSecret: request, Edge: 7 << 16, At: home.Place{Shard: servingPlane}}, true)
		return len(leader.lead.entry) > before
	}
	leader.cfg.Network = withoutBulk{leader}
	for attempt := range byte(4) {
		if logged := isLogged(1, attempt); logged != (attempt == 0) {
			t.Errorf("attempt %d is logged: %v", attempt, logged)
		}
		w.run(500 * time.Millisecond)
	}
	if !isLogged(2, 0) {
		t.Error("another request is taken for a repeat")
	}
	leader.cfg.Network = leader
	w.run(time.Second)
	if len(leader.lead.awaited) != 0 || !isLogged(1, 4) {
		t.Error("an edge that has missed the answer gets no other")
	}
}
