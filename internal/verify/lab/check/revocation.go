package check

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

// revocationLimit is how soon after its commit a change must take effect.
const revocationLimit = 5 * time.Second

// judgeRevocation judges revocation, and measures revocation_ms and overspending.
func (l *life) judgeRevocation() {
	if l.Prepaid {
		l.judgeSpending(&history.Action{Kind: history.Credit, Bytes: l.BalanceBytes})
	}
	for i := range l.account.actions {
		a := &l.account.actions[i]
		if a.Answered == forever || l.Silent || len(l.owners) == 0 {
			continue
		}
		promise := &l.out.Promises.Revocation
		failed, mild := l.judgeDelay(a)
		counted := *promise
		l.judgeUse(a)
		if failed { // an action is one case, however many ways it fails
			if mild && promise.Violations == counted.Violations {
				counted.Late++
			}
			*promise = counted
		}
	}
}

// judgeUse judges what was carried under an action.
func (l *life) judgeUse(a *history.Action) {
	switch failed := l.judgeService(a); {
	case a.Kind != history.Credit:
	case failed:
		l.overspend(a)
	default:
		l.judgeSpending(a)
	}
}

// forbids reports whether an action's profile rules out any of the packets of a Down or Up.
func forbids(a *history.Action, e *history.Event) bool {
	switch a.Kind {
	case history.Replan:
		return !a.Voice && e.VoiceBytes > 0 || !a.Data && e.DataBytes > 0
	case history.Credit:
		return a.Bytes == 0
	default:
		return true
	}
}

// effect returns when the phone had been told of an action and was last served without it. With byEnd, only the end of its session tells it.
func (l *life) effect(a *history.Action, byEnd bool) mono.Time {
	told, last := l.world.finish, dawn
	for _, answer := range l.answers {
		switch {
		case answer.version < a.Version:
			last = max(last, answer.last)
		case !byEnd:
			told = min(told, answer.first)
		}
	}
	for _, e := range l.events {
		switch {
		case e.Kind == history.Up && e.Version < a.Version && forbids(a, e):
			last = max(last, e.At)
		case (e.Kind == history.Ended || e.Kind == history.Detach) && e.At > a.Requested:
			told = min(told, e.At) // there is no session left to tell
		}
	}
	return max(told, last)
}

// judgeDelay reports whether an action took effect too late. The home
// committed it before it answered, so the time is counted from the answer.
//
// A bar must also deregister a standard UE. Only that may wait for the end of an emergency, whose call it would drop.
func (l *life) judgeDelay(a *history.Action) (failed, mild bool) {
	promise := &l.out.Promises.Revocation
	enforced, effect := l.effect(a, false), l.effect(a, a.Kind == history.Revoke && l.standard())
	reachable := l.owned(period{a.Requested, effect}, func(r *reach) periods { return r.sure })
	spared := l.emergencies().within(period{enforced, effect})
	promise.Checked++
	overdue := reachable.within(period{a.Answered, effect}).and(spared.not()).longest()
	if len(spared) > 0 {
		effect = enforced
	}
	failed = overdue.length() > revocationLimit
	if failed {
		l.fail(promise, overdue.Until, "the %v of %.3f s had not taken effect after %v with its owner in reach", a.Kind, seconds(a.Requested), overdue.length())
	}
	if failed || reachable.spans(period{a.Requested, effect}) {
		l.out.Revocation.Add(effect.Sub(a.Requested))
	}
	return failed, l.isOnlyLate(overdue)
}

// under lists the packets that were surely carried under an action, before the next of its kind.
// An uplink packet names the version that the phone knew; the core's may be newer.
func (l *life) under(a *history.Action) (spans []*history.Event) {
	next := history.Action{Version: ^session.Version(0), Requested: forever}
	for _, b := range slices.Backward(l.account.actions) {
		if b.Kind != a.Kind || a.Kind == history.Revoke {
			continue
		}
		if b.Version > a.Version {
			next.Version, next.Requested = b.Version, min(next.Requested, b.Requested)
		} else if b.Answered == forever && b.Requested > a.Requested {
			return nil // it may have been replaced, under a version that nobody learned
		}
	}
	for _, e := range l.events {
		carried := e.Kind == history.Down || e.Kind == history.Up && e.At < next.Requested
		if carried && e.Version >= a.Version && e.Version < next.Version {
			spans = append(spans, e)
		}
	}
	return spans
}

// judgeService reports whether a core carried packets that it knew an action to forbid.
func (l *life) judgeService(a *history.Action) (failed bool) {
	for _, e := range l.under(a) {
		if forbids(a, e) {
			l.fail(&l.out.Promises.Revocation, e.At, "%d bytes were carried under profile version %d, against the %v of %.3f s",
				e.VoiceBytes+e.DataBytes, e.Version, a.Kind, seconds(a.Requested))
			return true
		}
	}
	return false
}

// overspend counts the bytes delivered beyond a balance. It returns all that were delivered under it, and when.
func (l *life) overspend(credit *history.Action) (spent uint64, when period) {
	when = period{forever, dawn}
	for _, e := range l.under(credit) {
		spent += e.VoiceBytes + e.DataBytes
		when = period{min(when.From, e.Since), max(when.Until, e.At)}
	}
	l.out.OverspentBytes += beyond(spent, credit.Bytes)
	return spent, when
}

// judgeSpending requires that service stops when a balance is spent.
func (l *life) judgeSpending(credit *history.Action) {
	promise := &l.out.Promises.Revocation
	spent, when := l.overspend(credit)
	if credit.Version == 0 && spent > 0 && spent >= credit.Bytes {
		promise.Checked++ // the provisioned balance is a case only if it ran out
	}
	if spent <= credit.Bytes {
		return
	}
	grace := time.Duration(l.nodeDeaths(when)+l.world.gatewayDeaths(when)) * overspentPerDeath
	unbilled := beyond(l.delivered(history.Up), l.account.up) + beyond(l.delivered(history.Down), l.account.down) // only those can be spent again
	if allowed := min(l.traffic(true, grace)+l.traffic(false, grace), unbilled); spent-credit.Bytes > allowed {
		l.fail(promise, when.Until, "%d bytes were delivered under a balance of %d; its faults allow %d more", spent, credit.Bytes, allowed)
	}
}
