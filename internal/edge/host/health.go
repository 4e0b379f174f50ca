package host

import (
	"errors"
	"fmt"
	"maps"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/pair"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/network/gossip"
	"baton/internal/protocol/peer"
)

const (
	reportEvery = time.Second
	// An edge that is not ready looks more often, so that whoever waits for it learns soon.
	unreadyReportEvery = 100 * time.Millisecond
	// strangerShownFor outlasts the pause of a gNB that keeps trying.
	strangerShownFor = time.Minute
)

// figures are the host's own counts.
type figures struct {
	strangers  uint64
	late, shed uint64 // packets
}

// Health is what the loop and the gate last said of themselves. Any goroutine may read it.
type Health struct {
	last           atomic.Pointer[reading]  // nil while it does not serve
	standing       atomic.Pointer[standing] // nil unless it is in a pair
	core           atomic.Value             // a string
	movesCalls     atomic.Bool
	catchesUpUntil atomic.Int64 // a mono.Time
	mirrored       atomic.Int64 // bytes of records, while it does not serve
}

// CallsWait reports whether a call was being handed over in the loop's last turn, or the edge is being taken over. A collection would lengthen the gap.
func (h *Health) CallsWait() bool {
	return h.movesCalls.Load() && h.last.Load() != nil || mono.Now() < mono.Time(h.catchesUpUntil.Load())
}

// TakeoverBytes returns about how much a mirror would allocate until it had caught up.
func (h *Health) TakeoverBytes() int { return heapPerRecord * int(h.mirrored.Load()) }

// heapPerRecord is for an edge with a tenth of its UEs in calls.
const heapPerRecord = 3

// standing is how a member of a pair is.
type standing struct {
	member    int
	role      pair.Role
	partner   pair.Partner
	trouble   string
	couldPair bool
	counters  map[string]uint64
}

// differs reports whether an operator would see a difference.
func (s *standing) differs(other *standing) bool {
	return s != other && (other == nil || s.role != other.role || s.partner != other.partner || s.trouble != other.trouble)
}

func (s *standing) hasLameMirror() bool { return s.role == pair.Active && s.trouble != "" }

// yieldsAt reports whether a member that ends for that cause hands the edge over. A mirror that cannot serve takes it only if no process follows soon.
func (s *standing) yieldsAt(cause error) bool {
	return !s.hasLameMirror() || errors.Is(cause, ErrForGood)
}

func (s *standing) describe(r *peer.EdgeReport) {
	if s == nil {
		return
	}
	r.Members, r.Unmirrored = make([]peer.MemberReport, federation.MaxMembers), s.trouble
	r.Members[s.member] = peer.MemberReport{Role: s.role.String(), Release: level.This()}
	if s.hasLameMirror() {
		r.Members[s.member].Role = peer.RoleAlone
	}
	r.Members[1-s.member] = peer.MemberReport{Role: peer.RoleSilent}
	if s.partner.Heard {
		r.Members[1-s.member] = peer.MemberReport{Role: s.partner.Role.String(), Release: s.partner.Release}
	}
}

type reading struct {
	report   peer.EdgeReport
	unready  error
	counters map[string]uint64
}

func (h *Health) read() *reading {
	if last := h.last.Load(); last != nil {
		return last
	}
	return &reading{unready: errors.New("it is starting")}
}

// Ready returns why the edge cannot serve a UE, or nil. It need have no gNB. A mirror is ready once it could take over.
func (h *Health) Ready() error {
	switch s := h.standing.Load(); {
	case s == nil || s.role.Serves():
		return h.read().unready
	case s.trouble != "":
		return fmt.Errorf("it is %v: %s", s.role, s.trouble)
	case s.role == pair.Mirror:
		return nil
	default:
		return fmt.Errorf("it is %v", s.role)
	}
}

// Role returns what the process is to its edge. An edge of one node is alone, once it serves.
func (h *Health) Role() string {
	if s := h.standing.Load(); s != nil {
		return s.role.String()
	}
	if h.last.Load() == nil {
		return pair.Empty.String()
	}
	return pair.Alone.String()
}

// Core returns the name of the core that the process began in front of, which it keeps, or nothing while it starts.
func (h *Health) Core() string {
	name, _ := h.core.Load().(string)
	return name
}

// Report returns the edge's gNBs and UEs.
func (h *Health) Report() peer.EdgeReport {
	r := h.read().report
	h.standing.Load().describe(&r)
	return r
}

