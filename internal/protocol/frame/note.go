package frame

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A note is a short message between the two ends of a flow. It is written as a Packet and travels as one, by
// either leg, but it has no number and is not billed. It may be lost, copied or overtaken.

// MaxNote is the longest body of a note.
const MaxNote = 128

var notes = wire.NewUnion(&Ask{}, &Use{}, &Full{}, &Close{}, &Answer{}, &Gone{}, &Shun{}, &Interrupted{})

// PackNote writes a note into room. An anchor sends one for the data network to the gateway node that to names.
func PackNote(room []byte, source, destination session.Address, to Incarnation, body wire.Coder) Packet {
	b := be.AppendUint32(be.AppendUint32(append(room[:0], noteForm), uint32(source)), uint32(destination))
	b = to.append(b)
	return Packet{Source: source, Destination: destination, Receiver: to, restAt: len(b), Bytes: notes.Append(b, body)}
}

// Note reports whether p is a note. A note's class is Data, its number and size are zero, and it cannot be unpacked.
func (p *Packet) Note() bool { return p.Number == 0 && p.Bytes != nil }

// Body returns what a note says, or nil if that is malformed.
func (p *Packet) Body() wire.Coder { return notes.Decode(p.Bytes[p.restAt:]) }

// answerTag begins the body of an Answer.
var answerTag = notes.Append(nil, &Answer{})[0]

// Answer is Body for a note that may be one. It allocates nothing, since a call whose far end pauses has many.
func (p *Packet) Answer() (m Answer, isOne bool) {
	body := p.Bytes[p.restAt:]
	if len(body) == 0 || body[0] != answerTag {
		return m, false
	}
	c := wire.Reader(body[1:])
	m.Code(&c)
	return m, c.Err() == nil
}

// Bare reports whether a note is a well-formed body and nothing more.
func (p *Packet) Bare() bool {
	body := p.Body()
	return body != nil && len(notes.Append(make([]byte, 0, MaxNote), body)) == len(p.Bytes)-p.restAt
}

// Ask asks who is to receive the packets from the note's source to its destination.
// An origin sends it when it knows nobody. An anchor or a gateway node may send it in a phone's name.
type Ask struct {
	// Instead is the incarnation that the origin has been using, or zero.
	Instead Incarnation
	Why     Reason
	// Refused, unless its number is zero, is a copy for Instead that has been dropped unread.
	Refused Copy
}

// Reason says why an origin is to leave the receiver that it has been using.
type Reason uint8

// The reasons. Only the first is given for a phone.
const (
	Ended  Reason = iota // it takes no more
	Silent               // it may only have stalled, so only voice leaves
	Uneven               // it still works, and the change would even out the load
	reasons
)

// Copy names the copy of a packet that took one leg.
type Copy struct {
	Class  Class
	Number Number
	Leg    session.Leg
}

// Refusal returns the Ask that stands in for a frame whose packet cannot be given to its receiver.
func (f *Frame) Refusal() *Ask {
	return &Ask{Instead: f.Packet.Receiver, Refused: Copy{f.Packet.Class, f.Packet.Number, f.Leg}}
}

// Code implements wire.Coder.
func (m *Ask) Code(c *wire.Codec) {
	m.Instead.Code(c)
	wire.Int(c, &m.Why)
	wire.Int(c, &m.Refused.Class)
	wire.Int(c, &m.Refused.Number)
	wire.Int(c, &m.Refused.Leg)
	if m.Why >= reasons || m.Refused.Class >= Classes || m.Refused.Leg >= session.Legs {
		c.Fail()
	}
}

// Use answers an Ask, which it repeats. It comes from the address that was asked about.
type Use struct {
	Ask
	To Incarnation
}

// Code implements wire.Coder.
func (m *Use) Code(c *wire.Codec) {
	m.Ask.Code(c)
	m.To.Code(c)
}

// Full tells an origin that some hop has no room for its voice. It comes from the address that the voice was for.
type Full struct{}

// Code implements wire.Coder.
func (*Full) Code(*wire.Codec) {}

// Gone tells a phone that the session which it has been sending to has ended, or has forgotten that flow. It comes from that session's address.
type Gone struct{ Receiver Incarnation }

// Code implements wire.Coder.
func (m *Gone) Code(c *wire.Codec) { m.Receiver.Code(c) }

// Shun asks a phone's own replica to send it nothing more from a session at the note's destination. It goes no further.
// One that names no session lifts that.
type Shun struct{ Session uint64 }

// Code implements wire.Coder.
func (m *Shun) Code(c *wire.Codec) { wire.Int(c, &m.Session) }

// Interrupted tells a gateway node what a call lost in coming to it from another. It serves only the operator's figures.
type Interrupted struct {
	Silence time.Duration
	Lost    uint32 // frames
}

// Code implements wire.Coder.
func (m *Interrupted) Code(c *wire.Codec) {
	wire.Int(c, &m.Silence)
	wire.Int(c, &m.Lost)
}

// The places of those notes in the union.
const (
	askTag = iota
	useTag
	fullTag
	closeTag
	_
	_
	shunTag
)

// Ask returns the question in a note, or nil if p is anything else. It allocates nothing then.
func (p *Packet) Ask() *Ask {
	ask, _ := p.bodyIf(askTag).(*Ask)
	return ask
}

// Use does the same for an answer.
func (p *Packet) Use() *Use {
	use, _ := p.bodyIf(useTag).(*Use)
	return use
}

// Shun does the same for that note.
func (p *Packet) Shun() *Shun {
	shun, _ := p.bodyIf(shunTag).(*Shun)
	return shun
}

// Full reports whether p is that note.
func (p *Packet) Full() bool { return p.bodyIf(fullTag) != nil }

// Closes reports whether p is a Close.
func (p *Packet) Closes() bool { return p.bodyIf(closeTag) != nil }

func (p *Packet) bodyIf(tag byte) wire.Coder {
	if !p.Note() || p.Bytes[p.restAt] != tag {
		return nil
	}
	return p.Body()
}
