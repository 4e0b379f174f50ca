package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

const (
	// A slate is in memory. A mapped file on a disk would stall the packet loop whenever its pages were written back.
	slateDir = "/dev/shm"
	// It doubles from firstSlateBytes up to mostSlateBytes, which is two million counts.
	firstSlateBytes, mostSlateBytes = 4 << 10, 64 << 20
)

// slate is the file in which a gateway node keeps its unsaved counts. It implements gateway.Memory.
type slate struct {
	file   *os.File
	mapped []byte // may reach past the end of the file
	size   int
}

// slate opens the node's. Its name has the format of its slots, and tells a federation from another and from a copy of its directory.
func (g Gateway) slate() (*slate, error) {
	file, err := filepath.Abs(g.File)
	if err != nil {
		return nil, err
	}
	federation := sha256.Sum256(append([]byte(file), g.Credentials.Authority.RawSubjectPublicKeyInfo...))
	return openSlate(fmt.Sprintf("%s/baton-%x-%v.counts1", slateDir, federation[:8], g.Credentials.Node))
}

// openSlate opens or makes a slate. Its counts are billed, so it refuses one that another user could have written.
func openSlate(path string) (*slate, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	s := &slate{file: file}
	if err := s.take(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return s, nil
}

func (s *slate) take() (err error) {
	fd := int(s.file.Fd())
	if err := unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another process of this node has it: %w", err)
	}
	var stat unix.Stat_t
	if err := unix.Fstat(fd, &stat); err != nil {
		return err
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode != unix.S_IFREG|0o600 || stat.Nlink != 1 {
		return errors.New("it is not a file of this user's alone; remove it")
	}
	s.size = int(min(stat.Size, mostSlateBytes))
	s.mapped, err = unix.Mmap(fd, 0, mostSlateBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

func (s *slate) Bytes() []byte { return s.mapped[:s.size] }

// Grow allocates the pages at once. A write to one that there was no room for would kill the process.
func (s *slate) Grow() bool {
	size := max(2*s.size, firstSlateBytes)
	if size > mostSlateBytes {
		return false
	}
	var err error = unix.EINTR
	for errors.Is(err, unix.EINTR) {
		err = unix.Fallocate(int(s.file.Fd()), 0, 0, int64(size))
	}
	if err == nil {
		s.size = size
	}
	return err == nil
}

// close ends the slate's use, and removes it if all its counts are saved.
func (s *slate) close(saved bool) (err error) {
	if saved {
		err = os.Remove(s.file.Name())
	}
	return errors.Join(err, unix.Munmap(s.mapped), s.file.Close())
}
