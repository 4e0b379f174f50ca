package deploy

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Only a first start makes a shard's state from nothing, and a second one would let the shard forget. That a machine has no
// trace of a shard proves nothing, since its volume may not be mounted. So a first start takes the operator's word, or the
// permit that a new node is enrolled with and uses up as it starts. The permit is outside data/, where a volume could hide it.

func permitPath(dir, nodeName string) string { return filepath.Join(dir, "first-start", nodeName) }

func allowFirstStart(dir, nodeName string) error { return writeMark(permitPath(dir, nodeName)) }

// UseUpFirstStart records that a node has been started, by whatever means.
func UseUpFirstStart(dir, nodeName string) error {
	if !exists(permitPath(dir, nodeName)) { // on a read-only volume, removing it would fail all the same
		return nil
	}
	if err := durable.Remove(permitPath(dir, nodeName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// UseUpFirstStarts takes the permits of this machine's nodes that have joined their shards. A supervisor
// may run them from a copy of dir, or with no right to write to it, and then they cannot do so themselves.
func UseUpFirstStarts(ctx context.Context, dir string, t *federation.Topology, nodes Prober) error {
	var group errgroup.Group
	for _, id := range t.Nodes() {
		if !exists(permitPath(dir, t.NodeName(id))) || !(&Machine{Topology: t}).Has(id) {
			continue
		}
		group.Go(func() error {
			if status, _ := nodes.NodeStatus(ctx, id); status.Term == 0 { // as of one that does not answer
				return nil
			}
			return UseUpFirstStart(dir, t.NodeName(id))
		})
	}
	return group.Wait()
}

func writeMark(path string) error {
	if err := durable.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(path, nil, 0o644)
}

// newcomerPath is a file on the disk that a node was given when it first ran on this machine.
func (p process) newcomerPath() string { return filepath.Join(DataDir(p.dir, p.name), "newcomer") }

// diskFiles lists what is the node's in data/NAME, which may be the root of a volume.
func (p process) diskFiles() (names []string, err error) {
	entries, err := os.ReadDir(DataDir(p.dir, p.name))
	for _, entry := range entries {
		if entry.Name() != "lost+found" && !strings.HasPrefix(entry.Name(), replacedMark) {
			names = append(names, entry.Name())
		}
	}
	return names, err
}

func (p process) hasDisk() bool {
	names, err := p.diskFiles()
	return len(names) > 0 || err != nil && !errors.Is(err, fs.ErrNotExist)
}

func (p process) hasTrace() bool { return exists(p.pidPath()) || p.hasDisk() }

// mayHaveJoined is false for a node that has never run here, or still has its first disk and nothing on it. The pid file outlasts a wiped disk.
func (p process) mayHaveJoined() bool {
	return exists(federation.RememberedPath(DataDir(p.dir, p.name))) || p.hasTrace() && !exists(p.newcomerPath())
}

// founders returns those of the nodes that get a first start. told is the operator's word that their shards have never run.
// It fails if it is given a whole shard that has no disk and gets none.
func (m *Machine) founders(nodes []session.NodeID, told bool) (founders []session.NodeID, err error) {
	for _, id := range nodes {
		shard, p := append(m.peersOf(id), id), m.process(id)
		some := func(is func(process) bool) bool {
			return slices.ContainsFunc(shard, func(id session.NodeID) bool { return is(m.process(id)) })
		}
		whole := !slices.ContainsFunc(shard, func(id session.NodeID) bool { return !slices.Contains(nodes, id) })
		switch {
		case !some(process.mayHaveJoined) && (told || whole && exists(permitPath(m.Dir, p.name))):
			founders = append(founders, id)
		case whole && !some(process.hasDisk):
			return nil, fmt.Errorf("nothing was started, because no node of %s has a disk in %s; is its volume mounted? %s",
				m.Topology.ShardName(id.Shard()), DataDir(m.Dir, ""), m.foundingAdvice(id.Shard(), some(process.mayHaveJoined)))
		}
	}
	return founders, nil
}

// foundingAdvice says what to do about a shard whose disks are all empty.
func (m *Machine) foundingAdvice(shard session.ShardID, hasRun bool) string {
	name := m.Topology.ShardName(shard)
	if hasRun {
		return name + " has run here before, so it gets no first start: it would forget what it had confirmed."
	}
	return fmt.Sprintf("If %[1]s has never run anywhere, give it `baton up --first-start %[1]s` on each of its machines.", name)
}
