package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// KeepAccess gives a directory, and each file in it, the owner, group and mode of its namesake in the one that it is to replace.
func KeepAccess(draft, old string) error {
	return fs.WalkDir(os.DirFS(old), ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(filepath.Join(draft, name))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		was, err := os.Stat(filepath.Join(old, name))
		if err == nil {
			err = errors.Join(file.Chmod(was.Mode().Perm()), keepOwner(file, filepath.Join(old, name)), file.Sync())
		}
		return errors.Join(err, file.Close())
	})
}
