package judge

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// Rule names one check, as promise/aspect.
type Rule string

// The rules. doc.go states each.
const (
	OneCorePerEpoch   Rule = "single_owner/one_core_per_epoch"
	OldOwnerStops     Rule = "single_owner/old_owner_stops"
	HomeAgrees        Rule = "single_owner/home_agrees"
	PhoneFences       Rule = "stale_rejected/at_the_phone"
	ReceiverFences    Rule = "stale_rejected/at_the_last_receiver"
	SameSession       Rule = "identity_and_address/kept"
	OneHolder         Rule = "identity_and_address/one_holder"
	RightPacket       Rule = "identity_and_address/packets"
	NoLeak            Rule = "identity_and_address/no_leak"
	SessionSurvives   Rule = "atomic_handover/session_survives"
	NotStranded       Rule = "atomic_handover/not_stranded"
	RecordsOnce       Rule = "usage_exactly_once/records"
	NotOverbilled     Rule = "usage_exactly_once/bytes_at_most_delivered"
	NotUnderbilled    Rule = "usage_exactly_once/bytes_at_least_delivered"
	LedgerStands      Rule = "usage_exactly_once/ledger"
	CutOffRefuses     Rule = "cut_off/refuses"
	CutOffServes      Rule = "cut_off/serves"
	CutOffCarries     Rule = "cut_off/carries_on_board"
	CutOffStops       Rule = "cut_off/stops"
	VersionsRise      Rule = "profile_order/versions_rise"
	BitesInTime       Rule = "revocation/within_5s"
	ProfileObeyed     Rule = "revocation/profile_obeyed"
	ChangesLast       Rule = "operator/changes_last"
	BarStands         Rule = "operator/bar_stands"
	AsWritten         Rule = "operator/as_written"
	RepeatsOnce       Rule = "operator/repeats_once"
	PlansAgree        Rule = "operator/plans_agree"
	RestoresWhole     Rule = "restore/whole"
	RestoresOnce      Rule = "restore/once"
	PhonesReturn      Rule = "restore/phones_return"
	NothingReissued   Rule = "restore/nothing_reissued"
	BalanceAddsUp     Rule = "prepaid/balance_adds_up"
	CreditBinds       Rule = "prepaid/overspend"
	CreditLasts       Rule = "prepaid/whole_balance"
	ArrivesOnce       Rule = "packets/arrive_once"
	CallsSurvive      Rule = "calls/no_300ms_silence"
	AttachesEnd       Rule = "service/attaches_end"
	AllAnswer         Rule = "service/roll_call"
	TextsArrive       Rule = "texts/none_lost"
	TextsDelivered    Rule = "texts/delivered"
	TextsOnce         Rule = "texts/once"
	TextsInOrder      Rule = "texts/in_order"
	TextsIntact       Rule = "texts/intact"
	TextsBilled       Rule = "texts/billed_once"
	ReportsTrue       Rule = "texts/reports"
	EdgesConform      Rule = "standard_ue/conforms"
	AssociationLasts  Rule = "standard_ue/association_lasts"
	ApplyEnds         Rule = "reshape/apply_ends"
	ReshapeKeepsCalls Rule = "reshape/no_call_dropped"
	OneHomeEach       Rule = "reshape/one_home_each"
	RetiredIsEmpty    Rule = "reshape/retired_is_empty"
	UpgradeEnds       Rule = "upgrade/ends"
	UpgradeKeepsCalls Rule = "upgrade/no_call_dropped"
)

// Rules lists every rule.
var Rules = slices.Concat([]Rule{
	OneCorePerEpoch, OldOwnerStops, HomeAgrees, PhoneFences, ReceiverFences, SameSession, OneHolder, RightPacket, NoLeak,
	SessionSurvives, NotStranded, RecordsOnce, NotOverbilled, NotUnderbilled, LedgerStands, CutOffRefuses, CutOffServes,
	CutOffCarries, CutOffStops, VersionsRise, BitesInTime, ProfileObeyed, ChangesLast, BarStands, AsWritten, RepeatsOnce, PlansAgree,
	RestoresWhole, RestoresOnce, PhonesReturn, NothingReissued, BalanceAddsUp, CreditBinds, CreditLasts, ArrivesOnce,
	CallsSurvive, AttachesEnd, AllAnswer, TextsArrive, TextsDelivered, TextsOnce, TextsInOrder, TextsIntact, TextsBilled, ReportsTrue,
	ApplyEnds, ReshapeKeepsCalls, OneHomeEach, RetiredIsEmpty, UpgradeEnds, UpgradeKeepsCalls, EdgesConform, AssociationLasts,
}, forUEs(sharedWithUEs))

