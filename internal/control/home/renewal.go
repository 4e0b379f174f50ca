package home

import (
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/history/event"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/usage/balance"
)

// A plan's allowance is renewed in two steps, each of which happens once for a month however often it is tried.
//
//  1. The leader logs a Renew when the agreed time is in a month that the plan has not begun. Only it consults a time zone.
//  2. Chores walk over the subscribers, and renew each whose own month is not its plan's. Usage that comes first does so too.
//
// A plan remembers which months it has begun, and not just the greatest. So clocks that were far ahead and are set right
// cost one renewal too many, and not every renewal until that date.

// keptMonths is how many a plan remembers.
const keptMonths = 36

// Renew begins a month of a plan, unless its day or zone has changed meanwhile. With no plan, it only puts the time in the log.
type Renew struct {
	Plan     string
	RenewsOn uint8
	Zone     string
	Month    session.Month
}

// Code implements wire.Coder.
func (m *Renew) Code(c *wire.Codec) {
	c.String(&m.Plan)
	wire.Int(c, &m.RenewsOn)
	c.String(&m.Zone)
	wire.Int(c, &m.Month)
}

// renewals is the months of each plan, and the state of the walk.
type renewals struct {
	months    []months // by plan
	next, end walked
	// The walk has taken every removed allowance away at cleared. Until then no plan begins a first month, which a row that still had that month would miss.
	cleared walked
}

// months lists those that a plan has begun, in that order.
type months []session.Month

func (r *renewals) of(plan int) months {
	if plan >= len(r.months) {
		return nil
	}
	return r.months[plan]
}

// set has the walk go on for a lap.
func (r *renewals) set(plan int, begun months) {
	if plan >= len(r.months) {
		r.months = slices.Grow(r.months, plan+1-len(r.months))[:plan+1]
	}
	r.months[plan], r.end = begun, r.next+lap
}

func (ms months) present() session.Month {
	if len(ms) == 0 {
		return 0
	}
	return ms[len(ms)-1]
}

// covers reports whether a subscriber that last got the allowance of a month is due no other.
// A restored plan whose day was put off begins with the month before the one that its subscribers already have.
func (ms months) covers(m session.Month) bool {
	return m == ms.present() || len(ms) == 1 && m == ms[0]+1
}

// mayBegin is false for a month that has been begun, or is from before all that have.
func (ms months) mayBegin(m session.Month) bool {
	return len(ms) == 0 || !slices.Contains(ms, m) && m > slices.Min(ms)
}

// isAheadOf reports whether all were begun by clocks that ran ahead of a month. A change of day sets the month back by only one.
func (ms months) isAheadOf(m session.Month) bool { return len(ms) > 0 && m < slices.Min(ms)-1 }

// isNews reports whether a Renew of that month would change anything.
func (al *allowances) isNews(plan int, m session.Month) bool {
	begun := al.renewals.of(plan)
	if len(begun) == 0 && al.renewals.next < al.renewals.cleared {
		return false
	}
	return begun.mayBegin(m) || al.AtLevel(level.V5) && begun.isAheadOf(m)
}

// Renew applies the command.
func (al *allowances) Renew(m *Renew) {
	plan := al.plans.named(m.Plan)
	if plan < 0 {
		return
	}
	tariff, begun := &al.plans.list[plan].Tariff, al.renewals.of(plan)
	if tariff.AllowanceBytes == 0 || tariff.RenewsOn != m.RenewsOn || tariff.Zone != m.Zone || !al.isNews(plan, m.Month) {
		return
	}
	if begun.isAheadOf(m.Month) { // the allowance that subscribers have stands for this month, and the next is due
		al.renewals.months[plan] = slices.Insert(begun, 0, m.Month)
		return
	}
	begun = slices.DeleteFunc(begun, func(early session.Month) bool { return early > m.Month }) // it is due again in its time
	al.renewals.set(plan, append(begun[max(len(begun)+1-keptMonths, 0):], m.Month))
}

