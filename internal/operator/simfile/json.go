package simfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
)

// jsonStart tells JSON from a table whose title begins with a bracket.
var jsonStart = regexp.MustCompile(`^\s*(\[\s*[{\]]|\{\s*["}])`)

// jsonHeader names the cells that document.cells returns.
var jsonHeader = mustHeader("imsi", "k", "op", "opc", "msisdn", "sqn", "barred")

// document is a subscriber of Open5GS, as mongoexport writes it, or of Magma, as its API gives it.
type document struct {
	IMSI     string   `json:"imsi"`
	MSISDN   numbers  `json:"msisdn"`
	Status   mongoInt `json:"subscriber_status"`
	Security struct {
		K, OP, OPc string
		SQN        mongoInt
	} `json:"security"`

	ID  string `json:"id"`
	LTE struct {
		Key   string `json:"auth_key"`
		OPc   string `json:"auth_opc"`
		State string `json:"state"`
	} `json:"lte"`
}

func (d *document) cells() []string {
	msisdn := append(d.MSISDN, "")[0]
	if d.IMSI == "" {
		return []string{d.ID, d.LTE.Key, "", d.LTE.OPc, msisdn, "", d.LTE.State}
	}
	s := &d.Security
	return []string{d.IMSI, s.K, s.OP, s.OPc, msisdn, fmt.Sprintf("%#x", uint64(s.SQN)), strconv.FormatBool(d.Status != 0)}
}

// numbers is a list of telephone numbers, or one alone.
type numbers []string

func (n *numbers) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		*n = make(numbers, 1)
		return json.Unmarshal(text, &(*n)[0])
	}
	return json.Unmarshal(text, (*[]string)(n))
}

// mongoInt is a number, or MongoDB's {"$numberLong": "1"}.
type mongoInt uint64

func (n *mongoInt) UnmarshalJSON(text []byte) error {
	var wrapped map[string]json.Number
	if json.Unmarshal(text, &wrapped) == nil {
		for _, number := range wrapped {
			text = []byte(number)
		}
	}
	return json.Unmarshal(text, (*uint64)(n))
}

// maxWrappers is how many lists and maps may enclose a subscriber. Magma's pages have two.
const maxWrappers = 2

// readJSON calls each for every subscriber, with the line on which it begins.
// They may stand one after another, in a list, or in a map by IMSI.
func readJSON(r io.Reader, each rowFunc) error {
	values := newValues(r, 1)
	for values.More() {
		if err := values.next(0, each); err != nil {
			return err
		}
	}
	_, err := values.Token()
	if errors.Is(err, io.EOF) {
		return nil
	}
	return values.broken(err)
}

// values is a JSON decoder that knows its line.
type values struct {
	*json.Decoder
	unread *bytes.Buffer // what the decoder has taken in, from the offset passed on
	passed int64
	line   int
}

func newValues(r io.Reader, line int) *values {
	unread := new(bytes.Buffer)
	return &values{Decoder: json.NewDecoder(io.TeeReader(r, unread)), unread: unread, line: line}
}

// advance moves line up to the decoder.
func (v *values) advance() {
	v.line += bytes.Count(v.unread.Next(int(v.InputOffset()-v.passed)), []byte("\n"))
	v.passed = v.InputOffset()
}

func (v *values) broken(err error) error {
	v.advance()
	return fmt.Errorf("line %d: the JSON from here on is damaged or cut short: %w", v.line, err)
}

// next reads one value: a subscriber, or a wrapper of some. A list is read an item at a time, since it may be long.
func (v *values) next(wrappers int, each rowFunc) error {
	v.advance()
	if wrappers == 0 && bytes.HasPrefix(bytes.TrimSpace(v.unread.Bytes()), []byte("[")) {
		return v.members(wrappers, each)
	}
	var text json.RawMessage
	if err := v.Decode(&text); err != nil {
		return v.broken(err)
	}
	v.advance()
	line := v.line - bytes.Count(text, []byte("\n"))
	if text[0] != '{' && text[0] != '[' {
		return nil // a page's count, or the token of the next
	}
	var d document
	var err error
	if text[0] == '{' {
		err = json.Unmarshal(text, &d)
	}
	switch {
	case err != nil:
		return fmt.Errorf("line %d: a field of this subscriber has the wrong type; the IMSI and the keys are strings, and the SQN is a number", line)
	case d.IMSI != "" || d.ID != "" || d.Security.K != "" || d.LTE.Key != "":
		return each(line, d.cells())
	case wrappers < maxWrappers && bytes.ContainsRune(text[1:], '{'), len(text) == len("{}"):
		return newValues(bytes.NewReader(text), line).members(wrappers, each)
	case wrappers == 0 && bytes.Contains(text, []byte(`"subscribers"`)):
		return nil // an empty page
	}
	return fmt.Errorf("line %d: this is no subscriber of Open5GS, with imsi and security, or of Magma, with id and lte", line)
}

// members reads the items of the list, or the values of the map, that comes next.
func (v *values) members(wrappers int, each rowFunc) error {
	opening, err := v.Token()
	for err == nil && v.More() {
		if opening == json.Delim('{') {
			if _, err := v.Token(); err != nil {
				return v.broken(err)
			}
		}
		if err := v.next(wrappers+1, each); err != nil {
			return err
		}
	}
	if err == nil {
		_, err = v.Token()
	}
	if err != nil {
		return v.broken(err)
	}
	return nil
}
