package sim

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// RunPublishing is Run while operators race to publish revisions of the federation file, and hand revocations to single nodes.
// Nodes and gateways get both only as a real process does: from their logs, and by gossip.
func RunPublishing(seed uint64, trace io.Writer) Result {
	c := &chaos{world: newWorld(seed, trace)}
	c.published = &published{kept: map[session.NodeID]gossip.State{}, committed: map[uint64]string{}, revoked: map[string]session.NodeID{}}
	return c.result()
}

// spreadLimit is how long documents may take to reach every process, once the faults have ended.
const spreadLimit = 15 * second

// published is what the operators have been told, and what each process's disk has.
type published struct {
	kept      map[session.NodeID]gossip.State
	committed map[uint64]string         // the digest of each revision that was confirmed
	latest    uint64                    // of those
	revoked   map[string]session.NodeID // each token that a node has taken the revocation of, unless that has since lost its disk
	issued    int
}

// cheapSignature stands in for the authority's, which takes too long to check.
func cheapSignature(text string) ([]byte, error) {
	sum := sha256.Sum256([]byte(text))
	return sum[:], nil
}

func cheapVerify(text string, signature []byte) error {
	if want, _ := cheapSignature(text); !bytes.Equal(signature, want) {
		return errors.New("the signature is wrong")
	}
	return nil
}

// recall returns what a process starts with. Its machine's file is never replaced.
func (w *world) recall(id session.NodeID) gossip.State {
	if w.published == nil {
		return gossip.State{Topology: w.fileOf(id)}
	}
	if _, has := w.published.kept[id]; !has {
		w.published.kept[id] = gossip.NewState(w.topology)
	}
	return w.published.kept[id]
}

// forgetDocuments follows the loss of a node's disk.
func (w *world) forgetDocuments(id session.NodeID) {
	if w.published != nil {
		delete(w.published.kept, id)
		maps.DeleteFunc(w.published.revoked, func(_ string, by session.NodeID) bool { return by == id })
	}
}

// take is gossip.Follower.Take.
func (w *world) take(id session.NodeID, d signed.Document) gossip.State {
	s, err := w.recall(id).With(d, cheapVerify)
	if err != nil {
		w.fail("agreement", "%v refuses %+v: %v", id, d.Version, err)
	}
	w.log("%v takes %+v", id, d.Version)
	w.published.kept[id] = s
	return s
}

func (l *life) takeDocument(d signed.Document) {
	s := l.w.take(l.id, d)
	l.driver.SetTopology(s.Topology)
	l.driver.SetDocuments(s)
}

// fetcher returns the life's driver.Config.Fetched, which is nil in a world that publishes nothing.
func (l *life) fetcher() func(signed.Document) {
	if l.w.published == nil {
		return nil
	}
	return func(d signed.Document) {
		l.w.after(l.w.between(ms, 50*ms), func() {
			if l.life == l {
				l.takeDocument(d)
			}
		})
	}
}

func (g *gatewayNode) startGossip() {
	if g.w.published == nil {
		return
	}
	var peer *gossip.Peer
	process := g.gateway
	peer = process.Gossip(g.w.recall(g.id), func(d signed.Document) {
		g.w.after(g.w.between(ms, 50*ms), func() {
			if g.gateway != process {
				return
			}
			s := g.w.take(g.id, d)
			process.SetTopology(s.Topology)
			peer.SetState(s)
			g.w.mark("a gateway pulls a document")
		})
	})
}

var publishing = []deed{{1, (*chaos).publishAndRevoke}}

// publishAndRevoke waits for no earlier answer, so several files often want one revision.
func (c *chaos) publishAndRevoke() {
	p := c.published
	p.issued++
	file := c.topology.Clone()
	file.Revision, file.TopUpsKnownFrom = p.latest+1, time.Unix(int64(p.issued), 0).UTC()
	text, _ := yamlfile.Encode(file)                                      // a File always encodes
	d, _ := signed.Sign(cheapSignature, signed.File, file.Revision, text) // it is small
	c.request(c.topology.GroundShards[0], admin.Publish{Document: d}, func(answer any) {
		if _, refused := answer.(admin.Refusal); refused {
			c.mark("a revision is refused")
			return
		}
		if p.committed[file.Revision] != "" {
			c.fail("agreement", "two files have revision %d", file.Revision)
		}
		p.committed[file.Revision], p.latest = file.Digest(), max(p.latest, file.Revision)
	})
	if l := oneOf(c.world, c.nodes...).life; l != nil && p.issued <= 8 {
		token := fmt.Sprint(p.issued)
		d, _ := signed.Sign(cheapSignature, signed.Revocations, 0, signed.Revoked{Tokens: []string{token}}.Text())
		l.takeDocument(d)
		p.revoked[token] = l.id
	}
}

// demandDocuments fails unless every process comes to go by the last file that was confirmed, and by every revocation.
func (c *chaos) demandDocuments() {
	p := c.published
	lacks := func(id session.NodeID) bool {
		s := c.recall(id)
		has := s.Documents.Revoked().Tokens
		missing := slices.ContainsFunc(slices.Collect(maps.Keys(p.revoked)), func(token string) bool { return !slices.Contains(has, token) })
		return missing || s.Topology.Revision != p.latest
	}
	nodes := c.topology.Nodes()
	for giveUp := c.now + spreadLimit; slices.ContainsFunc(nodes, lacks); c.run(100 * ms) {
		if c.now > giveUp {
			c.fail("progress", "%v lacks revision %d, or a revocation", nodes[slices.IndexFunc(nodes, lacks)], p.latest)
		}
	}
	for _, id := range nodes {
		if p.latest > 0 && c.recall(id).Topology.Digest() != p.committed[p.latest] {
			c.fail("agreement", "%v has another file as revision %d", id, p.latest)
		}
	}
}
