package skyfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/model/orbit"
)

// The two ways to read a date that ends in its year.
const (
	dayFirst   = "2-1-2006"
	monthFirst = "1-2-2006"
)

var (
	timeOfDay = regexp.MustCompile(`^[0-9]{1,2}:`)
	// unixTime matches seconds, or else milliseconds.
	unixTime = regexp.MustCompile(`^([0-9]{9,10}(?:\.[0-9]+)?)$|^[0-9]{12,13}$`)
	// dateAndTime matches the three numbers of a date, hours and minutes, seconds, AM or PM, and the hours and minutes of a zone.
	dateAndTime = regexp.MustCompile(`^(\d+)[-/.](\d+)[-/.](\d+)(?:(?:T|,? +)(\d+:\d\d)(:\d\d(?:[.,]\d+)?)? ?([AP]M)? ?(?:Z|UTC|GMT)?(?:([-+]\d\d):?(\d\d)?)?)?$`)
)

// parseTime takes a time with no zone for UTC.
func parseTime(text, order string) (time.Time, bool) {
	if parts := unixTime.FindStringSubmatch(text); parts != nil {
		ms, _ := strconv.ParseFloat(text, 64) // the pattern admits only numbers
		if parts[1] != "" {
			ms *= 1000
		}
		return time.UnixMilli(int64(ms)), true
	}
	parts := dateAndTime.FindStringSubmatch(strings.ToUpper(text))
	if parts == nil {
		return time.Time{}, false
	}
	date, clock := parts[1:4], " 15:04:05"
	switch {
	case len(date[0]) == 4:
		order = "2006-1-2"
	case text[len(date[0])] == '.':
		order = dayFirst
	}
	if len(date[0]) != 4 && len(date[2]) == 2 {
		date[2] = "20" + date[2]
	}
	if parts[6] != "" {
		clock = " 3:04:05PM"
	}
	whole := strings.Join(date, "-") + " " + cmp.Or(parts[4], "0:00") + cmp.Or(parts[5], ":00") + parts[6] + " " + cmp.Or(parts[7], "+00") + cmp.Or(parts[8], "00")
	at, err := time.Parse(order+clock+" -0700", whole)
	return at, err == nil
}

// byTheirTimes reads the dates both ways, and fails if that gives two tracks.
func byTheirTimes(points []trackPoint) (orbit.Track, error) {
	track, other := timed(points, dayFirst), timed(points, monthFirst)
	switch read := max(len(track), len(other)); {
	case read < len(points) && points[read].time == "":
		return nil, fmt.Errorf("position %d has no time; give each one, or give the ship's speed with --knots", read+1)
	case read < len(points):
		return nil, fmt.Errorf("the time of position %d, %.40q, is not such as 2027-01-02 05:07:01, or is over five years from the first", read+1, points[read].time)
	case len(track) < len(other):
		track = other
	case len(track) == len(other) && !slices.Equal(track, other):
		return nil, fmt.Errorf("its dates, such as %.40q, may begin with the day or with the month; write them as 2027-01-02", points[0].time)
	}
	slices.SortStableFunc(track, func(a, b orbit.Fix) int { return cmp.Compare(a.After, b.After) })
	earliest := track[0].After
	for i := range track {
		track[i].After -= earliest
	}
	return track, nil
}

// longestVoyage is far less than the error of a receiver whose clock is not set.
const longestVoyage = 5 * 365 * 24 * time.Hour

// timed counts the points' times from the first's. It stops at one that it cannot read or believe.
func timed(points []trackPoint, order string) (track orbit.Track) {
	first, _ := parseTime(points[0].time, order)
	for _, p := range points {
		at, ok := parseTime(p.time, order)
		if !ok || at.Sub(first).Abs() > longestVoyage {
			break
		}
		track = append(track, orbit.Fix{Position: p.Position, After: at.Sub(first)})
	}
	return track
}
