package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// A node that is down or cut off misses a revision of the federation file, and could then lead its shard without knowing of a plane.
// So nodes keep the latest revision with the authority's signature, and pass it on: each swaps with its shard's leader, and a ground
// shard's leader with every other shard. Thanks to the signature, a stolen node can withhold a revision, but make none up. spec/revisions.pml is the model.

// signedFile is in a node's data directory.
const signedFile = "federation.signed"

// askAgainAfter is how long another shard's word holds. The leader that gave it may have died before its followers had the file.
const askAgainAfter = 10 * time.Second

// said is which revision a shard's leader had, and when.
type said struct {
	revision uint64
	digest   string
	tokens   uint64 // the revision of its signed list
	at       time.Time
}

func (s said) has(revision, tokens uint64) bool {
	return s.revision >= revision && s.tokens >= tokens && time.Since(s.at) < askAgainAfter
}

// revisions holds the latest file that a node has taken with its signature.
type revisions struct {
	verify func(text string, signature []byte) error
	path   string
	handed chan admin.SignedFile // by a peer, and not yet checked

	taking   sync.Mutex // orders the writes to path
	mu       sync.Mutex
	latest   admin.SignedFile
	digestOf *federation.Topology // the file in force when latest.Digest was set
}

func newRevisions(o *Options) *revisions {
	return &revisions{verify: o.Credentials.VerifyFile, path: filepath.Join(o.DataDir, signedFile), handed: make(chan admin.SignedFile, 1)}
}

func (r *revisions) get() admin.SignedFile {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

func (r *revisions) keep(file admin.SignedFile) error {
	r.taking.Lock()
	defer r.taking.Unlock()
	if file.Revision <= r.get().Revision {
		return nil
	}
	r.mu.Lock()
	r.latest, r.digestOf = file, nil
	r.mu.Unlock()
	text, err := json.Marshal(file)
	if err != nil {
		return err
	}
	return durable.WriteFile(r.path, text, 0o644)
}

// beside returns the latest file, with its digest if that is the file in force. A node may have adopted an edit of it by hand.
func (r *revisions) beside(inForce *federation.Topology) admin.SignedFile {
	r.taking.Lock()
	defer r.taking.Unlock()
	if own := r.get(); r.digestOf != inForce && own.Revision > 0 {
		if own.Digest = inForce.Digest(); own.Digest != federation.DigestOf(own.YAML) {
			own.Digest = ""
		}
		r.mu.Lock()
		r.latest, r.digestOf = own, inForce
		r.mu.Unlock()
	}
	return r.get()
}

// swap answers a peer, on the control loop. Only a sibling or a ground node can ask.
func (n *Node) swap(theirs admin.SwapFile) admin.SignedFile {
	n.tokens.hear(theirs.Tokens, true)
	own := n.revisions.swap(theirs)
	own.Tokens = n.tokens.word(theirs.Tokens.Signed.Revision)
	return own
}

func (r *revisions) swap(theirs admin.SwapFile) admin.SignedFile {
	own := r.get()
	if theirs.Revision > own.Revision && len(theirs.YAML) > 0 {
		select {
		case r.handed <- admin.SignedFile(theirs):
		default: // the peer tries again
		}
	}
	if own.Revision > theirs.Revision {
		return own
	}
	return admin.SignedFile{Revision: own.Revision, Digest: own.Digest}
}

// OfferSigned has the node adopt a file that the authority has signed, and pass it on. It returns once its disk has it. FollowFile must be running.
func (n *Node) OfferSigned(ctx context.Context, text string, signature []byte) error {
	if err := n.revisions.verify(text, signature); err != nil {
		return err
	}
	t, err := federation.Parse(federation.FileName, []byte(text))
	if err != nil {
		return err
	}
	err = n.offer(ctx, t)
	if err != nil && !errors.Is(err, federation.ErrBehind) {
		return err
	}
	return errors.Join(err, n.revisions.keep(admin.SignedFile{Revision: t.Revision, YAML: []byte(text), Signature: signature}))
}

func (n *Node) takeSigned(ctx context.Context, file admin.SignedFile) {
	err := n.OfferSigned(ctx, string(file.YAML), file.Signature)
	if err != nil && ctx.Err() == nil && !errors.Is(err, federation.ErrBehind) {
		n.warnings.log.Warn("it cannot take a later federation file", "revision", file.Revision, "error", err)
	}
}

// SwapFiles takes and passes on signed revisions of the federation file and of the tokens until ctx ends. FollowFile must be running.
func (n *Node) SwapFiles(ctx context.Context) {
	go n.tokens.run(ctx, func(err error) { n.warnings.log.Warn("it cannot keep a list of tokens", "error", err) })
	var kept admin.SignedFile
	text, err := os.ReadFile(n.revisions.path)
	if err == nil {
		err = json.Unmarshal(text, &kept)
	}
	if err == nil {
		n.takeSigned(ctx, kept)
	} else if !errors.Is(err, fs.ErrNotExist) {
		n.warnings.log.Warn("it will ask its peers for the signed federation file", "error", err)
	}
	tick := time.NewTicker(federation.RereadEvery)
	defer tick.Stop()
	heard := map[session.ShardID]said{}
	for n.swapRound(ctx, heard); ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case file := <-n.revisions.handed:
			n.takeSigned(ctx, file)
		case <-tick.C:
			n.swapRound(ctx, heard)
			n.tokens.noteSettled()
		}
	}
}

