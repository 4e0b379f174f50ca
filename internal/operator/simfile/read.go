// Package simfile reads and writes CSV files of subscribers.
//
// It takes a file as spreadsheets and SIM vendors save it, and refuses, with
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

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// Limits of one file.
const (
	MaxRows     = 50_000_000
	maxProblems = 50 // reading stops at this many
)

// Row is one subscriber. It is small and shares its Labels, so that millions fit in memory.
type Row struct {
	Line     int32
	IMSI     session.IMSI
	MSISDN   session.MSISDN
	KeepKeys bool
	K, OPc   [16]byte
	*Labels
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

// Read reads and checks a whole file.
func Read(r io.Reader) (*File, error) {
	body, h, err := open(r)
	if err != nil {
		return nil, err
	}
	p := parser{header: h, labels: map[Labels]*Labels{}}
	file := &File{Ignored: h.ignored}
	seen := map[session.IMSI]int32{}
	var problems Problems
	for reader := newReader(body, h.separator); ; {
		cells, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		line, _ := reader.FieldPos(0)
		row, err := p.row(cells)
		if err != nil && (isBlank(cells) || isComment(cells) || h.repeats(cells)) {
			continue
		}
		row.Line = int32(h.line + line)
		if first, again := seen[row.IMSI]; err == nil && again {
			err = fmt.Errorf("IMSI %v is a duplicate of line %d", row.IMSI, first)
		}
		if err != nil {
			if !problems.Add(row.Line, err) {
				break
			}
			continue
		}
		if len(file.Rows) == MaxRows {
			return nil, fmt.Errorf("line %d: a file may have %d rows at most; split it", row.Line, MaxRows)
		}
		if len(file.Rows) == cap(file.Rows) { // append's own small steps would copy millions of rows five times over
			file.Rows = slices.Grow(file.Rows, len(file.Rows))
		}
		seen[row.IMSI] = row.Line
		file.Rows = append(file.Rows, row)
	}
	if err := problems.Err(); err != nil {
		return nil, err
	}
	return file, nil
}

// open decodes the text, finds the header, and returns what follows it.
func open(r io.Reader) (io.Reader, *header, error) {
	text := bufio.NewReaderSize(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), headBytes)
	head, err := text.Peek(headBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, nil, err
	}
	var body io.Reader = text
	if !bytes.Contains(head, []byte("\n")) { // "CSV (Macintosh)" ends its lines with CR alone
		head = bytes.ReplaceAll(head, []byte("\r"), []byte("\n"))
		body = transform.NewReader(text, runes.Map(func(r rune) rune {
			if r == '\r' {
				return '\n'
			}
			return r
		}))
	}
	h, err := findHeader(head)
	if err != nil {
		return nil, nil, err
	}
	_, err = text.Discard(h.offset)
	return body, h, err
}

// isBlank also takes the end-of-file mark of DOS for nothing.
func isBlank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.Trim(text(cell), "\x1a") != "" })
}

// isComment is false of a row with a key in it, whose first cell may be a spreadsheet's #REF! or #####.
func isComment(cells []string) bool {
	return strings.HasPrefix(cells[0], "#") && !slices.ContainsFunc(cells, func(cell string) bool { return model.KeyPattern.MatchString(cell) || cell == Unchanged })
}

type parser struct {
	header *header
	labels map[Labels]*Labels // those that have been checked
}

// swallowedRow matches a cell that has a later row's key in it.
var swallowedRow = regexp.MustCompile(`(?s)\n.*` + model.KeyPattern.String())

func (p *parser) row(cells []string) (row Row, err error) {
	for i, cell := range cells {
		if strings.IndexByte(cell, '\n') >= 0 && swallowedRow.MatchString(cell) {
			return row, fmt.Errorf("a quotation mark in column %d is never closed, and hides the rows below", i+1)
		}
	}
	if n := len(p.header.names); len(cells) > n && !isBlank(cells[n:]) {
		return row, fmt.Errorf("it has %d cells and the header has %d; a cell with %q in it needs quotation marks", len(cells), n, p.header.separator)
	}
	cell := func(c column) string {
		if i := p.header.place[c]; i >= 0 && i < len(cells) {
			return text(cells[i])
		}
		return ""
	}
	var errs [4]error
	row.IMSI, errs[0] = parseIMSI(cell(colIMSI))
	row.K, row.OPc, row.KeepKeys, errs[1] = parseKeys([3]string{cell(colK), cell(colOP), cell(colOPc)})
	row.MSISDN, errs[2] = parseMSISDN(cell(colMSISDN))
	row.Labels, errs[3] = p.share(Labels{cell(colPlan), cell(colHome), cell(colAnchor)})
	return row, cmp.Or(errs[:]...)
}

func (p *parser) share(l Labels) (*Labels, error) {
	if shared, ok := p.labels[l]; ok {
		return shared, nil
	}
	if model.KeyPattern.MatchString(l.Plan + " " + l.Home + " " + l.Anchor) {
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
