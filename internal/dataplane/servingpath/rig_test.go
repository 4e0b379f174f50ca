package servingpath

import (
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/base/wire"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/stats"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	anchor = pathtest.Ground
	here   = pathtest.Plane
	there  = pathtest.Other // the other core of a handover

	incarnation = 77
)

var (
	antenna   = netip.MustParseAddrPort("192.0.2.9:1")
	ticketKey = session.TicketKey{1}
)

// air keeps datagrams.
type air struct{ datagrams []udp.Datagram }

func (a *air) Send(to netip.AddrPort, data []byte) {
	a.datagrams = append(a.datagrams, udp.Datagram{From: to, Data: slices.Clone(data)})
}

// asked counts what a Path asks of the log.
type asked struct{ heard, activated, here, saved, savedCounts, others int }

func (a *asked) Relay(*peer.Relay)                          { a.others++ }
func (a *asked) Heard(session.Ref, radio.Heard, session.ID) { a.heard++ }
func (*asked) Prepare(session.Ref, radio.Prepare)           {}
func (a *asked) Renounced(r session.Ref, t session.Ticket, at session.Endpoint, spent session.Spend) {
	a.Activated(r, t, at, spent)
}
func (a *asked) Activated(session.Ref, session.Ticket, session.Endpoint, session.Spend) {
	a.activated++
}
func (a *asked) Here(session.Ref, time.Duration)                            { a.here++ }
func (a *asked) Leave(session.Ref, bool, session.Spend, session.OpenUplink) { a.others++ }
func (a *asked) Text(wire.Coder)                                            { a.others++ }
func (a *asked) Relocated(session.Ref, session.Cell)                        { a.others++ }
func (a *asked) Troubled(session.ID, *radio.Trouble)                        { a.others++ }
func (a *asked) Submit(peer.Bill)                                           { a.others++ }

func (a *asked) Save(r session.Reading) {
	if !r.Draft {
		a.saved++
		a.savedCounts += len(r.Counts)
	}
}

// rig is one replica of a plane, with phones on one side and a mesh on the other.
type rig struct {
	*Path
	mesh  *pathtest.Mesh
	air   air
	asked asked
}

func newRig(replica int) *rig {
	r := newRestartedRig(replica)
	r.SetForwardUntil(mono.Never)
	return r
}

// newRestartedRig has had no forwarding lease yet.
func newRestartedRig(replica int) *rig {
	links, mesh := pathtest.Links(here.Node(replica))
	r := &rig{mesh: mesh}
	links.Counts = new(stats.Counts)
	r.Path = New(links, links.Counts, radio.NewWriter(&r.air, incarnation), &r.asked)
	r.SetLease(anchor, mono.Never)
	return r
}

func (r *rig) wait(d time.Duration) { r.links.Now = r.links.Now.Add(d) }

// handset is a phone that does as the test says.
type handset struct {
	session.Held
	r        *rig
	from     netip.AddrPort
	replicas session.Replicas
	counter  uint32
	number   frame.Number
	waited   time.Duration
	last     udp.Datagram // as an eavesdropper has it
}

// hold gives the replica its nth session, whose legs are on replicas 0 and 1.
func (r *rig) hold(n int, phase session.Phase) *handset {
	h := &handset{r: r, from: antenna, replicas: session.NewReplicas(0, 1)}
	ticket := ticketKey.Ticket(2, here)
	h.Held = session.Held{Phase: phase, Digest: ticket.Digest(), Source: there}
	h.ID, h.Epoch, h.Address, h.Key, h.VoucherKey = session.NewID(anchor, uint64(n+1)), 2, pathtest.Address(n), session.Key{byte(n)}, ticketKey.VoucherKey()
	h.Radio, h.Profile = session.EndpointOf(antenna), session.Profile{Version: 1, Service: session.Service{Voice: true, Data: true}}
	if phase != session.Staged {
		h.Ticket = ticket
	}
	r.Hold(h.Held)
	h.heard()
	return h
}

func (h *handset) release() {
	h.Phase, h.Grant, h.NextTicket = session.Released, session.Grant{Target: there, Epoch: 3}, ticketKey.Ticket(3, there)
	h.r.Hold(h.Held)
}

