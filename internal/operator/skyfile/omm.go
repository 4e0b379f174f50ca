package skyfile

import (
	"cmp"
	"encoding/json"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/model/sgp4"
)

// omm is an Orbit Mean-Elements Message (CCSDS 502.0-B): its values by their keywords.
type omm map[string]string

func keyword(title string) string { return strings.ToUpper(strings.Join(strings.Fields(title), "_")) }

// sgp4Only holds the values that an OMM must have, where it has them at all, for SGP4 to give its true positions.
var sgp4Only = [][]string{{"MEAN_ELEMENT_THEORY", "SGP4", "SGP/SGP4"}, {"REF_FRAME", "TEME"}, {"TIME_SYSTEM", "UTC"}, {"CENTER_NAME", "EARTH"}}

func (m omm) elements() (sgp4.Elements, error) {
	e := sgp4.Elements{Name: plainName(m["OBJECT_NAME"])}
	for _, allowed := range sgp4Only {
		if value := m[allowed[0]]; value != "" && !slices.Contains(allowed[1:], strings.ToUpper(value)) {
			return e, fmt.Errorf("its %s is %.40q; it must be %s", allowed[0], value, allowed[1])
		}
	}
	digits := wholeNumber.FindStringSubmatch(m["NORAD_CAT_ID"])
	if digits == nil {
		return e, fmt.Errorf("its NORAD_CAT_ID, %.40q, is not a whole number", m["NORAD_CAT_ID"])
	}
	e.Catalog, _ = strconv.Atoi(digits[1]) // the pattern admits only digits
	var err error
	e.Epoch, err = parseEpoch(m["EPOCH"])
	if err != nil {
		return e, err
	}
	for _, number := range []struct {
		keyword string
		into    *float64
	}{
		{"MEAN_MOTION", &e.MeanMotion}, {"ECCENTRICITY", &e.Eccentricity}, {"INCLINATION", &e.InclinationDeg}, {"RA_OF_ASC_NODE", &e.NodeDeg},
		{"ARG_OF_PERICENTER", &e.PerigeeDeg}, {"MEAN_ANOMALY", &e.AnomalyDeg}, {"BSTAR", &e.Drag},
	} {
		// No element reaches a thousand, so a comma can only be a decimal one.
		*number.into, err = strconv.ParseFloat(strings.Replace(m[number.keyword], ",", ".", 1), 64)
		if err != nil {
			return e, fmt.Errorf("its %s, %.40q, is not a number", number.keyword, m[number.keyword])
		}
	}
	return e, cmp.Or(sgp4.CheckEphemerisType(strings.TrimSuffix(m["EPHEMERIS_TYPE"], ".0")), e.Check())
}

// parseEpoch insists on seconds, which a spreadsheet drops: a satellite flies 450 km in a minute.
func parseEpoch(text string) (time.Time, error) {
	for _, layout := range []string{"2006-01-02T15:04:05", time.RFC3339, "2006-002T15:04:05", "2006-002T15:04:05Z07:00"} {
		if at, err := time.Parse(layout, strings.Replace(text, " ", "T", 1)); err == nil {
			return at.UTC(), nil
		}
	}
	return time.Time{}, fmt.Errorf("its EPOCH, %.40q, is not a time such as 2027-01-02T05:07:01.527168", text)
}

func elementsOf(messages []omm) ([]sgp4.Elements, error) {
	all := make([]sgp4.Elements, len(messages))
	for i, m := range messages {
		var err error
		all[i], err = m.elements()
		if err != nil {
			return nil, fmt.Errorf("satellite %d, %.40q: %w", i+1, m["OBJECT_NAME"], err)
		}
	}
	return all, nil
}

