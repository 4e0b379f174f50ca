package history

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/klauspost/compress/gzip"

	"baton/internal/model/session"
)

// maxLine is the longest line that a reader accepts.
const maxLine = 1 << 20

var firstLine = fmt.Sprintf("# baton history %d", Format)

// line is a cursor over one line of tab-separated columns. A record lists its
// columns once, in a code method that writes them, reads them or names them.
type line struct {
	mode  mode
	text  []byte
	spent bool // reading: the last column has been taken
	err   error
	// wants, if set, lets a reader skip the rest of other phones' events.
	wants func(phone int32) bool
}

type mode uint8

const (
	writing mode = iota
	reading
	naming
)

// record is a pointer to a T that can be a table's line.
type record[T any] interface {
	*T
	code(l *line)
}

func (l *line) put(column string) { l.text = append(append(l.text, column...), '\t') }

// next takes a column. It reports false, and notes why, if there is none.
func (l *line) next(name string) ([]byte, bool) {
	if l.spent {
		l.fail("column %s is missing", name)
		return nil, false
	}
	column, rest, more := bytes.Cut(l.text, []byte{'\t'})
	l.text, l.spent = rest, !more
	return column, true
}

func (l *line) fail(format string, args ...any) {
	if l.err == nil {
		l.err = fmt.Errorf(format, args...)
	}
}

type integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int32 | ~int64 | ~int
}

func number[T integer](l *line, name string, v *T) {
	signed := T(0)-1 < 0
	switch {
	case l.mode == naming:
		l.put(name)
	case l.mode == writing && signed:
		l.text = append(strconv.AppendInt(l.text, int64(*v), 10), '\t')
	case l.mode == writing:
		l.text = append(strconv.AppendUint(l.text, uint64(*v), 10), '\t')
	default:
		column, ok := l.next(name)
		if !ok {
			return
		}
		if signed {
			x, err := strconv.ParseInt(string(column), 10, 64)
			*v, ok = T(x), err == nil && int64(T(x)) == x
		} else {
			x, err := strconv.ParseUint(string(column), 10, 64)
			*v, ok = T(x), err == nil && uint64(T(x)) == x
		}
		if !ok {
			l.fail("column %s: %q is not a number in range", name, column)
		}
	}
}

func flag(l *line, name string, v *bool) {
	var n uint8
	if *v {
		n = 1
	}
	number(l, name, &n)
	*v = n == 1
	if n > 1 {
		l.fail("column %s: %d is not 0 or 1", name, n)
	}
}

// word codes a value as its entry in words.
func word[T ~uint8](l *line, name string, v *T, words []string) {
	switch l.mode {
	case naming:
		l.put(name)
	case writing:
		l.put(words[*v])
	default:
		column, _ := l.next(name)
		i := slices.IndexFunc(words, func(w string) bool { return w == string(column) })
		if i < 0 || len(column) == 0 {
			l.fail("column %s: %q is unknown", name, column)
			return
		}
		*v = T(i)
	}
}

func imsi(l *line, v *session.IMSI) {
	switch l.mode {
	case naming:
		l.put("imsi")
	case writing:
		l.put(v.String())
	default:
		column, _ := l.next("imsi")
		var err error
		*v, err = session.ParseIMSI(string(column))
		if err != nil {
			l.fail("%v", err)
		}
	}
}

// rest codes a list that fills the remaining columns.
func rest[T integer](l *line, name string, v *[]T) {
	switch l.mode {
	case naming:
		l.put(name + "...")
	case writing:
		for i := range *v {
			number(l, name, &(*v)[i])
		}
	default:
		for !l.spent && l.err == nil {
			*v = append(*v, 0)
			number(l, name, &(*v)[len(*v)-1])
		}
	}
}

// table is a gzip file of lines that is being written. The first error sticks, and close reports it.
type table[T any, P record[T]] struct {
	file *os.File
	zip  *gzip.Writer
	line line
	err  error
}

// createTable starts a file with its format and, as comments, the columns of each of the layouts.
func createTable[T any, P record[T]](path string, layouts ...T) (*table[T, P], error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	zip, _ := gzip.NewWriterLevel(file, gzip.BestSpeed) // the level is valid
	t := &table[T, P]{file: file, zip: zip, line: line{mode: naming, text: []byte(firstLine + "\n")}}
	for i := range layouts {
		t.line.text = append(t.line.text, "# "...)
		t.add(&layouts[i])
	}
	t.line.mode = writing
	return t, nil
}

func (t *table[T, P]) add(v *T) {
	P(v).code(&t.line)
	t.line.text[len(t.line.text)-1] = '\n'
	if len(t.line.text) >= 64<<10 {
		t.flush()
	}
}

func (t *table[T, P]) flush() {
	if t.err == nil {
		_, t.err = t.zip.Write(t.line.text)
	}
	t.line.text = t.line.text[:0]
}

func (t *table[T, P]) close() error {
	t.flush()
	return errors.Join(t.err, t.zip.Close(), t.file.Close())
}

// readTable calls each for every record of a file. The record is valid only during the call.
func readTable[T any, P record[T]](path string, wants func(phone int32) bool, each func(*T) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = readLines[T, P](zip, wants, each)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	return errors.Join(err, file.Close())
}

func readLines[T any, P record[T]](from io.Reader, wants func(phone int32) bool, each func(*T) error) error {
	lines := bufio.NewScanner(from)
	lines.Buffer(make([]byte, 64<<10), maxLine)
	if !lines.Scan() || lines.Text() != firstLine {
		return errors.Join(fmt.Errorf("it begins %.40q; this build reads %q", lines.Text(), firstLine), lines.Err())
	}
	var v, zero T
	var l line
	for n := 2; lines.Scan(); n++ {
		if bytes.HasPrefix(lines.Bytes(), []byte{'#'}) {
			continue
		}
		v, l = zero, line{mode: reading, text: lines.Bytes(), wants: wants}
		P(&v).code(&l)
		if !l.spent {
			l.fail("too many columns")
		}
		if l.err == nil {
			l.err = each(&v)
		}
		if l.err != nil {
			return errors.Join(fmt.Errorf("line %d: %w", n, l.err), lines.Err())
		}
	}
	return lines.Err()
}
