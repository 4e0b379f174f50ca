package forward

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// Parcel is something on its way from one Forwarder to another: a radio datagram, a signal for a phone, or else a frame.
// Only calls between phones need them, and whatever was under way when the node spread or folded.
type Parcel struct {
	cameAt mono.Time // to the node

	radio    session.Endpoint
	datagram []byte

	phone  session.ID
	signal wire.Coder

	from  session.NodeID
	frame frame.Frame
}

func (w *Forwarder) pass(from session.NodeID, f *frame.Frame, waited time.Duration) {
	parcel := &Parcel{cameAt: w.now.Add(-waited), from: from, frame: *f}
	parcel.frame.Packet = f.Packet.Clone()
	w.outlets.Pass(f.Subject().Slice(), parcel)
}

// tell sends a signal to a phone of any slice.
func (w *Forwarder) tell(a session.Address, id session.ID, m wire.Coder) {
	if p := w.paths[a.Slice()]; p != nil {
		p.Serving.Tell(id, m)
	} else {
		w.outlets.Pass(a.Slice(), &Parcel{phone: id, signal: m})
	}
}

// Open takes a parcel for a slice that it runs.
func (w *Forwarder) Open(slice session.Slice, parcel *Parcel) {
	p, waited := w.paths[slice], w.now.Sub(parcel.cameAt)
	switch {
	case parcel.datagram != nil:
		r := &w.reader
		for r.Reset(parcel.datagram); r.Next(); {
			if named, placed := r.Place.Slice(); named == slice || !placed {
				p.record(parcel.radio, r, waited)
			}
		}
	case parcel.signal != nil:
		p.Serving.Tell(parcel.phone, parcel.signal)
	case p.admits(&parcel.frame, waited):
		p.dispatch(parcel.from, &parcel.frame)
	}
}
