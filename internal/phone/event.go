package phone

import (
	"io"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
)

// Config is what the phones of a Beam share.
type Config struct {
	Topology *federation.Topology
	Retune   time.Duration // how long a phone is deaf and mute when it changes core
	// KeepAlive, if it is not zero, is the longest that a served phone goes without a word from its core before it probes,
	// and without a word to each of the core's replicas.
	KeepAlive time.Duration
	// Write is for an Observer whose Packet only queues. It must write what is queued, and call Written.
	// Whoever runs the Beam must do the same after Receive, before any other call but Receive.
	Write func()
	Rand  io.Reader
	// Flight may be nil.
	Flight *flight.Recorder
	// Texts may be nil. The phones then take none, which wait at their homes.
	Texts TextObserver
	// ForEmergency has native phones wait for no silent core as they attach, and reach only the emergency destinations.
	ForEmergency bool
}

// SIM is what a phone knows before it attaches.
type SIM struct {
	IMSI   session.IMSI
	K, OPc [16]byte
	SQN    uint64         // the highest that it has accepted
	Home   session.CoreID // the routing indicator; zero makes the homes search
}

// Index names a phone in its Beam, from 0 in the order of Add.
type Index int32

// Beacon is a core that covers a phone.
type Beacon struct {
	Core session.CoreID
	// Until is when the cover ends (t-Service in TS 38.331), or mono.Never
	// while no end is announced. A phone leaves a core whose end is announced
	// for one that lasts longer.
	Until mono.Time
}

// Stamp is what every authentic message from a core says of its sender.
type Stamp struct {
	Node    session.NodeID
	Epoch   session.Epoch
	Version session.Version
}

// EventKind says what happened to a phone.
type EventKind uint8

// The kinds of event. Stamp is that of the message that caused it, if one did.
const (
	// Attached is the first answer of a new session.
	Attached EventKind = iota + 1
	// Left: the phone stopped using its core. With a ticket, Target and
	// NextEpoch say where it goes; otherwise both are zero. Renounced says that
	// it has taken an offer, and given up every epoch below NextEpoch. That follows an earlier Left, as a ticket may.
	Left
	// Arrived is the first answer after Left. Resumed says that the home granted
	// the session afresh. Its epoch is the old one only if the phone was never
	// released and found its core again.
	Arrived
	// Told: the phone learned of a profile version, or that its credit ran out or came back.
	Told
	// Saved: the core acknowledged Record.
	Saved
	// Refused: a core said no, for Cause. The phone keeps trying.
	Refused
	// Ended: the phone dropped its address. Cause is CauseNone after Detach.
	Ended
	// Stale: the phone rejected a message from an epoch below its fence, or a
	// replayed one. Stamp is what the message claimed.
	Stale
)

// Event is one thing that a phone saw.
type Event struct {
	Kind      EventKind
	Stamp     Stamp
	Session   session.ID
	Address   session.Address // Attached, Arrived: as the core stated it; Ended
	Target    session.CoreID
	NextEpoch session.Epoch
	Resumed   bool
	Renounced bool // Left
	Barred    bool // Attached, Arrived, Told
	NoCredit  bool // Attached, Arrived, Told
	Record    session.RecordID
	Cause     session.Cause
}

// Observer is told what phones see. It may not call back into the Beam.
type Observer interface {
	Event(now mono.Time, p Index, e Event)
	// Packet delivers an IP packet once. It is valid only during the call. carried is
	// the epoch under which another phone sent it, or zero if it is from the data network.
	Packet(now mono.Time, p Index, from Stamp, carried session.Epoch, ip []byte)
}
