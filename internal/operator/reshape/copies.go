package reshape

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
)

// A wish is an edited copy of some revision. Each difference from the file in force counts as an edit, so a copy that lacks
// somebody else's later change would undo it. Such a copy is stale, and is refused. One is not stale for lacking the steps
// that it has caused itself, or what carryOver gives it. The directory keeps a record by which to tell.

// copiesFile holds that record. Losing it only makes more copies count as stale.
const copiesFile = ".federation.copies"

// fileCopy identifies a wish across runs and further edits.
type fileCopy struct {
	Source   string `yaml:"source,omitempty"` // see Reshaper.Source; empty stands for every copy of the revision
	Revision uint64 `yaml:"revision"`
}

// freshCopy says that a copy is not stale while the file in force has those settings.
type freshCopy struct {
	Copy     fileCopy `yaml:"copy"`
	Settings string   `yaml:"settings"`
}

// copies is the content of copiesFile.
type copies struct {
	Fresh []freshCopy `yaml:"fresh"`
}

// settingsOf returns a digest of all in a file that a copy could undo.
func settingsOf(t *federation.Topology) string {
	f := t.File
	f.Revision, f.Level, f.AuthorityKey, f.Credentials, f.Layout, f.FormerIMSRanges = 0, 0, "", nil, nil, nil
	return f.Digest()
}

func (r *Reshaper) loadCopies() (c copies, err error) {
	err = yamlfile.Load(filepath.Join(r.Machine.Dir, copiesFile), &c, func() error { return nil })
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return c, fmt.Errorf("%w; it is safe to delete that file", err)
	}
	return c, nil
}

// admitCopy fails if a plan's wish, which was copied from that revision, is stale. Otherwise the steps that follow count as its own.
func (r *Reshaper) admitCopy(p *Plan, revision uint64) error {
	r.admitted = fileCopy{r.Source, revision}
	current := []string{settingsOf(p.from)}
	if revision == p.from.Revision || settingsOf(p.wish) == current[0] {
		return nil
	}
	saved := r.topology()
	if saved.Revision == p.from.Revision && !r.InPlace { // they differ if two files have one revision, which applying either again ends
		current = append(current, settingsOf(saved))
	}
	record, err := r.loadCopies()
	isFresh := func(c freshCopy) bool {
		return (c.Copy == r.admitted || c.Copy == fileCopy{Revision: revision}) && slices.Contains(current, c.Settings)
	}
	if err != nil || slices.ContainsFunc(record.Fresh, isFresh) {
		return err
	}
	advice := "Make your edit in a fresh copy of " + federation.FileName + ". To finish a change that has begun, run `baton apply` with no file"
	if saved.Revision < p.from.Revision {
		advice = "Run `baton pull` first"
	}
	p.describe()
	return fmt.Errorf("%s is a copy of revision %d, and could undo changes that revision %d has. %s. As it stands it would:\n  %s",
		r.Source, revision, p.from.Revision, advice, strings.Join(append(p.Lines, "Put every other setting as the copy has it."), "\n  "))
}

// recordStep must precede the commit of a step, and leaves the wish fresh whether or not that succeeds.
func (r *Reshaper) recordStep(old, next *federation.Topology) error {
	record, err := r.loadCopies()
	if err != nil {
		return err
	}
	before := settingsOf(old)
	fresh := []freshCopy{{fileCopy{Revision: old.Revision}, before}}
	if r.admitted.Source != "" {
		fresh = append(fresh, freshCopy{r.admitted, before}, freshCopy{r.admitted, settingsOf(next)})
	}
	kept := slices.DeleteFunc(record.Fresh, func(c freshCopy) bool { return c.Settings != before || slices.Contains(fresh, c) })
	return yamlfile.Save(filepath.Join(r.Machine.Dir, copiesFile), copies{append(kept, fresh...)}, 0o644)
}
