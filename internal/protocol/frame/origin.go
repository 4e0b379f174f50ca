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
	// Prepaid asks a gateway to hand in the count sooner.
	Prepaid bool
}

// MaxGatewayOrigin keeps a gateway's origin within four bytes. Every session's ID is above it.
const MaxGatewayOrigin = 1 << 28

// Phone reports whether the origin is a phone.
func (o *Origin) Phone() bool { return o.ID >= MaxGatewayOrigin }

// Account returns what a phone's packet is billed to.
func (o *Origin) Account() session.Account {
	return session.Account{Session: session.ID(o.ID), Credit: o.Credit}
}

// Append writes id(varint), and for a phone epoch(varint) credit(varint). The credit's lowest bit is Prepaid.
func (o *Origin) Append(b []byte) []byte {
	b = binary.AppendUvarint(b, o.ID)
	if o.Phone() {
		b = o.appendCarriage(b)
	}
	return b
}

func (o *Origin) appendCarriage(b []byte) []byte {
	credit := uint64(o.Credit) << 1
	if o.Prepaid {
		credit |= 1
	}
	return binary.AppendUvarint(binary.AppendUvarint(b, uint64(o.Epoch)), credit)
}

// Parse reads what Append wrote, and returns what follows it, or nil if it is malformed.
func (o *Origin) Parse(b []byte) []byte {
	*o = Origin{}
	o.ID, b = varint(b, math.MaxUint64)
	if o.Phone() {
		b = o.parseCarriage(b)
	}
	return b
}

func (o *Origin) parseCarriage(b []byte) []byte {
	epoch, b := varint(b, math.MaxUint32)
	credit, b := varint(b, math.MaxUint32<<1|1)
	o.Epoch, o.Credit, o.Prepaid = session.Epoch(epoch), session.Version(credit>>1), credit&1 != 0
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
