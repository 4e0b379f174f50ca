// Package simfile reads and writes files of subscribers.
//
// It takes a file as spreadsheets, SIM vendors and other cores save it, and refuses, with
// the line and the cause, any value that has been damaged on the way. No error
// quotes a key.
package simfile

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"baton/internal/base/table"
	"baton/internal/model/session"
)

// Limits of one file.
const (
	MaxRows     = 50_000_000
	maxRowBytes = 1 << 20 // a cell takes some fifty bytes of memory, however short it is
	maxProblems = 50      // reading stops at this many
)

// Row is one subscriber. It is small and shares its Labels, so that millions fit in memory.
type Row struct {
	Line     int32
	IMSI     session.IMSI
	MSISDN   session.MSISDN
	KeepKeys bool
	K, OPc   [16]byte
	*Labels
	Opening *Opening // nil if the row has none
}

// Labels are the names in a row. Each may be empty.
type Labels struct{ Plan, Home, Anchor string }

// File is a checked file.
type File struct {
	Rows    []Row
	Ignored []string // the columns that mean nothing to an import
}

// Problems collects what is wrong with a file, by line.
type Problems struct{ lines []string }

// Add notes a problem, and reports whether there is room for more.
func (p *Problems) Add(line int32, err error) (more bool) {
	if len(p.lines) < maxProblems {
		p.lines = append(p.lines, fmt.Sprintf("line %d: %v", line, err))
	}
	return len(p.lines) < maxProblems
}

// Err returns the problems, one on each line, or nil if there are none.
func (p *Problems) Err() error {
	switch len(p.lines) {
	case 0:
		return nil
	case maxProblems:
		return fmt.Errorf("%s\nthese are only the first %d problems", strings.Join(p.lines, "\n"), maxProblems)
	}
	return errors.New(strings.Join(p.lines, "\n"))
}

// rowFunc takes one row of a file. Its error ends the reading.
type rowFunc func(line int, cells []string) error

var errEnoughProblems = errors.New("there is no room for more problems")

// Read reads and checks a whole file. A plan's name that looks like a key is taken only if it is among plans.
func Read(r io.Reader, plans ...string) (*File, error) {
	h, rows, err := open(r)
	if err != nil {
		return nil, err
	}
	p := parser{header: h, plans: plans, labels: map[Labels]*Labels{}}
	file := &File{Ignored: h.ignored}
	imsis := duplicates{key: func(row *Row) uint64 { return row.IMSI.Key() }}
	numbers := duplicates{key: func(row *Row) uint64 { return row.MSISDN.Key() }}
	var row Row // outside the loop, since it escapes
	checkUnique := func() error {
		if first := imsis.firstLine(&row, file.Rows); first != 0 {
			return fmt.Errorf("IMSI %v is a duplicate of line %d", row.IMSI, first)
		}
		if first := numbers.firstLine(&row, file.Rows); first != 0 {
			return fmt.Errorf("MSISDN %v is a duplicate of line %d", row.MSISDN, first)
		}
		return nil
	}
	var problems Problems
	var last, short int // the latest line, and the latest subscriber's that may be cut
	err = rows(func(line int, cells []string) (err error) {
		last = line
		err = h.checkEnded(cells)
		if err == nil {
			row, err = p.row(cells)
			if err != nil {
				err = h.judgeNoRow(cells, err)
				if err == nil {
					return nil
				}
			}
		}
		if err == nil && h.mayBeCut(cells) {
			short = line
		}
		row.Line = int32(line)
		if err == nil {
			err = checkUnique()
		}
		switch {
		case err != nil && problems.Add(row.Line, err):
			return nil
		case err != nil:
			return errEnoughProblems
		case len(file.Rows) == MaxRows:
			return fmt.Errorf("line %d: a file may have %d rows at most; split it", row.Line, MaxRows)
		case len(file.Rows) == cap(file.Rows): // append's own small steps would copy millions of rows five times over
			file.Rows = slices.Grow(file.Rows, len(file.Rows))
		}
		file.Rows = append(file.Rows, row)
		return nil
	})
	if errors.Is(err, errEnoughProblems) {
		err = nil
	} else if err == nil && short != 0 && last == short+1 { // only endMark's own line end came between
		problems.Add(int32(short), errors.New("the file stops in the middle of this row, as if it was cut short; if the row is whole, end it with a line break"))
	}
	if err := errors.Join(problems.Err(), err); err != nil {
		return nil, err
	}
	return file, nil
}

