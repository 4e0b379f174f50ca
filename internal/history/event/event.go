// Package event is the vocabulary of subscribers' histories. A history is diagnostic: it is in no backup, and nothing is decided by it.
// It says only what somebody has witnessed, and takes this way:
//
//	a phone ── radio.Trouble ──┐
//	an edge's silence ─────────┴─▶ its core's log ──▶ its home's log ──┬─▶ each replica's eventstore ── timeline ── the API
//	a gateway, or the home's leader ── Sightings ──────────────────────┘
//
// Every replica applies the log, so each records those events by itself. Sightings are sent to all, once.
// A reader merges what the replicas have. The package holds values and pure functions only.
package event

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// Kept is how long a history is.
const Kept = 7 * 24 * time.Hour

// NoCell stands for a cell that is not known.
const NoCell = ^session.Cell(0)

// Kind says what happened, and so which fields an Event has.
type Kind uint8

// The kinds. Their numbers are part of the stored format.
const (
	Moved     Kind = iota + 1 // the session went from Other to Core, by How. Either may be none.
	Ended                     // the session ended, and gave up Address
	Silence                   // a call at Core was silent for LengthMs. Other is the core that its phone was making for.
	Refused                   // for Cause
	Created                   // with Plan
	Edited                    // its keys, number, anchor or Plan were replaced
	Changed                   // by Action, with Plan, Bytes or Address
	Used                      // the sum of the charging records of one Epoch that were made in one UsageWindow
	CreditOut                 // the balance no longer holds a packet
	Outage                    // a home did not hear Core for LengthMs. It has no IMSI. Other is Core if it began before the leader's election; with no length, it only ends such a one.
	Renewed                   // its month began, with an allowance of Bytes
	Expired                   // a bundle did, with Bytes that no bill had drawn yet
	Slowed                    // it has no allowance or bundle left, and its plan slows it
	Emergency                 // it began to use the emergency service at Core, or went on there
	Shed                      // events of the next LengthMs were left out: the IMSI's, or anybody's if it has none. It came with level 5.

	// These came with level 6.

	Stayed     // Core served the session under Epoch, by a word that came after it had gone on. A Moved of that Epoch says more.
	EdgeOutage // Core did not hear the session's edge for LengthMs
	Lapsed     // as Expired, and recorded again under the same time whenever a late bill lowers Bytes
	DataLost   // within LengthMs, in the direction that Symptom says
)

// LongestShedMs bounds a Shed event, so that a reader finds it within the margin of any span that it touches.
const LongestShedMs = 60_000

// OutageAgain is how often an Outage that lasts is recorded.
const OutageAgain = 30 * time.Second

// UsageWindow is how much of a home's time one Used event sums.
const UsageWindow = 5 * time.Minute

// Event is one thing that happened. Replicas make equal Events of one log entry.
type Event struct {
	UnixMs int64
	IMSI   session.IMSI
	Kind   Kind

	How      admin.How
	Detached bool // the phone asked for the end
	Symptom  session.Symptom
	Lasting  bool // the silence or the outage had not ended yet
	Cause    session.Cause
	Action   admin.Action

	Core, Other session.CoreID
	Cell        session.Cell
	Epoch       session.Epoch
	Address     session.Address
	Version     session.Version
	LengthMs    uint32
	// Serial tells copies of one event from other events, where replicas may differ in the time or the sum.
	// It numbers the UsageWindow of a sum, and is the witness's choice in a sighting.
	Serial uint32
	Bytes  uint64
	Usage  Usage
	Plan   string
}

// Usage is a sum of charging records.
type Usage struct {
	UplinkBytes, DownlinkBytes uint64
	CallSeconds, Events, SMS   uint32
}

// Add adds a record.
func (u *Usage) Add(r *session.Usage) {
	u.UplinkBytes += r.UplinkBytes
	u.DownlinkBytes += r.DownlinkBytes
	switch r.Kind {
	case session.UsageCall:
		u.CallSeconds += r.Units
	case session.UsageEvent:
		u.Events += r.Units
	case session.UsageText, session.UsageTextIn:
		u.SMS += r.Units
	}
}

