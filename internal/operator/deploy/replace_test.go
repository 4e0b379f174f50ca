package deploy

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// stalledShard is the peers of a stopped node. None is ready.
type stalledShard map[int]admin.NodeStatus

func (stalledShard) Ready(context.Context, session.NodeID) error {
	return errors.New("it is recovering")
}

func (s stalledShard) NodeStatus(_ context.Context, id session.NodeID) (admin.NodeStatus, error) {
	return s[id.Replica()], nil
}

func TestReplaceLeavesWhatMayBeTheOnlyCopy(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	m, id := Machine{Dir: dir, Topology: topology}, topology.Nodes()[0]
	must(t, writeMark(federation.RememberedPath(DataDir(dir, "ground-1.0.0"))))
	halfFilled := admin.NodeStatus{Term: 3, Suspect: true}
	for what, stale := range map[string]admin.NodeStatus{
		"restarted":                {Term: 2, Applied: 100, Suspect: true},
		"restarted, once a pair's": {Term: 2, Applied: 100, Suspect: true, VotedOut: []int{1}},
		"cut off, once a pair's":   {Term: 2, Applied: 100, VotedOut: []int{1}},
		"voted out":                {Term: 2, Applied: 100, Forwarding: true, VotedOut: []int{2}},
	} {
		m.Prober = stalledShard{1: halfFilled, 2: stale}
		_, err := m.Wipe(t.Context(), id)
		if refuses(t, err, "start it as it is"); !m.process(id).hasDisk() {
			t.Fatalf("the disk is gone, beside a half-filled peer and one that is %s", what)
		}
	}
	m.Prober = stalledShard{1: halfFilled, 2: {Term: 3, Forwarding: true, VotedOut: []int{1}}}
	if err := m.canRebuild(t.Context(), id); err != nil {
		t.Errorf("beside a partner that vouches for it: %v", err)
	}
}

func TestOneCommandAtATimeTakesANodeOutOfAShard(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	m, id := Machine{Dir: dir, Topology: topology, Prober: stalledShard{}}, topology.Nodes()[0]
	lock, err := m.lockShard(id.Shard())
	must(t, err)
	_, err = m.Wipe(t.Context(), id)
	refuses(t, err, "another command is restarting or replacing")
	refuses(t, m.restart(t.Context(), id), "another command is restarting or replacing")
	must(t, lock.Close())
}

// Bug 372.
func TestADiskThatIsAVolumeIsSetAsideWithinIt(t *testing.T) {
	for _, how := range []string{"linked", "mounted"} {
		t.Run(how, func(t *testing.T) {
			p, volume := process{t.TempDir(), "ground-1.0.0"}, t.TempDir()
			disk := DataDir(p.dir, p.name)
			must(t, os.MkdirAll(filepath.Dir(disk), 0o700))
			if how == "linked" {
				must(t, os.Symlink(volume, disk))
			} else {
				must(t, os.Mkdir(disk, 0o700))
				if err := syscall.Mount(volume, disk, "", syscall.MS_BIND, ""); err != nil {
					t.Skip(err)
				}
				t.Cleanup(func() { must(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
			}
			must(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
			must(t, writeMark(filepath.Join(volume, "log", "TALLY")))
			aside, err := p.setDiskAside()
			must(t, err)
			if !SameFile(disk, volume) || p.hasDisk() || !exists(filepath.Join(aside, "log", "TALLY")) {
				t.Errorf("the node has left its volume, or that is not empty, or the old log is not in %s", aside)
			}
		})
	}
}

func (s stalledShard) Filled(ctx context.Context, id session.NodeID) error { return s.Ready(ctx, id) }

// copyingShard is ready, but has yet to copy its histories.
type copyingShard struct{ stalledShard }

func (copyingShard) Ready(context.Context, session.NodeID) error { return nil }

func (copyingShard) Filled(context.Context, session.NodeID) error { return errors.New("it is copying") }

// Bug 1452.
func TestNoDiskIsGivenUpWhileHistoriesAreCopied(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	m, id := Machine{Dir: dir, Topology: topology, Prober: copyingShard{}}, topology.Nodes()[0]
	t.Run("replace", func(t *testing.T) { refuses(t, m.withdraw(t.Context(), id), "it is copying") })
	m.Topology = edited(t, topology, func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0].API = "192.0.2.1:7000" })
	t.Run("erase", func(t *testing.T) { refuses(t, m.EraseBehind(t.Context(), id, t.TempDir()), "it is copying") })
}
