package history

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Kind says what an Event records.
type Kind uint8

// What the lab did to a phone.
const (
	Attach    Kind = iota + 1 // it was told to attach
	Detach                    // it was told to detach
	SwitchOff                 // it went silent for good
	Cover                     // from now on, Cores cover it
	Move                      // move number Move opened: it must leave Core for Target by Until
	Submit                    // it submitted Record, of Units
	Dial                      // its call began
	HangUp                    // its call ended

	// What a phone saw; see phone.EventKind.

	Attached
	Left
	Arrived
	Told
	Saved
	Refused
	Ended
	Stale
	Waited // it had a record to save, and heard nothing from any core between Since and At

	// Packets.

	Down      // between Since and At the phone accepted these bytes, all under one stamp
	Up        // between Since and At these bytes reached the other end, sent under one epoch and version
	BadPacket // a packet arrived with Damage
	Sent      // all the bytes that were sent in one direction
	Carried   // the last receiver of the phone's packets took one that was carried under Epoch, unlike the one before
	DataLost  // the data packet that was due at At never arrived

	// Voice, in one direction of a call.

	Answer // the first sound, at At, of the call that was dialled at Since
	Heard  // consecutive frames: one at At, and one more after each of Gaps
	Silent // nothing from Since until the call ended at At
	Frames // all of the phone's frames

	// What only a standard UE sees.

	HandedOver // it reached the gNB at Core, in an N2 handover
	Paged      // it answered a page there, and was accepted
	Served     // it got its first packet since that handover, or since a move's window closed: for Address, from Core, under Epoch
)

var kindWords = []string{
	Attach: "attach", Detach: "detach", SwitchOff: "switch_off", Cover: "cover", Move: "move", Submit: "submit",
	Dial: "dial", HangUp: "hang_up", Attached: "attached", Left: "left", Arrived: "arrived", Told: "told",
	Saved: "saved", Refused: "refused", Ended: "ended", Stale: "stale", Waited: "waited", Down: "down", Up: "up",
	Carried: "carried", DataLost: "data_lost",
	BadPacket: "bad_packet", Sent: "sent", Answer: "answer", Heard: "heard", Silent: "silent", Frames: "frames",
	HandedOver: "handed_over", Paged: "paged", Served: "served",
}

func (k Kind) String() string { return kindWords[k] }

// Damage says what was wrong with a packet.
type Damage uint8

// The kinds of damage.
const (
	Corrupt      Damage = iota + 1 // a length or a checksum is wrong
	WrongPhone                     // it was meant for somebody else
	WrongAddress                   // its source or destination is not the session's
)

var damageWords = []string{Corrupt: "corrupt", WrongPhone: "wrong_phone", WrongAddress: "wrong_address"}

func (d Damage) String() string { return damageWords[d] }

// Nobody is the Phone of a damaged packet at a far end, and the Partner of a phone without one.
const Nobody = -1

// Event is one line of a crowd's record. Its Kind says which fields are set.
type Event struct {
	At    mono.Time
	Since mono.Time
	Until mono.Time
	Phone int32
	Kind  Kind

	Uplink    bool // the direction is away from the phone
	ToPhone   bool // the receiver is another phone, and not the far end
	Resumed   bool
	Renounced bool
	Barred    bool
	NoCredit  bool
	Cause     session.Cause
	Damage    Damage

	Core      session.CoreID
	Target    session.CoreID
	Node      session.NodeID
	Epoch     session.Epoch
	NextEpoch session.Epoch
	Version   session.Version
	Address   session.Address
	Move      int32
	Units     uint32
	Session   session.ID
	Record    session.RecordID

	VoiceBytes uint64
	DataBytes  uint64
	Frames     FrameCounts

	Cores []session.CoreID
	Gaps  []time.Duration
}

// FrameCounts says what became of voice frames.
type FrameCounts struct {
	Sent       uint32
	Heard      uint32 // first copies that came within HeardWithin
	Late       uint32 // first copies that came later
	Duplicated uint32 // further copies
}

func (e *Event) code(l *line) {
	if l.mode == naming {
		l.put(e.Kind.String())
	} else {
		word(l, "kind", &e.Kind, kindWords)
	}
	number(l, "at", &e.At)
	number(l, "phone", &e.Phone)
	if l.wants != nil && !l.wants(e.Phone) {
		l.spent = true
		return
	}
	switch e.Kind {
	case Cover:
		rest(l, "core", &e.Cores)
	case Move:
		number(l, "move", &e.Move)
		number(l, "from", &e.Core)
		number(l, "to", &e.Target)
		number(l, "until", &e.Until)
	case Submit:
		number(l, "record", &e.Record)
		number(l, "units", &e.Units)
	case Attached, Left, Arrived, Told, Saved, Refused, Ended, Stale:
		e.codeStamp(l)
		e.codeNews(l)
	case Waited:
		number(l, "since", &e.Since)
	case Carried:
		flag(l, "to_phone", &e.ToPhone)
		number(l, "epoch", &e.Epoch)
		number(l, "gateway", &e.Units)
	case DataLost:
		flag(l, "uplink", &e.Uplink)
	case Down, Up, BadPacket, Sent:
		e.codePackets(l)
	case Answer, Heard, Silent, Frames:
		e.codeVoice(l)
	case HandedOver, Paged:
		number(l, "core", &e.Core)
	case Served:
		number(l, "core", &e.Core)
		number(l, "epoch", &e.Epoch)
		number(l, "address", &e.Address)
	}
}

func (e *Event) codeStamp(l *line) {
	number(l, "node", &e.Node)
	number(l, "epoch", &e.Epoch)
	number(l, "version", &e.Version)
}

func (e *Event) codeNews(l *line) {
	switch e.Kind {
	case Attached, Arrived:
		number(l, "session", &e.Session)
		number(l, "address", &e.Address)
		flag(l, "resumed", &e.Resumed)
		fallthrough
	case Told:
		flag(l, "barred", &e.Barred)
		flag(l, "no_credit", &e.NoCredit)
	case Left:
		number(l, "target", &e.Target)
		number(l, "next_epoch", &e.NextEpoch)
		flag(l, "renounced", &e.Renounced)
	case Saved:
		number(l, "record", &e.Record)
	case Refused, Ended:
		number(l, "cause", &e.Cause)
	}
}

func (e *Event) codePackets(l *line) {
	switch e.Kind {
	case BadPacket:
		word(l, "damage", &e.Damage, damageWords)
		return
	case Sent:
		flag(l, "uplink", &e.Uplink)
	case Down:
		number(l, "since", &e.Since)
		e.codeStamp(l)
	case Up:
		number(l, "since", &e.Since)
		number(l, "epoch", &e.Epoch)
		number(l, "version", &e.Version)
	}
	number(l, "voice_bytes", &e.VoiceBytes)
	number(l, "data_bytes", &e.DataBytes)
}

func (e *Event) codeVoice(l *line) {
	flag(l, "uplink", &e.Uplink)
	switch e.Kind {
	case Answer, Silent:
		number(l, "since", &e.Since)
	case Heard:
		rest(l, "gap", &e.Gaps)
	case Frames:
		number(l, "sent", &e.Frames.Sent)
		number(l, "heard", &e.Frames.Heard)
		number(l, "late", &e.Frames.Late)
		number(l, "duplicated", &e.Frames.Duplicated)
	}
}

// eventLayouts returns one event of each kind.
func eventLayouts() []Event {
	layouts := make([]Event, len(kindWords)-1)
	for i := range layouts {
		layouts[i].Kind = Kind(i + 1)
	}
	return layouts
}
