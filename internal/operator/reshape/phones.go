package reshape

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/signed"
)

// OfferPublicFile gives the nodes the phones' part of the file in force, which no node can sign.
// It is how phones learn of a restored federation, whose first revision nobody has published.
func OfferPublicFile(ctx context.Context, c *client.Client, dir string) error {
	t, err := c.FileInForce(ctx)
	if err != nil {
		return err
	}
	public, err := signPublic(dir, t)
	if err != nil {
		return err
	}
	failures := fanout.Map(reachable(c.Topology()), func(id session.NodeID) error { return c.OfferDocuments(ctx, id, public) })
	if !slices.Contains(failures, nil) { // one that has it passes it on
		return fmt.Errorf("no node takes the phones' file: %w", cmp.Or(failures...))
	}
	return nil
}

func signPublic(dir string, t *federation.Topology) (signed.Document, error) {
	authority, err := deploy.PhoneAuthority(dir)
	if err != nil {
		return signed.Document{}, err
	}
	return signDocument(authority.SignFile, signed.PublicFile, t.Public())
}
