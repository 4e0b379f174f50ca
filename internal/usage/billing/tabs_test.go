package billing

import (
	"bytes"
	"math"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

var (
	owner  = Source{Ownership: Ownership{Shard: 2 << 8, Epoch: 5}, Owner: true}
	former = Source{Ownership: Ownership{Shard: 3 << 8, Epoch: 4}}
)

// books is some tabs, their ledger, and what they have charged under each credit version.
type books struct {
	Tabs
	ledger  Ledger
	charged map[session.Version]uint64
}

// newBooks opens the tabs of sessions 1 to n, each with the credit versions 1 and 2.
func newBooks(n session.ID) *books {
	b := &books{charged: map[session.Version]uint64{}}
	for id := session.ID(1); id <= n; id++ {
		t := &Tab{Session: id, Row: uint32(id), Ownership: owner.Ownership}
		t.OpenAccount(Terms{Version: 1, Balance: 1}, 0, 0, 0)
		t.OpenAccount(Terms{Version: 2, Balance: 2}, 0, 0, 0)
		b.Open(t)
	}
	return b
}

func (b *books) charge(credit session.Version, bytes uint64, _ int64) { b.charged[credit] += bytes }

func (b *books) merge(n session.Count, by Source) bool {
	return b.Merge(b.Get(n.Session), n, by, b.charge)
}

func (b *books) recorder() Recorder {
	return Recorder{Ledger: &b.ledger, IMSIOf: func(uint32) session.IMSI { return session.IMSI{} }}
}

func (b *books) beat(times int) {
	for range times {
		b.Beat(b.recorder())
	}
}

func (b *books) restart(t rapid.TB) {
	snapshot, pages := wire.Append(nil, &b.Tabs), b.Pages()
	b.Tabs = Tabs{level: b.level}
	err := wire.Decode(snapshot, &b.Tabs)
	if err == nil {
		_, err = b.SetPages(pages)
	}
	if err != nil || !bytes.Equal(wire.Append(nil, &b.Tabs), snapshot) {
		t.Fatalf("the snapshot does not restore to itself: %v", err)
	}
}

func (b *books) records() []Charge { return b.ledger.Read(0, math.MaxInt32).Records }

func count(kind session.CountKind, credit session.Version, receiver, bytes uint64) session.Count {
	return session.Count{Account: session.Account{Session: 1, Credit: credit}, Kind: kind, Receiver: receiver, Bytes: bytes}
}

// Any readings, in any order and with any repeats, bill the greatest of each count, and receipts no further than the sender's.
func TestTheBillIsTheGreatestOfEachCount(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const sessions = 3
		b, greatest, gateway := newBooks(sessions), map[session.Count]uint64{}, map[session.ID]uint64{}
		account := func() session.Account {
			return session.Account{
				Session: session.ID(rapid.IntRange(1, sessions).Draw(t, "session")), Credit: session.Version(rapid.IntRange(1, 2).Draw(t, "credit")),
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"reading": func(t *rapid.T) {
				name := session.Count{Account: account(), Kind: session.CountKind(rapid.IntRange(1, 3).Draw(t, "kind"))}
				switch name.Kind {
				case session.Receipt:
					name.Receiver = rapid.Uint64Range(1, 4).Draw(t, "receiver")
				case session.SentToPhones:
					name.Credit = 0
				}
				n := name
				n.Bytes = rapid.Uint64Range(0, 5000).Draw(t, "bytes")
				greatest[name] = max(greatest[name], n.Bytes)
				if !b.merge(n, rapid.SampledFrom([]Source{owner, former}).Draw(t, "by")) {
					t.Fatalf("%+v is refused", n)
				}
			},
			"gateway": func(t *rapid.T) {
				a, bytes := account(), rapid.Uint64Range(0, 5000).Draw(t, "bytes")
				gateway[a.Session] += bytes
				b.AddUplink(b.Get(a.Session), a.Credit, bytes, b.charge)
			},
			"end": func(*rapid.T) {
				id := account().Session
				if !b.Get(id).ended {
					b.End(id, 0)
				}
			},
			"": func(t *rapid.T) {
				b.RecordEnded(b.recorder())
				for _, u := range b.unrecorded {
					if b.Get(u.Session).ended && !u.closed {
						t.Fatalf("the bytes of an ended session wait: %+v", u)
					}
				}
			},
			"beat":    func(*rapid.T) { b.beat(1) },
			"restart": func(t *rapid.T) { b.restart(t) },
		})
		b.beat(quietBeats)
		var byKind [sessions + 1][4]uint64
		for name, bytes := range greatest {
			byKind[name.Session][name.Kind] += bytes
		}
		var up, down [sessions + 1]uint64
		for _, r := range b.records() {
			up[r.Usage.Session] += r.Usage.UplinkBytes
			down[r.Usage.Session] += r.Usage.DownlinkBytes
			b.charged[r.Usage.CreditVersion] -= r.Usage.UplinkBytes + r.Usage.DownlinkBytes
		}
		for id, k := range byKind {
			wantUp := gateway[session.ID(id)] + min(k[session.Receipt], k[session.SentToPhones])
			if up[id] != wantUp || down[id] != k[session.Received] {
				t.Errorf("session %d is billed %d up and %d down, not %d and %d", id, up[id], down[id], wantUp, k[session.Received])
			}
		}
		if b.charged[1] != 0 || b.charged[2] != 0 || b.Unrecorded() != 0 {
			t.Errorf("the balances differ from the records by %v, with %d accounts unrecorded", b.charged, b.Unrecorded())
		}
	})
}

