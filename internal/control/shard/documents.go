package shard

import (
	"bytes"
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// Every shard's log holds the federation's signed documents. A leader logs each that its process has, and a replica hands its process
// each that it applies. So a replica that has caught up has all that its shard had, whatever its disk and its machine's files held.
// Between shards, and within one that has no quorum, they travel by gossip.

// handAgainAfter is how long a process may take to adopt a logged document, before it is handed that again.
const handAgainAfter = 3 * time.Second

// keepDocument logs a document that the leader's process has checked.
type keepDocument struct{ signed.Document }

// documents joins the log to the process's gossip.
type documents struct {
	peer   *gossip.Peer // nil if Config.Fetched is
	handAt mono.Time
	askers map[session.ShardID]session.NodeID // the node of each shard that last asked this one for a lease
}

// poll sends to a shard by a link that leases keep open anyway. Only a home's leader has links to the shards that are no homes.
func (s *Shard) poll(to session.ShardID, preferred int, msg []byte) {
	if s.lead != nil { // followers keep to replicas of their own, so a home's leader alone can withhold nothing
		preferred = s.post.leaders[to]
	}
	if s.cfg.Topology.IsHome(to) {
		s.cfg.Network.InPassing(to.Node(preferred), true, true, msg)
	} else if asker := s.documents.askers[to]; asker != 0 {
		s.cfg.Network.InPassing(asker, false, true, msg)
	}
}

func (s *Shard) startGossip() {
	s.documents.askers = map[session.ShardID]session.NodeID{}
	if s.cfg.Fetched == nil {
		return
	}
	s.documents.peer = gossip.NewPeer(gossip.Config{
		Self:    s.cfg.Self,
		ToNode:  func(to session.NodeID, msg []byte) { s.cfg.Network.InPassing(to, false, true, msg) },
		ToShard: s.poll,
		Fetched: s.cfg.Fetched,
	}, s.cfg.Documents)
}

// SetDocuments tells the Shard what its process has. It follows SetTopology, and needs Config.Fetched.
func (s *Shard) SetDocuments(state gossip.State) { s.documents.peer.SetState(state) }

// spreadDocuments runs on each tick.
func (s *Shard) spreadDocuments() {
	d := &s.documents
	if d.peer == nil {
		return
	}
	d.peer.Flush(s.now, s.lead != nil)
	if s.lead != nil {
		s.lead.logDocuments(d.peer.Documents())
	}
	if s.now < d.handAt {
		return
	}
	for _, logged := range s.machine.documents {
		if d.peer.Documents().Lacks(logged.Version) && !d.peer.MayBeSuperseded(s.now, logged.Version) {
			d.handAt = s.now.Add(handAgainAfter)
			s.cfg.Fetched(logged)
		}
	}
}

func (l *lead) logDocuments(held signed.Set) {
	for _, d := range held {
		if l.s.machine.documents.Lacks(d.Version) && !l.proposed[d.Version] {
			l.proposed[d.Version] = true
			l.add(&keepDocument{d}, true)
		}
	}
}

func (s *Shard) keepDocument(d signed.Document) {
	s.machine.documents = s.machine.documents.With(d)
	s.documents.handAt = 0
}

// publish gives a revision to one document only.
func (m *machine) publish(d signed.Document) error {
	logged := m.documents.Latest(d.Kind)
	if !m.documents.Lacks(d.Version) && !bytes.Equal(logged.Text(), d.Text()) {
		return fmt.Errorf("another command has published revision %d; run `baton pull`, and edit that", logged.Revision)
	}
	m.documents = m.documents.With(d)
	return nil
}

func (s *Shard) describeGossip(st *admin.NodeStatus) {
	if s.documents.peer == nil {
		return
	}
	t := s.cfg.Topology
	var forked session.NodeID
	for _, heard := range s.documents.peer.Heard() {
		if t.Stateless(heard.Node) {
			st.PeerFiles = append(st.PeerFiles, admin.PeerFile{Node: heard.Node, Digest: heard.Digest})
		}
		if heard.Forked {
			forked = heard.Node
		}
	}
	if forked != 0 {
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.FileDiffers,
			Text: fmt.Sprintf("%s has another federation file as revision %d; run `baton apply` with the file that you want", t.NodeName(forked), t.Revision)})
	}
}
