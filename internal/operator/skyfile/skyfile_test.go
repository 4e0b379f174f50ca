package skyfile

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"baton/internal/model/orbit"
)

func describe(places []orbit.Place) string {
	var lines []string
	for _, p := range places {
		lines = append(lines, fmt.Sprintf("%s|%.2f|%.2f|%d|%d", p.Name, *p.LatDeg, *p.LonDeg, p.Weight, p.Ground))
	}
	return strings.Join(lines, "\n")
}

func save(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "places")
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func collection(geometry, properties string) string {
	return `{"type": "FeatureCollection", "features": [{"type": "Feature", "geometry": ` + geometry + `, "properties": ` + properties + `}]}`
}

func TestBothFormatsGiveTheSamePlaces(t *testing.T) {
	const want = "Galveston|29.30|-94.80|600|0\nKey West, Florida|24.55|-81.78|1200|0\nSão Miguel|37.75|-25.50|40|0\nDodge City|37.80|-100.00|3|0"
	for _, path := range []string{"testdata/cells.csv", "testdata/cells.geojson"} {
		places, err := ReadPlaces(path)
		if err != nil || describe(places) != want {
			t.Errorf("%s: got %q, %v", path, describe(places), err)
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	const want = "São Miguel|37.75|-25.50|1200|2"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String("name\tlat\tlon\tweight\tground\r\nSão Miguel\t37.75\t-25.5\t1200\t2\r\n")
	for _, text := range []string{
		utf16,
		"\ufeffOur sites\r\n\r\nLongitude (deg);Latitude (deg);Name;Phones;Ground;Notes\r\n−25,5;37,75;São Miguel;1\u00a0200;ground-2;x\r\n;;;;;\r\n",
		"name,lat,lng,weight,ground\r# a note\rSão\x00Miguel, 37.75°N, 25.5 W, 1200.0, 2\r",
		collection(`{"type": "Polygon", "coordinates": [[[-25.6, 37.7], [-25.4, 37.7], [-25.4, 37.8], [-25.6, 37.8], [-25.6, 37.7]]]}`, `{"Name": "São Miguel", "weight": "1200", "ground": 2, "lat": null}`),
	} {
		places, err := ReadPlaces(save(t, text))
		if err != nil || describe(places) != want {
			t.Errorf("%q: got %q, %v", text, describe(places), err)
		}
	}
	places, err := ReadPlaces(save(t, collection(`{"type": "Polygon", "coordinates": [[[179, -1], [-177, -1], [-177, 1], [179, 1], [179, -1]]]}`, "null")))
	if err != nil || *places[0].LonDeg > -178.99 || *places[0].LonDeg < -179.01 {
		t.Errorf("a polygon across the antimeridian gave %q, %v", describe(places), err)
	}
}

func TestBadFilesAreRefusedWithThePlaceAndTheCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                                "no line names the columns",
		"lat,lon\n":                       "it lists no place",
		"title\nlat,lon\n1,2\n\n95,2":     "line 5: the latitude is 95",
		"lat,lon\n29,3,-94,8":             "line 2: it has 4 cells",
		"lat,lon\n29.3 W,94":              `the latitude "29.3 W"`,
		"lat,lon\n29.3,-94 W":             `the longitude "-94 W"`,
		"lat,lon\n29.3":                   `the longitude ""`,
		"lat,lon\n1e999,0":                "the latitude is +Inf",
		"lat;lon;weight\n1;2;1.200":       `the weight "1.200"`,
		"lat,lon,weight\n1,2,0":           `the weight "0"`,
		"lat,y,lon\n1,1.1,2":              `"lat" and "y" mean the same`,
		"name,lat,lon\n#REF!,x,2":         "line 2",
		"name,lat,lon\n\"open,1,2\nb,3,4": "line 2",
		"name,lat,lon\nS\xe3o Miguel,1,2": "not UTF-8",
		"{\n\"type\": \"Feature\",\n}":    "line 3",
		`{"type": "Topology"}`:            "must be a FeatureCollection",
		"lat,lon" + strings.Repeat("\n1,2", orbit.MaxCells+1):               "the most is 250000",
		collection(`{"type": "Point", "coordinates": [29.3, -94.8]}`, "{}"): "feature 1: the latitude is -94.8",
		collection(`{"type": "Point", "coordinates": [1, null]}`, "{}"):     "feature 1: its coordinates are not numbers",
		collection(`{"type": "Polygon", "coordinates": []}`, "{}"):          "its coordinates are not numbers",
		collection("null", "{}"): "must be a Point or a Polygon",
	} {
		_, err := ReadPlaces(save(t, text))
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80q: got %v, want %q", text, err, want)
		}
	}
}

func TestNoCellAboveTheHeaderIsLost(t *testing.T) {
	for top, want := range map[string]string{
		"austin,1,-90\nboston,2,-91":   "line 1: this row is above the header, which is in line 3",
		"Our sites\n\n,30.3 N, 97.7 W": "line 3: this row is above",
		"\"two\nlines\",1,2":           "line 2: this row is above",
		"Our sites,2026,\n# old,1,2":   "",
	} {
		places, err := ReadPlaces(save(t, top+"\nname,lat,lon\nomaha,5,-94\n"))
		if want == "" && len(places) != 1 || want != "" && (err == nil || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q: got %d places and %v, want %q", top, len(places), err, want)
		}
	}
}