// endMonths follows the removal of a plan's allowance.
func (al *allowances) endMonths(plan int) {
	al.renewals.set(plan, nil)
	if al.AtLevel(level.V5) {
		al.renewals.cleared = al.renewals.end
	}
}

// renewSome takes the walk one quota further.
func (al *allowances) renewSome() {
	r := &al.renewals
	for left := al.quota(); left.Any() && r.next < r.end; {
		if int(r.next.row()) >= al.subscribers.rows {
			r.next += lap - r.next%lap
			continue
		}
		if al.renewIfDue(r.next.row()) {
			left.Change()
		} else {
			left.Look()
		}
		r.next++
	}
}

func (al *allowances) renewIfDue(row Row) bool {
	sub := al.subscribers.at(row)
	if al.renewals.of(int(sub.plan)).covers(sub.month) || sub.deleted {
		return false
	}
	before := al.profiles.of(sub)
	al.grantMonth(sub)
	al.profiles.reprofile(row, before)
	return true
}

// monthSizeOf returns a plan's allowance, or zero until it has begun a month.
func (al *allowances) monthSizeOf(plan int) uint64 {
	if al.renewals.of(plan).present() == 0 {
		return 0
	}
	return al.plans.list[plan].Tariff.AllowanceBytes
}

// grantMonth replaces what is left of a subscriber's allowance with all of its plan's. Its caller sees to the profile.
func (al *allowances) grantMonth(sub *subscriber) {
	endedSize := sub.monthSize
	sub.month, sub.monthSize = al.renewals.of(int(sub.plan)).present(), al.monthSizeOf(int(sub.plan))
	if sub.month != 0 {
		al.note(sub, event.Event{Kind: event.Renewed, Bytes: sub.monthSize})
	}
	if !al.AtLevel(level.V5) {
		sub.level4BeginMonth()
		return
	}
	parts := al.openForCredit(sub)
	now := balance.Moment{UnixMs: al.agreedUnixMs}
	if endedSize != 0 || sub.monthSize != 0 { // or the same parts pay before and after
		now = al.beginRating(sub)
	}
	parts.BeginMonth(sub.monthSize, now)
	sub.thisMonth.Bytes = sub.monthSize // from which a debt may take it past a threshold
	al.commit(sub, &parts)
}

func (r *renewals) code(c *wire.Codec) {
	wire.List(c, &r.months, func(begun *months, c *wire.Codec) { wire.Ints(c, (*[]session.Month)(begun)) })
	wire.Int(c, &r.next)
	wire.Int(c, &r.end)
	if c.Since(5) {
		wire.Int(c, &r.cleared)
	}
}

// calendarWatch is what a leader keeps to see months begin and bundles expire.
type calendarWatch struct {
	lookedUnixMs int64
	zones        map[string]*time.Location
}

// WatchCalendar proposes what the agreed time calls for.
func (b *Bookkeeper) WatchCalendar(unixMs int64) {
	const everyMs = 500
	s, w := b.state, &b.calendar
	if unixMs/everyMs == w.lookedUnixMs/everyMs || !s.AtLevel(level.V4) || s.Closed() {
		return
	}
	w.lookedUnixMs = unixMs
	if s.bundles.overdue(unixMs) {
		b.post.Propose(&Renew{}, true)
	}
	for plan := range s.Plans.list {
		p := &s.Plans.list[plan]
		if p.Tariff.AllowanceBytes == 0 {
			continue
		}
		month := p.Tariff.MonthAt(time.UnixMilli(unixMs), w.zone)
		if s.Allowances.isNews(plan, month) {
			b.post.Propose(&Renew{p.Name, p.Tariff.RenewsOn, p.Tariff.Zone, month}, true)
		}
	}
}

// zone returns UTC for a name that only another machine knows. A renewal is then some hours off, and not missed.
func (w *calendarWatch) zone(name string) *time.Location {
	if w.zones == nil {
		w.zones = map[string]*time.Location{}
	}
	if w.zones[name] == nil {
		zone, err := time.LoadLocation(name)
		if err != nil {
			zone = time.UTC
		}
		w.zones[name] = zone
	}
	return w.zones[name]
}
