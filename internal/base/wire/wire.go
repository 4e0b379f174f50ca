// Package wire is the binary encoding of messages, log entries and snapshots.
//
// A type lists its fields once, in a Code method that both writes and reads,
// so the two directions cannot disagree. Reading never panics: the first
// problem sticks, later fields read as zero, and Err reports it.
package wire

import (
	"encoding/binary"
	"errors"
	"sync"

	"baton/internal/base/memory"
)

// ErrMalformed reports input that is cut short, too long or out of range.
var ErrMalformed = errors.New("malformed encoding")

// Codec is a cursor that either appends to a buffer or consumes one.
type Codec struct {
	buf     []byte
	reading bool
	failed  bool
	format  uint8 // of stored input, if it says; otherwise zero
	watch   func(written int)
}

// Coder is a value that can be written and read.
type Coder interface{ Code(c *Codec) }

// Writer returns a Codec that appends to buf.
func Writer(buf []byte) Codec { return Codec{buf: buf} }

// Reader returns a Codec that consumes buf. Byte slices that it yields alias buf.
func Reader(buf []byte) Codec { return Codec{buf: buf, reading: true} }

// Append returns buf followed by the encoding of v.
func Append(buf []byte, v Coder) []byte {
	c := borrowWriter(buf)
	defer giveBack(c)
	v.Code(&c.Codec)
	return c.written()
}

// borrowed is a Codec from a pool, since one that is passed to an interface's method escapes.
type borrowed struct {
	Codec
	room [512]byte // for a short encoding that has no buffer, which would be allocated anew each time that it doubled
}

var codecs = sync.Pool{New: func() any { return new(borrowed) }}

func borrow(start Codec) *borrowed {
	c := codecs.Get().(*borrowed)
	c.Codec = start
	return c
}

// borrowWriter takes a buffer that has no room beyond a format's byte or two for none.
func borrowWriter(buf []byte) *borrowed {
	c := borrow(Writer(buf))
	if cap(buf) <= 2 {
		c.buf = append(c.room[:0], buf...)
	}
	return c
}

// written returns what a writer has, in memory that is not the pool's.
func (c *borrowed) written() []byte {
	if cap(c.buf) > 0 && &c.buf[:1][0] == &c.room[0] {
		return append([]byte(nil), c.buf...)
	}
	return c.buf
}

func giveBack(c *borrowed) {
	c.buf = nil
	codecs.Put(c)
}

// Decode fills v from the whole of buf.
func Decode(buf []byte, v Coder) error {
	c := borrow(Reader(buf))
	defer giveBack(c)
	v.Code(&c.Codec)
	if c.More() {
		c.Fail()
	}
	return c.Err()
}

// Buffer returns what has been written, or what remains to be read.
func (c *Codec) Buffer() []byte { return c.buf }

// Reading reports whether c consumes its buffer.
func (c *Codec) Reading() bool { return c.reading }

// SetFormat says which format the rest of the input was stored in.
func (c *Codec) SetFormat(format uint8) { c.format = format }

// Since reports whether to code a field that came with that format. Only older input lacks it.
func (c *Codec) Since(format uint8) bool { return c.format == 0 || c.format >= format }

// More reports whether input remains.
func (c *Codec) More() bool { return len(c.buf) > 0 }

// Fail marks the input as malformed.
func (c *Codec) Fail() { c.failed, c.buf = true, nil }

// Err returns ErrMalformed if reading has failed.
func (c *Codec) Err() error {
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// Integer is any integer type that Int can code.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// Int codes an integer as a varint.
func Int[T Integer](c *Codec, v *T) {
	if !c.reading {
		x := uint64(*v)
		for ; x >= 0x80; x >>= 7 {
			c.buf = append(c.buf, byte(x)|0x80) // in place, which spares the collector's barrier
		}
		c.buf = append(c.buf, byte(x))
		return
	}
	if len(c.buf) > 0 && c.buf[0] < 0x80 {
		*v = T(c.buf[0])
		c.buf = c.buf[1:]
		return
	}
	x, n := binary.Uvarint(c.buf)
	if n <= 0 || uint64(T(x)) != x {
		c.Fail()
		*v = 0
		return
	}
	*v, c.buf = T(x), c.buf[n:]
}

// Bool codes a flag.
func (c *Codec) Bool(v *bool) {
	var b uint8
	if c.reading {
		Int(c, &b)
		*v = b != 0
		return
	}
	if *v {
		b = 1
	}
	c.buf = append(c.buf, b)
}

// Flags codes up to seven flags in one byte, the first in its lowest bit. That alone is coded as by Bool.
func (c *Codec) Flags(flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	Int(c, &bits)
	if c.reading {
		for i, flag := range flags {
			*flag = bits&(1<<i) != 0
		}
	}
}

// Fixed codes exactly len(v) bytes in place.
func (c *Codec) Fixed(v []byte) {
	switch {
	case !c.reading:
		c.buf = append(c.buf, v...)
	case len(c.buf) < len(v):
		c.Fail()
	default:
		c.buf = c.buf[copy(v, c.buf):]
	}
}

// Count codes the length of a list whose elements take at least a byte each,
// which bounds what hostile input can make a reader allocate.
func (c *Codec) Count(n int) int {
	Int(c, &n)
	if c.reading && (n < 0 || n > len(c.buf)) {
		c.Fail()
		return 0
	}
	return n
}

// Bytes codes a length and that many bytes.
func (c *Codec) Bytes(v *[]byte) {
	n := c.Count(len(*v))
	if c.reading {
		*v, c.buf = c.buf[:n:n], c.buf[n:]
		return
	}
	for rest := *v; len(rest) > 0; {
		piece := rest[:min(len(rest), memory.PieceBytes)]
		c.MakeRoom()
		c.buf = append(c.buf, piece...)
		rest = rest[len(piece):]
	}
}

// MakeRoom keeps a long encoding from stopping the process. Call it before each element of one.
func (c *Codec) MakeRoom() {
	if !c.reading && len(c.buf) >= memory.PieceBytes {
		c.buf = memory.MakeRoom(c.buf)
	}
	if c.watch != nil {
		c.watch(len(c.buf))
	}
}

// PauseEvery has a Writer call pause between the elements of a long encoding, whenever it has written that many bytes more.
func (c *Codec) PauseEvery(bytes int, pause func()) {
	next := len(c.buf) + bytes
	c.watch = func(written int) {
		if written >= next {
			next = written + bytes
			pause()
		}
	}
}

// String codes a length and that many bytes of text.
func (c *Codec) String(v *string) {
	b := []byte(*v)
	c.Bytes(&b)
	if c.reading {
		*v = string(b)
	}
}

// List codes a slice, each element with code.
func List[T any](c *Codec, v *[]T, code func(*T, *Codec)) {
	n := c.Count(len(*v))
	if c.reading {
		*v = nil
		if n > 0 {
			*v = make([]T, n)
		}
	}
	for i := range *v {
		c.MakeRoom()
		code(&(*v)[i], c)
	}
}

// Ints codes a slice of integers.
func Ints[T Integer](c *Codec, v *[]T) {
	List(c, v, func(x *T, c *Codec) { Int(c, x) })
}

// Optional codes whether a pointer is set, and makes its target when reading. If it is, the caller codes that.
func Optional[T any](c *Codec, p **T) bool {
	present := *p != nil
	c.Bool(&present)
	if present && c.Reading() {
		*p = new(T)
	}
	return present
}
