package backup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
)

// A backup has the federation file of its own moment. Since then nodes may have moved, and the backup may have been
// restored before. The directory that has the keys knows of both: by its own file, and by those of the successors made from it.

const successorsDir = "successors"

// forerunner is a federation that may have served the backup's SIMs, as some file describes it.
type forerunner struct {
	*federation.Topology
	path string // empty for the backup's own
}

// Recall adds what the directory that has the backup's keys knows of the federations that served its SIMs.
// poolUnused is the operator's word that none of them had the new pools, which is needed if the directory has only the keys.
func (b *Backup) Recall(keysDir string, poolUnused bool) error {
	paths := []string{filepath.Join(keysDir, federation.FileName)}
	_, err := os.Stat(paths[0])
	b.anyPoolHeld = err != nil && !poolUnused
	entries, err := os.ReadDir(filepath.Join(keysDir, successorsDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if name := entry.Name(); strings.HasSuffix(name, ".yaml") && !strings.HasPrefix(name, ".") {
			paths = append(paths, filepath.Join(keysDir, successorsDir, name))
		}
	}
	for _, path := range paths {
		t, err := federation.Load(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return fmt.Errorf("%w; mend it, or set it aside once its nodes and phones are long gone", err)
		}
		b.recalled = append(b.recalled, forerunner{t, path})
	}
	return nil
}

func (b *Backup) forerunners() []forerunner {
	return append([]forerunner{{Topology: b.Topology}}, b.recalled...)
}

// NoteSuccessor leaves word in the directory that has the keys of a federation that was made with them.
// The last release can read it, since going back after `finalise` is a restore by that release.
func NoteSuccessor(keysDir string, t *federation.Topology) error {
	dir := filepath.Join(keysDir, successorsDir)
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	note := t.ForPreviousRelease()
	return note.Save(filepath.Join(dir, fmt.Sprintf("%d.yaml", t.Generation)))
}
