package home

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/base/known"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

var (
	counted                 = federationtest.Small()
	firstPlane, secondPlane = federationtest.Plane.Shard(), federationtest.Other.Shard()
)

const startingBalance = 1_000_000

// till is a home with two prepaid subscribers, in rows 0 and 1, and its ledger.
type till struct {
	oldPhones bool // they are of release 0.7.0
	*State
	ledger billing.Ledger
	taken  map[session.Account]uint64 // by the gateway
	read   map[session.ShardID]*stream.Inbox
}

func payer(row Row) session.IMSI { return session.IMSI([]byte(fmt.Sprintf("00101%010d", row))) }

func newTill() *till {
	h := &till{State: New(federationtest.Ground.Shard(), counted, [32]byte{}, &stream.Set{}), taken: map[session.Account]uint64{}, read: map[session.ShardID]*stream.Inbox{}}
	for row := range Row(2) {
		h.Provisioning.Put(&admin.Subscriber{IMSI: payer(row), Prepaid: true, BalanceBytes: startingBalance})
	}
	return h
}

func (h *till) liveOf(row Row) *liveSession { return h.sessions.Get(h.subscribers.at(row).latest) }

// holding is what a shard was given to serve a session with.
type holding struct {
	session.Context
	shard session.ShardID
}

func (h *till) present(row Row) holding {
	l := h.liveOf(row)
	return holding{h.Mobility.context(l, l.epoch, l.owner), l.owner}
}

// attach begins a session. An earlier one's owner surrenders it, unless its lease has ended.
func (h *till) attach(row Row, at session.ShardID) holding {
	return h.attachRemembering(row, at, session.LastSpend{})
}

func (h *till) attachRemembering(row Row, at session.ShardID, last session.LastSpend) holding {
	id, _ := h.Authentication.Issue(&Issue{Row: row})
	claim := &SessionRequest{Row: row, ID: id, Shard: at, Attach: true, Last: last, Rates: !h.oldPhones}
	h.Mobility.Request(claim, 0)
	l := h.liveOf(row)
	if l.id != id {
		h.Rehoming.Report(l.owner, &peer.Surrender{Ref: l.ref()}, 0)
		h.confirmDrops(l)
		h.reckonCores()
		h.Mobility.Request(claim, 0) // as the leader does once the counts have settled
	}
	return h.present(row)
}

// confirmDrops has the cores confirm their feeds, until nobody may be serving a session's address.
func (h *till) confirmDrops(l *liveSession) {
	for _, holder := range h.Feeds.holders {
		if h.Addresses.isAwaited(l.address) {
			h.Addresses.stopAwaiting(holder, h.Feeds.streams.End(feedKey(holder.shard)), new(h.quota()))
		}
	}
}

func (h *till) stage(row Row, target session.ShardID) {
	l := h.liveOf(row)
	h.Rehoming.Report(l.owner, &peer.Ask{Ref: l.ref(), Target: target}, 0)
}

func (h *till) handOver(row Row, target session.ShardID) holding {
	h.stage(row, target)
	l := h.liveOf(row)
	h.Rehoming.Report(target, &peer.Confirm{Ref: l.grantRef(), Ticket: h.Mobility.ticket(l, l.grant.Epoch, target)}, 0)
	return h.present(row)
}

func (h *till) resume(row Row, at session.ShardID) holding {
	l := h.liveOf(row)
	h.Mobility.Request(&SessionRequest{Row: row, ID: l.id, Shard: at, Held: l.epoch, Attempt: l.attempt + 1, Proof: l.ticketKey.SurrenderProof(l.epoch)}, 0)
	return h.present(row)
}

func (x holding) account() session.Account {
	return session.Account{Session: x.ID, Credit: x.Profile.Rating()}
}

func (x holding) received(bytes uint64) session.Count {
	return session.Count{Account: x.account(), Kind: session.Received, Bytes: bytes}
}

func (h *till) count(by holding, spent uint64, counts ...session.Count) {
	spend := session.Spend{CreditVersion: by.Profile.CreditVersion, Bytes: spent}
	h.Books.Counts(by.shard, &peer.Counts{Ref: by.Ref(), IMSI: by.IMSI, Warrant: by.Warrant, Spent: spend, Counts: counts})
}

var gatewayLife = frame.GatewayIncarnation(federationtest.Gateway, 1)

