package home

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func TestEveryRouteIntoServiceHasTheHomesSpend(t *testing.T) {
	const spent = 900_000
	check := func(route string, spend session.Spend) {
		t.Helper()
		if spend.Bytes != spent {
			t.Errorf("%s has a spend of %d", route, spend.Bytes)
		}
	}
	h := newTill()
	x := h.attach(0, firstPlane)
	h.stage(0, secondPlane)
	h.count(x, spent, x.received(600_000))
	h.Report(firstPlane, &peer.Released{Ref: h.liveOf(0).grantRef()}, 0)
	wake := fedSince[*peer.Wake](h, secondPlane)[0]
	check("a wake", wake.Spent)

	h.resume(0, firstPlane)
	own := fedSince[*peer.Own](h, firstPlane)[1]
	check("a resumption", own.Context.Spent)

	h.stage(0, secondPlane)
	stage := fedSince[*peer.Stage](h, secondPlane)[0]
	check("a grant", stage.Context.Spent)

	h.attach(0, secondPlane)
	own = fedSince[*peer.Own](h, secondPlane)[0]
	check("an attach", own.Context.Spent)
}

func TestTheOwnerIsFedWhatItCannotKnowAndNothingElse(t *testing.T) {
	for what, c := range map[string]struct {
		do       func(h *till, x holding)
		wantsFed uint64
	}{
		"its own counts": {func(h *till, x holding) {
			h.deliver(x, 500)
			h.count(x, 800, x.received(300))
		}, 0},
		"the source's, after a handover": {func(h *till, x holding) {
			h.handOver(0, secondPlane)
			h.count(x, 800, x.received(300))
		}, 0},
		"the source's, after a wake": {func(h *till, x holding) {
			h.stage(0, secondPlane)
			h.Report(firstPlane, &peer.Released{Ref: h.liveOf(0).grantRef()}, 0)
			h.count(x, 800)
		}, 800},
		"the last owner's, after a resumption": {func(h *till, x holding) {
			h.resume(0, secondPlane)
			h.count(x, 0, x.received(300))
		}, 300},
		"an earlier session's uplink": {func(h *till, x holding) {
			h.attach(0, secondPlane)
			h.deliver(x, 500)
		}, 500},
		"more than it has counted": {func(h *till, x holding) {
			h.deliver(x, 1500)
			h.count(x, 500)
		}, 1500},
		"the whole balance": {func(h *till, x holding) { h.deliver(x, startingBalance) }, startingBalance},
	} {
		h := newTill()
		c.do(h, h.attach(0, firstPlane))
		var got uint64
		for _, update := range fedSince[*peer.Update](h, h.liveOf(0).owner) {
			got = update.Spent.Bytes
		}
		if got != c.wantsFed {
			t.Errorf("%s: it is fed a spend of %d, not %d", what, got, c.wantsFed)
		}
	}
}

// office is a till with a Bookkeeper, whose proposals apply at once. Every source answers its polls unless it is silent.
type office struct {
	*till
	keeper *Bookkeeper
	now    mono.Time
	silent map[session.NodeID]bool
	inHand map[session.NodeID]uint64 // batches or entries that a source has yet to get to the home
}

func newOffice() *office {
	o := &office{till: newTill(), now: 1, silent: map[session.NodeID]bool{}, inHand: map[session.NodeID]uint64{}}
	o.keeper = NewBookkeeper(o.State, o, 0)
	return o
}

func (o *office) ToLeader(of session.ShardID, m wire.Coder) { o.ToNode(of.Node(0), m) }

func (o *office) ToNode(to session.NodeID, m wire.Coder) {
	if !o.silent[to] {
		o.keeper.Polled(counted, to, &peer.Polled{Round: m.(*peer.Poll).Round, Boot: 1, End: o.Batches(to, 1) + o.inHand[to]})
	}
}

func (o *office) Propose(command wire.Coder, _ bool) {
	switch c := command.(type) {
	case *Beat:
		o.Beat(&o.ledger, 0)
	case *WriteOff:
		o.WriteOff(c)
		o.WriteOff(c) // as a new leader might
	}
}

func (o *office) run(d time.Duration) {
	for range d / (250 * time.Millisecond) {
		o.now = o.now.Add(250 * time.Millisecond)
		o.keeper.Tick(o.now, counted)
	}
}

// credit returns what an owner would be allowed to carry now.
func (o *office) credit() int64 {
	x := o.present(0)
	return int64(x.Profile.AllowanceBytes - x.Spent.Bytes)
}

const oneRound = countsSavedAfter + 4*pollEvery

