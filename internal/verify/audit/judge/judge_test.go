package judge

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
)

const (
	s  = time.Second
	ms = time.Millisecond
)

var (
	home   = session.CoreID(1).Shard(0)
	first  = session.CoreID(2).Shard(0).Node(0)
	second = session.CoreID(3).Shard(0).Node(0)
	header = record.Header{Start: time.Unix(1000, 0), Lease: 10 * s, Grounds: []session.CoreID{1}, Cores: map[string]session.CoreID{"a": 2, "far": 4}}
)

// story is a record whose events have names, so that a test can spoil one.
type story map[string]*record.Event

// sound tells of a caller who is handed over, of a prepaid phone that is barred,
// and of one that sits out a cut. It gives every rule a case.
func sound() story {
	return story{
		"caller":    {Kind: record.Phone, Call: true},
		"cover":     {Kind: record.Cover, Core: 2},
		"attach":    {Kind: record.Attach, At: 1 * ms},
		"attached":  {Kind: record.Attached, At: 1 * s, Node: first, Epoch: 1, Version: 2, Session: 7, Address: 70},
		"air":       {Kind: record.Air, Since: 1 * s, At: 2 * s, Node: first, Epoch: 1, Version: 2, Session: 7, Bytes: 50},
		"up 1":      {Kind: record.Uplink, Since: 1 * s, At: 2 * s, Epoch: 1, Voice: true, Bytes: 100},
		"down 1":    {Kind: record.Downlink, Since: 1 * s, At: 2 * s, Node: first, Epoch: 1, Version: 2, Voice: true, Bytes: 100},
		"move":      {Kind: record.Cover, At: 1500 * ms, Core: 3},
		"left":      {Kind: record.Left, At: 2001 * ms, Node: first, Epoch: 1, Version: 2, Core: 3, Next: 2},
		"arrived":   {Kind: record.Arrived, At: 2010 * ms, Node: second, Epoch: 2, Version: 2, Session: 7, Address: 70},
		"up 2":      {Kind: record.Uplink, Since: 2020 * ms, At: 60 * s, Epoch: 2, Voice: true, Bytes: 100},
		"down 2":    {Kind: record.Downlink, Since: 2020 * ms, At: 60 * s, Node: second, Epoch: 2, Version: 2, Voice: true, Bytes: 100},
		"roll call": {Kind: record.RollCall, At: 60 * s},
		"full up":   {Kind: record.Uplink, Since: 61 * s, At: 61 * s, Epoch: 2, Bytes: 1300},
		"full down": {Kind: record.Downlink, Since: 61 * s, At: 61 * s, Node: second, Epoch: 2, Version: 2, Bytes: 1300},
		"bytes":     {Kind: record.Bill, At: 70 * s, Home: home, Node: second, Epoch: 2, Session: 7, Address: 70, Up: 1500, Down: 1500},
		"sent":      {Kind: record.Sent, At: 80 * s, Up: 1500, Down: 1500},
		"view":      {Kind: record.View, At: 81 * s, Version: 2, Address: 70, Epoch: 2, Core: 3},

		"payer":          {Kind: record.Phone, Phone: 1, Partner: 1, Bytes: 5000},
		"payer attached": {Kind: record.Attached, Phone: 1, At: 2 * s, Node: second, Epoch: 1, Version: 1, Session: 8, Address: 80},
		"bar":            {Kind: record.Change, Phone: 1, Since: 3 * s, At: 3 * s, Version: 2, Barred: true, NoVoice: true, NoData: true},
		"payer down":     {Kind: record.Downlink, Phone: 1, Since: 2 * s, At: 4 * s, Node: second, Epoch: 1, Version: 1, Bytes: 4000},
		"payer bytes":    {Kind: record.Bill, Phone: 1, At: 71 * s, Home: home, Position: 1, Node: second, Epoch: 1, Session: 8, Address: 80, Down: 4000},
		"payer view":     {Kind: record.View, Phone: 1, At: 81 * s, Version: 2, Barred: true, Balance: 1000},

		"sitter":          {Kind: record.Phone, Phone: 2, Partner: 2, Cell: 1},
		"sitter cover":    {Kind: record.Cover, Cell: 1, Core: 2},
		"sitter attach":   {Kind: record.Attach, Phone: 2, At: 1 * ms},
		"sitter attached": {Kind: record.Attached, Phone: 2, At: 3 * s, Node: first, Epoch: 1, Version: 1, Session: 9, Address: 90},
		"submit":          {Kind: record.Submit, Phone: 2, At: 24 * s, Record: 5, Units: 3},
		"saved":           {Kind: record.Saved, Phone: 2, At: 24010 * ms, Node: first, Epoch: 1, Version: 1, Record: 5},
		"refused":         {Kind: record.Refused, Phone: 2, At: 25 * s, Node: first, Cause: session.CausePoolExhausted},
		"record":          {Kind: record.Bill, Phone: 2, At: 72 * s, Home: home, Position: 2, Node: first, Epoch: 1, Session: 9, Address: 90, Record: 5, Units: 3},
		"sitter view":     {Kind: record.View, Phone: 2, At: 81 * s, Version: 1},

		"commit": {Kind: record.Commit, At: 73 * s, Home: home, Position: 2},
		"cursor": {Kind: record.Cursor, At: 74 * s, Home: home, Position: 2},
		"pool":   {Kind: record.Pool, At: 82 * s, Home: home},
	}
}

