// Package forward is the packet path of one replica. It hands each datagram and frame to the part that it is for.
//
//	uplink:    phone -> servingpath -> mesh -> anchorpath -> gateway
//	downlink:  gateway -> anchorpath -> mesh -> servingpath -> phone
//
// The parts hold their own copies of what they need from the replicated state, so they share no lock with the log and go
// on through an election. A Path is a pure state machine for one goroutine, and allocates nothing for a frame of a call.
package forward

import (
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/dataplane/anchorpath"
	"baton/internal/dataplane/beacon"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/servingpath"
	"baton/internal/dataplane/stats"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// Control is the control loop as a Path sees it.
type Control interface {
	servingpath.Control
	// Shown asks for the route of a ticket to be logged at this anchor.
	Shown(r session.Ref, owner session.ShardID)
}

// Config places a Path.
type Config struct {
	Self     session.NodeID
	Topology *federation.Topology
	// Incarnation is random, not zero, and new each time that the process starts.
	Incarnation uint64
	Radio       udp.Sender
	Mesh        leg.Mesh
	Control     Control
	// HomeKey checks tickets. It is zero except on ground nodes.
	HomeKey [32]byte
	// CookieKey and Describe are for the beacons: see beacon.Config.
	CookieKey [32]byte
	Describe  func(*radio.Beacon)
}

// Path is a replica's packet path.
type Path struct {
	Serving *servingpath.Path
	Anchor  *anchorpath.Path

	links   leg.Links
	counts  stats.Counts
	writer  *radio.Writer
	beacons *beacon.Sender
	batches
}

// New returns a Path that holds nothing and may not forward yet.
func New(cfg Config) *Path {
	p := &Path{links: leg.Links{Self: cfg.Self, Topology: cfg.Topology, Mesh: cfg.Mesh}, writer: radio.NewWriter(cfg.Radio, cfg.Incarnation)}
	p.links.Local = func(from session.NodeID, f frame.Frame) {
		p.Serving.Frame(from, &f)
		p.Anchor.Frame(from, &f)
	}
	p.links.Counts = &p.counts
	p.links.Keep(cfg.Self.Shard(), 1)
	p.keepMovingAnchors(1)
	p.Serving = servingpath.New(&p.links, &p.counts, p.writer, cfg.Control)
	p.Anchor = anchorpath.New(&p.links, &p.counts, cfg.HomeKey, cfg.Control.Save)
	p.Anchor.OnUnreachable(func(id session.ID) { cfg.Control.Relay(&peer.Relay{Node: cfg.Self, Message: &radio.Page{Session: id}}) })
	p.Anchor.OnUnlogged(cfg.Control.Shown)
	p.beacons = beacon.NewSender(beacon.Config{Self: cfg.Self, Key: cfg.CookieKey, Writer: p.writer, Forwarding: p.Forwarding, Describe: cfg.Describe, Topology: p.Topology})
	return p
}

// Advance sets the time, and the node's level, for the calls that follow.
func (p *Path) Advance(now mono.Time, level triage.Level) {
	p.links.Now, p.links.Level, p.writer.Level = now, level, uint8(level)
}

// Turn returns the count of packets since it was last called.
func (p *Path) Turn() (t triage.Turn) {
	t, p.links.Turn = p.links.Turn, triage.Turn{}
	return t
}

// Transit returns the node's budget as an anchor.
func (p *Path) Transit() *triage.Transit { return &p.links.Transit }

// SetTopology takes a federation that has grown.
func (p *Path) SetTopology(t *federation.Topology) {
	grown := t.LayoutVersion() > p.links.Topology.LayoutVersion()
	p.keepMovingAnchors(-1)
	p.links.Topology = t
	p.keepMovingAnchors(1)
	if grown {
		p.Anchor.FollowLayout()
		p.Serving.FollowLayout()
	}
}

// keepMovingAnchors counts this node as a user of both anchors of each range that moves, so that the switch needs no handshake.
func (p *Path) keepMovingAnchors(users int) {
	for _, m := range p.links.Topology.PendingAnchorMoves() {
		p.links.Keep(m.From, users)
		p.links.Keep(m.To, users)
	}
}

// SetPublicFile takes what phones may fetch: see radio.AskFile.
func (p *Path) SetPublicFile(revision uint64, file []byte) { p.beacons.SetFile(revision, file) }

// RationBeacons is beacon.Sender.Ration.
func (p *Path) RationBeacons(optional int, drowning bool) { p.beacons.Ration(optional, drowning) }

// Topology returns the federation.
func (p *Path) Topology() *federation.Topology { return p.links.Topology }

// Uses reports whether a session or a grant of this replica's has to do with a shard.
func (p *Path) Uses(shard session.ShardID) bool { return p.links.Keeps(shard) }

// Forwarding reports whether the forwarding lease holds.
func (p *Path) Forwarding() bool { return p.Serving.Forwarding() }

// Flush runs the timers, sends the radio's bundles, and returns when to call it again.
func (p *Path) Flush() mono.Time {
	next := min(p.Serving.Flush(), p.Anchor.Flush(), p.links.Flush(), p.beacons.Flush(p.links.Now))
	p.writer.Flush()
	return next
}

// Resend is leg.Links.Resend.
func (p *Path) Resend() bool { return p.links.Resend() }

// DatagramsSent returns how many have gone to phones.
func (p *Path) DatagramsSent() uint64 { return p.writer.Datagrams }

// Counters adds the packet path's counts to others of the same names.
func (p *Path) Counters(byName map[string]uint64) {
	p.counts.AddTo(byName)
	byName["radio_records_sent"] += p.writer.Records
	byName["radio_datagrams_sent"] += p.writer.Datagrams
}
