package federation

import (
	"bytes"
	"fmt"
	"time"

	"baton/internal/base/yamlfile"
)

// RereadEvery is how often a running process looks at the federation file.
const RereadEvery = time.Second

// Watcher notices changes to a federation file.
type Watcher struct {
	Path string

	text      []byte // as last read
	rejection error  // of that text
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
	if w.text != nil && bytes.Equal(text, w.text) {
		return w.rejection
	}
	t, err := Parse(FileName, text)
	if err == nil {
		err = adopt(t)
	}
	w.text, w.rejection = text, err
	return err
}
