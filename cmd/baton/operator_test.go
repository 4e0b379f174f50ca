package main

import "testing"

func TestAnAmountIsExact(t *testing.T) {
	for text, want := range map[string]uint64{
		"4.1GB": 4_100_000_000, "8.2 MB": 8_200_000, "1.5GiB": 3 << 29, "2.01k": 2010, "010": 10, "0": 0,
		"9007199254740993": 1<<53 + 1, "0.1KiB": 102,
	} {
		if got, err := parseBytes(text); got != want || err != nil {
			t.Errorf("%s is %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "1,5GB", "1.000", "1.5B", "-1", "1e3", "5Gbit", "99999999PB"} {
		if got, err := parseBytes(text); err == nil {
			t.Errorf("%q was taken for %d", text, got)
		}
	}
}
