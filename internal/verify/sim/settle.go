package sim

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// This file is what must come true once the faults have ended.

const (
	// serviceLimit covers a recovery, an election, a lease that runs out, and a phone's slowest retry.
	serviceLimit = 30 * second
	restLimit    = 20 * second
	// A source that is lost cancels nothing, and its UE may yet come. Its target awaits that for 30 s, and the spare lasts for 5 s more.
	spareLimit = 38 * second
)

var pingFlow = flow{bytes: 40, every: 200 * ms}

// demandService waits until every phone that wants service exchanges packets
// with the far end, and has had all its records acknowledged.
func (w *world) demandService() {
	since, pings := w.now, &talk{}
	for _, s := range w.subscribers {
		w.stream(pings, s, nil, pingFlow)
		w.stream(pings, nil, s, pingFlow)
	}
	var waiting string
	limit := serviceLimit
	if w.layout.wholeEdges {
		limit = standardServiceLimit
	}
	if !w.await(limit, func() bool {
		for _, s := range w.subscribers {
			waiting = w.lack(s, since)
			if waiting != "" {
				waiting = fmt.Sprintf("%v %s; its last refusal: %v", s.handset, waiting, s.handset.refusal)
				return false
			}
		}
		return true
	}) {
		w.fail("progress", "%s", waiting)
	}
	pings.over = true
}

// lack says what a subscriber is still waiting for.
func (w *world) lack(s *subscriber, since time.Duration) string {
	switch h := s.handset; {
	case !h.wanted || h.address == 0 && h.refusal == session.CausePoolExhausted && w.poolIsFull(w.topology.HomeShard(s.realm, s.sim.IMSI)):
	case !h.served:
		return "is not served"
	case s.lastUplink <= since:
		return "has no uplink"
	case s.lastDownlink <= since:
		return "has no downlink"
	case h.barred || h.noCredit:
		return "believes that it is barred or out of credit"
	case slices.ContainsFunc(s.records, func(r *record) bool { return r.by == h && !r.saved }):
		return "has a record that is not acknowledged"
	}
	return ""
}

func (w *world) poolIsFull(home session.ShardID) bool {
	return slices.ContainsFunc(w.nodesOfShard(home), func(n *node) bool { return n.ready() && n.status().AddressesFree == 0 })
}

// demandRest waits until nothing is in transit, and then checks the books.
func (w *world) demandRest() {
	w.awaitRest()
	w.checkBills()
	w.awaitRest()
	w.checkAgreement()
}

func (w *world) awaitRest() {
	var waiting string
	var allElseRested bool
	atRest := func() bool {
		var onlySpares bool
		waiting, onlySpares = w.unrest()
		allElseRested = allElseRested || onlySpares
		return waiting == ""
	}
	if w.await(restLimit, atRest) {
		return
	}
	var sparesEndBy time.Duration
	for _, e := range w.edges {
		sparesEndBy = max(sparesEndBy, e.sparesEndBy)
	}
	if !allElseRested || w.now >= sparesEndBy || !w.await(sparesEndBy-w.now, atRest) {
		w.fail("progress", "%s", waiting)
	}
}

// unrest says what is still in transit, and whether that is only spare grants.
func (w *world) unrest() (what string, onlySpares bool) {
	var sessions, parked, anchored, serving, staged, granted int
	for _, g := range w.gateways {
		if g.gateway == nil || g.stopping || !g.gateway.Saved() {
			return fmt.Sprintf("%v has byte counts to save", g.id), false
		}
	}
	for _, h := range w.handsets {
		if h.served && h.beam != nil && h.beam.Unsaved(0) {
			return fmt.Sprintf("%v has byte counts to save", h), false
		}
	}
	for _, e := range w.edges {
		if !e.proxy.Saved() {
			return fmt.Sprintf("edge %v has byte counts to save", e.id), false
		}
	}
	for _, n := range w.nodes {
		if !n.life.shard.ReadingsSaved() {
			return fmt.Sprintf("%v has byte counts to save", n.id), false
		}
	}
	var first admin.NodeStatus
	for _, n := range w.nodes {
		st := n.status()
		if n.id.Replica() == 0 {
			first = st
			sessions, parked, anchored = sessions+st.Sessions, parked+st.Parked, anchored+st.Anchored
			serving, staged, granted = serving+st.Serving, staged+st.Staged, granted+st.Granted
		}
		if !st.Forwarding || st.Applied != first.Applied || st.Released+st.OutboxRecords+st.UnrecordedAccounts+st.FeedBacklog > 0 {
			return fmt.Sprintf("%v is not at rest: %+v", n.id, st), false
		}
	}
	if anchored != sessions || serving != sessions-parked || staged != granted {
		return fmt.Sprintf("the homes have %d sessions, %d of them parked; %d are anchored, %d served, %d granted and %d staged",
			sessions, parked, anchored, serving, granted, staged), anchored == sessions && serving == sessions-parked && staged > granted
	}
	return "", false
}

