package edge

import (
	"time"

	"github.com/free5gc/nas/ie"
	nas "github.com/free5gc/nas/message"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
)

// New registrations can come in any amount, so they wait. The first message of each joins
// a queue, unread, and the edge takes from that with the time that packets and other procedures leave (TS 23.501 5.19.5).
//
//	the queue                 a new registration
//	is short                  waits its turn
//	is half full, or slow     is refused by its gNB, which has had Overload Start. The UE tries again within 16 s.
//	is full, or too slow      is rejected with cause 22
//
// A rejection comes last because the UE has no keys yet, and may not trust its T3346: it then stays away for 15 to 30 minutes.
const (
	// admitEvery bounds what one edge asks of its core and the homes.
	admitEvery = time.Second / 10_000
	// maxRegistering bounds the UEs that have been admitted, and have yet to prove who they are.
	maxRegistering = 20_000

	maxQueued = 1 << 16
	// mostRelief keeps Overload Stop well below the length at which Overload Start would follow again.
	mostRelief = maxQueued * 7 / 16
	// queueWait leaves a registration a third of the UE's 15 s (T3510).
	queueWait = 10 * time.Second
	// returnEvery is a rate that an edge keeps up beside a footprint's calls.
	returnEvery = time.Second / 5000
	// dismissedPerFlush bounds those that leave the queue in one Flush without being admitted.
	dismissedPerFlush = 64
)

// entrance is the queue of new registrations.
type entrance struct {
	pace
	queue    []*applicant // oldest first
	bookedTo mono.Time    // when the last that was rejected is to come back
	// overloaded is set from Overload Start until the queue is no longer than relief. That was last so at relievedAt.
	overloaded bool
	relief     int
	relievedAt mono.Time
}

type applicant struct {
	conn    *connection
	message *n2.InitialUEMessage
	since   mono.Time
}

// isInitialRegistration reports whether a plain message begins as an initial Registration Request (TS 24.501 8.2.6).
func isInitialRegistration(b []byte) bool {
	return len(b) > 3 && nas.MsgType(b[2]) == nas.MsgTypeRegReq && b[3]&7 == ie.RegType_InitialReg
}

// apply takes the first message of a new registration.
func (e *Edge) apply(c *connection, m *n2.InitialUEMessage) {
	switch q := &e.entrance; {
	case len(q.queue) == 0 && e.mayAdmit():
		e.admit(c, m)
	case len(q.queue) == maxQueued || len(m.NAS) > maxFirstMessage:
		e.turnAway(c)
	default:
		e.counters[RegistrationsQueued]++
		c.applicant = &applicant{c, m, e.now}
		q.queue = append(q.queue, c.applicant)
		e.touchConn(c)
	}
}

func (e *Edge) mayAdmit() bool {
	return e.entrance.allows(e.now) && e.registrar.registering < maxRegistering
}

func (e *Edge) admit(c *connection, m *n2.InitialUEMessage) {
	c.applicant = nil
	e.entrance.take(e.now, admitEvery*e.sharers())
	e.answerStranger(c, m)
}

// turnAway rejects a registration. Each is given a later T3346 than the last, so that they come back as fast as the edge can take them.
func (e *Edge) turnAway(c *connection) {
	const unit, mostUnits = 2 * time.Second, 31 // TS 24.008 10.5.7.4
	q := &e.entrance
	q.bookedTo = min(max(q.bookedTo, e.now.Add(queueWait)).Add(returnEvery), e.now.Add(mostUnits*unit))
	m := e.registrar.rejection(refusal{cause: ie.Cause5GMM_Congestion})
	m.T3346Value = &ie.GPRSTimer2{Value: uint8(q.bookedTo.Sub(e.now) / unit)}
	e.transport(c, e.plain(m))
	e.release(c, n2.NormalRelease)
}

// tendEntrance admits or rejects those whose time has come, and returns when to call it again.
func (e *Edge) tendEntrance() mono.Time {
	defer e.tellOfLoad()
	q := &e.entrance
	for dismissed := 0; len(q.queue) > 0; q.queue = q.queue[1:] {
		switch first := q.queue[0]; {
		case dismissed == dismissedPerFlush:
			return e.now
		case first.conn.applicant == nil:
			dismissed++
		case e.now.Sub(first.since) >= queueWait:
			dismissed++
			e.turnAway(first.conn)
		case e.mayAdmit():
			e.admit(first.conn, first.message)
		default:
			return e.now.Add(shortTurn)
		}
		q.queue[0] = nil
	}
	return mono.Never
}

// isSlow reports whether one that has come since the last Overload Stop has waited for half of queueWait.
func (q *entrance) isSlow(now mono.Time) bool {
	return len(q.queue) > 0 && q.queue[0].since >= q.relievedAt && now.Sub(q.queue[0].since) >= queueWait/2
}

// tellOfLoad is Overload Start and Overload Stop (TS 38.413 8.7.7, 8.7.8).
func (e *Edge) tellOfLoad() {
	var notice n2.Message
	switch q := &e.entrance; {
	case !q.overloaded && (len(q.queue) >= maxQueued/2 || q.isSlow(e.now)):
		e.counters[Overloads]++
		q.overloaded, q.relief = true, min(len(q.queue)/2, mostRelief)
		notice = &n2.OverloadStart{}
	case q.overloaded && len(q.queue)+len(e.inherited.unowned) <= q.relief:
		q.overloaded, q.relievedAt = false, e.now
		notice = &n2.OverloadStop{}
	default:
		return
	}
	for _, g := range e.gnbs {
		e.tell(g, notice)
	}
}
