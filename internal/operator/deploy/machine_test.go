package deploy

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// leaving is a node's old process, which exits as it is first asked. Any later one is ready.
type leaving struct {
	pidFile *os.File
	once    sync.Once
}

func (l *leaving) Ready(context.Context, session.NodeID) (err error) {
	l.once.Do(func() { err = l.pidFile.Close() })
	return err
}

func (*leaving) NodeStatus(context.Context, session.NodeID) (admin.NodeStatus, error) {
	return admin.NodeStatus{}, nil
}

// Bug 387.
func TestUpStartsANodeWhoseOldProcessExitsMeanwhile(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	id, old := topology.Nodes()[0], &leaving{}
	m := &Machine{Dir: dir, Topology: topology, Executable: filepath.Join(t.TempDir(), "baton"), Prober: old, Patience: time.Second}
	must(t, os.WriteFile(m.Executable, []byte("#!/bin/sh\nexec sleep 5\n"), 0o700))
	must(t, writeMark(filepath.Join(DataDir(dir, topology.NodeName(id)), "log")))
	must(t, writeMark(m.process(id).pidPath()))
	must(t, writeMark(m.process(id).logPath()))
	var err error
	old.pidFile, err = os.OpenFile(m.process(id).pidPath(), os.O_WRONLY, 0)
	must(t, err)
	must(t, syscall.Flock(int(old.pidFile.Fd()), syscall.LOCK_EX))
	must(t, WritePid(int(old.pidFile.Fd()), 1<<30)) // no process has that
	_, err = m.Up(t.Context(), []session.NodeID{id}, false)
	must(t, err)
}

func (*leaving) Filled(context.Context, session.NodeID) error { return nil }

// allReady is a Prober to which every node is ready.
type allReady struct{ leaving }

func (*allReady) Ready(context.Context, session.NodeID) error { return nil }

// Bug 820.
func TestNewNodesStartInTurnBesideRunningOnes(t *testing.T) {
	dir, topology := create(t, DefaultLayout())
	m := &Machine{Dir: dir, Topology: topology, Executable: filepath.Join(t.TempDir(), "baton"), Prober: &allReady{}, Patience: time.Minute}
	must(t, os.WriteFile(m.Executable, []byte("#!/bin/sh\nexec sleep 60\n"), 0o700))
	nodes := topology.Nodes()[:6]
	_, err := m.Up(t.Context(), nodes[:3], true)
	must(t, err)
	began := time.Now()
	_, err = m.Up(t.Context(), nodes[3:], true)
	if took := time.Since(began); err != nil || took < 2*StartInterval() {
		t.Errorf("three nodes were started in %v: %v", took, err)
	}
	_, err = m.Down(t.Context(), nodes)
	must(t, err)
}
