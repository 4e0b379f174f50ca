package phone

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

var rightCookie = radio.Cookie{1}

// cell is a phone under two cores, whose beacons a test sends.
type cell struct {
	*Beam
	p      *phone
	inCall bool
}

func newCell(inCall bool) *cell { return newCellIn(federationtest.Small(), inCall) }

func newCellIn(t *federation.Topology, inCall bool) *cell {
	var w witness
	b := NewBeam(Config{Topology: t, Rand: rand.NewChaCha8([32]byte{})}, &w, &w)
	p := b.at(mono.Time(time.Hour), b.Add(SIM{}, 1))
	p.beacons = []Beacon{{federationtest.Plane.Core(), mono.Never}, {federationtest.Other.Core(), mono.Never}}
	p.state, p.id, p.address, p.heardAt, p.servedBy = served, 1, 3, b.now, federationtest.Plane.Shard()
	p.setEpoch(1, radio.NewCipher(session.Key{}))
	p.tune(federationtest.Plane.Core())
	c := &cell{b, p, inCall}
	p.active()
	p.listen()
	c.welcome(federationtest.Plane, 8*time.Millisecond)
	c.welcome(federationtest.Other, 8*time.Millisecond)
	return c
}

func (c *cell) welcome(from session.NodeID, roundTrip time.Duration) {
	token := c.monitor.secret + uint64(c.now)
	c.advance(c.now.Add(roundTrip))
	c.monitor.takeWelcome(c.now, from, &radio.Welcome{Token: token, Cookie: rightCookie})
}

// run has the phone send, and get no answer, while some nodes say that they hear others. It stops if the phone changes core.
func (c *cell) run(d time.Duration, onAir ...session.NodeID) (took time.Duration) {
	start, core := c.now, c.p.node.Core()
	for ; c.now.Sub(start) < d && c.p.node.Core() == core; c.advance(c.now.Add(frameEvery)) {
		for _, node := range onAir {
			c.monitor.takeBeacon(c.now, node, &radio.Beacon{Cookie: rightCookie, SentAt: c.now})
		}
		if c.p.listen(); c.inCall {
			c.p.flows.voiceAt = c.now
		}
		c.p.expect(dataPatience)
		if c.p.step(); c.p.state == searching && c.inCall {
			c.p.moveOn()
		}
		c.Flush(c.now)
	}
	return c.now.Sub(start)
}

// An overloaded core answers some phones and not others. If those left, they would overload its neighbour too.
func TestAPhoneStaysWithACoreThatHearsOthers(t *testing.T) {
	for inCall, within := range map[bool]time.Duration{true: 100 * time.Millisecond, false: time.Second} {
		c := newCell(inCall)
		if took := c.run(3*time.Second, federationtest.Plane, federationtest.Other); c.p.state != served {
			t.Errorf("in a call %v, it left after %v", inCall, took)
		}
		if took := c.run(time.Minute, federationtest.Other); c.p.state != searching || took > within {
			t.Errorf("in a call %v, it is in state %d, %v after its core fell silent", inCall, c.p.state, took)
		}
	}
}

// A whole footprint asks at once, so a live core's offer may be slow.
func TestACallWaitsForAnOfferWhileItsOwnCoreIsSilent(t *testing.T) {
	c := newCell(true)
	c.run(time.Second, federationtest.Other)
	if took := c.run(10*time.Second, federationtest.Other); c.p.node.Core() != federationtest.Other.Core() {
		t.Errorf("it went back after %v", took)
	}
}

func TestASearchingCallGoesBackToItsOwnCoreHoweverBadItsBeacons(t *testing.T) {
	c := newCell(true)
	c.run(time.Second, federationtest.Other)
	for start := c.now; c.p.node.Core() != federationtest.Plane.Core(); {
		c.monitor.takeBeacon(c.now, federationtest.Plane, &radio.Beacon{Cookie: rightCookie, SentAt: c.now, LostHomes: []session.ShardID{c.p.id.Home()}})
		if c.advance(c.now.Add(2 * steadyGap)); c.run(listenEvery, federationtest.Other) > 0 && c.now.Sub(start) > time.Second {
			t.Fatal("it stays at a core that makes no offer")
		}
	}
}

