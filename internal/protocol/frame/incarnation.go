package frame

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Incarnation names one life of a last receiver. A packet's origin stamps it once, and no other
// incarnation takes any copy of that packet. The zero Incarnation names nobody.
//
// The high half says who: a gateway node, or a phone's session. The low half is the Life.
type Incarnation uint64

// Life counts a receiver's incarnations. A gateway node draws one for each process. A phone's is an epoch.
type Life uint32

const (
	phoneBit     = 1
	replicaShift = 1
	replicaMask  = 1<<3 - 1
	coreShift    = 4
	maxWho       = 1<<20 - 1
)

func incarnation(who uint64, life Life) Incarnation { return Incarnation(who<<32 | uint64(life)) }

// GatewayIncarnation names a life of a gateway node.
func GatewayIncarnation(node session.NodeID, life Life) Incarnation {
	return incarnation(uint64(node.Core())<<coreShift|uint64(node.Replica())<<replicaShift, life)
}

// PhoneIncarnation names a phone as it is from an epoch on. It tells apart only the sessions of one address.
func PhoneIncarnation(id session.ID, epoch session.Epoch) Incarnation {
	return incarnation(ShortID(id)<<1|phoneBit, Life(epoch))
}

func (i Incarnation) who() uint64 { return uint64(i >> 32) }

// Life returns which of its receiver's lives i is.
func (i Incarnation) Life() Life { return Life(i) }

// Phone reports whether i is a phone's.
func (i Incarnation) Phone() bool { return i.who()&phoneBit != 0 }

// SameReceiver reports whether two incarnations are of one gateway node, or of one session.
func (i Incarnation) SameReceiver(other Incarnation) bool { return i.who() == other.who() }

// Gateway returns the node that i is a life of, or zero if it is not a gateway's.
func (i Incarnation) Gateway() session.NodeID {
	if i.Phone() {
		return 0
	}
	return session.CoreID(i.who() >> coreShift).Shard(0).Node(int(i.who() >> replicaShift & replicaMask))
}

// append writes who(varint), and then a phone's epoch(varint) or a gateway's life(4).
func (i Incarnation) append(b []byte) []byte {
	b = appendVarint(b, i.who())
	if i.Phone() {
		return appendVarint(b, uint64(i.Life()))
	}
	return le.AppendUint32(b, uint32(i.Life()))
}

// life returns the life that follows who at a place, and the place after it.
func (h *head) life(who uint64, at uint) (uint64, uint) {
	if who&phoneBit != 0 {
		return h.varint(at)
	}
	return uint64(le.Uint32(h[at%headBytes:])), at + 4
}

// Code implements wire.Coder.
func (i *Incarnation) Code(c *wire.Codec) {
	who, life := i.who(), i.Life()
	wire.Int(c, &who)
	wire.Int(c, &life)
	if who > maxWho {
		c.Fail()
	}
	*i = incarnation(who, life)
}
