package home

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// crossings is a home's leader that tends its barriers.
type crossings struct {
	*till
	keeper *Bookkeeper
	post   *fixture
	now    mono.Time
}

func newCrossings() *crossings {
	c := &crossings{till: newTill(), post: &fixture{}, now: mono.Time(time.Hour)}
	c.elect()
	return c
}

func (c *crossings) elect() { c.keeper = NewBookkeeper(c.State, c.post) }

// tend gives the leader a few turns, and applies what it proposes.
func (c *crossings) tend() {
	for range 3 {
		c.now, c.post.proposed = c.now.Add(time.Second), nil
		c.keeper.tendBarrier(c.now, counted)
		for _, command := range c.post.proposed {
			switch m := command.(type) {
			case *RaiseBarrier:
				c.Barriers.Raise(m)
			case *PassBarrier:
				c.Barriers.Pass(m)
			}
		}
	}
}

func (c *crossings) reach(minute uint64, cores ...session.ShardID) {
	for _, core := range cores {
		c.Barriers.Reached(core, &peer.BarrierReached{Minute: minute})
	}
	c.tend()
}

func TestABarrierWaitsForAGatewayNodeOnlyOnceThatHasSentACount(t *testing.T) {
	c := newCrossings()
	c.minute = 100
	c.tend()
	c.reach(100, coresOf(counted)...)
	if c.Barriers.safeMinute() != 100 {
		t.Fatalf("beside a gateway that has never run, the horizon is %d", c.Barriers.safeMinute())
	}
	c.deliver(c.attach(0, firstPlane), 500)
	c.minute = 200
	c.tend()
	c.reach(200, coresOf(counted)...)
	earlier := c.post.sent[len(c.post.sent)-1].(*peer.Reckon).Number
	c.minute += overdueMinutes
	c.restart(t)
	c.elect()
	c.tend()
	gateway := gatewayLife.Gateway()
	c.keeper.GatewayReckoned(gateway, &peer.Reckoned{Number: earlier})
	c.tend()
	if names, days := c.keeper.AwaitedUsage(counted); c.Barriers.safeMinute() != 100 || !slices.Equal(names, []string{counted.NodeName(gateway)}) || days != 1 {
		t.Fatalf("the horizon is %d, and it has waited %d days for %v", c.Barriers.safeMinute(), days, names)
	}
	c.keeper.GatewayReckoned(gateway, &peer.Reckoned{Number: c.post.sent[len(c.post.sent)-1].(*peer.Reckon).Number})
	c.tend()
	if c.Barriers.safeMinute() != 200 {
		t.Errorf("the horizon is %d", c.Barriers.safeMinute())
	}
}

func TestABarrierWaitsForACoreThatHasJoinedAndTakesNoOtherAnswer(t *testing.T) {
	c := newCrossings()
	others := slices.DeleteFunc(coresOf(counted), func(core session.ShardID) bool { return core == secondPlane })
	c.minute = 100
	c.Barriers.Raise(&RaiseBarrier{others})
	c.reach(100, others...)
	c.reach(40, secondPlane)
	if sent := fed[*peer.Barrier](&fixture{State: c.State, now: 1, read: c.read}, secondPlane); c.Barriers.safeMinute() != 0 || len(sent) != 1 {
		t.Fatalf("the horizon is %d, and the new core was sent %d barriers", c.Barriers.safeMinute(), len(sent))
	}
	c.reach(100, secondPlane)
	if c.Barriers.safeMinute() != 100 {
		t.Errorf("the horizon is %d", c.Barriers.safeMinute())
	}
}