// take has the gateway take some uplink, and returns its count as it would tell the home, and as it would tell the phone.
func (h *till) take(x holding, bytes uint64) (*peer.Receipts, session.Count) {
	h.taken[x.account()] += bytes
	ack := frame.Ack{By: gatewayLife, Credit: x.Profile.Rating(), Taken: h.taken[x.account()]}
	uplink := peer.Uplink{Serial: x.ID.Serial(), Credit: ack.Credit, Epoch: x.Epoch, Bytes: ack.Taken}
	return &peer.Receipts{Latest: gatewayLife, Uplinks: []peer.Uplink{uplink}}, ack.Receipt(x.ID, 0)
}

func (h *till) deliver(x holding, bytes uint64) {
	batch, _ := h.take(x, bytes)
	h.Books.Receipts(batch)
}

// passMinutes lets time pass, and then has every core hand in its usage.
func (h *till) passMinutes(minutes int) {
	for range minutes {
		h.Minute()
	}
	h.Barriers.Raise(&RaiseBarrier{})
	h.Barriers.Pass(&PassBarrier{h.minute})
}

func (h *till) balance(row Row) int64 { return h.Provisioning.info(h.subscribers.at(row)).BalanceBytes }

func (h *till) records() []billing.Charge {
	for h.Books.needsBeat() {
		h.Books.Beat(&h.ledger, 0)
	}
	return h.ledger.Read(0, math.MaxInt32).Records
}

func (h *till) billed(row Row) (bytes uint64) {
	for _, r := range h.records() {
		if r.Usage.IMSI == payer(row) {
			bytes += r.Usage.UplinkBytes + r.Usage.DownlinkBytes
		}
	}
	return bytes
}

func fedSince[E peer.FeedEntry](h *till, to session.ShardID) []E {
	return fed[E](&fixture{State: h.State, now: 1, read: h.read}, to)
}

// whole codes all of a home's state.
type whole struct{ *State }

func (w whole) Code(c *wire.Codec) {
	w.Feeds.streams.Code(c)
	w.State.Code(c)
	w.Books.Code(c)
}

func (h *till) restart(t rapid.TB) {
	snapshot := wire.Append(nil, whole{h.State})
	h.State = New(h.self, counted, h.key, &stream.Set{})
	err := wire.Decode(snapshot, whole{h.State})
	if err != nil || !bytes.Equal(wire.Append(nil, whole{h.State}), snapshot) {
		t.Fatalf("the snapshot does not restore to itself: %v", err)
	}
}

// An honest phone moves, attaches and gets new balances. Its counts come late, in any order and any number of times.
func TestLateAndRepeatedCountsAreBilledOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newTill()
		x := h.attach(0, firstPlane)
		var reports []func()
		var tenures []holding
		taken, delivered, underCredit := map[session.Account]uint64{}, uint64(0), map[session.Version]int64{}
		carry := func(t *rapid.T) uint64 {
			bytes := rapid.Uint64Range(1, 9000).Draw(t, "bytes")
			delivered, tenures = delivered+bytes, append(tenures, x)
			underCredit[x.Profile.CreditVersion] += int64(bytes)
			return bytes
		}
		other := func() session.ShardID { return firstPlane + secondPlane - x.shard }
		t.Repeat(map[string]func(*rapid.T){
			"downlink": func(t *rapid.T) {
				taken[x.account()] += carry(t)
				by, n := x, x.received(taken[x.account()])
				reports = append(reports, func() { h.count(by, 0, n) }, func() { h.count(x, 0, n) })
			},
			"uplink": func(t *rapid.T) {
				batch, n := h.take(x, carry(t))
				reports = append(reports, func() { h.count(x, 0, n) })
				if rapid.Bool().Draw(t, "the gateway lives to tell") {
					reports = append(reports, func() { h.Books.Receipts(batch) })
				}
			},
			"a report arrives": func(t *rapid.T) {
				if len(reports) > 0 {
					reports[rapid.IntRange(0, len(reports)-1).Draw(t, "which")]()
				}
			},
			"handover": func(*rapid.T) { x = h.handOver(0, other()) },
			"resume":   func(*rapid.T) { x = h.resume(0, other()) },
			"attach":   func(*rapid.T) { x = h.attach(0, other()) },
			"balance": func(*rapid.T) {
				h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: startingBalance}, 0)
				x = h.present(0)
			},
			"beat":    func(*rapid.T) { h.Books.Beat(&h.ledger, 0) },
			"restart": func(t *rapid.T) { h.restart(t) },
		})
		for _, report := range reports {
			report()
		}
		if h.billed(0) != delivered || h.balance(0) != startingBalance-underCredit[x.Profile.CreditVersion] || h.Books.refused != 0 {
			t.Fatalf("%d bytes delivered, %d billed, %d counts refused; the balance is %d", delivered, h.billed(0), h.Books.refused, h.balance(0))
		}
		for _, r := range h.records() {
			if r.Served == 0 || r.Usage.Epoch == 0 || r.Usage.Address != x.Address {
				t.Errorf("a record names no owner, or the wrong address: %+v", r)
			}
		}
	})
}

