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

// ErrEdited refuses a file that differs from the one in force, and has its revision. Only `baton apply` can tell
// whether the running federation can bear a change, and bring it to every process.
var ErrEdited = errors.New("it has an edit that is not in force: run `baton apply`, or undo it")

// Watcher notices changes to a federation file, and to the addresses of the names in the one in force.
type Watcher struct {
	Path string
	// InForce is the text of the file in force, if the caller has it. A file with that text need not be parsed.
	InForce []byte
	// Unresolved lists the names that failed when they were last looked up.
	Unresolved error

	text      []byte    // as last read
	rejection error     // of that text
	beside    *Topology // what was in force when it was rejected
	resolveAt time.Time
	resolver  Resolver // nil outside tests
}

// Check gives adopt the file if it has changed, and inForce if a name in it has moved. A name that fails keeps the address that it has in force.
// It fails for as long as the file is unreadable, bad or refused by adopt.
func (w *Watcher) Check(inForce *Topology, adopt func(*Topology) error) error {
	adopted, err := w.reread(inForce, adopt)
	if !adopted && time.Now().After(w.resolveAt) {
		if moved := w.resolve(inForce, inForce); moved != inForce {
			_ = adopt(moved) // the next look-up tries again
		}
	}
	if err != nil {
		return fmt.Errorf("it keeps the last good federation file: %w", err)
	}
	return nil
}

func (w *Watcher) reread(inForce *Topology, adopt func(*Topology) error) (adopted bool, err error) {
	text, err := yamlfile.ReadFile(w.Path)
	if err != nil {
		return false, err
	}
	if w.text != nil && bytes.Equal(text, w.text) && (w.rejection == nil || w.beside == inForce) {
		return false, w.rejection
	}
	if w.InForce != nil && bytes.Equal(text, w.InForce) {
		w.text, w.rejection, w.resolveAt = text, nil, time.Time{}
		return false, nil
	}
	t, err := Parse(FileName, text)
	if err == nil {
		err = adopt(w.resolve(t, inForce))
	}
	if err != nil {
		w.resolveAt = time.Time{} // Unresolved must be of the file in force
	}
	w.text, w.rejection, w.beside = text, err, inForce
	return err == nil, err
}

func (w *Watcher) resolve(t, inForce *Topology) *Topology {
	w.resolveAt = time.Now().Add(resolveEvery)
	t, w.Unresolved = t.Resolve(context.Background(), cmp.Or[Resolver](w.resolver, net.DefaultResolver), inForce)
	return t
}
