package skyfile

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const gpxRoute = `<gpx><wpt lat="9" lon="9"/><rte><rtept lat="55" lon="-7.5"><time>2027-01-02T05:00:00Z</time></rtept><rtept lat="56" lon="-7.5"><time>2027-01-02T05:00:01Z</time></rtept></rte></gpx>`

func TestTracksAsPeopleSaveThem(t *testing.T) {
	for name, c := range map[string]struct {
		text  string
		knots float64
	}{
		"AIS, out of order":       {text: "MMSI,BaseDateTime,LAT,LON,SOG,VesselName\n7,2027-01-03T01:00:00,56,-7.5,9,\"A, B\"\n7,2027-01-02T23:00:00,55,-7.5,9,\n"},
		"AIS, with a missing fix": {text: "# Timestamp,MMSI,Latitude,Longitude\n31/01/2027 23:00:00,7,55,-7.5\n31/01/2027 23:30:00,7,91.0,0\n01/02/2027 01:00:00,7,56,-7.5\n"},
		"an American spreadsheet": {text: "\ufeffMy voyage\r\nTime (UTC),Lat,Long\r\n1/31/27 11:00 PM,55 N,7.5 W\r\n2/1/27 1:00 am,56 N,7.5 W\r\n,,\r\n"},
		"a German one":            {text: "Date;Time;Lat;Lon\n02.01.2027;23:00;55;-7,5\n03.01.2027;01:00;56;-7,5"},
		"one day, in any order":   {text: "time,lat,lon\n1/2/2027 3:00,55,-7.5\n1/2/2027 5:00,56,-7.5"},
		"zones":                   {text: "date,timestamp,lat,lon\n2027/01/02,2027/01/02 05:00:00 UTC,55,-7.5\n2027/01/02,2027-01-02T12:30:00.000+05:30,56,-7.5"},
		"Unix times":              {text: "lon\tlat\ttimestamp\n-7.5\t55\t1800000000.0\n-7.5\t56\t1800007200000"},
		"no times":                {"lat,lon\n55,-7.5\n56,-7.5", 30},
		"a GPX route":             {gpxRoute, 30},
		"a GPX track": {text: `<?xml version="1.0" encoding="ISO-8859-1"?><gpx version="1.1" xmlns="http://www.topografix.com/GPX/1/1"><wpt lat="9" lon="9"/><trk>
			<trkseg><trkpt lon="-7.5" lat="55"><ele>0</ele><time> 2027-01-02T05:00:00Z </time><extensions><x:time>1</x:time></extensions></trkpt></trkseg>
			<trkseg><trkpt lat="56" lon="-7.5"><time>2027-01-02T07:00:00.000Z</time></trkpt></trkseg></trk></gpx>`},
	} {
		track, err := ReadTrack(save(t, c.text), c.knots)
		for i := range track {
			track[i].After = track[i].After.Round(time.Minute)
		}
		if got := fmt.Sprint(track); err != nil || got != "[{{55 -7.5} 0s} {{56 -7.5} 2h0m0s}]" {
			t.Errorf("%s: %s, %v", name, got, err)
		}
	}
}

func TestBadTracksAreRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                     "time,lat,lon, or GPX",
		"time,lat,lon\n":       "no position",
		"<kml></kml>":          "not GPX",
		gpxRoute[:60]:          "not GPX",
		gpxRoute:               "--knots",
		`<gpx><wpt/></gpx>`:    "point 1: the latitude",
		"lat,lon\n1,2\n-122,3": "line 3",

		"mmsi,lat,lon\n7,1,2\n8,1,2":                     "one ship",
		"time,lat,lon\n2027-01-02,1,2\nnoon,1,2":         `position 2, "noon"`,
		"time,lat,lon\n1970-01-01,1,2\n2027-01-02,1,2":   "five years",
		"time,lat,lon\n01/02/2027,1,2\n01/03/2027,1,2.5": "the day or with the month",
	} {
		if _, err := ReadTrack(save(t, text), 0); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}
