package drive

import (
	"context"
	crand "crypto/rand"
	"errors"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/udp"
	"baton/internal/edge/sctp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/verify/audit/record"
	"baton/internal/verify/nr"
)

const (
	// A G-PDU from an edge has this type, and this much header before the user's packet (TS 29.281 and TS 38.415).
	gPDU, gPDUHeader = 255, 16
	// waitingMessages is how many of the edges' NGAP messages may wait for the field's goroutine.
	waitingMessages = 4096
)

// ran is a standard gNB for each core that has an edge. It has none in a federation with no edges, and belongs to the field's goroutine.
type ran struct {
	*field
	network nr.Network
	agenda  nr.Agenda
	inbox   chan func()
	cores   []session.CoreID
	towers  map[session.CoreID]*tower
	holders map[session.Address]int // the UE that last had each address
	untaken map[packetName]record.Event
}

// packetName is a packet's owner and number.
type packetName uint64

// tower is a gNB and its N3 socket. It is that gNB's nr.Link.
type tower struct {
	gnb    *nr.GNB
	socket *udp.Conn
}

func (*tower) N2(uint16, []byte) {} // a gNB that dials has an association for that

func (t *tower) N3(to netip.Addr, datagram []byte) {
	t.socket.Send(netip.AddrPortFrom(to, federation.GTPPort), datagram)
}

func (f *field) openRAN(ctx context.Context) error {
	t := f.topology
	r := &ran{
		field: f, inbox: make(chan func(), waitingMessages),
		towers: map[session.CoreID]*tower{}, holders: map[session.Address]int{}, untaken: map[packetName]record.Event{},
	}
	r.network = nr.Network{
		MCC: t.MCC, MNC: t.MNC, Access: t.AccessOrDefault(), HomeKey: t.HomeKey, Clock: r, Rand: crand.Reader, Radio: tick, Retune: retune,
		Fault: func(err error) { f.note(0, record.Event{Kind: record.Irregular, Text: err.Error()}) },
	}
	f.ran = r
	for _, edge := range t.Edges() {
		settings, core := t.EdgeOf(edge), t.CoreOfEdge(edge)
		listed := settings.GNBs[0]
		socket, err := udp.Listen(listed.Tunnel())
		if err != nil {
			return err
		}
		socket.IgnoreMarks()
		link := &tower{socket: socket}
		link.gnb = r.network.NewGNB(listed.ID, listed.Address, link)
		link.gnb.Forwards = true
		link.gnb.OnAssociationLost = func() { f.note(0, record.Event{Kind: record.AssociationLost, Core: core}) }
		link.gnb.VoiceAtOnce = len(r.cores)%2 == 0 // real gNBs differ in that
		r.cores, r.towers[core] = append(r.cores, core), link
		go link.gnb.Connect(ctx, listed.Address, sctp.Address{AddrPort: settings.N2, UDPPort: settings.SCTPOverUDP}, func(do func()) {
			select {
			case r.inbox <- do:
			case <-ctx.Done():
			}
		})
	}
	if len(r.cores) == 1 {
		return errors.New("standard UEs need two cores with an edge to move between")
	}
	return nil
}

// isStandard reports whether a cell's users have standard UEs. They do if its first core has an edge, and then only such cores cover it.
func (f *field) isStandard(cell session.Cell) bool {
	cores := f.serving()
	return slices.Contains(f.ran.cores, cores[int(cell)%len(cores)])
}

// After implements nr.Clock.
func (r *ran) After(d time.Duration, do func()) { r.agenda.Add(r.now.Add(d), do) }

func (r *ran) turn() {
	for _, core := range r.cores {
		t := r.towers[core]
		for _, d := range t.socket.Read(0, 0) {
			r.watch(d.Data)
			t.gnb.N3(d.From.Addr(), d.Data)
		}
	}
	for range len(r.inbox) {
		(<-r.inbox)()
	}
	r.agenda.Run(r.now)
}

// watch notes a packet that an edge has sent on N3. From then on it is billed, whether or not its UE is there to take it.
func (r *ran) watch(datagram []byte) {
	if len(datagram) < gPDUHeader || datagram[1] != gPDU || !intact(datagram[gPDUHeader:]) {
		return
	}
	p := session.Packet(datagram[gPDUHeader:])
	name, owner := packetName(order.Uint64(p[ownerAt:])), int(order.Uint32(p[ownerAt:]))
	if _, again := r.untaken[name]; !again && !r.users[owner].packets[order.Uint32(p[numberAt:])].arrived {
		r.untaken[name] = record.Event{Kind: record.Untaken, At: r.instant(), Phone: r.holders[p.Destination()], Partner: owner, Bytes: int64(len(p))}
	}
}

// deliver takes a packet that has reached a UE.
func (r *ran) deliver(i int, p session.Packet) {
	if r.users[i].address == 0 {
		return
	}
	if sender, first := r.take(i, nil, 0, p); first {
		delete(r.untaken, packetName(order.Uint64(p[ownerAt:])))
		r.extend(i, record.Event{Kind: record.Downlink, Partner: sender}, p)
	}
}

func (r *ran) noteUntaken() {
	for _, e := range r.untaken {
		e.Since, e.Text = e.At, string(record.Downlink)
		r.log.Add(e)
		if e.Partner != e.Phone {
			e.Phone, e.Partner, e.Text = e.Partner, e.Phone, string(record.Uplink)
			r.log.Add(e)
		}
	}
}

func (r *ran) flush() {
	for _, core := range r.cores {
		r.towers[core].socket.Flush()
	}
}

func (r *ran) close() (err error) {
	for _, t := range r.towers {
		err = errors.Join(err, t.socket.Close())
	}
	return err
}
