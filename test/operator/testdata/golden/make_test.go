package operator

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"baton/internal/api/client"
	"baton/internal/mono"
	"baton/internal/phone"
	"baton/internal/session"
)

const goldenLayout = `
mcc: "001"
mnc: "01"
lease: 1h
cores:
  - {id: 1, name: ground-1, kind: ground, pool: {first: 100.64.0.1, size: 1000}, shards: [nodes: [%s, %s, %s]]}
  - {id: 2, name: ground-2, kind: ground, pool: {first: 100.65.0.1, size: 1000}, weight: 2, shards: [nodes: [%s]]}
  - {id: 3, name: plane-1, kind: plane, shards: [nodes: [%s, %s, %s]]}
  - {id: 4, name: plane-2, kind: plane, shards: [nodes: [%s]]}
  - {id: 5, name: gateway, kind: gateway, routes: [0.0.0.0/0], shards: [nodes: [{address: "127.0.0.1:17408"}]]}
`

// TestMakeGolden runs in a checkout of the first release. See README.md.
func TestMakeGolden(t *testing.T) {
	var nodes []any
	for port := 17400; port < 17408; port++ {
		nodes = append(nodes, fmt.Sprintf(`{address: "127.0.0.1:%d", api: "127.0.0.1:%[1]d"}`, port))
	}
	s := newSite(t)
	s.ok("init", "--from", write(t, fmt.Sprintf(goldenLayout, nodes...)))
	s.up()
	api, err := client.Open(s.dir)
	must(t, err)
	plane1, plane2 := s.topology().CoreNamed("plane-1").ID, s.topology().CoreNamed("plane-2").ID
	phones := s.street(8)
	phones.cover(false, "plane-1")
	some := func(from, to int, f func(now mono.Time, p phone.Index)) {
		phones.each(func(now mono.Time, p phone.Index, _ *handset) {
			if from <= int(p) && int(p) < to {
				f(now, p)
			}
		})
	}
	submit := func(from, to, units int) {
		phones.each(func(_ mono.Time, _ phone.Index, h *handset) { h.saved = 0 })
		some(from, to, func(now mono.Time, p phone.Index) { phones.beam.Submit(now, p, session.UsageEvent, uint32(units)) })
		phones.await("saving", func(i int, h handset) bool { return i < from || i >= to || h.saved == 1 })
	}
	// add makes four subscribers who will attach, and three who will not.
	add := func(first int, fourthHome string) {
		for i, n := range []int{first, first + 1, first + 2, first + 3, first + 10, first + 11, first + 12} {
			home := "ground-1"
			if i == 3 {
				home = fourthHome
			}
			s.ok("subscriber", "add", s.imsi(n), "--k", simK, "--opc", simOPc, "--msisdn", fmt.Sprint(447700900000+n), "--home", home, "--anchor", "ground-1")
		}
	}
	// round gives them sessions, spend and grants, and bars one, fixes one and deletes one.
	round := func(first int, key string) {
		s.ok("subscriber", "set-balance", s.imsi(first), "5MB")
		s.ok("subscriber", "top-up", s.imsi(first), "1MB", "--key", key)
		s.ok("subscriber", "set-plan", s.imsi(first+1), key)
		s.ok("subscriber", "bar", s.imsi(first+10))
		s.ok("subscriber", "fix-address", s.imsi(first+11))
		s.ok("subscriber", "delete", s.imsi(first+12))
		some(first, first+4, func(now mono.Time, p phone.Index) { phones.beam.Attach(now, p) })
		phones.await("attach", func(i int, h handset) bool { return i >= first+4 || h.Address != 0 })
		phones.setCalling(true)
		time.Sleep(time.Second)
		phones.setCalling(false)
		submit(first, first+4, 7)
		time.Sleep(15 * time.Second) // for the counts to be saved, and the grants staged
	}
	// snapshot logs requests that change nothing, until each node of the core has taken a snapshot.
	snapshot := func(core string) {
		for range 25 {
			stale := session.Move{Cells: make([]session.Cell, 2000), To: plane2, OpensUnixMs: 1e9, ClosesUnixMs: 2e9}
			if core == "plane-2" {
				stale.To = plane1
			}
			must(t, api.Announce(t.Context(), s.topology().CoreNamed(core).ID, []session.Move{stale}))
			time.Sleep(100 * time.Millisecond)
			taken, _ := filepath.Glob(filepath.Join(s.dir, "data", core+".*", "snapshot-[1-9]*"))
			if len(taken) == s.topology().Replicas(s.topology().CoreNamed(core).ID.Shard(0)) {
				return
			}
		}
		t.Fatal(core, "took no snapshot")
	}
	snapshots := func() string {
		taken, _ := filepath.Glob(filepath.Join(s.dir, "data", "*", "snapshot-*"))
		return fmt.Sprint(taken)
	}

	// The window closes in a century, so the grants stay staged whenever the data is opened.
	must(t, api.Announce(t.Context(), plane1, []session.Move{{
		Cells: []session.Cell{0}, To: plane2, OpensUnixMs: time.Now().UnixMilli(), ClosesUnixMs: time.Now().AddDate(100, 0, 0).UnixMilli(),
	}}))
	s.ok("plan", "set", "in-snapshot", "--rate", "20Mbit")
	add(0, "ground-2")
	round(0, "in-snapshot")
	if snapshots() != "[]" {
		t.Fatal("a snapshot came too soon")
	}
	snapshot("ground-1")
	s.ok("plan", "set", "in-log", "--data=false")
	add(4, "ground-1")
	s.ok("down", "ground-2")
	submit(3, 4, 8) // stays in the outbox
	snapshot("plane-1")
	snapshot("plane-2")
	before := snapshots()
	round(4, "in-log")
	s.ok("down", "ground-1")
	submit(0, 8, 9) // these do too
	phones.stop()
	s.ok("down")
	if snapshots() != before {
		t.Fatal("the second round is in a snapshot")
	}

	must(t, os.RemoveAll(filepath.Join(s.dir, "run")))
	must(t, os.CopyFS(filepath.Join(golden, "federation"), os.DirFS(s.dir)))
	text, err := json.MarshalIndent(goldenSite(t).contents(), "", " ")
	must(t, err)
	must(t, os.WriteFile(filepath.Join(golden, "contents.json"), append(text, '\n'), 0o644))
	s.ok("up")
	s.awaitUnexported(len(s.recorded(text).Billed))
	s.ok("backup", filepath.Join(golden, "backup"))
}

func (s *site) recorded(text []byte) (c contents) {
	must(s.t, json.Unmarshal(text, &c))
	return c
}
