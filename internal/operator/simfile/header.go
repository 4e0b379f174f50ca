package simfile

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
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
	colSQN
	colBarred
	colBalance
	colOPOrOPc // colOPType says which
	colOPType
	colAlgorithm
	columns
)

func (c column) isKey() bool { return c >= colK && c <= colOPc || c == colOPOrOPc }

var columnsByName = map[string]column{
	"imsi": colIMSI, "supi": colIMSI, "k": colK, "ki": colK, "key": colK, "op": colOP, "opc": colOPc,
	"msisdn": colMSISDN, "plan": colPlan, "home": colHome, "anchor": colAnchor, "sqn": colSQN, "barred": colBarred, "balancebytes": colBalance,
	// srsRAN
	"opopc": colOPOrOPc, "optype": colOPType,
	// Open5GS, through mongoexport
	"securityk": colK, "securityop": colOP, "securityopc": colOPc, "securitysqn": colSQN, "msisdn0": colMSISDN, "subscriberstatus": colBarred,
	// Magma
	"authkey": colK, "authopc": colOPc,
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
	sqnBase      int    // if the header says
	opType       string // of a row that gives none, if the header says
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
	// A title may look like names between spaces, so those are tried only if nothing else fits.
	for _, separators := range []string{",;\t|", " "} {
		offset, number := 0, 0
		for line := range bytes.Lines(head) {
			number++
			if srsRANRow.Match(line) {
				return &srsRANHeader, nil
			}
			if transportKey.Match(line) {
				return nil, fmt.Errorf("line %d: %w", number, errTransportKey)
			}
			offset += len(line)
			for _, separator := range separators {
				h := &header{offset: offset, line: number, separator: separator, names: namesIn(line, separator)}
				err := h.match()
				if err == nil {
					return h, h.checkTop(head[:offset-len(line)])
				}
				if nearest == nil && len(h.names) > 1 && (h.has(colIMSI) || h.has(colK)) && (separator != ' ' || h.has(colK)) {
					nearest = fmt.Errorf("line %d: %w", number, err)
				}
			}
		}
	}
	if nearest != nil {
		return nil, nearest
	}
	return nil, errors.New("line 1: found no header; a line must name the columns imsi, k, and op or opc, and the text must be UTF-8, or UTF-16 with a byte order mark")
}

var imsiLike = regexp.MustCompile(`^\D*\d[\d .,+Ee-]{5,20}$`)

// checkTop fails if a row is in the header's own line, or among the titles above it.
func (h *header) checkTop(titles []byte) error {
	if slices.ContainsFunc(h.names, mayBeKey) {
		return fmt.Errorf("line %d: %w", h.line, errMixedLineEnds)
	}
	for i, line := range bytes.Split(titles, []byte("\n")) {
		cells := namesIn(line, h.separator)
		if len(cells) >= 3 && hasKeys(cells) && slices.ContainsFunc(cells, func(cell string) bool { return imsiLike.MatchString(text(cell)) }) {
			return fmt.Errorf("line %d: this row is above the header, which is in line %d, as after sorting a whole sheet; move the header to the top", i+1, h.line)
		}
	}
	return nil
}

// srsRAN's user_db.csv may have no header, and then every line of it is a row or a comment.
var (
	srsRANRow    = regexp.MustCompile(`(?i)^[^#,]*,(mil|xor),[^,]*,[^,]*,opc?,`)
	srsRANHeader = mustHeader("Name", "Auth", "IMSI", "Key", "OP_Type", "OP/OPc", "AMF", "SQN", "QCI", "IP_alloc")
)

// A vendor's output file names its columns as "var_Out: ICCID/IMSI/KI/OPC", and has spaces between its cells.
var vendorColumns = regexp.MustCompile(`(?i)^\s*var_out\s*:(.*)`)

// namesIn splits a line that may be the header.
func namesIn(line []byte, separator rune) []string {
	if separator != ' ' {
		names, _ := newReader(bytes.NewReader(line), separator).Read() // a line that is not CSV names nothing
		if len(names) > 0 && strings.HasPrefix(names[0], "#") {        // srsRAN's: # The format: "Name,Auth,…"
			names[0] = names[0][strings.LastIndex(names[0], `"`)+1:]
			names[len(names)-1] = strings.TrimRight(names[len(names)-1], `" `)
		}
		return names
	}
	if listed := vendorColumns.FindSubmatch(line); listed != nil {
		line = bytes.ReplaceAll(listed[1], []byte("/"), []byte(" "))
	}
	return strings.Fields(string(line))
}

