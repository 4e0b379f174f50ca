package timeline

import (
	"slices"
	"testing"

	"baton/internal/history/event"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

var somebody = session.IMSI{'1'}

func silence(at int64, lengthMs uint32, symptom session.Symptom) event.Event {
	return event.Event{Kind: event.Silence, IMSI: somebody, UnixMs: at, LengthMs: lengthMs, Symptom: symptom, Core: 1, Other: 2, Serial: uint32(at)}
}

func TestEachDropIsToldOnceWithItsCause(t *testing.T) {
	const at = 100_000
	outage := func(core session.CoreID, from int64) event.Event {
		return event.Event{Kind: event.Outage, Core: core, UnixMs: from, LengthMs: 1000}
	}
	lost, unheard, silent := silence(at+30, 800, session.SymptomUplinkLost), silence(at+30, 800, session.SymptomUnheard), silence(at, 800, session.SymptomCoreSilent)
	datedLate := silent
	datedLate.UnixMs += 5000
	for name, c := range map[string]struct {
		events []event.Event
		want   []Cause
	}{
		"a core that the ground heard":     {[]event.Event{lost, silent, outage(2, at-100), outage(1, at-5000), outage(1, at+500)}, []Cause{Radio}},
		"one that it did not":              {[]event.Event{lost, silent, outage(1, at-100)}, []Cause{CoreDown}},
		"a phone that never came back":     {[]event.Event{unheard, outage(1, at-100)}, []Cause{CoreDown}},
		"a dead target":                    {[]event.Event{silence(at, 400, session.SymptomHandover), outage(2, at-100)}, []Cause{CoreDown}},
		"a paused replica's late copy":     {[]event.Event{datedLate, silent}, []Cause{Radio}},
		"two in one call":                  {[]event.Event{silent, silence(at+2000, 400, session.SymptomUplinkLost)}, []Cause{Radio, Loss}},
		"pauses":                           {[]event.Event{unheard, silence(at, 800, session.SymptomMuted), silence(at+9000, 500, session.SymptomUnheard)}, []Cause{Muted, Muted}},
		"a pause in which frames go":       {[]event.Event{lost, silence(at, 800, session.SymptomMuted)}, []Cause{Loss}},
		"an old phone without credit":      {[]event.Event{unheard, {Kind: event.CreditOut, IMSI: somebody, UnixMs: at + 900}}, []Cause{NoCredit}},
		"an old phone that was barred":     {[]event.Event{unheard, {Kind: event.Changed, Action: admin.Bar, IMSI: somebody, UnixMs: at - 50}}, []Cause{Barred}},
		"a detach while the far end talks": {[]event.Event{unheard, {Kind: event.Ended, Detached: true, IMSI: somebody, UnixMs: at + 60}}, nil},
		"a detach long after a drop":       {[]event.Event{unheard, {Kind: event.Ended, Detached: true, IMSI: somebody, UnixMs: at + 4000}}, []Cause{Unheard}},
		"another's bar explains nothing":   {[]event.Event{unheard, {Kind: event.Changed, Action: admin.Bar, IMSI: session.IMSI{'2'}, UnixMs: at - 50}}, []Cause{Unheard}},
	} {
		var got []Cause
		for _, d := range Drops(Merge(slices.Concat(c.events, c.events))) {
			got = append(got, d.Cause)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

// Bug 3193.
func TestOneReplicaDoesNotMisdateASighting(t *testing.T) {
	right := silence(100_000, 800, session.SymptomUplinkLost)
	for _, offMs := range []int64{-600, 600} {
		wrong := right
		wrong.UnixMs += offMs
		if got := Merge([]event.Event{wrong, right, right}); len(got) != 1 || got[0] != right {
			t.Errorf("beside a copy that is off by %d ms, got %+v", offMs, got)
		}
	}
}

func TestAPartOfASumIsNotAddedToTheWhole(t *testing.T) {
	whole := event.Event{Kind: event.Used, IMSI: somebody, UnixMs: 10, Serial: 3, Usage: event.Usage{UplinkBytes: 900}}
	part := whole
	part.UnixMs, part.Usage.UplinkBytes = 20, 400
	if got := Merge([]event.Event{part, whole}); len(got) != 1 || got[0] != whole {
		t.Errorf("got %+v", got)
	}
}

func TestAGapIsWhatNoReplicaHas(t *testing.T) {
	whole := []event.Span{{From: 40, Until: 60}, {From: 0, Until: 20}, {From: 15, Until: 30}, {From: 45, Until: 50}, {From: 200, Until: 300}}
	if got, want := event.Gaps(event.Span{From: 10, Until: 100}, whole), []event.Span{{From: 30, Until: 40}, {From: 60, Until: 100}}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestUsageNamesItsTexts(t *testing.T) {
	var u event.Usage
	u.Add(&session.Usage{Kind: session.UsageText, Units: 2})
	u.Add(&session.Usage{Kind: session.UsageTextIn, Units: 1})
	if got := usageText(&u); got != "Used 0 B up and 0 B down, 3 SMS" {
		t.Errorf("got %q", got)
	}
}

// Bug 888.
func TestAnOutageIsShownForAsLongAsTheSubscriberStayed(t *testing.T) {
	outage := []event.Event{{Kind: event.Outage, Core: 2, UnixMs: 10_000, LengthMs: 1000, Lasting: true}, {Kind: event.Outage, Core: 2, UnixMs: 11_000, LengthMs: 97_000}}
	moved := func(at int64, from, to session.CoreID) event.Event {
		return event.Event{Kind: event.Moved, IMSI: somebody, UnixMs: at, Other: from, Core: to}
	}
	for name, c := range map[string]struct {
		moves    []event.Event
		servedBy session.CoreID
		wantMs   []uint32
	}{
		"there throughout":   {nil, 2, []uint32{98_000}},
		"elsewhere":          {nil, 3, nil},
		"it left before":     {[]event.Event{moved(5000, 2, 3)}, 3, nil},
		"it left meanwhile":  {[]event.Event{moved(30_000, 2, 3)}, 3, []uint32{20_000}},
		"it was parked":      {[]event.Event{moved(5000, 0, 2), moved(70_000, 2, 0)}, 0, []uint32{98_000}},
		"it came afterwards": {[]event.Event{moved(150_000, 3, 2)}, 2, nil},
	} {
		var got []uint32
		for _, l := range Lines(federationtest.Small(), Merge(outage, c.moves), event.Span{Until: 200_000}, c.servedBy) {
			if l.Kind == "outage" {
				got = append(got, l.LengthMs)
			}
		}
		if !slices.Equal(got, c.wantMs) {
			t.Errorf("%s: got %v, want %v", name, got, c.wantMs)
		}
	}
}

// Bug 889.
func TestCreditIsWrittenExactly(t *testing.T) {
	for bytes, want := range map[uint64]string{10_400_000_000: "10,400 MB", 1_050_000: "1.05 MB", 5_000_001: "5.000001 MB", 5000: "5,000 B"} {
		if got := changeText(&event.Event{Action: admin.TopUp, Bytes: bytes}); got != "Topped up by "+want {
			t.Errorf("got %q, want %s", got, want)
		}
	}
}

// Bug 1246.
func TestARefusalOfAnUnknownIMSIShowsNoEarlierHolder(t *testing.T) {
	lines := Lines(federationtest.Small(), []event.Event{
		{Kind: event.Refused, IMSI: somebody, UnixMs: 1000, Cause: session.CauseUnknownSubscriber}, {Kind: event.Created, IMSI: somebody, UnixMs: 4000},
	}, event.Span{Until: 9000}, 0)
	if last, earlier := ByHolder(lines, 4000); len(last) != 2 || earlier != nil {
		t.Errorf("its holder has %v, and earlier ones %v", last, earlier)
	}
}

// Bug 1314.
func TestADetachHidesNoDropThatHasAnotherCause(t *testing.T) {
	silence := event.Event{Kind: event.Silence, IMSI: somebody, UnixMs: 4000, LengthMs: 600, Lasting: true, Symptom: session.SymptomUnheard}
	detach := event.Event{Kind: event.Ended, IMSI: somebody, UnixMs: 4950, Detached: true}
	for want, other := range map[Cause]event.Event{
		NoCredit: {Kind: event.CreditOut, IMSI: somebody, UnixMs: 4600},
		Barred:   {Kind: event.Changed, IMSI: somebody, UnixMs: 3900, Action: admin.Bar},
	} {
		if drops := Drops(Merge([]event.Event{silence, detach, other})); len(drops) != 1 || drops[0].Cause != want {
			t.Errorf("got %+v, want a drop for %s", drops, want)
		}
	}
}

// Bug 4285.
func TestALossThatIsReportedTwiceHasOneLine(t *testing.T) {
	lost := func(at int64, symptom session.Symptom) event.Event {
		return event.Event{Kind: event.DataLost, IMSI: somebody, UnixMs: at, Serial: uint32(at) | 1, Symptom: symptom, LengthMs: 900}
	}
	up, down := session.SymptomDataUnsent, session.SymptomDataUnreceived
	events := Merge([]event.Event{lost(1000, up), lost(1020, down), lost(1150, up), lost(20_000, up)})
	if lines := Lines(federationtest.Small(), events, event.Span{Until: 30_000}, 0); len(lines) != 3 {
		t.Errorf("got %+v", lines)
	}
}
