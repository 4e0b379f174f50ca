package gateway

import (
	"net/netip"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// stretch is some frames of a call: whether the phone speaks, whether that arrives, and whether the far end speaks.
type stretch struct {
	frames                int
	phone, arrives, other bool
}

func play(stretches ...stretch) (last peer.Calls) {
	var (
		cs     calls
		c      call
		number frame.Number
	)
	now := mono.Time(time.Hour)
	for _, s := range stretches {
		for range s.frames {
			now = now.Add(20 * time.Millisecond)
			if s.phone {
				number++
			}
			if s.arrives {
				cs.heard(now, &c, number)
			}
			if s.other {
				cs.sent(now, &c, func() bool { return false })
			}
			report, _ := cs.report(now)
			if report != nil {
				last = *report
			}
		}
	}
	return last
}

func TestAGatewayTellsADropFromAPause(t *testing.T) {
	talk := stretch{100, true, true, true}
	for name, c := range map[string]struct {
		middle      []stretch
		lost, drops uint64
	}{
		"a clean call":                  {},
		"a loss too short to drop it":   {[]stretch{{14, true, false, true}}, 14, 0},
		"a long loss":                   {[]stretch{{20, true, false, true}}, 20, 1},
		"a long loss both ways":         {[]stretch{{20, true, false, false}}, 20, 1},
		"a phone that cannot send":      {[]stretch{{20, false, false, true}}, 0, 1},
		"both ends pause":               {[]stretch{{100, false, false, false}}, 0, 0},
		"the far end calls back, first": {[]stretch{{100, false, false, false}, {50, false, false, true}}, 0, 0},
	} {
		got := play(append(append([]stretch{talk}, c.middle...), talk)...)
		if got.Talking != 1 || got.Lately.Sent-got.Lately.Heard != c.lost || got.Lately.Drops != c.drops || got.Lately != got.Total {
			t.Errorf("%s: got %+v, want %d lost and %d drops", name, got, c.lost, c.drops)
		}
	}
}

// Bugs 3061 and 3181.
func TestAGatewayListsNoDropThatItHasNotWitnessed(t *testing.T) {
	const began = mono.Time(time.Hour)
	after := began.Add(2 * time.Second)
	for name, c := range map[string]struct {
		missing        frame.Number
		stopped, talks bool
		drops          uint64
	}{
		"a loss":                                   {missing: 99, drops: 1},
		"a successor's leap between two calls":     {missing: flow.VoiceLeap - 100},
		"that leap while the far end talks":        {missing: flow.VoiceLeap - 100, talks: true, drops: 1},
		"a few frames at the beginning of a call":  {missing: 5},
		"what went elsewhere while it was stopped": {missing: 99, stopped: true},
	} {
		var cs calls
		var call call
		cs.sent(began, &call, nil)
		cs.heard(began, &call, 1)
		for now := began; c.talks && now <= after; now = now.Add(20 * time.Millisecond) {
			cs.sent(now, &call, func() bool { return false })
		}
		if c.stopped {
			cs.stop.runs(began)
			cs.stop.runs(after)
		}
		if cs.heard(after, &call, 2+c.missing); cs.total.Drops != c.drops {
			t.Errorf("%s: it has %+v", name, cs.drops)
		}
	}
}

// Bug 4283. Each flow has its own numbers, so those of a call that returns follow each other.
func TestACallThatIsSoonInvitedBackWasNotSilent(t *testing.T) {
	const began = mono.Time(time.Hour)
	for _, goesOn := range []bool{false, true} {
		var cs calls
		var c call
		for n := range frame.Number(40) {
			now := began.Add(time.Duration(n) * 20 * time.Millisecond)
			cs.sent(now, &c, func() bool { return false })
			switch {
			case n == 10:
				c.invited(now)
			case n == 0, n == 11 && goesOn, n == 39:
				cs.heard(now, &c, c.high+1)
			}
		}
		if (cs.total.Drops == 1) != goesOn { // a call that was heard after the offer has since dropped here
			t.Errorf("heard after the offer: %v, and it has %+v", goesOn, cs.drops)
		}
	}
}

// Bug 365.
func TestASilenceCountsAsOneDropHoweverItEnds(t *testing.T) {
	const second = 50
	talk, over := stretch{100, true, true, true}, stretch{70 * second, false, false, false}
	for name, c := range map[string]struct {
		rest        []stretch
		lost, drops uint64
	}{
		"it ends after 50 s":            {[]stretch{{50 * second, true, false, true}, talk}, 50 * second, 1},
		"it ends after 65 s":            {[]stretch{{65 * second, true, false, true}, talk}, 65 * second, 1},
		"both hang up after 8 s":        {[]stretch{{8 * second, true, false, true}, over}, 0, 1},
		"and the next call drops too":   {[]stretch{{8 * second, true, false, true}, over, talk, {20, true, false, true}, talk}, 20, 2},
		"the far end hangs up 4 s late": {[]stretch{{4 * second, false, false, true}, over, talk}, 0, 0},
	} {
		if got := play(append([]stretch{talk}, c.rest...)...).Total; got.Sent-got.Heard != c.lost || got.Drops != c.drops {
			t.Errorf("%s: got %+v, want %d lost and %d drops", name, got, c.lost, c.drops)
		}
	}
}

func TestAnOutageShowsWhileItLastsAndThenPasses(t *testing.T) {
	talk, outage := stretch{100, true, true, true}, stretch{150, true, false, true}
	if got := play(talk, outage); got.Talking != 0 || got.Silent != 1 {
		t.Errorf("during the outage: %+v", got)
	}
	if got := play(talk, outage, stretch{1000, true, true, true}); got.Silent != 0 || got.Lately != (peer.Voice{Sent: 500, Heard: 500, Drops: 1}) {
		t.Errorf("20 s after it: %+v", got)
	}
	if got := play(talk, outage, stretch{3100, true, true, true}); got.Lately.Drops != 0 || got.Total.Drops != 1 || got.Total.Sent-got.Total.Heard != 150 {
		t.Errorf("a minute after it: %+v", got)
	}
}

// twoNodes returns a federation with two gateway nodes, the one that the caller belongs to, and the other.
func twoNodes() (topology *federation.Topology, own, other session.NodeID) {
	f := pathtest.File()
	shard := &f.Cores[len(f.Cores)-1].Shards[0]
	shard.Nodes = append(shard.Nodes, federation.Node{Address: netip.MustParseAddrPort("198.51.100.1:1")})
	topology = pathtest.Index(f)
	own = newRig(pathtest.Gateway.Node(0), topology).links.OwnGateway(caller, pathtest.FarEnd)
	return topology, own, pathtest.Gateway.Node(1 - own.Replica())
}

// postbox hands a node's messages to the others at once.
type postbox struct {
	messenger
	from  session.NodeID
	nodes map[session.NodeID]*rig
}

func (b postbox) Send(now mono.Time, to session.NodeID, _ mesh.Lane, msg []byte) {
	handler{b.nodes[to].Gateway}.Message(now, b.from, msg)
}

// Bug 379.
func TestASilentCallCountsWhicheverNodeItsDownlinkEntersBy(t *testing.T) {
	topology, own, other := twoNodes()
	talk := stretch{100, true, true, true}
	for name, c := range map[string]struct {
		rest   []stretch
		silent bool
		drops  uint64
	}{
		"it falls silent for good":      {[]stretch{{500, true, false, true}}, true, 1},
		"it resumes after 8 s":          {[]stretch{{400, true, false, true}, talk}, true, 1},
		"it cannot send for a second":   {[]stretch{{50, false, false, true}, talk}, true, 1},
		"both ends pause":               {[]stretch{{100, false, false, false}, talk}, false, 0},
		"both hang up":                  {[]stretch{{500, false, false, false}}, false, 0},
		"the far end calls back, first": {[]stretch{{100, false, false, false}, {50, false, false, true}, talk}, false, 0},
	} {
		for _, entersBy := range []session.NodeID{own, other} {
			nodes := map[session.NodeID]*rig{own: newRig(own, topology), other: newRig(other, topology)}
			for id, r := range nodes {
				r.counts.messenger = postbox{from: id, nodes: nodes}
			}
			var number frame.Number
			for i, s := range append([]stretch{talk}, c.rest...) {
				for j := range s.frames {
					now := nodes[own].links.Now.Add(20 * time.Millisecond)
					if s.phone {
						number++
					}
					if s.arrives {
						nodes[own].takes(anAnchor, account, 1, 0, number)
					}
					nodes[own].links.Now = now
					if s.other {
						nodes[entersBy].SendPacket(now, pathtest.UDP(pathtest.FarEnd, caller, 5004, 5004, 88, true))
					}
					if i+j == 0 && entersBy != own {
						nodes[entersBy].introduce()
					}
					nodes[entersBy].tellTalkers(now)
				}
			}
			a, b := &nodes[own].calls, &nodes[other].calls
			if silent, drops := a.silent+b.silent, a.total.Drops+b.total.Drops; (silent == 1) != c.silent || silent > 1 || drops != c.drops {
				t.Errorf("%s, by its own node: %v: %d calls are silent, and %d have dropped", name, entersBy == own, silent, drops)
			}
		}
	}
}

// Bug 364. A node has heard a call, hears it no more, and goes on passing its downlink.
func TestACallIsSilentOnlyAtTheNodeThatShouldHearIt(t *testing.T) {
	topology, own, standIn := twoNodes()
	for name, c := range map[string]struct {
		at, down         session.NodeID
		stranded, silent bool
	}{
		"at its own node":                      {own, 0, false, true},
		"at one that it has left for that":     {standIn, 0, false, false},
		"at one that stands in for that":       {standIn, own, false, true},
		"at its own, which has no way out":     {own, 0, true, false},
		"at that one, with nowhere else to go": {own, standIn, true, true},
	} {
		r := newRig(c.at, topology)
		r.sent.Down = map[session.NodeID]bool{c.down: true}
		listen := func(d time.Duration) {
			for range d / (20 * time.Millisecond) {
				r.SendPacket(r.links.Now.Add(20*time.Millisecond), pathtest.UDP(pathtest.FarEnd, caller, 5004, 5004, 88, true))
			}
		}
		for n := range frame.Number(10) {
			r.takes(anAnchor, account, 1, 0, n+1)
			listen(20 * time.Millisecond)
		}
		r.SetStranded(c.stranded)
		listen(2 * lostAfter)
		r.sent.Down = map[session.NodeID]bool{own: true, standIn: true} // the call has yet to turn back
		listen(100 * time.Millisecond)
		if (r.calls.silent > 0) != c.silent || (r.calls.total.Drops > 0) != c.silent {
			t.Errorf("%s: %d calls are silent, and %d have dropped", name, r.calls.silent, r.calls.total.Drops)
		}
	}
}

// Bug 373. The phone's data stays at another node, so its anchor has this one invite it again and again.
func TestACallCountsOnceThoughItsPhoneIsInvitedForItsData(t *testing.T) {
	r := newRig(pathtest.Gateway.Node(0), pathtest.Topology)
	invite := func() {
		ask := &frame.Ask{Instead: frame.GatewayIncarnation(pathtest.Gateway.Node(1), 1), Why: frame.Uneven}
		r.offer(anAnchor, frame.Frame{Origin: frame.Origin{ID: uint64(account.Session), Epoch: 1}, Packet: frame.PackNote(nil, caller, pathtest.FarEnd, 0, ask)})
	}
	r.takes(anAnchor, account, 1, 0, 1)
	invite()
	r.takes(anAnchor, account, 1, 0, 4)
	r.links.Now = r.links.Now.Add(2 * dropAfter) // which it may have spent at the other
	invite()
	r.takes(anAnchor, account, 1, 0, 9)
	if r.calls.talking != 1 || r.calls.total != (peer.Voice{Sent: 5, Heard: 3}) {
		t.Errorf("%d calls are talking, with %+v", r.calls.talking, r.calls.total)
	}
}
