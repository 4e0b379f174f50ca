package console_test

import (
	"context"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/operator/api"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

const grounds = 2

// fake answers for every shard of a federation, behind the real API.
type fake struct {
	topology *federation.Topology
	dir, url string
	otherURL string // of ground-2.0.0, once it is served
	stop     func()

	mu          sync.Mutex
	statuses    map[session.CoreID]*admin.NodeStatus // nil: the core is silent
	storm       bool                                 // plane-1 hands over to plane-2
	subscribers []admin.SubscriberInfo               // of ground-1
	events      []event.Event                        // of ground-1
	topUps      map[string]bool
	homeDown    bool          // it answers nothing about subscribers
	loseAnswers bool          // of changes
	lastKey     string        // of a change
	stall       chan struct{} // a top-up or an unbar waits until it is closed
}

func plane(n int) session.CoreID { return session.CoreID(grounds + n) }

func federationFile(planes int, sky *orbit.Config) federation.File {
	f := federation.File{MCC: "001", MNC: "01", Lease: time.Minute, Orbit: sky}
	for i := range grounds + planes {
		core := federation.Core{ID: session.CoreID(i + 1), Name: fmt.Sprint("plane-", i+1-grounds), Kind: federation.Plane, Shards: make([]federation.Shard, 1)}
		if i < grounds {
			core.Name, core.Kind = fmt.Sprint("ground-", i+1), federation.Ground
			core.Pool = federation.Pool{First: netip.AddrFrom4([4]byte{10, byte(i), 0, 1}), Size: 1000}
		}
		for r := range 3 {
			address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(20000+3*i+r))
			core.Shards[0].Nodes = append(core.Shards[0].Nodes, federation.Node{Address: address})
		}
		f.Cores = append(f.Cores, core)
	}
	return f
}

var portsTaken atomic.Int32

// ownAPIAddress is of this process alone. Its port is below those that the kernel hands out, so no other socket gets it meanwhile.
func ownAPIAddress() string {
	return fmt.Sprintf("127.133.%d.%d:%d", byte(os.Getpid()>>8), byte(os.Getpid()), 11000+portsTaken.Add(1))
}

func startFake(t *testing.T, planes int, sky *orbit.Config) *fake {
	first, other := ownAPIAddress(), ownAPIAddress()
	f := &fake{dir: t.TempDir(), url: "http://" + first, otherURL: "http://" + other, statuses: map[session.CoreID]*admin.NodeStatus{}, topUps: map[string]bool{}}
	file := federationFile(planes, sky)
	file.Cores[0].Shards[0].Nodes[0].API, file.Cores[1].Shards[0].Nodes[0].API = first, other
	var err error
	if f.topology, err = deploy.Create(f.dir, file); err != nil {
		t.Fatal(err)
	}
	f.populate()
	f.stop = f.serve(t, "ground-1.0.0")
	return f
}

// serve runs a node's API.
func (f *fake) serve(t *testing.T, node string) (stop func()) {
	credentials, err := deploy.Credentials(f.dir, node)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	config := api.Config{Dir: f.dir, DataDir: t.TempDir(), Node: f, CallNode: f.callNode, Credentials: credentials, Log: slog.New(slog.DiscardHandler), Warn: func(string, error) {}}
	serving.Go(func() {
		if err := api.Serve(ctx, config); err != nil {
			t.Error(err)
		}
	})
	stop = func() { cancel(); serving.Wait() }
	t.Cleanup(stop)
	operator, err := client.Open(f.dir)
	if err == nil {
		defer operator.Close()
		err = operator.WaitReady(ctx, credentials.Node)
	}
	if err != nil {
		t.Fatal(err)
	}
	return stop
}

func (f *fake) populate() {
	for _, core := range f.topology.Cores {
		status := &admin.NodeStatus{Node: core.ID.Shard(0).Node(0), Forwarding: true, ReplicasUp: []bool{true, true, true}, Counters: map[string]uint64{}}
		if core.Kind == federation.Ground {
			status.Subscribers, status.LedgerRecords = 50000, 1200
		} else {
			status.Serving, status.Staged, status.OutboxRecords = 2500, 100, 10
			status.GapBuckets = []uint64{10, 700, 200, 40, 5, 0, 0, 0, 0}
			for _, home := range f.topology.GroundShards {
				status.Leases = append(status.Leases, admin.Lease{Home: home, Left: 58 * time.Second, Recent: true})
				status.Links = append(status.Links, admin.Link{Core: home.Core(), Up: true})
			}
		}
		f.statuses[core.ID] = status
	}
	for i := range 30 {
		imsi, _ := session.ParseIMSI(fmt.Sprintf("00101%010d", i))
		number, _ := session.ParseMSISDN(fmt.Sprintf("1555123%04d", i))
		f.subscribers = append(f.subscribers, admin.SubscriberInfo{
			IMSI: imsi, MSISDN: number, Plan: admin.DefaultPlan, Profile: session.Profile{Version: 1, Prepaid: true}, BalanceBytes: 5e6,
			Session: admin.SessionInfo{ID: 1, Address: 0x0a000001 + session.Address(i), Owner: plane(2).Shard(0), Epoch: 2, Recent: []admin.Transfer{
				{To: plane(1), How: admin.ByAttach, Epoch: 1}, {To: plane(2), How: admin.ByHandover, Epoch: 2},
			}},
		})
	}
}

