package timeline

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"baton/internal/history/assignment"
	"baton/internal/history/event"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// sameReportMs is how far apart two copies of a report may be dated, or a home's record of a refusal and its phone's.
const sameReportMs = 2000

// Lines returns one subscriber's history within a span, latest first, from events that Merge has returned.
// servedBy is its core at the span's end, if that is known.
func Lines(t *federation.Topology, events []event.Event, within event.Span, servedBy session.CoreID) []model.Event {
	ofEdge := edgeOutageLines(t, events, within)
	lines := outageLines(t, events, within, servedBy)
	events = withoutRepeatedLosses(withoutKnownStays(events))
	var refused, emergency event.Event
	for i := range events {
		e := &events[i]
		repeat := e.Kind == event.Refused && e.Cause == refused.Cause && e.UnixMs-refused.UnixMs < sameReportMs
		if e.Kind == event.Refused {
			refused = *e
		}
		if e.Kind == event.Emergency {
			repeat = e.Core == emergency.Core && e.Cell == emergency.Cell && e.UnixMs-emergency.UnixMs < assignment.SameUseMs
			emergency = *e
		}
		if e.Kind != event.Silence && e.Kind != event.Outage && e.Kind != event.EdgeOutage && e.Kind != event.Shed && !repeat && within.Has(e.UnixMs) {
			lines = append(lines, line(t, e))
		}
	}
	for _, d := range Drops(events) {
		if within.Has(d.UnixMs) && !d.addTo(ofEdge) {
			lines = append(lines, d.Line(t))
		}
	}
	lines = append(lines, ofEdge...)
	slices.SortStableFunc(lines, func(a, b model.Event) int { return a.At.Compare(b.At) })
	slices.Reverse(lines)
	return lines
}

