package judge

import (
	"slices"
	"strings"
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
	cores  = map[string]session.CoreID{"home": 1, "a": 2, "b": 3, "far": 4, "anchor": 5}
	header = record.Header{Start: time.Unix(1000, 0), Lease: 10 * s, Cores: cores}
)

// story is a record whose events have names, so that a test can spoil one.
type story map[string]*record.Event

// sound tells of a caller who is handed over, of a prepaid phone that is barred,
// of one that sits out a cut, and of a call on board in that cut. An account is changed, backed up and restored.
// Texts are traded. It gives every rule a case but those of standard UEs.
func sound() story {
	return story{
		"caller":    {Kind: record.Phone, Call: true, Core: 1},
		"cover":     {Kind: record.Cover, Core: 2},
		"attach":    {Kind: record.Attach, At: 1 * ms},
		"attached":  {Kind: record.Attached, At: 1 * s, Node: first, Epoch: 1, Version: 2, Session: 7, Address: 70, Core: 5},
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
		"end":       {Kind: record.End, At: 80 * s},
		"view":      {Kind: record.View, At: 81 * s, Version: 2, Address: 70, Epoch: 2, Core: 3},

		"payer":          {Kind: record.Phone, Phone: 1, Partner: 1, Bytes: 5000},
		"payer attach":   {Kind: record.Attach, Phone: 1, At: 1500 * ms},
		"payer attached": {Kind: record.Attached, Phone: 1, At: 2 * s, Node: second, Epoch: 1, Version: 1, Session: 8, Address: 80},
		"bar":            {Kind: record.Change, Phone: 1, Since: 3 * s, At: 3 * s, Version: 2, Barred: true, NoVoice: true, NoData: true},
		"unbar":          {Kind: record.Change, Phone: 1, Since: 50 * s, At: 50 * s, Version: 3},
		"payer down":     {Kind: record.Downlink, Phone: 1, Since: 2 * s, At: 4 * s, Node: second, Epoch: 1, Version: 1, Bytes: 4000, Partner: 1},
		"payer bytes":    {Kind: record.Bill, Phone: 1, At: 71 * s, Home: home, Position: 1, Node: second, Epoch: 1, Session: 8, Address: 80, Down: 4000},
		"payer view":     {Kind: record.View, Phone: 1, At: 81 * s, Version: 3, Balance: 1000},

		"sitter":          {Kind: record.Phone, Phone: 2, Partner: 2, Cell: 1},
		"sitter cover":    {Kind: record.Cover, Cell: 1, Core: 2},
		"sitter attach":   {Kind: record.Attach, Phone: 2, At: 1 * ms},
		"sitter attached": {Kind: record.Attached, Phone: 2, At: 3 * s, Node: first, Epoch: 1, Version: 1, Session: 9, Address: 90},
		"submit":          {Kind: record.Submit, Phone: 2, At: 24 * s, Record: 5, Units: 3},
		"saved":           {Kind: record.Saved, Phone: 2, At: 24010 * ms, Node: first, Epoch: 1, Version: 1, Record: 5},
		"refused":         {Kind: record.Refused, Phone: 2, At: 25 * s, Node: first, Cause: session.CausePoolExhausted},
		"record":          {Kind: record.Bill, Phone: 2, At: 72 * s, Home: home, Position: 2, Node: first, Epoch: 1, Session: 9, Address: 90, Record: 5, Units: 3},
		"sitter view":     {Kind: record.View, Phone: 2, At: 81 * s, Version: 1},

		"near":           {Kind: record.Phone, Phone: 3, Partner: 4, Call: true, Cell: 1, Core: 1},
		"near attach":    {Kind: record.Attach, Phone: 3, At: 1 * ms},
		"near attached":  {Kind: record.Attached, Phone: 3, At: 3 * s, Node: first, Epoch: 1, Session: 10, Address: 100},
		"near hears":     {Kind: record.Downlink, Phone: 3, Partner: 4, Since: 3 * s, At: 60 * s, Node: second, Epoch: 1, Voice: true},
		"near speaks":    {Kind: record.Uplink, Phone: 3, Partner: 4, Since: 3 * s, At: 60 * s, Epoch: 1, Voice: true},
		"near full up":   {Kind: record.Uplink, Phone: 3, Partner: 3, Since: 61 * s, At: 61 * s, Epoch: 1, Bytes: 1300},
		"near full down": {Kind: record.Downlink, Phone: 3, Partner: 3, Since: 61 * s, At: 61 * s, Epoch: 1, Bytes: 1300},
		"near view":      {Kind: record.View, Phone: 3, At: 81 * s, Address: 100, Epoch: 1, Core: 2},
		"far":            {Kind: record.Phone, Phone: 4, Partner: 3, Cell: 1, Core: 1},
		"far attach":     {Kind: record.Attach, Phone: 4, At: 1 * ms},
		"far attached":   {Kind: record.Attached, Phone: 4, At: 3 * s, Node: first, Epoch: 1, Session: 11, Address: 110},
		"far refused":    {Kind: record.Refused, Phone: 4, At: 50 * s, Cause: session.CausePoolExhausted},
		"far view":       {Kind: record.View, Phone: 4, At: 81 * s},

		"opened":          {Kind: record.Request, Account: 1, Text: record.Create, Units: 200, Core: 1, Bytes: 10, Plan: "a"},
		"topped up":       {Kind: record.Request, Account: 1, Position: 1, Since: 4 * s, At: 5 * s, Text: record.TopUp, Units: 200, Bytes: 5},
		"shown":           {Kind: record.Shown, Account: 1, At: 6 * s, Core: 1, Prepaid: true, Balance: 15, Plan: "a"},
		"backup":          {Kind: record.Backup, Since: 7 * s, At: 9 * s},
		"barred":          {Kind: record.Request, Account: 1, Position: 2, Since: 8 * s, At: 10 * s, Text: record.Bar, Units: 200},
		"repeat":          {Kind: record.Request, Account: 1, Position: 1, Since: 4 * s, At: 11 * s, Text: record.TopUp, Units: 200, Bytes: 5},
		"shown again":     {Kind: record.Shown, Account: 1, At: 12 * s, Core: 1, Barred: true, Prepaid: true, Balance: 15, Plan: "a"},
		"plan":            {Kind: record.Plan, At: 5 * s, Up: 1, Down: 2, Balance: 2, Bytes: 2},
		"restore":         {Kind: record.Restore, At: 90 * s},
		"restored":        {Kind: record.Restored, Account: 1, At: 91 * s, Core: 1, Prepaid: true, Balance: 15, Plan: "a"},
		"deleted":         {Kind: record.Request, Account: 1, Position: 3, Since: 92 * s, At: 92 * s, Text: record.Delete, Units: 200},
		"gone":            {Kind: record.Shown, Account: 1, At: 93 * s},
		"returned":        {Kind: record.Returned, At: 95 * s, Session: 20, Epoch: 3},
		"sitter returned": {Kind: record.Returned, Phone: 2, At: 95 * s, Session: 21, Epoch: 3},
		"near returned":   {Kind: record.Returned, Phone: 3, At: 95 * s, Session: 22, Epoch: 3},
		"far returned":    {Kind: record.Returned, Phone: 4, At: 95 * s, Session: 23, Epoch: 3},

		"text":          {Kind: record.TextSent, At: 10 * s, Partner: 3, Position: 1, Units: 1, Report: true},
		"long text":     {Kind: record.TextSent, At: 22 * s, Partner: 3, Position: 2, Units: 3},
		"text saved":    {Kind: record.TextSaved, At: 11 * s, Position: 1},
		"long saved":    {Kind: record.TextSaved, At: 23 * s, Position: 2},
		"text read":     {Kind: record.TextRead, Phone: 3, At: 12 * s, Position: 1},
		"long read":     {Kind: record.TextRead, Phone: 3, At: 24 * s, Position: 2},
		"text report":   {Kind: record.TextReport, At: 13 * s, Position: 1, Text: record.Delivered},
		"text bill":     {Kind: record.Bill, At: 72100 * ms, Home: home, Position: 3, Units: 1, Text: record.SentText},
		"long bill":     {Kind: record.Bill, At: 72200 * ms, Home: home, Position: 4, Units: 3, Text: record.SentText},
		"warning":       {Kind: record.TextSent, Phone: record.Application, At: 14 * s, Partner: 1, Position: 3, Units: 1},
		"warning saved": {Kind: record.TextSaved, Phone: record.Application, At: 15 * s, Position: 3},
		"warning bill":  {Kind: record.Bill, Phone: 1, At: 72300 * ms, Home: home, Position: 5, Units: 1, Text: record.ReceivedText},
		"mailbox":       {Kind: record.Mailbox, Phone: 1, At: 81 * s, Units: 1},

		"census":   {Kind: record.Census, At: 82 * s, Up: 6, Down: 6},
		"retired":  {Kind: record.Retired, At: 82 * s},
		"commit":   {Kind: record.Commit, At: 73 * s, Home: home, Position: 2},
		"cursor":   {Kind: record.Cursor, At: 74 * s, Home: home, Position: 2},
		"rebarred": {Kind: record.Rebarred, At: 81 * s, Barred: true},
		"pool":     {Kind: record.Pool, At: 82 * s, Home: home},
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
	faults, err := ParseFaults(header, "cut a 1020 1045\nreshape home 1001 1003\nupgrade home 1001 1003\n"+moreFaults)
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
	phones, ues := sound().judge(t, ""), soundUEs().judge(t, "")
	for _, r := range Rules {
		v := phones
		if strings.HasPrefix(string(r), "standard_ue/") {
			v = ues
		}
		if tally := v.Tallies[r]; tally.Cases == 0 || tally.Broken > 0 {
			t.Errorf("%s: %+v", r, tally)
		}
	}
}

type spoiler struct {
	rule  Rule
	name  string
	spoil func(story)
}

var spoilers = []spoiler{
	{OneCorePerEpoch, "on the air", func(st story) { st.again("air", 3*s).Node = second }},
	{OneCorePerEpoch, "on a bill", func(st story) { st["bytes"].Node = first }},
	{OldOwnerStops, "after a ticket", func(st story) { st.again("air", 6*s) }},
	{OldOwnerStops, "after a resumption", func(st story) {
		st["left"].Node, st["left"].Next, st["arrived"].Resumed = 0, 0, true
		st.again("air", 2500*ms)
	}},
	{OldOwnerStops, "after a surrender", func(st story) { st["left"].Next, st["arrived"].Resumed = 0, true; st.again("air", 6*s) }},
	{OldOwnerStops, "after a renunciation", func(st story) { st["left"].Renounced, st["arrived"].Resumed = true, true; st.again("air", 6*s) }},
	{NotStranded, "an offer came late", func(st story) { st.again("left", 7900*ms).Renounced = true; st["arrived"].At = 8 * s }},
	{HomeAgrees, "other owner", func(st story) { st["view"].Core = 2 }},
	{PhoneFences, "after the ticket", func(st story) { st.again("down 1", 2005*ms) }},
	{ReceiverFences, "a nanosecond late", func(st story) { st.again("up 1", 2020*ms+1) }},
	{ArrivesOnce, "doubled", func(st story) { st["x"] = &record.Event{Kind: record.Doubled, At: 5 * s} }},
	{BarStands, "undone", func(st story) { st["rebarred"].Barred = false }},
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
	{RecordsOnce, "twice", func(st story) { st.again("record", 75*s).Position = 6 }},
	{RecordsOnce, "changed", func(st story) { st["record"].Units++ }},
	{NotOverbilled, "one byte", func(st story) { st["bytes"].Up++ }},
	{NotUnderbilled, "one byte", func(st story) { st["bytes"].Down-- }},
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
	{ChangesLast, "unbar lost", func(st story) { st["payer view"].Barred = true }},
	{ChangesLast, "version fell", func(st story) { st.again("bar", 9*s).Version-- }},
	{ChangesLast, "undeleted", func(st story) { st["unbar"].Text = record.Delete }},
	{BalanceAddsUp, "top-up twice", func(st story) { st["payer view"].Balance++ }},
	{CreditBinds, "one byte", func(st story) { st["payer down"].Bytes = 5001 }},
	{CreditBinds, "paid for later", func(st story) {
		st["payer down"].Bytes = 6000
		st["x"] = &record.Event{Kind: record.Change, Phone: 1, Since: 9 * s, At: 9 * s, Version: 2, Bytes: 2000}
	}},
	{CreditLasts, "locked up", func(st story) { st["payer view"].Balance = 2600 }},
	{CallsSurvive, "in the handover", func(st story) { st["down 2"].Since = 2330 * ms }},
	{CallsSurvive, "from the start", func(st story) { delete(st, "down 1"); delete(st, "down 2") }},
	{CallsSurvive, "long after a move with no overlap", func(st story) { st["move"].Abrupt, st["down 2"].Since = true, 3*s }},
	{CallsSurvive, "to the end", func(st story) { st["up 2"].At = 59 * s }},
	{AttachesEnd, "slow", func(st story) { st["sitter attached"].At = 11 * s }},
	{CutOffCarries, "silent", func(st story) { st.again("near hears", 60*s).Since = 22330 * ms; st["near hears"].At = 22 * s }},
	{AsWritten, "not applied", func(st story) { st["shown"].Balance = 10 }},
	{AsWritten, "refused", func(st story) { st["barred"].Units = 404 }},
	{RepeatsOnce, "applied again", func(st story) { st["shown again"].Balance = 20 }},
	{RepeatsOnce, "another answer", func(st story) { st["repeat"].Units = 404 }},
	{PlansAgree, "two rates", func(st story) { st["plan"].Balance = 1 }},
	{PlansAgree, "neither rate", func(st story) { st["plan"].Balance, st["plan"].Bytes = 0, 0 }},
	{RestoresWhole, "failed", func(st story) { st["restore"].Text = "exit status 2" }},
	{RestoresWhole, "a bystander missing", func(st story) { st["restore"].Units = 1 }},
	{RestoresWhole, "older than the backup", func(st story) { st["restored"].Balance = 10 }},
	{RestoresWhole, "later than the backup", func(st story) { st["restored"].Barred, st["barred"].Since = true, 9500*ms }},
	{RestoresOnce, "undeleted", func(st story) { st["gone"].Core = 1 }},
	{PhonesReturn, "late", func(st story) { st["returned"].At = 101 * s }},
	{PhonesReturn, "never", func(st story) { delete(st, "returned") }},
	{NothingReissued, "a session", func(st story) { st["returned"].Session = 9 }},
	{NothingReissued, "an epoch", func(st story) { st["returned"].Epoch = 2 }},
	{AllAnswer, "no full-size packet", func(st story) { delete(st, "full down") }},
}

func TestEveryRuleCanFail(t *testing.T) {
	tested := map[Rule]bool{}
	expect := func(r Rule, name string, v *Verdict) {
		if tested[r] = true; !slices.Contains(v.Broken(), r) {
			t.Errorf("%s misses %q", r, name)
		}
	}
	for _, x := range slices.Concat(spoilers, textSpoilers, reshapeSpoilers) {
		st := sound()
		x.spoil(st)
		expect(x.rule, x.name, st.judge(t, ""))
	}
	for _, x := range ueSpoilers {
		st := soundUEs()
		x.spoil(st)
		expect(x.rule.ForUEs(), x.name, st.judge(t, ""))
	}
	expect(ApplyEnds, "exit 1", sound().judge(t, "reshape_failed home 1004 1005\n"))
	expect(UpgradeEnds, "exit 2", sound().judge(t, "upgrade_failed home 1004 1005\n"))
	if len(tested) != len(Rules) {
		t.Errorf("%d of %d rules were made to fail", len(tested), len(Rules))
	}
}

func TestOnlyTheLossOfOneOfItsOwnCoresExcusesAPhonesSilence(t *testing.T) {
	for _, x := range []struct {
		fault    string
		silentAt time.Duration // for a second
		excused  bool
	}{
		{"down b 1005 1006", 5 * s, true},
		{"gone b 1005 1006", 5 * s, true},
		{"gone b 1002 1003", 2100 * ms, false}, // a still covered it
		{"gone a 1002 1003", 2100 * ms, false}, // b did already
		{"gone a 1002 1003\ndown home 1001 1002", 2100 * ms, true},
		{"down a 1002 1003", 2100 * ms, true},
		{"down anchor 1005 1006", 5 * s, true},
		{"down far 1005 1006", 5 * s, false},
		{"crash b 1005 1005", 5 * s, false},
		{"hurt b 1005 1006", 5 * s, false},
		{"down b 1010 1011", 5 * s, false},
		{"down home 1002 1003", 2500 * ms, true}, // it was moving
		{"down home 1005 1006", 5 * s, false},
		{"down home 1005 1016", 8 * s, false},
		{"down home 1005 1016", 13 * s, true}, // its lease may have ended
	} {
		st := sound()
		st.again("down 2", x.silentAt).Since = 2020 * ms
		st["down 2"].Since = x.silentAt + s
		if broken := slices.Contains(st.judge(t, x.fault).Broken(), CallsSurvive); broken == x.excused {
			t.Errorf("%+v: broken is %v", x, broken)
		}
	}
}

func TestAnOldOwnerMayBeHeardLateOnlyThroughAStallThatBeganInItsTime(t *testing.T) {
	for fault, excused := range map[string]bool{"stall a 1002 1007": true, "stall a 1003 1007": false, "stall far 1002 1007": false, "hurt a 1002 1007": false} {
		st := sound()
		st.again("air", 6*s)
		if broken := slices.Contains(st.judge(t, fault).Broken(), OldOwnerStops); broken == excused {
			t.Errorf("%s: broken is %v", fault, broken)
		}
	}
}

func TestARenouncedOwnerMustStopThoughNobodyCanTellIt(t *testing.T) {
	st := sound()
	st["left"].Renounced, st["arrived"].Resumed = true, true
	st.again("air", 9*s)
	if v := st.judge(t, "cut b 1001 1008"); !slices.Contains(v.Broken(), OldOwnerStops) {
		t.Error(v)
	}
}

func TestOnlyAWantOfTimeInTheRollCallExcusesIt(t *testing.T) {
	for _, c := range []struct {
		kind record.Kind
		span
		broken bool
	}{
		{record.Lag, span{10 * s, 15 * s}, true},
		{record.Crowded, span{10 * s, 59 * s}, true},
		{record.Lag, span{61 * s, 61200 * ms}, true},
		{record.Crowded, span{60 * s, 63 * s}, false},
	} {
		st := sound()
		delete(st, "full down")
		st["short"] = &record.Event{Kind: c.kind, Since: c.from, At: c.until}
		if slices.Contains(st.judge(t, "").Broken(), AllAnswer) != c.broken {
			t.Errorf("%+v", c)
		}
	}
}

// Bug 1316.
func TestAPhoneThatFoundNoAddressDuringTheRollCallMayMissIt(t *testing.T) {
	for refusedAt, broken := range map[time.Duration]bool{59 * s: true, 61 * s: false} {
		st := sound()
		delete(st, "full down")
		st["no address"] = &record.Event{Kind: record.Refused, At: refusedAt, Cause: session.CausePoolExhausted}
		st["late"] = &record.Event{Kind: record.Attached, At: 64 * s}
		if slices.Contains(st.judge(t, "").Broken(), AllAnswer) != broken {
			t.Errorf("refused at %v", refusedAt)
		}
	}
}

func TestAnUnansweredRequestTakesEffectOnceOrNever(t *testing.T) {
	for shown, broken := range map[[2]int64]bool{{10, 10}: false, {10, 15}: false, {15, 15}: false, {15, 10}: true, {15, 20}: true, {20, 20}: true} {
		st := sound()
		for _, name := range []string{"barred", "repeat", "restored", "deleted", "gone"} {
			delete(st, name)
		}
		st["topped up"].Units, st["shown again"].Barred = 0, false
		st["shown"].Balance, st["shown again"].Balance = shown[0], shown[1]
		if slices.Contains(st.judge(t, "").Broken(), AsWritten) != broken {
			t.Errorf("after a top-up of 10 by 5, with %v shown, broken should be %v", shown, broken)
		}
	}
}

func TestOnlyADeletedSubscriberMayWaitForAnothersHome(t *testing.T) {
	for change, excused := range map[string]bool{record.Delete: true, record.Create: false} {
		st := sound()
		st["change"] = &record.Event{Kind: record.Change, Phone: 2, Text: change}
		st["sitter attached"].At = 11 * s
		if broken := slices.Contains(st.judge(t, "down home 1000 1009").Broken(), AttachesEnd); broken == excused {
			t.Errorf("after %s: broken is %v", change, broken)
		}
	}
}

// The caller takes 1,000 bytes a second each way, at core b.
func TestAFaultAllowsOnlyAMomentOfThePhonesOwnBytes(t *testing.T) {
	own := session.CoreID(6).Shard(0).Node(0)
	struck := func(node session.NodeID, action string) *record.Event {
		return &record.Event{Kind: record.Gateway, Node: node, Since: 10 * s, At: 12 * s, Text: action}
	}
	for _, x := range []struct {
		fault    string
		gateway  *record.Event
		up, down int64 // billed beyond what was delivered
		allowed  bool
	}{
		{"blackout b 1010 1010", nil, -1000, -1000, true},
		{"blackout anchor 1010 1010", nil, -1000, 0, true},
		{"blackout b 1010 1010", nil, 0, -1100, false},
		{"blackout far 1010 1010", nil, 0, -1, false},
		{"crash b 1010 1010", nil, 0, -1, false},
		{"", struck(own, record.Kill), -100, 0, true},
		{"", struck(own, record.Kill), -130, 0, false},
		{"", struck(own, record.Kill), 0, -1, false},
		{"", struck(own+1, record.Kill), -1, 0, false},
		{"", struck(own, record.Stop), -1, 0, false},
		{"", struck(own, record.Pause), -1, 0, false},
		{"hurt b 1010 1015", nil, 1, 0, false},
		{"blackout b 1010 1010", nil, 0, 1, false},
	} {
		st := sound()
		st["up 2"].Node, st["up 2"].Bytes, st["down 2"].Bytes = own, 58000, 58000
		st["bytes"].Up, st["bytes"].Down = 59400+x.up, 59400+x.down
		if x.gateway != nil {
			st["gateway"] = x.gateway
		}
		if broken := st.judge(t, x.fault).Broken(); len(broken) == 0 != x.allowed {
			t.Errorf("%+v: %v are broken", x, broken)
		}
	}
}

func TestOnlyAGreetingPastTheLimitOnStrangersIsFree(t *testing.T) {
	for _, x := range []struct {
		before, unbilled  int64
		answered, allowed bool
	}{{1_000_000, 4096, false, true}, {1_000_000, 4097, false, false}, {900_000, 1, false, false}, {1_000_000, 1, true, false}} {
		st := sound()
		if x.answered {
			st["answer"] = &record.Event{Kind: record.Uplink, Partner: 3, Since: 4 * s, At: 4 * s, Epoch: 2}
		}
		st["flood"] = &record.Event{Kind: record.Downlink, Partner: 2, Since: 5 * s, At: 10 * s, Epoch: 2, Bytes: x.before}
		st["greeting"] = &record.Event{Kind: record.Downlink, Partner: 3, Since: 11 * s, At: 12 * s, Epoch: 2, Bytes: 5000}
		st["bytes"].Down += x.before + 5000 - x.unbilled
		if broken := slices.Contains(st.judge(t, "").Broken(), NotUnderbilled); broken == x.allowed {
			t.Errorf("%+v: broken is %v", x, broken)
		}
	}
}

func TestAPhoneThatLeavesWithoutAWordOwesEveryByte(t *testing.T) {
	st := sound()
	st["asked"] = &record.Event{Kind: record.Attach, At: 61500 * ms}
	st["ended"] = &record.Event{Kind: record.Ended, At: 61501 * ms}
	st["bytes"].Down--
	if !slices.Contains(st.judge(t, "").Broken(), NotUnderbilled) {
		t.Error("a byte was excused")
	}
}

// The caller takes 1,000 bytes a second, and is switched off at 60 s.
func TestAPhoneThatIsSwitchedOffOwesAllButItsLastSecond(t *testing.T) {
	for _, x := range []struct {
		faults   string
		unbilled int64
		allowed  bool
	}{
		{"", 1000, true},
		{"", 1100, false},
		{"blackout b 1057.5 1057.5\ncrash b 1060 1060", 3500, true},
		{"blackout b 1057.5 1057.5", 3500, false},
		{"blackout b 1055.5 1055.5\ncrash b 1060 1060", 3500, false},
	} {
		st := sound()
		st["restart"] = &record.Event{Kind: record.Restart, At: 60 * s}
		st["down 2"].Bytes, st["bytes"].Down = 58000, 59400-x.unbilled
		if broken := slices.Contains(st.judge(t, x.faults).Broken(), NotUnderbilled); broken == x.allowed {
			t.Errorf("%+v: broken is %v", x, broken)
		}
	}
}

func TestAnAttachMayWaitOnlyForTheHomeThatItsSubscriberHasNow(t *testing.T) {
	for fault, excused := range map[string]bool{"down far 1000 1009": true, "down anchor 1000 1009": false} {
		st := sound()
		st["moved"] = &record.Event{Kind: record.Change, Phone: 2, Text: record.Create, Core: cores["far"]}
		st["sitter attached"].At = 11 * s
		if broken := slices.Contains(st.judge(t, fault).Broken(), AttachesEnd); broken == excused {
			t.Errorf("%s: broken is %v", fault, broken)
		}
	}
}

func TestAStarvedRecorderJudgesNoTimeAndEveryBill(t *testing.T) {
	for _, x := range []struct {
		kind    record.Kind
		length  time.Duration
		starved bool
	}{{record.Lag, 100 * ms, false}, {record.Lag, 101 * ms, true}, {record.Crowded, 3 * s, false}, {record.Crowded, 4 * s, true}} {
		st := sound()
		st["short"] = &record.Event{Kind: x.kind, Since: 10 * s, At: 10*s + x.length}
		st["down 2"].Since = 2330 * ms
		st["bytes"].Up++
		v := st.judge(t, "")
		if len(v.Unjudged) > 0 != x.starved || slices.Contains(v.Broken(), CallsSurvive) == x.starved || !slices.Contains(v.Broken(), NotOverbilled) {
			t.Errorf("%+v:\n%v", x, v)
		}
	}
}

func TestShortStallsStarveTheRecorderOnlyIfTheyComeTogether(t *testing.T) {
	for apart, starved := range map[time.Duration]bool{10 * ms: false, 150 * ms: true, 400 * ms: false} {
		st := sound()
		for i := range time.Duration(6) {
			st[i.String()] = &record.Event{Kind: record.Lag, Since: 10*s + i*apart, At: 10*s + i*apart + 60*ms}
		}
		if unjudged := st.judge(t, "").Unjudged; len(unjudged) > 0 != starved {
			t.Errorf("with stalls %v apart, %v are not judged", apart, unjudged)
		}
	}
}

func TestFullProcessorsHideNeitherPromptServiceNorAnOldOwner(t *testing.T) {
	st := sound()
	st["full"] = &record.Event{Kind: record.Crowded, At: 60 * s}
	st.again("air", 6*s)
	if v := st.judge(t, ""); len(v.Unjudged) > 0 || !slices.Contains(v.Broken(), OldOwnerStops) {
		t.Error(v)
	}
}

func TestEachStartOfAGatewayNodeFencesForItself(t *testing.T) {
	st := sound()
	st.again("up 1", 3*s).Position++
	if v := st.judge(t, ""); slices.Contains(v.Broken(), ReceiverFences) || v.Figures[overtakenAtAnother] != 1 {
		t.Errorf("one receiver was held to another's fence, or the late packet was not counted:\n%v", v)
	}
}

// The payer takes 2,600 bytes a second, and ends 200 over its balance.
func TestOnlyADeathOnItsPathAllowsAnOverspend(t *testing.T) {
	for fault, allowed := range map[string]bool{"crash b 1003 1003": true, "hurt b 1003 1003": false, "crash far 1003 1003": false, "cut b 1003 1004": false} {
		st := sound()
		st["payer down"].Voice, st["payer down"].Bytes = true, 5200
		if broken := slices.Contains(st.judge(t, fault).Broken(), CreditBinds); broken == allowed {
			t.Errorf("%s: broken is %v", fault, broken)
		}
	}
}

// The payer takes 2,800 bytes a second until 4 s, and ends 600 over its balance.
func TestWhatDiedWithBothAPhoneAndItsCoreMayBeSpentAgain(t *testing.T) {
	for _, x := range []struct {
		fault   string
		restart bool
		allowed bool
	}{{"blackout b 1004 1004", true, true}, {"blackout b 1004 1004", false, false}, {"crash b 1004 1004", true, false}, {"", true, false}} {
		st := sound()
		st["payer down"].Voice, st["payer down"].Bytes = true, 5600
		if x.restart {
			st["restart"] = &record.Event{Kind: record.Restart, Phone: 1, At: 5 * s}
		}
		if broken := slices.Contains(st.judge(t, x.fault).Broken(), CreditBinds); broken == x.allowed {
			t.Errorf("%+v: broken is %v", x, broken)
		}
	}
}

// Bug 2577. The payer ends 200 bytes over what was confirmed.
func TestATopUpThatFailedCountsOnlyIfTheBalanceHasItWhole(t *testing.T) {
	for _, x := range []struct {
		askedAt           time.Duration
		inBalance         int64
		addsUp, mayBeUsed bool
	}{{1 * s, 300, true, true}, {1 * s, 0, true, false}, {1 * s, 299, false, false}, {1 * s, 600, false, false}, {20 * s, 300, true, false}} {
		st := sound()
		st["payer down"].Bytes = 5200
		st["payer view"].Balance += x.inBalance
		st["503"] = &record.Event{Kind: record.Failed, Phone: st["payer view"].Phone, Since: x.askedAt, At: 30 * s, Bytes: 300}
		broken := st.judge(t, "").Broken()
		if slices.Contains(broken, BalanceAddsUp) == x.addsUp || slices.Contains(broken, CreditBinds) == x.mayBeUsed || !slices.Contains(broken, ChangesLast) {
			t.Errorf("%+v breaks %v", x, broken)
		}
	}
}

func TestBadInputIsRefused(t *testing.T) {
	for _, line := range []string{"cut c 1 2", "melt a 1 2", "cut a 2 1", "cut a 1"} {
		if _, err := ParseFaults(header, line); err == nil {
			t.Errorf("%q was accepted", line)
		}
	}
	if _, err := Judge(header, []*record.Event{sound()["caller"]}, nil); err == nil {
		t.Error("a record with no end was judged")
	}
}