// No want of processor time excuses a rule but these.
var (
	// prompt lists the rules that demand service in time, which a machine that is full may be unable to give.
	prompt = withUEs(NotStranded, CutOffServes, CutOffCarries, PhonesReturn, CallsSurvive, AttachesEnd, ReshapeKeepsCalls, UpgradeKeepsCalls)
	// final lists those about the roll call, in which a phone has four tries. Only a want of time during that excuses them.
	final = append(withUEs(HomeAgrees, CreditLasts, AllAnswer), TextsDelivered)
	// timed lists those that rest on when the recorder saw something.
	timed = append(withUEs(OldOwnerStops, CutOffRefuses, CutOffStops, BitesInTime), prompt...)
)

const (
	examples = 8
	never    = time.Duration(math.MaxInt64)
	// The recorder has starved if it stalled for a third of the silence that drops a call, or for all of that within a second.
	// If its processors were full for crowdedLimit in all, what was on time still counts, but what was late may be the machine's fault.
	stallLimit   = silenceLimit / 3
	crowdedLimit = 3 * time.Second
	// rollCallLasts is how long phones trade full-size packets at the end, one each second.
	rollCallLasts = 4 * time.Second
)

// Tally is how one rule fared.
type Tally struct {
	Cases, Broken int
	Examples      []string
}

// Verdict is how every rule fared, and some figures that no promise bounds.
type Verdict struct {
	Tallies map[Rule]*Tally
	Figures map[string]int64
	// Unjudged lists the rules that have neither held nor been broken, because the run was short of processor time.
	Unjudged []Rule
}

// Broken lists the rules that some case broke.
func (v *Verdict) Broken() []Rule {
	return slices.DeleteFunc(slices.Clone(Rules), func(r Rule) bool { return v.Tallies[r].Broken == 0 || slices.Contains(v.Unjudged, r) })
}

