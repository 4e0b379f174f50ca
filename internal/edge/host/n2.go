package host

import (
	"crypto/rand"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/edge"
	"baton/internal/edge/addresses"
	"baton/internal/edge/front"
	"baton/internal/edge/n2"
	"baton/internal/model/federation"
)

// n2PacketsPerTurn take about a quarter of a millisecond to read.
const n2PacketsPerTurn = 256

// stranger is an address that was last refused an association.
type stranger struct {
	address netip.Addr
	at      mono.Time
}

func (l *loop) lists(t *federation.Topology, address netip.Addr) bool {
	settings := t.EdgeOf(l.self)
	return settings != nil && slices.ContainsFunc(settings.GNBs, func(g federation.GNB) bool { return g.Address == address })
}

func (l *loop) admits(address netip.Addr) bool {
	listed := l.lists(l.topology, address)
	if !listed {
		l.stranger = &stranger{address, l.turnedAt}
		l.figures.strangers++
	}
	return listed
}

// openN2 goes on with the associations of the last process. It follows the Edge's Retain. Call closeN2 before the sockets are closed.
func (l *loop) openN2(port uint16) {
	c := front.Config{Edge: l.edge, Store: l.records, Port: port, Admit: l.admits, Log: l.Log}
	_, _ = rand.Read(c.Secret[:]) // it never fails
	l.front, l.dueAt = front.New(mono.Now(), c), 0
}

// closeN2 follows the last turn. Unless a successor is awaited, the associations are to be shut down, and no later process has them.
func (l *loop) closeN2(awaited bool) addresses.Parting {
	p := addresses.Parting{Outline: l.front.Outline(), Awaited: awaited && l.front.Associations() > 0}
	if !awaited {
		l.front.Forget()
		l.records.Commit()
	}
	return p
}

func (l *loop) readN2(now mono.Time) {
	l.front.IgnoreStrays(l.doubts())
	l.n2Backlog = l.addresses.ReadN2(now, n2PacketsPerTurn, func(way netip.AddrPort, packet []byte) { l.front.Receive(now, way, packet) })
	if !l.n2Backlog {
		l.n2ReadAt = now
	}
}

// endN2 precedes a turn's commit.
func (l *loop) endN2(now mono.Time) front.Batch {
	batch, dueAt := l.front.Flush(now)
	l.dueAt = min(l.dueAt, dueAt)
	return batch
}

// N2 implements edge.Output.
func (l *loop) N2(id edge.Association, stream uint16, m n2.Message) { l.front.N2(id, stream, m) }

// Abort implements edge.Output.
func (l *loop) Abort(id edge.Association) { l.front.Abort(id) }
