// Package shm is memory that outlives a process, for the next process of the same node.
package shm

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// dir is in memory. A mapped file on a disk would stall a packet loop whenever its pages were written back.
	dir        = "/dev/shm"
	firstBytes = 4 << 10
	// stepBytes takes the kernel under a millisecond to allocate.
	stepBytes = 1 << 20
	// A file of aheadBytes or more has that much more allocated and mapped in the background, since the first touch of a
	// page can stop a virtual machine's thread for many milliseconds.
	aheadBytes = 8 * stepBytes
)

// File is a mapped file that one process has at a time.
type File struct {
	file   *os.File
	mapped []byte // may reach past the end of the file
	size   int

	allocated atomic.Int64 // in the background
	preparing sync.Mutex   // held while that goes on
}

// Path returns where a File of that name is. The federation's file and its authority's key tell it from
// that of another federation, and of a copy of the same directory.
func Path(federationFile string, authority []byte, name string) (string, error) {
	file, err := filepath.Abs(federationFile)
	federation := sha256.Sum256(append([]byte(file), authority...))
	return fmt.Sprintf("%s/baton-%x-%s", dir, federation[:8], name), err
}

// Open opens or makes a File that may grow to mostBytes. What it holds is trusted, so it refuses one that another user could have written or read.
func Open(path string, mostBytes int) (*File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	s := &File{file: file}
	if err := s.take(mostBytes); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return s, nil
}

// lock waits a moment for the file, since the kernel may free a killed process's mappings, and so its lock, after it has been reaped.
func lock(fd int) error {
	const patience, every = 500 * time.Millisecond, time.Millisecond
	for began := time.Now(); ; time.Sleep(every) {
		err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Since(began) > patience {
			return err
		}
	}
}

func (s *File) take(mostBytes int) (err error) {
	fd := int(s.file.Fd())
	if err := lock(fd); err != nil {
		return fmt.Errorf("another process of this node has it: %w", err)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600 || stat.Nlink != 1 {
		return errors.New("it is not a file of this user's alone; remove it")
	}
	s.size = int(min(stat.Size, int64(mostBytes)))
	s.mapped, err = unix.Mmap(fd, 0, mostBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// Bytes returns all of it. It is zero where it has never been written.
func (s *File) Bytes() []byte { return s.mapped[:s.size] }

// Grow doubles it, by stepBytes at most, and reports whether it could. It allocates the pages at once, since a write to one that there was no room for would kill the process.
func (s *File) Grow() bool {
	size := s.size + min(max(s.size, firstBytes), stepBytes)
	if size > len(s.mapped) {
		return false
	}
	if int64(size) > s.allocated.Load() && s.allocate(s.size, size) != nil {
		return false
	}
	s.size = size
	if size >= aheadBytes && s.preparing.TryLock() {
		go s.prepare(size)
	}
	return true
}

func (s *File) allocate(from, to int) error {
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(s.file.Fd()), 0, int64(from), int64(to-from))
	}
	return err
}

// prepare readies the pages after a size. If there is no room, Grow finds that out in its time.
func (s *File) prepare(size int) {
	defer s.preparing.Unlock()
	for at := max(size, int(s.allocated.Load())); at+stepBytes <= min(size+aheadBytes, len(s.mapped)); at += stepBytes {
		if s.allocate(at, at+stepBytes) != nil {
			return
		}
		_ = unix.Madvise(s.mapped[at:at+stepBytes], unix.MADV_POPULATE_WRITE) // only advice
		s.allocated.Store(int64(at + stepBytes))
	}
}

// Close ends its use, and removes it if no later process needs it.
func (s *File) Close(remove bool) (err error) {
	s.preparing.Lock()
	defer s.preparing.Unlock()
	if remove {
		err = os.Remove(s.file.Name())
	}
	return errors.Join(err, unix.Munmap(s.mapped), s.file.Close())
}