func (v *Verdict) String() string {
	var lines []string
	for _, r := range Rules {
		t := v.Tallies[r]
		line := fmt.Sprintf("%-46s %9d judged %6d broken", r, t.Cases, t.Broken)
		if t.Cases == 0 {
			line += "  (not put to the test)"
		} else if slices.Contains(v.Unjudged, r) {
			line = fmt.Sprintf("%-46s could not judge (%d of %d looked wrong)", r, t.Broken, t.Cases)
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
	homes    []*record.Event // the first, and each move
	restarts []*record.Event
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
	issued        map[session.ID]bool // before any restore
	rollCall      time.Duration
	backups       []span
	restored      span // the backup that was
	restoredAt    time.Duration
	ofUE          bool // the phone that is being judged is a standard UE
}

// hold judges one case. The words describe it if it is broken.
func (c *court) hold(r Rule, kept bool, e *record.Event, format string, args ...any) {
	if c.ofUE {
		r = r.ForUEs()
	}
	t := c.Tallies[r]
	if t.Cases++; kept {
		return
	}
	// Examples thin out, so that they come from all over the record.
	if t.Broken++; len(t.Examples) < examples && (t.Broken < 4 || t.Broken&(t.Broken-1) == 0) {
		t.Examples = append(t.Examples, fmt.Sprintf("    %s at %.3f s: ", subject(e), e.At.Seconds())+fmt.Sprintf(format, args...))
	}
}

func subject(e *record.Event) string {
	switch {
	case e.Account != 0:
		return fmt.Sprint("account ", e.Account)
	case slices.Contains([]record.Kind{record.Plan, record.Restore, record.Census, record.Retired, record.Irregular, record.AssociationLost, command}, e.Kind):
		return "the " + string(e.Kind)
	case e.Phone == record.Application:
		return "the application"
	}
	return fmt.Sprint("phone ", e.Phone)
}

func (c *court) most(figure string, n int64) { c.Figures[figure] = max(c.Figures[figure], n) }

func (c *court) add(l *life, e *record.Event) {
	switch l.events = append(l.events, e); e.Kind {
	case record.Attached:
		l.attaches, c.issued[e.Session] = append(l.attaches, e), true
	case record.Restart:
		l.restarts = append(l.restarts, e)
	}
}

// phone applies the rules that are about one phone. Those about epochs and versions need a native one, since a UE is told neither.
func (c *court) phone(l *life) {
	own := []func(*life){c.phoneFence, c.sessions, c.records, c.cutOff, c.versions, c.onBoard, c.returns}
	if c.ofUE = l.Standard; c.ofUE {
		own = []func(*life){c.ueSessions, c.ueReachable}
	}
	for _, check := range append(own, c.owners, c.receiverFence, c.packets, c.bytes, c.revocations, c.lastWord, c.credit, c.calls, c.losses, c.attaches) {
		check(l)
	}
	c.ofUE = false
}

// Judge applies every rule. It refuses a record that was cut short.
func Judge(h record.Header, events []*record.Event, faults []Fault) (*Verdict, error) {
	c := &court{Header: h, faults: slices.Clone(faults), lives: map[int]*life{}, covers: map[session.Cell][]*record.Event{}}
	c.homes, c.issued = map[session.CoreID]bool{}, map[session.ID]bool{}
	c.Verdict = Verdict{Tallies: map[Rule]*Tally{}, Figures: map[string]int64{}}
	for _, r := range Rules {
		c.Tallies[r] = &Tally{}
	}
	slices.SortStableFunc(events, func(a, b *record.Event) int { return cmp.Compare(a.At, b.At) })
	for _, e := range events {
		if e.Kind == record.Phone {
			c.lives[e.Phone], c.homes[e.Core] = &life{Event: e}, true
		}
	}
	books, accounts := ledgers{}, map[int][]*record.Event{}
	var stall, crowded time.Duration
	var stalls, full []span
	var post []*record.Event
	for _, e := range events {
		switch l := c.lives[e.Phone]; {
		case slices.Contains(textKinds, e.Kind):
			post = append(post, e)
		case l == nil || c.lives[l.Partner] == nil:
			return nil, fmt.Errorf("an event names phone %d, which the record does not describe", e.Phone)
		case e.Kind == record.Cover:
			c.covers[e.Cell] = append(c.covers[e.Cell], e)
		case e.Kind == record.RollCall:
			c.rollCall = e.At
		case e.Kind == record.Gateway:
			if e.Abrupt {
				c.Figures["gateway nodes that did not stop in time"]++
			}
			if e.Text == record.Kill {
				c.gatewayDeaths = append(c.gatewayDeaths, lastWork(e, events))
			}
		case e.Kind == record.Lag:
			stall, stalls = max(stall, e.At-e.Since), append(stalls, span{e.Since, e.At})
		case e.Kind == record.Crowded:
			crowded, full = crowded+e.At-e.Since, append(full, span{e.Since, e.At})
		case e.Account != 0:
			accounts[e.Account] = append(accounts[e.Account], e)
		case e.Kind == record.Plan:
			c.hold(PlansAgree, e.Balance == e.Bytes && (e.Bytes == e.Up || e.Bytes == e.Down), e, "the homes give plan %s rates from %d to %d", e.Plan, e.Balance, e.Bytes)
		case e.Kind == record.Backup:
			c.backups = append(c.backups, span{e.Since, e.At})
		case e.Kind == record.Restore:
			c.restore(e)
		case e.Kind == record.Rebarred:
			c.hold(BarStands, e.Barred, e, "the bar of %s, answered at %.3f s, was undone by the unbar before it", e.Text, e.Since.Seconds())
		case e.Kind == record.Pool:
			c.hold(NoLeak, e.Units == 0, e, "home %v holds %d addresses for nobody", e.Home, e.Units)
		case e.Kind == record.Census:
			c.hold(OneHomeEach, e.Up == e.Down, e, "%d subscribers are listed, and the homes hold %d", e.Up, e.Down)
		case e.Kind == record.Retired:
			c.hold(RetiredIsEmpty, e.Units == 0, e, "%s still has %d subscribers and sessions", e.Text, e.Units)
		case e.Kind == record.Irregular:
			c.hold(EdgesConform, false, e, "%s", e.Text)
		case e.Kind == record.AssociationLost:
			c.associationLost(e)
		case e.Home != 0 && !c.ledger(books, e):
		case e.Kind == record.Bill && e.Text != "":
			post = append(post, e)
		default:
			c.add(l, e)
		}
	}
	if c.rollCall == 0 || c.Tallies[NoLeak].Cases == 0 {
		return nil, errors.New("the run did not reach its end")
	}
	c.Figures["the recorder's own longest stall, ms"], c.Figures["its processors were full for, ms"] = stall.Milliseconds(), crowded.Milliseconds()
	c.addresses(events)
	for _, n := range slices.Sorted(maps.Keys(accounts)) {
		c.account(accounts[n])
	}
	for _, l := range c.lives {
		l.followMoves()
		c.Figures["moves of phones' subscribers between homes"] += int64(len(l.homes) - 1)
	}
	for _, i := range slices.Sorted(maps.Keys(c.lives)) {
		c.phone(c.lives[i])
	}
	c.texts(post)
	c.commands()
	if stall > stallLimit || mostInASecond(stalls) > silenceLimit {
		c.Unjudged = timed
	} else if crowded > crowdedLimit {
		c.Unjudged = c.lookBroken(prompt)
	}
	if longest(span{c.rollCall, c.rollCall + rollCallLasts}, append(full, stalls...)) <= time.Second {
		c.Unjudged = slices.Concat(c.Unjudged, c.lookBroken(final))
	}
	return &c.Verdict, nil
}

// lookBroken returns those of the rules that some case has broken.
func (c *court) lookBroken(rules []Rule) []Rule {
	return slices.DeleteFunc(slices.Clone(rules), func(r Rule) bool { return c.Tallies[r].Broken == 0 })
}
