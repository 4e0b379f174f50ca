package reshape

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/signed"
)

// The log of the first ground shard gives out the revisions. A revocation does not wait for that:
// it goes out first, as a document that has no revision, and holds whatever file comes later.

// commitPatience outlasts an election in that shard.
const commitPatience = 6 * time.Second

// draftFile holds a revision from before it is committed until the directory has it, so that a command which is killed in between knows its own.
const draftFile = ".federation.draft"

var errNoQuorum = errors.New("its log gives out the revisions. If no other operator can be changing the federation, add --without-majority")

// commit makes t's revision this directory's, or fails. If only revocations are new in t and no quorum answers, it returns t with the old revision.
func (r *Reshaper) commit(ctx context.Context, old, t *federation.Topology) (*federation.Topology, error) {
	revocations, err := r.signRevoked(signed.Revoked{Nodes: t.Credentials})
	if err != nil {
		return nil, err
	}
	r.offerDocuments(ctx, reachable(old), revocations)
	file, err := signDocument(r.signText, signed.File, t.File)
	if err != nil {
		return nil, err
	}
	if _, err := signPublic(r.Machine.Dir, t); err != nil { // before a revision is given to a file that phones would refuse
		return nil, err
	}
	if err := t.Save(filepath.Join(r.Machine.Dir, draftFile)); err != nil {
		return nil, err
	}
	asking, cancel := context.WithTimeout(ctx, commitPatience)
	defer cancel()
	err = r.Client.Publish(asking, file)
	refusal, answered := errors.AsType[*client.Error](err)
	unnumbered := *t
	unnumbered.Revision = old.Revision
	switch {
	case err == nil || ctx.Err() != nil:
		return t, ctx.Err()
	case answered && refusal.Status != http.StatusServiceUnavailable:
		return nil, fmt.Errorf("revision %d was not written: %w", t.Revision, refusal)
	case r.WithoutMajority:
		return t, nil
	case r.Revokes && unnumbered.Digest() == old.WithRevoked(t.Credentials).Digest():
		r.unnumbered = true
		return &unnumbered, nil
	}
	return nil, fmt.Errorf("revision %d is not known to be written, since %s does not answer: %w", t.Revision, t.ShardName(t.GroundShards[0]), errNoQuorum)
}

// drafted reports whether t is a revision that this directory has committed, and then failed to save.
func (r *Reshaper) drafted(t *federation.Topology) bool {
	draft, err := federation.Load(filepath.Join(r.Machine.Dir, draftFile))
	return err == nil && draft.WithRevoked(t.Credentials).Digest() == t.Digest()
}

// offerWithFile gives the nodes a federation file, and the documents that go with it.
func (r *Reshaper) offerWithFile(ctx context.Context, t *federation.Topology, nodes []session.NodeID) error {
	revocations, err := r.signRevoked(signed.Revoked{Nodes: t.Credentials})
	if err != nil {
		return err
	}
	public, err := signPublic(r.Machine.Dir, t)
	if err != nil {
		return err
	}
	file, err := signDocument(r.signText, signed.File, t.File)
	if err != nil {
		return err
	}
	r.offerDocuments(ctx, nodes, append(revocations, file, public))
	return ctx.Err()
}

// offerDocuments gives documents to those of the nodes that answer, which pass them on to the rest.
func (r *Reshaper) offerDocuments(ctx context.Context, nodes []session.NodeID, documents []signed.Document) {
	if len(documents) > 0 {
		failing(nodes, func(id session.NodeID) bool { return r.Client.OfferDocuments(ctx, id, documents...) != nil })
	}
}

func signDocument(sign signed.Signer, kind signed.Kind, f federation.File) (signed.Document, error) {
	text, err := yamlfile.Encode(f)
	if err != nil {
		return signed.Document{}, err
	}
	if _, err := federation.Parse(federation.FileName, text); err != nil { // or its readers would refuse it
		return signed.Document{}, err
	}
	return signed.Sign(sign, kind, f.Revision, text)
}

// signRevoked returns one document, or none if nothing is revoked.
func (r *Reshaper) signRevoked(revoked signed.Revoked) ([]signed.Document, error) {
	text := revoked.Text()
	if len(text) == 0 {
		return nil, nil
	}
	d, err := signed.Sign(r.signText, signed.Revocations, 0, text)
	return []signed.Document{d}, err
}

func (r *Reshaper) signText(text string) ([]byte, error) {
	file, err := r.sign(text)
	return file.Signature, err
}

// PublishAtOnce makes a wish the next revision in one step, and does not ask whether the running shards can bear that.
// It is for a federation that is stopped, or a shard that cannot go on until a node is moved.
func (r *Reshaper) PublishAtOnce(ctx context.Context, wish *federation.Topology) error {
	from, err := r.inForce(ctx, wish)
	if errors.Is(err, errNoGround) {
		from = r.lastGood()
		_, err = deploy.CheckLayout(ctx, r.Machine.Dir, from, r.Client)
	}
	if err != nil {
		return err
	}
	t, err := carryOver(from, wish)
	if err == nil {
		err = r.admitCopy(&Plan{from: from, wish: t}, wish.Revision)
	}
	if err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	if t.Level != from.Level || t.LayoutVersion() != from.LayoutVersion() {
		return errors.New("nothing was changed: the level, pools and shards cannot change at once")
	}
	t.Revision, t.AuthorityKey = from.Revision+1, from.AuthorityKey
	if err := cmp.Or(t.Succeeds(from), t.CheckOutsidePools(placedAnew(from, t))); err != nil {
		return fmt.Errorf("nothing was changed: %w", err)
	}
	r.goBy(from)
	r.WithoutMajority = true
	return r.publish(ctx, t)
}

// lastGood returns the directory's revision as a disk of this machine has it, free of any edit, or else as the directory has it.
func (r *Reshaper) lastGood() *federation.Topology {
	t := r.topology()
	for _, id := range servers(t) {
		remembered, _ := federation.Remembered(deploy.DataDir(r.Machine.Dir, t.NodeName(id))) // nil if it has none
		if remembered != nil && remembered.Revision == t.Revision {
			return remembered
		}
	}
	return t
}
