package tunnel

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/protocol/signed"
	"baton/internal/tun"
)

// A phone goes by the public part of the federation file. Later revisions reach it by radio, and so does the file of a restored
// federation. It also follows its machine's file, since only that can tell it of one that has another authority_key.

// Two files are beside the phone's federation file: the latest that came by radio, and the last before a restore.
func heardPath(file string) string { return filepath.Join(filepath.Dir(file), "federation.heard.yaml") }
func formerPath(file string) string {
	return filepath.Join(filepath.Dir(file), "federation.former.yaml")
}

// StartingTopology returns the public part of t, which came from a file, or a later revision that a phone has kept beside that.
func StartingTopology(t *federation.Topology, file string) (*federation.Topology, error) {
	t, err := federation.New(t.Public())
	if err != nil {
		return nil, err
	}
	heard, err := federation.Load(heardPath(file))
	if err == nil && heard.Revision > t.Revision && mayFollow(heard, t) == nil && (!restores(heard, t) || !givenSinceHeard(file)) {
		t = heard
	}
	return t, nil
}

// givenSinceHeard reports whether the machine's file was written after the one that came by radio. That is how an operator
// takes a phone back from a restore that was given up. If the restore stands, the phone hears of it again.
func givenSinceHeard(file string) bool {
	given, errGiven := os.Stat(file)
	heard, errHeard := os.Stat(heardPath(file))
	return errGiven == nil && errHeard == nil && given.ModTime().After(heard.ModTime())
}

// fileFollower checks each new federation file beside the loop, and then gives it to the loop.
type fileFollower struct {
	Phone
	loop    *tun.Loop
	fetched chan signed.Document // has room for one
	strange chan session.Address // likewise: one that the phone has been given, and that is in none of its file's pools
}

// offer never waits. A file that it drops is fetched again.
func (f *fileFollower) offer(d signed.Document) {
	select {
	case f.fetched <- d:
	default:
	}
}

func (f *fileFollower) run(ctx context.Context) {
	watcher, report := federation.Watcher{Path: f.File}, gossip.Logging(func(trouble string) { f.Log.Print(trouble) })
	var troubles gossip.Troubles
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-f.fetched:
			troubles.NotSaved = f.takeFetched(ctx, d)
		case address := <-f.strange:
			troubles.NotSaved = f.goBack(address)
		case <-time.After(federation.RereadEvery):
			troubles.Rejected = watcher.Check(f.Topology, f.takeFile)
		}
		if errors.Is(troubles.Rejected, federation.ErrBehind) {
			troubles.Rejected = nil
		}
		report(troubles)
	}
}

// takeFile takes what the machine's file says. It refuses an edit by hand, as the nodes do: they would not be where that has them.
func (f *fileFollower) takeFile(t *federation.Topology) error {
	public, err := federation.New(t.Public())
	if err != nil {
		return err
	}
	if t.Revision == f.Topology.Revision && !restores(t, f.Topology) && public.Digest() != f.Topology.Digest() {
		return federation.ErrEdited
	}
	return f.adopt(t)
}

func (f *fileFollower) takeFetched(ctx context.Context, d signed.Document) error {
	t, err := gossip.OpenPublic(d, f.Topology)
	if err == nil {
		t, _ = t.Resolve(ctx, net.DefaultResolver, f.Topology) // the watcher tries again
		err = f.adopt(t)
	}
	if err != nil {
		return fmt.Errorf("it refuses a federation file that came by radio: %w", err)
	}
	f.Log.Printf("it has revision %d of the federation file, by radio", t.Revision)
	return t.Save(heardPath(f.File))
}

func (f *fileFollower) adopt(t *federation.Topology) error {
	t, err := federation.New(t.Public())
	if err != nil {
		return err
	}
	if err := mayFollow(t, f.Topology); err != nil {
		return err
	}
	if restores(t, f.Topology) {
		if err := f.Topology.Save(formerPath(f.File)); err != nil {
			f.Log.Printf("it cannot go back if the restore is given up: %v", err)
		}
	}
	f.use(t)
	return nil
}

func (f *fileFollower) use(t *federation.Topology) {
	f.Coverage.Prepare(t)
	f.Topology = t
	f.loop.SetTopology(t)
}

// goBack takes up the file from before a restore, if the phone's address is one of its. A file could be a replay,
// but only a home that runs can attach a phone, so that restore has been given up.
func (f *fileFollower) goBack(address session.Address) error {
	former, _ := federation.Load(formerPath(f.File)) // most phones have none
	if former == nil || !restores(f.Topology, former) || former.AnchorOf(address) == 0 {
		return nil
	}
	f.Log.Print("the restore has been given up, so it goes back to the federation file that it had before")
	f.use(former)
	return former.Save(heardPath(f.File))
}

// restores reports whether next is a federation that was made from a backup, in place of old. Its SIMs work as they are.
func restores(next, old *federation.Topology) bool {
	return next.Generation > old.Generation && next.HomeKey == old.HomeKey && next.MCC == old.MCC && next.MNC == old.MNC
}

// goesOnUnder reports whether a session with that address can go on when next restores old, or the reverse. A phone may attach to a restored
// federation before it hears of that. The address shows it, since no forerunner's phone holds one of a successor's pools.
// The session's state may name any core or node of old.
func goesOnUnder(address session.Address, next, old *federation.Topology) bool {
	lacks := func(id session.NodeID) bool { return next.Node(id) == nil }
	return next.AnchorOf(address) != 0 && len(next.Cores) >= len(old.Cores) && !slices.ContainsFunc(old.Nodes(), lacks)
}

// mayFollow is Succeeds for a phone, which has no credentials to tie it to one generation.
func mayFollow(next, old *federation.Topology) error {
	if restores(next, old) {
		return nil
	}
	return next.Succeeds(old)
}