// EndUnixMs is when a silence or an outage was last seen.
func (e *Event) EndUnixMs() int64 { return e.UnixMs + int64(e.LengthMs) }

// MayBeOfDeparted reports whether the event is a source's word that it misses a UE. That is void if the UE was just then handed over.
func (e *Event) MayBeOfDeparted() bool {
	return e.Kind == EdgeOutage || e.Lasting && (e.Symptom == session.SymptomEdgeDown || e.Symptom == session.SymptomHandover && e.Other == 0)
}

// Bars reports whether the event bars its subscriber.
func (e *Event) Bars() bool { return e.Action == admin.Bar || e.Action == admin.Delete }

// Milliseconds converts a length for LengthMs.
func Milliseconds(d time.Duration) uint32 { return uint32(min(max(d, 0), Kept).Milliseconds()) }

// Code implements wire.Coder.
func (e *Event) Code(c *wire.Codec) {
	wire.Int(c, &e.UnixMs)
	c.Fixed(e.IMSI[:])
	e.CodeBody(c)
}

// CodeBody codes all but the time and the IMSI.
func (e *Event) CodeBody(c *wire.Codec) {
	wire.Int(c, &e.Kind)
	switch e.Kind {
	case Moved:
		e.codePlace(c)
		wire.Int(c, &e.Other)
		wire.Int(c, &e.Epoch)
		wire.Int(c, &e.How)
		if e.How == admin.ByAttach {
			wire.Int(c, &e.Address)
		}
	case Ended:
		c.Bool(&e.Detached)
		wire.Int(c, &e.Address)
	case Stayed:
		e.codePlace(c)
		wire.Int(c, &e.Epoch)
		wire.Int(c, &e.Serial)
	case Silence, Outage, EdgeOutage, DataLost:
		e.codePlace(c)
		wire.Int(c, &e.Other)
		wire.Int(c, &e.Symptom)
		wire.Int(c, &e.LengthMs)
		c.Bool(&e.Lasting)
		wire.Int(c, &e.Serial)
	case Refused:
		e.codePlace(c)
		wire.Int(c, &e.Cause)
		wire.Int(c, &e.Serial)
	case Created, Edited, Changed:
		wire.Int(c, &e.Action)
		wire.Int(c, &e.Version)
		wire.Int(c, &e.Bytes)
		wire.Int(c, &e.Address)
		c.String(&e.Plan)
	case Used:
		wire.Int(c, &e.Core)
		wire.Int(c, &e.Epoch)
		wire.Int(c, &e.Serial)
		wire.Int(c, &e.Usage.UplinkBytes)
		wire.Int(c, &e.Usage.DownlinkBytes)
		wire.Int(c, &e.Usage.CallSeconds)
		wire.Int(c, &e.Usage.Events)
		wire.Int(c, &e.Usage.SMS)
	case Renewed, Expired, Slowed, Lapsed:
		wire.Int(c, &e.Bytes)
	case Shed:
		wire.Int(c, &e.LengthMs)
	case CreditOut, Emergency:
		e.codePlace(c)
	default:
		c.Fail()
	}
}

func (e *Event) codePlace(c *wire.Codec) {
	wire.Int(c, &e.Core)
	wire.Int(c, &e.Cell)
}

// Recorder is a replica's store, as its control loop sees it. No method waits for a disk, or keeps what it is given.
type Recorder interface {
	Record(e Event)
	// BeginEntry gives the time of the log entry that is about to be applied, and the ledger's end before it.
	// A snapshot counts as an entry with no records, at the time of the last that it stands for.
	BeginEntry(unixMs int64, ledgerEnd uint64)
	// Billed takes each charging record of that entry.
	Billed(served session.ShardID, u session.Usage)
	// InTouch says that the replica has just heard from its shard. A longer pause between two calls is a gap.
	InTouch(unixMs int64)
}
