package deploy

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
)

// replacedMark is in the name of a disk that was set aside.
const replacedMark = ".replaced-"

// electionPatience is how long a shard may take to be ready again after one of its nodes has stopped.
const electionPatience = 5 * time.Second

// Wipe stops a node and moves its state aside, so that it starts empty and copies its shard's. It returns
// where the state went. It stops a running node only if the rest of the shard is ready.
//
// The proof that the disk can be spared is taken once the node has stopped. So of two commands on
// different machines, which no lock reaches, at least one sees that the other's node is gone.
func (m *Machine) Wipe(ctx context.Context, id session.NodeID) (aside string, err error) {
	p := m.process(id)
	if m.Topology.Replicas(id.Shard()) < 3 {
		return "", fmt.Errorf("the shard of %s has fewer than three nodes, so it could not rebuild one", p.name)
	}
	if m.Topology.Revoked(id) {
		return "", fmt.Errorf("%[1]s is revoked, so it could not start; run `baton credentials renew %[1]s` first", p.name)
	}
	if err := m.checkDisk(id); err != nil {
		return "", err
	}
	lock, err := m.lockShard(id.Shard())
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	ran := m.Runs(id)
	if ran {
		err = m.withdraw(ctx, id)
	} else {
		err = m.canRebuild(ctx, id)
	}
	if err != nil {
		return "", err
	}
	if err := m.checkPorts(id); err != nil {
		return "", fmt.Errorf("%s seems to run, though `baton up` did not start it; stop it first: %w", p.name, err)
	}
	if !p.hasDisk() {
		return "", nil
	}
	aside, err = p.setDiskAside()
	if err != nil {
		if ran {
			err = errors.Join(err, p.start(m.Executable))
		}
		return "", err
	}
	return aside, keepTokens(aside, DataDir(m.Dir, p.name))
}

// setDiskAside renames data/NAME. One that is a volume, or a link to one, must stay, so its files go to a directory within it.
// A node refuses a disk from which only some have gone.
func (p process) setDiskAside() (aside string, err error) {
	disk, mark := DataDir(p.dir, p.name), fmt.Sprint(replacedMark, time.Now().Unix())
	if _, notALink := os.Readlink(disk); notALink != nil {
		if err := durable.Rename(disk, disk+mark); !errors.Is(err, syscall.EBUSY) {
			return disk + mark, err
		}
	}
	names, err := p.diskFiles()
	if err != nil {
		return "", err
	}
	aside = filepath.Join(disk, mark)
	if err := durable.MkdirAll(aside, 0o700); err != nil {
		return "", err
	}
	for _, name := range names {
		if err := durable.Rename(filepath.Join(disk, name), filepath.Join(aside, name)); err != nil {
			return "", err
		}
	}
	return aside, nil
}

// keepTokens gives a new disk the tokens of the old, since the machine's own list may lack a revocation.
func keepTokens(oldDisk, newDisk string) error {
	tokens, _ := access.LoadTokens(oldDisk) // the disk may be damaged
	if tokens == nil {
		return nil
	}
	if err := durable.MkdirAll(newDisk, 0o700); err != nil {
		return err
	}
	return tokens.Save(newDisk)
}

// withdraw stops a node that its shard can do without. It starts it again if the shard then turns out to need it.
func (m *Machine) withdraw(ctx context.Context, id session.NodeID) error {
	if err := m.peersReady(ctx, id); err != nil {
		return err
	}
	if err := m.Poll(ctx, func() error { return m.peersFilled(ctx, id) }); err != nil {
		return err
	}
	p := m.process(id)
	if _, err := p.stop(context.WithoutCancel(ctx)); err != nil {
		return err
	}
	for giveUp := time.Now().Add(electionPatience); ; {
		err := m.peersReady(ctx, id)
		if err == nil {
			return nil
		}
		if time.Now().After(giveUp) || pause(ctx, pollEvery) != nil {
			return errors.Join(err, p.start(m.Executable))
		}
	}
}

// peersFilled fails while a running node's disk may have histories that one of its peers has yet to copy.
func (m *Machine) peersFilled(ctx context.Context, id session.NodeID) error {
	for _, peer := range m.peersOf(id) {
		if err := m.Prober.Filled(ctx, peer); err != nil {
			return fmt.Errorf("%s may need the disk of %s: %w", m.Topology.NodeName(peer), m.Topology.NodeName(id), err)
		}
	}
	return nil
}