// Counters gives its counts, by names that are fit for metrics.
func (h *Health) Counters(into map[string]uint64) {
	maps.Copy(into, h.read().counters)
	if s := h.standing.Load(); s != nil {
		maps.Copy(into, s.counters)
	}
}

// report tells the core and the Health how the edge is, and the log what has changed.
func (l *loop) report(now mono.Time) {
	status, before := l.edge.Status(), l.Health.read()
	r := &reading{unready: l.unready(now), counters: l.counters(status.Counters), report: peer.EdgeReport{
		Revision: l.topology.Revision, Release: level.This(), Refusal: l.refusal(now, &status),
		Registered: status.Registered, Connected: status.Connected, Sessions: status.Sessions,
		Load: l.fullness.load(now, l.figures.shed+status.Counters[edge.CallsRefused]),
	}}
	r.report.Forgotten, r.report.Faulty = status.Forgotten, l.fault() != ""
	for _, g := range status.GNBs {
		if g.Lost {
			r.report.LostGNBs = append(r.report.LostGNBs, g.ID)
		}
		r.report.GNBs = append(r.report.GNBs, peer.GNBReport{ID: g.ID, Up: g.Up, UEs: g.UEs, Calls: g.Calls})
	}
	if r.report.Refusal != "" && r.report.Refusal != before.report.Refusal {
		l.Log.Warn(r.report.Refusal)
	}
	l.shown = l.Health.standing.Load()
	l.shown.describe(&r.report)
	l.Health.last.Store(r)
	l.noteStorm(now, &status.Counters)
	l.addresses.SetTags(l.front.Tags())
	l.edge.Proxy().Report(now, r.report.Message(l.topology.LevelInForce()))
	l.reportAt = now.Add(reportEvery)
	if r.unready != nil {
		l.reportAt = now.Add(unreadyReportEvery)
	}
}

func (l *loop) unready(now mono.Time) error {
	switch {
	case l.stopping:
		return errors.New("it is stopping")
	case l.topology.EdgeOf(l.self) == nil || l.topology.Revoked(l.self):
		return errors.New("it is retired or revoked")
	case !l.edge.Proxy().HearsCore(now):
		return fmt.Errorf("%s does not answer it", l.topology.EdgeOf(l.self).Core)
	case !l.peer.CaughtUp():
		return gossip.ErrNotCaughtUp
	}
	return nil
}

// fault returns what is wrong with the edge's own machine, if anything.
func (l *loop) fault() string {
	if lame := l.addresses.Lame(); lame != "" {
		return "its gNBs or its core cannot reach it: " + lame
	}
	if l.records.Spilled() {
		return "/dev/shm is full, so its UEs would lose their sessions if it were restarted; make room there, and restart it"
	}
	return ""
}

// refusal returns what the operator has to mend between the edge and a gNB, if anything.
func (l *loop) refusal(now mono.Time, status *edge.Status) string {
	if fault := l.fault(); fault != "" {
		return fault
	}
	if ofSetup := status.Refusal; ofSetup != nil {
		return fmt.Sprintf("it refused gNB %d at %v: %s", ofSetup.GNB, ofSetup.Address, ofSetup.Why)
	}
	if s := l.stranger; s != nil && now.Sub(s.at) < strangerShownFor && !l.lists(l.topology, s.address) {
		return fmt.Sprintf("it refused SCTP from %v, which is not among its gnbs", s.address)
	}
	for _, g := range status.GNBs {
		if g.Up && g.Mute {
			return fmt.Sprintf("gNB %d answers nothing on N3, or under one Echo Request a second, so downlink is billed even if N3 loses it; check that GTP-U reaches it, and that it answers Echo", g.ID)
		}
	}
	return ""
}

func (l *loop) counters(ofEdge edge.Counters) map[string]uint64 {
	counters := map[string]uint64{
		"edge_addresses_refused": l.figures.strangers,
		"edge_packets_late":      l.figures.late,
		"edge_packets_shed":      l.figures.shed,
		"edge_steps_shared":      l.crew.shifts,
		"edge_ngap_faults":       l.front.Uncoded,
		"edge_gnbs_not_reading":  l.front.NotReading,
	}
	for c, count := range ofEdge {
		counters["edge_"+edge.Counter(c).String()] = count
	}
	l.edge.Counters(counters)
	l.core.Counters(counters)
	n3 := map[string]uint64{}
	l.n3.Counters(n3)
	for name, count := range n3 {
		counters["edge_n3_"+name] = count
	}
	return counters
}
