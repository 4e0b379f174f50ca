package shard

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// setClocks puts every node's clock at a time, and lets two seconds pass.
func (w *world) setClocks(to string) {
	w.t.Helper()
	at, err := time.Parse(time.RFC3339, to)
	succeed(w.t, err)
	for _, m := range w.nodes {
		m.startClock(at.Sub(time.UnixMilli(w.trueUnixMs())))
	}
	w.run(2 * time.Second)
}

// Each step first gives the plan a new size, so a balance shows in which step it was last renewed.
func TestAnAllowanceIsRenewedOnceInEachMonthWhateverClocksAndLeadersDo(t *testing.T) {
	t.Parallel()
	const subscribers, lasting = 10_000, 7 // more than one chore renews
	w := newDatedWorld(t)
	w.setClocks("2027-02-10T12:00:00Z")
	var put admin.PutSubscribers
	for i := range subscribers {
		put.Subscribers = append(put.Subscribers, admin.Subscriber{IMSI: numbered(i), Prepaid: true, BalanceBytes: lasting})
	}
	w.ask(w.nodes[0], firstHome, put)
	var want int64
	for i, step := range []struct {
		at     string
		renews bool
	}{
		{"2027-02-10T12:01:00Z", true},  // the plan's first month
		{"2027-02-28T04:59:00Z", false}, // it is the 27th in New York
		{"2027-02-28T04:59:58Z", true},  // February has no 31st. The leader is lost at midnight.
		{"2027-02-28T04:59:58Z", false}, // midnight again
		{"2020-06-30T12:00:00Z", false},
		{"2028-06-30T12:00:00Z", true}, // nothing can tell that from a year in which the federation was off
		{"2027-03-01T12:00:00Z", false},
		{"2027-03-31T04:00:00Z", true},
		{"2028-06-30T12:00:00Z", true},
	} {
		tariff := session.Tariff{AllowanceBytes: uint64(i+1) * 1000, RenewsOn: 31, Zone: "America/New_York"}
		w.ask(w.nodes[0], firstHome, admin.DefinePlan{Plan: admin.Plan{Name: admin.DefaultPlan, Tariff: tariff}, Sets: admin.SetsAll})
		w.setClocks(step.at)
		w.depose(w.leader(firstHome))
		w.heal()
		w.run(2 * time.Second)
		succeed(t, replicated{w.nodes[i%3].Shard}.Restore(w.nodes[i%3].Snapshot()))
		if step.renews {
			want = int64(tariff.AllowanceBytes) + lasting
		}
		for _, m := range w.nodes {
			page := m.machine.home.Provisioning.Scan(&admin.ScanSubscribers{Limit: subscribers}, 0, admin.KeySealer{})
			for row := range subscribers {
				if got := page.Subscribers[row].BalanceBytes; got != want {
					t.Fatalf("after %s, %v has subscriber %d at %d, want %d", step.at, m.id, row, got, want)
				}
			}
		}
	}
}

func TestAClosedPlanTakesNobodyAndIsDeletedOnlyIfItStayedClosed(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneOnGround)
	keeper, other := w.nodes[0], w.nodes[1]
	define := func(name string, sets admin.TariffParts, closedAt uint64) any {
		defer w.run(time.Second)
		return w.ask(keeper, firstHome, admin.DefinePlan{Plan: admin.Plan{Name: name, Tariff: session.Tariff{ClosedAt: closedAt}}, Sets: sets})
	}
	join := func(plan string) admin.Outcome {
		return w.ask(other, other.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, Plan: plan}}}).([]admin.Result)[0].Outcome
	}
	define("gold", 0, 0)
	first := define("gold", admin.Closes, 0).(admin.PlanDefined).Revision
	if got := join("gold"); got != admin.NoPlan {
		t.Errorf("joining a closed plan gave %v", got)
	}
	define("gold", 0, 0)
	second := define("gold", admin.Closes, 0).(admin.PlanDefined).Revision
	if _, refused := define("gold", admin.Deletes, first).(admin.Refusal); !refused {
		t.Error("it was deleted, though somebody may have joined while it was open")
	}
	define("gold", admin.Deletes, second)
	succeed(t, replicated{other.Shard}.Restore(other.Snapshot()))
	define("silver", 0, 0)
	if join("gold") != admin.NoPlan || join("silver") != admin.Created || len(other.machine.home.Plans.List()) != 2 || other.machine.home.Provisioning.Info() != keeper.machine.home.Provisioning.Info() {
		t.Errorf("the homes have %v and %v", keeper.machine.home.Plans.List(), other.machine.home.Plans.List())
	}
}

// Bug 770. As above, a balance shows in which step it was last renewed.
func TestNoChangeOfDayOrZoneEndsAMonthEarly(t *testing.T) {
	t.Parallel()
	w := newDatedWorld(t)
	w.ask(w.nodes[0], firstHome, admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: imsi, Prepaid: true}}})
	var want int64
	for i, step := range []struct {
		at     string
		day    uint8
		zone   string
		renews bool
	}{
		{"2027-02-08T12:00:00Z", 15, "", true}, // the plan's first month
		{"2027-02-08T12:01:00Z", 1, "", false},
		{"2027-02-09T12:00:00Z", 2, "", false},
		{"2027-02-15T00:00:00Z", 2, "", true}, // as was promised
		{"2027-03-01T20:00:00Z", 2, "", false},
		{"2027-03-01T20:01:00Z", 2, "Asia/Tokyo", false}, // where it is the 2nd
		{"2027-03-02T00:00:00Z", 2, "Asia/Tokyo", true},
		{"2027-04-01T15:00:00Z", 2, "Asia/Tokyo", true},
		{"2027-04-08T12:00:00Z", 20, "", false},
		{"2027-05-19T12:00:00Z", 20, "", false},
		{"2027-05-20T00:00:00Z", 20, "", true},
		{"2027-05-21T00:00:00Z", 28, "", false},
		{"2027-06-24T00:00:00Z", 22, "", false}, // bug 866
		{"2027-06-28T00:00:00Z", 22, "", true},
		{"2027-07-01T00:00:00Z", 22, "Pacific/Honolulu", false},
		{"2027-07-22T05:00:00Z", 22, "Asia/Tokyo", false},
		{"2027-07-22T10:00:00Z", 22, "Asia/Tokyo", true},
	} {
		w.setClocks(step.at)
		tariff := session.Tariff{AllowanceBytes: uint64(i+1) * 1000, RenewsOn: step.day, Zone: step.zone}
		w.ask(w.nodes[0], firstHome, admin.DefinePlan{Plan: admin.Plan{Name: admin.DefaultPlan, Tariff: tariff}, Sets: admin.SetsAll})
		leader := w.leader(firstHome)
		w.depose(leader)
		w.heal()
		w.run(2 * time.Second)
		succeed(t, replicated{leader.Shard}.Restore(leader.Snapshot()))
		if step.renews { // the clocks were set before this step's size was
			want = int64(max(i, 1)) * 1000
		}
		if got := leader.machine.home.Provisioning.Get(&admin.GetSubscribers{IMSIs: []session.IMSI{imsi}})[0].BalanceBytes; got != want {
			t.Fatalf("at %s the balance is %d, want %d", step.at, got, want)
		}
	}
}
