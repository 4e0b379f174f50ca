package deploy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/replica/store"
)

// A node that has moved to another machine leaves its disk behind, with its subscribers' SIM keys, and the credentials
// that open it. Its last process erases both, but not before its shard has filled the new disk: until then the old may be needed.

// auditDir stays, since no other node has a copy.
const auditDir = "audit"

// LeavesMachine reports whether m.Topology has a node at another machine for good. One that a repair has moved may return to its disk.
func (m *Machine) LeavesMachine(id session.NodeID) bool {
	n := m.Topology.Node(id)
	return n != nil && n.MovedFrom == nil && n.CheckBound() == nil && !m.Has(id)
}

// EraseBehind waits until such a node is ready at its new place, which it is only on its leader's word, and has its peers' histories.
// It then erases what the node has left here. The node's disk must be closed. The error says what is left, and why.
func (m *Machine) EraseBehind(ctx context.Context, id session.NodeID, dataDir string) error {
	nodeDir := NodeDir(m.Dir, m.Topology.NodeName(id))
	err := m.awaitSuccessor(ctx, id)
	if err == nil {
		err = eraseDisk(dataDir)
	}
	if err == nil && !exists(filepath.Join(m.Dir, access.SecretsDir)) { // the operator's own copy is what renewals are made from
		err = os.RemoveAll(nodeDir)
	}
	if err != nil {
		return fmt.Errorf("delete %s and %s once the node is ready at its new place, since they may hold SIM keys and the key to those: %w", dataDir, nodeDir, err)
	}
	return nil
}

func (m *Machine) awaitSuccessor(ctx context.Context, id session.NodeID) error {
	api, err := federation.ParseEndpoint(m.Topology.Node(id).API)
	if err != nil || api.Loopback {
		return errors.New("its new place has no `api` that can be asked from here")
	}
	var back bool
	err = m.Poll(ctx, func() error {
		latest, unreadable := Load(m.Dir)
		back = unreadable == nil && latest.Revision > m.Topology.Revision && latest.Node(id) != nil && (&Machine{Topology: latest}).Has(id)
		if back {
			return nil
		}
		return m.Prober.Filled(ctx, id)
	})
	if back {
		return errors.New("the federation file has moved it back")
	}
	return err
}

// eraseDisk refuses a disk that a process has open, as the successor has if the two machines share it.
func eraseDisk(dataDir string) (err error) {
	lock, err := vfs.Default.Lock(store.LockPath(dataDir))
	if err != nil {
		return fmt.Errorf("another process has the disk: %w", err)
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	entries, err := os.ReadDir(dataDir)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if !slices.Contains([]string{auditDir, "lost+found"}, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dataDir, entry.Name())))
		}
	}
	return errors.Join(err, durable.Sync(dataDir))
}
