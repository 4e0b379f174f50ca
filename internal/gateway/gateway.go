// Package gateway is the data network's end of the anchors' links, 5G's N6. It is the origin of every packet from the data
// network, and the last receiver of every packet to it: it drops copies, fences old epochs, and counts the uplink for the bill.
// Every node of a route carries a share of the phones. Each takes only the packets that are stamped for it, so they need not agree on anything.
// It needs no disk (see slate.go and mirror.go), and may be restarted at any time. A Gateway is a pure state machine for one goroutine.
package gateway

import (
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/dataplane/flow"
	"baton/internal/dataplane/leg"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/signed"
)

// Deliver is given each packet from a phone once, with the epoch under which it was carried. The packet is valid only during the call.
type Deliver func(now mono.Time, carried session.Epoch, ip []byte)

// Gateway exchanges IPv4 packets with the anchors.
type Gateway struct {
	mesh     *mesh.Mesh
	links    leg.Links
	gossip   *gossip.MeshPeer // nil until Gossip
	deliver  Deliver
	phones   phones
	counts   *counts
	calls    calls
	talkers  talkers
	debts    queue     // that have come to be owed an Ack
	asked    queue     // whose packets wait for their anchors to say who they are
	heldRate flow.Rate // of those packets
	stop     stop
	stranded bool
	unheard  unheard
	mirror   mirror
	media    media
	resender resender
	figures  struct{ stale, held, resent uint64 }

	groundHeardAt mono.Time // when some ground node was last usable

	recorder *flight.Recorder
	drops    flight.Sampler

	writesLater bool
	unwritten   []outcome  // oldest first
	writeCount  WriteCount // of the packet that Deliver has
	// The homes have logged all that was counted before loggedUpTo.
	loggedUpTo mono.Time

	governor triage.Governor
	gauge    triage.Gauge
	waited   time.Duration // of the datagram in hand

	senders, receivers table.Expected[session.Address, phone]

	resumedAt mono.Time      // after its last stall, which may have held up what it had sent
	anchor    session.NodeID // that the arrivals came from
	arrivals  []frame.Frame
	packed    [session.MTU + frame.MaxHeader]byte
	unpacked  [session.MTU]byte
}

// New returns a Gateway.
func New(cfg mesh.Config, out udp.Sender, deliver Deliver) (*Gateway, error) {
	g := newGateway(deliver)
	g.recorder = cfg.Flight
	var err error
	g.mesh, err = mesh.New(cfg, out, handler{g})
	if err != nil {
		return nil, err
	}
	random := rand.New(session.NewRandom(cfg.Rand))
	g.counts = newCounts(random.Uint64(), g.mesh)
	g.counts.issuers = cfg.Topology.Issuers()
	g.phones = newPhones(cfg.Credentials.Node, random)
	g.links = leg.Links{Self: cfg.Credentials.Node, Topology: cfg.Topology, Mesh: g.mesh}
	g.keepPeers()
	g.findSiblings()
	g.mesh.SetReady(true)
	return g, nil
}

func newGateway(deliver Deliver) *Gateway {
	return &Gateway{
		deliver:  deliver,
		unheard:  unheard{anchors: map[session.ShardID]*hearing{}, packets: leg.Ring{KeepFor: StaleAfter}},
		mirror:   newMirror(),
		resender: resender{repeated: map[session.NodeID]mono.Time{}, voice: leg.Ring{KeepFor: resendFor}},
	}
}

// SetTopology takes a federation whose nodes have changed.
func (g *Gateway) SetTopology(t *federation.Topology) {
	g.links.Topology = t
	g.counts.issuers = t.Issuers()
	g.counts.forget(func(shard session.ShardID) bool {
		return t.Gone(shard) || !t.IsHome(shard) && t.IsHome(t.Issuers().OfPrefix(shard))
	})
	g.mesh.SetTopology(t)
	g.keepPeers()
	g.findSiblings()
}

// Gossip has the gateway pull the federation's signed documents from now on. See gossip.Config for fetched.
func (g *Gateway) Gossip(s gossip.State, fetched func(signed.Document)) *gossip.Peer {
	g.gossip = gossip.OnMesh(g.mesh, g.links.Self, s, fetched)
	return g.gossip.Peer
}