func TestACallSendsNoProbeToASilentCoreAndGoesToNoneThatItCannotHear(t *testing.T) {
	c := newCell(true)
	c.run(time.Second/10, federationtest.Plane)
	sent := c.p.counter
	if c.run(time.Second); c.p.state != served || c.p.counter != sent {
		t.Errorf("it is in state %d, and has sent %d records", c.p.state, c.p.counter-sent)
	}
}

func TestForgedAndReplayedBeaconsAreNotHeard(t *testing.T) {
	c := newCell(true)
	c.run(time.Second, federationtest.Plane)
	s := c.monitor.replica(federationtest.Plane)
	was := *s
	c.monitor.takeWelcome(c.now, federationtest.Plane, &radio.Welcome{Token: uint64(c.now), Cookie: radio.Cookie{2}})
	c.monitor.takeWelcome(c.now, federationtest.Plane, &radio.Welcome{Token: c.monitor.secret + uint64(s.askedAt), Cookie: radio.Cookie{2}})
	c.monitor.takeBeacon(c.now, federationtest.Plane, &radio.Beacon{Cookie: radio.Cookie{2}, SentAt: mono.Never})
	c.monitor.takeBeacon(c.now, federationtest.Plane, &radio.Beacon{Cookie: rightCookie, SentAt: s.SentAt})
	if s.heardAt != was.heardAt || s.Cookie != was.Cookie || s.SentAt != was.SentAt {
		t.Errorf("%+v became %+v", was, *s)
	}
}

func TestAFewSlowAnswersDoNotSlowAnEscapeButASlowerRadioDoes(t *testing.T) {
	const quick, slow = 8 * time.Millisecond, 60 * time.Millisecond
	c := newCell(true)
	answerFor := func(span time.Duration) {
		for until := c.now.Add(span); c.now < until; c.advance(c.now.Add(listenEvery)) {
			c.welcome(federationtest.Plane, slow)
		}
	}
	if answerFor(time.Second / 2); c.p.roundTrip() != quick {
		t.Errorf("it reckons with %v", c.p.roundTrip())
	}
	if answerFor(5 * time.Second / 2); c.p.roundTrip() != slow {
		t.Errorf("it still reckons with %v", c.p.roundTrip())
	}
}

// Bug 95. The one sibling that is left has a long turn in every 100 ms.
func TestAFullReplicaIsFoundDeadBesideASiblingWithLongTurns(t *testing.T) {
	c, shard := newCell(true), federationtest.Plane.Shard()
	welcomed := *c.monitor.replica(federationtest.Plane)
	c.monitor.shard(shard).replicas = []replicaView{welcomed, welcomed}
	dead, sibling := shard.Node(0), shard.Node(1)
	beacon := func(from session.NodeID, after time.Duration) {
		c.advance(c.now.Add(after))
		c.monitor.takeBeacon(c.now, from, &radio.Beacon{Cookie: rightCookie, SentAt: c.now, Busy: 100})
	}
	beacon(dead, frameEvery)
	diedAt := c.now
	for _, ms := range []time.Duration{20, 20, 20, 40, 20, 20, 20, 40, 20} {
		beacon(sibling, ms*time.Millisecond)
		silence := c.now.Sub(diedAt)
		if down := c.monitor.shard(shard).down.Has(0); down != (silence >= 3*beaconPatience) {
			t.Errorf("after %v it is down: %v", silence, down)
		}
	}
}