// withoutKnownStays leaves one event of each epoch: the home's own, or else the earliest word of it.
func withoutKnownStays(events []event.Event) []event.Event {
	known := map[session.Epoch]bool{}
	for i := range events {
		if events[i].Kind == event.Moved && events[i].Core != 0 {
			known[events[i].Epoch] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(events), func(e event.Event) bool {
		if e.Kind != event.Stayed {
			return false
		}
		repeat := known[e.Epoch]
		known[e.Epoch] = true
		return repeat
	})
}

// withoutRepeatedLosses leaves one copy of each report of lost data. A phone repeats one until it is acknowledged, and each copy is
// dated by its own arrival. Two periods of one direction begin further apart than that.
func withoutRepeatedLosses(events []event.Event) []event.Event {
	var known []event.Event
	return slices.DeleteFunc(events, func(e event.Event) bool {
		if e.Kind != event.DataLost {
			return false
		}
		known = slices.DeleteFunc(known, func(k event.Event) bool { return e.UnixMs-k.UnixMs > sameReportMs })
		repeat := slices.ContainsFunc(known, func(k event.Event) bool { return k.Symptom == e.Symptom && k.LengthMs == e.LengthMs })
		known = append(known, e)
		return repeat
	})
}

// Time converts a date for the API.
func Time(unixMs int64) time.Time { return time.UnixMilli(unixMs).UTC() }

func nameOf(t *federation.Topology, id session.CoreID) string {
	if core := t.Core(id); core != nil {
		return core.Name
	}
	return ""
}

func placed(t *federation.Topology, e *event.Event) model.Event {
	l := model.Event{At: Time(e.UnixMs), Core: nameOf(t, e.Core)}
	if e.Core != 0 && e.Kind != event.Used && e.Cell != event.NoCell {
		l.Cell = new(uint32(e.Cell))
	}
	if e.Address != 0 {
		l.Address = e.Address.String()
	}
	return l
}

// causeTexts has CORE in place of the culprit.
var causeTexts = map[Cause]string{
	CoreDown:    "CORE was down, or out of everybody's reach",
	Radio:       "the radio between the phone and CORE failed, while CORE ran",
	NoCover:     "the phone lost CORE's cover before it could move",
	CutOff:      "CORE was cut off from the phone's anchor on the ground",
	Handover:    "the handover from CORE took too long",
	NoCredit:    "the prepaid balance ran out",
	Barred:      "the subscriber was barred, or its plan allows nothing",
	Overload:    "the network had no room, and shed the call",
	Surrendered: "CORE had given up the session",
	Gateway:     "its gateway node failed, or could not be reached",
	Access:      "no voice came from the gNB: the UE lost its radio, or was muted",
	Loss:        "frames were lost on the way, though CORE ran",
	Unheard:     "the phone sent nothing while the far end talked, and has not said why",
	EdgeDown:    "its edge was down, or cut off from CORE",
	Unknown:     "the cause is not known",
	Muted:       "one end had no voice to send",
}

// Line describes a drop.
func (d *Drop) Line(t *federation.Topology) model.Event {
	l := placed(t, &d.Event)
	l.Kind, l.Cause, l.LengthMs, l.Lasting = "drop", string(d.Cause), d.LengthMs, d.Lasting
	length := (time.Duration(d.LengthMs) * time.Millisecond).Round(10 * time.Millisecond)
	why := strings.ReplaceAll(causeTexts[d.Cause], "CORE", cmp.Or(nameOf(t, d.Culprit), "its core"))
	if d.Cause == Unheard && d.Symptom == symptomFarEndSilent {
		why = "the other phone sent nothing while this one talked"
	}
	if d.Symptom == symptomGNBLost {
		why = "its gNB was down, or cut off from its edge"
	}
	switch {
	case d.Unwitnessed:
		l.Kind, l.Text = "outage", "Nobody saw what became of a call: "+why
	case d.Cause == Muted:
		l.Kind, l.Text = "pause", fmt.Sprintf("Call paused for %s: %s", length, why)
	case d.Lasting:
		l.Text = "Call dropped: " + why
	default:
		l.Text = fmt.Sprintf("Call dropped, silent for %s: %s", length, why)
	}
	return l
}

func line(t *federation.Topology, e *event.Event) model.Event {
	l := placed(t, e)
	switch e.Kind {
	case event.Moved:
		l.From, l.Cause = nameOf(t, e.Other), model.HowName(e.How)
		l.Kind, l.Text = moveWords(e.How, &l)
	case event.Stayed:
		l.Kind, l.Cause, l.Text = "move", "late_report", "Served here at or before this time, as its home heard only later"
	case event.Ended:
		l.Kind, l.Cause, l.Text = "end", "ended", "Session replaced or expired, and gave up "+l.Address
		if e.Detached {
			l.Cause, l.Text = "detach", "Detached, and gave up "+l.Address
		}
	case event.Refused:
		l.Kind, l.Cause, l.Text = "refusal", e.Cause.Name(), "Refused: "+e.Cause.String()
		if e.Cause == session.CauseChallengeExpired {
			l.Text = "Not authenticated: the phone did not answer its challenge. Its SIM has other keys, or it lost its radio"
		}
	case event.Created:
		l.Kind, l.Cause, l.Text = "change", "create", "Created, on plan "+e.Plan
	case event.Edited:
		l.Kind, l.Cause, l.Text = "change", "update", "Updated, on plan "+e.Plan
	case event.Changed:
		l.Kind, l.Cause, l.Text = "change", model.ActionName(e.Action), changeText(e)
	case event.Used:
		l.Kind, l.Usage, l.Text = "usage", new(model.Usage(e.Usage)), usageText(&e.Usage)
	case event.Renewed:
		l.Kind, l.Cause, l.Text = "credit", "renewal", "Allowance renewed to "+credit(e.Bytes)
	case event.Expired:
		l.Kind, l.Cause, l.Text = "credit", "expiry", "A bundle expired, with at most "+credit(e.Bytes)+" unused: it still pays for earlier bytes that are billed late"
	case event.Lapsed:
		l.Kind, l.Cause, l.Text = "credit", "expiry", "A bundle expired, with "+credit(e.Bytes)+" unused, by the bills that have come so far"
	case event.Slowed:
		l.Kind, l.Cause, l.Text = "credit", "slowed", "Slowed, with no allowance or bundle left"
		if e.Bytes != 0 {
			l.Text = "Slowed, since its phone denies having got " + humanize.Bytes(e.Bytes) + " of downlink"
		}
	case event.DataLost:
		l.Kind, l.Cause, l.LengthMs, l.Text = "loss", "downlink", e.LengthMs, "Data for the phone was lost on the way"
		if e.Symptom == session.SymptomDataUnsent {
			l.Cause, l.Text = "uplink", "Data from the phone was lost on the way"
		}
		l.Text += fmt.Sprint(", within ", (time.Duration(e.LengthMs)*time.Millisecond + time.Second - 1).Truncate(time.Second))
	case event.Emergency:
		l.Kind, l.Text = "emergency", "Used the emergency service"
	case event.CreditOut:
		l.Kind, l.Cause, l.Text = "credit", string(NoCredit), "The bill reached the end of the prepaid balance"
	}
	return l
}

func moveWords(how admin.How, l *model.Event) (kind, text string) {
	switch {
	case how == admin.ByAttach:
		return "attach", "Attached, with address " + l.Address
	case how == admin.ByParking:
		return "park", "No longer served by " + cmp.Or(l.From, "any core")
	case how == admin.ByHandover:
		return "move", "Handed over from " + l.From
	case l.From != "":
		return "move", "Moved from " + l.From
	}
	return "move", "Served again"
}

func changeText(e *event.Event) string {
	return map[admin.Action]string{
		admin.Bar: "Barred", admin.Unbar: "Unbarred", admin.SetPlan: "Put on plan " + e.Plan, admin.SetPostpaid: "Made postpaid",
		admin.SetBalance: "Balance set to " + credit(e.Bytes), admin.TopUp: "Topped up by " + credit(e.Bytes),
		admin.FixAddress: "Address fixed at " + e.Address.String(), admin.UnfixAddress: "Address no longer fixed", admin.Delete: "Deleted",
		admin.AddBundle: "Given a bundle of " + credit(e.Bytes),
	}[e.Action]
}

// credit writes an amount of credit to the byte, since a desk holds it against a payment.
func credit(bytes uint64) string {
	const megabyte = 1_000_000
	if bytes < megabyte {
		return humanize.Comma(int64(bytes)) + " B"
	}
	fraction := strings.TrimRight(fmt.Sprintf(".%06d", bytes%megabyte), ".0")
	return humanize.Comma(int64(bytes/megabyte)) + fraction + " MB"
}

func usageText(u *event.Usage) string {
	text := fmt.Sprintf("Used %s up and %s down", humanize.Bytes(u.UplinkBytes), humanize.Bytes(u.DownlinkBytes))
	if u.CallSeconds > 0 {
		text += fmt.Sprintf(", %d s of calls", u.CallSeconds)
	}
	if u.SMS > 0 {
		text += fmt.Sprintf(", %d SMS", u.SMS)
	}
	if u.Events > 0 {
		text += fmt.Sprintf(", %d events", u.Events)
	}
	return text
}