// parseOMMJSON reads a list of objects, or one. Numbers may be quoted, as Space-Track's are.
func parseOMMJSON(text string) ([]sgp4.Elements, error) {
	if strings.HasPrefix(strings.TrimSpace(text), "{") {
		text = "[" + text + "]"
	}
	var objects []map[string]json.RawMessage
	if err := json.Unmarshal([]byte(text), &objects); err != nil {
		return nil, fmt.Errorf("it is not a JSON list of OMMs: %w", err)
	}
	messages := make([]omm, len(objects))
	for i, object := range objects {
		messages[i] = omm{}
		for title, value := range object {
			messages[i][keyword(title)] = jsonText(value)
		}
	}
	return elementsOf(messages)
}

func newXMLDecoder(text string) *xml.Decoder {
	decoder := xml.NewDecoder(strings.NewReader(text))
	decoder.CharsetReader = func(_ string, text io.Reader) (io.Reader, error) { return text, nil } // readFile has made it UTF-8
	return decoder
}

// parseOMMXML reads every omm element, however deep. An OMM's keywords are the names of its innermost elements.
func parseOMMXML(text string) ([]sgp4.Elements, error) {
	decoder := newXMLDecoder(text)
	var messages []omm
	var value []byte
	for {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return elementsOf(messages)
		}
		if err != nil {
			return nil, fmt.Errorf("it is not an XML file of OMMs: %w", err)
		}
		switch token := token.(type) {
		case xml.StartElement:
			value = value[:0]
			if token.Name.Local == "omm" {
				messages = append(messages, omm{})
			}
		case xml.CharData:
			value = append(value, token...)
		case xml.EndElement:
			if len(messages) > 0 {
				messages[len(messages)-1][token.Name.Local] = strings.TrimSpace(string(value))
			}
			value = value[:0]
		}
	}
}

// kvnLine is KEYWORD = VALUE, with or without a unit in brackets.
var kvnLine = regexp.MustCompile(`(?m)^[ \t]*([A-Z_0-9]+)[ \t]*=[ \t]*(.*?)[ \t]*(\[[^\]\n]*\])?[ \t]*$`)

// parseOMMKVN starts a new message at each keyword that comes again.
func parseOMMKVN(text string) ([]sgp4.Elements, error) {
	messages := []omm{{}}
	for _, line := range kvnLine.FindAllStringSubmatch(text, -1) {
		key, value, unit := line[1], line[2], line[3]
		if _, again := messages[len(messages)-1][key]; again {
			messages = append(messages, omm{})
		}
		if key == "OBJECT_NAME" { // a name may end in brackets of its own
			value += " " + unit
		}
		messages[len(messages)-1][key] = value
	}
	return elementsOf(messages)
}

// ommHeader returns the first line that names the columns MEAN_MOTION and EPOCH.
func ommHeader(lines []string) (header, error) {
	for i, line := range lines[:min(len(lines), mostTitleLines)] {
		for _, separator := range separators {
			titles, _ := newReader(line, separator).Read() // a line that is not CSV has no titles
			has := func(wanted string) bool {
				return slices.ContainsFunc(trimmed(titles), func(title string) bool { return keyword(title) == wanted })
			}
			if !has("MEAN_MOTION") || !has("EPOCH") {
				continue
			}
			if above := slices.IndexFunc(lines[:i], epochInRow.MatchString); above >= 0 {
				return header{}, fmt.Errorf("line %d: this row is above the header, which is in line %d; move the header to the top", above+1, i+1)
			}
			return header{line: i + 1, separator: separator, titles: titles}, nil
		}
	}
	return header{}, errors.New("no line names the columns EPOCH and MEAN_MOTION")
}

// epochInRow matches a time of day that is followed by numbers, as a title's date is not.
var epochInRow = regexp.MustCompile(`\d:\d\d:\d\d.*(\d[.,]\d.*){3}`)

func parseOMMCSV(text string) (all []sgp4.Elements, err error) {
	lines := strings.Split(text, "\n")
	h, err := ommHeader(lines)
	if err != nil {
		return nil, err
	}
	err = h.eachRow(lines, func(cells []string) error {
		m := omm{}
		for i, cell := range cells[:min(len(cells), len(h.titles))] {
			m[keyword(h.titles[i])] = cell
		}
		e, err := m.elements()
		all = append(all, e)
		return err
	})
	return all, err
}
