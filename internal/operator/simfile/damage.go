package simfile

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
)

// A row can be damaged though each of its cells looks right: it has run into others, is cut short, or has a number in pieces.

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
