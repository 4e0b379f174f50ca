package node_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/udp"
	"baton/internal/history/event"
	"baton/internal/history/eventstore"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/node"
	"baton/internal/protocol/admin"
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
	if err := emptyEachDisk(t, level.Previous); err != nil {
		t.Error(err)
	}
}

// Bug 2500.
func TestANodeThatHearsNoPeerHasNotCopiedItsHistories(t *testing.T) {
	c := newCore(t, 3)
	o := c.options[0]
	o.FS, o.HistoryBytes = roomy{o.FS}, 1<<30
	for _, peer := range c.options[1:] {
		c.must(peer.Socket.Close())
	}
	n, err := node.Start(o)
	c.must(err)
	if !n.Status().CopiesHistories {
		t.Error("it says that it needs no peer's disk")
	}
	ended, end := context.WithCancel(c.ctx)
	end()
	c.must(n.Wait(ended))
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

// Bug 1562. The replacement of a subscriber's keys brings a snapshot about.
func TestAHistoryOutlastsAPowerCutAfterASnapshot(t *testing.T) {
	c, disk := newCore(t, 1), vfs.NewCrashableMem()
	o := &c.options[0]
	o.FS, o.HistoryBytes = roomy{disk}, 1<<30
	c.start()
	c.must(put(c.ctx, c.nodes[0], c.imsi(1)))
	c.must(put(c.ctx, c.nodes[0], c.imsi(2)))
	_, err := admin.Do(c.ctx, c.nodes[0], home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: c.imsi(2), K: [16]byte{3}, OPc: [16]byte{4}, Terms: admin.ReplaceKeys}}})
	c.must(err)
	isSnapshot := func(name string) bool { return strings.HasPrefix(name, "snapshot-") && name != "snapshot-0" }
	for names := []string{}; !slices.ContainsFunc(names, isSnapshot); time.Sleep(10 * time.Millisecond) {
		names, err = disk.List(o.DataDir)
		c.must(errors.Join(err, c.ctx.Err()))
	}
	c.must(put(c.ctx, c.nodes[0], c.imsi(3))) // its write makes the log's new base durable
	o.FS = roomy{disk.CrashClone(vfs.CrashCloneCfg{})}
	c.stop()

	c.start()
	defer c.stop()
	c.must(put(c.ctx, c.nodes[0], c.imsi(4)))
	page, err := c.nodes[0].CallNode(c.ctx, home.Node(0), event.Query{Span: event.Span{Until: time.Now().UnixMilli()}, IMSI: c.imsi(1), Limit: 10})
	c.must(err)
	if len(page.(event.Page).Events) == 0 {
		t.Error("the history has lost the subscriber's creation")
	}
}
