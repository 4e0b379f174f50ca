package udp

// A datagram's second byte says how it is to be handled on its way, whatever its protocol:
//
//	mark(2 bits) slot(3 bits) the protocol's own(3 bits)
//
// A relay that copies the byte keeps both.
const (
	HandlingMask = markMask | slotMask

	markMask  = 3 << 6
	slotShift = 3
	slotMask  = 7 << slotShift
)

// Mark is the class of service that a datagram asks of routers.
type Mark byte

// The marks, in their place in the byte.
const (
	MarkNone       Mark = iota << 6
	MarkVoice           // EF
	MarkSignalling      // CS5
	MarkControl         // CS6
)

// codePoint returns the DSCP, as RFC 4594 gives it.
func (m Mark) codePoint() int32 { return [...]int32{0, 46, 40, 48}[m>>6] }

// Slot picks one of a receiver's sockets. Zero is the first. The others share out the rest while the receiver steers: see Group.
type Slot byte

// Handling returns the bits of the second byte for a mark and a slot.
func Handling(m Mark, s Slot) byte { return byte(m) | byte(s)<<slotShift }

func handlingOf(datagram []byte) byte {
	if len(datagram) < 2 {
		return 0
	}
	return datagram[1] & HandlingMask
}

// MarkOf returns a datagram's mark.
func MarkOf(datagram []byte) Mark { return Mark(handlingOf(datagram) & markMask) }

// SlotOf returns a datagram's slot.
func SlotOf(datagram []byte) Slot { return Slot(handlingOf(datagram) & slotMask >> slotShift) }

// Among returns the socket that the slot picks, where that many follow the first.
func (s Slot) Among(others int) int {
	if s == 0 || others == 0 {
		return 0
	}
	return 1 + int(s-1)%others
}
