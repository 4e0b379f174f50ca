package skyfile

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"baton/internal/model/orbit"
)

const kmPerNauticalMile = 1.852

// trackPoint is a position of a track, and its time as the file has it.
type trackPoint struct {
	orbit.Position
	time string
}

// ReadTrack reads a ship's track, as CSV or GPX. With a speed, the ship passes the points in the file's order, and needs no times.
func ReadTrack(path string, knots float64) (orbit.Track, error) {
	return readFile(path, func(text []byte) ([]orbit.Fix, error) {
		parse := parseTrackCSV
		if bytes.HasPrefix(bytes.TrimSpace(text), []byte("<")) {
			parse = parseGPX
		}
		switch points, err := parse(string(text)); {
		case err != nil:
			return nil, err
		case len(points) == 0:
			return nil, errors.New("it lists no position")
		case knots > 0:
			return atSpeed(points, knots), nil
		default:
			return byTheirTimes(points)
		}
	})
}

func atSpeed(points []trackPoint, knots float64) orbit.Track {
	const centuryHours = 100 * 365 * 24 // well within a time.Duration
	track, hours := make(orbit.Track, len(points)), 0.0
	for i, p := range points {
		hours += p.KmTo(points[max(i-1, 0)].Position) / kmPerNauticalMile / knots
		track[i] = orbit.Fix{Position: p.Position, After: time.Duration(min(hours, centuryHours) * float64(time.Hour))}
	}
	return track
}

// addPoint leaves out the position by which AIS says that it has none.
func addPoint(points []trackPoint, latText, lonText, timeText string) ([]trackPoint, error) {
	at, err := parsePosition(latText, lonText)
	if err != nil || at.LatDeg == 91 {
		return points, err
	}
	return append(points, trackPoint{at, timeText}), orbit.Place{LatDeg: &at.LatDeg, LonDeg: &at.LonDeg}.Check()
}

// parseGPX reads all of a file's tracks as one; or else its routes, or else its waypoints.
func parseGPX(text string) (points []trackPoint, err error) {
	type waypoint struct {
		Lat  string `xml:"lat,attr"`
		Lon  string `xml:"lon,attr"`
		Time string `xml:"time"`
	}
	var file struct {
		XMLName   xml.Name   `xml:"gpx"`
		Tracks    []waypoint `xml:"trk>trkseg>trkpt"`
		Routes    []waypoint `xml:"rte>rtept"`
		Waypoints []waypoint `xml:"wpt"`
	}
	if err := newXMLDecoder(text).Decode(&file); err != nil {
		return nil, fmt.Errorf("it is not GPX: %w", err)
	}
	listed := file.Tracks
	if len(listed) == 0 {
		listed = file.Routes
	}
	if len(listed) == 0 {
		listed = file.Waypoints
	}
	for i, w := range listed {
		if len(file.Tracks) == 0 {
			w.Time = "" // it says when the point was drawn
		}
		points, err = addPoint(points, strings.TrimSpace(w.Lat), strings.TrimSpace(w.Lon), strings.TrimSpace(w.Time))
		if err != nil {
			return nil, fmt.Errorf("point %d: %w", i+1, err)
		}
	}
	return points, nil
}

// These match titles as plainTitle leaves them.
var (
	timeTitle = regexp.MustCompile(`^(utc|gps|base|position|unix)?(datetime|timestamp|time|epoch)(utc|gmt|ms)?$|^utc$`)
	dateTitle = regexp.MustCompile(`^(utc|gps)?date(utc|gmt)?$`)
	shipTitle = regexp.MustCompile(`^mmsi$`)
)

// cellTitled returns a function that gives a row's cell in the first column with such a title, or nothing.
func (h header) cellTitled(title *regexp.Regexp) func(cells []string) string {
	column := slices.IndexFunc(h.titles, func(t string) bool { return title.MatchString(plainTitle(t)) })
	return func(cells []string) string { return cellAt(cells, column) }
}

func cellAt(cells []string, column int) string {
	if column < 0 || column >= len(cells) {
		return ""
	}
	return cells[column]
}

func parseTrackCSV(text string) (points []trackPoint, err error) {
	lines := strings.Split(newlines.Replace(text), "\n")
	h, err := findHeader(lines, "time,lat,lon, or GPX")
	if err != nil {
		return nil, err
	}
	dateOf, timeOf, shipOf := h.cellTitled(dateTitle), h.cellTitled(timeTitle), h.cellTitled(shipTitle)
	var ship string
	err = h.eachRow(lines, func(cells []string) (err error) {
		ship = cmp.Or(ship, shipOf(cells))
		if other := cmp.Or(shipOf(cells), ship); other != ship {
			return fmt.Errorf("the MMSI %.20q is not that of the rows before, %.20q; keep only one ship's", other, ship)
		}
		when := timeOf(cells)
		if when == "" || timeOfDay.MatchString(when) {
			when = strings.TrimSpace(dateOf(cells) + " " + when)
		}
		latText, lonText, err := h.degrees(cells)
		if err != nil {
			return err
		}
		points, err = addPoint(points, latText, lonText, when)
		return err
	})
	return points, err
}
