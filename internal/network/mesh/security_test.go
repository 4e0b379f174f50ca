package mesh

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

type tapped struct {
	from, to session.NodeID
	data     []byte
}

// eventful records a handshake, frames, messages, a search and a detour between a and b.
func eventful(t testing.TB) (n *network, a, b *node, record []tapped) {
	n = newNetwork(t, 1, 1, 2)
	a, b = n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	n.tap = func(from, to session.NodeID, data []byte) { record = append(record, tapped{from, to, data}) }
	exchange(n, a, b, time.Second)
	n.cut(n.planes[:1], n.grounds, true)
	exchange(n, a, b, time.Second)
	n.cut(n.planes, n.grounds, true)
	n.run(time.Second)
	n.cut(n.planes, n.grounds, false)
	n.run(3 * time.Second)
	n.tap = nil
	return n, a, b, record
}

func forbidDelivery(t testing.TB, nodes ...*node) {
	for _, d := range nodes {
		d.onFrame = func(from session.NodeID, data []byte) {
			t.Errorf("%d bytes were delivered as from %v", len(data), from)
		}
		d.onMessage = d.onFrame
	}
}

func TestNothingTravelsInTheClear(t *testing.T) {
	t.Parallel()
	_, _, _, record := eventful(t)
	kinds := map[byte]bool{}
	for _, r := range record {
		kinds[kindOf(r.data)] = true
		if kindOf(r.data) == kindTraced && r.data[2] == partWhole {
			kinds[kindOf(r.data[envelopeFixed-macSize+4*int(r.data[11]):])] = true
		}
		if bytes.Contains(r.data, []byte("message ")) || bytes.Contains(r.data, bytes.Repeat([]byte{7}, 8)) {
			t.Fatalf("a datagram of kind %d shows its content", kindOf(r.data))
		}
	}
	if len(kinds) != kindPresent+1 {
		t.Errorf("only these kinds were seen: %v", kinds)
	}
}

func TestReplaysChangeNothing(t *testing.T) {
	t.Parallel()
	for _, restart := range []bool{false, true} {
		n, a, b, record := eventful(t)
		if restart {
			b.start(true)
			exchange(n, a, b, time.Second)
			n.run(time.Second)
		}
		forbidDelivery(t, a, b)
		restarts, detours, lost := n.count(peerRestarts), n.count(detoursTaken), n.count(peersLost)
		for _, r := range slices.Concat(record, record) {
			n.nodes[r.to].arrive(r.data)
			n.run(ms)
		}
		n.run(time.Second)
		if n.count(peerRestarts) != restarts || n.count(detoursTaken) != detours || n.count(peersLost) != lost || n.count(replayed) == 0 {
			t.Errorf("restart %v: the replay disturbed the link, or was not counted", restart)
		}
		exchange(n, a, b, 150*ms)
	}
}

func TestAnyChangedByteIsRejected(t *testing.T) {
	t.Parallel()
	n, a, b := pair(t, 1)
	n.tap = func(_, to session.NodeID, data []byte) { // the damaged copies come first
		d := n.nodes[to]
		frames, messages := d.onFrame, d.onMessage
		forbidDelivery(t, d)
		before, sent := d.count, n.datagrams
		for i := range data {
			damaged := slices.Clone(data)
			damaged[i] ^= 1 << (i % 8)
			d.Receive(n.now, udp.Datagram{Data: damaged})
			d.Receive(n.now, udp.Datagram{Data: slices.Clone(data[:i])})
		}
		var rejected uint64
		for c := malformed; c < counters; c++ {
			rejected += d.count[c] - before[c]
		}
		if int(rejected) != 2*len(data) || n.datagrams != sent {
			t.Errorf("%d of %d damaged copies were rejected, and %d answered", rejected, 2*len(data), n.datagrams-sent)
		}
		d.onFrame, d.onMessage = frames, messages
	}
	exchange(n, a, b, time.Second)
	if b.count[unknownFormat] == 0 {
		t.Error("no unknown format was counted as such")
	}
}

func TestAChangedByteIsRejectedByTheRelayOrElseByTheTarget(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 2)
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	exchange(n, a, b, time.Second)
	n.run(time.Second)
	relay := a.relayTo(b)
	var hop []byte
	n.intercept = func(to session.NodeID, data []byte) bool {
		taken := to == relay.id && kindOf(data) == kindHop && len(data) > 1000
		if taken {
			hop = data
		}
		return taken
	}
	clear(a.Frame(n.now, b.id, 1, 1000))
	a.wakeAt(n.now)
	n.until(10*ms, "sending leg 1", func() bool { return hop != nil })
	n.intercept = nil

	forbidDelivery(t, b)
	for i := range hop {
		damaged, before := slices.Clone(hop), relay.count[relayed]
		damaged[i] ^= 1 << (i % 8)
		relay.Receive(n.now, udp.Datagram{Data: damaged})
		namesKeys := i >= hopHeader+6 && i < hopHeader+linkHeader
		if i < hopHeader+sealedHeader && !namesKeys && relay.count[relayed] != before {
			t.Errorf("it was relayed with byte %d changed", i)
		}
	}
	n.run(100 * ms)
	arrived := false
	b.onFrame = func(session.NodeID, []byte) { arrived = true }
	relay.arrive(hop)
	n.until(100*ms, "the unchanged datagram", func() bool { return arrived })
}