// again repeats an event at another time, and returns the copy.
func (st story) again(name string, at time.Duration) *record.Event {
	e := *st[name]
	e.At, st[name+" again"] = at, &e
	if e.Since != 0 {
		e.Since = at
	}
	return &e
}

func (st story) judge(t *testing.T, moreFaults string) *Verdict {
	t.Helper()
	faults, err := ParseFaults(header, "cut a 1020 1045\n"+moreFaults)
	if err != nil {
		t.Fatal(err)
	}
	var events []*record.Event
	for _, e := range st {
		events = append(events, e)
	}
	v, err := Judge(header, events, faults)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestASoundRecordPassesEveryRule(t *testing.T) {
	v := sound().judge(t, "")
	for _, r := range Rules {
		if tally := v.Tallies[r]; tally.Cases == 0 || tally.Broken > 0 {
			t.Errorf("%s: %+v", r, tally)
		}
	}
}

var spoilers = []struct {
	rule  Rule
	name  string
	spoil func(story)
}{
	{OneCorePerEpoch, "on the air", func(st story) { st.again("air", 3*s).Node = second }},
	{OneCorePerEpoch, "on a bill", func(st story) { st["bytes"].Node = first }},
	{OldOwnerStops, "after a ticket", func(st story) { st.again("air", 6*s) }},
	{OldOwnerStops, "after a resumption", func(st story) { st["left"].Next, st["arrived"].Resumed = 0, true; st.again("air", 2500*ms) }},
	{HomeAgrees, "other owner", func(st story) { st["view"].Core = 2 }},
	{PhoneFences, "after the ticket", func(st story) { st.again("down 1", 2005*ms) }},
	{AnchorFences, "late uplink", func(st story) { st.again("up 1", 2400*ms) }},
	{SameSession, "new address", func(st story) { st["arrived"].Address++ }},
	{SameSession, "billed address", func(st story) { st["bytes"].Address++ }},
	{OneHolder, "shared", func(st story) { st["payer attached"].Address = 70 }},
	{RightPacket, "damaged", func(st story) { st["x"] = &record.Event{Kind: record.Damaged, At: 5 * s} }},
	{NoLeak, "leak", func(st story) { st["pool"].Units = 1 }},
	{SessionSurvives, "ended", func(st story) { st["x"] = &record.Event{Kind: record.Ended, At: 5 * s} }},
	{SessionSurvives, "went back", func(st story) { st["arrived"].Epoch = 1 }},
	{NotStranded, "slow", func(st story) { st["arrived"].At = 8 * s }},
	{NotStranded, "never", func(st story) { delete(st, "arrived") }},
	{RecordsOnce, "lost", func(st story) { delete(st, "record") }},
	{RecordsOnce, "twice", func(st story) { st.again("record", 75*s).Position++ }},
	{RecordsOnce, "changed", func(st story) { st["record"].Units++ }},
	{NotOverbilled, "one byte", func(st story) { st["bytes"].Up++ }},
	{NotUnderbilled, "a packet", func(st story) { st["bytes"].Down -= 1300 }},
	{LedgerStands, "gap", func(st story) { st["record"].Position++ }},
	{LedgerStands, "rewritten", func(st story) { st.again("bytes", 75*s).Up++ }},
	{LedgerStands, "cursor fell", func(st story) { st["cursor"].Position-- }},
	{CutOffRefuses, "attach", func(st story) { st["sitter attached"].At = 23500 * ms }},
	{CutOffServes, "slow save", func(st story) { st["saved"].At = 27 * s }},
	{CutOffStops, "past the lease", func(st story) { st.again("saved", 32*s) }},
	{VersionsRise, "at one node", func(st story) { st.again("air", 2005*ms).Version-- }},
	{VersionsRise, "at the next owner", func(st story) { st["arrived"].Version-- }},
	{BitesInTime, "late", func(st story) { st["payer down"].At = 8100 * ms }},
	{ProfileObeyed, "barred version", func(st story) { st["payer down"].Version = 2 }},
	{ChangesLast, "bar lost", func(st story) { st["payer view"].Barred = false }},
	{ChangesLast, "version fell", func(st story) { st.again("bar", 9*s).Version-- }},
	{ChangesLast, "undeleted", func(st story) { st["bar"].Text = record.Delete }},
	{BalanceAddsUp, "top-up twice", func(st story) { st["payer view"].Balance++ }},
	{CreditBinds, "no failover", func(st story) { st["payer down"].Bytes = 7000 }},
	{CallsSurvive, "in the handover", func(st story) { st["down 2"].Since = 2330 * ms }},
	{CallsSurvive, "to the end", func(st story) { st["up 2"].At = 59 * s }},
	{AttachesEnd, "slow", func(st story) { st["sitter attached"].At = 11 * s }},
	{AllAnswer, "no full-size packet", func(st story) { delete(st, "full down") }},
}

func TestEveryRuleCanFail(t *testing.T) {
	tested := map[Rule]bool{}
	for _, x := range spoilers {
		st := sound()
		x.spoil(st)
		if tested[x.rule] = true; !slices.Contains(st.judge(t, "").Broken(), x.rule) {
			t.Errorf("%s misses %q", x.rule, x.name)
		}
	}
	if len(tested) != len(Rules) {
		t.Errorf("%d of %d rules were made to fail", len(tested), len(Rules))
	}
}

func TestOnlyTheLossOfACoreExcusesSilence(t *testing.T) {
	for fault, excused := range map[string]bool{"down a 1002 1003": true, "crash a 1002 1003": false, "hurt a 1002 1003": false, "down a 1010 1011": false} {
		st := sound()
		st["down 2"].Since = 3 * s
		if broken := slices.Contains(st.judge(t, fault).Broken(), CallsSurvive); broken == excused {
			t.Errorf("%s: broken is %v", fault, broken)
		}
	}
}

func TestOnlyACopyOnAFaultyPathMayGoUnbilled(t *testing.T) {
	for _, x := range []struct {
		name, fault    string
		at             time.Duration
		voice, excused bool
	}{
		{"voice in a handover", "hurt a 1002 1003", 2100 * ms, true, true},
		{"data from the far end", "hurt a 1002 1003", 2100 * ms, false, false},
		{"voice after the handover", "hurt a 1002 1003", 2300 * ms, true, false},
		{"a fault of another plane", "hurt far 1002 1003", 2100 * ms, true, false},
		{"a later fault", "hurt a 1004 1005", 2100 * ms, true, false},
		{"data before a crash", "crash a 1004 1005", 2100 * ms, false, true},
	} {
		st := sound()
		st["down 1"].At, st["down 2"].Since = 1500*ms, 3*s
		e := st.again("down 2", x.at)
		e.Voice, e.Bytes = x.voice, 50
		if broken := slices.Contains(st.judge(t, x.fault).Broken(), NotUnderbilled); broken == x.excused {
			t.Errorf("%s: broken is %v", x.name, broken)
		}
	}
}

func TestBadInputIsRefused(t *testing.T) {
	for _, line := range []string{"cut b 1 2", "melt a 1 2", "cut a 2 1", "cut a 1"} {
		if _, err := ParseFaults(header, line); err == nil {
			t.Errorf("%q was accepted", line)
		}
	}
	if _, err := Judge(header, []*record.Event{sound()["caller"]}, nil); err == nil {
		t.Error("a record with no end was judged")
	}
}
