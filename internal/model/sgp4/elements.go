package sgp4

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"
)

// Elements are a satellite's mean elements, as a TLE or an OMM gives them.
type Elements struct {
	Name           string    `yaml:"name,omitempty"`
	Catalog        int       `yaml:"catalog"` // its NORAD catalogue number
	Epoch          time.Time `yaml:"epoch"`
	MeanMotion     float64   `yaml:"mean_motion"` // orbits a day
	Eccentricity   float64   `yaml:"eccentricity"`
	InclinationDeg float64   `yaml:"inclination_deg"`
	NodeDeg        float64   `yaml:"node_deg"`    // right ascension of the ascending node
	PerigeeDeg     float64   `yaml:"perigee_deg"` // argument of perigee
	AnomalyDeg     float64   `yaml:"anomaly_deg"` // mean anomaly
	Drag           float64   `yaml:"bstar"`       // B*, per Earth radius
}

// Check reports a value that no satellite of the Earth can have.
func (e Elements) Check() error {
	for _, v := range []struct {
		name               string
		value, least, most float64
	}{
		{"the year of the epoch", float64(e.Epoch.Year()), 1957, 2200},
		{"the mean motion", e.MeanMotion, 1e-6, 20},
		{"the eccentricity", e.Eccentricity, 0, 0.9999999},
		{"the inclination", e.InclinationDeg, 0, 180},
		{"the ascending node", e.NodeDeg, -360, 360},
		{"the argument of perigee", e.PerigeeDeg, -360, 360},
		{"the mean anomaly", e.AnomalyDeg, -360, 360},
		{"BSTAR", e.Drag, -100, 100},
	} {
		if math.IsNaN(v.value) || v.value < v.least || v.value > v.most {
			return fmt.Errorf("%s is %v; it must be from %v to %v", v.name, v.value, v.least, v.most)
		}
	}
	return nil
}

// The layouts of a TLE's lines. A group is a field that SGP4 needs, and every field has fixed columns.
var (
	firstLine  = regexp.MustCompile(`^1 ([ \dA-HJ-NP-Z][ \d]{3}\d).{10} (\d\d)([ \d]{2}\d\.\d{8}) .{10} .{8} ([ +-])(\d{5})([ +-]\d) (.) .{4}\d$`)
	secondLine = regexp.MustCompile(`^2 (.{5})` + strings.Repeat(angleField, 2) + ` (\d{7})` + strings.Repeat(angleField, 2) + ` ([ \d]\d\.\d{8}).{5}\d$`)
)

const (
	angleField = ` (  \d\.\d{4}|[ \d]\d\d\.\d{4})`
	tleColumns = 69
	// alpha5 are the digits of a catalogue number's first column, which counts tens of thousands.
	alpha5 = "0123456789ABCDEFGHJKLMNPQRSTUVWXYZ"
)

// ParseTLE reads the two lines of a two-line element set.
func ParseTLE(first, second string) (Elements, error) {
	a, err := tleFields("first", first, firstLine)
	if err != nil {
		return Elements{}, err
	}
	b, err := tleFields("second", second, secondLine)
	if err != nil {
		return Elements{}, err
	}
	if a[1] != b[1] {
		return Elements{}, fmt.Errorf("its first line is of satellite %s, and its second of %s", a[1], b[1])
	}
	if err := CheckEphemerisType(a[7]); err != nil {
		return Elements{}, err
	}
	year := 1957 + (int(decimal(a[2]))+43)%100
	day := decimal(a[3])
	if day < 1 || day >= 367 {
		return Elements{}, fmt.Errorf("its epoch is day %v of the year", day)
	}
	e := Elements{
		Catalog:        10_000*strings.IndexByte(alpha5, a[1][0]) + int(decimal(a[1][1:])),
		Epoch:          time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC).Add(time.Duration((day - 1) * float64(24*time.Hour))).Round(time.Microsecond),
		Drag:           decimal(a[4] + "." + a[5] + "e" + a[6]),
		InclinationDeg: decimal(b[2]), NodeDeg: decimal(b[3]), Eccentricity: decimal("." + b[4]),
		PerigeeDeg: decimal(b[5]), AnomalyDeg: decimal(b[6]), MeanMotion: decimal(b[7]),
	}
	return e, e.Check()
}

// CheckEphemerisType refuses elements that were fitted for another model, such as SGP4-XP.
func CheckEphemerisType(kind string) error {
	if kind != "" && kind != "0" && kind != "2" {
		return fmt.Errorf("its ephemeris type is %.10q; only elements for SGP4, of type 0, can be used", kind)
	}
	return nil
}

// tleFields returns the groups of a line's layout. Spaces that pad a field are zeros in it, and one that stands for a sign is too.
func tleFields(which, line string, layout *regexp.Regexp) ([]string, error) {
	if len(line) != tleColumns {
		return nil, fmt.Errorf("its %s line has %d columns, where a TLE has %d", which, len(line), tleColumns)
	}
	fields := layout.FindStringSubmatch(line)
	if fields == nil {
		return nil, fmt.Errorf("its %s line does not have a TLE's fields in their columns", which)
	}
	sum := 0
	for _, c := range []byte(strings.ReplaceAll(line[:tleColumns-1], "-", "1")) {
		if '0' <= c && c <= '9' {
			sum += int(c - '0')
		}
	}
	if sum%10 != int(line[tleColumns-1]-'0') {
		return nil, errors.New("its " + which + " line fails its checksum")
	}
	for i, field := range fields {
		fields[i] = strings.ReplaceAll(field, " ", "0")
	}
	return fields, nil
}

func decimal(field string) float64 {
	v, _ := strconv.ParseFloat(field, 64) // the layouts admit only numbers
	return v
}
