package node_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"baton/internal/base/udp"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/network/pki"
	"baton/internal/node"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

var home = session.CoreID(1).Shard(0)

// core is a ground core of real nodes on loopback, with their disks in memory.
type core struct {
	t       *testing.T
	ctx     context.Context // bounds a test that hangs
	options []node.Options
	nodes   []*node.Node
	sign    signed.Signer
}

func (c *core) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func newCore(t *testing.T, replicas int) *core {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := &core{t: t, ctx: ctx, nodes: make([]*node.Node, replicas)}
	file := federationtest.File(64, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: replicas})
	file.Cores = file.Cores[:1]
	authority, err := pki.NewAuthority(rand.Reader)
	c.must(err)
	c.sign = authority.SignFile
	for i := range replicas {
		socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
		c.must(err)
		credentials, err := authority.Issue(home.Node(i))
		c.must(err)
		credentials.HomeKey = federationtest.HomeKey
		file.Cores[0].Shards[0].Nodes[i].Address = socket.LocalAddr()
		c.options = append(c.options, node.Options{
			Credentials: credentials, DataDir: t.TempDir(), FirstStart: true, Socket: socket, FS: vfs.NewMem(),
			WallClock: time.Now, Log: slog.New(slog.DiscardHandler),
		})
	}
	topology, err := federation.New(file)
	c.must(err)
	for i := range c.options {
		c.options[i].Topology = topology
	}
	return c
}

func (c *core) start() {
	for i := range c.options {
		o := &c.options[i]
		var err error
		if !o.FirstStart {
			o.Socket, err = udp.Listen(o.Topology.Node(home.Node(i)).Address)
			c.must(err)
		}
		c.nodes[i], err = node.Start(*o)
		c.must(err)
		o.FirstStart = false
	}
}

func (c *core) stop() {
	ended, end := context.WithCancel(c.ctx)
	end()
	for _, n := range c.nodes {
		c.must(n.Wait(ended))
	}
}

func (c *core) imsi(n int) session.IMSI {
	imsi, err := session.ParseIMSI(fmt.Sprintf("00101%010d", n))
	c.must(err)
	return imsi
}

func (c *core) revision(number int) signed.Document {
	file := c.options[0].Topology.Clone()
	file.Revision = uint64(number)
	text, err := yamlfile.Encode(file)
	c.must(err)
	d, err := signed.Sign(c.sign, signed.File, file.Revision, text)
	c.must(err)
	return d
}

func put(ctx context.Context, through *node.Node, imsi session.IMSI) error {
	_, err := admin.Do(ctx, through, home, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: [16]byte{1}, OPc: [16]byte{2}}}})
	return err
}

func TestConcurrentChangesThroughEveryNodeOutlastARestart(t *testing.T) {
	c := newCore(t, 3)
	c.start()
	var callers sync.WaitGroup
	var imsis []session.IMSI
	for i := range 60 {
		n, imsi, file := c.nodes[i%3], c.imsi(i), c.revision(i+1)
		imsis = append(imsis, imsi)
		callers.Go(func() {
			err := errors.Join(put(c.ctx, n, imsi), n.Take(c.ctx, file))
			got := n.Status().Node
			if err != nil || got != home.Node(i%3) {
				t.Errorf("node %d says that it is %v: %v", i%3, got, err)
			}
		})
	}
	callers.Wait()
	c.stop()

	c.start()
	defer c.stop()
	found, err := admin.Do(c.ctx, c.nodes[2], home, admin.GetSubscribers{IMSIs: imsis})
	if err != nil || len(found) != len(imsis) {
		t.Errorf("%d of %d subscribers are left: %v", len(found), len(imsis), err)
	}
}

func TestStoppedNodeLeavesNoCallerWaiting(t *testing.T) {
	c := newCore(t, 1)
	c.start()
	c.stop()
	err := put(c.ctx, c.nodes[0], c.imsi(1))
	if !errors.Is(err, admin.ErrUnavailable) || c.ctx.Err() != nil {
		t.Errorf("a call ended with %v, and its context with %v", err, c.ctx.Err())
	}
	st := c.nodes[0].Status()
	if st.Leader != -1 || st.Forwarding {
		t.Errorf("its status is %+v", st)
	}
}

func TestNodeStopsWhenItsDiskFails(t *testing.T) {
	c := newCore(t, 1)
	var broken atomic.Bool
	c.options[0].FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return errorfs.ErrInjected
		}
		return nil
	}))
	c.start()
	c.must(put(c.ctx, c.nodes[0], c.imsi(1)))
	broken.Store(true)
	err := put(c.ctx, c.nodes[0], c.imsi(2))
	if !errors.Is(err, admin.ErrUnavailable) {
		t.Errorf("a change that no disk has ended with %v", err)
	}
	err = c.nodes[0].Wait(c.ctx)
	if err == nil || !strings.Contains(err.Error(), "storage in "+c.options[0].DataDir) || c.ctx.Err() != nil {
		t.Errorf("the node ended with %v, and its context with %v", err, c.ctx.Err())
	}
}

type shortSocket struct{ udp.TimedSocket }

func (shortSocket) CheckBuffer() error { return errors.New("too short") }

func TestAShortBufferIsInTheStatus(t *testing.T) {
	c := newCore(t, 1)
	c.options[0].Socket = shortSocket{c.options[0].Socket}
	c.start()
	defer c.stop()
	if warnings := c.nodes[0].Status().Warnings; !slices.Contains(warnings, admin.Warning{Code: admin.ShortBuffer, Text: "too short"}) {
		t.Errorf("the warnings are %v", warnings)
	}
}