func TestABusyAccountGetsARecordEveryTenSecondsAndOneWhenItFallsQuiet(t *testing.T) {
	b := newBooks(1)
	for range 3*recordBeats + 1 {
		b.AddUplink(b.Get(1), 1, 100, b.charge)
		b.beat(1)
	}
	if len(b.records()) != 3 || b.charged[1] != 6100 || b.Unrecorded() != 1 {
		t.Fatalf("%d records, and %d bytes charged", len(b.records()), b.charged[1])
	}
	b.beat(quietBeats - 1)
	records := b.records()
	if len(records) != 4 || records[3].Usage.UplinkBytes != 100 || records[3].Served != owner.Shard || records[3].Usage.Epoch != owner.Epoch {
		t.Errorf("got %+v", records)
	}
}

func TestBytesWaitForAFullLedgerAndOutliveTheirTab(t *testing.T) {
	b := newBooks(2)
	b.ledger.bytes = MaxBytes
	for reading := range uint64(100) {
		b.merge(count(session.Received, 1, 0, reading+1), owner)
		b.beat(1)
	}
	b.End(1, 0)
	b.tidy(KeepMinutes + 1)
	if len(b.records()) != 0 || b.Unrecorded() != 1 || b.charged[1] != 100 {
		t.Fatalf("%d records, %d unrecorded, %d bytes charged", len(b.records()), b.Unrecorded(), b.charged[1])
	}
	b.ledger.bytes = 0
	b.beat(1)
	records := b.records()
	if len(records) != 1 || records[0].Usage.DownlinkBytes != 100 || b.Get(1) != nil || b.Get(2) == nil {
		t.Errorf("got %+v", records)
	}
}

func TestCountsThatNobodyCouldHaveMadeAreRefused(t *testing.T) {
	b := newBooks(1)
	b.Get(1).OpenAccount(Terms{Version: 3, Balance: 3}, owner.Epoch, 0, 0)
	for what, n := range map[string]session.Count{
		"a credit version that the session never had": count(session.Received, 9, 0, 1),
		"a receipt under one":                         count(session.Receipt, 9, 1, 1),
		"a credit version from after it had left":     count(session.Received, 3, 0, 1),
		"a count that would overflow":                 count(session.Received, 1, 0, math.MaxUint64),
		"an unknown kind":                             count(99, 1, 0, 1),
	} {
		if b.merge(n, former) || len(b.charged) > 0 {
			t.Errorf("%s is taken", what)
		}
	}
	if b.AddUplink(b.Get(1), 1, math.MaxUint64, b.charge) || b.AddUplink(b.Get(1), 9, 1, b.charge) {
		t.Error("a gateway's impossible count is taken")
	}
}

func TestStrangersReceiptsNeitherGrowATabNorBillMoreThanWasSent(t *testing.T) {
	b := newBooks(1)
	b.merge(count(session.SentToPhones, 0, 0, 1000), owner)
	for receiver := range uint64(10_000) {
		b.merge(count(session.Receipt, 1, receiver, MaxCount), Source{})
	}
	kept := len(b.Get(1).account(1).taken.receipts)
	if b.charged[1] != 1000 || kept > leastReceipts+1000/bytesPerReceipt {
		t.Errorf("%d bytes charged, and %d receipts kept", b.charged[1], kept)
	}
}

