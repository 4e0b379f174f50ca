package text

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"unicode/utf16"

	"github.com/warthog618/sms/encoding/gsm7"
	"github.com/warthog618/sms/encoding/gsm7/charset"
	"github.com/warthog618/sms/encoding/tpdu"
	"github.com/warthog618/sms/encoding/ucs2"

	"baton/internal/base/wire"
)

// An application may cut a long text up itself. Its segments share only a reference, so a repeat cannot be told from a segment that
// two texts have in common. No home joins them, then: each is a letter of its own, and reaches the handset as the SMS that it was.

// The elements of a user data header (TS 23.040 9.2.3.24).
const (
	ShortConcatenation, LongConcatenation = 0x00, 0x08
	SingleShift, LockingShift             = 0x24, 0x25
)

// Header is what a letter's SMS say beside its body. It is zero in an ordinary text.
type Header struct {
	Flash bool // message class 0 (TS 23.038 4)

	// Group is a segment's reference. A whole text has one if its home had to choose it, and otherwise goes by its number.
	Group uint16

	// The rest is zero unless the letter is one segment of an application's long text.
	Index, Count uint8 // Index is from 0
	// LongReference says that its sender left room for a reference of 16 bits. Otherwise its SMS has the low byte of Group.
	LongReference bool
	Wide          bool // it came in UTF-16
	// Head and Tail are the halves of surrogate pairs with which it begins and ends, or zero. The body has U+FFFD for each.
	// Like every field here, they are exported because inboxes and backups travel as gob.
	Head, Tail uint16
}

// IsSegment tells a segment from a whole text.
func (h *Header) IsSegment() bool { return h.Count != 0 }

// Code implements wire.Coder.
func (h *Header) Code(c *wire.Codec) {
	c.Flags(&h.Flash, &h.LongReference, &h.Wide)
	wire.Int(c, &h.Count)
	wire.Int(c, &h.Group)
	if h.IsSegment() {
		wire.Int(c, &h.Index)
	}
	if h.Wide {
		wire.Int(c, &h.Head)
		wire.Int(c, &h.Tail)
	}
}

// SegmentOf returns the body and the header of the letter that passes a part on. It reports whether that fits one SMS.
func SegmentOf(p *Part, longReference bool) (l Letter, fits bool) {
	l.Body = Join([]Part{*p})
	l.Header = Header{Flash: p.Flash, Group: p.Group, Index: p.Index, Count: p.Count, LongReference: longReference, Wide: p.Wide}
	if p.Wide && len(p.Body)%2 != 0 {
		return l, false
	}
	if units := []byte(p.Body); p.Wide && len(units) > 0 {
		const surrogateBits, high, low = 0xfc00, 0xd800, 0xdc00
		if first := binary.BigEndian.Uint16(units); first&surrogateBits == low {
			l.Head = first
		}
		if last := binary.BigEndian.Uint16(units[len(units)-2:]); last&surrogateBits == high {
			l.Tail = last
		}
	}
	_, fits = l.segmentSMS(tpdu.TPDU{})
	return l, fits
}

// UTF16 returns a letter's body, high byte first, with the halves of characters that it shares with its neighbours.
func (l *Letter) UTF16() []byte {
	units := ucs2.Encode([]rune(l.Body))
	if len(units) > 0 && utf16.IsSurrogate(rune(l.Head)) {
		binary.BigEndian.PutUint16(units, l.Head)
	}
	if len(units) > 0 && utf16.IsSurrogate(rune(l.Tail)) {
		binary.BigEndian.PutUint16(units[len(units)-2:], l.Tail)
	}
	return units
}

// SMS returns those that carry a text, each otherwise like template. They depend only on the letter.
func (l *Letter) SMS(template tpdu.TPDU) []tpdu.TPDU {
	const class0 = 0x10
	const groups = 251 // a prime, since letters' numbers often differ by round sums
	if l.Flash {
		template.DCS |= class0
	}
	if !l.IsSegment() {
		return Segment(template, l.Body, uint8(cmp.Or(uint64(l.Group), l.Number%groups)))
	}
	one, _ := l.segmentSMS(template) // its home took it only because it fits
	return []tpdu.TPDU{one}
}

// Units returns how many SMS a text is billed as.
func (l *Letter) Units() uint32 {
	if l.IsSegment() {
		return 1
	}
	return uint32(Segments(l.Body))
}

// segmentSMS keeps a segment in UTF-16 if it came so. Any other stays in 7 bits if some tables allow it, since the SMS of one text
// should share their coding (TS 23.040 9.2.3.24.1).
func (l *Letter) segmentSMS(t tpdu.TPDU) (_ tpdu.TPDU, fits bool) {
	place := tpdu.InformationElement{ID: ShortConcatenation, Data: []byte{byte(l.Group), l.Count, l.Index + 1}}
	if l.LongReference {
		place.ID, place.Data = LongConcatenation, slices.Insert(place.Data, 0, byte(l.Group>>8))
	}
	if !l.Wide && !strings.Contains(l.Body, escape) {
		for tables, septets := range tablesFor(l.Body) {
			t.SetUDH(slices.Concat(tpdu.UserDataHeader{place}, nationalTable(SingleShift, tables.single), nationalTable(LockingShift, tables.locking)))
			if septets <= t.UDBlockSize() {
				t.UD, _ = gsm7.Encode([]byte(l.Body), gsm7.WithCharset(tables.locking), gsm7.WithExtCharset(tables.single)) // they have each character
				return t, true
			}
		}
	}
	t.SetUDH(tpdu.UserDataHeader{place})
	t.DCS, t.UD = t.DCS|tpdu.DcsUCS2Data, l.UTF16()
	return t, len(t.UD) <= t.UDBlockSize()
}

// nationalTable returns the element that names a language's table. The default one needs none.
func nationalTable(shift byte, language int) tpdu.UserDataHeader {
	if language == charset.Default {
		return nil
	}
	return tpdu.UserDataHeader{{ID: shift, Data: []byte{byte(language)}}}
}
