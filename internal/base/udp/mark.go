package udp

// MarkMask is the bits of a datagram's second byte that hold its Mark, whatever its protocol. The next is Priority, and the rest are the protocol's own.
const MarkMask = 3 << 6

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

// MarkOf returns a datagram's mark.
func MarkOf(datagram []byte) Mark {
	if len(datagram) < 2 {
		return MarkNone
	}
	return Mark(datagram[1] & MarkMask)
}
