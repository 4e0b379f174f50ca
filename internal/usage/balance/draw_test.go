package balance

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/model/session"
)

// Bug 2054. Three bundles are sold, and each is used up under its own version. The first lasts longest, and all have expired when the counts come.
func TestCountsThatAreOvertakenAcrossTwoSalesLeaveNoDebt(t *testing.T) {
	const bytes = 1000
	for _, order := range [][]session.Version{{1, 2, 3}, {3, 2, 1}} {
		var p Parts
		for i, expires := range []int64{3, 1, 2} {
			p.AddBundle(Bundle{Grant: Grant{Bytes: bytes, From: Moment{Version: session.Version(1 + i)}}, ExpiresUnix: expires})
		}
		for v := session.Version(4); v <= 6; v++ {
			p.ExpireBundle(Moment{Version: v})
		}
		for _, v := range order {
			p.Charge(bytes, Moment{Version: v})
		}
		if p.Sum() != 0 {
			t.Errorf("in the order %v, they leave %d", order, p.Sum())
		}
	}
}

// expireBy ends the bundles whose time has come, each under that version.
func (p *Parts) expireBy(unix int64, now Moment) {
	for len(p.Bundles) > 0 && p.Bundles[0].ExpiresUnix <= unix {
		p.ExpireBundle(now)
	}
}

// left describes all that any later count could find.
func (p *Parts) left() string {
	var ended []Grant
	for _, r := range p.Ended {
		if r.Bytes > 0 {
			ended = append(ended, r.Grant)
		}
	}
	return fmt.Sprint(p.Lasting, p.Month, p.LastMonth, p.Bundles, ended)
}

// Months begin, and bundles are sold and expire. One copy of the parts is charged at once, and says what the phone may spend.
// The other gets each count at any later time.
func TestTheOrderOfCountsChangesNoPart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		lasting := rapid.Int64Range(0, 30).Draw(t, "lasting")
		prompt, late := Parts{Lasting: lasting}, Parts{Lasting: lasting}
		now, unix, sold := Moment{Version: 1}, int64(0), int64(0)
		var waiting []usage
		both := func(change func(p *Parts)) {
			now.Version++
			change(&prompt)
			change(&late)
		}
		for range rapid.IntRange(10, 60).Draw(t, "steps") {
			switch step := rapid.SampledFrom([]string{"use", "use", "use", "sale", "sale", "time", "month", "count"}).Draw(t, "step"); {
			case step == "use":
				u := usage{uint64(min(rapid.Int64Range(1, 15).Draw(t, "bytes"), prompt.Sum())), now}
				prompt.Charge(u.bytes, u.carried)
				waiting = append(waiting, u)
			case step == "sale":
				sold++ // so that no two are joined
				bytes, expires := rapid.Uint64Range(1, 20).Draw(t, "bytes"), unix+100*rapid.Int64Range(0, 3).Draw(t, "life")+sold
				both(func(p *Parts) { p.AddBundle(Bundle{Grant{bytes, now}, expires}) })
			case step == "time":
				unix += 100
				both(func(p *Parts) { p.expireBy(unix, now) })
			case step == "month":
				bytes := rapid.Uint64Range(0, 20).Draw(t, "bytes")
				both(func(p *Parts) { p.BeginMonth(bytes, now) })
			case len(waiting) > 0:
				waiting = rapid.Permutation(waiting).Draw(t, "order")
				late.Charge(waiting[0].bytes, waiting[0].carried)
				waiting = waiting[1:]
			}
		}
		for _, u := range rapid.Permutation(waiting).Draw(t, "order") {
			after, ended := late.EndedFor(u.carried.Version)
			trial := late.Clone()
			trial.Charge(u.bytes, u.carried)
			if promised := min(u.bytes-min(u.bytes, after), ended); trial.Sum() < late.Sum()-int64(u.bytes-promised) {
				t.Fatalf("ended parts were to pay %d of %+v, and %s has become %s", promised, u, late.left(), trial.left())
			}
			late.Charge(u.bytes, u.carried)
		}
		if late.left() != prompt.left() {
			t.Fatalf("late counts leave %s, and prompt ones %s", late.left(), prompt.left())
		}
	})
}

func TestASubscriberWithNoBundleKeepsNoPayment(t *testing.T) {
	p := Parts{Lasting: 100}
	p.BeginMonth(50, Moment{Version: 1})
	if p.Charge(70, Moment{Version: 2}); p.Sum() != 80 || len(p.Paid) > 0 {
		t.Errorf("it has %+v", p)
	}
}

func TestOnlyTheLatestPaymentsAreKeptAndNoneForLong(t *testing.T) {
	var p Parts
	p.AddBundle(Bundle{Grant{1000, Moment{Version: 1}}, 1})
	for v := range session.Version(2 * MaxPayments) {
		p.Charge(1, Moment{Version: 1 + v})
	}
	if len(p.Paid) != MaxPayments || p.Paid[0].For != 2*MaxPayments || p.Paid[MaxPayments-1].For != MaxPayments+1 {
		t.Errorf("it keeps %v", p.Paid)
	}
	if p.Charge(1, Moment{KeptMs + 1, 2*MaxPayments + 1}); len(p.Paid) != 1 {
		t.Errorf("after 14 days it keeps %v", p.Paid)
	}
}
