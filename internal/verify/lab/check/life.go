package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// life is one phone's record, arranged for judging. Each judge method adds its findings to out.
type life struct {
	*history.Phone
	world   *world
	lag     time.Duration // the worst of the phone's crowd
	account *account
	partner *life
	events  []*history.Event // in order of time
	out     *Summary

	answers   []answer // in order of first
	tenures   []tenure
	transfers []transfer
	owners    []ownership
	covers    map[session.CoreID]periods
	live      periods // attached, and not switched off
	entitled  periods // live, and with a right to service
}

// answer is one authentic message from a core, or a run of packets under one stamp.
type answer struct {
	first, last mono.Time
	core        session.CoreID
	epoch       session.Epoch
	version     session.Version
}

// tenure is a time in which the phone used one core.
type tenure struct {
	period
	core  session.CoreID
	began *history.Event // Attached or Arrived
}

// ownership is a time in which, for all that the phone knew, one core owned its session.
type ownership struct {
	period
	core session.CoreID
}

// transfer is a time between two tenures of what should be one session.
type transfer struct {
	period                  // until service was back by any means, or the record ended
	from     *history.Event // what began the tenure that was left
	ticket   *history.Event // the last Left that named a new epoch, by a ticket or an offer
	released *history.Event // the Left that gave a ticket, if any did
	arrived  *history.Event
	lost     bool // the session ended unasked
	forced   bool // a move made it necessary
}

func (t *transfer) source() session.CoreID { return t.from.Node.Core() }

// completed reports service from a new core on the same address.
func (t *transfer) completed() bool {
	return t.arrived != nil && t.arrived.Node.Core() != t.source() && t.arrived.Address == t.from.Address
}

// isHandover tells a change of core, finished or not, from a break in service.
func (t *transfer) isHandover() bool {
	return t.ticket != nil || t.forced || t.arrived != nil && t.arrived.Node.Core() != t.source()
}

func (l *life) figures() *figures { return &l.out.Groups[l.Group] }

func (l *life) reach(core session.CoreID) *reach {
	r := l.world.reach(core, l.Home)
	if l.standard() {
		return r.standard
	}
	return r
}

// transit is how much later than a core acted the phone may have seen it.
func (l *life) transit(core session.CoreID) time.Duration { return l.world.cores[core].radio + l.lag }

// fail counts a violation that the phone saw at some time.
func (l *life) fail(p *Promise, at mono.Time, format string, args ...any) {
	p.fail(func() string {
		return fmt.Sprintf("%v at %.3f s: %s", l.IMSI, seconds(at), fmt.Sprintf(format, args...))
	})
}

// each lists the phone's events of one kind.
func (l *life) each(kind history.Kind) func(func(*history.Event) bool) {
	return func(yield func(*history.Event) bool) {
		for _, e := range l.events {
			if e.Kind == kind && !yield(e) {
				return
			}
		}
	}
}

