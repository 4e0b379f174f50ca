package pair

import (
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"baton/internal/base/gcm"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/witness"
)

// Both members have the edge's credentials, so they need no handshake. Each life of each seals under a key of its own.
//
//	version mark life:8 counter:8 AES-GCM( status, bytes of the stream )
const (
	version                      = udp.ProtocolPair | 1
	lifeAt, counterAt, sealedAt  = 2, 10, 18
	tagSize, nonceSize, statusAt = 16, 12, sealedAt
	// heardFor is how long the other member counts as there.
	heardFor = 500 * time.Millisecond
)

// status is in every datagram.
type status struct {
	to       uint64    // the receiver's life
	at, echo mono.Time // on the sender's clock, and the latest that it has had of the receiver's

	format   uint8         // of the records
	release  level.Release // its Version only from a member that stands by, since the one that serves reports for both
	role     Role
	tenure   witness.Tenure
	pairing  witness.PairingID
	released witness.PairingID
	claims   bool
	hears    uint8 // a bit for each witness

	stream   uint64
	position uint64 // of this datagram's bytes in the stream. From a mirror, how far it has them all.

	// From level 7.
	health health
	age    time.Duration // see witness.Rank

	// From a member that serves.
	left             uint64 // the last turn whose packets have gone
	leaving          progress
	wantsOut, yields bool
	missesCore       bool // no witness's answers have come whole for missedAfter
	// From a mirror: the last datagram lay beyond its position.
	missing bool
	// From one that stands by, until it has a pairing again.
	deposed lastWord
}

// progress is how much of a turn's Deliveries has gone. It is zero between turns.
type progress struct{ turn, bytes uint64 }

func (s *status) Code(c *wire.Codec) {
	wire.Int(c, &s.to)
	wire.Int(c, &s.at)
	wire.Int(c, &s.echo)
	wire.Int(c, &s.format)
	wire.Int(c, &s.release.Level)
	c.String(&s.release.Version)
	wire.Int(c, &s.role)
	wire.Int(c, &s.tenure)
	wire.Int(c, &s.pairing)
	wire.Int(c, &s.released)
	wire.Int(c, &s.hears)
	wire.Int(c, &s.stream)
	wire.Int(c, &s.position)
	wire.Int(c, &s.left)
	wire.Int(c, &s.leaving.turn)
	wire.Int(c, &s.leaving.bytes)
	c.Flags(&s.claims, &s.wantsOut, &s.yields, &s.missesCore, &s.missing, &s.health.known)
	s.deposed.code(c)
	if s.health.known {
		s.health.code(c)
		wire.Int(c, &s.age)
	}
}

// link is a member's end of the datagrams between the two.
type link struct {
	self   session.NodeID
	out    udp.Sender
	secret []byte
	own    life
	sentAt mono.Time // or zero if a beat is due at once
	room   []byte

	topology *federation.Topology // the last that it has been given,
	address  netip.AddrPort       // and the other member's in that

	theirs   life
	partner  status    // its latest
	metAt    mono.Time // when that life was first believed
	heardAt  mono.Time
	forgedAt mono.Time
	// caller is another life that has been heard, and must show that it is no recording.
	caller   uint64
	callerAt mono.Time // on its clock
}

type life struct {
	id, counter uint64
	key         cipher.AEAD
}

func newLink(cfg Config, id uint64) link {
	l := link{self: cfg.Self, out: cfg.Out, secret: cfg.Credentials.MeshKey.Bytes()}
	l.own = l.lifeOf(cfg.Self.Replica(), id)
	return l
}

func (l *link) lifeOf(member int, id uint64) life {
	h := hmac.New(sha256.New, l.secret)
	h.Write(binary.BigEndian.AppendUint64(append([]byte("baton pair"), byte(member)), id))
	return life{id: id, key: gcm.New([32]byte(h.Sum(nil)))}
}

// addressIn returns the other member's address, which is not valid if that is retired.
func (l *link) addressIn(t *federation.Topology) netip.AddrPort {
	if t != l.topology {
		l.topology, l.address = t, netip.AddrPort{}
		if partner := t.Partner(l.self); partner != 0 {
			l.address = t.Node(partner).Address
		}
	}
	return l.address
}

