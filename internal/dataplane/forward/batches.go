package forward

import (
	"time"

	"baton/internal/base/udp"
	"baton/internal/dataplane/servingpath"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// Every packet is read once, where it lies, into one of three batches. A batch goes on when it is full, or at the end of the turn:
//
//	records from phones      servingpath/uplink.go
//	frames for phones here   servingpath/downlink.go
//	frames for the anchor    anchorpath/frames.go

// batchSize keeps a batch, with its packets, within the processor's first cache.
const batchSize = 64

type batches struct {
	reader          radio.Reader
	records         batch[servingpath.Record]
	serving, anchor batch[frame.Arrival]
}

type batch[T any] struct {
	count int
	items [batchSize]T
}

// next returns the room for another item. A batch is never left full.
func (b *batch[T]) next() *T { return &b.items[b.count] }

// add keeps what is in that room, and reports whether the batch must go on.
func (b *batch[T]) add() (full bool) {
	b.count++
	return b.count == batchSize
}

func (b *batch[T]) take() []T {
	items := b.items[:b.count]
	b.count = 0
	return items
}

// Radio takes a datagram from phones, which must stay as it is until Drain. A packet that is too late is dropped unread.
func (p *Path) Radio(d *udp.Datagram) {
	r, from := &p.reader, session.EndpointOf(d.From)
	if !r.Reset(d.Data) || r.Node != p.links.Self || r.Stream != 0 {
		p.counts.Add(stats.Malformed)
		return
	}
	for r.Next() {
		if m := r.CellRequest(); m != nil {
			p.beacons.Answer(p.links.Now, from, m)
			continue
		}
		p.beacons.Heard(p.links.Now)
		if r.Sheddable() {
			p.links.Turn.Packets++
		}
		waited := d.Waited
		if triage.Hopeless(waited) && r.Sheddable() {
			waited = p.Serving.UplinkWaited(r.Session, waited)
			if triage.Hopeless(waited) && !p.Serving.InEmergency(r.Session) {
				p.links.Drop(stats.Late)
				continue
			}
		}
		record := p.records.next()
		record.Record, record.From, record.Waited = r.Record, from, waited
		if p.records.add() {
			p.Serving.Records(p.records.take())
		}
	}
}

// Frame takes a frame from the mesh that has waited so long for this node. Its bytes must stay as they are until Drain.
func (p *Path) Frame(from session.NodeID, b []byte, waited time.Duration) {
	p.links.Turn.Packets++
	if len(b) == 0 {
		p.counts.Add(stats.Malformed)
		return
	}
	kind, to := frame.KindOf(b), &p.serving
	if kind == frame.Uplink || kind == frame.Inbound || kind == frame.Outbound {
		to = &p.anchor
	}
	a := to.next()
	a.From = from
	switch {
	case !a.Parse(b):
		p.counts.Add(stats.Malformed)
	case kind == frame.Claim || kind == frame.Fence || a.Kind == frame.Place: // a ticket may always raise the fence
		*p.anchor.next() = *a
		p.add(&p.anchor)
		p.add(&p.serving)
	case !p.Forwarding():
		p.counts.Add(stats.NoLease)
		p.Anchor.Dropped(from, &a.Frame)
	case p.drops(&a.Frame, waited):
		p.Anchor.Dropped(from, &a.Frame)
	default:
		p.add(to)
	}
}

func (p *Path) drops(f *frame.Frame, waited time.Duration) bool {
	if triage.Hopeless(waited) {
		waited = p.Serving.DownlinkWaited(f.Packet.Destination, waited)
	}
	return p.links.Drops(f, waited)
}

func (p *Path) add(to *batch[frame.Arrival]) {
	switch {
	case !to.add():
	case to == &p.anchor:
		p.Anchor.Frames(to.take())
	default:
		p.Serving.Frames(to.take())
	}
}

// Drain sends the batches on, however little they hold.
func (p *Path) Drain() {
	p.Serving.Records(p.records.take())
	p.Anchor.Frames(p.anchor.take())
	p.Serving.Frames(p.serving.take())
}
