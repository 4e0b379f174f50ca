package judge

import (
	"slices"
	"testing"

	"baton/internal/verify/audit/record"
)

var textSpoilers = []spoiler{
	{TextsArrive, "lost", func(st story) { delete(st, "long read") }},
	{TextsArrive, "not in the mailbox", func(st story) { st["mailbox"].Units = 0 }},
	{TextsDelivered, "reported to a served phone's mailbox", func(st story) {
		sender := st["text report"].Phone
		delete(st, "text report")
		e := st.again("mailbox", 81*s)
		e.Phone, e.Units, e.Bytes = sender, 0, 1
	}},
	{TextsDelivered, "left in a served phone's mailbox", func(st story) { delete(st, "long read"); st.again("mailbox", 81*s).Phone = 3 }},
	{TextsOnce, "twice", func(st story) { st.again("text read", 30*s) }},
	{TextsOnce, "reported twice", func(st story) { st.again("text report", 30*s) }},
	{TextsInOrder, "overtaken", func(st story) { st["text read"].At = 25 * s }},
	{TextsIntact, "changed", func(st story) { st["long read"].Text = "half of it" }},
	{TextsIntact, "at another phone", func(st story) { st["long read"].Phone = 4 }},
	{TextsIntact, "made up", func(st story) { st.again("long read", 30*s).Position = 9 }},
	{TextsBilled, "twice", func(st story) { st.again("text bill", 72400*ms).Position = 6 }},
	{TextsBilled, "never", func(st story) { delete(st, "warning bill") }},
	{TextsBilled, "an SMS short", func(st story) { st["long bill"].Units-- }},
	{TextsBilled, "to a stranger too", func(st story) { e := st.again("text bill", 72400*ms); e.Position, e.Phone = 6, 4 }},
	{ReportsTrue, "never made", func(st story) { delete(st, "text report") }},
	{ReportsTrue, "delivered to nobody", func(st story) { delete(st, "text read") }},
	{ReportsTrue, "failed long before its receiver was deleted", func(st story) {
		delete(st, "text read")
		st["text report"].Text = "unknown_number"
		st["x"] = &record.Event{Kind: record.Change, Phone: 3, Since: 50 * s, At: 50 * s, Text: record.Delete}
	}},
	{ReportsTrue, "failed for no reason", func(st story) { delete(st, "text read"); st["text report"].Text = "unknown_number" }},
}

func TestALetterMayBeRepeatedOnlyIfItsAcknowledgementWasInDoubt(t *testing.T) {
	st := soundUEs()
	again := st.again("text read", 30*s)
	for doubts, broken := range []bool{true, false} {
		if again.Bytes = int64(doubts); slices.Contains(st.judge(t, "").Broken(), TextsOnce) != broken {
			t.Errorf("with %d doubts, broken should be %v", doubts, broken)
		}
	}
}

func TestATextMayBePassedOnlyAfterARestartBesideACoreThatWasCutOff(t *testing.T) {
	for _, c := range []struct {
		restarts bool
		faults   string
		broken   bool
	}{
		{true, "cut b 1009 1024\nupgrade b 1025 1030\n", false},
		{true, "cut b 1009 1024\n", true},
		{false, "cut b 1009 1024\nupgrade b 1025 1030\n", true},
		{true, "cut far 1009 1024\nupgrade b 1025 1030\n", true},
		{true, "hurt b 1009 1024\nupgrade b 1025 1030\n", true},
	} {
		st := sound()
		if st["text read"].At = 25 * s; c.restarts {
			st["x"] = &record.Event{Kind: record.Restart, At: 15 * s}
		}
		if slices.Contains(st.judge(t, c.faults).Broken(), TextsInOrder) != c.broken {
			t.Errorf("%+v", c)
		}
	}
}

// Bug 2577.
func TestAStarvedRollCallExcusesATextThatWaitsButNotOneThatIsGone(t *testing.T) {
	for waits, broken := range [][]Rule{{TextsArrive}, nil} {
		st := sound()
		delete(st, "long read")
		box := st.again("mailbox", 81*s)
		box.Phone, box.Units = 3, uint32(waits)
		st["full"] = &record.Event{Kind: record.Crowded, At: 80 * s}
		if v := st.judge(t, ""); !slices.Equal(v.Broken(), broken) || slices.Contains(v.Unjudged, TextsDelivered) != (waits == 1) {
			t.Errorf("with %d in the mailbox:\n%v", waits, v)
		}
	}
}
