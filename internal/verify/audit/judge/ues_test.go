package judge

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

// soundUEs is the sound story, with standard UEs for its caller and its prepaid phone.
func soundUEs() story {
	st := sound()
	st["caller"].Standard, st["payer"].Standard = true, true
	delete(st, "left")
	st["arrived"] = &record.Event{Kind: record.Moved, At: 2010 * ms, Core: 3}
	return st
}

func (st story) endSession() { st["ended"] = &record.Event{Kind: record.Ended, At: 65 * s} }

func (st story) endAssociation() {
	st["ended"] = &record.Event{Kind: record.AssociationLost, At: 5 * s, Core: 3}
}

var ueSpoilers = []spoiler{
	{EdgesConform, "a wrong key", func(st story) { st["x"] = &record.Event{Kind: record.Irregular, At: 5 * s} }},
	{AssociationLasts, "it ended", story.endAssociation},
	{OneCorePerEpoch, "two bills", func(st story) { e := st.again("bytes", 72400*ms); e.Position, e.Node = 6, first }},
	{HomeAgrees, "another owner than its gNB's", func(st story) { st["view"].Core = 2 }},
	{HomeAgrees, "another address", func(st story) { st["view"].Address++ }},
	{ReceiverFences, "a nanosecond late", func(st story) { st.again("up 1", 2020*ms+1) }},
	{SameSession, "billed address", func(st story) { st["bytes"].Address++ }},
	{RightPacket, "damaged", func(st story) { st["x"] = &record.Event{Kind: record.Damaged, At: 5 * s} }},
	{SessionSurvives, "ended", story.endSession},
	{SessionSurvives, "a prepaid one was deregistered", func(st story) {
		delete(st, "bar")
		st["x"] = &record.Event{Kind: record.Ended, Phone: 1, At: 65 * s}
	}},
	{NotStranded, "never paged", func(st story) {
		st["x"] = &record.Event{Kind: record.Lost, Since: 50 * s, At: 50 * s, Text: string(record.Downlink)}
		st.again("x", 55100*ms)
	}},
	{NotOverbilled, "one byte", func(st story) { st["bytes"].Down++ }},
	{NotUnderbilled, "one byte", func(st story) { st["bytes"].Up-- }},
	{NotUnderbilled, "what its gNB took", func(st story) {
		st["x"] = &record.Event{Kind: record.Untaken, At: 5 * s, Bytes: 1, Text: string(record.Downlink)}
	}},
	{BitesInTime, "late", func(st story) { st["payer down"].At = 8100 * ms }},
	{BalanceAddsUp, "top-up twice", func(st story) { st["payer view"].Balance++ }},
	{CreditBinds, "one byte", func(st story) { st["payer down"].Bytes = 5001 }},
	{CreditLasts, "locked up", func(st story) { st["payer view"].Balance = 2600 }},
	{ArrivesOnce, "doubled", func(st story) { st["x"] = &record.Event{Kind: record.Doubled, At: 5 * s} }},
	{CallsSurvive, "in the handover", func(st story) { st["down 2"].Since = 2330 * ms }},
	{AttachesEnd, "slow", func(st story) { st["payer attached"].At = 12 * s }},
	{AllAnswer, "no full-size packet", func(st story) { delete(st, "full down") }},
}

