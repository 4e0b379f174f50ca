package radio

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// UDP has no broadcast, so a socket subscribes to the beacons that a real cell would send to all:
//
//	socket -- Listen, no cookie --> replica
//	       <-- Welcome, Beacon ----           no more bytes than the Listen, so a forged sender gains nothing
//	       -- Listen, cookie ----->           and again several times a second
//	       <-- Beacon, Beacon ... -           until ListenLasts after the last
//
// A subscription costs the replica about as much as a call. So one that is short of time ends those that are Optional, with a Last beacon.

const (
	// BeaconEvery is the longest that a replica leaves a listener without a Beacon. It is a little
	// more than the time between two voice frames, so that those of a call's replicas ride on its voice.
	BeaconEvery = 22 * time.Millisecond
	// ListenLasts is how long a socket gets beacons after a Listen with its cookie.
	ListenLasts = 2 * time.Second
	// MaxLostInWelcome is how many shards a Beacon may list, and still follow a Welcome within the size of a Listen.
	MaxLostInWelcome = 8

	listenPadding = 86
	// slowBusy is Beacon.Slow, in place of Beacon.Busy. A phone of 0.7.0 takes it for a replica with no room.
	slowBusy = 127
	// lastBit is Beacon.Last, in the byte of Beacon.Busy.
	lastBit = 0x80
)

// Cookie shows that a socket receives at the address that it sends from. It also keeps strangers from forging beacons to it.
type Cookie [8]byte

// Beacon is what a forwarding replica says to the whole cell. It decides no owner.
type Beacon struct {
	Cookie      Cookie
	SentAt      mono.Time         // by the replica's own clock
	Quiet       time.Duration     // since it last heard any phone
	GroundTrip  time.Duration     // the longest round trip to an anchor
	Rerouted    time.Duration     // since a replica of an anchor last stopped answering it
	Busy        uint8             // the share of its capacity that it uses, in percent; 100 while one of its anchors sheds
	Slow        bool              // calls suffer from its machine, and a sibling's is plainly sounder. It then has no room.
	LostHomes   []session.ShardID // whose grants it could not offer now
	LostAnchors []session.ShardID // that do not answer it
	Last        bool              // the subscription has ended. Only one that is Optional does.
	// These continue the two lists: see lost.go.
	MoreHomes, MoreAnchors []Run
}

// Code implements wire.Coder.
func (m *Beacon) Code(c *wire.Codec) {
	c.Fixed(m.Cookie[:])
	wire.Int(c, &m.SentAt)
	wire.Int(c, &m.Quiet)
	wire.Int(c, &m.GroundTrip)
	wire.Int(c, &m.Rerouted)
	busy := m.Busy
	if m.Slow {
		busy = slowBusy
	}
	if m.Last {
		busy |= lastBit
	}
	wire.Int(c, &busy)
	if c.Reading() {
		m.Busy, m.Last = busy&^lastBit, busy&lastBit != 0
		if m.Slow = m.Busy == slowBusy; m.Slow {
			m.Busy = 100
		}
	}
	wire.Ints(c, &m.LostHomes)
	wire.Ints(c, &m.LostAnchors)
	if c.Reading() && c.More() || len(m.MoreHomes)+len(m.MoreAnchors) > 0 {
		wire.List(c, &m.MoreHomes, (*Run).Code)
		wire.List(c, &m.MoreAnchors, (*Run).Code)
	}
}

// Listen asks a replica for its beacons.
type Listen struct {
	Token  uint64 // of the sender's choice
	Cookie Cookie
	Level  level.Level // that the sender speaks.
	// Optional says that the socket has neither an established call at this shard, nor an emergency.
	Optional bool
}

// Code implements wire.Coder.
func (m *Listen) Code(c *wire.Codec) {
	var padding [listenPadding]byte
	wire.Int(c, &m.Token)
	c.Fixed(m.Cookie[:])
	wire.Int(c, &m.Level)
	c.Bool(&m.Optional)
	c.Fixed(padding[:])
}

// Welcome answers every Listen, with its token and the right cookie.
type Welcome struct {
	Token  uint64
	Cookie Cookie
}

// Code implements wire.Coder.
func (m *Welcome) Code(c *wire.Codec) {
	wire.Int(c, &m.Token)
	c.Fixed(m.Cookie[:])
}

// CellRequest returns the current record's message if that is a Listen or an AskFile, which are of no phone's session, and otherwise nil.
func (r *Reader) CellRequest() wire.Coder {
	if r.Kind != KindClear || len(r.bytes) < askFilePadding {
		return nil
	}
	switch m := r.Clear(); m.(type) {
	case *Listen, *AskFile:
		return m
	}
	return nil
}
