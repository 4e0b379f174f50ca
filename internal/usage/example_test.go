package usage_test

import (
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/home"
	"baton/internal/control/serving"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
	"baton/internal/usage/charging"
	"baton/internal/usage/meter"
)

// A prepaid phone takes 1,000 bytes, and then 500 more. Its reports arrive repeated and out of order.
func Example() {
	f := attach(10_000)
	account := session.Account{Session: f.held.ID, Credit: f.held.Profile.CreditVersion}

	// 1. Each report has the running total, and never a difference.
	first := radio.Report{Number: 1, Counts: []session.Count{{Account: account, Kind: session.Received, Bytes: 1000}}}
	second := radio.Report{Number: 2, Counts: []session.Count{{Account: account, Kind: session.Received, Bytes: 1500}}}

	for replica, report := range []*radio.Report{&first, &second, &first} {
		// 2. The replica that hears a report puts it in its next reading of the session.
		m := meter.New(f.held)
		m.Report(f.held.ID, report, 0)
		reading := m.Reading(f.held, replica)

		// 3. The serving shard logs the reading. From here on it is saved, and the phone may forget it.
		f.core.Apply(&serving.Readings{Readings: []session.Reading{reading}}, 0, unixMs)

		// 4. The home logs what the shard has queued for it, and bills only the rise.
		f.toHome.deliver(func(entry []byte) {
			f.home.Books.DatedCounts(coreShard, peer.CountEntries.Decode(entry).(*peer.DatedCounts))
		})
		fmt.Printf("after report %d by replica %d, the balance is %d\n", report.Number, replica, f.balance())
	}

	// 5. The home's leader logs beats. Within a minute one of them moves the billed bytes into the ledger.
	for range time.Minute / billing.BeatEvery {
		f.home.Books.Beat(&f.ledger, unixMs)
	}

	// 6. A consumer reads the ledger from its cursor on, and makes charging records.
	page := f.home.Consumers.ReadLedger(&f.ledger, &admin.ReadLedger{Limit: 10})
	for _, r := range charging.Records(topology, homeShard, page) {
		fmt.Printf("record %d: %s took %d bytes\n", r.LocalRecordSequenceNumber, r.SubscriberIdentifier, r.DataVolumeDownlink)
	}

	// Output:
	// after report 1 by replica 0, the balance is 9000
	// after report 2 by replica 1, the balance is 8500
	// after report 1 by replica 2, the balance is 8500
	// record 0: imsi-001010000000001 took 1500 bytes
}

const unixMs = 1_800_000_000_000

var (
	topology             = federationtest.Small()
	homeShard, coreShard = federationtest.Ground.Shard(), federationtest.Plane.Shard()
	imsi                 = session.IMSI([]byte("001010000000001"))
)

// federation is the replicated states of one home and one serving shard. Package shard would put each behind a Raft log.
type federation struct {
	home           *home.State
	ledger         billing.Ledger
	core           *serving.State
	held           *session.Held // the session, as the packet path is given it
	toHome, toCore link
}

func (f *federation) Hold(h *session.Held)      { f.held = h }
func (*federation) Drop(session.ID)             {}
func (*federation) Tell(session.ID, wire.Coder) {}

// link carries one stream from its outbox to its inbox.
type link struct {
	out *stream.Outbox
	in  stream.Inbox
}

func (l *link) deliver(apply func(entry []byte)) {
	batch, _ := new(stream.Sender).Next(mono.Time(time.Hour), l.out, 0)
	l.in.Accept(&batch, apply)
}

// attach creates a prepaid subscriber, and has the serving shard own its session.
func attach(balanceBytes uint64) *federation {
	var atHome, atCore stream.Set
	f := &federation{home: home.New(homeShard, topology, [32]byte{}, &atHome)}
	f.core = serving.New(federationtest.Plane, &atCore, f)
	f.toCore.out = atHome.To(stream.Key{Peer: coreShard, Lane: stream.Feed})
	f.toHome.out = atCore.To(stream.Key{Peer: homeShard, Lane: stream.Counts})
	f.home.SetLedger(&f.ledger)
	f.home.SetLevel(level.Newest)
	f.core.SetLevel(level.Newest)

	f.home.Provisioning.Put(&admin.Subscriber{IMSI: imsi, Prepaid: true, BalanceBytes: balanceBytes})
	id, _ := f.home.Authentication.Issue(&home.Issue{})
	f.home.Mobility.Request(&home.SessionRequest{ID: id, Shard: coreShard, Attach: true}, unixMs)
	f.toCore.deliver(func(entry []byte) { f.core.Feed(homeShard, peer.FeedEntries.Decode(entry).(peer.FeedEntry), 0) })
	return f
}

func (f *federation) balance() int64 {
	return f.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].BalanceBytes
}
