// Package edge lets standard 5G base stations and phones use a core. To its gNBs an edge is an AMF, an SMF and a UPF.
// Towards the core its proxy stands in for each UE as a phone.
//
//	UE ──NAS── gNB ──N2, N3── Edge ── proxy ──radio── serving core
//	                                    └─────mesh─── another edge
//
// An Edge is a pure state machine, with no clock, socket, goroutine or map order of its own. One loop drives it and its
// proxy. It holds no SIM key. Names are 3GPP's, and each procedure cites its clause.
package edge

import (
	"encoding/hex"
	"fmt"
	"io"
	"net/netip"
	"reflect"
	"slices"
	"time"

	"github.com/free5gc/nas/ie"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/udp"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
)

// Output is where an Edge's messages to its gNBs go. No method may call the Edge.
type Output interface {
	// N2 sends a message on a stream of an association. The Edge does not touch it again.
	N2(a Association, stream uint16, m n2.Message)
	// N3 sends a GTP-U datagram, which is valid only during the call.
	N3(to netip.AddrPort, datagram []byte)
	// Abort ends an association, which the Edge has already forgotten.
	Abort(a Association)
}

// Edge serves the gNBs that the federation's file lists for one node, and their UEs.
type Edge struct {
	// OnSeal, if it is set, is shown K_AMF and the NAS COUNT of each message that the edge protects, for a checker.
	OnSeal func(key [32]byte, count uint32)

	self  session.NodeID
	rand  io.Reader
	out   Output
	proxy *proxy.Proxy
	now   mono.Time

	whole   *Lanes       // nil if it stands alone
	number  records.Lane // zero unless it is a lane
	errands errands

	topology *federation.Topology
	network  network

	// Each of these procedures has its own methods and state, and the Edge for what they all share.
	registrar     registrar
	authenticator authenticator
	deregistrar   deregistrar
	smf           sessionManager
	smsf          smsFunction
	pathSwitcher  pathSwitcher

	gnbs         []*gnb // in file order
	associations map[Association]*association
	connections  map[n2.AMFID]*connection
	serials      *serials // the whole edge's
	idSweep      idSweep
	flushed      bool
	tunnels      table.Table[n2.TEID, *connection] // those for uplink, and those for forwarded packets
	wanted       table.Batch[n2.TEID, *connection]
	receivers    []*ue // by the slot of its phone, each UE whose downlink has been released
	byDownlink   map[n2.Tunnel]*connection
	unlisted     map[uint32]uint64 // see settledAtUnlisted
	missedN3     bool              // see MissedN3
	headsRead    int               // of inherited connections, which a test holds to a quota
	byPhone      map[proxy.UE]*ue
	byTMSI       map[n2.TMSI][]*ue
	bySubscriber map[session.IMSI]*ue // see successors.go
	residents    []*ue                // those that are registered
	unclaimed    unclaimed
	dormants     map[proxy.Copy]*dormant
	dormantNames map[n2.TMSI][]*dormant
	fetches      map[n2.TMSI][]*fetch
	missedAt     map[session.NodeID]mono.Time // when a fetch first missed an edge, since that was last heard
	keepers      keepers
	answerers    answerers
	names        nameList
	search       search
	openings     openings
	entrance     entrance
	census       census
	budget       budget
	shedding     shedding
	door         door
	plan         plan
	stagger      stagger
	callers      map[session.Address]*ue // those that are in a call
	leavers      leavers
	timers       timers
	promptTimers timers
	hurriesUntil mono.Time     // see LeastTurn
	n3Waited     time.Duration // the latest datagram that was read there
	datagram     []byte        // the one that is being sent on N3

	outbox    []outgoing
	keeper    keeper
	inherited inheritance

	fetching int
	counters Counters
	refusal  *Refusal
}

// network is what the federation's file says of the standard access, in the forms that NGAP and NAS want.
type network struct {
	access   federation.Access
	name     string
	n3       netip.Addr
	guami    n2.GUAMI
	tai      n2.TAI
	slice    n2.Slice
	plmn     ie.PlmnId
	nasSlice ie.SNSSAI
}

// New returns the edge that has the credentials. Its proxy sends radio and mesh datagrams with core.
func New(cfg mesh.Config, core udp.Sender, out Output) (*Edge, error) {
	if cfg.Topology.EdgeOf(cfg.Credentials.Node) == nil {
		return nil, fmt.Errorf("node %v is no edge, or is retired", cfg.Credentials.Node)
	}
	e := blank(cfg, out)
	p, err := proxy.New(cfg, core, e.downlink)
	if err != nil {
		return nil, err
	}
	e.setProxy(p, cfg.Topology)
	return e, nil
}

