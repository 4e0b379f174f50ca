// Package judge holds a record to Baton's promises. It knows the product from its documents alone.
package judge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// Rule names one check, as promise/aspect.
type Rule string

// The rules. docs/audit.md states each.
const (
	OneCorePerEpoch Rule = "single_owner/one_core_per_epoch"
	OldOwnerStops   Rule = "single_owner/old_owner_stops"
	HomeAgrees      Rule = "single_owner/home_agrees"
	PhoneFences     Rule = "stale_rejected/at_the_phone"
	ReceiverFences  Rule = "stale_rejected/at_the_last_receiver"
	SameSession     Rule = "identity_and_address/kept"
	OneHolder       Rule = "identity_and_address/one_holder"
	RightPacket     Rule = "identity_and_address/packets"
	NoLeak          Rule = "identity_and_address/no_leak"
	SessionSurvives Rule = "atomic_handover/session_survives"
	NotStranded     Rule = "atomic_handover/not_stranded"
	RecordsOnce     Rule = "usage_exactly_once/records"
	NotOverbilled   Rule = "usage_exactly_once/bytes_at_most_delivered"
	NotUnderbilled  Rule = "usage_exactly_once/bytes_at_least_delivered"
	LedgerStands    Rule = "usage_exactly_once/ledger"
	CutOffRefuses   Rule = "cut_off/refuses"
	CutOffServes    Rule = "cut_off/serves"
	CutOffStops     Rule = "cut_off/stops"
	VersionsRise    Rule = "profile_order/versions_rise"
	BitesInTime     Rule = "revocation/within_5s"
	ProfileObeyed   Rule = "revocation/profile_obeyed"
	ChangesLast     Rule = "operator/changes_last"
	BarStands       Rule = "operator/bar_stands"
	BalanceAddsUp   Rule = "prepaid/balance_adds_up"
	CreditBinds     Rule = "prepaid/overspend"
	CreditLasts     Rule = "prepaid/whole_balance"
	ArrivesOnce     Rule = "packets/arrive_once"
	CallsSurvive    Rule = "calls/no_300ms_silence"
	AttachesEnd     Rule = "service/attaches_end"
	AllAnswer       Rule = "service/roll_call"
)

// Rules lists every rule.
var Rules = []Rule{
	OneCorePerEpoch, OldOwnerStops, HomeAgrees, PhoneFences, ReceiverFences, SameSession, OneHolder, RightPacket, NoLeak,
	SessionSurvives, NotStranded, RecordsOnce, NotOverbilled, NotUnderbilled, LedgerStands, CutOffRefuses, CutOffServes,
	CutOffStops, VersionsRise, BitesInTime, ProfileObeyed, ChangesLast, BarStands, BalanceAddsUp, CreditBinds, CreditLasts, ArrivesOnce,
	CallsSurvive, AttachesEnd, AllAnswer,
}

const examples = 8

// Tally is how one rule fared.
type Tally struct {
	Cases, Broken int
	Examples      []string
}

// Verdict is how every rule fared, and some figures that no promise bounds.
type Verdict struct {
	Tallies map[Rule]*Tally
	Figures map[string]int64
}

// Broken lists the rules that some case broke.
func (v *Verdict) Broken() []Rule {
	return slices.DeleteFunc(slices.Clone(Rules), func(r Rule) bool { return v.Tallies[r].Broken == 0 })
}

func (v *Verdict) String() string {
	var lines []string
	for _, r := range Rules {
		t := v.Tallies[r]
		line := fmt.Sprintf("%-46s %9d judged %6d broken", r, t.Cases, t.Broken)
		if t.Cases == 0 {
			line += "  (not put to the test)"
		}
		lines = append(append(lines, line), t.Examples...)
	}
	for _, name := range slices.Sorted(maps.Keys(v.Figures)) {
		lines = append(lines, fmt.Sprintf("%-46s %9d", name, v.Figures[name]))
	}
	return strings.Join(lines, "\n") + "\n"
}

