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

const (
	// clockSpread is how far two hosts' readings of the scenario's clock may differ.
	clockSpread = 100 * time.Millisecond
	// strandedAfter tells a phone that was left unserved from one that the end caught in mid-handover.
	strandedAfter = time.Second
)

// holding is one session's hold on its address.
type holding struct {
	Address session.Address `json:"a"`
	Session session.ID      `json:"s"`
	From    mono.Time       `json:"f"`
	Until   mono.Time       `json:"u"`
	host    int
}

// judgeSessions counts attaches and outages, and judges identity_and_address within the phone.
func (l *life) judgeSessions() {
	l.countAttaches()
	l.judgeIdentity()
	l.measureOutages()
}

func (l *life) countAttaches() {
	began, had, asked, lost := forever, false, false, false
	var refusal session.Cause
	for _, e := range l.events {
		switch e.Kind {
		case history.Attach:
			began, asked = min(began, e.At), true
		case history.Detach:
			began, asked = forever, true
		case history.Ended:
			if !asked {
				began, lost = min(began, e.At), true
			}
		case history.Refused:
			l.out.Refusals[e.Cause.String()]++
			refusal = e.Cause
		case history.Attached:
			if had && (lost || !asked) {
				l.out.Reattached++
			}
			attach := period{min(began, e.At), e.At}
			l.out.AttachTimes.Add(attach.length())
			l.out.Attaching = append(l.out.Attaching, attach)
			began, had, asked, lost = forever, true, false, false
			refusal = session.CauseNone
		}
	}
	if began != forever {
		l.out.Unattached++
		if l.world.settled.Sub(began) > strandedAfter && refusal != session.CauseBarred {
			l.out.Unanswered++
		}
	}
}

func (l *life) judgeIdentity() {
	promise := &l.out.Promises.IdentityAndAddress
	var known []identity
	var held *holding
	drop := func(at mono.Time) {
		if held != nil {
			held.Until, held = min(held.Until, at), nil
		}
	}
	for _, e := range l.events {
		switch e.Kind {
		case history.Arrived:
			promise.Checked++
			if held != nil && held.Session == e.Session && held.Address == e.Address {
				break
			}
			l.fail(promise, e.At, "%s served it as session %d on %v, which it did not hold", l.world.name(e.Node.Core()), e.Session, e.Address)
			fallthrough
		case history.Attached:
			drop(e.At)
			known = append(known, identity{e.Session, e.Address})
			l.out.Holdings = append(l.out.Holdings, holding{Address: e.Address, Session: e.Session, From: e.At, Until: l.world.finish})
			held = &l.out.Holdings[len(l.out.Holdings)-1]
		case history.Ended:
			drop(e.At)
		case history.SwitchOff:
			drop(e.At.Add(session.AddressLifetime))
		case history.BadPacket:
			promise.Checked++
			l.fail(promise, e.At, "a bad packet was delivered: %v", e.Damage)
		}
	}
	for _, id := range l.account.identities {
		promise.Checked++
		if !slices.Contains(known, id) {
			l.fail(promise, l.world.finish, "it was billed as session %d on %v, which it never held", id.session, id.address)
		}
	}
}

// measureOutages finds when the phone had no core that covered and answered it.
func (l *life) measureOutages() {
	var served, waits []period
	for _, t := range l.tenures {
		served = l.covers[t.core].clip(served, t.period)
	}
	for e := range l.each(history.Waited) {
		waits = append(waits, period{e.Since, e.At})
	}
	outages := unite(unite(served).not(), waits).and(l.entitled).within(period{dawn, l.world.finish})
	l.out.LongestOutage = max(l.out.LongestOutage, outages.longest().length())
	for _, outage := range outages {
		step := l.out.step(outage.From)
		step.WorstOutageMs = max(step.WorstOutageMs, milliseconds(outage.length()))
	}

	// The end is looked at twice: before the lab heals its faults, and after. A crowd may finish a moment early.
	for _, end := range []mono.Time{l.world.end, l.world.settled.Add(-clockSpread)} {
		if p, ok := outages.at(end - 1); ok && p.length() > strandedAfter && l.hadChoice(period{end.Add(-strandedAfter), end}) {
			l.figures().Handovers.Stranded++
			l.out.noteStranded(Stranding{l.IMSI.String(), seconds(p.From)})
			return
		}
	}
}

// hadChoice reports whether a core in reach of the phone's home covered it throughout p.
func (l *life) hadChoice(p period) bool {
	for core, covered := range l.covers {
		if covered.spans(p) && l.reach(core).sure.spans(p) {
			return true
		}
	}
	return false
}

// judgeAddresses requires that no two sessions held one address at once, and
// returns how many addresses were.
func judgeAddresses(holdings []holding, promise *Promise) (duplicated uint64) {
	slices.SortFunc(holdings, func(a, b holding) int {
		return cmp.Or(cmp.Compare(a.Address, b.Address), cmp.Compare(a.From, b.From))
	})
	var open []holding // earlier holdings of the same address that may still overlap
	var last session.Address
	for _, h := range holdings {
		promise.Checked++
		open = slices.DeleteFunc(open, func(o holding) bool { return o.Address != h.Address || o.Until <= h.From })
		if i := slices.IndexFunc(open, h.clashes); i >= 0 {
			promise.fail(func() string {
				return fmt.Sprintf("%v at %.3f s: sessions %d and %d both held it", h.Address, seconds(h.From), open[i].Session, h.Session)
			})
			if duplicated == 0 || last != h.Address {
				duplicated, last = duplicated+1, h.Address
			}
		}
		open = append(open, h)
	}
	return duplicated
}

// clashes reports whether an earlier holding surely lasted into this one.
func (h holding) clashes(earlier holding) bool {
	return h.host == earlier.host || earlier.Until.Sub(h.From) > clockSpread && h.Until.Sub(earlier.From) > clockSpread
}