func blank(cfg mesh.Config, out Output) *Edge {
	e := &Edge{
		self: cfg.Credentials.Node, rand: cfg.Rand, out: out, serials: new(serials),
		associations: map[Association]*association{},
		connections:  map[n2.AMFID]*connection{},
		byDownlink:   map[n2.Tunnel]*connection{},
		fetches:      map[n2.TMSI][]*fetch{},
		missedAt:     map[session.NodeID]mono.Time{},
		dormants:     map[proxy.Copy]*dormant{},
		dormantNames: map[n2.TMSI][]*dormant{},
		byPhone:      map[proxy.UE]*ue{},
		callers:      map[session.Address]*ue{},
		byTMSI:       map[n2.TMSI][]*ue{},
		bySubscriber: map[session.IMSI]*ue{},
		search:       search{byName: map[n2.TMSI]*untold{}},
		openings:     openings{byName: map[n2.TMSI]*opening{}, sought: map[n2.TMSI]session.NodeID{}},
		plan:         plan{lines: map[session.NodeID]*line{}, cameAt: map[session.NodeID]mono.Time{}},
	}
	e.registrar = registrar{Edge: e, visits: map[string]int{}}
	e.authenticator, e.deregistrar, e.pathSwitcher = authenticator{e}, deregistrar{e}, pathSwitcher{e}
	e.smf, e.smsf = sessionManager{e}, smsFunction{Edge: e}
	return e
}

func (e *Edge) setProxy(p *proxy.Proxy, t *federation.Topology) {
	e.proxy, e.answerers = p, answerers{p.Records()}
	p.SetOutline(e.appendOutline)
	p.OnRedeliver(e.redeliver)
	e.configure(t)
}

// Proxy returns the edge's side towards the core, to which the host gives what comes on the node's own socket.
func (e *Edge) Proxy() *proxy.Proxy { return e.proxy }

// SetTopology takes a new revision of the federation's file.
func (e *Edge) SetTopology(now mono.Time, t *federation.Topology) {
	e.now = now
	e.proxy.SetTopology(t)
	before := e.network.access.IMS
	e.configure(t)
	if !reflect.DeepEqual(before, e.network.access.IMS) {
		for _, u := range slices.Clone(e.residents) {
			e.resume(u)
		}
	}
}

func (e *Edge) configure(t *federation.Topology) {
	e.topology, e.plan.moves, e.keepers = t, nil, keepers{} // windows and slots name edges
	settings := t.EdgeOf(e.self)
	if settings == nil {
		e.listGNBs(nil) // retired
		return
	}
	access, plmn := t.AccessOrDefault(), n2.NewPLMN(t.MCC, t.MNC)
	sd, _ := hex.DecodeString(access.SD) // the file's checks have passed it
	e.network = network{
		access: access, name: t.Core(e.self.Core()).Name, n3: settings.N3.Addr(),
		guami: n2.GUAMI{PLMN: plmn, Region: 1, Set: 1}, // the same at every edge
		tai:   n2.TAI{PLMN: plmn, TAC: access.TAC}, slice: n2.Slice{SST: access.SST, SD: sd},
		plmn: ie.PlmnId{MCC: t.MCC, MNC: t.MNC}, nasSlice: ie.SNSSAI{SST: access.SST, SD: access.SD},
	}
	e.listGNBs(settings.GNBs)
}

// Flush does what is due, and returns when it must next be called. It must follow each batch of input, and precede the commit.
func (e *Edge) Flush(now mono.Time) mono.Time {
	e.now, e.flushed, e.openings.broadcasts.sent = now, true, 0
	e.hearCore()
	e.promptTimers.run(now)
	if !e.proxy.Yields() {
		e.timers.run(now)
		e.restoreSome()
	}
	admitAt := e.tendEntrance()
	e.smsf.tendDeliveries()
	e.tellGateways()
	e.tendSerials()
	if now >= e.plan.askAt {
		e.plan.askAt = e.proxy.AskForPlan(now)
		e.reviewStandbys()
	}
	for {
		e.keepAndSend()
		next := e.proxy.Flush(now)
		if !e.hearCore() && !e.hasChanges() {
			return min(next, e.inherited.dueAt(now), e.timers.next(), e.promptTimers.next(), e.plan.askAt, admitAt, e.smsf.deliveries.dueAt(now))
		}
	}
}

