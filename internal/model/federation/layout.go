package federation

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// A federation's layout is the part of its file that stored state rests on. With another
// pool or weight, two homes would give out one address; with another number of replicas, two majorities need not meet. So a layout
// changes only in the ways that Succeeds lists. Three things hold it to that: a node's disk keeps the last
// file that it accepted, the commands compare a file with those, and nodes whose
// layouts differ cannot shake hands, which stops one that has no disk to remember with.

// setting is one value of a layout.
type setting struct{ name, value string }

// shared lists the settings that every node acts on, whatever planes and gateways it knows of.
func (f *File) shared() []setting {
	var grounds []string
	var ofGrounds []setting
	for _, c := range f.Cores {
		if c.Kind == Ground {
			grounds = append(grounds, fmt.Sprintf("%d: %s", c.ID, c.Name))
			ofGrounds = append(ofGrounds, c.settings()...)
		}
	}
	return append([]setting{
		{"the network", f.MCC + "-" + f.MNC},
		{"home_public_key", strings.ToLower(f.HomePublicKey)},
		{"the generation", fmt.Sprint(f.Generation)},
		{"restore", fmt.Sprint(f.Restore)},
		{"the list of ground cores", "[" + strings.Join(grounds, ", ") + "]"},
	}, ofGrounds...)
}

func (c *Core) settings() []setting {
	replicas := make([]int, len(c.Shards))
	for i, shard := range c.Shards {
		replicas[i] = len(shard.Nodes)
	}
	settings := []setting{{fmt.Sprint("core ", c.ID), fmt.Sprintf("the %s %s", c.Kind, c.Name)}}
	if c.Kind.Stateless() { // its nodes store nothing, and need no majority
		return settings
	}
	settings = append(settings, setting{"the number of nodes in each shard of " + c.Name, fmt.Sprint(replicas)})
	if c.Kind != Ground {
		return settings
	}
	return append(settings,
		setting{"the pool of " + c.Name, fmt.Sprintf("%d addresses from %v", c.Pool.Size, c.Pool.First)},
		setting{"the weight of " + c.Name, fmt.Sprint(c.weight())})
}

// compare names the first difference. A setting that decides which others follow comes before them.
func compare(was, is []setting) error {
	for i := range min(len(was), len(is)) {
		if was[i] != is[i] {
			return fmt.Errorf("%s cannot change from %s to %s, except by restoring a backup into a new federation", was[i].name, was[i].value, is[i].value)
		}
	}
	return nil
}

// ErrBehind means that a file is a copy from before a step of `baton apply`.
var ErrBehind = errors.New("the file is out of date")

// Succeeds fails unless nodes that have run with old may run with t. Any file may add planes, gateways and edges, add
// and retire gateway nodes, retire edges, and move nodes. What must be prepared for needs a higher revision, which only `baton apply` writes.
func (t *Topology) Succeeds(old *Topology) error {
	if t.Revision < old.Revision {
		return fmt.Errorf("%w: it has revision %d, and %d is in force", ErrBehind, t.Revision, old.Revision)
	}
	if err := compare(old.shared(), t.shared()); err != nil {
		return err
	}
	applied := t.Revision > old.Revision
	if t.Lease != old.Lease && !applied {
		return fmt.Errorf("the lease cannot change from %v to %v by hand: run `baton apply`", old.Lease, t.Lease)
	}
	for _, was := range old.Cores {
		is := t.Core(was.ID)
		switch {
		case is == nil && was.Kind != Plane:
			return fmt.Errorf("%s cannot be removed", was.Name)
		case is == nil, is.Kind == Retired && was.Kind == Plane && !applied:
			return fmt.Errorf("%s cannot be removed by hand: keep it, add `retire: true` to it, and run `baton apply`", was.Name)
		case is.Kind == Retired && was.Kind == Plane && is.Name == was.Name:
			continue
		}
		if err := compare(was.settings(), is.settings()); err != nil {
			return err
		}
		if t.Replicas(was.ID.Shard(0)) < old.Replicas(was.ID.Shard(0)) {
			return fmt.Errorf("a node of %s cannot be deleted, since those after it would change names: keep it, and add `retire: true` to it", was.Name)
		}
	}
	return cmp.Or(t.keepsLevel(old), t.keepsOut(old), t.keepsIncarnations(old))
}

// Fingerprint is the same for a topology and all that succeed it.
func (t *Topology) Fingerprint() [sha256.Size]byte { return t.fingerprint }

func (f *File) hashLayout() [sha256.Size]byte {
	var values []byte
	for _, s := range f.shared() {
		values = fmt.Appendln(values, s.value)
	}
	return sha256.Sum256(values)
}

// RememberedPath is where a node's disk keeps the last federation file that it accepted.
func RememberedPath(dataDir string) string { return filepath.Join(dataDir, FileName) }

// Remembered reads that file. It returns nil if the disk has none yet.
func Remembered(dataDir string) (*Topology, error) {
	t, err := Load(RememberedPath(dataDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return t, err
}

// KeepingPlanesOf returns t with its retired planes as old had them, for a phone that may still be tuned to one.
func (t *Topology) KeepingPlanesOf(old *Topology) *Topology {
	kept := *t
	kept.Cores = slices.Clone(t.Cores)
	for _, c := range old.Cores {
		if t.Is(c.ID, Retired) {
			kept.Cores[c.ID-1] = c
		}
	}
	return &kept
}
