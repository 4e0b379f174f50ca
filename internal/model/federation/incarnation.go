package federation

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"baton/internal/model/session"
)

// RaiseIncarnations gives each node of f at least the incarnation that it has in old, and a higher one if it has moved.
// The process at its old place may still run, and its shard must be able to tell the two apart.
func (f *File) RaiseIncarnations(old *Topology) {
	for _, c := range f.Cores {
		for s, shard := range c.Shards {
			for r := range shard.Nodes {
				is, was := &shard.Nodes[r], old.Node(c.ID.Shard(s).Node(r))
				if was == nil || c.Kind.Stateless() {
					continue
				}
				is.Incarnation = max(is.Incarnation, was.Incarnation)
				if is.Incarnation == was.Incarnation && is.Reached() != was.Reached() {
					is.Incarnation++
				}
			}
		}
	}
}

// keepsIncarnations fails if t would bring back a process that old has shut out.
func (t *Topology) keepsIncarnations(old *Topology) error {
	for _, id := range t.Nodes() {
		if was := old.Node(id); was != nil && t.Node(id).Incarnation < was.Incarnation {
			return fmt.Errorf("the incarnation of %s cannot fall from %d to %d", t.NodeName(id), was.Incarnation, t.Node(id).Incarnation)
		}
	}
	return nil
}

// The process that a move has left behind must not take its successor's links. So each handshake tells a node its place, and
// one that is elsewhere breaks off. A place has the address too, since release 0.4.0 moved nodes and raised no incarnation.

// PlaceBytes is the length of a place: the file's revision, and a hash of the node's address and incarnation in it.
const PlaceBytes = 16

// Place returns what to tell a node, or nil if no move can have displaced it.
func (t *Topology) Place(id session.NodeID) []byte {
	n := t.Node(id)
	if t.Revision == 0 || n == nil {
		return nil
	}
	return append(binary.BigEndian.AppendUint64(nil, t.Revision), n.hashPlace()...)
}

// LeftBehind reports whether a place is from a later file than t, and has the node elsewhere.
func (t *Topology) LeftBehind(id session.NodeID, place []byte) bool {
	n := t.Node(id)
	return n != nil && binary.BigEndian.Uint64(place) > t.Revision && !bytes.Equal(place[8:], n.hashPlace())
}

func (n *Node) hashPlace() []byte {
	hash := sha256.Sum256(binary.BigEndian.AppendUint32([]byte(n.Reached()), n.Incarnation))
	return hash[:PlaceBytes-8]
}

// Displaces reports whether t leaves a node's process under old out of reach, or shuts it out.
func (t *Topology) Displaces(old *Topology, id session.NodeID) bool {
	was, is := old.Node(id), t.Node(id)
	return was != nil && is != nil && (was.Reached() != is.Reached() || was.Incarnation != is.Incarnation)
}
