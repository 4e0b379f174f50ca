package reshape

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"baton/internal/model/federation"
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
	tokens, err = access.CatchUp(r.Machine.Dir, slices.MaxFunc(lists, func(a, b *access.Tokens) int { return cmp.Compare(a.Revision, b.Revision) }))
	return latest.Revision, tokens, err
}

// tokenLists returns at least one list: those of this machine's disks, and that of a ground node unless they are silent.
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
	text, err := r.Client.Tokens(ctx)
	if err != nil {
		return nil, err
	}
	inForce, err := access.ParseTokens([]byte(text))
	return append(lists, inForce), err
}
