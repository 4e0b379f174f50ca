package shard

import (
	"slices"
	"testing"
	"time"

	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
)

// The cores of a billedWorld.
const (
	homeA, homeB, servingPlane session.ShardID = 1 << 8, 2 << 8, 3 << 8
	billedGateway              session.NodeID  = 4 << 16
)

// reporter is a replica's packet path, as far as readings go.
type reporter struct {
	*member
	held    map[session.ShardID]serving.Held // by home
	counted []uint32
}

func (r *reporter) Hold(h *serving.Held) { r.held[h.ID.Home()] = *h }

func (r *reporter) Tell(_ session.ID, signal wire.Coder) {
	counted, ok := signal.(*radio.Counted)
	if ok {
		r.counted = append(r.counted, counted.Report)
	}
}

// billedWorld has a plane of three replicas, which serves one prepaid subscriber of each of two homes.
type billedWorld struct {
	*world
	replicas []*reporter
}

func newBilledWorld(t *testing.T) billedWorld {
	w := billedWorld{world: newWorld(t, 1, threeOnGround, oneOnGround, federationtest.Core{Kind: federation.Plane, Shards: 1, Replicas: 3})}
	for i := range 3 {
		r := &reporter{member: w.node(servingPlane.Node(i)), held: map[session.ShardID]serving.Held{}}
		r.cfg.Edge = r
		r.machine = r.newMachine()
		w.replicas = append(w.replicas, r)
	}
	for _, h := range []session.ShardID{homeA, homeB} {
		w.ask(w.leader(h), h, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, Prepaid: true, BalanceBytes: 100_000}}})
		w.leader(h).post.Propose(&home.SessionRequest{ID: session.NewID(h, 1), Shard: servingPlane, Attach: true}, true)
	}
	w.run(time.Second)
	return w
}

func (w billedWorld) follower() *reporter {
	return w.replicas[slices.IndexFunc(w.replicas, func(r *reporter) bool { return r.lead == nil })]
}

func (r *reporter) read(of session.ShardID, report uint32, received uint64, more ...session.Count) {
	h := r.held[of]
	own := session.Count{Account: session.Account{Session: h.ID, Credit: h.Profile.CreditVersion}, Kind: session.Received, Bytes: received}
	r.SaveReading(session.Reading{
		Ref: h.Ref(), IMSI: h.IMSI, Warrant: h.Warrant, Report: report,
		Spent: session.Spend{CreditVersion: h.Profile.CreditVersion, Bytes: received}, Counts: append(more, own),
	})
}

func (w billedWorld) exported(of session.ShardID) (up, down uint64) {
	for _, r := range w.leader(of).machine.ledger.Read(0, 100).Records {
		up, down = up+r.Usage.UplinkBytes, down+r.Usage.DownlinkBytes
	}
	return up, down
}

func (w billedWorld) waiting() (records int) {
	for _, shard := range []session.ShardID{homeA, homeB, servingPlane} {
		st := w.leader(shard).Status()
		records += st.OutboxRecords + st.UnrecordedAccounts
	}
	return records
}

func TestAReadingIsAcknowledgedWhereItWasHandedInAndExportedWithinSeconds(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	nowhere := session.Count{Account: session.Account{Session: session.NewID(servingPlane, 1)}, Kind: session.Receipt, Bytes: 1}
	from.read(homeA, 7, 5000, nowhere)
	w.run(time.Second)
	balance := w.leader(homeA).machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].BalanceBytes
	st := w.leader(homeA).Status()
	if balance != 95_000 || st.UnrecordedAccounts != 1 || st.OutboxRecords != 0 {
		t.Errorf("the balance is %d, and the status %+v", balance, st)
	}
	w.run(2 * time.Second)
	_, down := w.exported(homeA)
	if down != 5000 || w.waiting() != 0 || !from.ReadingsSaved() {
		t.Errorf("%d bytes exported, with %d records waiting", down, w.waiting())
	}
	for _, r := range w.replicas {
		if r.held[homeA].Spent.Bytes != 5000 || slices.Equal(r.counted, []uint32{7}) != (r == from) {
			t.Errorf("%v holds %d, and has acknowledged %v", r.id, r.held[homeA].Spent.Bytes, r.counted)
		}
	}
}

func TestAnEndedSessionIsExportedWithinASecond(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	from.read(homeA, 1, 5000)
	h := from.held[homeA]
	from.Signal(&serving.Surrender{Ref: h.Ref(), Detach: true})
	w.run(time.Second)
	_, down := w.exported(homeA)
	if down != 5000 {
		t.Errorf("%d bytes exported", down)
	}
}

func TestReadingsMergeAndWaitUnacknowledgedForAQuorum(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	w.lost = func(a, b session.NodeID) bool { return a == from.id || b == from.id }
	for report := range uint32(100) {
		from.read(homeA, report+1, uint64(100*(report+1)))
		w.run(50 * time.Millisecond)
	}
	if len(from.counted) > 0 || from.ReadingsSaved() || len(from.readings.waiting.order) != 1 {
		t.Fatalf("it has acknowledged %v, and holds %d readings", from.counted, len(from.readings.waiting.order))
	}
	w.heal()
	w.run(6 * time.Second)
	_, down := w.exported(homeA)
	if down != 10_000 || !slices.Contains(from.counted, 100) {
		t.Errorf("%d bytes exported, and %v acknowledged", down, from.counted)
	}
}

