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

	"baton/internal/base/yamlfile"
)

// Stored state rests on some settings of the file. With another pool or weight, two homes would give out one address; with
// another number of replicas, two majorities need not meet. So they change only in the ways that Succeeds lists. Three things hold
// them to that: a node's disk keeps the last file that it accepted, the commands compare a file with those, and nodes that differ
// about how the federation was founded cannot shake hands, which stops one that has no disk to remember with.

// setting is one such value.
type setting struct{ name, value string }

// identity lists the settings that tell one federation from another. Their text goes into the fingerprint, so it is the same in every release.
func (f *File) identity() []setting {
	return []setting{
		{"the network", f.MCC + "-" + f.MNC},
		{"home_public_key", strings.ToLower(f.HomePublicKey)},
		{"the generation", fmt.Sprint(f.Generation)},
		{"restore", fmt.Sprintf("{%s %d %t}", f.Restore.Backup, f.Restore.LostSeconds, f.Restore.StartsClosed)},
	}
}

// founding lists the ground cores' settings as they were when the federation was founded.
func (f *File) founding() []setting {
	var grounds []string
	var ofGrounds []setting
	for _, realm := range f.LayoutInForce().Realms {
		c := f.Cores[realm.Core-1]
		grounds = append(grounds, fmt.Sprintf("%d: %s", c.ID, c.Name))
		ofGrounds = append(ofGrounds, c.title(), c.replicas(realm.foundingReplicas(&c)))
		for _, pool := range realm.Pools {
			ofGrounds = append(ofGrounds, setting{"the pool of " + c.Name, pool.describe()})
		}
		ofGrounds = append(ofGrounds, c.weighting())
	}
	return append([]setting{{"the list of ground cores", "[" + strings.Join(grounds, ", ") + "]"}}, ofGrounds...)
}

func (p Pool) describe() string { return fmt.Sprintf("%d addresses from %v", p.Size, p.First) }

func (c *Core) title() setting {
	return setting{fmt.Sprint("core ", c.ID), fmt.Sprintf("the %s %s", c.Kind, c.Name)}
}

func (c *Core) weighting() setting { return setting{"the weight of " + c.Name, fmt.Sprint(c.weight())} }

func (r *Realm) foundingReplicas(c *Core) []int {
	if len(r.Replicas) > 0 {
		return r.Replicas
	}
	return countReplicas(c.Shards[:r.Homes])
}

func countReplicas(shards []Shard) []int {
	replicas := make([]int, len(shards))
	for i, shard := range shards {
		replicas[i] = len(shard.Nodes)
	}
	return replicas
}

func (c *Core) replicas(replicas []int) setting {
	return setting{"the number of nodes in each shard of " + c.Name, fmt.Sprint(replicas)}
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
	if err := compare(old.identity(), t.identity()); err != nil {
		return err
	}
	applied := t.Revision > old.Revision
	if t.Lease != old.Lease && !applied {
		return fmt.Errorf("the lease cannot change from %v to %v by hand: run `baton apply`", old.Lease, t.Lease)
	}
	return cmp.Or(t.keepsCores(old, applied), compare(old.founding(), t.founding()), t.keepsLayout(old),
		t.keepsLevel(old), t.keepsIMSRanges(old), t.keepsOut(old), t.keepsIncarnations(old), t.KeepsPartners(&old.File))
}

// keepsCores fails if t lacks something of old that stored state rests on, or if it has grown without `baton apply`. It reads only t's cores.
func (t *Topology) keepsCores(old *Topology, applied bool) error {
	for _, c := range t.Cores {
		if c.Kind == Ground && old.Core(c.ID) == nil && !applied {
			return fmt.Errorf("%s cannot join the list of ground cores by hand: run `baton apply`", c.Name)
		}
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
		if err := is.keeps(&was, applied); err != nil {
			return err
		}
		if !was.Kind.Serves() && t.Replicas(was.ID.Shard(0)) < old.Replicas(was.ID.Shard(0)) {
			return fmt.Errorf("a node of %s cannot be deleted, since those after it would change names: keep it, and add `retire: true` to it", was.Name)
		}
	}
	return nil
}

