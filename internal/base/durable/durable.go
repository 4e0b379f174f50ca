// Package durable changes files so that the change survives a loss of power once the
// call has returned. That takes a sync of the directory too, which holds the name.
package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"golang.org/x/sys/unix"
)

// Write makes or replaces a file, whole or not at all, with what fill writes.
func Write(path string, perm fs.FileMode, fill func(io.Writer) error) (err error) {
	file, err := renameio.NewPendingFile(path, renameio.WithPermissions(perm), renameio.WithExistingPermissions(), renameio.WithTempDir(filepath.Dir(path)))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Cleanup()) }()
	if err := keepOwner(file.File, path); err != nil {
		return err
	}
	if err := fill(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return syncParent(path)
}

// WriteFile is Write for content that is at hand.
func WriteFile(path string, content []byte, perm fs.FileMode) error {
	return Write(path, perm, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// Rename gives a file or a directory another name in the same directory.
func Rename(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncParent(to)
}

// ReplaceDir puts a draft in a directory's place. Not every file system can swap two names, so it takes two steps.
// A crash between them leaves the directory under another name, where CurrentDir finds it.
func ReplaceDir(draft, dir string) error {
	former := dir + formerSuffix
	if _, err := os.Stat(dir); err == nil {
		if err := errors.Join(os.RemoveAll(former), Rename(dir, former)); err != nil {
			return err
		}
	}
	if err := Rename(draft, dir); err != nil {
		return err
	}
	return os.RemoveAll(former)
}

const formerSuffix = ".former"

// CurrentDir returns where to read a directory that ReplaceDir changes.
func CurrentDir(dir string) string {
	_, missing := os.Stat(dir)
	if _, err := os.Stat(dir + formerSuffix); err == nil && missing != nil {
		return dir + formerSuffix
	}
	return dir
}

// MkdirAll makes a directory, and any above it that are missing.
func MkdirAll(dir string, perm fs.FileMode) error {
	dir = filepath.Clean(dir)
	_, err := os.Stat(dir)
	if !errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(dir, perm) // fails unless it is a directory
	}
	if err := MkdirAll(filepath.Dir(dir), perm); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, perm); err != nil {
		return err
	}
	return syncParent(dir)
}

// Sync puts on disk what has been written to a file, or the names in a directory.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func syncParent(path string) error { return Sync(filepath.Dir(path)) }

// keepOwner gives a new file the owner and group of the one that it replaces, so that the same programs can read it.
// Only root can give a file away, and others only to a group of their own.
func keepOwner(file *os.File, path string) error {
	var old unix.Stat_t
	if unix.Stat(path, &old) != nil {
		return nil // there is none
	}
	err := errors.Join(file.Chown(-1, int(old.Gid)), file.Chown(int(old.Uid), -1))
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}
