package serving

import (
	"math"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

const ownHome, otherHome session.ShardID = 1 << 8, 2 << 8

var metered = session.Context{
	ID: session.NewID(ownHome, 1), Epoch: 3, Warrant: 77,
	Profile: session.Profile{Version: 2, Prepaid: true, AllowanceBytes: 1000, CreditVersion: 2},
}

// meterRig is a shard that serves one prepaid session, and what its packet path has been told.
type meterRig struct {
	*State
	holds int
	held  Held
}

func (r *meterRig) Hold(h *Held)                { r.holds, r.held = r.holds+1, *h }
func (r *meterRig) Drop(session.ID)             {}
func (r *meterRig) Tell(session.ID, wire.Coder) {}

func newMeterRig() *meterRig {
	r := &meterRig{}
	r.State = New(3<<16, &stream.Set{}, r)
	r.Feed(metered.ID.Home(), &peer.Own{Context: metered}, 1)
	r.holds = 0
	return r
}

func (r *meterRig) save(spent session.Spend, counts ...session.Count) {
	reading := session.Reading{Ref: metered.Ref(), Warrant: metered.Warrant, Spent: spent, Counts: counts}
	r.Apply(&Readings{Readings: []session.Reading{reading}}, 2, 0)
}

func (r *meterRig) passedOn(home session.ShardID) (entries []*peer.Counts) {
	batch, _ := new(stream.Sender).Next(1, r.streams.To(countsKey(home)), math.MaxUint64)
	new(stream.Inbox).Accept(&batch, func(entry []byte) {
		entries = append(entries, &peer.CountEntries.Decode(entry).(*peer.DatedCounts).Counts)
	})
	return entries
}

func received(credit session.Version, bytes uint64) session.Count {
	return session.Count{Account: session.Account{Session: metered.ID, Credit: credit}, Kind: session.Received, Bytes: bytes}
}

func TestOnlyAHigherSpendReachesTheReplicas(t *testing.T) {
	r := newMeterRig()
	r.save(session.Spend{}, received(2, 50))
	r.save(session.Spend{CreditVersion: 2, Bytes: 300}, received(2, 200))
	r.save(session.Spend{CreditVersion: 2, Bytes: 300}, received(2, 200))
	r.save(session.Spend{CreditVersion: 2, Bytes: 100}, received(2, 60))
	r.save(session.Spend{CreditVersion: 2, Bytes: 400})
	entries := r.passedOn(ownHome)
	if r.holds != 2 || r.held.Spent.Bytes != 400 || len(entries) != 5 || entries[3].Spent.Bytes != 300 || entries[4].Spent.Bytes != 400 {
		t.Errorf("%d holds, the last %+v, and %d entries", r.holds, r.held, len(entries))
	}
}

func TestASpendUnderAnInventedCreditVersionHidesNothing(t *testing.T) {
	r := newMeterRig()
	r.save(session.Spend{CreditVersion: 2, Bytes: 300})
	r.save(session.Spend{CreditVersion: 9}, received(9, 500))
	if r.held.Spent.Under(2) != 300 {
		t.Errorf("it holds %+v", r.held)
	}
}

func TestEachCountGoesToItsOwnSessionsHomeEvenAfterADrop(t *testing.T) {
	r, stranger := newMeterRig(), session.Account{Session: session.NewID(otherHome, 5), Credit: 1}
	r.Feed(metered.ID.Home(), &peer.Drop{Ref: metered.Ref()}, 2)
	counts := []session.Count{{Account: stranger, Kind: session.Receipt, Bytes: 9}, {Account: stranger, Kind: session.Received, Bytes: 9}}
	for credit := range session.Version(peer.MaxCounts + 1) {
		counts = append(counts, received(credit, 10))
	}
	r.save(session.Spend{}, counts...)
	own, other := r.passedOn(ownHome), r.passedOn(otherHome)
	if len(own) != 2 || len(own[0].Counts)+len(own[1].Counts) != peer.MaxCounts+1 || own[1].Warrant != metered.Warrant || r.holds != 0 {
		t.Errorf("its home is told %+v", own)
	}
	if len(other) != 1 || other[0].Counts[0] != counts[0] || other[0].Warrant != 0 {
		t.Errorf("the other home is told %+v", other)
	}
}

func TestAWakeBringsAStagedSessionUpToDate(t *testing.T) {
	r := newMeterRig()
	r.Feed(metered.ID.Home(), &peer.Stage{Context: metered}, 2)
	r.Feed(metered.ID.Home(), &peer.Wake{Ref: metered.Ref(), Spent: session.Spend{CreditVersion: 2, Bytes: 900}}, 3)
	if r.held.Phase != Serving || r.held.Spent.Bytes != 900 {
		t.Errorf("it holds %+v", r.held)
	}
}

func TestAReckoningComesBehindTheDraftsThatItsHomeMayBeWaitingFor(t *testing.T) {
	receipt := session.Count{Account: session.Account{Session: session.NewID(otherHome, 5)}, Kind: session.Receipt, Bytes: 9}
	for name, c := range map[string]struct {
		dropped bool
		asks    session.ShardID
		counts  int
	}{
		"of an epoch that has ended":    {true, ownHome, 1},
		"with a receipt for its sender": {false, otherHome, 1},
		"not of one that is served":     {false, ownHome, 0},
	} {
		r := newMeterRig()
		r.Apply(&Drafts{Readings: []session.Reading{{Ref: metered.Ref(), Counts: []session.Count{received(2, 500), receipt}}}}, 2, 0)
		if c.dropped {
			r.Feed(metered.ID.Home(), &peer.Drop{Ref: metered.Ref()}, 3)
		}
		r.FeedReckon(c.asks, &peer.Reckon{Number: 7})
		r.Apply(&Reckon{UpTo: 1}, 4, 0)
		var entries []wire.Coder
		batch, _ := new(stream.Sender).Next(1, r.streams.To(countsKey(c.asks)), math.MaxUint64)
		new(stream.Inbox).Accept(&batch, func(entry []byte) { entries = append(entries, peer.CountEntries.Decode(entry)) })
		if _, answered := entries[len(entries)-1].(*peer.Reckoned); !answered || len(entries) != c.counts+1 {
			t.Errorf("%s: the home is sent %+v", name, entries)
		}
		for taken := range len(entries) { // bug 821
			r.streams.To(countsKey(c.asks)).Trim(stream.Position(taken))
			st := admin.NodeStatus{Counters: map[string]uint64{}}
			r.Describe(&st)
			if st.OutboxAnswers != 1 {
				t.Errorf("%s: with %d entries taken, %d count as answers", name, taken, st.OutboxAnswers)
			}
		}
	}
}
