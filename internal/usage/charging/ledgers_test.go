package charging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// retireTwo takes the file through the move of the second home's subscribers to the first.
func (h *homes) retireTwo() {
	f := h.topology.Clone()
	f.Level, f.Cores[1].SubscribersAt = level.V5, []string{f.Cores[0].Name}
	for more := true; more; f, more = h.topology.NextMoveStep() {
		h.publish(f)
	}
}

func (h *homes) publish(f federation.File) {
	var err error
	h.topology, err = federation.New(f)
	must(h.t, err)
}

// Bug 868.
func TestAStoreThatLosesRecordsOfARemovedLedgerIsToldUntilThatIsAccepted(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	job := view{h, "default", 0, 0}
	h.bill(h.two, 3)
	job.delivers(3, dir, Consumer{})
	h.retireTwo()
	f := h.topology.Clone()
	f.EndLedger(h.two, 3)
	h.publish(f)
	h.topology.Homes = h.topology.Homes[:1]
	job.delivers(0, dir, Consumer{})

	must(t, os.Remove(filepath.Join(dir, positionPrefix+h.topology.LedgerName(h.two))))
	for _, as := range []Consumer{{}, {Refill: true}, {TakeOver: true}} {
		h.bill(h.one, 1)
		if got, err := job.export(dir, as); got != 1 || err == nil || !strings.Contains(err.Error(), "records 0 to 2 of "+h.topology.LedgerName(h.two)) {
			t.Fatalf("with %+v it got %d records, and %v", as, got, err)
		}
	}
	job.delivers(0, dir, Consumer{TakeOver: true, Force: true})
	job.delivers(0, dir, Consumer{})

	for consumer, as := range map[string]Consumer{"finance": {}, "default": {TakeOver: true}} { // these never had the records
		later := t.TempDir()
		view{h, consumer, 0, 0}.delivers(0, later, as)
		view{h, consumer, 0, 0}.delivers(0, later, Consumer{})
	}
}

// Bug 884.
func TestAForgottenStoreDoesNotBeginAgainAtANewHome(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	view{h, "finance", h.two, 0}.delivers(0, dir, Consumer{})
	h.forget("finance", h.one)
	h.bill(h.two, 3)
	view{h, "finance", 0, 0}.refuses("forgotten", dir)
	if waiting, err := Waiting(t.Context(), &view{homes: h}); len(waiting) > 0 || err != nil {
		t.Errorf("the consumers are %v: %v", waiting, err)
	}
}

// Bug 970.
func TestASessionHasOneIdentifierInEveryLedger(t *testing.T) {
	h := newHomes(t)
	h.retireTwo()
	for prefix, issuer := range map[session.ShardID]session.ShardID{h.two: h.two, h.topology.HomeLayout(h.one).Prefix: h.one} {
		page := admin.LedgerPage{Records: []admin.Charge{{Usage: session.Usage{Session: session.NewID(prefix, 1)}}}}
		for _, home := range h.topology.Homes {
			if id := Records(h.topology, home, page)[0].ChargingSessionIdentifier; !strings.HasPrefix(id, h.topology.LedgerName(issuer)+"_s") {
				t.Errorf("at %v a session of %v is %s", home, issuer, id)
			}
		}
	}
}

// Bug 971.
func TestRecordsWaitForAConsumerAtAHomeThatItHasYetToReach(t *testing.T) {
	h := newHomes(t)
	h.bill(h.one, 5)
	view{h, "default", h.two, 0}.delivers(5, t.TempDir(), Consumer{})
	h.bill(h.one, 1)
	h.bill(h.two, 3)
	if waiting, err := Waiting(t.Context(), &view{homes: h}); waiting["default"] != 4 {
		t.Errorf("%v wait: %v", waiting, err)
	}
}

// Bug 972.
func TestOnlyItsOwnSubscribersRecordsAreUnexportedForAPartner(t *testing.T) {
	imsi := session.IMSI([]byte("001010000000001"))
	for mnc, want := range map[string]int{"01": 3, "02": 0} {
		h := newHomes(t)
		h.topology.Partners = []federation.Partner{{Name: "acme", MCC: "001", MNC: mnc}}
		view{h, admin.PartnerPrefix + "acme", 0, 0}.delivers(0, t.TempDir(), Consumer{})
		h.bill(h.one, 3)
		view{h, "default", 0, 0}.delivers(3, t.TempDir(), Consumer{})
		got := 0
		must(t, PeekUnexported(t.Context(), &view{homes: h}, h.one, imsi, func(page admin.LedgerPage) error {
			got += len(page.Records)
			return nil
		}))
		if got != want {
			t.Errorf("with a partner of network %s, %d records are unexported", mnc, got)
		}
	}
}