func TestOneHomesFullOutboxHoldsUpNoOthers(t *testing.T) {
	w := newBilledWorld(t)
	w.lost = func(a, b session.NodeID) bool {
		return a.Shard() != b.Shard() && (a.Shard() == homeB || b.Shard() == homeB)
	}
	key, empty := stream.Key{Peer: homeB, Lane: stream.Counts}, peer.CountEntries.Append(nil, &peer.Counts{})
	for _, r := range w.replicas {
		for outbox := r.machine.streams.To(key); outbox.Len() < serving.MaxOutbox; {
			outbox.Append(empty, stream.Options{})
		}
	}
	from := w.follower()
	sender := session.Account{Session: from.held[homeB].ID, Credit: from.held[homeB].Profile.CreditVersion}
	from.read(homeB, 1, 700, session.Count{Account: sender, Kind: session.SentToPhones, Bytes: 300})
	from.read(homeA, 2, 5000, session.Count{Account: sender, Kind: session.Receipt, Receiver: 1, Bytes: 300})
	w.run(4 * time.Second)
	_, down := w.exported(homeA)
	if down != 5000 || len(from.counted) > 0 || from.machine.streams.Kept(key) != serving.MaxOutbox {
		t.Fatalf("%d bytes exported, and %v acknowledged", down, from.counted)
	}
	w.heal()
	w.run(45 * time.Second) // a stream moves about 60,000 entries a second
	up, down := w.exported(homeB)
	if up != 300 || down != 700 || len(from.counted) != 2 {
		t.Errorf("%d and %d bytes exported, and %v acknowledged", up, down, from.counted)
	}
}

// runGateway lets time pass, and returns what the gateway was sent.
func (w billedWorld) runGateway(d time.Duration) (got []wire.Coder) {
	for range d / step {
		w.run(step)
		for _, l := range w.mail {
			if l.to == billedGateway {
				got = append(got, peer.ReadGatewayMessage(l.msg))
			}
		}
	}
	return got
}

func TestAGatewaysBatchCountsOnceThroughAnyReplicaAndAPlanesNever(t *testing.T) {
	w := newBilledWorld(t)
	batch := &peer.Receipts{Number: 5, Latest: frame.GatewayIncarnation(billedGateway, 1), Uplinks: []peer.Uplink{{Serial: 1, Credit: 1, Epoch: 1, Bytes: 900}}}
	w.mail = append(w.mail, letter{servingPlane.Node(0), homeA.Node(0), peer.GatewayMessage(batch)}, letter{servingPlane.Node(0), homeA.Node(0), envelopeOf(batch)})
	for i := range 4 {
		w.mail = append(w.mail, letter{billedGateway, homeA.Node((w.leader(homeA).id.Replica() + 1 + i) % 3), peer.GatewayMessage(batch)})
		got := w.runGateway(time.Second)
		if len(got) != 1 || *got[0].(*peer.Logged) != (peer.Logged{Number: 5}) {
			t.Fatalf("attempt %d is answered with %v", i, got)
		}
	}
	w.run(time.Second)
	up, _ := w.exported(homeA)
	if up != 900 {
		t.Errorf("%d bytes exported", up)
	}
}

func TestALateReportIsBilledOnceAndOnlyUnderItsOwnKey(t *testing.T) {
	w := newBilledWorld(t)
	from := w.follower()
	own, other := from.held[homeA], from.held[homeB]
	accountOf := func(h serving.Held) session.Account {
		return session.Account{Session: h.ID, Credit: h.Profile.CreditVersion}
	}
	from.read(homeB, 1, 0, session.Count{Account: accountOf(other), Kind: session.SentToPhones, Bytes: 300})
	from.Signal(&serving.Surrender{Ref: own.Ref(), Detach: true})
	w.run(20 * time.Second) // until the session's hold needs no more writes
	report := func(key session.Key, number uint32, received uint64) (writes uint64) {
		m, before := &radio.LateReport{Session: own.ID, Number: number}, w.leader(homeA).post.logWrites
		m.Seal(key, []session.Count{
			{Account: accountOf(own), Kind: session.Received, Bytes: received},
			{Account: accountOf(other), Kind: session.Receipt, Receiver: 1, Bytes: 300},
			{Account: accountOf(other), Kind: session.Received, Bytes: 7},
		})
		from.Relay(&peer.Relay{Node: from.id, Radio: 1, Message: m})
		w.run(4 * time.Second)
		return w.leader(homeA).post.logWrites - before
	}
	key := new(session.RootKey).ReportKey()
	report(session.Key{}, 3, 9000)
	report(key, 2, 5000)
	replayed := report(key, 2, 5000)
	_, down := w.exported(homeA)
	up, othersDown := w.exported(homeB)
	if down != 5000 || up != 300 || othersDown != 0 || replayed != 0 {
		t.Errorf("it is billed %d, and the other phone %d and %d; a replay costs %d writes", down, up, othersDown, replayed)
	}
	want := radio.LateCounted{Session: own.ID, Number: 2, Tag: key.Counted(2)}
	if len(from.told) != 2 || *from.told[1].Message.(*radio.LateCounted) != want {
		t.Errorf("the phone is told %+v", from.told)
	}
}
