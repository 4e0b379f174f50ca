package frame

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// LoggedWithin is how long a gateway's count may take to reach its home's log, while all is well.
const LoggedWithin = 3 * time.Second

// Ack is a receiver's running count of the bytes that it has taken from one session, under one credit version.
// It is the sender's bill. A gateway's rides in the Origin of voice that goes the other way, or else in an Answer.
type Ack struct {
	By     Incarnation // zero if there is no Ack
	Credit session.Version
	Taken  uint64
}

// Receipt returns the Ack as a count of the sender's session. far is the receiver's address.
func (a *Ack) Receipt(sender session.ID, far session.Address) session.Count {
	n := session.Count{Account: session.Account{Session: sender, Credit: a.Credit}, Kind: session.GatewayReceipt, Receiver: uint64(a.By), Bytes: a.Taken}
	if a.By.Phone() {
		const spread = 0x9e3779b97f4a7c15
		n.Kind, n.Receiver = session.Receipt, uint64(a.By)^uint64(far)*spread
	}
	return n
}

// Close asks a receiver to take none of a flow's packets up to some numbers, so that the sender learns what is lost for good.
type Close struct {
	Credit session.Version
	Floors [Classes]Number
	Sent   uint64 // the bytes of those packets that the sender has paid for under Credit
}

// Code implements wire.Coder.
func (m *Close) Code(c *wire.Codec) {
	wire.Int(c, &m.Credit)
	wire.Int(c, &m.Floors[Data])
	wire.Int(c, &m.Floors[Voice])
	wire.Int(c, &m.Sent)
}

// Answer is an Ack in a note. The note's Receiver names the sender's session.
type Answer struct {
	Ack
	// Closed is the Sent of the Close that it answers, or zero. At least Closed less Taken bytes are lost.
	Closed uint64
}

// Code implements wire.Coder.
func (m *Answer) Code(c *wire.Codec) {
	m.By.Code(c)
	wire.Int(c, &m.Credit)
	wire.Int(c, &m.Taken)
	wire.Int(c, &m.Closed)
}

// GatewayAck returns the Ack that a gateway has put in a frame for a phone. Its By is zero if there is none.
func (f *Frame) GatewayAck() Ack {
	if !f.Packet.Note() {
		return f.Origin.Ack
	}
	answer, ok := f.Packet.Body().(*Answer)
	if !ok || f.Origin.Phone() {
		return Ack{}
	}
	return answer.Ack
}