func (f *fake) token(t *testing.T, role access.Role) string {
	text, err := os.ReadFile(access.SecretPath(f.dir, role))
	if err != nil {
		t.Fatal(err)
	}
	return strings.TrimSpace(string(text))
}

// with runs a step of the test while no request is being answered.
func (f *fake) with(step func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	step()
}

func (f *fake) Topology() (t *federation.Topology) {
	f.with(func() { t = f.topology })
	return t
}

func (f *fake) Status() (status admin.NodeStatus) {
	f.with(func() { status = *f.statuses[1] })
	return status
}

func (f *fake) Call(_ context.Context, shard session.ShardID, request any) (any, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := func(prefix string) (found []admin.SubscriberInfo) {
		for _, s := range f.subscribers {
			if shard.Core() == 1 && (strings.HasPrefix(s.IMSI.String(), prefix) || strings.HasPrefix(s.MSISDN.String(), prefix)) {
				found = append(found, s)
			}
		}
		return found
	}
	if once, ok := request.(admin.Once); ok {
		request, f.lastKey = once.Request, once.Key
	}
	if _, status := request.(admin.GetStatus); f.homeDown && !status {
		return nil, admin.ErrUnavailable
	}
	switch r := request.(type) {
	case admin.CountOperations:
		return admin.OperationCount{}, nil
	case admin.GetStatus:
		return f.status(shard.Core())
	case admin.GetSubscribers:
		if len(r.IMSIs) == 0 { // it only asks whether the home answers
			return []admin.SubscriberInfo{}, nil
		}
		return held(r.IMSIs[0].String()), nil
	case admin.ScanSubscribers:
		if f.statuses[shard.Core()] == nil {
			return nil, admin.ErrUnavailable
		}
		found := slices.DeleteFunc(held(r.Prefix), func(s admin.SubscriberInfo) bool { return r.Number.Key() != 0 && s.MSISDN != r.Number })
		return admin.SubscriberPage{Subscribers: found[:min(len(found), r.Limit)], End: len(found) <= r.Limit}, nil
	case admin.Survey:
		return admin.Surveyed{Held: held(r.Get.IMSIs[0].String())}, nil
	case admin.Part:
		if stall := f.stall; stall != nil && r.Change.Changes[0].Action != admin.Bar {
			f.mu.Unlock()
			<-stall
			f.mu.Lock()
		}
		results, err := f.change(r.Change.Changes[0])
		return admin.PartDone{Places: r.Places, Results: results}, err
	}
	return nil, admin.Refusal{Reason: fmt.Sprintf("the console has no use for %T", request)}
}

func (f *fake) callNode(_ context.Context, node session.NodeID, request any) (any, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var page event.Page
	for _, e := range f.events {
		if q, _ := request.(event.Query); node.Core() == 1 && (e.IMSI == q.IMSI || q.IMSI == session.IMSI{} && e.Kind == event.Silence) {
			page.Events = append(page.Events, e)
		}
	}
	return page, nil
}

func (f *fake) status(core session.CoreID) (admin.NodeStatus, error) {
	status := f.statuses[core]
	if status == nil {
		return admin.NodeStatus{}, admin.ErrUnavailable
	}
	if counter := map[session.CoreID]string{plane(1): "releases", plane(2): "activations"}[core]; f.storm && counter != "" {
		status.Counters = map[string]uint64{counter: status.Counters[counter] + 500}
	}
	return *status, nil
}

func (f *fake) change(c admin.Change) ([]admin.Result, error) {
	var version session.Version
	for i := range f.subscribers {
		s := &f.subscribers[i]
		if s.IMSI != c.IMSI {
			continue
		}
		if version = s.Profile.Version; c.Action == admin.TopUp && f.topUps[c.Key] {
			continue
		}
		if c.IfVersion != 0 && c.IfVersion != s.Profile.Version {
			return []admin.Result{{Outcome: admin.OtherVersion}}, nil
		}
		s.Profile.Version++
		if version = s.Profile.Version; c.Action != admin.TopUp {
			s.Profile.Barred = c.Action == admin.Bar
		} else {
			f.topUps[c.Key] = true
			s.BalanceBytes += int64(c.Bytes)
			f.events = append(f.events, event.Event{Kind: event.Changed, Action: c.Action, IMSI: c.IMSI, UnixMs: time.Now().UnixMilli(), Bytes: c.Bytes})
		}
	}
	if f.loseAnswers {
		return nil, admin.ErrUnavailable
	}
	return []admin.Result{{Outcome: admin.Updated, Version: version}}, nil
}