// arrange derives everything that the judges share.
func (l *life) arrange() {
	slices.SortStableFunc(l.events, func(a, b *history.Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range l.events {
		switch e.Kind {
		case history.Attached, history.Arrived, history.Told, history.Saved:
			l.answers = append(l.answers, answer{e.At, e.At, e.Node.Core(), e.Epoch, e.Version})
		case history.Down:
			l.answers = append(l.answers, answer{e.Since, e.At, e.Node.Core(), e.Epoch, e.Version})
		}
	}
	slices.SortStableFunc(l.answers, func(a, b answer) int { return cmp.Compare(a.first, b.first) })
	l.findCovers()
	l.findTenures()
	l.findOwners()
	l.findEntitlement()
}

func (l *life) findCovers() {
	l.covers = map[session.CoreID]periods{}
	var last []session.CoreID
	for e := range l.each(history.Cover) {
		for _, c := range last {
			if !slices.Contains(e.Cores, c) {
				l.covers[c][len(l.covers[c])-1].Until = e.At
			}
		}
		for _, c := range e.Cores {
			if !slices.Contains(last, c) {
				l.covers[c] = append(l.covers[c], period{e.At, forever})
			}
		}
		last = e.Cores
	}
	for c, list := range l.covers {
		l.covers[c] = unite(list)
	}
}

func (l *life) findTenures() {
	var held *tenure
	var moving *transfer
	var asked bool // the lab told the phone to give its session up
	leave := func(at mono.Time) {
		if held != nil {
			held.Until, held = at, nil
		}
	}
	settle := func(at mono.Time) {
		if moving != nil {
			moving.Until, moving = at, nil
		}
	}
	for _, e := range l.events {
		switch e.Kind {
		case history.Attached, history.Arrived:
			if moving != nil && e.Kind == history.Arrived {
				moving.arrived = e
			} else if moving != nil {
				moving.lost = moving.lost || !asked
			}
			leave(e.At)
			settle(e.At)
			l.tenures = append(l.tenures, tenure{period{e.At, l.world.finish}, e.Node.Core(), e})
			held, asked = &l.tenures[len(l.tenures)-1], false
		case history.Left:
			if held != nil {
				l.transfers = append(l.transfers, transfer{period: period{e.At, l.world.finish}, from: held.began})
				moving = &l.transfers[len(l.transfers)-1]
			}
			if moving != nil && e.Target != 0 {
				moving.ticket = e
				if !e.Renounced {
					moving.released = e
				}
			}
			leave(e.At)
		case history.Attach:
			asked = true
		case history.Ended:
			if moving != nil && !asked {
				moving.lost = true
			}
			leave(e.At)
		case history.Detach, history.SwitchOff:
			asked = true
			leave(e.At)
			settle(e.At)
		}
	}
}

func (l *life) findOwners() {
	pass := func(at mono.Time, to session.CoreID) {
		if last := len(l.owners) - 1; last >= 0 && l.owners[last].Until == forever {
			if l.owners[last].core == to {
				return
			}
			l.owners[last].Until = at
		}
		if to != 0 {
			l.owners = append(l.owners, ownership{period{at, forever}, to})
		}
	}
	for _, e := range l.events {
		switch e.Kind {
		case history.Attached, history.Arrived:
			pass(e.At, e.Node.Core())
		case history.Left:
			// A phone that has detached may still take an offer, to end its session.
			if last := len(l.owners) - 1; e.Target != 0 && last >= 0 && l.owners[last].Until == forever {
				pass(e.At, e.Target)
			}
		case history.Ended, history.Detach, history.SwitchOff:
			pass(e.At, 0)
		}
	}
}

// owned returns when, within p, the phone's owner covered it and stood as when says.
func (l *life) owned(p period, when func(*reach) periods) periods {
	var found []period
	for _, o := range l.owners {
		if o.From < p.Until && p.From < o.Until {
			covered := l.covers[o.core].within(period{max(o.From, p.From), min(o.Until, p.Until)})
			found = append(found, covered.and(when(l.reach(o.core)))...)
		}
	}
	return unite(found)
}

// findEntitlement leaves out the time before the first attach, and all that
// follows from the phone's own detach, revocation or empty balance.
func (l *life) findEntitlement() {
	var absent, excused []period
	away, broke := dawn, forever
	for _, e := range l.events {
		switch e.Kind {
		case history.Detach, history.SwitchOff:
			away = min(away, e.At)
		case history.Attached:
			absent, away = append(absent, period{away, e.At}), forever
		}
		if !statesCredit(e) {
			continue
		}
		if !e.NoCredit {
			excused, broke = append(excused, period{broke, e.At}), forever
		} else if l.couldHaveSpent(e.Version) {
			broke = min(broke, e.At)
		}
	}
	excused = append(excused, period{broke, forever})
	for _, a := range l.account.actions {
		switch {
		case a.Kind == history.Revoke:
			excused = append(excused, period{a.Requested, forever})
		case a.Kind == history.Credit && a.Bytes == 0:
			excused = append(excused, period{a.Requested, l.creditBack(&a)})
		}
	}
	l.live = unite(absent, []period{{away, forever}}).not()
	l.entitled = l.live.and(unite(excused).not())
}

func statesCredit(e *history.Event) bool {
	return e.Kind == history.Attached || e.Kind == history.Arrived || e.Kind == history.Told
}

// creditBack returns when the phone learned of credit after its balance was set to zero.
func (l *life) creditBack(emptied *history.Action) mono.Time {
	for _, e := range l.events {
		if statesCredit(e) && !e.NoCredit && e.At > emptied.Requested && e.Version > emptied.Version {
			return e.At
		}
	}
	return forever
}

// couldHaveSpent reports whether a core may be right that the balance under a profile version is used up.
func (l *life) couldHaveSpent(v session.Version) bool {
	balance, prepaid := l.BalanceBytes, l.Prepaid
	for _, a := range l.account.actions {
		if a.Kind == history.Credit && a.Version <= v {
			balance, prepaid = a.Bytes, true
		}
	}
	up, down := l.sentBytes()
	return prepaid && up+down+session.MTU >= balance
}

func (l *life) sentBytes() (up, down uint64) {
	for e := range l.each(history.Sent) {
		if e.Uplink {
			up += e.VoiceBytes + e.DataBytes
		} else {
			down += e.VoiceBytes + e.DataBytes
		}
	}
	return up, down
}

// judge runs every judge. The partner, if there is one, must have been arranged.
func (l *life) judge() {
	l.out.Phones++
	l.judgeOwners()
	l.judgeFarEnd()
	l.judgeProfileOrder()
	l.judgeSessions()
	l.judgeMoves()
	l.judgeHandovers()
	l.judgeCutOff(l.judgeVoice())
	l.judgeRevocation()
	l.judgeUsage()
	l.countLostData()
	l.countProcedures()
}

func seconds(t mono.Time) float64 { return time.Duration(t).Seconds() }

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }
