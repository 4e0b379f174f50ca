package flight

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/base/shm"
)

const (
	// fileSuffix ends in the version of the ring's layout.
	fileSuffix = ".flight1"
	// mappedBytes is the first size that a shm.File grows to which holds a ring.
	mappedBytes = 1 << 20
	// orphanAfter is far longer than a process that runs goes without calling Alive.
	orphanAfter = 10 * time.Second
)

// Path returns where the process of that name keeps its ring, on a machine with that federation file.
func Path(federationFile, name string) (string, error) {
	return shm.Path(federationFile, nil, name+fileSuffix)
}

// Open returns the Recorder of a process that is starting, which goes on in the ring of its last one.
// If there is no shared memory to be had, it returns the error beside a Recorder that ends with the process.
func Open(federationFile, name string) (*Recorder, error) {
	r, err := open(federationFile, name)
	if err != nil {
		r, err = New(), fmt.Errorf("its flight recorder will not outlive it: %w", err)
	}
	r.Begin(mono.Now())
	return r, err
}

func open(federationFile, name string) (*Recorder, error) {
	owner, err := filepath.Abs(federationFile)
	if err != nil {
		return nil, err
	}
	path, err := Path(owner, name)
	if err != nil {
		return nil, err
	}
	file, err := shm.Open(path, mappedBytes)
	if err != nil {
		return nil, err
	}
	for len(file.Bytes()) < ringBytes {
		if !file.Grow() {
			return nil, errors.Join(fmt.Errorf("%s has no room", filepath.Dir(path)), file.Close(true))
		}
	}
	go removeOrphans(filepath.Dir(path))
	r := &Recorder{ring: ringIn(file.Bytes()), file: file}
	copy(r.ring.owner[:], owner)
	return r, nil
}

// removeOrphans removes the rings whose federation file is gone. No other ring is ever removed by a process, since
// the time before a stop is as much worth reading as the time before a kill.
func removeOrphans(dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "baton-*"+fileSuffix)) // the pattern is well formed
	for _, path := range paths {
		_ = view(path, func(r ring) { // another user's cannot be read, and is left alone
			if r.aliveAt() == 0 || mono.Now().Sub(r.aliveAt()) < orphanAfter {
				return
			}
			_, err := os.Stat(unpadded(r.owner[:]))
			if errors.Is(err, fs.ErrNotExist) {
				_ = os.Remove(path) // another process may have been quicker
			}
		})
	}
}

// ReadFile is Recorder.Read for the ring of another process, which may be running, stalled or dead.
func ReadFile(path string, from uint64) (out Recording, err error) {
	err = view(path, func(r ring) { out = r.read(from) })
	return out, err
}

func view(path string, look func(ring)) (err error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var stat unix.Stat_t
	if err := unix.Fstat(int(file.Fd()), &stat); err != nil {
		return err
	}
	// Whoever can shorten the file can kill a process that has it mapped.
	if int(stat.Uid) != os.Geteuid() {
		return fmt.Errorf("%s belongs to user %d; read it as that user", path, stat.Uid)
	}
	if stat.Size < int64(ringBytes) {
		return fmt.Errorf("%s is not a whole flight recorder: %w", path, fs.ErrNotExist)
	}
	mapped, err := unix.Mmap(int(file.Fd()), 0, ringBytes, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	look(ringIn(mapped))
	return unix.Munmap(mapped)
}