func TestOnlyAWarrantOfTheSameSubscriberBillsIt(t *testing.T) {
	h := newTill()
	victim, own := h.attach(0, firstPlane), h.attach(1, secondPlane)
	stolen, forged, misnamed := victim, own, own
	stolen.shard = secondPlane
	forged.IMSI, forged.ID = victim.IMSI, own.ID^session.ID(own.IMSI.Hash()^victim.IMSI.Hash())
	misnamed.IMSI = victim.IMSI
	for what, by := range map[string]holding{"another's": own, "another shard's": stolen, "a forged": forged, "a misnamed": misnamed, "no": {shard: secondPlane}} {
		h.count(by, 0, victim.received(100),
			session.Count{Account: victim.account(), Kind: session.SentToPhones, Bytes: 100},
			session.Count{Account: victim.account(), Kind: session.Receipt, Bytes: 100})
		if by.IMSI == victim.IMSI {
			h.count(by, 5000)
		}
		row, charged := h.Books.Charge(by.shard, &peer.Bill{Usage: callRecord(by), Warrant: by.Warrant})
		if h.billed(0) != 0 || h.subscribers.at(0).spend().Bytes != 0 || charged && row == 0 {
			t.Fatalf("%s warrant has billed the victim", what)
		}
	}
	h.count(victim, 0, session.Count{Account: session.Account{Session: victim.ID}, Kind: session.SentToPhones, Bytes: 60})
	if h.billed(0) != 60 {
		t.Errorf("a receipt for 100 of 60 bytes sent bills %d", h.billed(0))
	}
}

func callRecord(x holding) session.Usage {
	return session.Usage{IMSI: x.IMSI, Session: x.ID, Epoch: x.Epoch, Kind: session.UsageCall, ID: 1, Units: 1}
}

func TestAFormerOwnerIsBilledWholeAndNamedIfThatIsALot(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	h.handOver(0, secondPlane)
	h.count(left, 0, left.received(3<<30), left.sentDown(0, 3<<30))
	early, _ := h.Books.InArrears()
	h.count(left, 0, left.received(100<<30))
	h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: startingBalance}, 0)
	h.count(left, 0, h.present(0).received(1000))
	h.count(left, 0, h.attach(0, secondPlane).received(1000))
	if h.billed(0) != 100<<30 || h.balance(0) != startingBalance {
		t.Errorf("it has billed %d bytes, and left a new balance of %d", h.billed(0), h.balance(0))
	}
	if named, imsi := h.Books.InArrears(); early != 0 || named != firstPlane || imsi != payer(0) {
		t.Errorf("%v is named, and then %v for %v", early, named, imsi)
	}
}

func TestAFormerOwnersRecordsAreAllBilled(t *testing.T) {
	for _, forgotten := range []bool{false, true} {
		h := newTill()
		left := h.attach(0, firstPlane)
		h.attach(0, secondPlane)
		if forgotten {
			h.passMinutes(billing.KeepMinutes + 1)
			h.records()
		}
		for i := range 100_000 {
			if _, ok := h.Books.Charge(left.shard, &peer.Bill{Usage: callRecord(left), Warrant: left.Warrant}); !ok {
				t.Fatalf("record %d is refused", i)
			}
		}
		if named, _ := h.Books.InArrears(); named != firstPlane {
			t.Errorf("%v is named", named)
		}
	}
}

func TestAPhoneThatKeepsAttachingEndsNobodyElsesTabAndIsMadeToWait(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	h.attach(0, secondPlane)
	h.Provisioning.Change(&admin.Change{IMSI: payer(1), Action: admin.SetPostpaid}, 0)
	for range h.Books.endedTabsKept() + 1 {
		h.attach(1, secondPlane)
	}
	h.records()
	if h.count(left, 0, left.received(700)); h.billed(0) != 700 || h.Books.crowdsTabs(0) || !h.Books.crowdsTabs(1) {
		t.Errorf("%d bytes are billed", h.billed(0))
	}
}

