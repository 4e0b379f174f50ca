package home

import (
	"testing"

	"baton/internal/model/session"
)

// Bug 4016. Both replicas of a call give the figure.
func TestWhatIsOpenAtASilentPhoneIsShownAsHeld(t *testing.T) {
	for _, silent := range []bool{true, false} {
		s := newShop()
		x := s.attach(0, firstPlane)
		for report := range uint64(4) {
			figure := func(replica uint64) session.Count {
				return session.Count{Account: x.account(), Kind: session.Unconfirmed, Receiver: session.ToPhones | replica, Bytes: session.UnreportedFigure(uint32(report+1), 6000)}
			}
			taken := session.Count{Account: x.account(), Kind: session.TakenByPhones}
			if !silent {
				taken.Bytes = 1000 * report
			}
			s.reportNow(session.Count{Account: x.account(), Kind: session.SentToPhones, Bytes: 6000 + taken.Bytes}, taken, figure(0), figure(1))
			s.restart(t)
			s.pass(10_000)
			want := uint64(0)
			if silent && report > 0 {
				want = 6000
			}
			if held := s.info().HeldBytes; held != want {
				t.Errorf("silent: %v. After %d reports %d bytes are held", silent, report+1, held)
			}
		}
	}
}
