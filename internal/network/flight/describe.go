package flight

import (
	"fmt"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Describe says what happened, for a person. name gives a node's name.
func (e *Event) Describe(name func(session.NodeID) string) string {
	text := e.headline(name)
	if e.Reason != "" && e.Kind != Drops {
		text += ": " + e.Reason
	}
	return text
}

func (e *Event) headline(name func(session.NodeID) string) string {
	ms := e.Lasted.Milliseconds()
	either := func(healthy, otherwise string) string {
		if e.Value == 0 {
			return healthy
		}
		return otherwise
	}
	switch e.Kind {
	case Start:
		return "started"
	case Down:
		return fmt.Sprintf("did not run for %d ms", ms)
	case Stall:
		if e.Count > 1 { // a full loop, more likely than a stopped one
			return fmt.Sprintf("stalled %d times in %d ms", e.Count, ms)
		}
		return fmt.Sprintf("stalled for %d ms", ms)
	case Gap:
		if e.Peer == 0 {
			return fmt.Sprintf("heard nothing from the radio at %v for %d ms", UnpackAddress(e.Value), ms)
		}
		return fmt.Sprintf("heard nothing from %s for %d ms", name(e.Peer), ms)
	case Drops:
		return fmt.Sprintf("%s rose by %d in %d ms", e.Reason, e.Count, ms)
	case Level:
		return fmt.Sprintf("went to level %d%s", e.Value, e.towards(name))
	case Gate:
		return either("sends all second legs to ", "sheds second legs to ") + name(e.Peer)
	case Verdict:
		if ms > 0 {
			return fmt.Sprintf("gave up %s after %d ms", name(e.Peer), ms)
		}
		return either("uses ", "does not use ") + name(e.Peer)
	case Beacons:
		return "its phones take " + name(e.Peer) + either(" for up", " for down")
	case Ready:
		return either("is ready", "is not ready")
	case Lease:
		return either("has its forwarding lease", "has no forwarding lease")
	case Steal:
		return either("loses little of its time", fmt.Sprintf("loses %d%% of its time or more", e.Value))
	case Route:
		if e.Other == 0 {
			return fmt.Sprintf("sends leg %d to %s directly", e.Value, name(e.Peer))
		}
		return fmt.Sprintf("sends leg %d to %s by way of %s", e.Value, name(e.Peer), name(e.Other))
	case Legs:
		return fmt.Sprintf("%d phones moved their legs to %s and %s", e.Count, name(e.Peer), name(e.Other))
	case Gateway:
		return fmt.Sprintf("phones had %d invitations from %s to %s", e.Count, name(e.Other), name(e.Peer))
	case Refusal:
		return fmt.Sprintf("held back %d calls", e.Count)
	case Place:
		return fmt.Sprintf("decided %d times about a call%s", e.Count, e.towards(name))
	case Budget:
		return either("has no measured budget", fmt.Sprintf("has room for %d calls", e.Value)) + e.towards(name)
	}
	return fmt.Sprintf("%s %d", e.Kind, e.Value) // from a later release
}

// towards names the event's Peer, if it has one.
func (e *Event) towards(name func(session.NodeID) string) string {
	if e.Peer == 0 {
		return ""
	}
	return " towards " + name(e.Peer)
}

// Log is a Recording for an operator: with names, and by the wall clock.
type Log struct {
	AliveAt     time.Time `json:"alive_at" doc:"When its packet loop last ran"`
	Overwritten uint64    `json:"overwritten" doc:"How many earlier events are gone"`
	Entries     []Entry   `json:"events" doc:"In the order recorded. One that lasts is recorded at its end."`
}

// Entry is one Event of a Log.
type Entry struct {
	At       time.Time `json:"at" doc:"When it began"`
	LastedMs int64     `json:"lasted_ms,omitempty"`
	Kind     Kind      `json:"kind"`
	Peer     string    `json:"peer,omitempty"`
	Text     string    `json:"text"`
}

// Log converts a Recording of this machine, whose two clocks read now and wall.
func (r Recording) Log(now mono.Time, wall time.Time, name func(session.NodeID) string) Log {
	date := func(t mono.Time) time.Time { return wall.Add(t.Sub(now)).UTC() }
	log := Log{AliveAt: date(r.AliveAt), Overwritten: r.Overwritten, Entries: make([]Entry, len(r.Events))}
	for i, e := range r.Events {
		log.Entries[i] = Entry{At: date(e.At), LastedMs: e.Lasted.Milliseconds(), Kind: e.Kind, Text: e.Describe(name)}
		if e.Peer != 0 {
			log.Entries[i].Peer = name(e.Peer)
		}
	}
	return log
}
