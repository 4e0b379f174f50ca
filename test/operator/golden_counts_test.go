package operator

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/usage/charging"
)

// goldenCounts holds what commit 765f78d stored, with counts that it had not billed yet. Its README says how it was made.
const goldenCounts = "testdata/golden-765f78d"

// goldenKilled holds what the nodes of commit 26866c5 left when they were killed, with counts, holds and grants in their logs.
const goldenKilled = "testdata/golden-26866c5"

// shortChanged is the subscriber who had lost all its credit on the way, and was waiting to get it back.
const shortChanged = 5

// settled is what a federation shows once its counts have become records. Where one record ends depends on timing, so they are added up.
type settled struct {
	Plans       []model.Plan
	Subscribers []model.SubscriberView
	Planes      map[string]held
	Bills       map[string]total // by subscriber
}

type total struct{ Up, Down, Units int64 }

func totals(records []charging.Record) map[string]total {
	bills := map[string]total{}
	for _, r := range records {
		was := bills[r.SubscriberIdentifier]
		bills[r.SubscriberIdentifier] = total{was.Up + r.DataVolumeUplink, was.Down + r.DataVolumeDownlink, was.Units + r.ServiceSpecificUnits}
	}
	return bills
}

// settle starts the federation, and waits for these bills.
func (s *site) settle(bills map[string]total) settled { return s.settleIn(s.t.TempDir(), bills) }

// settleIn adds to the records that have been exported to a directory.
func (s *site) settleIn(dir string, bills map[string]total) (c settled) {
	api, err := client.Open(s.dir)
	must(s.t, err)
	defer api.Close()
	c.Planes = s.planesAlone(api)
	s.ok("up")
	eventually(s.t, func() error {
		if c.Bills = totals(s.exported(dir)); !maps.Equal(c.Bills, bills) {
			return fmt.Errorf("the bills are %v, not %v", c.Bills, bills)
		}
		return nil
	})
	c.Plans, err = api.Plans(s.t.Context())
	must(s.t, err)
	c.Subscribers = s.everybody(api)
	s.addHoldings(c.Subscribers)
	return c
}

func storedBills(t *testing.T, golden string) map[string]total {
	var was settled
	must(t, json.Unmarshal([]byte(read(t, filepath.Join(golden, "contents.json"))), &was))
	return was.Bills
}

func TestStoredCountsAreBilledToTheByte(t *testing.T) {
	t.Parallel()
	s := goldenSite(t, goldenCounts)
	refund := regexp.MustCompile(fmt.Sprintf(`^contents.Subscribers\[%d\]\S*[vV]ersion `, shortChanged)) // may have come already
	for _, fault := range differences(t, goldenCounts, s.settle(storedBills(t, goldenCounts))) {
		if !refund.MatchString(fault) {
			t.Error(fault)
		}
	}
	s.remembersItsKeys()

	s.spendsItsWholeBalance(shortChanged, s.street(8))
}

func TestKilledNodesLogsAreBilledToTheByte(t *testing.T) {
	t.Parallel()
	s := goldenSite(t, goldenKilled)
	for _, fault := range differences(t, goldenKilled, s.settle(storedBills(t, goldenKilled))) {
		t.Error(fault)
	}
	s.spendsItsWholeBalance(0, s.street(4))
}

// spendsItsWholeBalance has the phones call until this one's credit has run out.
func (s *site) spendsItsWholeBalance(who int, phones *street) {
	balance := s.subscriber(s.imsi(who)).BalanceBytes
	phones.attach("plane-2")
	phones.setCalling(true)
	phones.await("the use of a whole balance", func(i int, h handset) bool { return i != who || h.up+h.down > balance-downlinkBytes })
	phones.setCalling(false)
	if h := phones.handset(who); h.up+h.down > balance {
		s.t.Errorf("a balance of %d bytes bought %d", balance, h.up+h.down)
	}
}

func TestABackupWithCountsRestores(t *testing.T) {
	t.Parallel()
	s, _ := restored(t, goldenCounts)
	var records []charging.Record
	for line := range strings.Lines(s.ok("billing", "recover", "--trust-unsigned", filepath.Join(goldenCounts, "backup"))) {
		var r charging.Record
		must(t, json.Unmarshal([]byte(line), &r))
		records = append(records, r)
	}
	if got, want := totals(records), storedBills(t, goldenCounts); !maps.Equal(got, want) {
		t.Errorf("the backup's records come to %v, not %v", got, want)
	}
	s.remembersItsKeys()
	s.street(8).attach("plane-1")
}