func TestWhatWasSpentAndNeverDeliveredIsGivenBack(t *testing.T) {
	o := newOffice()
	x := o.attach(0, firstPlane)
	o.deliver(x, 300_000)
	o.count(x, startingBalance, x.received(100_000))
	o.run(countsSavedAfter)
	if o.credit() != 0 {
		t.Fatalf("%d bytes are given back before the last readings can have been saved", o.credit())
	}
	o.run(oneRound)
	updates := fedSince[*peer.Update](o.till, firstPlane)
	if o.credit() != 600_000 || o.balance(0) != 600_000 || o.billed(0) != 400_000 || len(updates) != 1 {
		t.Fatalf("credit %d, balance %d, bill %d, and %d updates", o.credit(), o.balance(0), o.billed(0), len(updates))
	}
	p := updates[0].Profile
	if p.Version != x.Profile.Version+1 || p.CreditVersion != x.Profile.CreditVersion || p.AllowanceBytes-updates[0].Spent.Bytes != 600_000 {
		t.Errorf("the owner is fed %+v", updates[0])
	}
}

func TestAWriteOffDoesNotWaitForAnotherSubscribers(t *testing.T) {
	o := newOffice()
	o.count(o.attach(1, firstPlane), startingBalance)
	o.run(2 * pollEvery)
	o.count(o.attach(0, firstPlane), startingBalance)
	o.run(oneRound)
	if o.credit() != startingBalance {
		t.Errorf("%d bytes are given back", o.credit())
	}
}

func TestNothingIsGivenBackWhileCountsMayBeOnTheirWay(t *testing.T) {
	for what, hinder := range map[string]func(*office){
		"a silent gateway":       func(o *office) { o.silent[federationtest.Gateway] = true },
		"a silent plane":         func(o *office) { o.silent[federationtest.Other] = true },
		"a gateway's backlog":    func(o *office) { o.inHand[federationtest.Gateway] = 1 },
		"a plane's full backlog": func(o *office) { o.inHand[federationtest.Other] = 1 },
	} {
		o := newOffice()
		x := o.attach(0, firstPlane)
		hinder(o)
		o.count(x, startingBalance)
		o.run(giveUpAfter)
		if o.credit() != 0 {
			t.Errorf("with %s, %d bytes are given back", what, o.credit())
		}
		o.run(counted.Lease + oneRound)
		if o.credit() != startingBalance {
			t.Errorf("with %s given up, %d bytes are given back", what, o.credit())
		}
	}
}

func TestWhatWasSentToPhonesWaitsLongerForItsReceipts(t *testing.T) {
	o := newOffice()
	x := o.attach(0, firstPlane)
	o.count(x, startingBalance, session.Count{Account: x.account(), Kind: session.SentToPhones, Bytes: startingBalance - 1000})
	o.run(giveUpAfter - oneRound)
	if o.credit() != 0 {
		t.Fatalf("%d bytes are given back", o.credit())
	}
	o.count(holding{shard: secondPlane}, 0, session.Count{Account: x.account(), Kind: session.Receipt, Bytes: 100_000})
	o.run(3 * oneRound)
	if o.credit() != 900_000 || o.balance(0) != 900_000 {
		t.Errorf("credit %d, balance %d", o.credit(), o.balance(0))
	}
}

func TestACoreThatWasGivenUpIsWaitedForAgainOnceItHasReturned(t *testing.T) {
	o := newOffice()
	runDry := func(wait time.Duration) int64 {
		o.count(o.present(0), o.present(0).Profile.AllowanceBytes)
		o.run(wait)
		return o.credit()
	}
	o.attach(0, firstPlane)
	o.silent[federationtest.Other] = true
	if runDry(2*giveUpAfter) == 0 || runDry(oneRound) == 0 {
		t.Fatal("a dead plane holds up every write-off")
	}
	o.silent[federationtest.Other] = false
	o.run(3 * pollEvery)
	o.silent[federationtest.Other] = true
	if runDry(giveUpAfter) != 0 {
		t.Error("it is not waited for")
	}
}

func TestAPhoneThatNeverAcknowledgesIsNotRefundedForEver(t *testing.T) {
	o := newOffice()
	o.attach(0, firstPlane)
	for range 30 {
		o.count(o.present(0), o.present(0).Profile.AllowanceBytes)
		o.run(oneRound)
	}
	if allowance := o.present(0).Profile.AllowanceBytes; o.credit() != 0 || allowance != 2*startingBalance+freeWriteOffs {
		t.Errorf("it has been allowed %d bytes, with %d left", allowance, o.credit())
	}
}

