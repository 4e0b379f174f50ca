package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/model"
)

func TestATimeOfDayIsTheLatestSuchInTheMachinesZone(t *testing.T) {
	now := time.Date(2027, 1, 5, 15, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"14:02": "2027-01-05T13:02:00Z", "15:30:09": "2027-01-04T14:30:09Z", "90m": "2027-01-05T12:30:00Z", "2027-01-02 14:02": "2027-01-02T13:02:00Z",
		"2027-01-02T14:02:00Z": "2027-01-02T14:02:00Z", "25:00": "", "": "", "-1h": "",
	} {
		got, _, err := parseMoment(text, now)
		if (err != nil) != (want == "") || err == nil && got.UTC().Format(time.RFC3339) != want {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}

// Bug 760. A killed replica, or a former home, may have events from before the record is whole.
func TestAHistoryDoesNotDenyItsEarliestLines(t *testing.T) {
	var said strings.Builder
	cmd, since := &cobra.Command{}, time.Unix(1_800_000_000, 0)
	cmd.SetErr(&said)
	sayCoverage(cmd, &model.Coverage{KeptSince: since})
	if want := "before " + local(since) + " may be missing"; !strings.Contains(said.String(), want) {
		t.Errorf("it says %q", &said)
	}
}

// Bug 852.
func TestAPeriodMayEndLaterToday(t *testing.T) {
	cmd := &cobra.Command{}
	momentFlag(cmd, "since", "")
	momentFlag(cmd, "until", "")
	end := time.Now().Add(10 * time.Minute).Truncate(time.Minute)
	if err := cmd.ParseFlags([]string{"--since", "30m", "--until", end.Format("15:04")}); err != nil {
		t.Fatal(err)
	}
	if got := momentsOf(cmd, "since", "until").Get("until"); got != end.Format(time.RFC3339) {
		t.Errorf("it ends at %s, and not at %v", got, end)
	}
}

// Bug 982.
func TestAtStandsForAllOfTheMinuteOrDayThatItNames(t *testing.T) {
	for text, want := range map[string]time.Duration{"14:02": time.Minute, "2027-01-05 14:02": time.Minute, "2027-01-05": 24 * time.Hour, "14:02:00": 0, "90m": 0} {
		cmd := whoHadCommand(new(string))
		if err := cmd.Flags().Set("at", text); err != nil {
			t.Fatal(err)
		}
		query := momentsOf(cmd, "at")
		from, _ := time.Parse(time.RFC3339, query.Get("at"))
		until, _ := time.Parse(time.RFC3339, query.Get("at_until"))
		if got := max(until.Sub(from), 0); got != want {
			t.Errorf("%s asks for %v", text, query)
		}
	}
}