func (c *Core) keeps(was *Core, applied bool) error {
	err := compare([]setting{was.title()}, []setting{c.title()})
	if err != nil || !c.Kind.Serves() { // a gateway's nodes store nothing, and need no majority
		return err
	}
	if len(was.ShardIDs()) == 0 && (len(c.ShardIDs()) > 0 || !slices.Equal(was.Pools(), c.Pools())) {
		return fmt.Errorf("%s has been removed for good: leave its entry as it is, and append a new core instead", c.Name)
	}
	shards := c.Shards
	if applied { // it may have added shards, and removed the nodes of those that it has drained
		shards = slices.Clone(shards[:min(len(shards), len(was.Shards))])
		for s := range shards {
			if len(shards[s].Nodes) == 0 {
				shards[s] = was.Shards[s]
			}
		}
	}
	before, after := was.replicas(countReplicas(was.Shards)), c.replicas(countReplicas(shards))
	switch {
	case c.Kind == Plane && len(shards) < len(was.Shards):
		return fmt.Errorf("a shard of %s cannot be deleted, since its place is its name: keep it, add `retire: true` to it, and run `baton apply`", c.Name)
	case len(shards) > len(was.Shards):
		return fmt.Errorf("%s cannot change from %s to %s by hand: run `baton apply`", before.name, before.value, after.value)
	}
	for s := range shards {
		if len(was.Shards[s].Nodes) == 0 && len(c.Shards[s].Nodes) > 0 {
			return fmt.Errorf("%s.%d has been retired for good: append a new shard instead", c.Name, s)
		}
		if applied && len(was.Shards[s].Nodes) != len(shards[s].Nodes) {
			return fmt.Errorf("%s cannot change from %s to %s: append a shard of the new size, and add `retire: true` to %s.%d", before.name, before.value, after.value, c.Name, s)
		}
	}
	return cmp.Or(compare([]setting{before}, []setting{after}), c.keepsPools(was, applied))
}

func (c *Core) keepsPools(was *Core, applied bool) error {
	kept, _ := c.Addresses().IPSet() // the pools have been checked
	for _, pool := range was.Pools() {
		if !kept.ContainsRange(pool.Block().IPRange()) {
			return fmt.Errorf("the pool of %s cannot change from %s, except by growing, since phones may have those; add others under more_pools", c.Name, pool.describe())
		}
	}
	if !applied && !slices.Equal(was.Pools(), c.Pools()) {
		return fmt.Errorf("the pool of %s cannot change from %s by hand: run `baton apply`", c.Name, was.Pool.describe())
	}
	return nil
}

// Fingerprint is the same for a topology and all that succeed it.
func (t *Topology) Fingerprint() [sha256.Size]byte { return t.fingerprint }

func (f *File) hashLayout() [sha256.Size]byte {
	var values []byte
	for _, s := range append(f.identity(), f.founding()...) {
		values = fmt.Appendln(values, s.value)
	}
	return sha256.Sum256(values)
}

// RememberedPath is where a node's disk keeps the last federation file that it accepted.
func RememberedPath(dataDir string) string { return filepath.Join(dataDir, FileName) }

// Remembered reads that file. It returns nil if the disk has none yet.
func Remembered(dataDir string) (*Topology, error) {
	err := yamlfile.Verify(RememberedPath(dataDir))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return Load(RememberedPath(dataDir))
}

// KeepingPlanesOf returns t with its retired planes and shards as old had them, for a phone that may still be tuned to one.
func (t *Topology) KeepingPlanesOf(old *Topology) *Topology {
	kept := *t
	kept.File, kept.serving = t.Clone(), slices.Clone(t.serving)
	for _, c := range old.Cores {
		if t.FirstShard(c.ID) == 0 {
			kept.Cores[c.ID-1], kept.serving[c.ID] = c, old.serving[c.ID]
			continue
		}
		for s, shard := range c.Shards {
			if t.Gone(c.ID.Shard(s)) {
				kept.Cores[c.ID-1].Shards[s] = shard
			}
		}
	}
	return &kept
}