func (l *link) hears(now mono.Time) bool { return l.heardAt != 0 && now.Sub(l.heardAt) < heardFor }

func (l *link) forgedLately(now mono.Time) bool {
	return l.forgedAt != 0 && now.Sub(l.forgedAt) < heardFor
}

// hurry has the next Flush send a beat.
func (l *link) hurry() { l.sentAt = 0 }

// beat sends a status if none has gone for so long, and returns when the next is due.
func (l *link) beat(now mono.Time, t *federation.Topology, s *status, every time.Duration) mono.Time {
	if l.caller != 0 {
		l.seal(t, &status{to: l.caller, at: now, echo: l.callerAt, format: s.format, release: s.release, role: s.role, tenure: s.tenure, pairing: s.pairing,
			health: s.health, age: s.age}, nil)
		l.caller = 0
	}
	if l.sentAt == 0 || now >= l.sentAt.Add(every) {
		l.send(now, t, s, nil)
	}
	return l.sentAt.Add(every)
}

// send sends a status with as much of the data as fits, and returns how much that was.
func (l *link) send(now mono.Time, t *federation.Topology, s *status, data []byte) int {
	s.to, s.at, s.echo, l.sentAt = l.theirs.id, now, l.partner.at, now
	return l.seal(t, s, data)
}

func (l *link) seal(t *federation.Topology, s *status, data []byte) int {
	to := l.addressIn(t)
	if !to.IsValid() {
		return len(data)
	}
	mark := udp.MarkVoice // calls wait for it
	if t.Unmarked {
		mark = udp.MarkNone
	}
	l.own.counter++
	b := binary.BigEndian.AppendUint64(append(l.room[:0], version, byte(mark)), l.own.id)
	c := wire.Writer(binary.BigEndian.AppendUint64(b, l.own.counter))
	s.Code(&c)
	b = c.Buffer()
	data = data[:min(len(data), udp.MaxPayload-tagSize-len(b))]
	b = append(b, data...)
	l.room = l.own.key.Seal(b[:sealedAt], b[sealedAt-nonceSize:sealedAt], b[statusAt:], nil)
	l.out.Send(to, l.room)
	return len(data)
}

// arrival is what a datagram turns out to be.
type arrival uint8

const (
	forged arrival = iota
	stale          // or overtaken, or not for this life
	fresh
	reborn // and from a new life of the other member
)

// open makes a datagram's status the partner's, and returns its bytes of the stream.
//
// A new life is believed once it echoes a time after its predecessor was met. An earlier life cannot: it had ended by then.
func (l *link) open(now mono.Time, t *federation.Topology, datagram []byte) ([]byte, arrival) {
	if len(datagram) < sealedAt+tagSize || datagram[0] != version || !l.addressIn(t).IsValid() {
		return nil, forged
	}
	from, counter := l.theirs, binary.BigEndian.Uint64(datagram[counterAt:])
	if id := binary.BigEndian.Uint64(datagram[lifeAt:]); id != from.id || from.key == nil {
		from = l.lifeOf(1-l.self.Replica(), id)
	}
	plain, err := from.key.Open(datagram[sealedAt:sealedAt], datagram[sealedAt-nonceSize:sealedAt], datagram[sealedAt:], nil)
	if err != nil {
		l.forgedAt = now
		return nil, forged
	}
	var s status
	c := wire.Reader(plain)
	s.Code(&c)
	result := fresh
	switch known := from.id == l.theirs.id; {
	case c.Err() != nil:
		return nil, forged
	case !known && (s.to != l.own.id || s.echo <= l.metAt):
		l.caller, l.callerAt = from.id, s.at
		return nil, stale
	case !known:
		l.metAt, result = now, reborn
		l.hurry()
	case counter <= from.counter || s.to != l.own.id:
		return nil, stale
	}
	from.counter = counter
	l.theirs, l.partner, l.heardAt = from, s, now
	return c.Buffer(), result
}
