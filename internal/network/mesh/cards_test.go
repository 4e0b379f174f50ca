package mesh

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// ending returns the federation file with a node's first credentials ended.
func (n *network) ending(d *node, revoked bool) *federation.Topology {
	file := n.topology.File
	file.SetCredential(federation.Credential{Node: n.topology.NodeName(d.id), Serial: 1, Revoked: revoked})
	return must(federation.New(file))(n.t)
}

// tell gives a file to the running nodes of some cores.
func (n *network) tell(t *federation.Topology, cores ...session.CoreID) {
	for _, id := range n.topology.Nodes() {
		if d := n.nodes[id]; d.Mesh != nil && slices.Contains(cores, id.Core()) {
			d.SetTopology(t)
			d.wakeAt(n.now)
		}
	}
}

// Bug 173. The thief runs the stolen credentials under a sound node's name. It hears nothing, since it is not at that node's address.
func TestARevokedNodeKeepsNoKeyThatTheMeshAccepts(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"revoked", "renewed", "retired", "revoked, and all restart", "still a member"} {
		n := newNetwork(t, 1, 1, 3)
		stolen, named, target := n.node(n.planes[2], 0), n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		exchange(n, stolen, target, time.Second)
		exchange(n, named, target, time.Second)
		stolen.kill()
		switch told := n.ending(stolen, how != "renewed"); how {
		case "retired":
			n.retire(n.planes[2])
		case "revoked", "renewed":
			n.tell(told, n.cores()...)
		case "revoked, and all restart":
			n.topology = told
			for _, id := range slices.DeleteFunc(told.Nodes(), told.Revoked) {
				n.nodes[id].start(true)
			}
		}
		n.run(MemberKeyGrace + ms)

		disguise := *stolen.credentials
		disguise.Node = named.id
		out := &end{}
		thief := must(New(Config{Topology: testTopology(t, 1, 3), Credentials: &disguise, Rand: n.entropy}, out, out))(t)
		relay, far := n.node(n.planes[1], 0), n.node(n.planes[1], 1)
		p := thief.want(n.now, target.id, time.Second)
		thief.startHello(n.now, p)
		sealed := append(appendLinkHeader(nil, kindSealed, named.id, 1), filler[:100]...)
		thief.courier.send(target.id, path{relay.id}, sealed)
		thief.courier.send(target.id, path{relay.id, far.id}, sealed)
		thief.courier.postEnvelope(relay.id, thief.courier.wrap(&envelope{kindSearch, 0, named.id, target.id, nil, udp.MarkNone}, []byte{8: 1, 9: 0}))
		thief.courier.sendTraced(target.id, nil, p.hello.datagram)
		thief.courier.sendCard(n.now, target.id, cardEnds, make([]byte, cookieSize))

		checked := target.courier.contact(named.id).checkAt
		for i, to := range []*node{relay, relay, relay, target, target} {
			before := to.count
			to.Receive(n.now, udp.Datagram{Data: out.sent[i][:out.sizes[i]]})
			acted := to.count[relayed] > before[relayed] || to.count[searchDatagramsSent] > before[searchDatagramsSent] || len(to.visitors) > 0
			if to.visitors = nil; i < 4 && acted != (how == "still a member") {
				t.Errorf("%s: envelope %d was acted on: %v", how, i, acted)
			}
		}
		if target.courier.contact(named.id).checkAt != checked {
			t.Errorf("%s: the certificate in the thief's card was checked", how)
		}
		exchange(n, named, target, time.Second)
	}
}

// A plane that is cut off gets the file late or never, and its relays may too.
func TestARevocationCostsACutOffPlaneNoFrame(t *testing.T) {
	t.Parallel()
	for late := range 4 {
		n := newNetwork(t, uint64(late), 1, 3)
		a, b, stolen := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), n.node(n.planes[0], 2)
		stolen.kill()
		n.cut(n.planes[:1], n.grounds, true)
		exchange(n, a, b, 2*time.Second)
		n.run(time.Second)
		sent, arrived, sending := 0, 0, true
		a.onFrame = func(session.NodeID, []byte) { arrived++ }
		b.onFrame = a.onFrame
		n.every(20*ms, func() {
			if sending {
				sent += 2
				a.frame(b.id, filler[:80])
				b.frame(a.id, filler[:80])
			}
		})
		n.run(time.Second)
		n.tell(n.ending(stolen, true), [][]session.CoreID{n.cores(), n.cores()[2:], n.grounds, n.planes[:1]}[late]...)
		n.run(5 * time.Second)
		sending = false
		if n.run(time.Second); arrived != sent {
			t.Errorf("case %d: %d of %d frames arrived", late, arrived, sent)
		}
	}
}

func TestANodeThatRestartsAfterARevocationJoinsWithEitherFile(t *testing.T) {
	t.Parallel()
	for i := range 16 {
		n := newNetwork(t, uint64(i), 1, 3)
		hasFile, calls, cutOff := i&1 != 0, i&2 != 0, i&4 != 0
		a, b, stolen := n.node(n.planes[0], 0), n.node(n.grounds[0], 0), n.node(n.planes[2], 2)
		stolen.kill()
		told := n.ending(stolen, true)
		n.tell(told, n.cores()...)
		exchange(n, a, b, time.Second)
		n.run(2 * time.Second)
		if n.loss = 0.1 * float64(i/8); hasFile {
			n.topology = told
		}
		a.start(true)
		if n.cut(n.planes[:1], n.grounds, cutOff); cutOff {
			a.warm(n.grounds[0]) // as every plane does
		}
		from, to := b, a
		if calls {
			from, to = a, b
		}
		from.warm(to.id.Core())
		n.run(100 * ms)
		n.until(3*time.Second, "joining", func() bool { return a.Reachable(b.id) && b.Reachable(a.id) })
		exchange(n, a, b, 3*time.Second)
	}
}

