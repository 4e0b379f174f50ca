package edge

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// To look at a packet's UE costs a third as much as to carry it. So a lane notes at its door which of a call's next packets it
// would drop, in tables that fit a processor's cache. It drops those as each step begins.
// A note only repeats what shedding.go or budget.go would decide, so any may be forgotten.
const (
	// A UE cannot be told that its call has no place, and goes on sending. One frame in refusedOpensEvery goes in, and renews the refusal.
	refusedOpensEvery = 500 * time.Millisecond
	forgetDoorEvery   = 4 * time.Second
)

type door struct {
	tunnels   table.Table[n2.TEID, doorNote]
	sessions  table.Table[session.ID, doorNote]
	shutUntil mono.Time // the latest of all
	forgetAt  mono.Time
}

type doorNote struct {
	until mono.Time
	far   session.Address // of the uplink's voice
	rank  rank
}

func (d *door) shut(now, until mono.Time) {
	if now >= d.forgetAt {
		*d = door{forgetAt: now.Add(forgetDoorEvery)}
	}
	d.shutUntil = max(d.shutUntil, until)
}

func (e *Edge) shutUplink(teid n2.TEID, note doorNote) {
	e.door.shut(e.now, note.until)
	e.door.tunnels.Put(teid, note)
}

func (e *Edge) shutDownlink(u *ue, note doorNote) {
	if u.sessionID != 0 {
		e.door.shut(e.now, note.until)
		e.door.sessions.Put(u.sessionID, note)
	}
}

// setPeer follows each voice packet of a UE. A new call may be an emergency, whose downlink is never dropped.
func (e *Edge) setPeer(u *ue, far session.Address) {
	if u.voice.peer != far {
		u.voice.peer = far
		e.door.sessions.Delete(u.sessionID)
	}
}

// passDoor returns what it lets through of a step's datagrams, which it changes.
func (l *lane) passDoor(now mono.Time, fromCore, fromGNBs []udp.Datagram) (_, _ []udp.Datagram) {
	if now >= l.door.shutUntil {
		return fromCore, fromGNBs
	}
	l.prefetchNotes(fromCore, fromGNBs)
	for i := range fromCore {
		if d := &fromCore[i]; l.isLate(d.Waited, l.patience) && l.reader.Reset(d.Data) {
			kept := d.Data[:len(l.reader.Head())]
			for r := &l.reader; r.Next(); {
				if r.Kind != radio.KindPacket || !l.stopsDownlink(now, r.Session, d.Waited) {
					kept = append(kept, r.Bytes()...)
				}
			}
			if d.Data = kept; len(kept) == len(l.reader.Head()) {
				d.Data = nil
			}
		}
	}
	return slices.DeleteFunc(fromCore, func(d udp.Datagram) bool { return d.Data == nil }),
		slices.DeleteFunc(fromGNBs, func(d udp.Datagram) bool { return l.stopsUplink(now, &d) })
}

// prefetchNotes asks for all that a step needs at once. They have left the cache since the last.
func (l *lane) prefetchNotes(fromCore, fromGNBs []udp.Datagram) {
	for i := range fromCore {
		if r := &l.reader; l.isLate(fromCore[i].Waited, l.patience) && r.Reset(fromCore[i].Data) {
			for r.Next() {
				l.door.sessions.Prefetch(r.Session)
			}
		}
	}
	for i := range fromGNBs {
		l.door.tunnels.Prefetch(n2.TEID(gtpu.TEIDOf(fromGNBs[i].Data)))
	}
}

// stopsUplink reports whether a datagram for a tunnel has been dropped at the door.
func (l *lane) stopsUplink(now mono.Time, d *udp.Datagram) bool {
	note := l.door.tunnels.Get(n2.TEID(gtpu.TEIDOf(d.Data)))
	if now >= note.until || note.rank != refused && l.outlasts(note.rank, d.Waited, l.patience) {
		return false
	}
	m, _ := gtpu.Parse(d.Data)
	if m.Type != gtpu.GPDU || !isVoice(m.Payload) || session.Packet(m.Payload).Destination() != note.far {
		return false
	}
	l.budget.current.uplink++
	l.countStopped(note.rank)
	return true
}

// stopsDownlink does so for a stale packet's record. That is sealed and may be data, so even a refused call's are not dropped before.
func (l *lane) stopsDownlink(now mono.Time, id session.ID, waited time.Duration) bool {
	note := l.door.sessions.Get(id)
	if now >= note.until || l.outlasts(note.rank, waited, l.patience) {
		return false
	}
	l.countStopped(note.rank)
	return true
}

func (l *lane) countStopped(r rank) {
	if r != refused { // or it would have been dropped in any case
		l.shed++
		l.budget.current.shed++
	}
}
