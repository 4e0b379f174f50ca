package reshape

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// CheckTokens fails if a node has tokens that this directory has not seen, whose edit could then revive one that was revoked.
func (r *Reshaper) CheckTokens(ctx context.Context) error {
	ahead, err := r.withLatestTokens(func(tokens *access.Tokens) ([]session.NodeID, error) {
		return failing(reachable(r.topology()), func(id session.NodeID) bool {
			status, err := r.Client.NodeStatus(ctx, id)
			if err == nil {
				return status.Tokens.Revision >= tokens.Revision && status.Tokens != tokens.Edition()
			}
			remembered := r.rememberedBy(id) // one of another machine will refuse the offer
			return remembered != nil && tokens.Succeeds(remembered) != nil
		}), nil
	})
	if len(ahead) > 0 {
		return fmt.Errorf("this machine's %s is out of date; %s has the one in force, which `baton pull` fetches. "+
			"To replace that with a file that you have edited or merged by hand, raise its `revision`", access.TokensFile, r.topology().NodeName(ahead[0]))
	}
	return err
}

// withLatestTokens tries again if some nodes have failed and another command has edited the file meanwhile: they may have its list.
func (r *Reshaper) withLatestTokens(try func(*access.Tokens) ([]session.NodeID, error)) (failed []session.NodeID, err error) {
	for tried := (*access.Tokens)(nil); ; {
		tokens, err := access.LoadTokens(r.Machine.Dir)
		if err != nil {
			return nil, err
		}
		if tried != nil && tokens.Edition() == tried.Edition() {
			return failed, nil
		}
		failed, err = try(tokens)
		if err != nil || len(failed) == 0 {
			return failed, err
		}
		tried = tokens
	}
}

// OfferTokens gives the directory's tokens to every node. It returns those that have not taken them.
// The nodes of its own file come first, so that no node's word of a later file can keep a revocation from them.
func (r *Reshaper) OfferTokens(ctx context.Context) (behind []session.NodeID, err error) {
	offer := func(nodes []session.NodeID) ([]session.NodeID, error) {
		return r.withLatestTokens(func(tokens *access.Tokens) ([]session.NodeID, error) { return r.offerTokens(ctx, tokens, nodes) })
	}
	own := r.topology()
	behind, err = offer(reachable(own))
	if err != nil || r.Later == nil || r.Later == own {
		return behind, err
	}
	r.goBy(r.Later)
	return offer(slices.DeleteFunc(reachable(r.Later), func(id session.NodeID) bool {
		return own.Node(id) != nil && !needsRestart(own, r.Later, id) && !slices.Contains(behind, id)
	}))
}

// hasTokens reports whether a node's tokens are as late as the directory's, once it has been offered those. With an empty disk it has only its machine's.
func (r *Reshaper) hasTokens(ctx context.Context, id session.NodeID, has admin.TokensEdition) bool {
	tokens, err := access.LoadTokens(r.Machine.Dir)
	if err != nil {
		return false
	}
	if has.Revision >= tokens.Revision {
		return true
	}
	behind, err := r.offerTokens(ctx, tokens, []session.NodeID{id})
	return err == nil && len(behind) == 0
}

func (r *Reshaper) offerTokens(ctx context.Context, tokens *access.Tokens, nodes []session.NodeID) (behind []session.NodeID, err error) {
	text, err := yamlfile.Encode(tokens)
	if err != nil {
		return nil, err
	}
	file, err := r.sign(string(text))
	if err != nil {
		return nil, err
	}
	offer := model.SignedTokens{SignedFile: file}
	offer.Revocations, err = r.signRevoked(signed.Revoked{Tokens: tokens.Revoked})
	if err != nil {
		return nil, err
	}
	var accepted atomic.Bool
	var unauthorised sync.Map
	behind = failing(nodes, func(id session.NodeID) bool {
		err := r.Client.OfferTokens(ctx, id, offer)
		switch refusal, answered := errors.AsType[*client.Error](err); {
		case err == nil:
			accepted.Store(true)
		case answered && refusal.Status == http.StatusUnauthorized: // this command's own token may be the one that has ended
			unauthorised.Store(id, true)
			return !r.comesToRemember(ctx, id, tokens)
		case errors.Is(err, syscall.ECONNREFUSED): // one that has run from this directory reads the file as it starts
			return r.rememberedBy(id) == nil
		}
		return err != nil
	})
	// If the token was good a moment ago, a node that refuses it has had the list from a peer.
	return slices.DeleteFunc(behind, func(id session.NodeID) bool {
		_, refused := unauthorised.Load(id)
		return refused && accepted.Load() && !r.Client.IsListed(tokens)
	}), ctx.Err()
}

// rememberedBy returns the tokens on the disk of a node of this directory, or nil.
func (r *Reshaper) rememberedBy(id session.NodeID) *access.Tokens {
	if !r.Machine.Has(id) {
		return nil
	}
	name := r.topology().NodeName(id)
	dataDir := deploy.DataDir(r.Machine.Dir, name)
	var documents signed.Set
	if credentials, err := deploy.Credentials(r.Machine.Dir, name); err == nil && !yamlfile.HasChecksum(filepath.Join(dataDir, access.TokensFile)) {
		documents = gossip.Recall(r.topology(), dataDir, credentials.VerifyFile).Documents
	}
	return access.Remembered(dataDir, documents.Latest(signed.Tokens).Text(), r.Machine.Dir)
}

// comesToRemember gives a running node of this directory time to read the file by itself.
func (r *Reshaper) comesToRemember(ctx context.Context, id session.NodeID, tokens *access.Tokens) bool {
	for deadline := time.Now().Add(5 * time.Second); time.Now().Before(deadline) && ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		if remembered := r.rememberedBy(id); remembered == nil || remembered.Edition() == tokens.Edition() {
			return remembered != nil
		}
	}
	return false
}

func (r *Reshaper) sign(text string) (model.SignedFile, error) {
	authority, err := deploy.Authority(r.Machine.Dir)
	if err != nil {
		return model.SignedFile{}, err
	}
	signature, err := authority.SignFile(text)
	return model.SignedFile{YAML: text, Signature: signature}, err
}

// failing tries all the nodes at once, and returns those for which fails is true.
func failing(nodes []session.NodeID, fails func(session.NodeID) bool) (failed []session.NodeID) {
	outcomes := fanout.Map(nodes, fails)
	for i, id := range nodes {
		if outcomes[i] {
			failed = append(failed, id)
		}
	}
	return failed
}
