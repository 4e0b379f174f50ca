package edge

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/model/session"
)

// A whole footprint can wake at once, which takes seconds of the loop's time. So the first messages of new connections wait here,
// unread, for the time that packets and handovers leave. These are taken in order:
//
//  1. those of UEs that are being paged to be told of a bar, or of their session's end, and of those whose call has crossed their release
//  2. those that ask for emergency services
//  3. all others
//  4. pages for packets, which wait while any message has waited long
//
// The first two have room in every turn. Pages go last because a UE that has not been paged stays idle, and so can change
// satellite by itself. One that has answered can neither do that nor be handed over, until its answer has been read.
const (
	urgentPerTurn = 8
	// Pages wait once a message has waited pagesWaitAfter.
	pagesWaitAfter = 50 * time.Millisecond
	// maxOpenings bounds the messages that wait. Further ones are dropped, and their UEs ask again: if they held
	// their gNB back, its handovers would wait behind them. Urgent ones have as much room again.
	maxOpenings = 1 << 15
	// While longOpeningsBytes wait, a message that is longer than any UE needs is dropped too.
	longOpeningsBytes = 4 << 20
	// maxSought bounds the names in openings.sought. Past it they are forgotten, and each comes back with its next page.
	maxSought = 1 << 16
)

// openings is those queues, each with its oldest first.
type openings struct {
	endings, emergencies, others []*opening
	pages                        []*ue
	broadcasts                   broadcasts

	waiting int
	bytes   int        // of their NAS messages
	unkept  []*opening // those that have come in this turn
	lastID  uint64
	byName  map[n2.TMSI]*opening       // the latest of each name that waits
	sought  map[n2.TMSI]session.NodeID // the names whose next message is to join endings, and the other edge that has asked for that, or zero
}

// opening is a first message. One that has become urgent is in two queues.
type opening struct {
	from    Association
	gnb     *gnb
	message *n2.InitialUEMessage // nil once it has been taken or dropped
	name    n2.TMSI              // that it claims, or zero
	since   mono.Time
	holder  session.NodeID // the other edge that has sought it, or zero
	id      uint64         // of its record, or zero
}

// Waking returns how many first messages and pages wait for TakeOpenings.
func (e *Edge) Waking() int {
	return e.openings.waiting + len(e.openings.pages) + len(e.openings.broadcasts.waiting)
}

// QueueOpening is N2 for a message that may wait for TakeOpenings.
func (e *Edge) QueueOpening(now mono.Time, from Association, m *n2.InitialUEMessage) {
	g := e.gnbOn(from)
	if g == nil {
		e.N2(now, from, m)
		return
	}
	e.now = now
	e.loseRANID(g, m.RAN)
	if o := (&opening{from: from, message: m, since: now}); e.enqueue(g, o) {
		e.openings.unkept = append(e.openings.unkept, o)
	}
}

// enqueue reports whether there was room.
func (e *Edge) enqueue(g *gnb, o *opening) bool {
	q, plain := &e.openings, unverified(o.message.NAS)
	o.name = claimedName(plain)
	emergency := asksForEmergency(plain)
	holder, sought := q.sought[o.name]
	queued, tooLong := len(q.emergencies)+len(q.others), len(o.message.NAS) > maxFirstMessage && q.bytes >= longOpeningsBytes
	if tooLong || queued >= 2*maxOpenings || queued >= maxOpenings && !emergency && !sought {
		e.counters[OpeningsDropped]++
		return false
	}
	if earlier := g.openings[o.message.RAN]; earlier != nil {
		e.dropOpening(earlier)
	}
	o.gnb, g.openings[o.message.RAN] = g, o
	q.waiting, q.bytes = q.waiting+1, q.bytes+len(o.message.NAS)
	if emergency {
		q.emergencies = append(q.emergencies, o)
	} else {
		q.others = append(q.others, o)
	}
	if o.name != 0 {
		q.byName[o.name] = o
	}
	if o.name != 0 && sought {
		q.seek(o.name, holder)
	}
	return true
}

// claimedName returns the 5G-TMSI of a plain first message, or zero, without the cost of parsing it. Each kind has its
// mobile identity after the fourth octet, and a 5G-GUTI and a 5G-S-TMSI both end in the name (TS 24.501 9.11.3.4).
func claimedName(b []byte) n2.TMSI {
	const identityAt, gutiLen, shortLen = 6, 11, 7
	if len(b) < identityAt {
		return 0
	}
	length := int(binary.BigEndian.Uint16(b[identityAt-2:]))
	if length != gutiLen && length != shortLen || len(b) < identityAt+length {
		return 0
	}
	return n2.TMSI(binary.BigEndian.Uint32(b[identityAt+length-4:]))
}

