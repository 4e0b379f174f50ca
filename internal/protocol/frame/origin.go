package frame

import (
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

// Precedes reports whether a phone's origin is earlier than another epoch at the same address, which passes to sessions in the order of their IDs.
func (o *Origin) Precedes(r session.Ref) bool {
	return o.ID < uint64(r.ID) || o.ID == uint64(r.ID) && o.Epoch < r.Epoch
}

// Account returns what a phone's packet is billed to.
func (o *Origin) Account() session.Account {
	return session.Account{Session: session.ID(o.ID), Credit: o.Credit}
}

// The lowest two bits of an origin say which form it has. A gateway's id is in the same four bytes, little-endian.
//
//	gateway:  form, id(4)
//	acking:   form, id(4) by credit(varint) taken(varint)
//	phone:    form(1) id(8) epoch(varint) credit(varint)
const (
	gatewayForm = iota
	ackingForm
	phoneForm

	formShift = 2
)

// Append writes the origin. A phone's has no Ack.
func (o *Origin) Append(b []byte) []byte {
	switch a := &o.Ack; {
	case o.Phone():
		return o.appendCarriage(le.AppendUint64(append(b, phoneForm), o.ID))
	case a.By == 0:
		return le.AppendUint32(b, uint32(o.ID)<<formShift+gatewayForm)
	default:
		b = a.By.append(le.AppendUint32(b, uint32(o.ID)<<formShift+ackingForm))
		return appendVarint(appendVarint(b, uint64(a.Credit)), a.Taken)
	}
}

func (o *Origin) appendCarriage(b []byte) []byte {
	return appendVarint(appendVarint(b, uint64(o.Epoch)), uint64(o.Credit))
}

// Parse reads what Append wrote, and returns what follows it, or nil if it is malformed.
func (o *Origin) Parse(b []byte) []byte {
	h := headOf(b, new(head))
	first := le.Uint32(h[:])
	*o = Origin{}
	switch o.ID = uint64(first >> formShift); {
	case h[0] == phoneForm:
		o.ID = le.Uint64(h[1:])
		if o.Phone() {
			return o.parseCarriage(b, h, 1+8)
		}
	case o.Phone():
	case first%(1<<formShift) == gatewayForm:
		return after(b, 4)
	case first%(1<<formShift) == ackingForm:
		who, at := h.varint(4)
		life, at := h.life(who, at)
		credit, at := h.varint(at)
		taken, at := h.varint(at)
		o.Ack.By, o.Ack.Credit, o.Ack.Taken = incarnation(who, Life(life)), session.Version(credit), taken
		if who <= maxWho && life|credit <= math.MaxUint32 && o.Ack.By.Gateway() != 0 {
			return after(b, at)
		}
	}
	return nil
}

func (o *Origin) parseCarriage(b []byte, h *head, at uint) []byte {
	epoch, at := h.varint(at)
	credit, at := h.varint(at)
	o.Epoch, o.Credit = session.Epoch(epoch), session.Version(credit)
	if epoch|credit > math.MaxUint32 {
		return nil
	}
	return after(b, at)
}