// SetStranded says whether the node has lost its way to the data network. The anchors then turn to another, if there is one.
func (g *Gateway) SetStranded(stranded bool) {
	g.stranded = stranded
	g.tellReady()
}

// tellReady keeps the anchors from a node that would drop packets, as one with an old file does those of a new pool.
func (g *Gateway) tellReady() {
	g.mesh.SetReady(!g.isBehind() && !g.stranded && g.stop.unreadyAt == 0 && !g.stop.closed)
}

func (g *Gateway) isBehind() bool { return g.gossip != nil && !g.gossip.CaughtUp() }

// noteAbsence has a node that has been paused or cut off catch up again, since pools open without it.
func (g *Gateway) noteAbsence(now mono.Time) {
	since := now.Sub(g.groundHeardAt)
	if g.gossip == nil || since < gossip.PollEvery/10 {
		return
	}
	if since > gossip.AwayAfter {
		g.gossip.FallBehind()
	}
	if g.HearsGround(now) {
		g.groundHeardAt = now
	}
}

// HearsGround reports whether any ground node is usable.
func (g *Gateway) HearsGround(now mono.Time) bool {
	heard := func(shard session.ShardID) bool { return g.mesh.Usable(now, g.mesh.Pick(now, shard, 0)) }
	return slices.ContainsFunc(g.links.Topology.GroundShards, heard)
}

// Counters adds the gateway's counts to others of the same names.
func (g *Gateway) Counters(byName map[string]uint64) {
	byName["dropped_late"] += g.figures.stale
	byName["packets_held_unheard"] += g.figures.held
	byName["voice_frames_resent"] += g.figures.resent
	g.governor.Counters(byName)
	g.mesh.Counters(byName)
}

// keepPeers opens links to the anchors, and to the nodes that this one would hand its phones to.
func (g *Gateway) keepPeers() {
	for _, anchor := range g.links.Topology.GroundShards {
		g.links.Keep(anchor, 1)
	}
	for _, other := range g.links.Topology.GatewayPeers(g.links.Self) {
		g.links.Keep(other.Shard(), 1)
	}
}

// Receive takes a datagram of udp.ProtocolMesh.
func (g *Gateway) Receive(now mono.Time, d udp.Datagram) {
	if min(d.Waited, now.Sub(g.links.Now)) > unheardAfter/2 {
		g.resumedAt = now
	}
	g.links.Now, g.waited = now, d.Waited
	g.calls.stop.runs(now)
	g.mesh.Receive(now, d)
	g.noteSibling(now)
	g.takeArrivals(now)
}

// handler is the Gateway as a mesh.Handler.
type handler struct{ *Gateway }

func (g handler) Message(now mono.Time, from session.NodeID, msg []byte) {
	if g.gossip.Takes(now, from, msg) {
		return
	}
	switch m := peer.ReadGatewayMessage(msg).(type) {
	case *peer.Talkers:
		g.toldOfTalkers(now.Add(-g.waited), from, m)
	case *peer.VoiceMedia:
		g.toldOfMedia(now, from, m)
	case *peer.Mirror:
		g.takeMirror(now, from, m)
	case *peer.Mirrored:
		g.mirrored(now, from, m)
	default:
		g.counts.receive(now, from, m)
	}
}

// Flush sends the bundles and the counts that are due, and returns when to call it again.
func (g *Gateway) Flush(now mono.Time) (next mono.Time) {
	g.links.Now, g.loggedUpTo = now, min(now, g.counts.unloggedSince())
	g.calls.stop.runs(now)
	g.drops.Sample(g.recorder, now, g.Counters)
	g.noteAbsence(now)
	g.tellReady()
	g.noteOutages(now)
	g.resendVoice(now)
	siblings := min(g.watchSiblings(now), g.flushMirror(now))
	next = min(siblings, g.phones.sweep(now, g.acknowledgeAgain), g.freeHeld(now), g.payDebts(now), g.counts.flush(now, g.phones.current), g.tellTalkers(now), g.reportCalls(now), g.gossip.Flush(now), g.links.Flush(), g.mesh.Flush(now))
	g.calls.stop.dueAt = max(next, now)
	return next
}
