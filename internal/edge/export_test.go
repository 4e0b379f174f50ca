package edge

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// SetRand replaces the source of TMSIs and TEIDs.
func (e *Edge) SetRand(r io.Reader) { e.rand = r }

// MoveIdle starts to move the edge's one UE, as a plan would.
func (e *Edge) MoveIdle(now mono.Time, to session.NodeID) {
	e.now = now
	if len(e.residents) > 0 && !e.residents[0].inHandover() {
		e.moveIdle(e.residents[0], to)
	}
}

// SetBudget limits the edge's calls, as a shortage would.
func (e *Edge) SetBudget(now mono.Time, calls int) { e.budget.calls, e.budget.refusedAt = calls, now }

// Holds lists what the edge keeps for UEs. It is empty if that is nothing.
func (e *Edge) Holds() string {
	timers := e.Timers()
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
	counts := [...]int{len(e.connections), e.tunnels.Len(), len(e.byDownlink), len(e.byPhone) + len(e.bySubscriber), len(e.byTMSI), timers, due, len(e.fetches), e.registering, len(e.residents), e.census.connected, e.census.sessions, len(e.entrance.queue), e.records().Len(records.Dismissed) + e.records().Len(records.FormerTunnel)}
	if counts == [len(counts)]int{} {
		return ""
	}
	return fmt.Sprint("connections, tunnels, downlinks, phones, TMSIs, timers, copies of UEs that are due, fetches, registering, registered and connected UEs, sessions, applicants and dismissed UEs: ", counts)
}

// NamesListed counts the UEs' entries of AppendNames.
func (e *Edge) NamesListed() int {
	return len(e.AppendNames(nil))/nameEntryBytes - 2 - len(e.names.answerers)
}

// Timers counts all that run.
func (e *Edge) Timers() int { return len(e.timers) + len(e.promptTimers) }

// EchoRequests counts the rounds of the first gNB.
func (e *Edge) EchoRequests() uint64 { return e.gnbs[0].path.Asked }

// SkipRounds goes on as if the first gNB had answered so many more requests.
func (e *Edge) SkipRounds(n uint64) {
	p := &e.gnbs[0].path
	p.Asked, p.Settled, p.answeredIn, p.latest = p.Asked+n, p.Settled+n, p.answeredIn+n, p.latest+n
}

// SkipSerials goes on as if the edge had had so many more connections.
func (e *Edge) SkipSerials(n uint64) { e.lastSerial += n }

// AgeSerials goes on as if the core had given the first serial so much earlier.
func (e *Edge) AgeSerials(d time.Duration) { e.serials.doubtedUntil = e.serials.doubtedUntil.Add(-d) }

// Standby has another edge keep a copy of the edge's one UE, as a plan would.
func (e *Edge) Standby(now mono.Time, at session.NodeID) {
	e.proxy.Standby(now, e.residents[0].phone, at, true)
}

// MakeRoamer has the edge treat its one UE as a partner's subscriber.
func (e *Edge) MakeRoamer() { e.residents[0].roamer = true }

// StaleRecord names a record that a small edge has not brought up to date, if there is one.
func (e *Edge) StaleRecord() string {
	const small = 24
	if len(e.connections)+len(e.byPhone) > small {
		return ""
	}
	for _, u := range e.byPhone {
		if r := new(record); u.isKeptByProxy() {
			if e.describe(r, u); !bytes.Equal(e.code(r), u.kept) {
				return fmt.Sprintf("a UE's is %x, and should be %x", u.kept[r.sharedBytes/2:], e.code(r)[r.sharedBytes/2:])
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
func (e *Edge) Unfinished() (list []string) {
	for _, c := range e.connections {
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
	return (&Edge{self: edge, topology: t, lastSerial: serial}).newID()
}

// Copies counts the other edges' UEs of which it has one.
func (e *Edge) Copies() int { return max(len(e.dormants), min(len(e.dormantNames), 1)) }
