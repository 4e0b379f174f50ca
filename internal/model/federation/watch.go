package federation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"baton/internal/base/yamlfile"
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
	// Running, unless it is nil, is asked about the nodes that an edit by hand moves.
	Running Prober
	// Unresolved lists the names that failed when they were last looked up.
	Unresolved error

	text      []byte    // as last read
	rejection error     // of that text
	unedited  *Topology // what was in force before this revision's edits by hand; nil if it has had none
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
	if w.text == nil || !bytes.Equal(text, w.text) || errors.Is(w.rejection, ErrStillRuns) {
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
	var unedited *Topology
	if w.InForce != nil && t.EditedByHand(w.InForce) {
		unedited = cmp.Or(w.unedited, w.InForce)
		if err := t.checkHandEdit(w.InForce, unedited); err != nil {
			return err
		}
		if err := t.checkMovedAreDown(w.InForce, w.Running); err != nil {
			return err
		}
	}
	t = w.resolve(t)
	if err := adopt(t); err != nil {
		return err
	}
	w.InForce, w.unedited = t, unedited
	return nil
}

func (w *Watcher) resolve(t *Topology) *Topology {
	w.resolveAt = time.Now().Add(resolveEvery)
	t, w.Unresolved = t.Resolve(context.Background(), cmp.Or[Resolver](w.resolver, net.DefaultResolver), cmp.Or(w.InForce, t))
	return t
}
