package home

import (
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/usage/billing"
)

// answer has a core answer every request in its feed.
func (h *till) answer(core session.ShardID) {
	h.Feeds.Reckoned(core, &peer.Reckoned{Number: uint64(h.Feeds.end(core))})
}

func (h *till) reckonCores() {
	for _, holder := range h.Feeds.holders {
		if !holder.expired {
			h.answer(holder.shard)
		}
	}
}

func (h *till) reckonAll() {
	h.reckonCores()
	h.Holds.AllReckoned(&AllReckoned{h.Holds.made})
}

// runUnanswered lets time pass in which nobody answers.
func (h *till) runUnanswered(d time.Duration) {
	for passed := billing.BeatEvery; passed <= d; passed += billing.BeatEvery {
		if passed%elapsedStep == 0 {
			h.Elapsed()
		}
		h.Books.Beat(&h.ledger, 0)
	}
}

func TestACoreThatIsBackForAMomentFreesNoCredit(t *testing.T) {
	h := newTill()
	left := h.attach(0, firstPlane)
	h.abandon(secondPlane)
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.runUnanswered(time.Hour)
	h.restart(t)
	h.requireCredit(t, 0, startingBalance)
	h.count(left, 800_000, left.received(800_000))
	h.answer(firstPlane)
	h.runUnanswered(billing.BeatEvery)
	h.requireCredit(t, 200_000, 200_000)
}

func TestAnAnswerToAnEarlierRequestFreesNoCredit(t *testing.T) {
	h := newTill()
	h.attach(1, firstPlane)
	h.attach(1, firstPlane)
	earlier := h.Feeds.holderOf[firstPlane].reckoned
	h.attach(0, firstPlane)
	h.abandon(secondPlane)
	h.SetExpired(&SetExpired{Shard: firstPlane})
	h.Feeds.Reckoned(firstPlane, &peer.Reckoned{Number: earlier})
	h.Feeds.Reckoned(firstPlane, &peer.Reckoned{Number: 1 << 40})
	h.runUnanswered(time.Minute)
	h.requireCredit(t, 0, startingBalance)
}

func TestAllIsHeldForAGrantThatWasWithdrawnFromASilentCore(t *testing.T) {
	for name, c := range map[string]struct {
		since  func(*till, holding)
		credit int64
	}{
		"nothing since":                    {func(*till, holding) {}, 0},
		"a report under the earlier epoch": {func(h *till, x holding) { h.count(x, 0, x.received(0)) }, 0},
		"a report under a later one":       {func(h *till, _ holding) { y := h.handOver(0, h.self); h.count(y, 0, y.received(0)) }, startingBalance},
		"the core has reckoned":            {func(h *till, _ holding) { h.answer(secondPlane) }, startingBalance},
	} {
		t.Run(name, func(t *testing.T) {
			h := newTill()
			x := h.attach(0, firstPlane)
			h.stage(0, secondPlane)
			h.Rehoming.Report(firstPlane, &peer.Abort{Ref: h.liveOf(0).grantRef()}, 0)
			c.since(h, x)
			h.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
			h.restart(t)
			h.attach(0, firstPlane)
			h.run(time.Hour)
			h.requireCredit(t, c.credit, startingBalance)
		})
	}
}

func TestUnconfirmedUplinkIsHeldUntilAllHaveReckoned(t *testing.T) {
	for name, attach := range map[string]func(*till, holding){
		"by its replica's word": func(h *till, x holding) {
			h.count(x, 100_000, session.Count{Account: x.account(), Kind: session.Unconfirmed, Bytes: session.UnreportedFigure(3, 30_000)})
			h.attach(0, firstPlane)
		},
		"by its phone's": func(h *till, x holding) { h.attachRemembering(0, firstPlane, x.spent(100_000, 30_000)) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newTill()
			x := h.attach(0, firstPlane)
			h.deliver(x, 100_000)
			attach(h, x)
			h.runUnanswered(time.Hour)
			h.restart(t)
			h.requireCredit(t, 870_000, 900_000)
			if held := h.Provisioning.info(h.subscribers.at(0)).HeldBytes; held != 30_000 {
				t.Errorf("the operator is told that %d bytes are held", held)
			}
			h.deliver(x, 20_000)
			h.Holds.AllReckoned(&AllReckoned{h.Holds.made})
			h.requireCredit(t, 880_000, 880_000)
		})
	}
}

func TestARoundEndsOnlyWhenEveryGatewayNodeAndThenEveryCoreHasAnsweredIt(t *testing.T) {
	h, post := newTill(), &fixture{}
	h.attachRemembering(0, firstPlane, h.attach(0, firstPlane).spent(0, 30_000))
	b, now := NewBookkeeper(h.State, post), mono.Time(time.Hour)
	proposes := func(after time.Duration) bool {
		post.proposed, now = nil, now.Add(after)
		b.tendRound(now, counted)
		return len(post.proposed) > 0
	}
	if proposes(0) || proposes(roundAfter-1) || len(post.sent) > 0 || proposes(1) || len(post.sent) == 0 {
		t.Fatal("it does not ask the gateway nodes first, just when the round is due")
	}
	gatewaysAnswer := func(number uint64) {
		for _, g := range counted.GatewaysInService() {
			b.GatewayReckoned(g, &peer.Reckoned{Number: number})
		}
	}
	number := post.sent[0].(*peer.Reckon).Number
	gatewaysAnswer(number - 1)
	if asksAtOnce := proposes(time.Minute); asksAtOnce || proposes(time.Minute) {
		t.Fatal("it takes an answer to an earlier round")
	}
	if gatewaysAnswer(number); proposes(0) || proposes(session.GatewayCountTakes-1) || !proposes(1) {
		t.Fatal("it does not ask the cores just when an anchor has had time to save a dead gateway's counts")
	}
	h.reckonCores() // to earlier requests
	h.Feeds.ReckonCores(post.proposed[0].(*ReckonCores))
	h.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
	if h.reckonCores(); proposes(time.Minute) {
		t.Fatal("it ends before the last core has answered")
	}
	if h.answer(secondPlane); !proposes(time.Second) || *post.proposed[0].(*AllReckoned) != (AllReckoned{h.Holds.made}) {
		t.Error("it does not end then")
	}
}

func TestAnElectionDoesNotPutOffParking(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	for term := uint64(2); l.owner != 0; term++ {
		f.require(term < 20, "it is still owned after %v", time.Duration(term-2)*40*time.Second)
		f.elect(term)
		f.run(40*time.Second + f.founding.Lease*time.Duration(2/term))
	}
	for term := range uint64(60) {
		f.elect(100 + term)
		f.run(40 * time.Second)
	}
	f.require(f.sessions.Len() == 0, "the parked session never ends")
}