func TestANodeCanActOnlyAsItself(t *testing.T) {
	t.Parallel()
	disguises := map[string]func(n *network, c *pki.Credentials){
		"another member's credentials": func(n *network, c *pki.Credentials) {
			other := n.node(n.planes[0], 1).credentials
			c.Certificate, c.MeshKey = other.Certificate, other.MeshKey
		},
		"the certificate without its key": func(n *network, c *pki.Credentials) { c.MeshKey = n.node(n.planes[0], 1).credentials.MeshKey },
		"another authority": func(n *network, c *pki.Credentials) {
			other := must(must(pki.NewAuthority(n.entropy))(t).Issue(c.Node))(t)
			c.Certificate, c.MeshKey = other.Certificate, other.MeshKey
		},
		"no member key": func(_ *network, c *pki.Credentials) { c.MemberKey[0]++ },
	}
	for name, disguise := range disguises {
		for _, calling := range []bool{true, false} {
			n, impostor, b := pair(t, 1)
			disguise(n, impostor.credentials)
			impostor.start(true)
			forbidDelivery(t, impostor, b)
			if calling {
				impostor.send(b, Urgent, []byte("forged"))
			} else {
				b.send(impostor, Urgent, []byte("secret"))
			}
			if n.run(time.Second); b.Reachable(impostor.id) || n.count(forged) == 0 || calling && len(b.peers) > 0 {
				t.Errorf("%s, calling %v: it was taken in", name, calling)
			}
		}
	}
}

func TestNoNonceIsUsedTwiceAcrossRestartsAndRenewals(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, 1, 1)
	used, keys := map[string]bool{}, map[string]bool{}
	n.tap = func(from, _ session.NodeID, data []byte) {
		if kindOf(data) != kindSealed {
			return
		}
		if used[string(data[:sealedHeader])] {
			t.Fatalf("%v repeated a nonce", from)
		}
		used[string(data[:sealedHeader])], keys[string(data[6:linkHeader])] = true, true
	}
	a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
	for i := range 6 {
		[]*node{a, b}[i%2].start(true)
		exchange(n, a, b, time.Second)
	}
	got, before := collect(b), len(keys)
	for i := range 1000 {
		if k := a.peer(b.id).current; i%200 == 0 {
			k.sent = renewAfter - 1
		}
		a.send(b, Urgent, numbered(i, 100))
		n.run(ms)
	}
	if n.run(100 * ms); len(keys) != before+5 || len(*got) != 1000 || !slices.IsSorted(*got) {
		t.Errorf("%d renewals, and %d messages through them", len(keys)-before, len(*got))
	}
}

// fuzz gives b, and a relay, whatever forge makes of the input. The mesh must stay sound.
func fuzz(f *testing.F, seeds func(record []tapped), forge func(a, b *node, data []byte) []byte) {
	n, a, b, record := eventful(f)
	seeds(record)
	a.onFrame, a.onMessage, b.onMessage = nil, nil, nil
	f.Fuzz(func(t *testing.T, data []byte) {
		n.t = t
		a.send(b, Bulk, filler[:3000])
		b.send(a, Bulk, filler[:3000])
		n.run(2 * ms)
		if data = forge(a, b, slices.Clone(data)); data != nil {
			b.arrive(data)
			n.node(n.planes[1], len(data)%replicas).arrive(data)
		}
		n.run(20 * ms)
		var queued int
		for _, p := range b.peers {
			queued += b.Backlog(p.id, Urgent) + b.Backlog(p.id, Bulk)
		}
		if queued != b.queuedBytes || queued < 0 {
			t.Fatalf("%d bytes are queued, but %d are accounted for", queued, b.queuedBytes)
		}
	})
}

func addAll(f *testing.F, trim int) func([]tapped) {
	return func(record []tapped) {
		for _, r := range record {
			f.Add(r.data[:len(r.data)-trim])
		}
	}
}

// FuzzReceive plays an outsider.
func FuzzReceive(f *testing.F) {
	fuzz(f, addAll(f, 0), func(_, b *node, data []byte) []byte {
		b.onFrame = func(session.NodeID, []byte) { b.net.t.Error("an outsider's frame was delivered") }
		return data
	})
}

// FuzzEnvelope plays a member, who can sign envelopes and handshakes.
func FuzzEnvelope(f *testing.F) {
	fuzz(f, addAll(f, macSize), func(a, _ *node, data []byte) []byte { return append(data, a.courier.member.mac(data)...) })
}

// FuzzBundle plays a peer, who can seal anything.
func FuzzBundle(f *testing.F) {
	seeds := func([]tapped) {
		for kind := range chunkTypes + 1 {
			for _, value := range [][]byte{nil, make([]byte, 5), make([]byte, 14), {0, 0, 0, 0, 0, 9, 0, 0, 2, 'h', 'i'}} {
				f.Add(append(appendChunkHeader(make([]byte, plainHeader), kind, len(value)), value...))
			}
		}
	}
	fuzz(f, seeds, func(a, b *node, plain []byte) []byte {
		k := a.peer(b.id).current
		if k == nil {
			return nil
		}
		header := binary.BigEndian.AppendUint32(appendLinkHeader(nil, kindSealed, a.id, k.id), k.nextNonce(class(udp.MarkNone)))
		return k.send.Seal(header, append(make([]byte, 8), header[linkHeader:]...), plain, header)
	})
}
