package skyfile

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"baton/internal/model/orbit"
)

// field is a column of a CSV file, or a property of a GeoJSON feature.
type field int

const (
	name field = iota
	lat
	lon
	weight
	ground
	geometry // as WKT
	fields
)

var fieldsByTitle = map[string]field{
	"name": name, "weight": weight, "phones": weight, "ground": ground,
	"lat": lat, "latitude": lat, "y": lat,
	"lon": lon, "longitude": lon, "long": lon, "lng": lon, "x": lon,
	"wkt": geometry, "wktgeom": geometry, "geometry": geometry, "geom": geometry, "thegeom": geometry, "shape": geometry,
}

// titleInDegrees matches a coordinate's title that ends in its unit. Any other unit, such as radians, stays unknown.
var titleInDegrees = regexp.MustCompile(`^(lat|latitude|lon|long|longitude|lng)(?:in)?(?:decimal)?(?:deg|degs|degree|degrees|dd)$`)

// fieldTitled takes no notice of case, spaces, punctuation and a unit of degrees.
func fieldTitled(title string) (field, bool) {
	f, known := fieldsByTitle[titleInDegrees.ReplaceAllString(plainTitle(title), "$1")]
	return f, known
}

// plainTitle leaves a title's letters, in lower case, and its digits.
func plainTitle(title string) string {
	return strings.Map(func(r rune) rune {
		if !unicode.IsLetter(r) && !unicode.IsDigit(r) {
			return -1
		}
		return unicode.ToLower(r)
	}, title)
}

// record is the text of one place's fields.
type record [fields]string

// wholeNumber refuses 1.200 and 1,200 alike: either may be twelve hundred, or a little over one.
var wholeNumber = regexp.MustCompile(`^\+?([0-9]{1,10})(?:[.,](?:00?|0{4,}))?$`)

func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }

// plainName leaves single spaces between a name's words, and no control character.
func plainName(text string) string { return strings.Join(strings.FieldsFunc(text, isBlank), " ") }

// place reads all but the position.
func (r record) place(at orbit.Position) (orbit.Place, error) {
	p := orbit.Place{Name: plainName(r[name]), LatDeg: &at.LatDeg, LonDeg: &at.LonDeg}
	for _, number := range []struct {
		what, text string
		into       *int
	}{{"weight", r[weight], &p.Weight}, {"ground core", strings.TrimPrefix(strings.ToLower(r[ground]), "ground-"), &p.Ground}} {
		if number.text == "" {
			continue
		}
		digits := wholeNumber.FindStringSubmatch(strings.Join(strings.Fields(number.text), ""))
		if digits != nil {
			*number.into, _ = strconv.Atoi(digits[1]) // the pattern admits only digits
		}
		if *number.into == 0 {
			return p, fmt.Errorf("the %s %.40q is not a whole number from 1 up, written with digits only", number.what, number.text)
		}
	}
	return p, p.Check()
}

var decimalDegrees = regexp.MustCompile(`^([-+−]?)([0-9]+(?:[.,][0-9]*)?|[.,][0-9]+)([eE][-+]?[0-9]+)? ?°? ?([NSEWnsew]?)$`)

// parseDegrees reads 29.8, -95,4 or 95.4°W. The hemispheres are the positive one and then the negative.
func parseDegrees(what, text, hemispheres string) (float64, error) {
	parts := decimalDegrees.FindStringSubmatch(text)
	if parts == nil || !strings.Contains(hemispheres, strings.ToUpper(parts[4])) || parts[1] != "" && parts[4] != "" {
		return 0, fmt.Errorf("the %s %.40q is not in decimal degrees, such as -29.8 or 29.8 %c", what, text, hemispheres[1])
	}
	degrees, _ := strconv.ParseFloat(strings.Replace(parts[2], ",", ".", 1)+parts[3], 64) // too large reads as infinite, which Place.Check refuses
	if parts[1] != "" && parts[1] != "+" || strings.EqualFold(parts[4], hemispheres[1:]) {
		degrees = -degrees
	}
	return degrees, nil
}

func parsePosition(latText, lonText string) (orbit.Position, error) {
	latDeg, latErr := parseDegrees("latitude", latText, "NS")
	lonDeg, lonErr := parseDegrees("longitude", lonText, "EW")
	return orbit.Position{LatDeg: latDeg, LonDeg: lonDeg}, cmp.Or(latErr, lonErr)
}