func TestWhatAnEdgesFaultAllows(t *testing.T) {
	silence := func(st story) { st["down 2"].Since = 4 * s }
	underbill := func(bytes int64) func(story) { return func(st story) { st["bytes"].Down -= bytes } }
	underbillFrames := func(bytes int64) func(story) { // of 2 bytes each
		return func(st story) {
			st["down 1"].Units, st["down 2"].Units, st["bytes"].Down = 50, 50, st["bytes"].Down-bytes
		}
	}
	lose := func(times ...time.Duration) func(story) {
		return func(st story) {
			for _, at := range times {
				st[at.String()] = &record.Event{Kind: record.Lost, Since: at, At: at, Text: string(record.Uplink)}
			}
		}
	}
	for name, c := range map[string]struct {
		st     story
		spoil  func(story)
		faults string
		rule   Rule
		broken bool
	}{
		"the packet that finds it empty":  {soundUEs(), lose(10*s, 40*s), "edge_lost b 1010 1011\n", NotStranded.ForUEs(), false},
		"none 5 s after that":             {soundUEs(), lose(10*s, 40*s, 45100*ms), "edge_lost b 1010 1011\n", NotStranded.ForUEs(), true},
		"one packet, and one in a fault":  {soundUEs(), lose(10*s, 40*s), "edge_down b 1039 1041\n", NotStranded.ForUEs(), false},
		"not two before the fault":        {soundUEs(), lose(10*s, 15100*ms, 40*s), "edge_down b 1039 1041\n", NotStranded.ForUEs(), true},
		"nor one on each side of it":      {soundUEs(), lose(10*s, 40*s, 50*s), "edge_down b 1039 1041\n", NotStranded.ForUEs(), true},
		"an association, with its memory": {soundUEs(), story.endAssociation, "edge_lost b 1003 1004\n", AssociationLasts, false},
		"no association, for a kill":      {soundUEs(), story.endAssociation, "edge_down b 1003 1004\n", AssociationLasts, true},
		"a UE's silence":                  {soundUEs(), silence, "edge_down b 1002 1003\n", CallsSurvive.ForUEs(), false},
		"not a phone's":                   {sound(), silence, "edge_down b 1002 1003\n", CallsSurvive, true},
		"not at another edge":             {soundUEs(), silence, "edge_down far 1002 1003\n", CallsSurvive.ForUEs(), true},
		"a session, with its memory":      {soundUEs(), story.endSession, "edge_lost b 1062 1063\n", SessionSurvives.ForUEs(), false},
		"no session, for a kill":          {soundUEs(), story.endSession, "edge_down b 1061 1065\n", SessionSurvives.ForUEs(), true},
		"no session that has gone on":     {soundUEs(), story.endSession, "edge_lost b 1050 1051\n", SessionSurvives.ForUEs(), true},
		"its last bytes, with its memory": {soundUEs(), underbill(50), "edge_lost a 1002 1003\n", NotUnderbilled.ForUEs(), false},
		"no earlier bytes":                {soundUEs(), underbill(70), "edge_lost a 1002 1003\n", NotUnderbilled.ForUEs(), true},
		"a frame, for a takeover":         {soundUEs(), underbillFrames(2), "takeover a 1001.5 1003\n", NotUnderbilled.ForUEs(), false},
		"no more":                         {soundUEs(), underbillFrames(3), "takeover a 1001.5 1003\n", NotUnderbilled.ForUEs(), true},
		"nor one for each side of it":     {soundUEs(), underbillFrames(3), "takeover a 1002 1003\n", NotUnderbilled.ForUEs(), true},
		"no byte, for a mirror's fault":   {soundUEs(), underbill(1), "hurt a 1002 1003\n", NotUnderbilled.ForUEs(), true},
		"no silence, for a takeover":      {soundUEs(), silence, "takeover b 1002 1003\n", CallsSurvive.ForUEs(), true},
	} {
		if c.spoil(c.st); slices.Contains(c.st.judge(t, c.faults).Broken(), c.rule) != c.broken {
			t.Errorf("%s: broken should be %v", name, c.broken)
		}
	}
}

func TestASessionMayEndWithItsEdgeOnlyIfNoRescueWasDue(t *testing.T) {
	for name, c := range map[string]struct {
		announced session.CoreID
		at        time.Duration
		broken    bool
	}{
		"announced in time": {2, 50 * s, true},
		"announced late":    {2, 60 * s, false},
		"for another core":  {4, 50 * s, false},
		"unannounced":       {0, 50 * s, false},
	} {
		st := soundUEs()
		st["back"] = &record.Event{Kind: record.Cover, At: 62 * s, Core: 2, Announced: c.announced, Since: c.at + ms}
		if st.endSession(); slices.Contains(st.judge(t, "cut b 1061 1066\n").Broken(), SessionSurvives.ForUEs()) != c.broken {
			t.Errorf("%s: broken should be %v", name, c.broken)
		}
	}
}

func TestAPrepaidUEsSessionMayEndOnlyWhenItsBalanceIsSpent(t *testing.T) {
	for balance, broken := range map[int64]bool{5000: false, 6600: true} {
		st := soundUEs()
		delete(st, "bar")
		st["payer"].Bytes, st["x"] = balance, &record.Event{Kind: record.Ended, Phone: 1, At: 65 * s, Registered: true}
		if slices.Contains(st.judge(t, "").Broken(), SessionSurvives.ForUEs()) != broken {
			t.Errorf("with %d bytes, of which 4000 are spent, broken should be %v", balance, broken)
		}
	}
}

func TestABarredUEsAddressIsItsOwnUntilItIsTold(t *testing.T) {
	st := soundUEs()
	st.again("far attached", 5*s).Address = st["payer attached"].Address
	if v := st.judge(t, ""); !slices.Contains(v.Broken(), OneHolder) {
		t.Error(v)
	}
}

func TestALostMemoryExcusesOnlyTheCreditThatWasOpen(t *testing.T) {
	const lost = "edge_lost b 1004 1005\n"
	for _, x := range []struct {
		balance int64
		faults  string
		broken  bool
	}{{10_000, lost, false}, {100_000, lost, true}, {100_000, lost + "cut b 1004 1006\n", false}} {
		st := soundUEs()
		delete(st, "bar")
		st["payer"].Bytes = x.balance
		st.again("payer attached", 30*s)
		st["x"] = &record.Event{Kind: record.Ended, Phone: 1, At: 65 * s, Registered: true}
		if broken := slices.Contains(st.judge(t, x.faults).Broken(), SessionSurvives.ForUEs()); broken != x.broken {
			t.Errorf("%+v: broken is %v", x, broken)
		}
	}
}
