package federation

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// RereadEvery is how often a running process looks at the federation file.
const RereadEvery = time.Second

// resolveEvery is how often it looks up the file's names.
const resolveEvery = 10 * time.Second

// Watcher notices changes to a federation file, and to the addresses of its names.
type Watcher struct {
	Path string
	// InForce is what the process goes by. A name that fails keeps the address that it has there.
	InForce *Topology
	// Unresolved lists the names that failed when they were last looked up.
	Unresolved error

	text      []byte // as last read
	rejection error  // of that text
	resolveAt time.Time
	resolver  Resolver // nil outside tests
}

// Check gives the file to adopt if it has changed. It fails for as long as the file is unreadable, bad or refused by adopt.
func (w *Watcher) Check(adopt func(*Topology) error) error {
	err := w.reread(adopt)
	if err != nil {
		return fmt.Errorf("it keeps the last good federation file: %w", err)
	}
	return nil
}

func (w *Watcher) reread(adopt func(*Topology) error) error {
	text, err := yamlfile.ReadFile(w.Path)
	if err != nil {
		return err
	}
	if w.text == nil || !bytes.Equal(text, w.text) {
		w.text, w.rejection = text, w.take(text, adopt)
	}
	if w.InForce != nil && time.Now().After(w.resolveAt) {
		if moved := w.resolve(w.InForce); moved != w.InForce && adopt(moved) == nil {
			w.InForce = moved
		}
	}
	return w.rejection
}

func (w *Watcher) take(text []byte, adopt func(*Topology) error) error {
	t, err := Parse(FileName, text)
	if err != nil {
		return err
	}
	if w.InForce != nil && t.Revision == w.InForce.Revision && t.Generation == w.InForce.Generation {
		if err := t.checkHandEdit(w.InForce); err != nil {
			return err
		}
	}
	t = w.resolve(t)
	if err := adopt(t); err != nil {
		return err
	}
	w.InForce = t
	return nil
}

// checkHandEdit fails if processes that run under old must leave t to `baton apply`. A new plane needs that for its credentials and
// its first start, which only a plane that is not yet in force may get. And nodes that all move at once would stop their shard.
func (t *Topology) checkHandEdit(old *Topology) error {
	moved := map[session.ShardID]int{}
	for _, id := range t.Nodes() {
		shard, was, is := id.Shard(), old.Node(id), t.Node(id)
		switch {
		case t.Is(id.Core(), Plane) && old.Core(id.Core()) == nil:
			return fmt.Errorf("%s cannot be added by hand: run `baton apply`", t.Core(id.Core()).Name)
		case t.Is(id.Core(), Gateway) || was == nil || was.Reached() == is.Reached():
			continue
		}
		if moved[shard]++; moved[shard] > max(1, (t.Replicas(shard)-1)/2) {
			return fmt.Errorf("the nodes of %s cannot move together: undo the edit, and give `baton apply` a copy that has it", t.ShardName(shard))
		}
	}
	return nil
}

func (w *Watcher) resolve(t *Topology) *Topology {
	w.resolveAt = time.Now().Add(resolveEvery)
	t, w.Unresolved = t.Resolve(context.Background(), cmp.Or[Resolver](w.resolver, net.DefaultResolver), cmp.Or(w.InForce, t))
	return t
}