// checkAgreement compares the state of replicas that have applied the same entries.
func (w *world) checkAgreement() {
	var first [][]byte
	for _, n := range w.nodes {
		state, _ := chunk.Contents(n.life.shard.Snapshot()) // they are in memory
		if n.id.Replica() == 0 {
			first = state
		} else if !slices.EqualFunc(state, first, bytes.Equal) {
			w.fail("agreement", "%v and replica 0 have applied the same entries and differ:\n%x\n%x", n.id, state, first)
		}
	}
}

// checkBills demands every saved record, and the bytes that are owed.
func (w *world) checkBills() {
	billed := func() bool {
		for _, home := range w.topology.Homes {
			w.export(home)
		}
		w.finishCalls()
		return w.unbilled() == ""
	}
	if !w.await(restLimit, billed) {
		w.fail("usage_exactly_once", "%s", w.unbilled())
	}
	for _, s := range w.subscribers {
		w.checkBalances(s)
		for _, r := range s.records {
			if r.saved && !r.billed {
				w.fail("usage_exactly_once", "record %x of %v was acknowledged and is not in the ledger", r.id, s.sim.IMSI)
			}
		}
	}
}

// checkAddresses compares each home's allocator with the sessions and fixed addresses that it knows of.
func (w *world) checkAddresses() {
	holders := map[session.Address]session.IMSI{}
	for _, home := range w.topology.Homes {
		var imsis []session.IMSI
		for _, s := range w.subscribers {
			imsis = append(imsis, s.sim.IMSI)
		}
		for _, info := range ask(w, home, admin.GetSubscribers{IMSIs: imsis}) {
			for _, a := range []session.Address{info.Session.Address, info.FixedAddress} {
				if other, held := holders[a]; a != 0 && held && other != info.IMSI {
					w.fail("identity_and_address", "%v has given %v to %v and to %v", home, a, other, info.IMSI)
				}
				holders[a] = info.IMSI
			}
			if h := w.byIMSI[info.IMSI].handset; h.served && (h.session != info.Session.ID || h.address != info.Session.Address) {
				w.fail("identity_and_address", "%v is served as %x on %v, and its home says %+v", h, h.session, h.address, info.Session)
			}
		}
	}
	resting, quarantined := 0, 0
	for _, home := range w.topology.Homes {
		for _, a := range w.nodeByID[home.Node(0)].status().Rehoming.Quarantined {
			if _, held := holders[session.AddressOf(a)]; held {
				w.fail("identity_and_address", "%v is in quarantine at %v, and is held elsewhere too", a, home)
			}
			holders[session.AddressOf(a)] = session.IMSI{}
			quarantined++
		}
		for _, a := range w.nodeByID[home.Node(0)].status().Rehoming.Resting {
			if _, held := holders[session.AddressOf(a)]; held {
				w.fail("identity_and_address", "%v rests at %v, and is held elsewhere too", a, home)
			}
			holders[session.AddressOf(a)] = session.IMSI{}
			resting++
		}
	}
	for _, home := range w.topology.Homes {
		size, inUse, st := 0, 0, w.nodeByID[home.Node(0)].status()
		for _, b := range w.topology.Blocks(home) {
			size += int(b.Size)
			for a := range holders {
				if b.Contains(a) {
					inUse++
				}
			}
		}
		if st.AddressesHeld != inUse || st.AddressesHeld+st.AddressesFree != size {
			w.fail("identity_and_address", "%v has %d addresses in use, %d held and %d free, of %d", home, inUse, st.AddressesHeld, st.AddressesFree, size)
		}
	}
	if quarantined > w.deletions {
		w.fail("identity_and_address", "%d addresses are in quarantine, after %d deletions", quarantined, w.deletions)
	}
	if resting > w.fixings || resting > 0 && len(w.topology.Issuers()) == 0 {
		w.fail("identity_and_address", "%d addresses rest, and only %d were ever fixed", resting, w.fixings)
	}
}

// settle demands progress, and then that the books balance.
func (w *world) settle() {
	for refused := true; refused; {
		since := w.now
		w.demandService()
		w.demandRest()
		// An address may have come free meanwhile for a phone that the pool had refused.
		refused = slices.ContainsFunc(w.subscribers, func(s *subscriber) bool { return w.lack(s, since) != "" })
	}
	w.checkAddresses()
}
