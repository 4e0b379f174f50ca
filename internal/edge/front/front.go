// Package front is an edge's end of N2: its SCTP associations, and the NGAP messages that wait for the Edge. It is pure, and keeps
// all of that in records, so the edge's successor goes on with the same associations, and no message is lost or given twice.
//
// A turn is Receive for each packet, Deliver, whatever the Edge sends, and Flush. The Store's commit must come after that, and
// before the packets leave.
package front

import (
	"errors"
	"log/slog"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/edge/sctp/assoc"
)

// Edge is what the Front needs of an edge.Edge.
type Edge interface {
	Associations() []edge.Association
	AssociationUp(now mono.Time, a edge.Association, peer netip.Addr, outStreams uint16) bool
	AssociationDown(now mono.Time, a edge.Association)
	N2(now mono.Time, from edge.Association, m n2.Message)
	QueueOpening(now mono.Time, from edge.Association, m *n2.InitialUEMessage)
}

// Config is a Front's surroundings.
type Config struct {
	Edge   Edge // after its Retain
	Store  *records.Store
	Port   uint16
	Secret [32]byte              // random. It is used only if the Store has none.
	Admit  func(netip.Addr) bool // whether an address may make an association
	Log    *slog.Logger
}

// Front is the N2 half of an edge.Output.
type Front struct {
	Config
	// Uncoded counts the Edge's messages that could not be coded, and NotReading the gNBs that were aborted for not reading.
	Uncoded, NotReading uint64

	endpoint *assoc.Endpoint
	known    map[edge.Association]*association // to the Edge
	queues
}

type association struct {
	*assoc.Association
	unread    bool // it is in queues.unread
	forgotten bool // by the Edge, so its messages are dropped
}

func (a *association) id() edge.Association { return edge.Association(a.Number()) }

// New goes on with the associations of the Store. One that either it or the Edge does not have is ended at the other.
func New(now mono.Time, c Config) *Front {
	f := &Front{Config: c, endpoint: assoc.Resume(now, c.Store), known: map[edge.Association]*association{}}
	ofEdge := c.Edge.Associations()
	if f.endpoint == nil || f.endpoint.Port() != c.Port {
		f.endpoint = assoc.NewEndpoint(now, c.Port, c.Secret, assoc.Patience)
		f.endpoint.Keep(c.Store)
	}
	for _, state := range f.endpoint.Associations() {
		a := &association{Association: state}
		f.known[a.id()] = a
		f.noteUnread(a)
		if !slices.Contains(ofEdge, a.id()) {
			f.Abort(a.id())
		}
	}
	for _, id := range ofEdge {
		f.endpoint.NumberFrom(assoc.Number(id))
		if f.known[id] == nil {
			c.Edge.AssociationDown(now, id)
		}
	}
	return f
}

// Associations returns how many the Edge has.
func (f *Front) Associations() int { return len(f.known) }

// IgnoreStrays says whether to leave the packets of unknown associations unanswered.
func (f *Front) IgnoreStrays(ignore bool) { f.endpoint.IgnoresStrays = ignore }

// Receive takes an SCTP packet, which it does not keep.
func (f *Front) Receive(now mono.Time, way netip.AddrPort, packet []byte) {
	state := f.endpoint.Receive(now, way, packet, f.Admit)
	if state == nil {
		return
	}
	a := &association{Association: state}
	if f.Edge.AssociationUp(now, a.id(), a.Peer().Addr(), a.Streams()) {
		f.Log.Info("an association is up", "gnb", a.Peer(), "streams", a.Streams())
		f.known[a.id()] = a
	} else {
		a.forgotten = true
		a.Shutdown()
		f.noteUnread(a)
	}
}

// N2 implements edge.Output.
func (f *Front) N2(id edge.Association, stream uint16, m n2.Message) {
	a := f.known[id]
	if a == nil || !a.IsOpen() { // the Edge will hear of its end
		return
	}
	data, err := n2.Encode(m)
	if err == nil {
		err = a.Write(assoc.Message{Stream: stream, PPID: n2.PPID, Data: data})
	}
	switch {
	case errors.Is(err, assoc.ErrFull):
		f.NotReading++
		f.Log.Warn("a gNB is aborted", "gnb", a.Peer(), "why", err)
		a.Association.Abort()
	case err != nil:
		f.Uncoded++
		f.Log.Error("a message for a gNB could not be coded", "error", err)
	}
}

// Abort implements edge.Output. It shuts the association down in order, since an ABORT crashes some gNBs.
func (f *Front) Abort(id edge.Association) {
	if a := f.known[id]; a != nil {
		delete(f.known, id)
		a.forgotten = true
		a.Shutdown()
		f.noteUnread(a)
	}
}

// Flush ends a turn. It returns the turn's packets, and when the next turn is due at the latest.
func (f *Front) Flush(now mono.Time) (packets Batch, dueAt mono.Time) {
	f.sort(now)
	dueAt = f.endpoint.Flush(now, packets.add)
	for _, state := range f.endpoint.Ended() {
		if a := f.known[edge.Association(state.Number())]; a != nil {
			f.ended = append(f.ended, a)
		}
	}
	return packets, dueAt
}

// Tags returns what assoc.AnswerHeartbeat needs.
func (f *Front) Tags() []byte { return f.endpoint.AppendTags(nil) }

// Outline returns what assoc.ShutdownOutline needs to end the associations, should no successor come. It follows a Flush.
func (f *Front) Outline() []byte { return f.endpoint.Outline() }

// Forget deletes the records of the associations. The Front is of no more use.
func (f *Front) Forget() { assoc.Forget(f.Store) }

// Batch is the SCTP packets of one turn.
type Batch struct {
	bytes   []byte
	packets []packet
}

type packet struct {
	way netip.AddrPort
	end int
}

func (b *Batch) add(way netip.AddrPort, data []byte) {
	b.bytes = append(b.bytes, data...)
	b.packets = append(b.packets, packet{way, len(b.bytes)})
}

// Empty reports whether it has none.
func (b Batch) Empty() bool { return len(b.packets) == 0 }

// Send sends them in order.
func (b Batch) Send(send assoc.Send) {
	start := 0
	for _, p := range b.packets {
		send(p.way, b.bytes[start:p.end])
		start = p.end
	}
}
