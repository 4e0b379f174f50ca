package edge

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// SetRand replaces the source of TMSIs and TEIDs.
func (s *Lanes) SetRand(r io.Reader) { s.all(s.now, func(e *Edge) { e.rand = r }) }

// SetOnSeal sets each lane's OnSeal.
func (s *Lanes) SetOnSeal(f func(key [32]byte, count uint32)) {
	s.all(s.now, func(e *Edge) { e.OnSeal = f })
}

// first returns the first lane that has a UE, or else the first of all, and has it run in the next Flush.
func (s *Lanes) first() *Edge {
	return s.rouse(s.lanes[max(slices.IndexFunc(s.lanes[:], func(l *lane) bool { return l.population() > 0 }), 0)])
}

// FirstProxy returns that lane's.
func (s *Lanes) FirstProxy() *proxy.Proxy { return s.first().proxy }

// LanesInUse counts those that have UEs.
func (s *Lanes) LanesInUse() int {
	return sum(s, func(e *Edge) int { return min(len(e.residents), 1) })
}

// Unrestored is a Proxy's.
func (s *Lanes) Unrestored() int { return sum(s, func(e *Edge) int { return e.proxy.Unrestored() }) }

func sum(s *Lanes, of func(*Edge) int) int {
	total := of(s.front)
	for _, l := range s.lanes {
		total += of(l.Edge)
	}
	return total
}

func joined(s *Lanes, of func(*Edge) string) string {
	all := of(s.front)
	for _, l := range s.lanes {
		all += of(l.Edge)
	}
	return all
}

// MoveIdle starts to move the edge's one UE, as a plan would.
func (s *Lanes) MoveIdle(now mono.Time, to session.NodeID) {
	s.now = now
	if e := s.first(); len(e.residents) > 0 && !e.residents[0].inHandover() {
		e.moveIdle(e.residents[0], to)
	}
}

// AbandonDeparture gives up the handover of the edge's one UE, as its target's refusal would.
func (s *Lanes) AbandonDeparture(now mono.Time) {
	s.now = now
	e := s.first()
	e.neverArrived(e.residents[0])
}

// SetBudget limits the edge's calls, as a shortage would.
func (s *Lanes) SetBudget(now mono.Time, calls int) {
	s.all(now, func(e *Edge) { e.budget.calls, e.budget.refusedAt = calls, now })
	s.shareBudget()
}

// Holds lists what the edge keeps for UEs. It is empty if that is nothing.
func (s *Lanes) Holds() string {
	held := joined(s, (*Edge).holds)
	if ids := s.front.serials.inUse.Len(); held == "" && ids > 0 {
		return fmt.Sprint(ids, " NGAP IDs")
	}
	return held
}

func (e *Edge) holds() string {
	timers := len(e.timers) + len(e.promptTimers)
	for _, u := range e.search.all { // it is paged for an hour, whatever has become of it
		if u.timer.runs() {
			timers--
		}
	}
	if e.search.pacer.runs() {
		timers--
	}
	due := 0
	for _, d := range e.dormants {
		if d.isDue {
			due++
		}
	}
	counts := [...]int{len(e.connections), e.tunnels.Len(), len(e.byDownlink), len(e.byPhone) + len(e.bySubscriber), len(e.byTMSI), timers, due, len(e.fetches), e.registrar.registering, len(e.residents), e.census.connected, e.census.sessions, len(e.entrance.queue), e.records().Len(records.Dismissed) + e.records().Len(records.FormerTunnel)}
	if counts == [len(counts)]int{} {
		return ""
	}
	return fmt.Sprint("connections, tunnels, downlinks, phones, TMSIs, timers, copies of UEs that are due, fetches, registering, registered and connected UEs, sessions, applicants and dismissed UEs: ", counts)
}

// NamesListed counts the UEs' entries of AppendNames.
func (s *Lanes) NamesListed() int {
	return len(s.AppendNames(nil))/nameEntryBytes - 2 - len(s.front.names.answerers)
}

// Timers counts all that run.
func (s *Lanes) Timers() int {
	return sum(s, func(e *Edge) int { return len(e.timers) + len(e.promptTimers) })
}

// EchoRequests counts the rounds of the first gNB.
func (s *Lanes) EchoRequests() uint64 { return s.front.gnbs[0].path.Asked }

// SkipRounds goes on as if the first gNB had answered so many more requests.
func (s *Lanes) SkipRounds(n uint64) {
	defer s.sharePaths()
	p := &s.front.gnbs[0].path
	p.Asked, p.Settled, p.answeredIn, p.latest = p.Asked+n, p.Settled+n, p.answeredIn+n, p.latest+n
}

// SkipSerials goes on as if the edge had had so many more connections.
func (s *Lanes) SkipSerials(n uint64) { s.all(s.now, func(*Edge) {}); s.front.serials.last += n }

// Serial returns the latest that the edge has given out.
func (s *Lanes) Serial() uint64 { return s.front.serials.latest() }

// AgeSerials goes on as if the core had given the first serial so much earlier.
func (s *Lanes) AgeSerials(d time.Duration) {
	s.front.serials.doubtedUntil = s.front.serials.doubtedUntil.Add(-d)
}

// Standby has another edge keep a copy of the edge's one UE, as a plan would.
func (s *Lanes) Standby(now mono.Time, at session.NodeID) {
	e := s.first()
	e.proxy.Standby(now, e.residents[0].phone, at, true)
}

