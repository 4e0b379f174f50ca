package deploy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"baton/internal/model/session"
)

// Lock keeps other changes of the federation's files out of its directory until it is closed, or the process ends.
func Lock(dir string) (io.Closer, error) { return lock(dir, 0, "changing "+dir) }

// lockShard keeps this machine's other commands from taking a node out of a shard.
func (m *Machine) lockShard(shard session.ShardID) (io.Closer, error) {
	if err := os.MkdirAll(runDir(m.Dir), 0o755); err != nil {
		return nil, err
	}
	name := m.Topology.ShardName(shard)
	return lock(filepath.Join(runDir(m.Dir), name+".lock"), os.O_CREATE, "restarting or replacing a node of "+name)
}

func lock(path string, flags int, doing string) (io.Closer, error) {
	file, err := os.OpenFile(path, flags, 0o644)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("another command is %s: %w", doing, err), file.Close())
	}
	return file, nil
}
