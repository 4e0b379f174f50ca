package edge

import (
	"fmt"
	"math/bits"
	"net/netip"
	"slices"

	"baton/internal/edge/n2"
)

// Status is what an edge has now, and what it has counted since it started.
type Status struct {
	GNBs       []GNBStatus
	Registered int // UEs
	Connected  int // of those, the ones that are not idle
	Sessions   int // PDU sessions
	Forgotten  int // UEs whose records it has lost, and that it still expects to answer a page
	Refusal    *Refusal
	Counters   Counters
}

// GNBStatus is one listed gNB.
type GNBStatus struct {
	ID      uint32
	Name    string // as the gNB gave it
	Address netip.Addr
	Up      bool // it has completed NG Setup, and its association lasts
	Lost    bool // it is not up, and has been
	UEs     int  // its connections
	Calls   int  // of those, the ones that have lately carried voice
	Mute    bool // it has been sent downlink, and answers nothing on N3, or too little
}

// Refusal is the last thing that the edge refused a gNB because their settings differ. It lasts until that address next sets up.
type Refusal struct {
	GNB     uint32
	Address netip.Addr
	Why     string
}

// lastHopefulWait follows a UE's fifth page. One that misses the next too is switched off, or served elsewhere.
const lastHopefulWait = firstSearchWait << 5

// Status returns the edge's status. Its counts of connections and sessions are those of the last Flush.
func (e *Edge) Status() Status {
	s := Status{Registered: len(e.residents) + e.proxy.Unrestored(), Connected: e.census.connected, Sessions: e.census.sessions, Refusal: e.refusal, Counters: e.counters}
	calls := map[*gnb]int{}
	for _, u := range e.callers {
		if u.conn != nil {
			calls[u.conn.gnb]++
		}
	}
	hasGNB := slices.ContainsFunc(e.gnbs, func(g *gnb) bool { return g.association != nil })
	for _, u := range e.search.all {
		if u.forgotten && !u.answered && (!hasGNB || u.wait <= lastHopefulWait) {
			s.Forgotten++
		}
	}
	for _, g := range e.gnbs {
		lost := g.association == nil && (g.areas != nil || e.names.hasAnswered(g))
		mute := !g.path.Answers && g.path.mute.wait > pathEvery
		s.GNBs = append(s.GNBs, GNBStatus{ID: g.ID, Name: g.name, Address: g.Address, Up: g.association != nil, Lost: lost, UEs: len(g.connections), Calls: calls[g], Mute: mute})
	}
	return s
}

// census counts registered UEs.
type census struct{ connected, sessions int }

// recount brings a UE's part of the census up to date.
func (e *Edge) recount(u *ue) {
	var part census
	if u.registered && u.conn != nil {
		part.connected = 1
	}
	if u.registered {
		part.sessions = bits.OnesCount8(uint8(u.sessions.existing()))
	}
	e.census.connected += part.connected - u.counted.connected
	e.census.sessions += part.sessions - u.counted.sessions
	u.counted = part
}

// explain says what to do about a failed NG Setup.
func (e *Edge) explain(cause n2.Cause) string {
	n := &e.network
	switch cause {
	case n2.UnknownPLMN:
		return fmt.Sprintf("it must serve MCC %s, MNC %s and TAC %d", n.plmn.MCC, n.plmn.MNC, n.tai.TAC)
	case n2.SliceNotSupported:
		if n.access.SD == "" {
			return fmt.Sprintf("it must serve the slice with SST %d and no SD", n.access.SST)
		}
		return fmt.Sprintf("it must serve the slice with SST %d and SD %s", n.access.SST, n.access.SD)
	}
	return "the edge's gnbs do not list this id with this address"
}

// Counter is something that an edge counts.
type Counter int

