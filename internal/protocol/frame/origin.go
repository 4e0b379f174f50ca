package frame

import (
	"encoding/binary"
	"math"

	"baton/internal/model/session"
)

// Origin says who numbered a packet. A gateway's is a number that it drew, below MaxGatewayOrigin. A
// phone's is its session, with the epoch and the credit version under which this copy was carried.
type Origin struct {
	ID     uint64
	Epoch  session.Epoch
	Credit session.Version
	// Ack, in a gateway's, is of the phone's uplink.
	Ack Ack
}

// MaxGatewayOrigin keeps a gateway's origin within four bytes. Every session's ID is above it.
const MaxGatewayOrigin = 1 << 28

// Phone reports whether the origin is a phone.
func (o *Origin) Phone() bool { return o.ID >= MaxGatewayOrigin }

// Account returns what a phone's packet is billed to.
func (o *Origin) Account() session.Account {
	return session.Account{Session: session.ID(o.ID), Credit: o.Credit}
}

// ackMark comes before an Ack. An origin whose ID would read as the mark has one too.
const ackMark = 0

// Append writes [ackMark(1) ack] id(varint), and for a phone epoch(varint) credit(varint).
func (o *Origin) Append(b []byte) []byte {
	if o.Ack.By != 0 || o.ID == ackMark {
		b = o.Ack.append(append(b, ackMark))
	}
	b = binary.AppendUvarint(b, o.ID)
	if o.Phone() {
		b = o.appendCarriage(b)
	}
	return b
}

func (o *Origin) appendCarriage(b []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(o.Epoch)), uint64(o.Credit))
}

// Parse reads what Append wrote, and returns what follows it, or nil if it is malformed.
func (o *Origin) Parse(b []byte) []byte {
	*o = Origin{}
	if len(b) > 0 && b[0] == ackMark {
		b = o.Ack.parse(b[1:])
	}
	o.ID, b = varint(b, math.MaxUint64)
	switch {
	case o.Ack != Ack{} && (o.Phone() || o.Ack.By.Gateway() == 0):
		return nil
	case o.Phone():
		return o.parseCarriage(b)
	}
	return b
}

func (o *Origin) parseCarriage(b []byte) []byte {
	epoch, b := varint(b, math.MaxUint32)
	credit, b := varint(b, math.MaxUint32)
	o.Epoch, o.Credit = session.Epoch(epoch), session.Version(credit)
	return b
}

// varint returns a number and what follows it. That is nil if there is no number up to most.
func varint(b []byte, most uint64) (uint64, []byte) {
	n, length := binary.Uvarint(b)
	if length <= 0 || n > most {
		return 0, nil
	}
	return n, b[length:]
}
