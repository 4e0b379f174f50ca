package sim

import (
	"hash/maphash"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/control/anchor"
	"baton/internal/control/shard"
	"baton/internal/dataplane/leg"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// This file is a life as a driver.Tap. It shows the checker what the mesh
// encrypts, and does to messages what shard.Network allows and the mesh seldom does.

// letter identifies a message between two shards.
type letter struct {
	from, to session.NodeID
	hash     uint64
}

var letterSeed = maphash.MakeSeed()

// Ordered implements driver.Tap.
func (l *life) Ordered(h *session.Held) {
	l.checkUnchanged(h)
}

// Held implements driver.Tap.
func (l *life) Held(h *session.Held) {
	l.w.checkHold(l, h)
	if l.w.onlooker != nil {
		l.w.onlooker.held(l, h)
	}
}

// Routed implements driver.Tap.
func (l *life) Routed(r *anchor.Route) {
	l.w.log("%v routes %x epoch %d to %v", l.id, r.ID, r.Epoch, r.Owner)
}

// FrameArrived implements driver.Tap.
func (l *life) FrameArrived(from session.NodeID, b []byte) bool {
	var f frame.Frame
	if l.w.oneLeg && l.w.topology.Is(from.Core(), federation.Gateway) && f.Parse(b) && f.Leg != 0 { // a gateway has no tap of its own
		return false
	}
	if l.w.trace != nil {
		l.w.log("%v has from %v a frame of kind %#x with %v", l.id, from, b[0], l.w.packetIn(b))
	}
	return true
}

// Links implements driver.Tap.
func (l *life) Links(m leg.Mesh) leg.Mesh { return shedding{m, l.w} }

// shedding is a node's mesh, which sheds every frame of leg 1 while the world has one leg.
type shedding struct {
	leg.Mesh
	w *world
}

func (s shedding) Carry(now mono.Time, to session.NodeID, c session.Carriage, size int) []byte {
	if s.w.oneLeg && c.Route != 0 {
		return make([]byte, size)
	}
	s.w.sent.records++
	return s.Mesh.Carry(now, to, c, size)
}

// MessageSent implements driver.Tap.
func (l *life) MessageSent(to session.NodeID, msg []byte) {
	l.w.sent.records++
	if to.Shard() == l.id.Shard() {
		return
	}
	key := letter{l.id, to, maphash.Bytes(letterSeed, msg)}
	if l.w.firstSent[key] == 0 {
		l.w.firstSent[key] = l.w.now
	}
}

// MessageArrived implements driver.Tap.
func (l *life) MessageArrived(from session.NodeID, msg []byte) bool {
	w, n, kept := l.w, l.node, slices.Clone(msg)
	if w.intercept != nil && w.intercept(from, n.id, kept) {
		return false
	}
	if w.trace != nil {
		for _, m := range shard.MessagesIn(msg) {
			w.log("%v has from %v %T", n.id, from, m)
		}
	}
	again := func() { n.inject(from, kept) }
	w.record(again)
	if w.chance(w.mesh.repeat) {
		w.after(w.between(0, w.mesh.shuffle), again)
	}
	if w.chance(w.mesh.late) {
		w.after(w.between(0, w.mesh.lateBy), again)
		return false
	}
	l.noteWord(from, msg)
	l.messageBytes += len(msg)
	return true
}

// inject gives the node's present life a message that the mesh did not just deliver.
func (n *node) inject(from session.NodeID, msg []byte) {
	if n.life != nil {
		n.life.noteWord(from, msg)
		n.life.driver.Submit(func(s *shard.Shard) { s.Receive(from, slices.Clone(msg)) })
	}
}

func (l *life) noteWord(from session.NodeID, msg []byte) {
	if from.Shard() != l.id.Shard() {
		sentAt := l.w.firstSent[letter{from, l.id, maphash.Bytes(letterSeed, msg)}]
		shards := [2]session.ShardID{l.id.Shard(), from.Shard()}
		l.w.wordAt[shards] = max(l.w.wordAt[shards], sentAt)
	}
}
