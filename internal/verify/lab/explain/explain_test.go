package explain

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/verify/lab/history"
)

var (
	anchor, plane, otherPlane = session.CoreID(1).Shard(0), session.CoreID(2).Shard(0), session.CoreID(3).Shard(0)
	gateway, phones           = session.CoreID(4).Shard(0).Node(0), history.PhonesOf(4)
)

func ms(n int) mono.Time { return mono.Time(time.Duration(n) * time.Millisecond) }

func span(kind flight.Kind, from, until int) flight.Event {
	return flight.Event{Kind: kind, At: ms(from), Lasted: ms(until).Sub(ms(from))}
}

func gap(peer session.NodeID, reason string) flight.Event {
	e := span(flight.Gap, 5000, 5600)
	e.Peer, e.Reason = peer, reason
	return e
}

func state(kind flight.Kind, at int, peer session.NodeID, value uint64) flight.Event {
	return flight.Event{Kind: kind, At: ms(at), Peer: peer, Value: value}
}

type recorded map[session.NodeID][]flight.Event

// explainUplink explains a silence from 5 s to 5.6 s, of a call whose legs are on replicas 0 and 1.
func explainUplink(events recorded) Episode {
	cores := []history.Core{{ID: 1, Name: "ground", Replicas: 3}, {ID: 2, Name: "plane", Replicas: 3}, {ID: 3, Name: "other", Replicas: 3}}
	flights := []history.Flight{{Node: gateway, Name: "gateway", Part: history.GatewayPart}, {Node: phones, Name: "crowd", Part: history.PhonesPart}}
	for _, shard := range []session.ShardID{anchor, plane, otherPlane} {
		for replica := range 3 {
			flights = append(flights, history.Flight{Node: shard.Node(replica), Name: newEvidence(nil, cores).name(shard.Node(replica)), Part: history.NodePart})
		}
	}
	for i, f := range flights {
		flights[i].Recording = flight.Recording{AliveAt: ms(10_000), Events: append([]flight.Event{{Kind: flight.Start}}, events[f.Node]...)}
	}
	s := Silence{From: ms(5000), Until: ms(5600), Speaker: &Phone{Address: 3, Anchor: anchor, Serving: []session.ShardID{plane}}}
	return Explain([]Silence{s}, 1, flights, cores, ms(10_000)).Episodes[0]
}

func TestASilenceIsPutDownOnlyToWhatCouldHaveCausedIt(t *testing.T) {
	stall := span(flight.Stall, 5000, 5600)
	for name, c := range map[string]struct {
		events recorded
		want   string
	}{
		"nothing":               {nil, "unexplained  crowd"},
		"a stall off its path":  {recorded{otherPlane.Node(0): {stall}, otherPlane.Node(1): {stall}}, "unexplained  crowd"},
		"a stall before it":     {recorded{gateway: {span(flight.Stall, 4000, 4600)}}, "unexplained  crowd"},
		"an unused replica":     {recorded{anchor.Node(2): {stall}}, "unexplained  crowd"},
		"a gap that is its own": {recorded{gateway: {gap(anchor.Node(0), flight.Missing), gap(anchor.Node(1), flight.Missing)}}, "unexplained  crowd"},
		"a gap the other way":   {recorded{plane.Node(0): {gap(anchor.Node(0), flight.Delayed)}}, "unexplained  crowd"},
		"a short stall":         {recorded{phones: {span(flight.Stall, 5000, 5100)}}, "partly stall crowd"},
		"one leg of two":        {recorded{anchor.Node(0): {stall}}, "partly stall ground.0.0"},
		"one leg twice":         {recorded{anchor.Node(0): {stall}, plane.Node(0): {stall}}, "partly stall plane.0.0"},
		"one leg, and a gate":   {recorded{anchor.Node(0): {stall}, plane.Node(1): {state(flight.Gate, 3000, anchor.Node(1), 1)}}, "explained stall ground.0.0"},
		"one leg, and a gate that has opened": {
			recorded{anchor.Node(0): {stall}, plane.Node(1): {state(flight.Gate, 3000, anchor.Node(1), 1), state(flight.Gate, 4000, anchor.Node(1), 0)}}, "partly stall ground.0.0",
		},
		"the last leg":           {recorded{plane.Node(0): {span(flight.Down, 1000, 9000)}, anchor.Node(1): {stall}}, "explained stall ground.0.1"},
		"one leg, and a level":   {recorded{anchor.Node(0): {stall}, gateway: {state(flight.Level, 5000, 0, 90)}}, "explained level gateway"},
		"both forwarding leases": {recorded{plane.Node(0): {state(flight.Lease, 4970, 0, 1)}, plane.Node(1): {state(flight.Lease, 4970, 0, 1)}}, "explained lease plane.0.0"},
		"one host's network":     {recorded{anchor.Node(0): {gap(plane.Node(0), flight.Delayed)}, gateway: {gap(anchor.Node(0), flight.Delayed)}}, "partly network ground.0.0"},
		"the phones' own stall":  {recorded{phones: {stall}, plane.Node(0): {gap(phones, "")}, plane.Node(1): {gap(phones, "")}}, "own_host stall crowd"},
	} {
		e := explainUplink(c.events)
		if got := strings.Join([]string{string(e.Verdict), e.Kind, e.Where}, " "); got != c.want {
			t.Errorf("%s: got %q, want %q: %+v", name, got, c.want, e)
		}
	}
}

func TestLongTurnsInARowAreNotCalledOneStall(t *testing.T) {
	var turns []flight.Event
	for at := 5000; at < 5600; at += 20 {
		turns = append(turns, span(flight.Stall, at, at+20))
	}
	if said := fmt.Sprintf("%+v", explainUplink(recorded{gateway: turns})); !strings.Contains(said, "stalled 30 times in 600 ms") {
		t.Errorf("it says %s", said)
	}
}

// Bug 2266.
func TestAMemberThatStandsByExplainsNoSilence(t *testing.T) {
	edge := session.CoreID(5).Shard(0)
	s := Silence{From: ms(5000), Until: ms(5150), Speaker: &Phone{Standard: true, Anchor: anchor, Serving: []session.ShardID{plane}}}
	for lastRanAt, want := range map[int]Verdict{1000: Unexplained, 5000: Explained} {
		var flights []history.Flight
		for member, aliveAt := range []int{lastRanAt, 10_000} {
			recording := flight.Recording{AliveAt: ms(aliveAt), Events: []flight.Event{{Kind: flight.Start}}}
			flights = append(flights, history.Flight{Node: edge.Node(member), Part: history.EdgePart, Core: plane.Core(), Recording: recording})
		}
		if e := Explain([]Silence{s}, 1, flights, nil, ms(10_000)).Episodes[0]; e.Verdict != want {
			t.Errorf("one member last ran at %d ms: %+v", lastRanAt, e)
		}
	}
}