func TestABalanceThatCouldNotBeKeptApartIsRefused(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	set := 0
	for h.Provisioning.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: 1}, 0).Outcome == admin.Updated && set < 2*billing.MaxAccounts {
		set++
	}
	if h.count(left, 0, left.received(700)); h.billed(0) != 700 || set != billing.MaxAccounts-1 {
		t.Errorf("%d bytes are billed, after %d balances", h.billed(0), set)
	}
}

func TestAnEndedSessionIsBilledForAWeekAndNeverTwice(t *testing.T) {
	h := newTill()
	old := h.attach(0, firstPlane)
	present := h.attach(0, secondPlane)
	h.passMinutes(billing.KeepMinutes)
	h.records()
	h.count(old, 0, old.received(700))
	h.passMinutes(1)
	if h.billed(0) != 700 || h.tabs.Get(old.ID) != nil {
		t.Fatalf("%d bytes billed; the tab is %+v", h.billed(0), h.tabs.Get(old.ID))
	}
	h.count(present, 0, old.received(700))
	if h.billed(0) != 700 || h.Books.refused != 1 {
		t.Errorf("%d bytes billed, and %d counts refused", h.billed(0), h.Books.refused)
	}
}

func TestForgettingASessionSettlesItsSubscribersEarlierRecords(t *testing.T) {
	h := newTill()
	for range 3 {
		x := h.attach(0, firstPlane)
		h.ledger.Add(0, firstPlane, &session.Usage{Kind: session.UsageCall, ID: session.RecordID(x.Epoch)<<32 + 1})
	}
	before := len(wire.Append(nil, &h.ledger))
	h.passMinutes(billing.KeepMinutes + 1)
	h.records()
	if after := len(wire.Append(nil, &h.ledger)); after >= before {
		t.Errorf("the ledger's state went from %d to %d bytes", before, after)
	}
}

func TestAnIdleSessionHasNoTab(t *testing.T) {
	h := newTill()
	h.attach(0, firstPlane)
	x := h.handOver(0, secondPlane)
	h.Books.Charge(x.shard, &peer.Bill{Usage: callRecord(x), Warrant: x.Warrant})
	h.count(holding{shard: firstPlane}, 0, session.Count{Account: session.Account{Session: x.ID + 1, Credit: 1}, Kind: session.Receipt, Bytes: 1})
	if h.tabs.Get(x.ID) != nil || h.tabs.Get(x.ID+1) != nil {
		t.Error("there is a tab")
	}
}

func TestAnOldLogsRepeatedBatchIsNotBilledAgain(t *testing.T) {
	h := newTill()
	h.FollowOldRules()
	x := h.attach(0, firstPlane)
	var last []*Delivered
	for boot := range uint64(3 * maxIncarnations) {
		last = append(last, &Delivered{gateway: federationtest.Gateway, boot: boot, uplinks: []peer.Uplink{{Serial: x.ID.Serial(), Credit: 1, Bytes: 10}}})
		for _, repeated := range last[max(len(last)-maxIncarnations, 0):] {
			h.Books.Deliver(repeated)
		}
	}
	if h.billed(0) != 30*maxIncarnations || len(h.Books.gateways) != maxIncarnations {
		t.Errorf("%d bytes billed, and %d incarnations kept", h.billed(0), len(h.Books.gateways))
	}
}

func BenchmarkReceipts(b *testing.B) {
	const sessions = 100_000
	h := newTill()
	var uplinks []peer.Uplink
	for row := range Row(sessions) {
		h.Provisioning.Put(&admin.Subscriber{IMSI: payer(row), Prepaid: true, BalanceBytes: 1 << 60})
		id := session.NewID(h.self, uint64(row)+1)
		h.subscribers.at(row).latest, h.subscribers.at(row).inSession = id, true
		h.sessions.Put(id, &liveSession{id: id, row: row, owner: firstPlane, epoch: 1})
		uplinks = append(uplinks, peer.Uplink{Serial: uint64(row)*7919%sessions + 1, Credit: 1, Epoch: 1, Bytes: 2200})
	}
	for b.Loop() {
		for i := range uplinks {
			uplinks[i].Bytes += 2200
		}
		h.Books.Receipts(&peer.Receipts{Latest: gatewayLife, Uplinks: uplinks})
		h.Books.Beat(&h.ledger, 0)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N)/sessions, "ns/entry")
}

