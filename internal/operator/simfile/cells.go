package simfile

import (
	"encoding/base64"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"baton/internal/model/session"
	"baton/internal/operator/api/model"
)

// Unchanged stands in the key columns of an export. It tells an import to keep the keys that the home has.
const Unchanged = "unchanged"

const formatAsText = "format the column as text and fill it again from the source"

var (
	scientific = regexp.MustCompile(`^\+?(\d+)(?:[.,](\d+))?[eE]([+-]?\d{1,3})$`)
	// A whole number as a spreadsheet shows it: in thousands, with zero decimals, or both.
	shownNumber = regexp.MustCompile(`^(\d{1,3}(?:[.,'’ \x{a0}\x{202f}]\d{3}){2,}|\d{5,})(?:([.,])00?)?$`)
	// A spreadsheet keeps 15 significant digits of a key that has no letter in it.
	roundedKey = regexp.MustCompile(`^[1-9]\d{6,14}[1-9]0{17,24}$`)
)

// text strips what spreadsheets and editors put around a cell's value.
func text(cell string) string {
	if n := len(cell); n == 0 || isPlain(cell[0]) && isPlain(cell[n-1]) {
		return cell
	}
	cell = strings.TrimFunc(cell, func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	for _, wrap := range [][2]string{{`="`, `"`}, {`'`, `'`}, {`'`, ``}} {
		if inner, ok := strings.CutPrefix(cell, wrap[0]); ok && strings.HasSuffix(inner, wrap[1]) {
			return strings.TrimSpace(strings.TrimSuffix(inner, wrap[1]))
		}
	}
	return cell
}

func isPlain(b byte) bool { return b >= '0' && b <= '9' || b|0x20 >= 'a' && b|0x20 <= 'z' }

func isDigits(s string) bool {
	return !strings.ContainsFunc(s, func(r rune) bool { return r < '0' || r > '9' })
}

// without drops spaces and the given marks.
func without(s, marks string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsSpace(r) || strings.ContainsRune(marks, r) {
			return -1
		}
		return r
	}, s)
}

// digits undoes the grouping of a number, and refuses one that has lost digits.
func digits(what, cell, marks string) (string, error) {
	const longest = 28
	switch {
	case utf8.RuneCountInString(cell) > longest && !shownNumber.MatchString(cell):
		return "", fmt.Errorf("%s has %d characters; it must have 15 digits at most", what, utf8.RuneCountInString(cell))
	case isDigits(cell) && len(cell) <= longest:
		return cell, nil
	}
	if m := scientific.FindStringSubmatch(cell); m != nil {
		// Every digit is there if the exponent counts them all, and zeros have not padded it.
		if exponent, _ := strconv.Atoi(m[3]); exponent == len(m[2]) && !strings.HasSuffix(m[2], "0") {
			return m[1] + m[2], nil
		}
		return "", fmt.Errorf("%s %s is in scientific notation: a spreadsheet has turned it into a number and lost digits; %s", what, shown(cell), formatAsText)
	}
	bare := without(strings.TrimPrefix(cell, strings.ToLower(what)+"-"), marks)
	// In 31.612.345.00 the last point is no decimal one, since the others are not.
	if m := shownNumber.FindStringSubmatch(cell); m != nil && (m[2] == "" || !strings.Contains(m[1], m[2])) {
		bare = without(m[1], ".,'’")
	}
	if len(bare) > longest && isDigits(bare) {
		return "", fmt.Errorf("%s has %d digits; it must have 15 at most", what, len(bare))
	}
	if bare == "" || !isDigits(bare) {
		return "", fmt.Errorf("%s %s must be digits only, 0 to 9", what, shown(cell))
	}
	return bare, nil
}

func parseIMSI(cell string) (session.IMSI, error) {
	if cell == "" {
		return session.IMSI{}, errors.New("the IMSI is empty")
	}
	cell = strings.TrimPrefix(cell, "IMSI") // as Magma writes it
	s, err := digits("IMSI", cell, "")
	if grouped := strings.Count(cell, "-") == 2 && cell[0] != '-'; err != nil && grouped { // MCC-MNC-MSIN
		s, err = digits("IMSI", cell, "-")
	}
	if err != nil {
		return session.IMSI{}, err
	}
	// No country code begins with 1. The test code 001 does, once its zeros are gone.
	if len(s) >= 10 && len(s) <= 13 && s[0] == '1' {
		return session.IMSI{}, fmt.Errorf("IMSI %q has lost its leading zeros, as numbers do in a spreadsheet; %s", cell, formatAsText)
	}
	return session.ParseIMSI(s)
}

func parseMSISDN(cell string) (session.MSISDN, error) {
	if list, ok := strings.CutPrefix(cell, "["); ok { // Open5GS has a list, of which the first is kept
		cell, _, _ = strings.Cut(without(list, `]"`), ",")
	}
	if strings.Contains(cell, "(0)") {
		return session.MSISDN{}, errors.New("the MSISDN has a (0) that may or may not belong to it; write the international number without it")
	}
	marks := "-()"
	if strings.Count(cell, ".") > 1 {
		marks += "."
	}
	if strings.HasPrefix(cell, "-") {
		marks = "" // a spreadsheet has done the subtractions in +1-555-0100
	}
	s, err := digits("MSISDN", strings.TrimPrefix(cell, "+"), marks)
	if err != nil {
		return session.MSISDN{}, err
	}
	return model.ParseNumber(s)
}

// parseKeys reads the three key cells. Its errors never quote them.
func parseKeys(cells [3]string) (k, opc [16]byte, keep bool, err error) {
	if cells[0] == Unchanged && cells[1]+cells[2] == Unchanged {
		return k, opc, true, nil
	}
	for i, what := range [3]string{"k", "op", "opc"} {
		cell := cells[i]
		switch {
		case len(cell) == 24 && strings.HasSuffix(cell, "=="): // as Magma's API gives it
			raw, _ := base64.StdEncoding.DecodeString(cell) // what is damaged comes out short
			cells[i] = hex.EncodeToString(raw)
		case cell != "" && len(cell) != 32:
			cells[i] = without(strings.TrimPrefix(strings.ToLower(cell), "0x"), ":-")
		}
		if len(cell) != 32 && cell != "" && scientific.MatchString(cell) || len(cell) == 32 && strings.HasSuffix(cell, "00000000") && roundedKey.MatchString(cell) {
			return k, opc, false, fmt.Errorf("%s was turned into a number by a spreadsheet, and has lost digits; %s", what, formatAsText)
		}
	}
	k, opc, err = model.ParseKeys(cells[0], cells[1], cells[2])
	return k, opc, false, err
}