// swapRound swaps with the node's own shard, or as a ground shard's leader with each that is not known to have its revision.
func (n *Node) swapRound(ctx context.Context, heard map[session.ShardID]said) {
	status, t := n.Status(), n.Topology()
	own := n.revisions.beside(t)
	own.Release, own.Tokens = level.This(), n.tokens.word(math.MaxUint64)
	tokens := own.Tokens.Signed.Revision
	var shards []session.ShardID
	for _, id := range t.Nodes() {
		sibling, leads := id.Shard() == status.Node.Shard(), status.Leader == status.Node.Replica()
		tells := leads && t.Is(status.Node.Core(), federation.Ground) && !t.Stateless(id) && max(own.Revision, tokens) > 0 && !heard[id.Shard()].has(own.Revision, tokens)
		if id.Replica() == 0 && (sibling && !leads || !sibling && tells) {
			shards = append(shards, id.Shard())
		}
	}
	answers := make([]admin.SignedFile, len(shards))
	var swapping sync.WaitGroup
	for i, shard := range shards {
		swapping.Go(func() { answers[i] = n.swapWith(ctx, shard, own) })
	}
	swapping.Wait()
	for i, shard := range shards {
		heard[shard] = said{answers[i].Revision, answers[i].Digest, answers[i].Tokens.Signed.Revision, time.Now()}
	}
	var differs error // two operators who reached no ground node in common have each written this revision
	for _, id := range t.Nodes() {
		if theirs := heard[id.Shard()]; theirs.revision == own.Revision && theirs.digest != own.Digest && theirs.digest != "" && own.Digest != "" {
			differs = fmt.Errorf("%s has another federation file as revision %d; run `baton apply` with the file that you want", t.ShardName(id.Shard()), own.Revision)
		}
	}
	n.Warn(admin.FileDiffers, differs)
}

// swapWith returns what a shard's leader had, or revision zero if it did not answer.
func (n *Node) swapWith(ctx context.Context, shard session.ShardID, own admin.SignedFile) admin.SignedFile {
	asking, cancel := context.WithTimeout(ctx, federation.RereadEvery)
	defer cancel()
	theirs, err := admin.Do(asking, n, shard, admin.SwapFile{Revision: own.Revision, Release: own.Release, Tokens: own.Tokens})
	if err != nil {
		return theirs
	}
	n.tokens.hear(theirs.Tokens, shard == n.self.Shard() || n.Topology().Is(shard.Core(), federation.Ground))
	if theirs.Revision > own.Revision {
		n.takeSigned(ctx, theirs)
	}
	if theirs.Revision >= own.Revision {
		own.YAML, own.Signature = nil, nil
	}
	own.Tokens = n.tokens.word(theirs.Tokens.Signed.Revision)
	if len(own.YAML)+len(own.Tokens.Signed.YAML) > 0 {
		_, _ = admin.Do(asking, n, shard, admin.SwapFile(own)) // the next round shows whether it has taken them
	}
	return theirs
}
