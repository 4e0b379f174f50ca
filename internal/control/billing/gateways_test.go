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

// A session outlasts many lives of three gateway nodes. Any earlier count may come again, by either road.
func TestAGatewaysCountIsBilledOnceHoweverManyLivesFollow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, past, delivered := newBooks(1), []session.Count{}, uint64(0)
		for life := range frame.Life(10 * keptOfEach) {
			n := gatewayReceipt(5<<16+session.NodeID(rapid.IntRange(0, 2).Draw(t, "node")), 100+life, 0)
			for range 2 {
				n.Bytes, delivered = n.Bytes+10, delivered+10
				past = append(past, n)
				if rapid.Bool().Draw(t, "the phone is first") {
					b.merge(n, owner)
				}
				b.AddGateway(b.Get(1), n, b.charge)
			}
			if again := rapid.SampledFrom(past).Draw(t, "again"); rapid.Bool().Draw(t, "from the gateway") {
				b.AddGateway(b.Get(1), again, b.charge)
			} else {
				b.merge(again, former)
			}
		}
		if b.charged[1] != delivered || len(b.Get(1).gateways) > keptOfEach+3 {
			t.Errorf("%d bytes are charged for %d, and %d counts kept", b.charged[1], delivered, len(b.Get(1).gateways))
		}
	})
}

func TestAPhonesInventedCountsDoNotCrowdOutAGateways(t *testing.T) {
	b := newBooks(1)
	b.AddGateway(b.Get(1), gatewayReceipt(5<<16, 100, 5000), b.charge)
	for life := range frame.Life(1000) {
		b.merge(gatewayReceipt(5<<16, 200+life, 1), owner)
	}
	b.AddGateway(b.Get(1), gatewayReceipt(5<<16, 100, 6000), b.charge)
	b.AddGateway(b.Get(1), gatewayReceipt(5<<16, 101, 700), b.charge)
	if b.charged[1] != 7700 || len(b.Get(1).gateways) != keptOfEach+2 {
		t.Errorf("%d bytes are charged, and %d counts kept", b.charged[1], len(b.Get(1).gateways))
	}
}
