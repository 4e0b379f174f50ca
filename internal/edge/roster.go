package edge

import (
	"encoding/binary"
	"net/netip"
	"time"

	"baton/internal/base/mono"
	"baton/internal/edge/n2"
	"baton/internal/edge/records"
)

// roster lists an edge's connections, in memory that outlasts the process. An edge that lets a gNB retain its UEs vouches for all
// of that gNB's connections (TS 38.413 8.7.1.2), and a UE that stays connected for nothing hears no page. So the next process
// releases each one that it does not go on with.
//
// Invariant: a connection is listed from before its gNB hears of it, until the gNB has let it go.
//
//	the edge's N3 address(16), and then entries: gNB(4) RAN ID(4) flags and AMF ID(8)
//
// The last word of an entry is written last. It is zero if the entry is free.
type roster struct {
	memory records.Memory // or nil
	free   []rosterSlot
	end    rosterSlot
	// inherited is the entries of earlier processes, until their UEs have all been restored.
	inherited []rosterSlot
	// readdressed says that their gNBs send uplink to an address that the edge no longer has.
	readdressed bool
}

// rosterSlot is an entry's offset. Zero is none.
type rosterSlot uint32

const (
	rosterEntryBytes = 16
	// The flags of an entry.
	listed, listedWithRANID = 1 << 63, 1 << 62
)

// RetainConnections gives a new edge the memory for its roster, before Retain.
func (e *Edge) RetainConnections(m records.Memory) {
	if len(m.Bytes()) == 0 && !m.Grow() {
		return
	}
	r := roster{memory: m, end: rosterEntryBytes}
	for ; int(r.end)+rosterEntryBytes <= len(m.Bytes()); r.end += rosterEntryBytes {
		if binary.LittleEndian.Uint64(r.entry(r.end)[8:]) == 0 {
			r.free = append(r.free, r.end)
		} else {
			r.inherited = append(r.inherited, r.end)
		}
	}
	r.readdressed = len(r.inherited) > 0 && [16]byte(m.Bytes()) != e.network.n3.As16()
	if !r.readdressed {
		r.setAddress(e.network.n3)
	}
	e.roster = r
}

func (r *roster) entry(at rosterSlot) []byte { return r.memory.Bytes()[at:][:rosterEntryBytes] }

func (r *roster) setAddress(n3 netip.Addr) { *(*[16]byte)(r.memory.Bytes()) = n3.As16() }

// list writes a connection's entry, unless the memory is full.
func (r *roster) list(c *connection) {
	if c.listedAt == 0 {
		c.listedAt = r.take()
	}
	if c.listedAt == 0 {
		return
	}
	entry, last := r.entry(c.listedAt), listed|uint64(c.AMF)
	if c.hasRANID {
		last |= listedWithRANID
	}
	binary.LittleEndian.PutUint64(entry, uint64(c.RAN)<<32|uint64(c.gnb.ID))
	binary.LittleEndian.PutUint64(entry[8:], last)
}

func (r *roster) take() rosterSlot {
	if n := len(r.free); n > 0 {
		at := r.free[n-1]
		r.free = r.free[:n-1]
		return at
	}
	if r.memory == nil || int(r.end)+rosterEntryBytes > len(r.memory.Bytes()) && !r.memory.Grow() {
		return 0
	}
	r.end += rosterEntryBytes
	return r.end - rosterEntryBytes
}

func (r *roster) strike(at *rosterSlot) {
	if *at != 0 {
		binary.LittleEndian.PutUint64(r.entry(*at)[8:], 0)
		r.free = append(r.free, *at)
		*at = 0
	}
}

// releaseInherited releases the connections of earlier processes that no UE has, once those have all been restored.
func (e *Edge) releaseInherited() {
	r := &e.roster
	if len(r.inherited) == 0 || e.proxy.Restoring() {
		return
	}
	for _, at := range r.inherited {
		first, last := binary.LittleEndian.Uint64(r.entry(at)), binary.LittleEndian.Uint64(r.entry(at)[8:])
		if g := e.findGNB(n2.GNBID(uint32(first))); g != nil {
			e.releaseLost(g, n2.IDs{AMF: n2.AMFID(last % (1 << amfIDBits)), RAN: n2.RANID(first >> 32)}, last&listedWithRANID != 0)
		}
		r.strike(&at)
	}
	r.inherited = nil
	r.setAddress(e.network.n3)
}

// unconfirmed is a connection that the edge has forgotten, and that its gNB may still have. Its release may be lost with an
// association that has yet to end.
type unconfirmed struct {
	n2.IDs
	hasRANID bool
	listedAt rosterSlot
	since    mono.Time
}

// unconfirmedFor outlasts a silent association, and the retainWait that follows it.
const unconfirmedFor = time.Minute

// giveUp forgets a connection whose gNB has not confirmed its end.
func (e *Edge) giveUp(c *connection) {
	g := c.gnb
	for len(g.unconfirmed) > 0 && e.now.Sub(g.unconfirmed[0].since) > unconfirmedFor {
		e.roster.strike(&g.unconfirmed[0].listedAt)
		g.unconfirmed = g.unconfirmed[1:]
	}
	g.unconfirmed = append(g.unconfirmed, unconfirmed{c.IDs, c.hasRANID, c.listedAt, e.now})
	c.listedAt = 0
	e.closed(c)
}

// releaseUnconfirmed follows a gNB's NG Setup.
func (e *Edge) releaseUnconfirmed(g *gnb, retained bool) {
	for _, lost := range g.unconfirmed {
		if retained {
			e.releaseLost(g, lost.IDs, lost.hasRANID)
		}
		e.roster.strike(&lost.listedAt)
	}
	g.unconfirmed = nil
}

// releaseLost has a gNB release a connection that an earlier process had, unless this one has gone on with it.
func (e *Edge) releaseLost(g *gnb, ids n2.IDs, hasRANID bool) {
	if ids.AMF == 0 || e.connections[ids.AMF] != nil || hasRANID && g.connections[ids.RAN] != nil {
		return
	}
	c := e.addConnection(g, ids.AMF)
	if hasRANID {
		e.name(c, ids.RAN)
	}
	e.release(c, n2.ReleasedByCore)
	if g.association == nil {
		e.awaitSetUp(g)
	}
}