// The counters.
const (
	GNBsRefused     Counter = iota
	BadMessages             // of NGAP or NAS, that could not be read or did not fit their state
	ErrorsIndicated         // by gNBs
	NASRefused              // plain, replayed, forged or from a UE that is not known
	CodingFaults            // NAS messages of the edge's own that could not be coded; any is a bug
	ProceduresTimedOut

	Registrations
	RegistrationUpdates
	RegistrationsRejected
	EmergencyRegistrations
	StandInsLent
	EmergencySessions
	RegistrationsQueued
	OpeningsDropped // first messages for which the queue had no room
	Overloads       // times that the gNBs were sent Overload Start
	AuthenticationsFailed
	Resynchronisations
	Deregistrations
	SessionsEstablished
	SessionsRejected
	ServiceRequests
	SMSSubmitted
	SMSRefused
	SMSDelivered
	SMSQueued // pages and SMS that have had to wait for a turn
	Pages
	PagesQueued // that have had to wait for earlier ones' answers to be read
	PagesUnanswered

	HandoversIn
	HandoversOut
	HandoversWithin
	HandoversFailed
	HandoversCancelled
	PathSwitches
	IdleMovesIn
	IdleMovesOut
	IdleMovesFailed
	Rescues // of a UE whose edge did not answer
	Fetches // of a stranger's context from the other edges

	CallsRefused // or ended, for want of time. Each try counts.
	UplinkPackets
	UplinkBytes
	UplinkRefused // not IPv4, or not for its session to carry
	UplinkFragmented
	UplinkTooBig // and not to be fragmented
	DownlinkPackets
	DownlinkBytes
	DownlinkLost // billed with no tunnel to send it on; any is a bug
	ForwardedPackets
	BadDatagrams
	WrongPeers
	UnknownTunnels
	PathsLost // times that a gNB's downlink was held, since it was not heard on N3
	WriteOffs // times that downlink went unbilled, since a request beside it was not answered

	counterCount
)

// Counters has a count for each Counter.
type Counters [counterCount]uint64

var counterNames = [counterCount]string{
	GNBsRefused: "gnbs_refused", BadMessages: "bad_messages", ErrorsIndicated: "errors_indicated", NASRefused: "nas_refused",
	CodingFaults: "coding_faults", ProceduresTimedOut: "procedures_timed_out",
	EmergencyRegistrations: "emergency_registrations", StandInsLent: "unauthenticated_registrations", EmergencySessions: "emergency_sessions",
	Registrations: "registrations", RegistrationUpdates: "registration_updates", RegistrationsRejected: "registrations_rejected",
	RegistrationsQueued: "registrations_queued", Overloads: "overloads", OpeningsDropped: "openings_dropped",
	AuthenticationsFailed: "authentications_failed", Resynchronisations: "resynchronisations", Deregistrations: "deregistrations",
	SessionsEstablished: "sessions_established", SessionsRejected: "sessions_rejected",
	SMSSubmitted: "sms_submitted", SMSRefused: "sms_refused", SMSDelivered: "sms_delivered", SMSQueued: "sms_queued",
	ServiceRequests: "service_requests", Pages: "pages", PagesQueued: "pages_queued", PagesUnanswered: "pages_unanswered",
	HandoversIn: "handovers_in", HandoversOut: "handovers_out", HandoversWithin: "handovers_within",
	HandoversFailed: "handovers_failed", HandoversCancelled: "handovers_cancelled", PathSwitches: "path_switches",
	IdleMovesIn: "idle_moves_in", IdleMovesOut: "idle_moves_out", IdleMovesFailed: "idle_moves_failed", Rescues: "rescues", Fetches: "fetches",
	CallsRefused:  "calls_refused",
	UplinkRefused: "uplink_refused", UplinkFragmented: "uplink_fragmented", UplinkTooBig: "uplink_too_big",
	UplinkPackets: "uplink_packets", UplinkBytes: "uplink_bytes", DownlinkPackets: "downlink_packets", DownlinkBytes: "downlink_bytes",
	DownlinkLost: "downlink_lost", ForwardedPackets: "forwarded_packets",
	BadDatagrams: "bad_datagrams", WrongPeers: "wrong_peers", UnknownTunnels: "unknown_tunnels", PathsLost: "paths_lost", WriteOffs: "write_offs",
}

// String returns the counter's name in metrics.
func (c Counter) String() string { return counterNames[c] }
