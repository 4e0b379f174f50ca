package node_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/known"
	"baton/internal/base/udp"
	"baton/internal/history/event"
	"baton/internal/history/eventstore"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/node"
)

// roomy gives a file system in memory the figures of a disk.
type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func (c *core) awaitFilled() {
	c.t.Helper()
	for i, n := range c.nodes {
		for {
			answer, err := c.nodes[0].CallNode(c.ctx, home.Node(i), event.AskBackfill{})
			c.must(err)
			if st := n.Status(); st.Unsound(i) == nil && !answer.(event.Backfill).CopiesHistories {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
}

// Bug 1452.
func TestAHistoryOutlastsEveryDiskOfItsHome(t *testing.T) {
	if err := emptyEachDisk(t, level.Newest); err != nil {
		t.Error(err)
	}
}

func TestAHistoryOutlastsEveryDiskBeforeAnUpgradeIsFinalised(t *testing.T) {
	known.Bug(t, 1521, emptyEachDisk(t, level.V4))
}

// emptyEachDisk returns what a home then lacks of an event that is in no log, as after a snapshot.
func emptyEachDisk(t *testing.T, at level.Level) (lost error) {
	c := newCore(t, 3)
	file := c.options[0].Topology.Clone()
	file.Level = at
	topology, err := federation.New(file)
	c.must(err)
	yesterday := event.Event{Kind: event.Created, IMSI: c.imsi(1), UnixMs: time.Now().Add(-24 * time.Hour).UnixMilli()}
	for i := range c.options {
		o := &c.options[i]
		o.Topology, o.FS, o.HistoryBytes = topology, roomy{o.FS}, 1<<30
		s := eventstore.Open(eventstore.Config{
			FS: o.FS, Dir: filepath.Join(o.DataDir, eventstore.DirName), Keys: [][32]byte{o.Credentials.StorageKey},
			MaxBytes: o.HistoryBytes, Log: o.Log, Failed: func(err error) { t.Error(err) },
		})
		s.Record(yesterday)
		s.Close()
	}
	c.start()
	defer c.stop()
	ended, end := context.WithCancel(c.ctx)
	end()
	for i, o := range c.options {
		c.awaitFilled()
		c.must(c.nodes[i].Wait(ended))
		socket, err := udp.Listen(o.Topology.Node(home.Node(i)).Address)
		c.must(err)
		o.FS, o.Socket = roomy{vfs.NewMem()}, socket
		c.nodes[i], err = node.Start(o)
		c.must(err)
	}
	c.awaitFilled()
	for i := range c.nodes {
		page, err := c.nodes[0].CallNode(c.ctx, home.Node(i), event.Query{Span: event.Span{Until: time.Now().UnixMilli()}, IMSI: yesterday.IMSI, Limit: 10})
		c.must(err)
		if got := page.(event.Page).Events; !slices.Equal(got, []event.Event{yesterday}) {
			lost = errors.Join(lost, fmt.Errorf("replica %d has %d events, not yesterday's one", i, len(got)))
		}
	}
	return lost
}
