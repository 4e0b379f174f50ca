package text

import (
	"slices"
	"strings"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A served phone and its core exchange these as sealed signals: a Part and its Saved, and a Delivery's pieces and their Took.

// Saved answers a Part. Unless it refuses, the sender's home has committed the part. Below level 6, only the core has.
type Saved struct {
	ID      ID
	Refusal Outcome // for now: the sender may repeat the part
	// CutOff says that the core cannot reach the home. Only a core of 0.7.0 saves a part all the same.
	CutOff bool
}

// Code implements wire.Coder.
func (m *Saved) Code(c *wire.Codec) {
	m.ID.Code(c)
	wire.Int(c, &m.Refusal)
	c.Bool(&m.CutOff)
}

const (
	pieceBytes = 1100
	maxPieces  = 8
	// maxHeaderBytes lets a piece fit a datagram, and holds the headers of 16 segments.
	maxHeaderBytes = 176
	// DeliveryBytes is the most that the letters of one delivery may take. The longest letter fits.
	DeliveryBytes = pieceBytes * maxPieces
	// DeliveryLease is for how long after a delivery an edge may pass its letters on. A home lets none expire so soon after it has sent it.
	DeliveryLease = 3 * time.Second
)

// Delivery is a piece of the letters that head a mailbox, from number First to Last.
type Delivery struct {
	Home         session.ShardID // that has the mailbox
	First, Last  uint64
	Letters      uint16 // how many. With First and Last it names the set, since letters between those can only leave.
	Index, Count uint8
	Bytes        string
	// Headers has the place and the Header of each letter that has one, and is the same in every piece.
	Headers string
}

// Code puts any Headers last, where a phone of level 5 does not look. That phone shows each segment as a text.
func (m *Delivery) Code(c *wire.Codec) {
	m.codeLetters(c)
	if c.Reading() && c.More() || m.Headers != "" {
		m.codeHeaders(c)
	}
}

func (m *Delivery) codeHeaders(c *wire.Codec) {
	c.String(&m.Headers)
	if c.Reading() && len(m.Headers) > maxHeaderBytes {
		c.Fail()
	}
}

// AddHeader is given the header of the next letter, and reports whether there was room for it.
func (m *Delivery) AddHeader(h *Header) bool {
	if *h == (Header{}) {
		return true
	}
	c := wire.Writer([]byte(m.Headers))
	wire.Int(&c, &m.Letters)
	h.Code(&c)
	if len(c.Buffer()) > maxHeaderBytes {
		return false
	}
	m.Headers = string(c.Buffer())
	return true
}

// giveHeaders is the inverse of AddHeader, and reports whether Headers is well formed.
func (m *Delivery) giveHeaders(letters []Letter) bool {
	c := wire.Reader([]byte(m.Headers))
	for c.More() {
		var place uint16
		if wire.Int(&c, &place); int(place) >= len(letters) {
			return false
		}
		letters[place].Header.Code(&c)
	}
	return c.Err() == nil
}

func (m *Delivery) codeLetters(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.First)
	wire.Int(c, &m.Last)
	wire.Int(c, &m.Letters)
	wire.Int(c, &m.Index)
	wire.Int(c, &m.Count)
	c.String(&m.Bytes)
	if c.Reading() && len(m.Bytes) > pieceBytes {
		c.Fail()
	}
}

// Pieces cuts encoded letters into copies of m that each fit a datagram.
func (m *Delivery) Pieces(letters []byte) (pieces []Delivery) {
	for part := range slices.Chunk(letters, pieceBytes) {
		piece := *m
		piece.Index, piece.Count, piece.Bytes = uint8(len(pieces)), uint8((len(letters)+pieceBytes-1)/pieceBytes), string(part)
		pieces = append(pieces, piece)
	}
	return pieces
}

// Assembly gathers the pieces of one delivery, from any of its repeats. The zero Assembly is empty.
type Assembly struct {
	of     Delivery // with no Index or Bytes
	pieces []string
}

// Add takes a piece, and returns the letters if it was the last that was missing.
func (a *Assembly) Add(m *Delivery) (letters []Letter) {
	if m.Index >= m.Count || m.Count > maxPieces {
		return nil
	}
	name := *m
	name.Index, name.Bytes = 0, ""
	if a.of != name {
		*a = Assembly{name, make([]string, m.Count)}
	}
	a.pieces[m.Index] = m.Bytes
	if slices.Contains(a.pieces, "") {
		return nil
	}
	c := wire.Reader([]byte(strings.Join(a.pieces, "")))
	*a = Assembly{}
	for c.More() {
		var l Letter
		l.Code(&c)
		letters = append(letters, l)
	}
	if c.Err() != nil || !m.giveHeaders(letters) {
		return nil
	}
	return letters
}

// Took says that the receiver has kept every letter that it was sent, up to its highest number. Zero asks for a new delivery.
type Took struct {
	Home   session.ShardID // of the Delivery
	Number uint64
}

// Code implements wire.Coder.
func (m *Took) Code(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.Number)
}

// Partial says how far a standard UE has got with a letter that it has not taken whole. An edge sends it to the home,
// and the core sends it back ahead of each later piece of that letter. A native phone that has the SIM by then ignores it.
type Partial struct {
	Home     session.ShardID // of the Delivery
	Number   uint64
	Taken    uint8 // how many of its SMS the UE has acknowledged
	Rejected bool  // the UE has refused the next for good
}

// Code implements wire.Coder.
func (m *Partial) Code(c *wire.Codec) {
	wire.Int(c, &m.Home)
	wire.Int(c, &m.Number)
	wire.Int(c, &m.Taken)
	c.Bool(&m.Rejected)
}
