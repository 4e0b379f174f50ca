package billing

import (
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

func gatewayReceipt(node session.NodeID, life frame.Life, bytes uint64) session.Count {
	return count(session.GatewayReceipt, 1, uint64(frame.GatewayIncarnation(node, life)), bytes)
}

// tell has a gateway node tell its own count, and a week pass.
func (b *books) tell(n session.Count, batch uint64) {
	b.Hear(frame.Incarnation(n.Receiver), batch, 0)
	b.AgeLives(KeepMinutes + 1)
	b.AddGateway(b.Get(1), n, 0, b.charge)
}

// A session outlasts many lives of one gateway node, and one of another. Any earlier count may come again, by either road.
func TestAGatewaysCountIsBilledOnceHoweverManyLivesFollow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, past, delivered := newBooks(1), []session.Count{}, uint64(0)
		steady := gatewayReceipt(5<<16+1, 7, 0)
		take := func(n *session.Count) {
			n.Bytes, delivered = n.Bytes+10, delivered+10
			past = append(past, *n)
			if rapid.Bool().Draw(t, "the phone is first") {
				b.merge(*n, owner)
			}
			b.tell(*n, n.Bytes)
		}
		take(&steady)
		for life := range frame.Life(openLives + 20) {
			n := gatewayReceipt(5<<16, (100+life)*7919%1009, 0)
			take(&n)
			take(&n)
			if again := rapid.SampledFrom(past).Draw(t, "again"); rapid.Bool().Draw(t, "from the gateway") {
				b.tell(again, again.Bytes)
			} else {
				b.merge(again, former)
			}
		}
		b.restart(t)
		take(&steady)
		b.merge(past[1], former)
		if kept := len(b.Get(1).account(1).gateways); b.charged[1] != delivered || kept > openLives+2 {
			t.Errorf("%d bytes are charged for %d, and %d counts kept", b.charged[1], delivered, kept)
		}
	})
}

func TestAProcessThatDrawsAClosedLifeIsBilled(t *testing.T) {
	b := newBooks(1)
	for life := range frame.Life(openLives + 1) {
		b.tell(gatewayReceipt(5<<16, life, 1), 5)
	}
	if b.tell(gatewayReceipt(5<<16, 0, 1000), 1<<60); b.charged[1] != openLives+1+1000 {
		t.Errorf("%d bytes are charged", b.charged[1])
	}
}

func TestAPhonesInventedCountsDoNotCrowdOutAGateways(t *testing.T) {
	b := newBooks(1)
	b.tell(gatewayReceipt(5<<16, 100, 5000), 0)
	for life := range frame.Life(1000) {
		b.merge(gatewayReceipt(5<<16, 200+life, 1), owner)
	}
	b.tell(gatewayReceipt(5<<16, 100, 6000), 0)
	b.tell(gatewayReceipt(5<<16, 101, 700), 0)
	if kept := len(b.Get(1).account(1).gateways); b.charged[1] != 6700+unheardLives || kept != unheardLives+2 {
		t.Errorf("%d bytes are charged, and %d counts kept", b.charged[1], kept)
	}
}

func TestWhatTheOldRulesForgotIsNotBilledAgainAndNewLivesAre(t *testing.T) {
	b := newBooks(0)
	b.FollowOldRules()
	b.Open(&Tab{Session: 1})
	b.Get(1).OpenAccount(Terms{Version: 1, Balance: 1}, 0, 0, 0)
	const lives = keptOfEach + 3
	for life := range frame.Life(lives) {
		b.tell(gatewayReceipt(5<<16, 100+life, 10), 0)
	}
	b.TakeUpPresentRules(0)
	b.restart(t)
	for life := range frame.Life(lives) {
		b.merge(gatewayReceipt(5<<16, 100+life, 10), former)
	}
	if b.tell(gatewayReceipt(5<<16, 99, 1000), 0); b.charged[1] != 10*lives+1000 {
		t.Errorf("%d bytes are charged", b.charged[1])
	}
}

// Bug 390. A core that is away has the only count of a process that died, and the node then restarts again and again.
func TestALifeStaysOpenWhileACoreMayHaveItsCount(t *testing.T) {
	b := newBooks(1)
	for life := range frame.Life(2 * openLives) {
		b.Hear(frame.GatewayIncarnation(5<<16, life), 0, 10)
	}
	b.AgeLives(10 + KeepMinutes)
	b.restart(t)
	billed := b.merge(gatewayReceipt(5<<16, 0, 700), former)
	b.AgeLives(11 + KeepMinutes)
	b.restart(t)
	if closed := !b.merge(gatewayReceipt(5<<16, 1, 700), former); !billed || !closed {
		t.Errorf("billed before the horizon has passed: %v; refused after: %v", billed, closed)
	}
}
