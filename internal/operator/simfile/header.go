package simfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"strings"
	"unicode"
)

// column is a column that the import understands.
type column int

const (
	colIMSI column = iota
	colK
	colOP
	colOPc
	colMSISDN
	colPlan
	colHome
	colAnchor
	columns
)

var columnsByName = map[string]column{
	"imsi": colIMSI, "supi": colIMSI, "k": colK, "ki": colK, "key": colK, "op": colOP, "opc": colOPc,
	"msisdn": colMSISDN, "plan": colPlan, "home": colHome, "anchor": colAnchor,
}

// headBytes is how far into a file the header is looked for.
const headBytes = 64 << 10

// header says where the table starts and what its columns are.
type header struct {
	offset, line int
	separator    rune
	names        []string
	place        [columns]int // or -1
	ignored      []string
}

func newReader(r io.Reader, separator rune) *csv.Reader {
	reader := csv.NewReader(r)
	reader.Comma, reader.FieldsPerRecord = separator, -1
	reader.LazyQuotes = true // for ="00101…", which keeps a number as text in a spreadsheet
	reader.TrimLeadingSpace = separator != '\t'
	reader.ReuseRecord = true
	return reader
}

// findHeader returns the first line that names the IMSI and a key. Titles and
// a vendor's notes may come before it. Errors quote no cell: a line may hold keys.
func findHeader(head []byte) (*header, error) {
	if bytes.HasPrefix(head, []byte("PK\x03\x04")) || bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0")) {
		return nil, errors.New("this is a workbook or an archive; save the sheet as \"CSV UTF-8\"")
	}
	var nearest error
	offset, number := 0, 0
	for line := range bytes.Lines(head) {
		number++
		for _, separator := range ",;\t|" {
			names, err := newReader(bytes.NewReader(line), separator).Read()
			if err != nil {
				continue
			}
			h := &header{offset: offset + len(line), line: number, separator: separator, names: names}
			err = h.match()
			if err == nil {
				return h, nil
			}
			if nearest == nil && len(names) > 1 && (h.has(colIMSI) || h.has(colK)) {
				nearest = fmt.Errorf("line %d: %w", number, err)
			}
		}
		offset += len(line)
	}
	if nearest != nil {
		return nil, nearest
	}
	return nil, errors.New("line 1: found no header; a line must name the columns imsi, k, and op or opc, and the text must be UTF-8, or UTF-16 with a byte order mark")
}

func (h *header) has(c column) bool { return h.place[c] >= 0 }

func (h *header) match() (err error) {
	for c := range h.place {
		h.place[c] = -1
	}
	for i, name := range h.names {
		c, known := columnsByName[columnKey(name)]
		switch {
		case known && h.has(c):
			err = fmt.Errorf("columns %d and %d are both %s; remove one", h.place[c]+1, i+1, columnKey(name))
		case known:
			h.place[c] = i
		case strings.TrimSpace(name) != "":
			h.ignored = append(h.ignored, strings.TrimSpace(name))
		}
	}
	switch {
	case !h.has(colIMSI):
		return errors.New("the header has no column imsi")
	case !h.has(colK):
		return errors.New("the header has no column k")
	case !h.has(colOP) && !h.has(colOPc):
		return errors.New("the header has no column op or opc; the SIM's vendor knows which of the two you were given")
	}
	return err
}

// columnKey reduces a name such as " OPc (hex)" to "opc".
func columnKey(name string) string {
	name, _, _ = strings.Cut(name, "(")
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// repeats reports whether a row is the header again, as where two files were joined.
func (h *header) repeats(row []string) bool {
	if len(row) != len(h.names) {
		return false
	}
	for i := range row {
		if columnKey(row[i]) != columnKey(h.names[i]) {
			return false
		}
	}
	return true
}
