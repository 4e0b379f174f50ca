// Package forward is the packet path of one replica. It hands each datagram and frame to the part that it is for.
//
//	uplink:    phone -> servingpath -> mesh -> anchorpath -> gateway
//	downlink:  gateway -> anchorpath -> mesh -> servingpath -> phone
//
// The parts hold their own copies of what they need from the replicated state, so they share no lock with the log and go
// on through an election. A Path holds one slice of the addresses, and a Forwarder runs some Paths.
// Both are pure state machines for one goroutine at a time, and allocate nothing for a frame of a settled session.
package forward

import (
	"time"

	"baton/internal/base/wire"
	"baton/internal/dataplane/anchorpath"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/servingpath"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// Config places a Path.
type Config struct {
	Self     session.NodeID
	Slice    session.Slice
	Topology *federation.Topology
	// Incarnation is random, not zero, and new each time that the process starts.
	Incarnation uint64
	Control     servingpath.Control
}

// Path is one slice of a replica's packet path.
type Path struct {
	Serving *servingpath.Path
	Anchor  *anchorpath.Path

	links     leg.Links
	counts    stats.Counts
	slice     session.Slice
	forwarder *Forwarder
}

// New returns a Path that holds nothing and may not forward yet. A Forwarder must Take it before it is used.
func New(cfg Config) *Path {
	p := &Path{slice: cfg.Slice, links: leg.Links{Self: cfg.Self, Slice: cfg.Slice, Topology: cfg.Topology}}
	p.links.Local = func(from session.NodeID, f frame.Frame) { p.forwarder.local(from, &f) }
	p.links.Counts = &p.counts
	p.links.Keep(cfg.Self.Shard(), 1)
	p.Serving = servingpath.New(&p.links, &p.counts, cfg.Incarnation, cfg.Control)
	p.Serving.TellAny = func(a session.Address, id session.ID, m wire.Coder) { p.forwarder.tell(a, id, m) }
	p.Anchor = anchorpath.New(&p.links, &p.counts)
	return p
}

// SetTopology takes a federation that has grown.
func (p *Path) SetTopology(t *federation.Topology) { p.links.Topology = t }

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.Serving.Forwarding() }

// record takes a phone's record. A packet that is too late is dropped unread.
func (p *Path) record(from session.Endpoint, r *radio.Reader, waited time.Duration) {
	if r.Sheddable() && triage.Hopeless(waited) {
		p.drop(stats.Late)
		return
	}
	p.Serving.Record(from, r, waited)
}

func (p *Path) drop(cause stats.Counter) {
	if p.counts.Add(cause); cause == stats.Late {
		p.forwarder.late++
	}
}

// admits reports whether to act on a frame. If so, it starts fetching the state that it needs.
func (p *Path) admits(f *frame.Frame, waited time.Duration) bool {
	switch cause, shed := p.links.Triage(f, waited); {
	case f.Kind == frame.Claim: // a ticket may always raise the fence
		p.Anchor.Prefetch(f.Address)
	case !p.Forwarding():
		p.counts.Add(stats.NoLease)
		return false
	case shed:
		p.drop(cause)
		return false
	case f.Kind == frame.Uplink:
		p.Anchor.Prefetch(f.Packet.Source)
	case f.Kind == frame.Inbound:
		p.Anchor.Prefetch(f.Packet.Destination)
	default:
		p.Serving.ExpectDownlink(&f.Packet)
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

// Counters adds the packet path's counts to others of the same names.
func (p *Path) Counters(byName map[string]uint64) {
	p.counts.AddTo(byName)
}
