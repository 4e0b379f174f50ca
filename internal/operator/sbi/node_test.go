package sbi

import (
	"context"
	"encoding/hex"
	"log/slog"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/node"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// startHome runs a real ground core of one node, which holds the example subscriber.
func startHome(t *testing.T) (*node.Node, session.IMSI) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	socket, err := udp.Listen(netip.MustParseAddrPort("127.0.0.1:0"))
	must(err)
	dir, file := t.TempDir(), newHomes(t).topology.File
	file.Cores = file.Cores[:1]
	file.Cores[0].Shards[0].Nodes = []federation.Node{{Address: socket.LocalAddr()}}
	o := node.Options{DataDir: t.TempDir(), FirstStart: true, Socket: socket, FS: vfs.Default, WallClock: time.Now, Log: slog.New(slog.DiscardHandler)}
	o.Topology, err = deploy.Create(dir, file)
	must(err)
	o.Credentials, err = deploy.Credentials(dir, "ground-1.0.0")
	must(err)
	n, err := node.Start(o)
	must(err)
	t.Cleanup(func() { must(n.Wait(t.Context())) })

	imsi, err := session.ParseIMSI(exampleIMSI)
	must(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err = admin.Do(ctx, n, o.Topology.GroundShards[0], admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, K: [16]byte(simK), OPc: [16]byte(simOPc)}}})
	must(err)
	return n, imsi
}

func TestARealHomeAuthenticatesResynchronisesAndBars(t *testing.T) {
	home, imsi := startHome(t)
	server := New(home, [32]byte(fromHex(exampleKey)), isPartner)
	a := amfOf(t, server)
	first := a.finish(a.start(exampleSUCI(1), nil))
	if second := a.finish(a.start(exampleSUPI, nil)); hex.EncodeToString(second) <= hex.EncodeToString(first) {
		t.Errorf("SQN %x after %x", second, first)
	}
	a.resynchronise()

	bar := admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: imsi, Action: admin.Bar}}}
	if _, err := admin.Do(t.Context(), home, home.Topology().GroundShards[0], bar); err != nil {
		t.Fatal(err)
	}
	for identity, want := range map[string]int{exampleSUPI: http.StatusForbidden, "imsi-274012000000001": http.StatusNotFound} {
		if w := send(server, http.MethodPost, ausfRoot, startBody(identity)); w.Code != want {
			t.Errorf("%s: got %d %s, want %d", identity, w.Code, w.Body, want)
		}
	}
}
