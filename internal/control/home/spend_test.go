package home

import (
	"testing"

	"baton/internal/model/session"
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
	h.Rehoming.Report(firstPlane, &peer.Released{Ref: h.liveOf(0).grantRef()}, 0)
	wake := fedSince[*peer.Wake](h, secondPlane)[0]
	check("a wake", wake.Spent)

	h.resume(0, firstPlane)
	own := fedSince[*peer.Own](h, firstPlane)[1]
	check("a resumption", own.Context.Spent)

	h.stage(0, secondPlane)
	stage := fedSince[*peer.LockedStage](h, secondPlane)[0]
	check("a grant", stage.Context.Spent)

	h.attach(0, secondPlane)
	own = fedSince[*peer.Own](h, secondPlane)[0]
	check("an attach", session.Spend{Bytes: startingBalance - own.Context.Profile.AllowanceBytes + own.Context.Spent.Bytes})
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
			h.Rehoming.Report(firstPlane, &peer.Released{Ref: h.liveOf(0).grantRef()}, 0)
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
		"a little more than it has counted": {func(h *till, x holding) {
			h.deliver(x, 1500)
			h.count(x, 500)
		}, 0},
		"much more, for the credit that is left": {func(h *till, x holding) {
			h.deliver(x, 950_000)
			h.count(x, 949_000)
		}, 950_000},
		"the whole balance": {func(h *till, x holding) { h.deliver(x, startingBalance) }, startingBalance},
	} {
		h := newTill()
		c.do(h, h.attach(0, firstPlane))
		var got uint64
		for _, update := range fedSince[*peer.Update](h, h.liveOf(0).owner) {
			got = startingBalance - update.Profile.AllowanceBytes + update.Spent.Bytes
		}
		if got != c.wantsFed {
			t.Errorf("%s: it is fed a spend of %d, not %d", what, got, c.wantsFed)
		}
	}
}