// Bug 2206. An edge whose turns took 55 ms kept its calls on a dead replica for as long as that was away.
func TestABeamWithLongTurnsFindsADeadReplicaAndNoLiveOne(t *testing.T) {
	const turn = 6 * radio.BeaconEvery
	c, shard := newCell(true), federationtest.Plane.Shard()
	welcomed := *c.monitor.replica(federationtest.Plane)
	c.monitor.shard(shard).replicas = []replicaView{welcomed, welcomed, welcomed}
	for live := 3; live >= 2; live-- {
		for range 2 {
			c.advance(c.now.Add(turn))
			for waited := turn - radio.BeaconEvery; waited >= 0; waited -= radio.BeaconEvery {
				for replica := range live {
					c.monitor.waited = waited
					c.monitor.takeBeacon(c.now, shard.Node(replica), &radio.Beacon{Cookie: rightCookie, SentAt: c.now.Add(-waited)})
				}
			}
		}
		if down := c.monitor.shard(shard).down; down != 0b111&^(1<<live-1) {
			t.Errorf("%d replicas are heard, and those that are down are %b", live, down)
		}
	}
}

// Fault 2791. An edge's UEs may be all that a core has, and its turns wait to leave.
func TestACoreIsDeafOnlyToWhatHasLeft(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		leftSince, leftUntil, waited time.Duration // before the beacon is read
		deaf                         bool
	}{
		"all has left in time":          {time.Second, 0, 0, true},
		"nothing has left lately":       {time.Second, 70 * ms, 0, false},
		"it has only just left":         {5 * ms, 0, 0, false},
		"the beacon is from that break": {80 * ms, 0, 80 * ms, false},
	} {
		c, node := newCell(true), federationtest.Plane
		for range 10 {
			c.advance(c.now.Add(frameEvery))
			c.monitor.speakTo(c.now, node)
			c.monitor.takeBeacon(c.now, node, &radio.Beacon{Cookie: rightCookie, SentAt: c.now})
		}
		c.LeftSteadily(c.now.Add(-test.leftSince), c.now.Add(-test.leftUntil))
		c.monitor.noteWait(test.waited)
		c.monitor.takeBeacon(c.now, node, &radio.Beacon{Cookie: rightCookie, SentAt: c.now + 1, Quiet: 60 * ms})
		if deaf := c.monitor.replica(node).deaf; deaf != test.deaf {
			t.Errorf("%s: it takes the replica for deaf: %v", name, deaf)
		}
	}
}

// Bug 3386.
func TestAPressedBeamsCallStaysOnItsReplicaAndAnEmergencyKeepsTwo(t *testing.T) {
	plane := federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3}
	topology, err := federation.New(federationtest.File(1<<15, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}, plane, plane))
	if err != nil {
		t.Fatal(err)
	}
	for _, emergency := range []bool{false, true} {
		c := newCellIn(topology, true)
		p, shard := c.p, federationtest.Plane.Shard()
		p.chooseLegs(shard, p.address)
		first, all := p.node, []session.NodeID{shard.Node(0), shard.Node(1), shard.Node(2)}
		for _, node := range all {
			c.welcome(node, 8*time.Millisecond)
		}
		talk := func(onAir []session.NodeID) {
			for range 50 {
				c.Pressed(c.now)
				if p.heardFrom(p.node); emergency {
					p.flows.exempt = &exempt{locatedAt: c.now}
				}
				c.run(frameEvery, onAir...)
				p.tendLegs()
			}
		}
		if talk(all); (p.second() != p.node) != emergency {
			t.Errorf("in an emergency: %v, and it uses %v and %v", emergency, p.node, p.second())
		}
		talk(slices.DeleteFunc(slices.Clone(all), func(n session.NodeID) bool { return n == first }))
		without := p.replicas
		if talk(all); without.Has(first.Replica()) || !without.Has(p.replicas.Of(0)) && !without.Has(p.replicas.Of(1)) {
			t.Errorf("in an emergency: %v, and it has gone from %v to %v, and then to %v", emergency, first, without, p.replicas)
		}
	}
}
