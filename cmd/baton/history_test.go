package main

import (
	"testing"
	"time"
)

func TestATimeOfDayIsTheLatestSuchInTheMachinesZone(t *testing.T) {
	now := time.Date(2027, 1, 5, 15, 0, 0, 0, time.FixedZone("", 3600))
	for text, want := range map[string]string{
		"14:02": "2027-01-05T13:02:00Z", "15:30:09": "2027-01-04T14:30:09Z", "90m": "2027-01-05T12:30:00Z", "2027-01-02 14:02": "2027-01-02T13:02:00Z",
		"2027-01-02T14:02:00Z": "2027-01-02T14:02:00Z", "25:00": "", "": "", "-1h": "",
	} {
		got, err := parseMoment(text, now)
		if (err != nil) != (want == "") || err == nil && got.UTC().Format(time.RFC3339) != want {
			t.Errorf("%q gave %v, %v", text, got, err)
		}
	}
}
