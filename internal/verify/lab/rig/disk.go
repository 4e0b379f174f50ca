package rig

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk is a real file system that can be slow, full or failing, and that knows
// how much of each file has been synced. Writes go straight through, so they
// survive SIGKILL as they would anywhere. Each sync notes the file's length in
// a mark, named by its inode, and LosePower cuts every file back to its mark.
// That is exact for files that are written once from the start, as Pebble's are.
type disk struct {
	vfs.FS
	marks         string
	delay         atomic.Int64 // of each sync
	full, failing atomic.Bool
}

// newDisk takes all that is in the file system now as synced.
func newDisk(marks string) (*disk, error) {
	if err := os.RemoveAll(marks); err != nil {
		return nil, err
	}
	return &disk{FS: vfs.Default, marks: marks}, os.MkdirAll(marks, 0o700)
}

func markPath(marks string, file fs.FileInfo) string {
	return filepath.Join(marks, strconv.FormatUint(file.Sys().(*syscall.Stat_t).Ino, 10))
}

func (d *disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.full.Load() {
		return nil, &fs.PathError{Op: "create", Path: name, Err: syscall.ENOSPC}
	}
	return d.watch(d.FS.Create(name, category))
}

func (d *disk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return d.watch(d.FS.ReuseForWrite(oldName, newName, category))
}

func (d *disk) Remove(name string) error {
	if info, err := d.Stat(name); err == nil {
		// A mark that stays behind is reset when its inode is used again.
		_ = os.Remove(markPath(d.marks, info))
	}
	return d.FS.Remove(name)
}

func (d *disk) Unwrap() vfs.FS { return d.FS }

func (d *disk) watch(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	mark, err := os.Create(markPath(d.marks, info))
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &watchedFile{File: f, disk: d, mark: mark}, nil
}

type watchedFile struct {
	vfs.File
	disk    *disk
	mark    *os.File // empty until the first sync
	written atomic.Int64
}

func (f *watchedFile) Write(p []byte) (int, error) {
	if f.disk.full.Load() {
		return 0, syscall.ENOSPC
	}
	n, err := f.File.Write(p)
	f.written.Add(int64(n))
	return n, err
}

func (f *watchedFile) Sync() error { return f.sync(f.File.Sync) }

func (f *watchedFile) SyncData() error { return f.sync(f.File.SyncData) }

func (f *watchedFile) sync(realSync func() error) error {
	covered := f.written.Load()
	time.Sleep(time.Duration(f.disk.delay.Load()))
	if f.disk.failing.Load() {
		return syscall.EIO
	}
	if err := realSync(); err != nil {
		return err
	}
	_, err := f.mark.WriteAt(binary.BigEndian.AppendUint64(nil, uint64(covered)), 0)
	return err
}

// SyncTo only starts write-back, and says that nothing is durable yet.
func (f *watchedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *watchedFile) Close() error { return errors.Join(f.File.Close(), f.mark.Close()) }

func marksDir(rigFile, nodeName string) string {
	return filepath.Join(filepath.Dir(rigFile), "synced", nodeName)
}

// LosePower removes from a dead node's data directory every write that it had not synced.
func LosePower(rigFile, nodeName, dataDir string) error {
	return filepath.WalkDir(dataDir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		mark, err := os.ReadFile(markPath(marksDir(rigFile, nodeName), info))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		var synced int64
		if len(mark) == 8 {
			synced = int64(binary.BigEndian.Uint64(mark))
		}
		return os.Truncate(path, min(synced, info.Size()))
	})
}

// ForgetWrites drops what is known of a dead node's writes, for when its files are replaced.
func ForgetWrites(rigFile, nodeName string) error { return os.RemoveAll(marksDir(rigFile, nodeName)) }