// MakeRoamer has the edge treat its one UE as a partner's subscriber.
func (s *Lanes) MakeRoamer() { s.first().residents[0].roamer = true }

// StaleRecord names a record that a small edge has not brought up to date, if there is one.
func (s *Lanes) StaleRecord() string {
	const small = 24
	if sum(s, func(e *Edge) int { return len(e.connections) + len(e.byPhone) }) > small {
		return ""
	}
	return joined(s, (*Edge).staleRecord)
}

func (e *Edge) staleRecord() string {
	for _, u := range e.byPhone {
		if r := new(record); u.isKeptByProxy() {
			if e.describe(r, u); digestOf(e.code(r)) != u.kept.whole {
				return fmt.Sprintf("a UE's should be %x", e.code(r))
			}
		}
	}
	for id, c := range e.connections {
		if r, kept := e.describeConn(c), e.records().Get(records.Connection, uint64(id)); !bytes.Equal(e.code(r), kept) {
			return fmt.Sprintf("a connection's is %x, and should be %x", kept, e.code(r))
		}
	}
	has := [...]int{len(e.connections), e.openings.waiting, len(e.search.all), len(e.associations)}
	for i, k := range [...]records.Kind{records.Connection, records.Opening, records.Untold, records.Association} {
		if kept := e.records().Len(k); kept != has[i] && !e.inherited.remains {
			return fmt.Sprintf("%d of kind %d, for %d", kept, k, has[i])
		}
	}
	return ""
}

// Unfinished lists the procedures that are under way.
func (s *Lanes) Unfinished() (list []string) {
	var all []*connection
	for _, l := range s.lanes {
		all = slices.AppendSeq(all, maps.Values(l.connections))
	}
	for _, c := range all {
		switch u := c.ue; {
		case u == nil:
			list = append(list, "a connection with no UE")
		case u.procedure != noProcedure || c.timer.runs() || u.tmsi != u.formerTMSI || u.sms.open:
			list = append(list, fmt.Sprint("procedure ", u.procedure, c.timer.runs(), u.tmsi != u.formerTMSI, u.sms.open))
		}
	}
	slices.Sort(list)
	return list
}

// IDAfter returns the AMF UE NGAP ID that an edge gives out after a serial.
func IDAfter(t *federation.Topology, edge session.NodeID, serial uint64) n2.AMFID {
	id, _ := (&Edge{self: edge, topology: t, serials: &serials{last: serial}}).newID()
	return id
}

// Copies counts the other edges' UEs of which it has one.
func (s *Lanes) Copies() int {
	return sum(s, func(e *Edge) int { return max(len(e.dormants), min(len(e.dormantNames), 1)) })
}

// TakeSignals has the lanes act now on what has come on N2, and not in the next Flush.
func (s *Lanes) TakeSignals(now mono.Time) {
	for _, l := range s.lanes {
		l.unkept = l.unkept || len(l.signals) > 0
		l.takeSignals(now)
	}
	s.meet()
}

// KeyOfFirst returns the K_AMF and the session of the edge's one UE.
func (s *Lanes) KeyOfFirst() (kamf [32]byte, id session.ID) {
	u := s.first().residents[0]
	return u.security.kamf, u.sessionID
}

// SecretsOfFirst returns every key of the edge's one UE.
func (s *Lanes) SecretsOfFirst() map[string][]byte {
	u := s.first().residents[0]
	keys := u.security.keys()
	return map[string][]byte{"K_AMF": slices.Clone(u.security.kamf[:]), "K_NASenc": keys.Enc[:], "K_NASint": keys.Int[:], "NH": slices.Clone(u.security.hop.NH[:])}
}

// PassFirstOffAs gives the edge's one UE the name and the keys of another edge's, and sends a third a copy of it.
func (s *Lanes) PassFirstOffAs(now mono.Time, victims *Lanes, at session.NodeID) {
	e, victim := s.first(), victims.first().residents[0]
	u := e.residents[0]
	u.security = victim.security
	e.adoptName(u, victim.tmsi)
	e.proxy.Standby(now, u.phone, at, true)
}

// CopyOf returns the record that a keeper has of a session, and its lane's Proxy.
func (s *Lanes) CopyOf(id session.ID) ([]byte, *proxy.Proxy) {
	e := s.rouse(s.lanes[slices.IndexFunc(s.lanes[:], func(l *lane) bool { return l.proxy.KeepsCopy(id) })])
	return e.records().Get(records.Dormant, uint64(id)), e.proxy
}

// DropCopyOfFirst leaves the edge's one UE with no standby.
func (s *Lanes) DropCopyOfFirst(now mono.Time) {
	e := s.first()
	e.proxy.Standby(now, e.residents[0].phone, 0, false)
}

// RefuseAll leaves the edge a place for one call.
func (s *Lanes) RefuseAll(now mono.Time) {
	s.SetBudget(now, 1)
	s.all(now, func(e *Edge) {
		for _, u := range e.callers {
			e.refuseCall(u)
		}
	})
}

// HeadsRead counts the readings of inherited connections' records.
func (s *Lanes) HeadsRead() int { return sum(s, func(e *Edge) int { return e.headsRead }) }

// LongestConnectionRecord returns its length.
func (s *Lanes) LongestConnectionRecord() (bytes int) {
	for _, l := range s.lanes {
		for _, record := range l.records().All(records.Connection) {
			bytes = max(bytes, len(record))
		}
	}
	return bytes
}

// StartCarrying does what many packets would bring about.
func (s *Lanes) StartCarrying(now mono.Time) { s.startCarrying(now) }
