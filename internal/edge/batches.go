package edge

import (
	"time"
	"unsafe"

	"baton/internal/base/memory"
	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/gtpu"
	"baton/internal/edge/n2"
	"baton/internal/edge/proxy"
	"baton/internal/model/session"
)

// A call's state has left the cache by its next frame. So packets are taken in batches, and each one's state is fetched
// while those before it are worked on. That goes for stale packets that are spared too: a loop that took longer over those would never catch up.

// FromGNBs takes a batch of GTP-U datagrams, which it may change, and does not keep. It drops the uplink that has waited longer than patience, and returns how much that was.
func (e *Edge) FromGNBs(now mono.Time, batch []udp.Datagram, patience time.Duration) (shed uint64) {
	e.now = now
	e.budget.noteQueue(batch, patience)
	e.budget.current.uplink += uint64(len(batch))
	if e.n3Waited = 0; len(batch) > 0 {
		e.n3Waited = batch[len(batch)-1].Waited
	}
	for _, d := range batch {
		e.wanted.Want(n2.TEID(gtpu.TEIDOf(d.Data)))
	}
	found := e.wanted.Find(&e.tunnels)
	drops := func(i int) bool {
		c, waited := found[i], batch[i].Waited
		return e.isLate(waited, patience) && c != nil && !e.sparesUplink(c, &batch[i], patience)
	}
	prefetch := func(i, link int) {
		if link < linksToJudge || !drops(i) {
			e.prefetchSender(found[i], link)
		}
	}
	for i, d := range batch {
		memory.Ahead(i, len(batch), 1+proxy.SenderLinks, 2, prefetch)
		if found[i] == nil && d.Waited > patience && e.mayShedUnrestored(d.Data) {
			shed++
			continue
		}
		if c := found[i]; drops(i) && e.mayShed(&c.tunnels, d.Data) {
			shed++
			e.noteShed(c.ue, d.Data)
			continue
		}
		e.takeN3(now, &batch[i], found[i])
		if c := found[i]; c != nil && c.ue != nil && e.isLate(d.Waited, patience) {
			c.ue.voice.sparedUp = now
			e.thinUplink(c.ue, n2.TEID(gtpu.TEIDOf(d.Data)))
		}
		if c := found[i]; c != nil && c.ue != nil && c.ue.departure.isUnseen() && d.Waited < seenWithin && isUplink(&c.tunnels, d.Data) {
			e.seen(c.ue)
		}
		e.proxy.KeepBooks() // while they are in the cache
	}
	return shed
}

// noteShed follows the dropping of a stale datagram of uplink. A call that has no place is refused all the same, or its
// downlink would keep coming for as long as that kept the edge behind.
func (e *Edge) noteShed(u *ue, datagram []byte) {
	if u != nil && !u.voice.inCall && (e.now < u.voice.heldUntil || e.hasNoPlace(u)) {
		m, _ := gtpu.Parse(datagram)
		if far := session.Packet(m.Payload).Destination(); isVoice(m.Payload) && !e.admitsCall(u, far) {
			e.renewRefusal(u, n2.TEID(m.TEID), far)
		}
	}
	if u != nil {
		e.thinUplink(u, n2.TEID(gtpu.TEIDOf(datagram)))
	}
	if u == nil || !e.isRefused(u) { // or it would have been dropped in any case
		e.budget.current.shed++
	}
}

// linksToJudge of a sender's state, its connection and its UE, say whether a stale packet is dropped.
const linksToJudge = 2

// isUplink is false for the packets that a gNB forwards.
func isUplink(of *tunnels, datagram []byte) bool {
	m, ok := gtpu.Parse(datagram)
	_, found := of.find(n2.TEID(m.TEID))
	return ok && m.Type == gtpu.GPDU && found
}

// mayShed is false for signalling, for emergency calls, and for forwarded packets, which have been billed.
func (e *Edge) mayShed(of *tunnels, datagram []byte) bool {
	m, ok := gtpu.Parse(datagram)
	packet := session.Packet(m.Payload)
	if !ok || m.Type != gtpu.GPDU || !packet.Valid() || e.topology.ExemptionOf(packet.Destination()) == session.Emergency {
		return false
	}
	_, found := of.find(n2.TEID(m.TEID))
	return found
}

// mayShedUnrestored is mayShed for a connection that is still to be restored, which takes as long as to carry many packets.
func (e *Edge) mayShedUnrestored(datagram []byte) bool {
	head, ok := e.headOf(e.inherited.tunnels.Get(n2.TEID(gtpu.TEIDOf(datagram))))
	return ok && e.mayShed(&head.tunnels, datagram)
}

func (e *Edge) prefetchSender(c *connection, link int) {
	switch {
	case c == nil:
		return
	case link == 0:
		memory.Prefetch(c, connectionHotBytes)
		return
	case link == 1:
		memory.Prefetch(c.ue, ueHotBytes)
	case c.ue != nil && e.now < c.ue.voice.heldUntil:
		return
	}
	e.proxy.PrefetchSender(c.phone, link-1)
}

// FromCore takes a batch of datagrams of the radio and the mesh. It changes them, and does not keep them. It sheds as FromGNBs does.
func (e *Edge) FromCore(now mono.Time, batch []udp.Datagram, patience time.Duration) (shed uint64) {
	e.budget.noteQueue(batch, patience)
	e.proxy.ExpectDatagrams(batch, e.prefetchReceiver)
	for _, d := range batch {
		shed += e.fromCore(now, d, patience)
	}
	e.budget.current.shed += shed
	return shed
}

func (e *Edge) fromCore(now mono.Time, d udp.Datagram, patience time.Duration) (shed uint64) {
	if now.Add(-d.Waited) < e.leavers.wokeAt {
		shed = e.proxy.ReceiveStale(now, d, sparesNone)
	} else if e.isLate(d.Waited, patience) {
		e.now, e.shedding.waited, e.shedding.patience = now, d.Waited, patience
		shed = e.proxy.ReceiveStale(now, d, e.sparesDownlink)
	} else {
		e.proxy.Receive(now, d)
	}
	e.proxy.KeepBooks() // while they are in the cache
	return shed
}

func (e *Edge) prefetchReceiver(slot, link int) {
	switch {
	case slot >= len(e.receivers):
	case link == 0:
		memory.PrefetchAll(&e.receivers[slot])
	case link == 1:
		memory.Prefetch(e.receivers[slot], ueHotBytes)
	case e.receivers[slot] != nil:
		memory.Prefetch(e.receivers[slot].conn, connectionHotBytes)
	}
}

// prefetchUE asks at once for what a procedure would wait for line by line. u may be nil.
func (e *Edge) prefetchUE(u *ue) {
	if u != nil {
		memory.PrefetchAll(u)
		e.proxy.Prefetch(u.phone)
	}
}

// A packet needs only the first fields of its UE and its connection.
const (
	ueHotBytes         = unsafe.Offsetof(ue{}.voice) + unsafe.Offsetof(voiceWatch{}.timer)
	connectionHotBytes = unsafe.Offsetof(connection{}.tunnels) + 2*unsafe.Sizeof(tunnel{}) // an emergency is rare
)
