package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Commands start a node on data/NAME, and a supervisor may run it on another disk. Once all of a shard has been refilled
// on second disks, its first disks make a whole shard that lacks everything since. So no command starts a node whose disk is elsewhere.

// The directories of deploy/baton@.service, whose nodes can leave no note of their disks. Tests have others.
var unitDir, unitDisks = "/etc/baton", "/var/lib/baton"

func (p process) notePath() string { return filepath.Join(runDir(p.dir), p.name+".disk") }

// NoteDisk records which disk a node runs on, unless that is the one that commands give it.
func NoteDisk(dir, nodeName, dataDir string) error {
	p := process{dir, nodeName}
	if SameFile(dataDir, DataDir(dir, nodeName)) {
		if !exists(p.notePath()) {
			return nil
		}
		return durable.Remove(p.notePath())
	}
	dataDir, err := filepath.Abs(dataDir)
	if err != nil {
		return err
	}
	if err := durable.MkdirAll(runDir(dir), 0o755); err != nil {
		return err
	}
	return durable.WriteFile(p.notePath(), []byte(dataDir), 0o644)
}

// SameFile reports whether two paths lead to one file or directory.
func SameFile(a, b string) bool {
	infoA, errA := os.Stat(a)
	infoB, errB := os.Stat(b)
	return errA == nil && errB == nil && os.SameFile(infoA, infoB)
}

// checkDisk fails if a node has run on this machine on another disk than data/NAME, unless that has been moved there.
func (m *Machine) checkDisk(id session.NodeID) error {
	p := m.process(id)
	own, ofUnit := DataDir(p.dir, p.name), filepath.Join(unitDisks, p.name)
	refusal := func(disk string) error {
		return fmt.Errorf("%s has its disk at %s, where a supervisor such as systemd runs it. Start it that way, or first move that disk to %s", p.name, disk, own)
	}
	if exists(ofUnit) && !SameFile(ofUnit, own) {
		if t, err := Load(unitDir); err == nil && t.Fingerprint() == m.Topology.Fingerprint() {
			return refusal(ofUnit)
		}
	}
	noted, err := os.ReadFile(p.notePath())
	switch disk := string(noted); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !SameFile(disk, own) && (exists(disk) || !p.hasDisk()):
		return fmt.Errorf("%w. If it is lost, delete %s", refusal(disk), p.notePath())
	}
	return nil
}

// Supervised reports whether a node runs on this machine, on a disk that no command would give it. An edge has no disk.
func (m *Machine) Supervised(id session.NodeID) bool {
	return m.Has(id) && !m.Runs(id) && (m.isEdge(id) || m.checkDisk(id) != nil) && m.checkPorts(id) != nil
}

// Keeps reports whether a node is this directory's to start unasked: it has run from here, has been moved here, or is new.
// Of any other, the disk may be one that nothing here knows of.
func (m *Machine) Keeps(id session.NodeID) bool {
	return m.Has(id) && m.checkDisk(id) == nil && (m.process(id).hasTrace() || m.isNew(id))
}

// isNew reports whether a node has its first start yet. A supervisor leaves the permit behind, but its siblings may show that one runs them.
func (m *Machine) isNew(id session.NodeID) bool {
	permitted := func(id session.NodeID) bool { return exists(permitPath(m.Dir, m.Topology.NodeName(id))) }
	return permitted(id) && !slices.ContainsFunc(m.peersOf(id), func(peer session.NodeID) bool {
		return m.Has(peer) && !permitted(peer) && !m.process(peer).hasTrace()
	})
}

// Expect gives an empty disk to each node that next brings to this machine, so that a command which is run again keeps it too.
// The emptied ones have left their disks behind, wherever they come from.
func (m *Machine) Expect(next *federation.Topology, emptied []session.NodeID) error {
	after := Machine{Dir: m.Dir, Topology: next}
	for _, id := range next.Nodes() {
		if !next.Displaces(m.Topology, id) || next.Stateless(id) || m.Has(id) && !slices.Contains(emptied, id) {
			continue
		}
		if p := after.process(id); after.Has(id) && !p.hasTrace() && after.checkDisk(id) == nil {
			if err := writeMark(p.newcomerPath()); err != nil {
				return err
			}
		}
	}
	return nil
}