// N2 takes what n2.Decode made of a message from a gNB.
func (e *Edge) N2(now mono.Time, from Association, m n2.Message) {
	e.now = now
	e.hearCore() // or its answer to one handover could be taken for the next that m starts
	a := e.associations[from]
	if a == nil {
		return
	}
	switch m := m.(type) {
	case *n2.Ignored:
	case *n2.Malformed:
		e.counters[BadMessages]++
		if m.Reply != nil {
			e.post(a, commonStream, m.Reply)
		}
	case *n2.NGSetupRequest:
		e.setUp(a, m)
	default:
		if a.gnb != nil {
			e.fromGNB(a.gnb, m)
		} else if _, isError := m.(*n2.ErrorIndication); !isError {
			e.counters[BadMessages]++
			e.post(a, commonStream, &n2.ErrorIndication{Cause: n2.NotCompatibleWithState})
		}
	}
}

func (e *Edge) fromGNB(g *gnb, m n2.Message) {
	switch m := m.(type) {
	case *n2.RANConfigurationUpdate:
		e.updateConfiguration(g, m)
	case *n2.NGReset:
		e.reset(g, m)
	case *n2.ErrorIndication:
		e.errorIndicated(g, m)
	case *n2.InitialUEMessage:
		e.initialMessage(g, m)
	case *n2.PathSwitchRequest:
		e.pathSwitcher.switchPath(g, m)
	case *n2.HandoverFailure:
		if c := e.named(g, n2.PartialIDs{AMF: &m.AMF}); c != nil && !c.hasRANID {
			e.targetRefused(c, m.Cause)
		}
	case interface{ Connection() n2.IDs }:
		if c := e.find(g, m.Connection(), m); c != nil {
			e.onConnection(c, m.Connection(), m)
		}
	}
}

func (e *Edge) onConnection(c *connection, ids n2.IDs, m n2.Message) {
	e.prefetchUE(c.ue)
	e.touch(c.ue)
	e.touchConn(c)
	switch m := m.(type) {
	case *n2.UEContextReleaseComplete:
		e.closed(c)
		e.pathSwitcher.awaitSource(c)
		return
	case *n2.UEContextReleaseRequest:
		e.name(c, ids.RAN)
		e.releaseRequested(c, m.Cause)
		return
	case *n2.HandoverCancel:
		e.cancelled(c)
		return
	case *n2.UplinkRANStatusTransfer:
		e.transferStatus(c, m.Container)
		return
	}
	switch u := c.ue; {
	case u == nil: // it crossed the release, or it is from a stranger
		if m, ok := m.(*n2.UplinkNASTransport); ok {
			e.strangerSpoke(c, m.NAS)
			e.smsf.hearAfterRelease(c, m.NAS)
		}
	case u.conn == c:
		e.onServing(u, ids, m)
	default:
		e.onTarget(u, ids, m)
	}
}

// onServing takes a message about the connection on which a UE is.
func (e *Edge) onServing(u *ue, ids n2.IDs, m n2.Message) {
	switch m := m.(type) {
	case *n2.UplinkNASTransport:
		e.pathSwitcher.ueHeard(u.conn)
		e.relocate(u, m.Location)
		e.uplinkMessage(u, m.NAS)
	case *n2.LocationReport:
		e.relocate(u, m.Location)
	case *n2.InitialContextSetupResponse:
		e.activated(u, m.Ready, u.conn.inContext)
	case *n2.InitialContextSetupFailure:
		e.discardWaiting(u, session.AllNetworks) // or it would be paged for them again at once
		e.release(u.conn, n2.ReleasedByCore)
	case *n2.PDUSessionResourceSetupResponse:
		e.setupAnswered(u, m)
	case *n2.PDUSessionResourceModifyResponse:
		e.resourcesModified(u, m)
	case *n2.PDUSessionResourceNotify:
		e.resourcesLost(u, m)
	case *n2.UERadioCapabilityInfoIndication:
		u.radioCapability = m.Capability
	case *n2.HandoverRequired:
		e.depart(u, m)
	default:
		e.unexpected(u.conn, ids)
	}
}

// onTarget takes a message about the connection to which a UE is being handed over.
func (e *Edge) onTarget(u *ue, ids n2.IDs, m n2.Message) {
	c := u.arrival.conn
	switch m := m.(type) {
	case *n2.HandoverRequestAcknowledge:
		if !c.hasRANID {
			e.targetReady(u, m)
			return
		}
	case *n2.LocationReport: // HandoverNotify will have the cell
		return
	case *n2.HandoverRequired: // only its own failure ends that procedure at a gNB (TS 38.413 10.4)
		e.counters[HandoversFailed]++
		e.send(c, &n2.HandoverPreparationFailure{IDs: ids, Cause: n2.NotCompatibleWithState})
		return
	case *n2.HandoverNotify:
		if c.hasRANID {
			e.arrived(u, m.Location)
			return
		}
	}
	e.unexpected(c, ids)
}
