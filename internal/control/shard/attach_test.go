package shard

import (
	"encoding/binary"
	"testing"
	"time"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

func (w *world) attachOf(imsi session.IMSI, named session.CoreID) *radio.Attach {
	var ephemeral [32]byte
	binary.BigEndian.PutUint64(ephemeral[8:], w.random.Uint64())
	return &radio.Attach{Transaction: w.random.Uint64(), Home: named, SUCI: aka.Conceal(imsi, 2, w.topology.HomeKey, ephemeral)}
}

// hear returns what a phone is told within a time of saying something to a node.
func (m *member) hear(message peer.Relay, within time.Duration) (told []any) {
	message.Node, m.told = m.id, nil
	m.Relay(&message)
	m.w.run(within)
	for _, r := range m.told {
		if r.Radio == message.Radio {
			told = append(told, r.Message)
		}
	}
	return told
}

func isChallenge(told []any) bool {
	if len(told) != 1 {
		return false
	}
	_, ok := told[0].(*radio.Challenge)
	return ok
}

func isRefusal(told []any, cause session.Cause) bool {
	if len(told) != 1 {
		return false
	}
	refusal, ok := told[0].(*radio.Refusal)
	return ok && refusal.Cause == cause
}

func TestAGroundCoreThatIsDownKeepsOutOnlyItsOwnSubscribers(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneOnGround, oneOnGround, oneOnGround, oneInOrbit)
	plane, down := w.nodes[4], w.nodes[1].id
	told := plane.hear(peer.Relay{Message: w.attachOf(imsi, 0)}, time.Second)
	if !isRefusal(told, session.CauseUnknownSubscriber) {
		t.Errorf("a stranger is told %v", told)
	}
	w.lost = func(from, to session.NodeID) bool { return from == down || to == down }
	w.run(2 * time.Second)
	for i := range 18 {
		home, named := w.nodes[[]int{0, 2, 3}[i%3]], session.CoreID(i%2) // it names no home, or the first
		w.ask(home, home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(i)}}})
		told := plane.hear(peer.Relay{Message: w.attachOf(numbered(i), named)}, 2*time.Second)
		if !isChallenge(told) {
			t.Fatalf("a subscriber of %v that names core %d is told %v", home.id, named, told)
		}
		c := told[0].(*radio.Challenge)
		answer := aka.Respond(aka.Keys{}, 0, c.RAND, c.AUTN, w.topology.ServingNetwork())
		plane.hear(peer.Relay{Message: &radio.Response{Session: c.Session, RESStar: answer.RESStar}}, 2*time.Second)
		got := home.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{numbered(i)}})[0].Session
		if got.ID == 0 || w.topology.AnchorOf(got.Address) == down.Shard() {
			t.Fatalf("a subscriber of %v has the session %+v", home.id, got)
		}
	}
}

func TestAFloodOfAttachesIsPacedAndKeepsNobodyOut(t *testing.T) {
	const phone = session.Endpoint(10<<16 | 7)
	for name, flooder := range map[string]func(i int) (session.NodeID, session.Endpoint){
		"another port": func(int) (session.NodeID, session.Endpoint) { return federationtest.Plane, phone + 1 },
		"every port of an address": func(i int) (session.NodeID, session.Endpoint) {
			return federationtest.Plane, session.Endpoint(11<<16 | i&0xffff)
		},
		"every address, at a plane": func(i int) (session.NodeID, session.Endpoint) { return federationtest.Other, session.Endpoint(i << 16) },
	} {
		w := newWorld(t, 1, oneOnGround, oneInOrbit, oneInOrbit)
		home, plane := w.nodes[0], w.nodes[1]
		w.ask(home, firstHome, provision)
		plane.hear(peer.Relay{Message: w.attachOf(imsi, 0)}, time.Second) // so that it has a lease
		for i := range 2 * maxReveals {
			node, from := flooder(i)
			home.queueReveal(&peer.Relay{Node: node, Radio: from, Message: &radio.Attach{}})
		}
		waiting := home.reveals.waiting.Len()
		for range 10 {
			home.turn(nil)
		}
		if waiting > maxReveals || waiting-home.reveals.waiting.Len() > revealsPerTurn {
			t.Errorf("%s: of %d that waited, %d are left in the same instant", name, waiting, home.reveals.waiting.Len())
		}
		told := plane.hear(peer.Relay{Radio: phone, Message: w.attachOf(imsi, 0)}, 100*time.Millisecond)
		if !isChallenge(told) {
			t.Errorf("%s: the phone is told %v", name, told)
		}
	}
}
