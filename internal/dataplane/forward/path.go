// Package forward is the packet path of one replica. It hands each datagram and frame to the part that it is for.
//
//	uplink:    phone -> servingpath -> mesh -> anchorpath -> gateway
//	downlink:  gateway -> anchorpath -> mesh -> servingpath -> phone
//
// The parts hold their own copies of what they need from the replicated state, so they share no lock with the log and go
// on through an election. A Path is a pure state machine for one goroutine, and allocates nothing for a frame of a settled session.
package forward

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/anchorpath"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/servingpath"
	"baton/internal/dataplane/stats"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// These keep what is prefetched within the processor's first two caches.
const (
	datagramsAtOnce = 4
	framesAtOnce    = 48
)

// Config places a Path.
type Config struct {
	Self     session.NodeID
	Topology *federation.Topology
	// Incarnation is random, not zero, and new each time that the process starts.
	Incarnation uint64
	Radio       udp.Sender
	Mesh        leg.Mesh
	Control     servingpath.Control
}

// Path is one replica's packet path.
type Path struct {
	Serving *servingpath.Path
	Anchor  *anchorpath.Path

	links  leg.Links
	counts stats.Counts
	parsed [framesAtOnce]frame.Frame
}

// New returns a Path that holds nothing and may not forward yet.
func New(cfg Config) *Path {
	p := &Path{links: leg.Links{Self: cfg.Self, Topology: cfg.Topology, Mesh: cfg.Mesh}}
	p.links.Local = func(from session.NodeID, f frame.Frame) { p.dispatch(from, &f) }
	p.links.Keep(cfg.Self.Shard(), 1)
	p.Serving = servingpath.New(&p.links, &p.counts, cfg.Incarnation, cfg.Radio, cfg.Control)
	p.Anchor = anchorpath.New(&p.links, &p.counts)
	return p
}

// Advance sets the time for the calls that follow.
func (p *Path) Advance(now mono.Time) { p.links.Now = now }

// SetTopology takes a federation that has grown.
func (p *Path) SetTopology(t *federation.Topology) { p.links.Topology = t }

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.Serving.Forwarding() }

// Radio takes datagrams from phones.
func (p *Path) Radio(datagrams []udp.Datagram) {
	for batch := range slices.Chunk(datagrams, datagramsAtOnce) {
		for i := range batch {
			p.Serving.ExpectRadio(&batch[i])
		}
		p.Serving.Prefetch()
		for _, d := range batch {
			p.Serving.Radio(d)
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
func (p *Path) Frames(arrivals []Arrival) {
	for batch := range slices.Chunk(arrivals, framesAtOnce) {
		var sound [framesAtOnce]bool
		for i := range batch {
			sound[i] = p.admit(&batch[i], &p.parsed[i])
		}
		p.Serving.Prefetch()
		for i := range batch {
			if sound[i] {
				p.dispatch(batch[i].From, &p.parsed[i])
			}
		}
	}
}

// admit parses a frame and reports whether to act on it. If so, it starts fetching the state that it needs.
func (p *Path) admit(a *Arrival, f *frame.Frame) bool {
	switch {
	case !f.Parse(a.Bytes):
		p.counts.Add(stats.Malformed)
		return false
	case f.Kind == frame.Claim: // a ticket may always raise the fence
		p.Anchor.Prefetch(f.Address)
	case !p.Forwarding():
		p.counts.Add(stats.NoLease)
		return false
	case !f.Packet.Note() && leg.Late(f.Packet.Class, f.Leg, a.Waited):
		p.counts.Add(stats.Late)
		return false
	case f.Kind == frame.Uplink:
		p.Anchor.Prefetch(f.Packet.Source)
	case f.Kind == frame.Inbound:
		p.Anchor.Prefetch(f.Packet.Destination)
	default:
		p.Serving.ExpectDownlink(f.Packet.Destination)
	}
	return true
}

func (p *Path) dispatch(from session.NodeID, f *frame.Frame) {
	switch f.Kind {
	case frame.Uplink:
		p.Anchor.Uplink(from.Shard(), f)
	case frame.Inbound:
		p.Anchor.Inbound(from, f)
	case frame.Downlink:
		p.Serving.Downlink(from.Shard(), f)
	case frame.Visit:
		p.Serving.Visit(from, f)
	case frame.Found:
		p.Serving.Found(from.Shard(), f)
	case frame.Claim:
		if from.Shard() == p.links.Self.Shard() {
			p.Serving.Claim(f)
		}
		if p.links.Topology.AnchorOf(f.Address) == p.links.Self.Shard() {
			p.Anchor.Claim(from.Shard(), f)
		}
	default:
		p.counts.Add(stats.Malformed)
	}
}

// Flush runs the timers, sends the radio's bundles, and returns when to call it again.
func (p *Path) Flush() mono.Time { return min(p.Serving.Flush(), p.links.Flush()) }

// Counters adds the packet path's counts to others of the same names.
func (p *Path) Counters(byName map[string]uint64) {
	p.counts.AddTo(byName)
	p.Serving.Counters(byName)
}