// Replicas report in any order. A lying phone pays the sum of their data, and each epoch's voice once.
func TestAPhoneThatSaysLessPaysWhatItsReplicasWitnessed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		b, greatest := newBooks(1), map[[2]uint64]uint64{}
		kinds := rapid.SampledFrom([][2]session.CountKind{{session.Received, session.Acknowledged}, {session.SentToPhones, session.CarriedToPhones}}).Draw(t, "kinds")
		b.merge(count(session.Receipt, 1, 7, MaxCount), Source{})
		claimed, epochs := rapid.Uint64Range(0, 9000).Draw(t, "claimed"), rapid.Uint64Range(1, 6).Draw(t, "epochs")
		b.merge(count(kinds[0], 1, 0, claimed), owner)
		for range rapid.IntRange(0, 60).Draw(t, "readings") {
			e, share := rapid.Uint64Range(1, epochs).Draw(t, "epoch"), rapid.Uint64Range(0, 3).Draw(t, "share")
			bytes := rapid.Uint64Range(0, 1000).Draw(t, "bytes")
			greatest[[2]uint64{e, share}] = max(greatest[[2]uint64{e, share}], bytes)
			b.merge(count(kinds[1], 1, share, bytes), Source{Ownership: Ownership{Shard: owner.Shard, Epoch: session.Epoch(e)}})
		}
		var sum uint64
		for _, bytes := range greatest {
			sum += bytes
		}
		want, forgetful := max(claimed, sum), len(greatest) > keptShares
		if b.charged[1] > want || b.charged[1] < want && !forgetful || len(b.Get(1).shares.list) > keptShares {
			t.Errorf("%d bytes are charged, of %d", b.charged[1], want)
		}
	})
}

func TestALongSessionsEpochsAddUpInBoundedMemory(t *testing.T) {
	b := newBooks(1)
	for e := range session.Epoch(100) {
		for _, reporter := range []session.Epoch{e + 2, e + 1, 1} {
			b.merge(count(session.Acknowledged, 1, session.VoiceShare, 10), Source{Ownership: Ownership{Shard: owner.Shard, Epoch: reporter}})
		}
	}
	if b.charged[1] != 1010 || len(b.Get(1).shares.list) > keptShares {
		t.Errorf("%d bytes are charged, and %d shares kept", b.charged[1], len(b.Get(1).shares.list))
	}
}

// Receipts of more phones than there is room for come in any order, and again. The sender has been shown them all.
func TestReceiptsThatDoNotFitAreBilledByTheSendersSumAndNoneTwice(t *testing.T) {
	const receivers, each, lost = mostReceipts + 76, 1000, 5000
	b := newBooks(1)
	b.merge(count(session.SentToPhones, 0, 0, receivers*each+lost), owner)
	for again := range uint64(2 * receivers) {
		b.merge(count(session.Receipt, 1, again%receivers, each), Source{})
	}
	fitting := b.charged[1]
	b.restart(t)
	b.merge(count(session.TakenByPhones, 1, 0, receivers*each), owner)
	if fitting != mostReceipts*each || b.charged[1] != receivers*each {
		t.Errorf("%d bytes are charged, and %d with the sender's sum", fitting, b.charged[1])
	}
}

func TestABalanceIsBilledForAWeekAfterItIsReplacedHoweverManyFollow(t *testing.T) {
	b := newBooks(1)
	tab, credit := b.Get(1), session.Version(3)
	for ; !tab.AccountsFull(KeepMinutes); credit++ {
		tab.OpenAccount(Terms{Version: credit, Balance: credit}, 0, KeepMinutes, KeepMinutes)
	}
	if !b.merge(count(session.Received, 1, 0, 10), former) || len(tab.accounts) != MaxAccounts || tab.AccountsFull(KeepMinutes+1) {
		t.Fatalf("charged %v, with %d accounts", b.charged, len(tab.accounts))
	}
	tab.OpenAccount(Terms{Version: credit, Balance: credit}, 0, KeepMinutes+1, KeepMinutes+1)
	b.beat(quietBeats)
	if b.merge(count(session.Received, 1, 0, 10), owner) || !b.merge(count(session.Received, 2, 0, 10), owner) || len(b.records()) != 1 {
		t.Errorf("charged %v, with %d records", b.charged, len(b.records()))
	}
}
