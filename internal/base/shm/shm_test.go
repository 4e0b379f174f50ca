package shm

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFileOutlastsItsUserUntilItIsRemoved(t *testing.T) {
	path := filepath.Join(t.TempDir(), "slate")
	first, err := Open(path, 1<<20)
	if err != nil || !first.Grow() || !first.Grow() {
		t.Fatal(err)
	}
	first.Bytes()[2*firstBytes-1] = 7
	if _, err := Open(path, 1<<20); err == nil {
		t.Error("two have it at once")
	}
	if err := first.Close(false); err != nil {
		t.Fatal(err)
	}
	second, err := Open(path, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	if b := second.Bytes(); len(b) != 2*firstBytes || b[len(b)-1] != 7 {
		t.Errorf("it has %d bytes, and not the one that was written", len(b))
	}
	if err := second.Close(true); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(path); err == nil {
		t.Error("it is still there")
	}
}

func TestAFileThatAnotherUserCouldWriteIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(path string) error{
		"open to all":   func(path string) error { return os.Chmod(path, 0o666) },
		"a second name": func(path string) error { return os.Link(path, path+"2") },
		"a link": func(path string) error {
			if err := os.Rename(path, path+"2"); err != nil {
				return err
			}
			return os.Symlink(path+"2", path)
		},
	} {
		path := filepath.Join(t.TempDir(), "slate")
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := spoil(path); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path, 1<<20); err == nil {
			t.Errorf("%s: it is taken", name)
		}
	}
}