func (h *header) has(c column) bool { return h.place[c] >= 0 }

// columnNamed gives a common word a meaning only beside the column that shows whose file this is.
func (h *header) columnNamed(key string) (column, bool) {
	beside := func(other string) bool {
		return slices.ContainsFunc(h.names, func(name string) bool { return columnKey(name) == other })
	}
	switch {
	case key == "service" && beside("authkey"):
		return colBarred, true
	case key == "auth" && beside("optype"):
		return colAlgorithm, true
	}
	c, known := columnsByName[key]
	return c, known
}

func mustHeader(names ...string) header {
	h := header{names: names, separator: ','}
	if err := h.match(); err != nil {
		panic(err)
	}
	return h
}

func (h *header) match() (err error) {
	for c := range h.place {
		h.place[c] = -1
	}
	for i, name := range h.names {
		c, known := h.columnNamed(columnKey(name))
		switch {
		case known && h.has(c):
			err = fmt.Errorf("columns %d and %d are both %s; remove one", h.place[c]+1, i+1, columnKey(name))
		case known && c.isKey() && saysEncrypted(name):
			h.place[c], err = i, fmt.Errorf("the keys in column %d are encrypted, by its name; have them decrypted first, or if they are plain, drop the note", i+1)
		case known && c == colBalance && otherUnit.MatchString(name):
			h.place[c], err = i, fmt.Errorf("the balances in column %d must be in bytes", i+1)
		case known:
			h.place[c] = i
		case strings.TrimSpace(name) != "":
			h.ignored = append(h.ignored, strings.TrimSpace(name))
		}
	}
	if h.has(colOPType) && !h.has(colOPOrOPc) && h.has(colOP) != h.has(colOPc) { // srsRAN's also goes by the name OP
		if h.has(colOPc) {
			h.opType = "opc"
		} else if !h.has(colAlgorithm) {
			h.opType = "op"
		}
		h.place[colOPOrOPc], h.place[colOP], h.place[colOPc] = max(h.place[colOP], h.place[colOPc]), -1, -1
	}
	if h.has(colSQN) {
		switch name := strings.ToLower(h.names[h.place[colSQN]]); {
		case strings.Contains(name, "hex") || h.has(colAlgorithm):
			h.sqnBase = 16
		case strings.Contains(name, "dec") || columnKey(name) == "securitysqn":
			h.sqnBase = 10
		}
	}
	switch {
	case !h.has(colIMSI):
		return errors.New("the header has no column imsi")
	case !h.has(colK):
		return errors.New("the header has no column k")
	case !h.has(colOP) && !h.has(colOPc) && (!h.has(colOPOrOPc) || !h.has(colOPType)):
		return errors.New("the header has no column op or opc; the SIM's vendor knows which of the two you were given")
	}
	return err
}

var (
	otherUnit = regexp.MustCompile(`(?i)\(.*\b([kmgt]i?(b|bytes?|bits?)?\b|kilo|mega|giga|tera|bits?\b)`)
	opOrOPc   = regexp.MustCompile(`(?i)^\s*op\s*[(\[]c[)\]]`)
)

// columnKey reduces a name such as " OPc (hex)" to "opc".
func columnKey(name string) string {
	if opOrOPc.MatchString(name) {
		return "opopc"
	}
	name, _, _ = strings.Cut(name, "(")
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, name)
}

// repeats reports whether a row is a header that means the same, as where two files were joined.
func (h *header) repeats(row []string) bool {
	again := header{names: row}
	return len(row) == len(h.names) && again.match() == nil && again.place == h.place && again.sqnBase == h.sqnBase && again.opType == h.opType
}

// judgeNoRow takes a line that is no subscriber, for the reason given. It returns nil if the line may be passed over.
// What would have mattered above the header matters here too, since files are joined.
func (h *header) judgeNoRow(cells []string, reason error) error {
	switch other := (header{names: cells}); {
	case isBlank(cells) || h.repeats(cells):
		return nil
	case transportKey.MatchString(strings.Join(cells, string(h.separator))):
		return errTransportKey
	case other.match() == nil || other.has(colIMSI) && other.has(colK) && h.separator != ' ':
		return errors.New("this header differs from the first; import the rows below it as a file of their own")
	case h.isComment(cells):
		return nil
	}
	return reason
}
