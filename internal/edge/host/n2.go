package host

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
)

// waitingMessages is the most that may wait for one gNB: a few for every UE of a footprint. A gNB that lets more pile up is aborted.
const waitingMessages = 1 << 16

var errNotReading = errors.New("it does not read what it is sent")

// association is a gNB's, with the queue of its writer.
type association struct {
	sctp.Association
	id      edge.Association
	queue   chan []outgoing // a batch for each turn. The loop makes it, and closes it.
	batch   []outgoing      // of this turn
	waiting atomic.Int64    // the messages in both
}

type outgoing struct {
	stream  uint16
	message n2.Message
}

// event is news from an association's reader: first that it is up, then its messages, and last why it has ended.
type event struct {
	from    *association
	message n2.Message
	ended   error
}

// stranger is an address that was last refused an association.
type stranger struct {
	address netip.Addr
	at      mono.Time
}

func (l *loop) lists(t *federation.Topology, address netip.Addr) bool {
	settings := t.EdgeOf(l.self)
	return settings != nil && slices.ContainsFunc(settings.GNBs, func(g federation.GNB) bool { return g.Address == address })
}

func (l *loop) admits(address netip.Addr) bool {
	listed := l.lists(l.latest.Load(), address)
	if !listed {
		l.stranger.Store(&stranger{address, mono.Now()})
		l.figures.strangers.Add(1)
	}
	return listed
}

func (l *loop) accept(ctx context.Context, listener sctp.Listener) error {
	for id := edge.Association(1); ; id++ {
		a, err := listener.Accept()
		if err != nil {
			return err
		}
		go l.read(ctx, &association{Association: a, id: id})
	}
}

// read does not look at the PPID, since some gNBs send it in the wrong byte order.
func (l *loop) read(ctx context.Context, a *association) {
	defer a.Abort()
	for next := (event{from: a}); ; {
		select {
		case l.queueFor(next.message) <- next:
			l.core.Wake()
		case <-ctx.Done():
			return
		}
		if next.ended != nil {
			return
		}
		m, err := a.Read()
		next = event{from: a, ended: err}
		if err == nil {
			next.message = n2.Decode(m.Data)
		}
	}
}

// queueFor lets the messages that end a handover pass all others, since its call is silent until then. Each follows an answer
// of the edge's, so it passes nothing that it depends on. Those that open a connection wait in the Edge: a footprint that wakes
// at once must not keep its calls from moving. No other message can name a connection before the edge has answered its first.
func (l *loop) queueFor(m n2.Message) chan<- event {
	switch m.(type) {
	case *n2.HandoverNotify, *n2.UplinkRANStatusTransfer:
		return l.urgent
	case *n2.InitialUEMessage:
		return l.openings
	}
	return l.events
}

func (l *loop) queued() int { return len(l.urgent) + len(l.events) + len(l.openings) }

// readN2 takes the urgent messages and as many ordinary ones as there is room for, and returns the room that is left.
// It counts the ordinary ones first, so that none passes an urgent one.
func (l *loop) readN2(room int, take func(event)) int {
	ordinary := min(len(l.events), room)
	for range len(l.urgent) {
		take(<-l.urgent)
	}
	for range ordinary {
		take(<-l.events)
	}
	return room - ordinary
}

// readOpenings shows the Edge the first messages that have come, and has it act on some.
func (l *loop) readOpenings(now mono.Time, room int) {
	for range min(len(l.openings), queuedPerTurn) {
		if e := <-l.openings; !l.stopping {
			l.edge.QueueOpening(now, e.from.id, e.message.(*n2.InitialUEMessage))
		}
	}
	if !l.stopping {
		l.edge.TakeOpenings(now, room/openingCost)
	}
}

func (l *loop) write(a *association) {
	for batch := range a.queue {
		l.courier.Finish() // or a release could overtake the billed packets of its turn
		if l.writeBatch(a, batch) != nil {
			a.Abort() // its reader tells the loop
			return
		}
		a.waiting.Add(-int64(len(batch)))
	}
}

func (l *loop) writeBatch(a *association, batch []outgoing) error {
	for _, out := range batch {
		data, err := n2.Encode(out.message)
		if err != nil {
			l.figures.uncoded.Add(1)
			l.log.Error("a message for a gNB could not be coded", "error", err)
			continue
		}
		if err := a.Write(sctp.Message{Stream: out.stream, PPID: n2.PPID, Data: data}); err != nil {
			return err
		}
	}
	return nil
}

func (l *loop) take(now mono.Time, e event) {
	a := e.from
	switch {
	case l.stopping:
	case e.message != nil:
		l.edge.N2(now, a.id, e.message)
	case e.ended != nil:
		l.log.Info("an association has ended", "gnb", a.Peer(), "why", e.ended)
		l.forget(a.id)
		l.edge.AssociationDown(now, a.id)
	case l.edge.AssociationUp(now, a.id, a.Peer().Addr(), a.Streams()):
		l.log.Info("an association is up", "gnb", a.Peer(), "streams", a.Streams())
		a.queue = make(chan []outgoing, waitingMessages)
		l.associations[a.id] = a
		go l.write(a)
	default:
		a.Abort()
	}
}

// N2 implements edge.Output.
func (l *loop) N2(id edge.Association, stream uint16, m n2.Message) {
	a := l.associations[id]
	if a == nil {
		return
	}
	if a.waiting.Load() == waitingMessages {
		l.log.Warn("a gNB is aborted", "gnb", a.Peer(), "why", errNotReading)
		l.figures.overflows.Add(1)
		l.Abort(id)
		return
	}
	if len(a.batch) == 0 {
		l.spokenTo = append(l.spokenTo, a)
	}
	a.batch = append(a.batch, outgoing{stream, m})
	a.waiting.Add(1)
}

// flushN2 gives each writer its turn's messages at once. They then cost one wake-up, and share packets.
func (l *loop) flushN2() {
	for _, a := range l.spokenTo {
		if l.associations[a.id] == a {
			a.queue <- a.batch
		}
		a.batch = nil
	}
	clear(l.spokenTo)
	l.spokenTo = l.spokenTo[:0]
}

// Abort implements edge.Output.
func (l *loop) Abort(id edge.Association) {
	if a := l.associations[id]; a != nil {
		l.forget(id)
		a.Abort()
	}
}

func (l *loop) forget(id edge.Association) {
	if a := l.associations[id]; a != nil {
		close(a.queue)
		delete(l.associations, id)
	}
}