func TestTheIMSsBytesAreMovedOnceAndNotOnANativePhonesWord(t *testing.T) {
	h := newTill()
	h.SetLevel(level.V6)
	x := h.attach(0, firstPlane)
	ofIMS := func(kind session.CountKind, n uint64) session.Count {
		return session.Count{Account: session.Account{Session: x.ID}, Kind: kind, Bytes: n}
	}
	sums := func() (by [session.UsageIMS + 1]uint64) {
		h.billed(0)
		for _, c := range h.records() {
			by[c.Usage.Kind] += c.Usage.DownlinkBytes
			if c.Usage.Kind == session.UsageCall {
				by[c.Usage.Kind] += uint64(c.Usage.Units)
			}
		}
		return by
	}
	h.Books.LateReport(x.ID, 1, []session.Count{ofIMS(session.IMSReceived, 100), x.received(100)})
	if by := sums(); by[session.UsageMetered] != 100 || by[session.UsageIMS] != 0 {
		t.Errorf("after the phone's own report the bill is %v", by)
	}
	for _, n := range []uint64{3, 1, 3} {
		h.count(x, 0, ofIMS(session.IMSReceived, 200*n), ofIMS(session.IMSSeconds, n), x.received(100+300*n))
		h.restart(t)
	}
	if by := sums(); by[session.UsageMetered] != 400 || by[session.UsageIMS] != 600 || by[session.UsageCall] != 3 || h.balance(0) != startingBalance-1000 {
		t.Errorf("the bill is %v, and the balance %d", by, h.balance(0))
	}
}

// groupsOfUplink has a UE send 1,000 bytes of its IMS session and 500 of data. A gateway takes so many of the first, and all of the rest.
func groupsOfUplink(imsTaken uint64, gatewayIsHeard bool) (data, ims uint64) {
	h := newTill()
	x := h.attach(0, firstPlane)
	batch, receipt := h.take(x, imsTaken+500)
	if gatewayIsHeard {
		part := batch.Uplinks[0]
		part.Credit, part.Bytes = part.Credit|session.IMSPart, imsTaken
		batch.Uplinks = append([]peer.Uplink{part}, batch.Uplinks...) // as a gateway counts them
		h.Books.Receipts(batch)
	}
	h.count(x, 0, receipt, session.Count{Account: session.Account{Session: x.ID}, Kind: session.IMSToGateways, Bytes: 1000})
	return h.uplinkByGroup()
}

func (h *till) uplinkByGroup() (data, ims uint64) {
	h.billed(0)
	by := map[session.UsageKind]uint64{}
	for _, c := range h.records() {
		by[c.Usage.Kind] += c.Usage.UplinkBytes
	}
	return by[session.UsageMetered], by[session.UsageIMS]
}

func TestTheIMSsUplinkIsInItsGroupThoughItsGatewayIsNotHeard(t *testing.T) {
	if data, ims := groupsOfUplink(1000, false); data != 500 || ims != 1000 {
		t.Errorf("%d bytes are billed as data, and %d as the IMS's", data, ims)
	}
}

// Bug 4196.
func TestAnIMSPacketThatIsLostBeforeItsGatewayMovesNoDataIntoItsGroup(t *testing.T) {
	if data, ims := groupsOfUplink(800, true); data != 500 || ims != 800 {
		t.Errorf("%d bytes are billed as data, and %d as the IMS's", data, ims)
	}
}

// The UE sends a phone 1,000 bytes of its IMS session, of which that takes 800, and a gateway 500 of data.
func TestKnownALostIMSPacketMovesNoDataIntoItsGroup(t *testing.T) {
	h := newTill()
	x := h.attach(0, firstPlane)
	h.deliver(x, 500)
	whole := session.Account{Session: x.ID}
	h.count(x, 0, session.Count{Account: whole, Kind: session.SentToPhones, Bytes: 1000}, session.Count{Account: whole, Kind: session.IMSToPhones, Bytes: 1000},
		session.Count{Account: x.account(), Kind: session.TakenByPhones, Bytes: 800})
	var wrong error
	switch data, ims := h.uplinkByGroup(); {
	case data == 300 && ims == 1000:
		wrong = errors.New("200 bytes of data are billed in place of as many lost ones of the IMS")
	case data != 500 || ims != 800:
		t.Fatalf("%d bytes are billed as data, and %d as the IMS's", data, ims)
	}
	known.Bug(t, 4196, wrong)
}