// duplicates finds a value that two rows have. A vendor's file is in order, and needs no table for as long as that lasts.
type duplicates struct {
	key     func(*Row) uint64 // zero if the row has no value
	highest uint64
	lines   *table.Table[uint64, int32]
}

// firstLine returns the line of an earlier row that has the same value, or zero.
func (d *duplicates) firstLine(row *Row, earlier []Row) int32 {
	key := d.key(row)
	if key == 0 || d.lines == nil && key > d.highest {
		d.highest = max(d.highest, key)
		return 0
	}
	if d.lines == nil {
		d.lines = new(table.Table[uint64, int32])
		for i := range earlier {
			d.lines.Put(d.key(&earlier[i]), earlier[i].Line)
		}
	}
	first := d.lines.Get(key)
	if first == 0 {
		d.lines.Put(key, row.Line)
	}
	return first
}

var loneCR = regexp.MustCompile(`\r[^\r\n,;|\t]`)

// open decodes the text and finds its columns. rows reads the rest.
func open(r io.Reader) (h *header, rows func(rowFunc) error, err error) {
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	if jsonStart.Match(head) {
		return &jsonHeader, func(each rowFunc) error { return readJSON(text, each) }, nil
	}
	var body io.Reader = text
	// "CSV (Macintosh)" ends its lines with CR alone, and an editor may add a line feed or two.
	if len(loneCR.FindAll(head, -1)) >= bytes.Count(head, []byte("\n")) {
		head = bytes.ReplaceAll(head, []byte("\r"), []byte("\n"))
		body = transform.NewReader(text, runes.Map(func(r rune) rune {
			if r == '\r' {
				return '\n'
			}
			return r
		}))
	}
	h, err = findHeader(head)
	if err != nil {
		return nil, nil, err
	}
	_, err = text.Discard(h.offset)
	return h, func(each rowFunc) error { return h.readTable(body, each) }, err
}

// endMark follows the file as a blank row, so that a quotation mark which is open to the end shows.
const endMark = "\n\x1a"

func (h *header) readTable(body io.Reader, each rowFunc) error {
	limited, line := &io.LimitedReader{R: io.MultiReader(body, strings.NewReader(endMark))}, 0
	reader := newReader(limited, h.separator)
	if h.has(colAlgorithm) { // srsRAN leaves out such a line, keys and all
		reader.Comment = '#'
	}
	for {
		limited.N = maxRowBytes
		cells, err := reader.Read()
		if limited.N == 0 {
			return fmt.Errorf("line %d: the row goes on for over a megabyte; a quotation mark in it may never be closed", h.line+line+1)
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		line, _ = reader.FieldPos(0)
		if reader.Comment != 0 && strings.HasPrefix(text(cells[0]), "#") && h.checkEnded(cells) == nil { // quoted, or indented
			continue
		}
		if h.separator == ' ' && !isBlank(cells) && h.checkEnded(cells) == nil {
			cells = strings.Fields(strings.Join(cells, " ")) // tabs part cells too
		}
		if err := each(h.line+line, cells); err != nil {
			return err
		}
	}
}

// isBlank also takes the end-of-file mark of DOS for nothing.
func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.Trim(text(cell), "\x1a") != "" })
}

// imsiCell also matches one that a spreadsheet has rounded.
var imsiCell = regexp.MustCompile(`^((?i:imsi)-?)?\d{6,15}$|^\d[.,]\d+E\+\d+$`)

// spreadsheetError matches what a spreadsheet shows in place of a value, such as #N/A, #REF! or #DIV/0!.
var spreadsheetError = regexp.MustCompile(`^#(N/?[ABDV]|[\p{Lu}/0¡¿]+[!?])$`)

// isComment is false of a row with a key in it, or an IMSI in its place. Its first cell may be "#2", or a spreadsheet's #####.
func (h *header) isComment(cells []string) bool {
	if i := h.place[colIMSI]; i < len(cells) && imsiCell.MatchString(text(cells[i])) {
		return false
	}
	return (strings.HasPrefix(cells[0], "#") || strings.HasPrefix(cells[0], "*")) && !spreadsheetError.MatchString(cells[0]) && !hasKeys(cells)
}
