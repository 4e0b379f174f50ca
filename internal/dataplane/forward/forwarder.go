package forward

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// These keep what is prefetched within the processor's first two caches.
const (
	datagramsAtOnce = 6
	framesAtOnce    = 64
)

// Outlets are a Forwarder's ways out.
type Outlets struct {
	Radio udp.Sender
	Mesh  leg.Mesh
	// Pass takes what has come for a slice that this Forwarder does not run.
	Pass func(session.Slice, *Parcel)
}

// Forwarder runs some of a node's slices, which then share its bundles.
type Forwarder struct {
	self          session.NodeID
	outlets       Outlets
	writer        *radio.Writer
	reader        radio.Reader
	now           mono.Time
	paths         [session.Slices]*Path // nil where it runs none
	running       []*Path
	counts        stats.Counts // of what belongs to no slice
	packets, late int
	parsed        [framesAtOnce]frame.Frame
}

// NewForwarder returns a Forwarder with no slice. incarnation is that of the node's Paths.
func NewForwarder(self session.NodeID, incarnation uint64, outlets Outlets) *Forwarder {
	return &Forwarder{self: self, outlets: outlets, writer: radio.NewWriter(outlets.Radio, incarnation)}
}

// Take starts running a slice, which no other Forwarder may be running.
func (w *Forwarder) Take(p *Path) {
	w.paths[p.slice], w.running = p, append(w.running, p)
	p.forwarder, p.links.Mesh, p.links.Now = w, w.outlets.Mesh, max(p.links.Now, w.now)
	p.Serving.SetWriter(w.writer)
}

// Release stops running every slice. Call it after Flush.
func (w *Forwarder) Release() { w.paths, w.running = [session.Slices]*Path{}, nil }

// SetSpread says whether the node's slices run apart. Phones that share a socket then bundle by slice.
func (w *Forwarder) SetSpread(spread bool) { w.writer.Load.Spread = spread }

// Advance sets the time, and the node's level, for the calls that follow.
func (w *Forwarder) Advance(now mono.Time, level triage.Level) {
	w.now, w.writer.Load.Level = now, uint8(level)
	for _, p := range w.running {
		p.links.Now, p.links.Level = now, level
	}
}

// Packets returns how many packets have come since it was last called, and how many of those were too late.
func (w *Forwarder) Packets() (all, late int) {
	all, late, w.packets, w.late = w.packets, w.late, 0, 0
	return all, late
}

// Radio takes datagrams from phones.
func (w *Forwarder) Radio(datagrams []udp.Datagram) {
	for batch := range slices.Chunk(datagrams, datagramsAtOnce) {
		for i := range batch {
			w.expectRadio(&batch[i])
		}
		w.prefetch()
		for i := range batch {
			w.radio(&batch[i])
		}
	}
}

func (w *Forwarder) expectRadio(d *udp.Datagram) {
	if triage.Hopeless(d.Waited) {
		return
	}
	r := &w.reader
	for r.Reset(d.Data); r.Next(); {
		if slice, placed := r.Place.Slice(); placed && w.paths[slice] != nil {
			w.paths[slice].Serving.ExpectRecord(r)
		}
	}
}

func (w *Forwarder) prefetch() {
	for _, p := range w.running {
		p.Serving.PrefetchCalls()
	}
	for _, p := range w.running {
		p.Serving.Prefetch()
	}
}

// radio gives each record to its slice. One that names none is shown to them all.
func (w *Forwarder) radio(d *udp.Datagram) {
	r, from := &w.reader, session.EndpointOf(d.From)
	if !r.Reset(d.Data) || r.Node != w.self || r.Stream != 0 {
		w.counts.Add(stats.Malformed)
		return
	}
	var elsewhere [session.Slices]bool
	give := func(slice session.Slice) {
		if p := w.paths[slice]; p != nil {
			p.record(from, r, d.Waited)
		} else {
			elsewhere[slice] = true
		}
	}
	for r.Next() {
		if r.Sheddable() {
			w.packets++
		}
		if slice, placed := r.Place.Slice(); placed {
			give(slice)
			continue
		}
		for slice := range session.Slice(session.Slices) {
			give(slice)
		}
	}
	for slice, due := range elsewhere {
		if due {
			w.outlets.Pass(session.Slice(slice), &Parcel{cameAt: w.now.Add(-d.Waited), radio: from, datagram: slices.Clone(d.Data)})
		}
	}
}

// Arrival is a frame from the mesh.
type Arrival struct {
	From   session.NodeID
	Bytes  []byte
	Waited time.Duration // for this node
}

// Frames takes frames from the mesh.
func (w *Forwarder) Frames(arrivals []Arrival) {
	w.packets += len(arrivals)
	for batch := range slices.Chunk(arrivals, framesAtOnce) {
		var takers [framesAtOnce]*Path
		for i := range batch {
			takers[i] = w.admit(&batch[i], &w.parsed[i])
		}
		w.prefetch()
		for i := range batch {
			if takers[i] != nil {
				takers[i].dispatch(batch[i].From, &w.parsed[i])
			}
		}
	}
}

// admit parses a frame, and returns the Path that is to act on it, or nil.
func (w *Forwarder) admit(a *Arrival, f *frame.Frame) *Path {
	if !f.Parse(a.Bytes) {
		w.counts.Add(stats.Malformed)
		return nil
	}
	p := w.paths[f.Subject().Slice()]
	switch {
	case p == nil:
		w.pass(a.From, f, a.Waited)
	case p.admits(f, a.Waited):
		return p
	}
	return nil
}

// local takes a frame that one of its slices sends to this node.
func (w *Forwarder) local(from session.NodeID, f *frame.Frame) {
	if p := w.paths[f.Subject().Slice()]; p != nil {
		p.dispatch(from, f)
	} else {
		w.pass(from, f, 0)
	}
}

// Flush runs the timers, sends the radio's bundles, and returns when to call it again.
func (w *Forwarder) Flush() mono.Time {
	next := mono.Never
	for _, p := range w.running {
		next = min(next, p.Serving.Flush(), p.links.Flush())
	}
	w.writer.Flush()
	return next
}

// Counters adds the counts that belong to no slice to others of the same names.
func (w *Forwarder) Counters(byName map[string]uint64) {
	w.counts.AddTo(byName)
	byName["radio_records_sent"] += w.writer.Records
	byName["radio_datagrams_sent"] += w.writer.Datagrams
}
