package console_test

import (
	"testing"
	"time"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/admin"
)

// These are the parts of bug 889.

func TestADeletedSubscribersHistoryIsFoundByIMSI(t *testing.T) {
	t.Parallel()
	const deleted = "001010000000999"
	f := startFake(t, 2, nil)
	f.with(func() {
		f.events = []event.Event{{Kind: event.Changed, Action: admin.Delete, IMSI: session.IMSI([]byte(deleted)), UnixMs: time.Now().UnixMilli()}}
	})
	b := f.open(t, access.Admin)
	b.Type("#search", deleted)
	b.Click("#former-history")
	b.Shows("#timeline", "Deleted")
}

func TestASubscriberOnADeadPlaneIsNotShownAsServed(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	b := f.openOn(t, "001010000000007")
	b.Shows("#facts .good", "on plane-2.0")
	f.with(func() { f.statuses[plane(2)] = nil })
	b.Shows("#facts .bad", "on plane-2.0, which does not answer")
	b.Has("#found .good", 0)
}

func TestTheHistoryFollowsAChangeAndSaysItsAge(t *testing.T) {
	t.Parallel()
	b := startFake(t, 2, nil).openOn(t, "001010000000007")
	b.Shows("#history-zone", "read at ")
	b.Type("#megabytes", "10400\r")
	b.Shows("#timeline", "Topped up by 10,400 MB")
	b.CheckClean()
}

func TestAWholeNumberIsFoundThoughItBeginsManyOthers(t *testing.T) {
	t.Parallel()
	f := startFake(t, 2, nil)
	f.with(func() { f.subscribers[29].MSISDN, _ = session.ParseMSISDN("15551") })
	b := f.open(t, access.Reader)
	b.Type("#search", "15551")
	b.Shows("#found tr:first-child", "001010000000029")
	b.CheckClean()
}