// life is one phone's description and events, in the order in which they ended.
type life struct {
	*record.Event
	events   []*record.Event
	attaches []*record.Event // those that succeeded
}

func (l *life) of(kinds ...record.Kind) []*record.Event {
	return slices.DeleteFunc(slices.Clone(l.events), func(e *record.Event) bool { return !slices.Contains(kinds, e.Kind) })
}

type court struct {
	record.Header
	Verdict
	faults        []Fault
	gatewayDeaths []*record.Event // the recorder plays the gateways, and so notes these itself
	lives         map[int]*life
	covers        map[session.Cell][]*record.Event
	homes         map[session.CoreID]bool
	rollCall      time.Duration
}

// hold judges one case. The words describe it if it is broken.
func (c *court) hold(r Rule, kept bool, e *record.Event, format string, args ...any) {
	t := c.Tallies[r]
	if t.Cases++; kept {
		return
	}
	// Examples thin out, so that they come from all over the record.
	if t.Broken++; len(t.Examples) < examples && (t.Broken < 4 || t.Broken&(t.Broken-1) == 0) {
		t.Examples = append(t.Examples, fmt.Sprintf("    phone %d at %.3f s: ", e.Phone, e.At.Seconds())+fmt.Sprintf(format, args...))
	}
}

func (c *court) most(figure string, n int64) { c.Figures[figure] = max(c.Figures[figure], n) }

// Judge applies every rule. It refuses a record that was cut short.
func Judge(h record.Header, events []*record.Event, faults []Fault) (*Verdict, error) {
	c := &court{Header: h, faults: slices.Clone(faults), lives: map[int]*life{}, covers: map[session.Cell][]*record.Event{}}
	c.homes = map[session.CoreID]bool{}
	c.Verdict = Verdict{map[Rule]*Tally{}, map[string]int64{}}
	for _, r := range Rules {
		c.Tallies[r] = &Tally{}
	}
	slices.SortStableFunc(events, func(a, b *record.Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range events {
		if e.Kind == record.Phone {
			c.lives[e.Phone], c.homes[e.Core] = &life{Event: e}, true
		}
	}
	books := ledgers{}
	for _, e := range events {
		switch l := c.lives[e.Phone]; {
		case l == nil || c.lives[l.Partner] == nil:
			return nil, fmt.Errorf("an event names phone %d, which the record does not describe", e.Phone)
		case e.Kind == record.Cover:
			c.covers[e.Cell] = append(c.covers[e.Cell], e)
		case e.Kind == record.RollCall:
			c.rollCall = e.At
		case e.Kind == record.Gateway:
			if e.Text == record.Kill {
				c.gatewayDeaths = append(c.gatewayDeaths, e)
			}
		case e.Kind == record.Lag:
			c.most("the recorder's own longest stall, ms", (e.At - e.Since).Milliseconds())
		case e.Kind == record.Rebarred:
			c.hold(BarStands, e.Barred, e, "the bar of %s, answered at %.3f s, was undone by the unbar before it", e.Text, e.Since.Seconds())
		case e.Kind == record.Pool:
			c.hold(NoLeak, e.Units == 0, e, "home %v holds %d addresses for nobody", e.Home, e.Units)
		case e.Home == 0 || c.ledger(books, e):
			l.events = append(l.events, e)
			if e.Kind == record.Attached {
				l.attaches = append(l.attaches, e)
			}
		}
	}
	if c.rollCall == 0 || c.Tallies[NoLeak].Cases == 0 {
		return nil, errors.New("the run did not reach its end")
	}
	c.addresses(events)
	for _, i := range slices.Sorted(maps.Keys(c.lives)) {
		for _, check := range []func(*life){
			c.owners, c.phoneFence, c.receiverFence, c.sessions, c.records, c.bytes, c.cutOff, c.versions, c.revocations,
			c.lastWord, c.credit, c.calls, c.losses, c.attaches,
		} {
			check(c.lives[i])
		}
	}
	return &c.Verdict, nil
}
