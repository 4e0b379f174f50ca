package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"go.yaml.in/yaml/v4"

	"baton/internal/base/durable"
	"baton/internal/protocol/admin"
	"baton/internal/replica/store"
)

// Files in a node's data directory.
const (
	signedTokensFile = "tokens.signed"
	doubtFile        = "tokens.doubted" // from a start with an empty disk until the doubt is settled
)

// TokenRelay passes the API's tokens from node to node, along with the federation file: see revisions.go.
// So a node that was away when a token was revoked learns of it from its peers. Only lists that the authority has signed travel.
//
// A node with an empty disk has only its machine's list, which may be of any age. It is in doubt until a peer that is not
// has named the revision in force, and it goes by that or a later one.
type TokenRelay struct {
	verify  func(text string, signature []byte) error
	dataDir string
	handed  chan admin.SignedTokens // by a peer, and not yet checked
	arrived chan struct{}

	taking sync.Mutex // orders the writes to the disk

	mu      sync.Mutex
	latest  admin.SignedTokens
	inForce uint64 // as the API last said; with no API, that of latest
	hasAPI  bool
	doubts  bool
	heard   bool   // while it doubts: a peer has named a revision
	vouched uint64 // the highest that one has
}

// newTokenRelay must run before the disk is opened. A first start, or accepting a loss, is the operator's word that no peer knows better.
func newTokenRelay(o *Options) (*TokenRelay, error) {
	r := &TokenRelay{
		verify: o.Credentials.VerifyFile, dataDir: o.DataDir, hasAPI: o.Topology.Node(o.Credentials.Node).API != "",
		handed: make(chan admin.SignedTokens, 1), arrived: make(chan struct{}, 1),
	}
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

// PassOn keeps a signed list, unless the node has a later one, and gives it to peers that lack it. It returns when the disk has it.
func (r *TokenRelay) PassOn(text string, signature []byte) error {
	if err := r.verify(text, signature); err != nil {
		return err
	}
	var list struct {
		Revision uint64
		Cores    []any // the authority signs federation files too
	}
	if err := yaml.Unmarshal([]byte(text), &list); err != nil || list.Cores != nil {
		return errors.New("it is not a list of tokens")
	}
	r.taking.Lock()
	defer r.taking.Unlock()
	signed := admin.SignedTokens{Revision: list.Revision, YAML: []byte(text), Signature: signature}
	if !r.take(signed) {
		return nil
	}
	stored, err := json.Marshal(signed)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(r.dataDir, signedTokensFile), stored, 0o644)
}

func (r *TokenRelay) take(signed admin.SignedTokens) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if signed.Revision <= r.latest.Revision {
		return false
	}
	r.latest = signed
	if !r.hasAPI {
		r.inForce = signed.Revision
	}
	select {
	case r.arrived <- struct{}{}:
	default:
	}
	return true
}

// Arrived signals that Latest has changed.
func (r *TokenRelay) Arrived() <-chan struct{} { return r.arrived }

// Latest returns the text of the latest signed list.
func (r *TokenRelay) Latest() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest.YAML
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
		return fmt.Errorf("its disk was empty, and it has revision %d of the tokens where its shard has %d; run `baton apply`, or copy tokens.yaml to its machine", r.inForce, r.vouched)
	}
	r.doubts = false
	return nil
}

// word returns what to say to a peer whose signed list has some revision.
func (r *TokenRelay) word(theirs uint64) admin.TokensWord {
	r.mu.Lock()
	defer r.mu.Unlock()
	w := admin.TokensWord{InForce: r.inForce, Doubts: r.doubt() != nil, Signed: r.latest}
	if theirs >= w.Signed.Revision {
		w.Signed.YAML, w.Signed.Signature = nil, nil
	}
	return w
}

// hear takes a peer's word, and never waits. Only a sibling or a ground node may settle a doubt.
func (r *TokenRelay) hear(w admin.TokensWord, mayVouch bool) {
	if len(w.Signed.YAML) > 0 {
		select {
		case r.handed <- w.Signed:
		default: // the peer says it again
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if mayVouch && !w.Doubts {
		r.heard, r.vouched = true, max(r.vouched, w.InForce)
	}
}

// run takes the list on the disk, and then those that peers hand over, until ctx ends.
func (r *TokenRelay) run(ctx context.Context, refused func(error)) {
	var signed admin.SignedTokens
	if stored, err := os.ReadFile(filepath.Join(r.dataDir, signedTokensFile)); err == nil {
		_ = json.Unmarshal(stored, &signed) // its peers have what is damaged
	}
	for ctx.Err() == nil {
		if len(signed.YAML) > 0 {
			if err := r.PassOn(string(signed.YAML), signed.Signature); err != nil {
				refused(err)
			}
		}
		select {
		case <-ctx.Done():
		case signed = <-r.handed:
		}
	}
}

// noteSettled has the disk forget a doubt that is over. If that fails, the next start only asks again.
func (r *TokenRelay) noteSettled() {
	if !r.word(0).Doubts {
		_ = os.Remove(filepath.Join(r.dataDir, doubtFile))
	}
}
