package home

import (
	"maps"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// lastSpan returns how long ago the latest record begins and ends.
func (s *shop) lastSpan() (firstAgoMs, lastAgoMs int64) {
	for range 30 {
		s.Books.Beat(&s.ledger, s.nowUnixMs)
	}
	u := s.ledger.Read(s.ledger.End()-1, 1).Records[0].Usage
	return s.nowUnixMs - u.SavedUnixMs, s.nowUnixMs - u.SavedUnixMs - 1000*int64(u.Units)
}

// Bug 397.
func TestARecordSpansALossOfCover(t *testing.T) {
	for unreported, wantAgoMs := range map[uint64]int64{0: 0, 500: 60_000} {
		s := newShop()
		x := s.attach(0, firstPlane)
		s.reportNow(x.received(1000), session.Count{Account: x.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(1, unreported)})
		s.pass(60_000)
		s.reportNow(x.received(1500))
		if first, last := s.lastSpan(); first != wantAgoMs || last != 0 {
			t.Errorf("with %d bytes unreported, the record is from %d to %d ms ago", unreported, first, last)
		}
	}
}

func TestOnlyWhatAPostpaidPhoneHadNotReportedSpansALossOfCover(t *testing.T) {
	s := newShop()
	s.change(admin.Change{Action: admin.SetPostpaid})
	x := s.attach(0, firstPlane)
	s.reportNow(x.received(1000))
	s.pass(3_600_000)
	s.reportNow(session.Count{Account: x.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(1, 500)})
	s.restart(t)
	for _, bytes := range []uint64{9000, 9100} {
		s.pass(60_000)
		s.reportNow(x.received(bytes))
	}
	agoMs := map[uint64]int64{}
	for _, r := range s.records() {
		agoMs[r.Usage.DownlinkBytes] = s.nowUnixMs - r.Usage.SavedUnixMs
	}
	if want := map[uint64]int64{1000: 3_720_000, 500: 132_000, 7500: 60_000, 100: 0}; !maps.Equal(agoMs, want) {
		t.Errorf("by their bytes, the records opened %v ms ago", agoMs)
	}
}

func TestARecordOfAFormerCoreBeginsNoEarlierThanItsCountsWereLastWhole(t *testing.T) {
	s := newShop()
	x := s.attach(0, firstPlane)
	s.pass(600_000)
	s.Books.DatedCounts(firstPlane, &peer.DatedCounts{UnixMs: s.nowUnixMs})
	l := s.liveOf(0)
	s.Mobility.Request(&SessionRequest{ID: x.ID, Shard: secondPlane, Held: x.Epoch, Attempt: l.attempt + 1, Proof: l.ticketKey.SurrenderProof(l.epoch)}, s.pass(40_000))
	s.pass(5000)
	left, _ := x.received(800).AsOf(x.Epoch)
	s.reportNow(left)
	if first, last := s.lastSpan(); first != 57_000 || last != 5000 {
		t.Errorf("the record is from %d to %d ms ago", first, last)
	}
}

// Bug 4018.
func TestARecordOpensBeforeTheBytesOfACountThatHasOvertakenItsReading(t *testing.T) {
	for name, c := range map[string]struct {
		lastReadingAgoMs, wantAgoMs int64
		late                        bool
	}{
		"at a handover": {9000, 9000, false}, "at a handover after a rest": {600_000, 12_000, false}, "in a late report": {9000, 9000, true},
	} {
		s := newShop()
		x := s.attach(0, firstPlane)
		s.reportNow(x.received(1000))
		s.lastSpan()
		s.pass(c.lastReadingAgoMs)
		if c.late {
			s.Books.LateReport(x.ID, 1, []session.Count{x.received(9000)})
		} else {
			s.stage(0, secondPlane)
			l := s.liveOf(0)
			s.Rehoming.Report(secondPlane, &peer.Confirm{Ref: l.grantRef(), Ticket: s.Mobility.ticket(l, l.grant.Epoch, secondPlane)}, s.nowUnixMs)
			left, _ := x.received(9000).AsOf(x.Epoch)
			s.reportNow(left)
		}
		if first, last := s.lastSpan(); first != c.wantAgoMs || last != 0 {
			t.Errorf("%s: the record is from %d to %d ms ago", name, first, last)
		}
	}
}

// Bug 4018.
func TestNoRecordOpensBeforeItsSession(t *testing.T) {
	s := newShop()
	id, _ := s.Authentication.Issue(&Issue{})
	s.Mobility.Request(&SessionRequest{ID: id, Shard: firstPlane, Attach: true, Rates: true}, s.nowUnixMs)
	x := s.present(0)
	s.pass(2000)
	s.reportNow(session.Count{Account: x.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(1, 500)})
	s.pass(60_000)
	s.reportNow(x.received(500))
	if first, _ := s.lastSpan(); first != 62_000 {
		t.Errorf("the record opens %d ms ago", first)
	}
}
