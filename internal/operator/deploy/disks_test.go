package deploy

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// Bug 308.
func TestNoCommandStartsANodeWhoseDiskIsElsewhere(t *testing.T) {
	const name = "ground-1.0.0"
	for _, by := range []string{"a note", "the units"} {
		dir, topology := create(t, DefaultLayout())
		id, err := topology.NodeNamed(name)
		must(t, err)
		m, disks := &Machine{Dir: dir, Topology: topology}, t.TempDir()
		disk := filepath.Join(disks, name)
		must(t, writeMark(filepath.Join(disk, "log")))
		must(t, writeMark(m.process(id).pidPath())) // `baton up` once ran it
		if !m.Keeps(id) {
			t.Fatal("a node that has run from here is not kept")
		}
		if by == "a note" {
			must(t, NoteDisk(dir, name, disk))
		} else {
			wasDir, wasDisks := unitDir, unitDisks
			t.Cleanup(func() { unitDir, unitDisks = wasDir, wasDisks })
			unitDir, _ = create(t, otherLayout())
			if unitDisks = disks; !m.Keeps(id) {
				t.Error("another federation's disk was taken for the node's")
			}
			unitDir = dir
		}
		_, upErr := m.Up(t.Context(), topology.Nodes()[:1], false)
		_, wipeErr := m.Wipe(t.Context(), id)
		for _, err := range []error{upErr, wipeErr} {
			if m.Keeps(id) || err == nil || !strings.Contains(err.Error(), "has its disk at "+disk) {
				t.Errorf("by %s: kept %v, %v", by, m.Keeps(id), err)
			}
		}
		must(t, os.MkdirAll(DataDir(dir, ""), 0o700))
		must(t, os.Rename(disk, DataDir(dir, name)))
		if !m.Keeps(id) {
			t.Errorf("by %s: it is not kept, though its disk has been moved here", by)
		}
	}
}

func otherLayout() Layout {
	l := DefaultLayout()
	l.Grounds++
	return l
}
