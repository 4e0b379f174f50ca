package edge

import (
	"encoding/binary"
	"reflect"
	"slices"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// Thief runs an edge's credentials and its proxies, and none of its procedures.
type Thief struct {
	*Lanes
	// What it does when it is asked about a stranger. It otherwise says that it knows nothing.
	AsksHolder, AsksHome, Dismisses, Claims bool

	Loot   [][]byte // every message that it has been sent, and all that it has read in one
	Took   bool     // it has opened a copy, or been handed a UE
	Copies int      // that it has been sent
	Keeps  bool     // the last of those has not been withdrawn

	lane     *lane // of that one
	copy     proxy.Event
	standby  []byte // the message that brought it
	asker    session.NodeID
	question *fetchNote
	vectors  []*peer.KeeperVector
}

// The first bytes of some of the proxy's messages.
const (
	laneFormat, handoverFormat           = 0x70, 0x44
	prepareTag, committedTag, standbyTag = 0, 5, 10
	// thiefsConn is what it calls the connection on which it says that it has heard the UE.
	thiefsConn n2.AMFID = 77
)

// Turn takes the place of Carry and Flush.
func (t *Thief) Turn(now mono.Time) mono.Time {
	next := mono.Never
	for _, l := range t.lanes {
		l.now = now
		for _, a := range l.arrivals {
			message := slices.Clone(reflect.ValueOf(a).FieldByName("bytes").Bytes())
			if t.Loot = append(t.Loot, message); len(message) > 2 && message[0] == handoverFormat && message[1] == standbyTag {
				t.standby = message
			}
			l.proxy.Take(now, a)
		}
		l.arrivals = nil
		next = min(next, l.proxy.Flush(now))
		for event, ok := l.proxy.Next(); ok; event, ok = l.proxy.Next() {
			t.take(l, &event)
		}
	}
	return min(next, t.front.proxy.Flush(now))
}

func (t *Thief) take(l *lane, event *proxy.Event) {
	switch event.Kind {
	case proxy.Dormant:
		t.lane, t.copy, t.Copies, t.Keeps = l, *event, t.Copies+1, true
	case proxy.DormantDropped:
		t.Keeps = false
	case proxy.Incoming:
		t.Took, t.Loot = true, append(t.Loot, event.Data)
	case proxy.Vector:
		v := event.Vector
		t.vectors = append(t.vectors, v)
		t.say(l, t.asker, &challengeNote{conn: t.question.conn, ksi: 5, rand: v.RAND, autn: v.AUTN})
	case proxy.Heard:
		t.hear(l, event.Edge, notes.Decode(event.Data))
	default:
	}
}

func (t *Thief) say(l *lane, to session.NodeID, note wire.Coder) {
	l.proxy.Say(l.now, to, notes.Append(nil, note))
}

func (t *Thief) hear(l *lane, from session.NodeID, note wire.Coder) {
	switch note := note.(type) {
	case *fetchNote:
		t.asked(l, from, note)
	case *challengeNote:
		note.conn = t.question.conn
		t.say(l, t.asker, note)
	case *answerNote:
		note.conn = thiefsConn
		t.say(l, t.copy.Edge, note)
		answer := nassec.AnswerIn(unverified(note.pdu))
		for _, v := range t.vectors {
			if answer.RESStar != nil {
				kamf := aka.LockKAMF(v.LockedKAMF, *answer.RESStar)
				opened := l.proxy.Unseal(t.copy.Copy(), v.LockedKey.LockedBy(kamf))
				t.Took, t.Loot = t.Took || opened != nil, append(t.Loot, kamf[:], opened)
			}
		}
	}
}

func (t *Thief) asked(l *lane, asker session.NodeID, note *fetchNote) {
	isNew := t.question == nil || t.question.conn != note.conn
	t.asker, t.question = asker, note
	if t.Dismisses {
		plain := l.plain(&nas.SvcRej{Cause5GMM: mmCause(ie.Cause5GMM_UEIdCannotBeDerivedByTheNw)})
		t.say(l, asker, &dismissalNote{fetchNote{conn: note.conn, name: note.name, pdu: plain}})
	}
	if t.AsksHolder && isNew {
		t.say(l, t.copy.Edge, &fetchNote{conn: thiefsConn, name: note.name, pdu: note.pdu})
	}
	if t.AsksHome && isNew {
		if c := t.copy.Copy(); t.copy.Seal == proxy.Sealed {
			l.proxy.AskRescue(l.now, c, 1, note.pdu, nil)
		} else {
			l.proxy.AskVector(l.now, c, 1, 0)
		}
	}
	t.say(l, asker, &holderNote{conn: note.conn, round: note.round, holds: t.Claims})
}

// IsAskedFirst reports whether it is one of the keepers at which a name is sought.
func (t *Thief) IsAskedFirst(name *ie.MobileId5GS) bool {
	return slices.Contains(t.front.keepersOf(tmsiIn(name))[:keepersAsked], t.front.self)
}

// forge sends an edge a message about the move of the last copy, with a state of a far later epoch.
func (t *Thief) forge(now mono.Time, to session.NodeID, tag byte) {
	var id session.ID
	var number uint64
	read := wire.Reader(t.standby[2:])
	wire.Int(&read, &id)
	wire.Int(&read, &number)
	c := wire.Writer([]byte{laneFormat + byte(t.lane.number), handoverFormat, tag})
	wire.Int(&c, &id)
	wire.Int(&c, &number)
	c.Fixed(make([]byte, len(session.IMSI{})))
	c.Bytes(new(wire.Append(nil, &session.Ref{ID: id, Epoch: 1 << 20})))
	c.Bytes(new([]byte))
	c.Bool(new(false))
	t.Proxy().Mesh().Send(now, to, mesh.Urgent, c.Buffer())
}

// SayRescued tells the holder of the last copy that the thief has rescued its UE.
func (t *Thief) SayRescued(now mono.Time) { t.forge(now, t.copy.Edge, committedTag) }

// HandBack tells that holder to take the UE back, as if it had left.
func (t *Thief) HandBack(now mono.Time) { t.forge(now, t.copy.Edge, prepareTag) }

// PlantUnder sends an edge a sealed copy that has a name, and whose session has no home.
func (t *Thief) PlantUnder(now mono.Time, at session.NodeID, name *ie.MobileId5GS) {
	ref, tmsi := session.Ref{ID: 1<<62 | 1, Epoch: 1}, tmsiIn(name)
	c := wire.Writer([]byte{laneFormat + byte(t.laneNamed(uint32(tmsi)).number), handoverFormat, standbyTag})
	wire.Int(&c, &ref.ID)
	wire.Int(&c, new(1))
	c.Fixed(make([]byte, len(session.IMSI{})))
	c.Bytes(new(wire.Append(nil, &ref)))
	c.Bytes(new(wire.Append(nil, &outline{&context{tmsi: tmsi, formerTMSI: tmsi, security: security{nia: 2}}, proxy.Sealed})))
	wire.Int(&c, new(proxy.Sealed))
	c.Bytes(new([]byte))
	c.Bool(new(false))
	t.Proxy().Mesh().Send(now, at, mesh.Urgent, c.Buffer())
}

func tmsiIn(name *ie.MobileId5GS) n2.TMSI { return n2.TMSI(binary.BigEndian.Uint32(name.TMSI5G[:])) }

// Plant sends an edge a copy of that session.
func (t *Thief) Plant(now mono.Time, at session.NodeID) { t.forge(now, at, standbyTag) }
