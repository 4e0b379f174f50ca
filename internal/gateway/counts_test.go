package gateway

import (
	"maps"
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

const countsBoot = 7

var countsLife = frame.GatewayIncarnation(5<<16, 9)

var countsHomes = []session.ShardID{1 << 8, 2 << 8}

type countsLetter struct {
	node session.NodeID // at the home's end
	msg  []byte
}

// countsRig is a gateway's counts, and homes that keep the greatest of each.
type countsRig struct {
	*counts
	now     mono.Time
	sent    []countsLetter
	answers []countsLetter
	tallies map[session.Account]*tally
	billed  map[session.Account]uint64
}

func newCountsRig() *countsRig {
	r := &countsRig{now: 1, tallies: map[session.Account]*tally{}, billed: map[session.Account]uint64{}}
	r.counts = newCounts(countsBoot, r)
	return r
}

func (r *countsRig) Pick(_ mono.Time, id session.ShardID, preferred int) session.NodeID {
	return id.Node(preferred % 3)
}

func (r *countsRig) Send(_ mono.Time, to session.NodeID, _ mesh.Lane, msg []byte) {
	r.sent = append(r.sent, countsLetter{to, msg})
}

func (r *countsRig) pass(d time.Duration) {
	r.now = r.now.Add(d)
	r.flush(r.now, countsLife)
}

// arrive has the home take a batch, and returns the acknowledgement.
func (r *countsRig) arrive(l countsLetter) countsLetter {
	var batch *peer.Receipts
	switch m := peer.ReadGatewayMessage(l.msg).(type) {
	case *peer.Receipts:
		batch = m
	case *peer.LateReceipts:
		batch = &m.Receipts
	}
	for _, u := range batch.Uplinks {
		a := session.Account{Session: u.Session(l.node.Shard()), Credit: u.Credit}
		r.billed[a] = max(r.billed[a], u.Bytes)
	}
	return countsLetter{l.node, peer.GatewayMessage(&peer.Logged{Number: batch.Number})}
}

func (r *countsRig) take(a session.Account, bytes uint64) {
	if r.tallies[a] == nil {
		r.tallies[a] = &tally{Ack: frame.Ack{By: countsLife, Credit: a.Credit}, session: a.Session}
	}
	r.raise(r.now, r.tallies[a], bytes)
}

// exchange lets three seconds pass, and answers what is then sent to the homes that are reachable.
func (r *countsRig) exchange(reachable func(session.ShardID) bool) {
	r.sent = nil
	r.pass(3 * time.Second)
	for _, l := range r.sent {
		if reachable(l.node.Shard()) {
			r.receive(r.now, l.node, peer.ReadGatewayMessage(r.arrive(l).msg))
		}
	}
}

func everyHome(session.ShardID) bool { return true }

func TestEveryByteIsBilledOnceThroughLossRepeatsAndReordering(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, delivered := newCountsRig(), map[session.Account]uint64{}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				id := session.NewID(rapid.SampledFrom(countsHomes).Draw(t, "home"), rapid.Uint64Range(1, 3).Draw(t, "serial"))
				a := session.Account{Session: id, Credit: session.Version(rapid.IntRange(1, 2).Draw(t, "credit"))}
				bytes := rapid.Uint64Range(1, 1000).Draw(t, "bytes")
				delivered[a] += bytes
				r.take(a, bytes)
			},
			"wait": func(t *rapid.T) { r.pass(time.Duration(rapid.IntRange(0, 900).Draw(t, "ms")) * time.Millisecond) },
			"any batch arrives": func(t *rapid.T) {
				if len(r.sent) > 0 {
					r.answers = append(r.answers, r.arrive(rapid.SampledFrom(r.sent).Draw(t, "batch")))
				}
			},
			"any answer arrives": func(t *rapid.T) {
				if len(r.answers) > 0 {
					l := rapid.SampledFrom(r.answers).Draw(t, "answer")
					r.receive(r.now, l.node, peer.ReadGatewayMessage(l.msg))
				}
			},
			"": func(t *rapid.T) {
				if r.saved() && !maps.Equal(r.billed, delivered) {
					t.Fatalf("it calls %v saved, with %v billed", delivered, r.billed)
				}
			},
		})
		r.exchange(everyHome)
		r.exchange(everyHome)
		if !r.saved() || !maps.Equal(r.billed, delivered) || r.flush(r.now, countsLife) != mono.Never {
			t.Errorf("%v were delivered, and %v billed", delivered, r.billed)
		}
	})
}

func TestBytesForAHomeOutOfReachMergeAndHoldUpNoOther(t *testing.T) {
	r := newCountsRig()
	away, near := session.Account{Session: session.NewID(countsHomes[0], 1)}, session.Account{Session: session.NewID(countsHomes[1], 1)}
	tried := map[session.NodeID]bool{}
	for range 1000 {
		r.take(away, 10)
		r.take(near, 10)
		r.exchange(func(home session.ShardID) bool { return home == near.Session.Home() })
		tried[r.sent[0].node] = true
	}
	waiting := len(r.byShard[away.Session.Home()].waiting)
	if r.billed[near] != 10_000 || waiting != 1 || len(tried) != 3 || r.saved() {
		t.Fatalf("billed %v, with %d entries waiting and %d replicas tried", r.billed, waiting, len(tried))
	}
	r.exchange(everyHome)
	r.exchange(everyHome)
	if r.billed[away] != 10_000 || !r.saved() {
		t.Errorf("billed %v", r.billed)
	}
}