func TestOnlyThePhonesOwnSpendIsWrittenOff(t *testing.T) {
	o := newOffice()
	x := o.attach(0, firstPlane)
	o.count(x, 700_000)
	o.Counts(x.shard, &peer.Counts{Ref: x.Ref(), IMSI: x.IMSI, Warrant: x.Warrant, Spent: session.Spend{CreditVersion: 1, Bytes: startingBalance}})
	o.run(3 * oneRound)
	if o.credit() != 700_000 {
		t.Errorf("%d bytes are given back", o.credit())
	}
}

func TestAWriteOffDoesNotTouchANewBalance(t *testing.T) {
	o := newOffice()
	o.count(o.attach(0, firstPlane), startingBalance)
	noted := &WriteOff{[]RowSpend{{0, o.present(0).Spent}}}
	o.Change(&admin.Change{IMSI: payer(0), Action: admin.SetBalance, Bytes: 5000}, 0)
	o.WriteOff(noted)
	if o.present(0).Profile.AllowanceBytes != 5000 || o.credit() != 5000 {
		t.Errorf("it is served under %+v", o.present(0).Profile)
	}
}

func TestHalfABalanceIsHeldBackUntilASilentOwnerReports(t *testing.T) {
	o := newOffice()
	left := o.attach(0, firstPlane)
	o.silent[federationtest.Plane] = true
	o.SetExpired(&SetExpired{Shard: firstPlane, Expired: true})
	x := o.attach(0, secondPlane)
	o.count(x, x.Spent.Bytes)
	o.run(time.Minute)
	given := fedSince[*peer.Own](o.till, secondPlane)[0].Context.Spent.Bytes
	if given != startingBalance/2 || o.credit() != startingBalance/2 || o.balance(0) != startingBalance {
		t.Fatalf("the new owner starts at %d; credit %d, balance %d", given, o.credit(), o.balance(0))
	}
	o.count(left, 200_000, left.received(200_000))
	o.silent[federationtest.Plane] = false
	o.run(oneRound)
	if o.credit() != 800_000 || o.balance(0) != 800_000 {
		t.Errorf("credit %d, balance %d", o.credit(), o.balance(0))
	}
}

func TestNothingIsHeldBackFromAResumptionOrAnAttachThatTheOwnerAnswers(t *testing.T) {
	o := newOffice()
	o.attach(0, firstPlane)
	x := o.attach(0, secondPlane)
	o.SetExpired(&SetExpired{Shard: secondPlane, Expired: true})
	o.Claim(&Claim{ID: x.ID, Shard: firstPlane, Held: x.Epoch, Attempt: 1}, 0)
	if o.liveOf(0).owner != firstPlane || o.credit() != startingBalance {
		t.Errorf("%v has it, with %d bytes", o.liveOf(0).owner, o.credit())
	}
}

// A phone spends whatever it is allowed. Some is lost, and the rest reaches a gateway that is often cut off.
func TestWriteOffsNeverLetMoreBeDeliveredThanWasPaidFor(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		o := newOffice()
		o.attach(0, firstPlane)
		var spent, delivered uint64
		var waiting []uint64
		reconnect := func() {
			o.silent[federationtest.Gateway] = false
			for _, bytes := range waiting {
				o.deliver(o.present(0), bytes)
			}
			waiting, o.inHand[federationtest.Gateway] = nil, 0
		}
		for step := range 15 {
			x := o.present(0)
			spent = max(spent, x.Spent.Bytes)
			sent := min(rapid.Uint64Range(0, startingBalance).Draw(t, "sent"), x.Profile.AllowanceBytes-spent)
			arrived := sent * rapid.Uint64Range(0, 4).Draw(t, "quarters") / 4
			spent, delivered, waiting = spent+sent, delivered+arrived, append(waiting, arrived)
			o.inHand[federationtest.Gateway]++
			o.count(x, spent)
			o.silent[federationtest.Gateway] = rapid.Bool().Draw(t, "silent")
			o.run(time.Duration(rapid.IntRange(0, 20).Draw(t, "seconds")) * time.Second)
			if rapid.Bool().Draw(t, "reconnect") {
				reconnect()
			}
			if delivered > startingBalance {
				t.Fatalf("%d bytes are delivered by step %d", delivered, step)
			}
		}
		reconnect()
		o.run(3 * oneRound)
		if o.balance(0) != int64(startingBalance-delivered) || o.credit() == 0 && o.balance(0) >= leastWriteOff {
			t.Errorf("%d bytes delivered; balance %d, credit %d", delivered, o.balance(0), o.credit())
		}
	})
}
