package reshape

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

// Pull saves the latest federation file and tokens that this machine's disks or the running ground nodes have, and returns their revisions.
// The file has every revocation that any of them knows of, since those need no revision.
func (r *Reshaper) Pull(ctx context.Context) (file, tokens uint64, err error) {
	own := r.topology()
	latest := deploy.Latest(r.Machine.Dir, own)
	r.goBy(latest)
	inForce, silence := r.Client.FileInForce(ctx)
	switch {
	case silence != nil:
	case inForce.Revision > latest.Revision:
		latest = inForce.WithRevoked(latest.Credentials)
	default:
		latest = latest.WithRevoked(inForce.Credentials)
	}
	if err := latest.Succeeds(own); err != nil && latest.Revision > own.Revision {
		return 0, 0, fmt.Errorf("the file in force does not follow this directory's; undo any edit of that: %w", err)
	}
	if latest != own {
		if err := latest.Save(filepath.Join(r.Machine.Dir, federation.FileName)); err != nil {
			return 0, 0, err
		}
		r.goBy(latest)
	}
	lists, err := r.tokenLists(ctx, silence)
	if err != nil {
		return 0, 0, err
	}
	tokens, err = access.CatchUp(r.Machine.Dir, lists...)
	if err == nil {
		tokens, err = r.endTieWithPlanes(ctx)
	}
	return latest.Revision, tokens, err
}

// endTieWithPlanes gives the directory's tokens the next revision if a plane has another list of theirs, and returns the revision that they then have.
// A plane tells only its list's edition. Its revocations reach the ground by themselves.
func (r *Reshaper) endTieWithPlanes(ctx context.Context) (revision uint64, err error) {
	tokens, err := access.LoadTokens(r.Machine.Dir)
	if err != nil {
		return 0, err
	}
	t := r.topology()
	planes := slices.DeleteFunc(reachable(t), func(id session.NodeID) bool { return t.Is(id.Core(), federation.Ground) })
	tied := failing(planes, func(id session.NodeID) bool {
		status, err := r.Client.NodeStatus(ctx, id)
		return err == nil && status.Tokens.Revision == tokens.Revision && status.Tokens != tokens.Edition()
	})
	if len(tied) == 0 {
		return tokens.Revision, nil
	}
	err = access.EditTokens(r.Machine.Dir, func(next *access.Tokens) error {
		revision = next.Revision
		return nil
	})
	return revision, err
}

// tokenLists returns at least one list: those of this machine's disks, and of the ground nodes unless they are silent.
// It asks them all, since two operators may have given them different lists of one revision.
func (r *Reshaper) tokenLists(ctx context.Context, silence error) (lists []*access.Tokens, err error) {
	for _, id := range servers(r.topology()) {
		if remembered := r.rememberedBy(id); remembered != nil {
			lists = append(lists, remembered)
		}
	}
	switch {
	case silence == nil:
	case len(lists) == 0:
		return nil, silence
	default:
		return lists, nil
	}
	texts, failures := fanout.Try(reachableGround(r.topology()), func(id session.NodeID) (string, error) { return r.Client.NodeTokens(ctx, id) })
	if !slices.Contains(failures, nil) {
		return nil, cmp.Or(failures...)
	}
	for _, text := range slices.Compact(slices.DeleteFunc(texts, func(text string) bool { return text == "" })) {
		inForce, err := access.ParseTokens([]byte(text))
		if err != nil {
			return nil, err
		}
		lists = append(lists, inForce)
	}
	return lists, nil
}