// asksForEmergency reports whether a plain message begins as a request for emergency services (TS 24.501 8.2.6, 8.2.16).
func asksForEmergency(b []byte) bool {
	if len(b) <= 3 {
		return false
	}
	kind := nas.MsgType(b[2])
	return kind == nas.MsgTypeRegReq && b[3]&7 == ie.RegType_EmergReg || kind == nas.MsgTypeSvcReq && ie.ConstSvcType(b[3]>>4) == ie.SvcType_EmergSvc
}

// seek makes the message under a name urgent, or else the next that comes.
func (q *openings) seek(name n2.TMSI, holder session.NodeID) {
	if o := q.byName[name]; o != nil {
		delete(q.sought, name)
		o.holder, q.endings = cmp.Or(holder, o.holder), append(q.endings, o)
		return
	}
	if len(q.sought) == maxSought {
		clear(q.sought)
	}
	q.sought[name] = cmp.Or(holder, q.sought[name])
}

// isWaking reports whether a message under one of a UE's names waits.
func (e *Edge) isWaking(u *ue) bool {
	return e.openings.byName[u.tmsi] != nil || e.openings.byName[u.formerTMSI] != nil
}

// TakeOpenings acts on the urgent messages that wait, and on as many other messages and pages as there is room for.
func (e *Edge) TakeOpenings(now mono.Time, room int) {
	e.now = now
	q := &e.openings
	left := e.takeFrom(&q.endings, urgentPerTurn+room)
	left = e.takeFrom(&q.emergencies, left)
	e.broadcastFrom(&q.broadcasts.endings, urgentPerTurn+room)
	left = e.takeFrom(&q.others, min(left, room))
	left = e.broadcastFrom(&q.broadcasts.others, left)
	for ; left > 0 && len(q.pages) > 0; left-- {
		u := q.pages[0]
		q.pages[0] = nil
		q.pages = q.pages[1:]
		u.awaitsPage = false
		if !u.gone && u.waiting != 0 && u.mayBePaged() {
			e.page(u)
		}
	}
}

// takeFrom returns the room that is left.
func (e *Edge) takeFrom(queue *[]*opening, room int) int {
	for room > 0 && len(*queue) > 0 {
		o := (*queue)[0]
		(*queue)[0] = nil
		*queue = (*queue)[1:]
		m := o.message
		if m == nil {
			continue
		}
		e.unqueue(o)
		room--
		e.N2(e.now, o.from, m)
		if o.holder != 0 {
			e.askOfDismissal(o.holder, o.name)
		}
	}
	return room
}

// unqueue ends a message's wait. Its places in the queues are passed over.
func (e *Edge) unqueue(o *opening) {
	q := &e.openings
	delete(o.gnb.openings, o.message.RAN)
	q.waiting, q.bytes = q.waiting-1, q.bytes-len(o.message.NAS)
	o.message = nil
	e.unkeepOpening(o)
	if q.byName[o.name] == o {
		delete(q.byName, o.name)
	}
}

// dropOpening forgets a message whose connection its gNB has lost. If another edge has sought it, that seeks the UE's next.
func (e *Edge) dropOpening(o *opening) {
	e.unqueue(o)
	if o.holder != 0 {
		e.openings.seek(o.name, o.holder)
	}
}

// dropOpenings does so for all of a gNB's.
func (e *Edge) dropOpenings(g *gnb) {
	e.restoreOpenings(len(e.inherited.openings))
	if len(g.openings) == 0 {
		return
	}
	for _, o := range slices.Concat(e.openings.emergencies, e.openings.others) {
		if o.gnb == g && o.message != nil {
			e.dropOpening(o)
		}
	}
}

// pageInTurn pages an idle UE for which a packet waits.
func (e *Edge) pageInTurn(u *ue) {
	switch q := &e.openings; {
	case u.awaitsPage:
	case len(q.pages) == 0 && (len(q.others) == 0 || e.now.Sub(q.others[0].since) < pagesWaitAfter):
		e.page(u)
	default:
		e.counters[PagesQueued]++
		u.awaitsPage = true
		q.pages = append(q.pages, u)
	}
}
