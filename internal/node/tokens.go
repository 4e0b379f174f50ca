package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
	"baton/internal/replica/store"
)

// doubtFile is in a node's data directory from a start with an empty disk until the doubt is settled.
const doubtFile = "tokens.doubted"

// TokenRelay gives the API the signed tokens and revocations that reach the node.
//
// A node with an empty disk has only its machine's list, which may be of any age. It is in doubt until a peer that is not
// has named the revision in force, and it goes by that or a later one.
//
// Any node may have missed a revocation while it was stopped or cut off. It is current while a ground leader's word is recent.
type TokenRelay struct {
	dataDir string
	arrived chan struct{}

	mu        sync.Mutex
	documents signed.Set
	inForce   uint64 // as the API last said; with no API, that of the signed list
	hasAPI    bool
	doubts    bool
	heard     bool   // while it doubts: a peer has named a revision
	vouched   uint64 // the highest that one has

	leaderHas   uint64    // the revision of the signed list at the last leader that answered
	leaderAsked time.Time // when that was asked
}

// leadersWordLasts bounds how long a node that is cut off takes a token that has since been revoked.
// It outlasts a swap that its own shard fails to answer, and then one that another is slow to.
const leadersWordLasts = 2 * (swapPatience + federation.RereadEvery)

// newTokenRelay must run before the disk is opened. A first start, or accepting a loss, is the operator's word that no peer knows better.
func newTokenRelay(o *Options) (*TokenRelay, error) {
	r := &TokenRelay{dataDir: o.DataDir, hasAPI: o.Topology.Node(o.Credentials.Node).API != "", arrived: make(chan struct{}, 1)}
	if o.FirstStart || o.AcceptLoss {
		return r, nil
	}
	mark := filepath.Join(o.DataDir, doubtFile)
	if _, err := os.Stat(store.LockPath(o.DataDir)); errors.Is(err, fs.ErrNotExist) {
		if err := errors.Join(durable.MkdirAll(o.DataDir, 0o700), durable.WriteFile(mark, nil, 0o644)); err != nil {
			return nil, err
		}
	}
	_, err := os.Stat(mark)
	r.doubts = err == nil
	return r, nil
}

// Tokens returns the node's relay.
func (n *Node) Tokens() *TokenRelay { return n.tokens }

func (r *TokenRelay) take(documents signed.Set) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.documents = documents
	if !r.hasAPI {
		r.inForce = documents.Latest(signed.Tokens).Revision
	}
	select {
	case r.arrived <- struct{}{}:
	default:
	}
}

// Arrived signals that Latest has changed.
func (r *TokenRelay) Arrived() <-chan struct{} { return r.arrived }

// Latest returns the node's documents, which have been checked.
func (r *TokenRelay) Latest() signed.Set {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.documents
}

// Doubt takes the revision that the API goes by, and says why that may lack a revocation, or returns nil.
func (r *TokenRelay) Doubt(inForce uint64) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inForce = inForce
	return r.doubt()
}

var errTokensUnheard = errors.New("its disk was empty, and its shard has yet to say which tokens are in force")

// describe keeps the node from being ready until a peer has spoken, and warns if it then lacks the list in force.
func (r *TokenRelay) describe(st *admin.NodeStatus) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch why := r.doubt(); {
	case why == nil || !r.hasAPI:
	case !r.heard:
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.TokensUnheard, Text: why.Error()})
	default:
		st.Warnings = append(st.Warnings, admin.Warning{Code: admin.TokensDoubted, Text: why.Error()})
	}
}

// doubt needs the lock.
func (r *TokenRelay) doubt() error {
	switch {
	case !r.doubts:
	case !r.heard:
		return errTokensUnheard
	case r.inForce < r.vouched:
		return fmt.Errorf("its disk was empty, and it has revision %d of the tokens where its shard has %d; run `baton apply`", r.inForce, r.vouched)
	}
	r.doubts = false
	return nil
}

// word returns what to say to a peer.
func (r *TokenRelay) word() admin.TokensWord {
	r.mu.Lock()
	defer r.mu.Unlock()
	return admin.TokensWord{InForce: r.inForce, Doubts: r.doubt() != nil, Signed: r.documents.Latest(signed.Tokens).Revision}
}

// hear takes the word of a sibling or a ground node.
func (r *TokenRelay) hear(w admin.TokensWord) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !w.Doubts {
		r.heard, r.vouched = true, max(r.vouched, w.InForce)
	}
}

// hearLeader takes the word of a leader, which answers only with a quorum.
func (r *TokenRelay) hearLeader(asked time.Time, w admin.TokensWord) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.leaderHas, r.leaderAsked = w.Signed, asked
}

// Current reports whether the node has every signed list that some leader had a moment ago.
func (r *TokenRelay) Current() bool { return r.currentWithin(leadersWordLasts) }

func (r *TokenRelay) currentWithin(age time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return time.Since(r.leaderAsked) < age && r.documents.Latest(signed.Tokens).Revision >= r.leaderHas
}

// noteSettled has the disk forget a doubt that is over. If that fails, the next start only asks again.
func (r *TokenRelay) noteSettled() {
	if !r.word().Doubts {
		_ = os.Remove(filepath.Join(r.dataDir, doubtFile))
	}
}
