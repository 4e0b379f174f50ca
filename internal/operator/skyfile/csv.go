package skyfile

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"

	"baton/internal/model/orbit"
)

// mostTitleLines is how far into a file the header is looked for.
const mostTitleLines = 100

const separators = ",;\t|"

var newlines = strings.NewReplacer("\r\n", "\n", "\r", "\n")

// header is the line that names the columns.
type header struct {
	line      int // from 1
	separator rune
	titles    []string
	columns   [fields][]int // of each field
}

func newReader(text string, separator rune) *csv.Reader {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = separator, -1, separator != '\t'
	return reader
}

// numberedStation is the first line of a list of ground stations as the simulator Hypatia has them, with no header.
var numberedStation = regexp.MustCompile(`^0,[^,]*\pL[^,]*(, *-?[0-9.]+){3}$`)

// findHeader returns the first line that names a latitude and a longitude, or else a geometry. Titles and notes may come before it.
func findHeader(lines []string, example string) (header, error) {
	if numberedStation.MatchString(strings.TrimSpace(lines[0])) {
		return header{separator: ',', titles: []string{"id", "name", "lat", "lon", "elevation"}, columns: [fields][]int{name: {1}, lat: {2}, lon: {3}}}, nil
	}
	for _, isHeader := range []func(header) bool{header.hasDegrees, header.hasGeometry} {
		for i, line := range lines[:min(len(lines), mostTitleLines)] {
			for _, separator := range separators {
				if h := readHeader(line, i+1, separator); isHeader(h) {
					return h, cmp.Or(h.checkColumns(), h.checkTitles(lines[:i]))
				}
			}
		}
	}
	return header{}, fmt.Errorf("no line names the columns `lat` and `lon`, or `WKT`; the file must be CSV with a header such as %s", example)
}

func readHeader(line string, number int, separator rune) header {
	titles, _ := newReader(line, separator).Read() // a line that is not CSV has no titles
	h := header{line: number, separator: separator, titles: trimmed(titles)}
	for column, title := range h.titles {
		if f, known := fieldTitled(title); known {
			h.columns[f] = append(h.columns[f], column)
		}
	}
	return h
}

func (h header) hasDegrees() bool { return h.columns[lat] != nil && h.columns[lon] != nil }

func (h header) hasGeometry() bool { return h.columns[geometry] != nil }

// checkColumns lets only the position be given twice, as GIS programs do: once as the geometry, and once among the attributes.
func (h header) checkColumns() error {
	for _, f := range []field{name, weight, ground} {
		if columns := h.columns[f]; len(columns) > 1 {
			return fmt.Errorf("line %d: the columns %.40q and %.40q mean the same; rename one", h.line, h.titles[columns[0]], h.titles[columns[1]])
		}
	}
	return nil
}

// cell returns a row's cell in the first column that has a field.
func (h header) cell(cells []string, f field) string {
	if h.columns[f] == nil {
		return ""
	}
	return cellAt(cells, h.columns[f][0])
}

// degrees returns the text of a row's latitude and longitude.
func (h header) degrees(cells []string) (latText, lonText string, err error) {
	if !h.hasDegrees() {
		at, err := parseWKT(h.cell(cells, geometry))
		return fmt.Sprint(at.LatDeg), fmt.Sprint(at.LonDeg), err
	}
	return h.cell(cells, lat), h.cell(cells, lon), cmp.Or(h.checkAgree(cells, lat, "NS"), h.checkAgree(cells, lon, "EW"))
}

// checkAgree fails if two columns of a coordinate differ by more than rounding explains.
func (h header) checkAgree(cells []string, f field, hemispheres string) error {
	const roundingDeg = 0.001
	first := h.cell(cells, f)
	for _, column := range h.columns[f][1:] {
		other := cellAt(cells, column)
		firstDeg, firstErr := parseDegrees("", first, hemispheres)
		otherDeg, otherErr := parseDegrees("", other, hemispheres)
		if other != first && (firstErr != nil || otherErr != nil || math.Abs(firstDeg-otherDeg) > roundingDeg) {
			return fmt.Errorf("the columns %.40q and %.40q mean the same, and have %.40q and %.40q; rename the one that is wrong", h.titles[h.columns[f][0]], h.titles[column], first, other)
		}
	}
	return nil
}

// checkTitles fails if a line above the header is a row: it has a position where the header has one.
func (h header) checkTitles(titles []string) error {
	for i, line := range titles {
		reader := newReader(line, h.separator)
		reader.LazyQuotes = true  // it may be the end of a row of several lines
		cells, _ := reader.Read() // an empty line has none
		cells = trimmed(cells)
		isRow := decimalDegrees.MatchString(h.cell(cells, lat)) && decimalDegrees.MatchString(h.cell(cells, lon))
		if !h.hasDegrees() {
			_, err := parseWKT(h.cell(cells, geometry))
			isRow = err == nil
		}
		if isRow && !isComment(cells) {
			return fmt.Errorf("line %d: this row is above the header, which is in line %d, as after sorting a whole sheet; move the header to the top", i+1, h.line)
		}
	}
	return nil
}

func trimmed(cells []string) []string {
	for i, cell := range cells {
		cells[i] = strings.Trim(cell, " \t\u00a0\u200b\ufeff\x1a")
	}
	return cells
}

func parseCSV(text string) (places []orbit.Place, err error) {
	lines := strings.Split(newlines.Replace(text), "\n")
	h, err := findHeader(lines, "name,lat,lon,weight, or GeoJSON")
	if err != nil {
		return nil, err
	}
	err = h.eachRow(lines, func(cells []string) error {
		place, err := h.place(cells)
		places = append(places, place)
		return err
	})
	return places, err
}

// eachRow passes take the rows below the header, but for empty ones, comments and the header's repeats. It stops at an error, and adds the line to it.
func (h header) eachRow(lines []string, take func(cells []string) error) error {
	clear(lines[:h.line]) // they stay as empty lines, so that the reader counts lines as the file does
	reader := newReader(strings.Join(lines, "\n"), h.separator)
	for {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		cells = trimmed(cells)
		if strings.Join(cells, "") == "" || isComment(cells) || slices.Equal(cells, h.titles) {
			continue
		}
		line, _ := reader.FieldPos(0)
		if len(cells) > len(h.titles) && strings.Join(cells[len(h.titles):], "") != "" {
			return fmt.Errorf("line %d: it has %d cells and the header has %d; a cell with %q in it needs quotation marks", line, len(cells), len(h.titles), h.separator)
		}
		if err := take(cells); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}

// isComment is false of a row that begins with a spreadsheet's #REF! or #####.
func isComment(cells []string) bool { return cells[0] == "#" || strings.HasPrefix(cells[0], "# ") }

var summary = regexp.MustCompile(`(?i)^((grand |sub-? ?)?total[es]?|total général|sum|summe|suma|som(me)?|totaal|gesamt(ergebnis)?|ergebnis|average|mean):?$|. Total$`)

func (h header) place(cells []string) (orbit.Place, error) {
	var r record
	for f := range fields {
		r[f] = h.cell(cells, f)
	}
	for _, cell := range []string{cells[0], r[name]} {
		if summary.MatchString(cell) {
			return orbit.Place{}, fmt.Errorf("%.40q looks like a spreadsheet's summary of the other rows; delete the row, or give the place another name", cell)
		}
	}
	latText, lonText, err := h.degrees(cells)
	if err != nil {
		return orbit.Place{}, err
	}
	at, err := parsePosition(latText, lonText)
	if err != nil {
		return orbit.Place{}, err
	}
	return r.place(at)
}
