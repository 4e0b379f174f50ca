package edge

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
	"baton/internal/protocol/nassec"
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
func (e *Edge) likelyToKnow(f *fetch) (edges []session.NodeID) {
	verified := false
	for _, d := range e.dormantsFor(f.name, f.message.NAS) {
		edges, verified = append(edges, d.Holder), verified || d.seal != proxy.Sealed
	}
	if keepers := e.keepersOf(f.name); !verified {
		edges = append(edges, keepers[:min(len(keepers), keepersAsked)]...)
	}
	slices.Sort(edges)
	return slices.DeleteFunc(slices.Compact(edges), func(edge session.NodeID) bool { return edge == e.self })
}

// sought takes a home's word that packets wait for a session whose core it has lost. The UE may be under any edge by now.
func (e *Edge) sought(id session.ID) {
	for _, c := range e.proxy.CopiesOf(id) {
		d := e.dormants[c]
		if d == nil {
			continue
		}
		names := &pageNote{name: d.context.tmsi, formerName: d.context.formerTMSI}
		e.pageThrough(slices.DeleteFunc(e.otherEdges(), func(edge session.NodeID) bool { return edge == d.Holder }), names)
		for _, g := range e.gnbs {
			e.pageAt(g, names)
		}
	}
}

// keptNote tells an edge that has begun afresh the names of UEs that it had. It searches for each, and rescues those that answer.
type keptNote struct{ names []pageNote }

func (n *keptNote) Code(c *wire.Codec) {
	wire.List(c, &n.names, (*pageNote).Code)
	if len(n.names) > namesPerNote {
		c.Fail()
	}
}

const namesPerNote = 64

func (e *Edge) nameCopiesFrom(holder session.NodeID) {
	var all []pageNote
	for c := range e.proxy.CopiesFrom(holder) {
		if d := e.dormants[c]; d != nil && c.PassedBy == 0 {
			all = append(all, pageNote{name: d.context.tmsi, formerName: d.context.formerTMSI})
		}
	}
	for names := range slices.Chunk(all, namesPerNote) {
		e.proxy.Say(e.now, holder, notes.Append(nil, &keptNote{names}))
	}
}

func (e *Edge) copiesNamed(note *keptNote) {
	for _, n := range note.names {
		if e.proxy.BeganAfresh(e.now) && e.search.byName[n.name] == nil && len(e.withName(n.name)) == 0 {
			e.resumeSearch(&untold{pageNote: n})
		}
	}
}

// outline is what a keeper can read of a UE's context: its names, and what a challenge must not repeat. Below level 7 it has the
// NAS keys too. The rest is sealed: see proxy/sealed.go.
type outline struct {
	*context
	seal proxy.Seal
}

// Code implements wire.Coder.
func (x *outline) Code(c *wire.Codec) {
	code := (*security).codeKeySet
	if x.seal == proxy.KeysInTheClear {
		code = (*security).codeNASKeys
	}
	code(&x.security, c)
	if wire.Optional(c, &x.former) {
		code(x.former, c)
	}
	wire.Int(c, &x.tmsi)
	wire.Int(c, &x.formerTMSI)
	wire.Int(c, &x.challenges)
	c.Bool(&x.roamer)
	if c.Reading() && x.unauthenticated() {
		c.Fail()
	}
}

// appendOutline is a proxy.Outline. The UE may have changed since its record, and lends that only its keys.
func (e *Edge) appendOutline(buf []byte, phone proxy.UE, data []byte, as proxy.Seal) ([]byte, []nassec.Keys) {
	r := &e.keeper.outlined
	if *r = (record{}); wire.Decode(data, r) != nil {
		return buf, nil
	}
	x := &r.context
	if u := e.byPhone[phone]; u != nil {
		x.security.borrowNASKeys(&u.security)
	}
	keys := []nassec.Keys{x.security.keys()}
	if x.former != nil {
		keys = append(keys, x.former.keys())
	}
	return wire.Append(buf, &outline{x, as}), keys
}

// unseal gives a rescue the whole of its copy, once the SIM has answered. It fails if a later epoch's copy has come since the challenge.
func (e *Edge) unseal(f *fetch) bool {
	r := f.rescue
	var whole record
	if wire.Decode(e.proxy.Unseal(r.from, r.copyKey), &whole) != nil || !whole.context.opensWith(f.message.NAS) {
		return false
	}
	whole.context.challenges = r.context.challenges
	r.context, r.service, r.seal = whole.context, whole.service, proxy.Unsealed
	r.readFirst(f.message.NAS)
	return true
}