func TestOnlyItsOwnAcknowledgementEndsABatch(t *testing.T) {
	r, home := newCountsRig(), countsHomes[0]
	r.take(session.Account{Session: session.NewID(home, 1)}, 10)
	r.pass(0)
	r.receive(r.now, home.Node(0), &peer.Logged{Number: countsBoot})
	r.receive(r.now, home.Node(0), &peer.Logged{Number: countsBoot + 2})
	r.receive(r.now, countsHomes[1].Node(0), &peer.Logged{Number: countsBoot + 1})
	r.receive(r.now, home.Node(0), nil)
	if r.saved() {
		t.Error("the batch is given up")
	}
}

func TestManySessionsGoInSeveralBatches(t *testing.T) {
	const sessions = 2*peer.MaxUplinks + 1
	r := newCountsRig()
	for serial := range uint64(sessions) {
		r.take(session.Account{Session: session.NewID(countsHomes[0], 1+serial)}, 10)
	}
	for range 3 {
		r.exchange(everyHome)
	}
	if len(r.billed) != sessions || !r.saved() {
		t.Errorf("%d sessions are billed", len(r.billed))
	}
}

func TestAHomeGetsItsReckoningOnlyOnceItHasLoggedWhatWasCountedBeforeItAsked(t *testing.T) {
	r, home := newCountsRig(), countsHomes[0]
	answers := func() bool {
		r.sent, r.now = nil, r.now+1
		r.receive(r.now, home.Node(0), &peer.Reckon{Number: 5})
		return len(r.sent) == 1 && *peer.ReadGatewayMessage(r.sent[0].msg).(*peer.Reckoned) == peer.Reckoned{Number: 5}
	}
	account := session.Account{Session: session.NewID(home, 1)}
	r.take(account, 100)
	r.take(session.Account{Session: session.NewID(countsHomes[1], 1)}, 100)
	early := answers()
	r.exchange(func(s session.ShardID) bool { return s == home })
	if r.take(account, 100); early || !answers() {
		t.Errorf("it answers early: %v; or waits for another home, or for later counts", early)
	}
}

func TestCountsForAHomeThatIsRemovedGoToItsHeir(t *testing.T) {
	r := newCountsRig()
	sent, waiting := session.Account{Session: session.NewID(countsHomes[0], 1)}, session.Account{Session: session.NewID(countsHomes[0], 2)}
	r.take(sent, 10)
	r.pass(time.Second)
	r.take(waiting, 20)
	r.issuers, r.sent = federation.Issuers{{Prefix: countsHomes[0], Home: countsHomes[1]}}, nil
	r.forget(func(home session.ShardID) bool { return home == countsHomes[0] })
	r.pass(time.Second)
	if len(r.sent) != 1 || r.arrive(r.sent[0]).node.Shard() != countsHomes[1] || r.billed[sent] != 10 || r.billed[waiting] != 20 {
		t.Errorf("%d batches have billed %v", len(r.sent), r.billed)
	}
}

// Bug 952. Each packet is one byte, so a count is also a packet's number.
func TestBytesThatWaitForTheirHomeKeepTheirDates(t *testing.T) {
	for name, c := range map[string]struct{ outage, every, mostLate time.Duration }{
		"a steady upload":  {45 * time.Second, 100 * time.Millisecond, 6 * time.Second},
		"a sparse one":     {time.Minute, 14 * time.Second, time.Second},
		"an hour's outage": {time.Hour, time.Second, 6 * time.Second},
		"a day's":          {24 * time.Hour, time.Second, 21 * time.Second},
	} {
		r, account := newCountsRig(), session.Account{Session: session.NewID(countsHomes[0], 1)}
		var carried []mono.Time
		for range c.outage / c.every {
			r.take(account, 1)
			carried = append(carried, r.now)
			r.pass(c.every)
		}
		billed := uint64(0)
		for !r.saved() {
			r.sent = nil
			r.pass(3 * time.Second)
			batch := peer.ReadGatewayMessage(r.sent[0].msg).(*peer.LateReceipts)
			if len(batch.Uplinks) > maxSteps {
				t.Errorf("%s: one tally has %d counts", name, len(batch.Uplinks))
			}
			for i, u := range batch.Uplinks {
				date := r.now.Add(-time.Duration(batch.AgesS[i]) * time.Second)
				if late := date.Sub(carried[billed]); late > c.mostLate || date < carried[u.Bytes-1] {
					t.Errorf("%s: bytes %d to %d are dated %v after the first", name, billed, u.Bytes, late)
				}
				billed = u.Bytes
			}
			r.receive(r.now, r.sent[0].node, &peer.Logged{Number: batch.Number})
		}
		if billed != uint64(len(carried)) {
			t.Errorf("%s: %d bytes of %d are billed", name, billed, len(carried))
		}
	}
}
