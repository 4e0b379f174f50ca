package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// A UE may leave its satellite with no move announced, and that satellite may be cut off. So every UE has a standby edge, which has a
// copy of it. While no move is announced, that is a keeper of its 5G-TMSI's slot. Any edge can work those out from the name alone, so
// one that hears a stranger asks two keepers, and not the whole federation.
//
//	5G-TMSI:  slot: 12 bits | 17 bits | lane: 3 bits
//
// All but the lane is random. A slot that outlasted a name would link the UE's names.

const (
	slotShift = 20
	// keepersAsked is how many of a slot's keepers a stranger is sought at. The first may be the UE's own edge.
	keepersAsked = 2
	// reviewStandbysEvery is how soon a keeper that has gone is replaced. It also renews copies.
	reviewStandbysEvery = time.Minute
)

// keepers has the first few edges of each slot that has been looked up, under the present topology.
type keepers map[n2.TMSI][]session.NodeID

// keepersOf ranks the edges for a name, by rendezvous hashing. So a new edge takes only its own share of the slots.
func (e *Edge) keepersOf(name n2.TMSI) []session.NodeID {
	const ranked = 4
	slot := name >> slotShift
	if e.keepers[slot] == nil {
		weight := func(edge session.NodeID) uint64 {
			x := (uint64(slot)<<32 | uint64(edge)) * 0x9e3779b97f4a7c15
			x = (x ^ x>>32) * 0xd6e8feb86659fd93
			return x ^ x>>32
		}
		all := slices.SortedFunc(slices.Values(e.topology.Edges()), func(a, b session.NodeID) int { return cmp.Compare(weight(a), weight(b)) })
		e.keepers[slot] = slices.Clone(all[:min(len(all), ranked)])
	}
	return e.keepers[slot]
}

// chooseStandby follows any change of a UE's name or window.
func (e *Edge) chooseStandby(u *ue) {
	switch {
	case !u.hasPhone || !u.registered:
	case u.window.to != 0:
		e.proxy.Standby(e.now, u.phone, u.window.to, true)
	case u.unauthenticated(): // it has no SIM to show that a copy is its own
		e.proxy.Standby(e.now, u.phone, 0, false)
	default:
		var keeper session.NodeID
		for _, edge := range slices.Backward(e.keepersOf(u.tmsi)) {
			if edge != e.self && (keeper == 0 || !e.proxy.Mesh().Gone(e.now, edge)) {
				keeper = edge
			}
		}
		e.proxy.Standby(e.now, u.phone, keeper, false)
	}
}

// likelyToKnow returns the other edges that are asked first about a stranger.
func (e *Edge) likelyToKnow(f *fetch) []session.NodeID {
	keepers := e.keepersOf(f.name)
	edges := slices.Clone(keepers[:min(len(keepers), keepersAsked)])
	if d := e.dormantFor(f.name, f.message.NAS); d != nil {
		edges = []session.NodeID{d.holder}
	}
	return slices.DeleteFunc(edges, func(edge session.NodeID) bool { return edge == e.self })
}

// sought takes a home's word that packets wait for a session whose core it has lost. The UE may be under any edge by now.
func (e *Edge) sought(id session.ID) {
	d := e.dormants[id]
	if d == nil {
		return
	}
	names := &pageNote{name: d.context.tmsi, formerName: d.context.formerTMSI}
	e.pageThrough(slices.DeleteFunc(e.otherEdges(), func(edge session.NodeID) bool { return edge == d.holder }), names)
	for _, g := range e.gnbs {
		e.pageAt(g, names)
	}
}

// outline is what a keeper can read of a UE's context. It has the NAS keys, as any former edge may, and not K_AMF, from which come
// the keys of the radio and of the session's usage. The rest is sealed: see proxy/sealed.go.
type outline context

// Code implements wire.Coder.
func (x *outline) Code(c *wire.Codec) {
	x.security.codeNASKeys(c)
	if wire.Optional(c, &x.former) {
		x.former.codeNASKeys(c)
	}
	wire.Int(c, &x.tmsi)
	wire.Int(c, &x.formerTMSI)
	wire.Int(c, &x.challenges)
	c.Bool(&x.roamer)
	if c.Reading() && (*context)(x).unauthenticated() {
		c.Fail()
	}
}

// isOutline reports whether a context has been read from one.
func (x *context) isOutline() bool { return x.security.kamf == [32]byte{} && !x.unauthenticated() }

// staysSealed reports whether it is the outline of a roamer, whose home can lock no key with an answer that only its partner knows.
func (x *context) staysSealed() bool { return x.roamer && x.isOutline() }

// appendOutline is a proxy.Outline. The UE may have changed since its record, and lends that only its keys.
func (e *Edge) appendOutline(buf []byte, phone proxy.UE, data []byte) []byte {
	r := &e.keeper.outlined
	if *r = (record{}); wire.Decode(data, r) != nil {
		return buf
	}
	if u := e.byPhone[phone]; u != nil {
		r.context.security.borrowNASKeys(&u.security)
	}
	return wire.Append(buf, (*outline)(&r.context))
}

// unseal gives a rescue the whole of its copy, once the SIM has answered. It fails if a later epoch's copy has come since the challenge.
func (e *Edge) unseal(f *fetch) bool {
	r := f.rescue
	var whole record
	if wire.Decode(e.proxy.Unseal(r.session, r.vector.LockedKey.LockedBy(r.kamf)), &whole) != nil {
		return false
	}
	keys := whole.context.verifier(f.message.NAS)
	if keys == nil {
		return false
	}
	whole.context.challenges = r.context.challenges
	r.context, r.service, r.after = whole.context, whole.service, *keys
	r.after.openFirst(f.message.NAS)
	return true
}