func TestCardsEndOnceEveryNodeHasAll(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 6, 10)
	stolen := n.node(n.planes[0], 0)
	stolen.kill()
	n.tell(n.ending(stolen, true), n.grounds[0])
	n.run(time.Second)
	for _, d := range n.nodes {
		for id := range n.nodes {
			if d != stolen && id != stolen.id && id != d.id && !d.courier.knows(id) {
				t.Fatalf("%v lacks the card of %v", d.id, id)
			}
		}
	}
	n.tell(n.ending(stolen, true), append(n.cores(), n.gateway.Core())...)
	n.tap = func(from, to session.NodeID, _ []byte) { t.Fatalf("%v still sends to %v", from, to) }
	n.run(3 * roundPause)
}

// oneWayRing leaves only a ring of one-way links, through a's core and b's.
func oneWayRing(t *testing.T, seed uint64) (n *network, a, b *node, cut, revoke func()) {
	n = newNetwork(t, seed, 1, 3)
	stolen := n.node(n.planes[2], 2)
	stolen.kill()
	cut = func() {
		n.cut(n.cores(), []session.CoreID{n.gateway.Core()}, true) // it would have every card
		chain(n, []session.CoreID{n.planes[0], n.planes[1], n.grounds[0], n.planes[2], n.planes[0]}, false)
	}
	revoke = func() {
		n.topology = n.ending(stolen, true)
		n.tell(n.topology, n.cores()...)
		n.run(2 * MemberKeyGrace)
	}
	return n, n.node(n.planes[0], 0), n.node(n.grounds[0], 0), cut, revoke
}

func TestANodeThatRestartsAmongOneWayLinksGetsCardsFromItsSiblings(t *testing.T) {
	t.Parallel()
	n, a, b, cut, revoke := oneWayRing(t, 1)
	revoke()
	cut()
	for _, d := range []*node{a, b, n.node(n.planes[1], 0)} {
		d.start(true)
		exchange(n, a, b, 5*time.Second)
	}
}

// Bug 347.
func TestLinksThatWereOneWayBeforeTheFirstRevocationStayInUse(t *testing.T) {
	t.Parallel()
	n, a, b, cut, revoke := oneWayRing(t, 1)
	cut()
	exchange(n, a, b, 5*time.Second)
	n.every(20*ms, func() { a.frame(b.id, filler[:80]) })
	n.run(time.Second)
	last, longest := n.now, time.Duration(0)
	b.onFrame = func(session.NodeID, []byte) { last = n.now }
	n.every(ms, func() { longest = max(longest, n.now.Sub(last)) })
	revoke()
	if n.run(2 * roundPause); !a.Reachable(b.id) || longest > 100*ms {
		t.Errorf("the plane's frames stopped for %v", longest)
	}
}

func TestWholeCoresThatRestartAmongOneWayLinksJoin(t *testing.T) {
	t.Parallel()
	for which := 1; which < 16; which++ {
		n, a, b, cut, revoke := oneWayRing(t, uint64(which))
		revoke()
		cut()
		n.loss = 0.05 * float64(which%2)
		for _, id := range slices.DeleteFunc(n.topology.Nodes(), n.topology.Revoked) {
			if which>>(id.Core()-1)&1 != 0 {
				n.nodes[id].start(true)
			}
		}
		exchange(n, a, b, 2*roundPause)
	}
}

// A thief's relayed card is passed on only in the name of a node that does not answer, and at a limited rate.
func TestAThiefRunsFewRelayedCards(t *testing.T) {
	t.Parallel()
	for _, down := range []bool{false, true} {
		n := newNetwork(t, 1, 1, 3)
		stolen, named, relay, target := n.node(n.planes[2], 0), n.node(n.planes[0], 0), n.node(n.planes[1], 0), n.node(n.grounds[0], 0)
		stolen.kill()
		n.tell(n.ending(stolen, true), append(n.cores(), n.gateway.Core())...)
		if n.run(2 * MemberKeyGrace); down {
			named.kill()
		}
		sent, checked, id := 0, target.courier.contact(named.id).checkAt, uint64(0)
		n.tap = func(from, _ session.NodeID, data []byte) {
			if from == relay.id && kindOf(data) == kindCard && data[2] == cardRelayed {
				sent++
			}
		}
		thief := &courier{}
		n.every(ms, func() {
			id++
			body := slices.Concat(binary.BigEndian.AppendUint64(nil, id), []byte{1}, filler[:400+macSize])
			data := thief.wrap(&envelope{kindCard, cardRelayed, named.id, target.id, nil, udp.MarkNone}, body)
			relay.courier.member.sign(data[:len(data)-macSize])
			relay.arrive(slices.Clone(data))
		})
		n.run(3 * time.Second)
		limit := relay.flood.running.burst + 3*relay.flood.running.perSecond
		if sent > limit || (sent > 0) != down || target.courier.contact(named.id).checkAt != checked {
			t.Errorf("its sender is down: %v; the relay sent %d relayed cards, or the target checked a certificate", down, sent)
		}
	}
}
