package reshape

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

// CheckTokens fails if a node has later tokens than this directory, whose edit could then revive one that was revoked.
func (r *Reshaper) CheckTokens(ctx context.Context) error {
	tokens, err := access.LoadTokens(r.Machine.Dir)
	if err != nil {
		return err
	}
	ahead := failing(reachable(r.topology()), func(id session.NodeID) bool {
		status, _ := r.Client.NodeStatus(ctx, id) // one that is down has no say
		return status.Tokens.Revision > tokens.Revision
	})
	if len(ahead) > 0 {
		return fmt.Errorf("this machine's %s is out of date; the data directory of %s has the one in force", access.TokensFile, r.topology().NodeName(ahead[0]))
	}
	return nil
}

// OfferTokens gives the directory's tokens to every node. It returns those of other machines that have not taken them.
func (r *Reshaper) OfferTokens(ctx context.Context) (behind []session.NodeID, err error) {
	tokens, err := access.LoadTokens(r.Machine.Dir)
	if err != nil {
		return nil, err
	}
	text, err := yamlfile.Encode(tokens)
	if err != nil {
		return nil, err
	}
	file, err := r.sign(string(text))
	if err != nil {
		return nil, err
	}
	behind = failing(reachable(r.topology()), func(id session.NodeID) bool { return r.Client.OfferTokens(ctx, id, file) != nil })
	// A node that has run from this directory reads the file itself, also if it is down now or has just lost this command's token.
	return slices.DeleteFunc(behind, func(id session.NodeID) bool { return r.Machine.Has(id) && r.Machine.HasRun(id) }), ctx.Err()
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
	outcomes := make([]bool, len(nodes))
	var trying sync.WaitGroup
	for i, id := range nodes {
		trying.Go(func() { outcomes[i] = fails(id) })
	}
	trying.Wait()
	for i, id := range nodes {
		if outcomes[i] {
			failed = append(failed, id)
		}
	}
	return failed
}
