package home

import (
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

func (s *shop) reportNow(counts ...session.Count) {
	x := s.present(0)
	s.Books.DatedCounts(x.shard, &peer.DatedCounts{Counts: peer.Counts{Ref: x.Ref(), IMSI: x.IMSI, Warrant: x.Warrant, Counts: counts}, UnixMs: s.nowUnixMs})
}

// withABundleThatExpires has a phone report 1,000 bytes, be sent some more, and fall silent until its bundle has expired.
func withABundleThatExpires(unreported uint64) (*shop, holding) {
	s := newShop()
	s.oldPhones = true
	x := s.attach(0, firstPlane)
	s.sellBundle(1_000_000, 20)
	s.pass(1000)
	s.reportNow(x.received(1000), session.Count{Account: x.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(1, unreported)})
	s.pass(30_000)
	s.Chore(&Chore{})
	s.pass(15_000)
	return s, x
}

func (s *shop) requireCharged(t *testing.T, want int64) {
	t.Helper()
	if got := startingBalance - s.info().BalanceBytes; got != want {
		t.Errorf("its other credit has paid for %d bytes, want %d", got, want)
	}
}

// Bug 1205.
func TestWhatACutOffCoreCarriedIsPaidByABundleThatHasExpiredSince(t *testing.T) {
	s, x := withABundleThatExpires(0)
	l := s.liveOf(0)
	s.Mobility.Request(&SessionRequest{ID: x.ID, Shard: secondPlane, Held: x.Epoch, Attempt: l.attempt + 1, Proof: l.ticketKey.SurrenderProof(l.epoch)}, s.nowUnixMs)
	if s.present(0).shard != secondPlane {
		t.Fatal("it has not resumed")
	}
	left, _ := x.received(800_000).AsOf(x.Epoch)
	s.reportNow(left, x.received(800_300))
	s.requireCharged(t, 300)
}

// Bug 1206.
func TestWhatCameBeforeALossOfCoverIsPaidByABundleThatHasExpiredSince(t *testing.T) {
	s, x := withABundleThatExpires(50_000)
	s.restart(t)
	s.pass(1)
	s.reportNow(x.received(51_300))
	s.requireCharged(t, 300)
	s.pass(10_000)
	s.reportNow(x.received(52_000))
	s.requireCharged(t, 1000)
}

func TestAnExpiredBundlePaysForNothingThatIsKnownToBeLater(t *testing.T) {
	s, x := withABundleThatExpires(0)
	s.reportNow(x.received(3000))
	s.requireCharged(t, 2000)
}

func onAPlanThatSlows(balance uint64) (*shop, holding) {
	s := newShop()
	s.oldPhones = true
	s.define("slow", session.Tariff{SlowsPrepaid: true, SlowedBitsPerS: 64_000})
	s.change(admin.Change{Action: admin.SetPlan, Plan: "slow"})
	s.change(admin.Change{Action: admin.SetBalance, Bytes: balance})
	return s, s.attach(0, firstPlane)
}

// Bug 1341.
func TestGraceAtACutOffCoreTakesNoTopUpThoughTheNextCoreReportsIt(t *testing.T) {
	for carried, want := range map[uint64]int64{500_000: 1_000_000, 101_000 + session.GraceBytes: 999_000, 40_000: 1_060_000} {
		s, x := onAPlanThatSlows(100_000)
		s.pass(15_000)
		s.change(admin.Change{Action: admin.TopUp, Bytes: 1_000_000})
		l := s.liveOf(0)
		s.Mobility.Request(&SessionRequest{ID: x.ID, Shard: secondPlane, Held: x.Epoch, Attempt: l.attempt + 1, Proof: l.ticketKey.SurrenderProof(l.epoch)}, s.pass(1000))
		left, _ := x.received(carried).AsOf(x.Epoch)
		s.reportNow(left)
		if got := s.info().BalanceBytes; got != want {
			t.Errorf("after %d bytes the balance is %d, want %d", carried, got, want)
		}
	}
}

// Bug 1342.
func TestGraceBecomesNoDebtAtAChangeOfPlan(t *testing.T) {
	for carried, want := range map[uint64]int64{500_000: 0, 101_000 + session.GraceBytes: -1000} {
		s, _ := onAPlanThatSlows(100_000)
		report := s.carry(carried)
		s.pass(15_000)
		s.change(admin.Change{Action: admin.SetPlan, Plan: admin.DefaultPlan})
		report()
		if got := s.info().BalanceBytes; got != want {
			t.Errorf("after %d bytes the balance is %d, want %d", carried, got, want)
		}
	}
}

func TestASessionsFirstBytesAreNotFromBeforeItsBundle(t *testing.T) {
	s, x := onAPlanThatSlows(1)
	s.sellBundle(10_000, 1000)
	s.reportNow(session.Count{Account: x.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(0, 4000)})
	s.reportNow(x.received(4000))
	if got := s.info().BalanceBytes; got != 6001 {
		t.Errorf("the balance is %d", got)
	}
}
