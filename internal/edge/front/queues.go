package front

import (
	"slices"
	"time"

	ngap "github.com/free5gc/ngap/message"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/edge/sctp/assoc"
)

// Messages wait in three queues, undecoded.
//
// Those that end a handover pass all others, since its call is silent until then. Each follows an answer of the edge's, so it
// passes nothing that it depends on. Those that open a connection go on to wait in the Edge: a footprint that wakes at once must
// not keep its calls from moving. No other message can name a connection before the edge has answered its first.
// But a gNB uses its IDs again, so a message that gives or frees one passes no first message, and none passes a reset.
type class int

const (
	urgent class = iota
	ordinary
	opening
	classes
)

// mostWaiting bounds each queue. A message that finds its own full stays in its association, and SCTP's window holds that gNB back.
var mostWaiting = [classes]int{urgent: 256, ordinary: 1 << 14, opening: 1 << 13}

// openingsPerTurn can be decoded and sorted in about a tenth of a turn.
const openingsPerTurn = 512

// classOf reads the kind of NGAP PDU and the procedure's code. It does not look at the PPID, which some gNBs send in the wrong byte order.
func classOf(message []byte) class {
	const initiating = 0
	if len(message) < 2 || message[0] != initiating {
		return ordinary
	}
	switch int64(message[1]) {
	case ngap.ProcedureCodeHandoverNotification, ngap.ProcedureCodeUplinkRANStatusTransfer:
		return urgent
	case ngap.ProcedureCodeInitialUEMessage:
		return opening
	}
	return ordinary
}

// bearingOf says what a message does to the IDs that its gNB has given out.
func bearingOf(message []byte) (gives, frees bool) {
	if len(message) < 2 {
		return false, false
	}
	code := int64(message[1])
	return code == ngap.ProcedureCodePathSwitchRequest || code == ngap.ProcedureCodeHandoverResourceAllocation,
		code == ngap.ProcedureCodeNGReset || code == ngap.ProcedureCodeNGSetup
}

type queues struct {
	arrived uint64   // counts the messages
	resets  []uint64 // the numbers of those that wait and free IDs
	waiting [classes][]event
	unread  []*association // that have messages of their own
	ended   []*association // whose end is yet to be queued
}

// event is a message, or else the end of an association.
type event struct {
	from    *association
	message *assoc.Received
	since   mono.Time
	number  uint64 // in the order of arrival

	gives, frees bool // RAN IDs
}

// Waited returns for how long the oldest ordinary message has.
func (f *Front) Waited(now mono.Time) time.Duration {
	if len(f.waiting[ordinary]) == 0 {
		return 0
	}
	return now.Sub(f.waiting[ordinary][0].since)
}

// Queued returns how many messages wait in the queues, as of the last Deliver or Flush.
func (f *Front) Queued() int {
	return len(f.waiting[urgent]) + len(f.waiting[ordinary]) + len(f.waiting[opening]) + len(f.ended)
}

// HasUrgent reports whether a message that ends a handover may wait, as of the last Deliver or Flush.
func (f *Front) HasUrgent() bool { return len(f.waiting[urgent])+len(f.unread) > 0 }

func (f *Front) noteUnread(a *association) {
	if !a.unread && a.Next() != nil {
		a.unread, f.unread = true, append(f.unread, a)
	}
}

// sort moves messages from the associations to the queues. Associations take turns at a queue that is full.
func (f *Front) sort(now mono.Time) {
	for _, state := range f.endpoint.Touched() {
		if state.Next() == nil {
			continue
		}
		if a := f.known[edge.Association(state.Number())]; a != nil {
			f.noteUnread(a)
		}
	}
	if len(f.unread) > 1 {
		f.unread = append(f.unread[1:], f.unread[0])
	}
	f.unread = slices.DeleteFunc(f.unread, func(a *association) bool {
		for m := a.Next(); m != nil; m = a.Next() {
			c := classOf(m.Data)
			if len(f.waiting[c]) >= mostWaiting[c] {
				return false
			}
			f.arrived++
			e := event{from: a, since: now, number: f.arrived}
			if e.gives, e.frees = bearingOf(m.Data); e.frees {
				f.resets = append(f.resets, e.number)
			}
			e.message = a.Borrow()
			f.waiting[c] = append(f.waiting[c], e)
		}
		a.unread = false
		return true
	})
	f.ended = slices.DeleteFunc(f.ended, func(a *association) bool {
		if !a.unread {
			f.waiting[ordinary] = append(f.waiting[ordinary], event{from: a, since: now})
		}
		return !a.unread
	})
}

// Deliver gives the Edge the urgent messages, as many ordinary ones as there is room for, and some first messages for its own queue.
// It returns the room that is left.
func (f *Front) Deliver(now mono.Time, room int) int {
	f.sort(now)
	f.deliver(now, urgent, mostWaiting[urgent])
	for openings, more := openingsPerTurn, true; more; {
		others := f.deliver(now, ordinary, room)
		first := f.deliver(now, opening, openings)
		room, openings, more = room-others, openings-first, others+first > 0
	}
	return room
}

// mustWait reports whether the first event of a queue would pass a message that it must not.
func (f *Front) mustWait(c class, e event) bool {
	if c == opening {
		return len(f.resets) > 0 && f.resets[0] < e.number
	}
	return (e.gives || e.frees) && len(f.waiting[opening]) > 0 && f.waiting[opening][0].number < e.number
}

func (f *Front) deliver(now mono.Time, c class, most int) int {
	queue := f.waiting[c]
	taken := queue[:min(most, len(queue))]
	for i, e := range taken {
		if f.mustWait(c, e) {
			taken = taken[:i]
			break
		}
		if e.frees {
			f.resets = f.resets[1:]
		}
		f.give(now, e)
	}
	clear(taken)
	if f.waiting[c] = queue[len(taken):]; len(taken) == len(queue) {
		f.waiting[c] = queue[:0]
	}
	return len(taken)
}

func (f *Front) give(now mono.Time, e event) {
	a := e.from
	if e.message != nil {
		a.Done(e.message)
	}
	switch {
	case a.forgotten:
	case e.message == nil:
		f.Log.Info("an association has ended", "gnb", a.Peer(), "why", a.Err())
		delete(f.known, a.id())
		a.forgotten = true
		f.Edge.AssociationDown(now, a.id())
	default:
		m := n2.Decode(e.message.Data)
		if first, opens := m.(*n2.InitialUEMessage); opens {
			f.Edge.QueueOpening(now, a.id(), first)
		} else {
			f.Edge.N2(now, a.id(), m)
		}
	}
}
