package reshape

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
)

func textOf(f federation.File) (string, error) {
	text, err := yamlfile.Encode(f)
	return string(text), err
}

// reachable lists the nodes that have an API, and are not revoked.
func reachable(t *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(servers(t), func(id session.NodeID) bool { return t.Node(id).API == "" || t.Revoked(id) })
}

func reachableGround(t *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(reachable(t), func(id session.NodeID) bool { return !t.Is(id.Core(), federation.Ground) })
}

// Untold lists the nodes that have no API and do not read this directory's files, so that no command can tell or ask them anything.
func (r *Reshaper) Untold() []session.NodeID {
	t := r.topology()
	return slices.DeleteFunc(servers(t), func(id session.NodeID) bool {
		return t.Node(id).API != "" || t.Revoked(id) || r.Machine.Has(id) && r.Machine.HasRun(id)
	})
}

// survey returns the file that each of the nodes goes by. One that does not answer has the empty text.
func (r *Reshaper) survey(ctx context.Context, nodes []session.NodeID) []string {
	texts := make([]string, len(nodes))
	var asking sync.WaitGroup
	for i, id := range nodes {
		asking.Go(func() { texts[i], _ = r.Client.NodeFile(ctx, id) })
	}
	asking.Wait()
	return texts
}

var errNoGround = errors.New("no ground node answers, so the file in force is unknown; is the federation up?")

// CheckUnedited fails if the directory's file has an edit that the running nodes have not taken, which Publish would pass on unchecked.
func (r *Reshaper) CheckUnedited(ctx context.Context) error {
	inForce, err := r.inForce(ctx, r.topology())
	if errors.Is(err, errNoGround) {
		return nil
	} else if err != nil {
		return err
	}
	theirs, theirErr := textOf(inForce.File)
	ours, ourErr := textOf(r.topology().WithRevoked(inForce.Credentials).File)
	if theirs != ours {
		return fmt.Errorf("%s has an edit that is not in force; run `baton apply` first, or undo it", federation.FileName)
	}
	return errors.Join(theirErr, ourErr)
}

// inForce returns the latest revision that a ground node has, or that a run which was killed had saved and not yet offered.
// It has every revocation that any of them knows of. Where they differ otherwise within a revision, it is a file that is not the wish.
func (r *Reshaper) inForce(ctx context.Context, wish *federation.Topology) (*federation.Topology, error) {
	saved := r.topology()
	wished, err := textOf(wish.File)
	if err != nil {
		return nil, err
	}
	texts := r.survey(ctx, reachableGround(saved))
	slices.Sort(texts)
	var latest *federation.Topology
	var credentials []federation.Credential
	for _, text := range slices.Compact(texts) {
		if text == "" {
			continue
		}
		t, err := federation.Parse("the file in force", []byte(text))
		if err != nil {
			return nil, err
		}
		credentials = append(credentials, t.Credentials...)
		if latest == nil || t.Revision > latest.Revision || t.Revision == latest.Revision && text != wished {
			latest = t
		}
	}
	switch {
	case latest == nil:
		return nil, errNoGround
	case saved.Revision > latest.Revision:
		saved = saved.WithRevoked(credentials)
		if err := saved.Succeeds(latest); err != nil {
			return nil, err
		}
		return saved, r.checkLevel(ctx, latest, saved) // a machine may have gone back since that run
	case saved.Revision < latest.Revision && !r.drafted(latest):
		return nil, fmt.Errorf("this machine's %s is refused: %w; `baton pull` brings it up to date", federation.FileName, saved.Succeeds(latest))
	}
	latest, _ = latest.WithRevoked(credentials).Resolve(ctx, net.DefaultResolver, saved) // a node whose name fails is not started
	return latest, nil
}

// Publish makes f the next revision: it enrols its nodes, commits it, saves it, and offers it to those that run.
// A file that every node has already keeps its revision.
func (r *Reshaper) Publish(ctx context.Context, f federation.File) error {
	old := r.topology()
	authority, err := deploy.PhoneAuthority(r.Machine.Dir)
	if err != nil {
		return err
	}
	f.Revision, f.AuthorityKey = old.Revision, string(authority.PublicKey())
	text, err := textOf(f)
	if err != nil {
		return err
	}
	oldText, err := textOf(old.File)
	if err != nil {
		return err
	}
	differs := func(has string) bool { // a node that is only behind can be given this revision
		if has == "" || has == text {
			return false
		}
		theirs, err := federation.Parse(federation.FileName, []byte(has))
		return err != nil || theirs.Revision >= old.Revision
	}
	if text != oldText || slices.ContainsFunc(r.survey(ctx, reachable(old)), differs) {
		f.Revision++
	}
	t, err := federation.New(f)
	if err != nil {
		return err
	}
	return r.publish(ctx, t)
}

func (r *Reshaper) publish(ctx context.Context, t *federation.Topology) (err error) {
	old := r.topology()
	if err := r.recordStep(old, t); err != nil {
		return err
	}
	if _, err := deploy.Enrol(r.Machine.Dir, deploy.Change{From: old, To: t, Emptied: r.Emptied}); err != nil {
		return err
	}
	if !r.NoStart {
		if err := r.Machine.Expect(t, r.Emptied); err != nil {
			return err
		}
	}
	if t.Revision > old.Revision {
		t, err = r.commit(ctx, old, t)
		if err != nil {
			return err
		}
	}
	if own, err := deploy.Load(r.Machine.Dir); r.InPlace && err == nil && own.Digest() == t.Digest() {
		return nil // the operator's comments stay
	}
	if err := t.Save(filepath.Join(r.Machine.Dir, federation.FileName)); err != nil {
		return err
	}
	err = r.offerWithFile(ctx, t, reachable(old)) // where they are now, so that those which t moves or retires stop
	r.goBy(t)
	return err
}

// lagging offers the file in force to every node, and returns those that do not go by it afterwards.
func (r *Reshaper) lagging(ctx context.Context) (behind []session.NodeID, err error) {
	t := r.topology()
	nodes := reachable(t)
	if err := r.offerWithFile(ctx, t, nodes); err != nil {
		return nil, err
	}
	text, err := textOf(t.File)
	for i, has := range r.survey(ctx, nodes) {
		if has != text {
			behind = append(behind, nodes[i])
		}
	}
	return behind, err
}