func (h *handset) write(kind radio.Kind, write func(*radio.Writer, radio.Path, radio.Cipher, radio.Header)) {
	var out air
	w := radio.NewWriter(&out, 0)
	h.counter++
	header := radio.Header{Kind: kind, Replicas: h.replicas, Session: h.ID, Epoch: h.Epoch, Version: h.Profile.Version, Counter: h.counter}
	write(w, h.r.wayTo(1), radio.NewCipher(h.Key), header)
	w.Flush()
	h.last = udp.Datagram{From: h.from, Data: out.datagrams[0].Data, Waited: h.waited}
	h.r.play(h.last)
}

func (r *rig) play(d udp.Datagram) {
	d.Data = slices.Clone(d.Data)
	r.Radio(d)
}

// Radio and Flush do as a forward.Path does.
func (r *rig) Radio(d udp.Datagram) {
	var reader radio.Reader
	var batch []Record
	for reader.Reset(d.Data); reader.Node == r.links.Self && reader.Next(); {
		batch = append(batch, Record{reader.Record, session.EndpointOf(d.From), d.Waited})
	}
	r.Records(batch)
}

func (r *rig) Downlink(from session.ShardID, f *frame.Frame) {
	f.Kind = frame.Downlink
	r.Frame(from.Node(0), f)
}

func (r *rig) Flush() mono.Time {
	defer r.writer.Flush()
	return r.Path.Flush()
}

func (h *handset) signal(m wire.Coder) {
	h.write(radio.KindSignal, func(w *radio.Writer, p radio.Path, c radio.Cipher, header radio.Header) { w.Signal(p, c, header, m) })
}

// send sends a packet, and returns the frames that follow.
func (h *handset) send(to session.Address, class frame.Class) []pathtest.Sent {
	h.number++
	packet := pathtest.Packet(h.Address, to, class, h.number)
	h.r.mesh.Forget()
	h.write(radio.KindPacket, func(w *radio.Writer, p radio.Path, c radio.Cipher, header radio.Header) {
		w.Packet(p, c, header, nil, &packet)
	})
	return h.r.mesh.Take()
}

func (h *handset) carried() bool { return len(h.send(pathtest.FarEnd, frame.Voice)) > 0 }

// downlink offers the replica a voice packet from the data network.
func (h *handset) downlink(from session.ShardID, n frame.Number, copied bool) {
	h.r.Downlink(from, &frame.Frame{Kind: frame.Downlink, Copied: copied, Origin: frame.Origin{ID: 1}, Packet: pathtest.Packet(pathtest.FarEnd, h.Address, frame.Voice, n)})
}

// heard returns what the replica has sent this phone, and forgets what it has sent any.
func (h *handset) heard() (signals []wire.Coder, packets []frame.Number) {
	h.r.Flush()
	var reader radio.Reader
	for _, d := range h.r.air.datagrams {
		for reader.Reset(d.Data); reader.Next(); {
			if reader.Kind == radio.KindClear || reader.Session != h.ID || d.From != h.from {
				continue
			}
			body, _ := reader.Open(radio.NewCipher(h.Key))
			var packet frame.Packet
			if reader.Kind == radio.KindSignal {
				signals = append(signals, radio.SignalOf(body))
			} else if packet.Parse(new(frame.Origin).Parse(body)) {
				packets = append(packets, packet.Number)
			}
		}
	}
	h.r.air.datagrams = nil
	return signals, packets
}

// pass is what an honest source would give the phone.
func (h *handset) pass() radio.Pass {
	source := bearer{Held: &h.Held}
	source.NextTicket = ticketKey.Ticket(h.Epoch, here)
	return source.pass(h.Epoch)
}

func first[T wire.Coder](signals []wire.Coder) (none T) {
	for _, m := range signals {
		wanted, ok := m.(T)
		if ok {
			return wanted
		}
	}
	return none
}

func shardsOf(sent []pathtest.Sent) (shards []session.ShardID) {
	for _, s := range sent {
		shards = append(shards, s.To.Shard())
	}
	return shards
}

// Hold gives the path a copy, so that a test may go on changing its own.
func (r *rig) Hold(h session.Held) { r.Path.Hold(&h) }
