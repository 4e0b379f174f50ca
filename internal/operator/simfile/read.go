// Package simfile reads and writes files of subscribers.
//
// It takes a file as spreadsheets, SIM vendors and other cores save it, and refuses, with
// the line and the cause, any value that has been damaged on the way. No error
// quotes a key.
package simfile

import (
	"bufio"
	"bytes"
	"cmp"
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
	"baton/internal/operator/api/model"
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
		if err = h.checkEnded(cells); err == nil {
			if row, err = p.row(cells); err != nil {
				if err = h.judgeNoRow(cells, err); err == nil {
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

type parser struct {
	header *header
	plans  []string
	labels map[Labels]*Labels // those that have been checked
}

// checkEnded fails if a cell has swallowed later rows, or the rest of the file.
func (h *header) checkEnded(cells []string) error {
	for i, cell := range cells {
		end := strings.IndexAny(cell, "\r\n")
		if end < 0 {
			continue
		}
		below := strings.FieldsFunc(cell[end:], func(r rune) bool { return r == h.separator || r == '"' || r == '\r' || r == '\n' })
		switch hides := hasKeys(below) || mayBeKey(cell[end:]); {
		case hides && !strings.Contains(cell, "\n"):
			return errMixedLineEnds
		case hides || strings.HasSuffix(cell, endMark):
			return fmt.Errorf("a quotation mark in column %d is never closed, and hides what follows", i+1)
		}
	}
	return nil
}

var errMixedLineEnds = errors.New("several rows run together here, since the file has two kinds of line end; save it again as \"CSV UTF-8\"")

// mayBeCut reports whether a row lacks cells, and would read otherwise if it went on. A key that is cut shows by its length.
func (h *header) mayBeCut(cells []string) bool {
	if len(cells) >= len(h.names) {
		return false
	}
	for c, i := range h.place {
		if i >= len(cells) || i == len(cells)-1 && !column(c).isKey() {
			return true
		}
	}
	return false
}

// thousands matches cells that begin with a number such as 5,000, 5,000.00 or 5,00,000.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}(,\d\d)*,\d{3}(\.\d+)?(,|$)`)

// splitNumber returns the place of an amount whose thousands may have become cells of their own, or -1.
// The count of cells does not show that, since a row may lack its last ones.
func (h *header) splitNumber(cells []string) int {
	for _, c := range [...]column{colBalance, colSQN} {
		i := h.place[c]
		if h.separator != ',' || i < 0 || i >= len(cells)-1 || c == colSQN && h.sqnBase == 16 {
			continue
		}
		if first := text(cells[i]); len(first) <= 3 && thousands.MatchString(first+","+without(strings.Join(cells[i+1:], ","), "")) {
			return i
		}
	}
	return -1
}

func (p *parser) row(cells []string) (row Row, err error) {
	split := p.header.splitNumber(cells)
	if n := len(p.header.names); len(cells) > n && (!isBlank(cells[n:]) || split >= 0) {
		if strings.Contains(cells[n-1], "\r") {
			return row, errMixedLineEnds
		}
		return row, fmt.Errorf("it has %d cells and the header has %d; a cell with %q in it needs quotation marks", len(cells), n, p.header.separator)
	}
	if split >= 0 {
		return row, fmt.Errorf("%s and %s, in columns %d and %d, may be one number; write it without commas, or if they are two, put a 0 before the first",
			shown(cells[split]), shown(cells[split+1]), split+1, split+2)
	}
	if n := len(p.header.names); len(cells) < n && p.header.separator == ' ' {
		return row, fmt.Errorf("it has %d cells and the header has %d; between spaces, nothing shows which is missing", len(cells), n)
	}
	cell := func(c column) string {
		if i := p.header.place[c]; i >= 0 && i < len(cells) {
			return text(cells[i])
		}
		return ""
	}
	keys := [3]string{cell(colK), cell(colOP), cell(colOPc)}
	switch kind := cmp.Or(strings.ToLower(cell(colOPType)), p.header.opType); {
	case !p.header.has(colOPOrOPc):
	case kind == "op":
		keys[1] = cell(colOPOrOPc)
	case kind == "opc":
		keys[2] = cell(colOPOrOPc)
	default:
		return row, errors.New("OP_Type must be op or opc")
	}
	if p.header.has(colAlgorithm) && !strings.EqualFold(cell(colAlgorithm), "mil") {
		return row, errors.New("its Auth is not mil, and Milenage is the only algorithm here; put a # before the row to leave it out")
	}
	var errs [5]error
	row.IMSI, errs[0] = parseIMSI(cell(colIMSI))
	row.K, row.OPc, row.KeepKeys, errs[1] = parseKeys(keys)
	row.MSISDN, errs[2] = parseMSISDN(cell(colMSISDN))
	row.Labels, errs[3] = p.share(Labels{cell(colPlan), cell(colHome), cell(colAnchor)}, row.KeepKeys)
	var opening Opening
	if opening, errs[4] = parseOpening(cell(colSQN), p.header.sqnBase, cell(colBarred), cell(colBalance)); opening != (Opening{}) {
		row.Opening = new(opening)
	}
	return row, cmp.Or(errs[:]...)
}

func (p *parser) share(l Labels, exported bool) (*Labels, error) {
	if shared, ok := p.labels[l]; ok {
		return shared, nil
	}
	if mayBeKey(l.Plan) && !exported && !slices.Contains(p.plans, l.Plan) || mayBeKey(l.Home) || mayBeKey(l.Anchor) {
		return nil, errors.New("the plan, home or anchor looks like a key; check that the cells are in the header's order")
	}
	if l.Plan != "" {
		if err := model.CheckPlanName(l.Plan); err != nil {
			return nil, err
		}
	}
	shared := &Labels{strings.Clone(l.Plan), strings.Clone(l.Home), strings.Clone(l.Anchor)}
	p.labels[*shared] = shared
	return shared, nil
}
