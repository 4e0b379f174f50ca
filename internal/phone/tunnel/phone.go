// Package tunnel puts real applications through one phone, by way of a TUN interface.
package tunnel

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/phone"
	"baton/internal/protocol/signed"
	"baton/internal/tun"
)

// Phone is one subscriber with a TUN interface.
type Phone struct {
	Topology *federation.Topology
	File     string // that Topology came from
	SIM      phone.SIM
	Cell     session.Cell
	Coverage Coverage
	Place    tun.Place
	Routes   []netip.Prefix   // to send into the interface; if there are none, see defaultRoutes
	Log      *log.Logger      // is told, for people, what happens to the phone
	Flight   *flight.Recorder // may be nil
	TextsDir string           // see texts.go. Without one the phone takes no texts, which wait at its home.
	// ForEmergency is that of phone.Config.
	ForEmergency bool
}

// defaultRoutes returns the other phones' addresses and what lies behind the
// gateways. A route to everything is left out unless the interface has a
// namespace of its own: the machine's other traffic must not change its way unasked.
func defaultRoutes(t *federation.Topology, place tun.Place) []netip.Prefix {
	set := tun.Pools(t)
	for _, core := range t.Cores {
		for _, route := range core.Routes {
			if route.Bits() > 0 || place.Namespace != "" {
				set.AddPrefix(route)
			}
		}
	}
	return tun.Prefixes(set)
}

// Run attaches the phone and carries its packets until ctx ends. Then it detaches.
func (p Phone) Run(ctx context.Context) (err error) {
	socket, err := udp.Listen(netip.AddrPortFrom(netip.IPv4Unspecified(), 0))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, socket.Close()) }()
	device, err := tun.OpenDevice(p.Place, 1, 1)
	if err != nil {
		return err
	}
	running, fail := context.WithCancel(ctx)
	defer fail()
	h := &handset{Phone: p, device: device, loop: tun.NewLoop(device, socket, tun.ShortGather), fail: fail}
	h.loop.WritesAtOnce = true
	h.loop.Stalls.Recorder = p.Flight
	h.loop.Written = func(now mono.Time, taken []bool) { h.beam.Written(now, taken) }
	h.loop.Turned = func(mono.Time, time.Duration, time.Duration) {
		h.beam.SetTaking(h.index, device.Lanes[0].Takes())
	}
	h.covered.Store(new([]netip.Addr))
	h.strange = make(chan session.Address, 1)
	if p.TextsDir != "" {
		h.texts, err = openTexts(h)
		if err != nil {
			return errors.Join(err, device.Close())
		}
		defer func() { err = errors.Join(err, h.texts.close()) }()
	}
	h.switchOn()
	files := &fileFollower{Phone: p, loop: h.loop, fetched: make(chan signed.Document, 1), strange: h.strange}
	h.download = gossip.NewDownload(socket, files.offer)
	go files.run(running)
	device.KeepMended(p.Log, func(error) {
		h.keepWays()
		h.lookAtAddress()
	})
	h.loop.Run(running, h)
	h.stop(ctx)
	p.Log.Print(h.loop.Totals())
	device.StopMending()
	return errors.Join(cmp.Or(h.loop.Failure, h.err), device.DropBypasses(*h.covered.Load()), device.Close())
}

// handset is a running Phone: the loop's endpoint and the beam's observer.
type handset struct {
	Phone
	device   *tun.Device
	loop     *tun.Loop
	beam     *phone.Beam
	download *gossip.Download
	strange  chan session.Address // see fileFollower
	texts    *texter              // may be nil
	index    phone.Index
	fail     func() // ends the loop, after err is set
	err      error

	way         atomic.Pointer[underlay] // shared with lookAtAddress, like readdressed
	readdressed atomic.Bool
	covered     atomic.Pointer[[]netip.Addr] // see coveredNodes; shared with keepWays
	wayTrouble  string                       // the last that keepWays logged

	heard       []phone.Beacon
	listenAt    mono.Time // when to ask the coverage again
	attachAt    mono.Time // or mono.Never, once the beam has been told to attach
	stopping    bool
	address     session.Address
	routes      []netip.Prefix // that the interface has whenever it has an address
	leftAt      mono.Time
	refusal     session.Cause // the last that was logged
	place       string        // of its ship, as last logged
	barred, dry bool          // as last logged; dry is out of credit
}

// switchOn gives the handset a phone that knows nothing, and is about to attach.
func (h *handset) switchOn() {
	write := func() { h.loop.Settle(mono.Now()) }
	cfg := phone.Config{Topology: h.Topology, KeepAlive: keepAlive, Write: write, Rand: rand.Reader, Flight: h.Flight, ForEmergency: h.ForEmergency}
	if h.texts != nil {
		cfg.Texts = h.texts
		if h.beam != nil {
			h.texts.memory = h.beam.TextMemory(h.index)
		}
	}
	h.beam = phone.NewBeam(cfg, h.loop.Socket, h)
	h.index = h.beam.Add(h.SIM, h.Cell)
	if h.texts != nil {
		h.beam.Recall(h.index, h.texts.memory)
	}
	h.heard, h.listenAt, h.attachAt = nil, 0, mono.Now()
}

// stop has the phone's counts saved, and then detaches it.
func (h *handset) stop(ctx context.Context) {
	h.stopping, h.attachAt = true, mono.Never
	saved := h.loop.Finish(ctx, h, tun.LastWordsFor, func() bool {
		h.beam.CloseBooks(mono.Now(), h.index)
		return !h.beam.Unsaved(h.index)
	})
	if !saved {
		h.Log.Print(tun.UnsavedWarning)
	}
	h.beam.Detach(mono.Now(), h.index)
	h.loop.Finish(ctx, h, tun.LastWordsFor, func() bool { return h.beam.Idle(h.index) })
}

// SendPacket drops the phone's own datagrams, which fall into its interface while it has no other way to a node.
func (h *handset) SendPacket(now mono.Time, ip []byte) {
	if !slices.Contains(*h.covered.Load(), session.Packet(ip).Destination().Addr()) {
		h.beam.SendPacket(now, h.index, ip)
	}
}

func (h *handset) Receive(now mono.Time, d udp.Datagram) {
	h.download.Receive(now, d.Data)
	h.beam.ReceiveAfter(d.Waited, now, d.Data)
}

func (h *handset) SetTopology(t *federation.Topology) {
	restored := t.Generation != h.Topology.Generation && !goesOnUnder(h.address, t, h.Topology)
	if restored && h.stopping {
		return
	}
	h.Topology = t
	if restored {
		h.Log.Print("the federation has been restored from a backup, so the session is over")
		h.setAddress(0)
		h.switchOn()
	}
	h.beam.SetTopology(t)
	if h.address != 0 {
		_ = h.reroute() // fails only before the first routes
	}
	if h.Coverage.Follow(t) {
		h.listenAt = 0
	}
}

func (h *handset) Flush(now mono.Time) mono.Time {
	if h.texts != nil && h.err == nil {
		h.err = h.texts.turn(now)
		if h.err != nil {
			h.fail()
		}
	}
	if h.readdressed.Swap(false) {
		h.beam.Readdressed(now, h.index)
	}
	if now >= h.listenAt {
		var heard []phone.Beacon
		heard, h.listenAt = h.Coverage.Beacons(now)
		if voyage, sails := h.Coverage.(*Voyage); sails {
			h.followShip(now, voyage)
		}
		heard = slices.DeleteFunc(heard, func(b phone.Beacon) bool { return h.Topology.Core(b.Core) == nil }) // a restored federation may lack it
		if !slices.Equal(heard, h.heard) {
			h.heard = heard
			h.beam.Cover(now, h.index, heard)
		}
	}
	if now >= h.attachAt && len(h.heard) == 0 { // the sky has a gap here
		h.attachAt = h.listenAt
	}
	if now >= h.attachAt {
		h.attachAt = mono.Never
		h.Log.Printf("attaching at %s", h.Topology.Core(h.heard[0].Core).Name)
		h.beam.Attach(now, h.index)
	}
	next := min(h.beam.Flush(now), h.listenAt, h.attachAt)
	if len(h.heard) > 0 {
		next = min(next, h.download.Flush(now, h.Topology, h.Topology.ServingShard(h.heard[0].Core, session.ID(h.SIM.IMSI.Hash()))))
	}
	return next
}

func (h *handset) Packet(now mono.Time, _ phone.Index, _ phone.Stamp, carried session.Epoch, ip []byte) {
	h.loop.Deliver(now, carried, ip)
}

func (h *handset) Event(now mono.Time, _ phone.Index, e phone.Event) {
	from := h.Topology.ShardName(e.Stamp.Node.Shard())
	if e.Kind == phone.Attached || e.Kind == phone.Arrived {
		h.way.Store(underlayTo(h.Topology.Node(e.Stamp.Node)))
	}
	switch e.Kind {
	case phone.Attached:
		h.setAddress(e.Address)
		h.Log.Printf("attached at %s with address %v on %s, epoch %d", from, e.Address, h.Place.Name, e.Stamp.Epoch)
		if h.Topology.AnchorOf(e.Address) == 0 && len(h.strange) == 0 {
			h.strange <- e.Address
		}
	case phone.Left:
		if !e.Renounced { // that follows its leaving
			h.leftAt = now
		}
		return
	case phone.Arrived:
		how := "handed over to"
		if e.Resumed {
			how = "resumed at"
		}
		h.Log.Printf("%s %s after %v with address %v, epoch %d", how, from, now.Sub(h.leftAt).Round(10*time.Microsecond), e.Address, e.Stamp.Epoch)
	case phone.Told:
	case phone.Refused:
		if e.Cause != h.refusal {
			h.refusal = e.Cause
			h.Log.Printf("refused, and trying again: %v", e.Cause)
		}
		return
	case phone.Ended:
		h.ended(e.Cause)
		return
	default:
		return
	}
	h.refusal = session.CauseNone
	h.note(&h.barred, e.Barred, "barred: no packet will be carried, except to an emergency destination", "the bar is lifted")
	h.note(&h.dry, e.NoCredit, "out of credit: no packet will be carried, except to a free or an emergency destination", "there is credit again")
}

// ended starts no attach: the beam has begun one, which a second would end.
func (h *handset) ended(cause session.Cause) {
	h.setAddress(0)
	if h.stopping {
		h.Log.Print("detached")
		return
	}
	h.Log.Printf("lost the session: %v", cause)
}

// note logs a change in one of the profile's conditions.
func (h *handset) note(known *bool, now bool, begins, ends string) {
	switch {
	case now && !*known:
		h.Log.Print(begins)
	case !now && *known:
		h.Log.Print(ends)
	}
	*known = now
}

// setAddress gives the interface an address and its routes, or with zero takes them away.
func (h *handset) setAddress(a session.Address) {
	var err error
	if h.address != 0 {
		err = errors.Join(h.device.Route(nil, h.Topology), h.device.DropAddress(h.address.Addr()))
	}
	h.address = a
	if a != 0 && err == nil {
		err = h.device.RefuseTaken([]netip.Prefix{netip.PrefixFrom(a.Addr(), a.Addr().BitLen())})
		if err == nil {
			err = h.device.AddAddress(a.Addr())
		}
		if err == nil {
			err = h.device.Route(h.routes, h.Topology)
		}
		if err == nil {
			err = h.reroute()
		}
	}
	if err != nil && h.err == nil {
		h.err = err
		h.fail()
	}
}

// reroute is route for a phone that may go on with the routes that it has had.
func (h *handset) reroute() error {
	err := h.route()
	h.covered.Store(new(tun.CoveredNodes(h.Topology, h.Place, h.routes)))
	if err == nil || h.routes == nil {
		return err
	}
	h.Log.Printf("it keeps its routes: %v", err)
	return nil
}

// route gives the interface the routes that go with the federation file. If it cannot, it puts back those before.
func (h *handset) route() error {
	routes := h.Routes
	if len(routes) == 0 {
		routes = defaultRoutes(h.Topology, h.Place)
	}
	if slices.Equal(routes, h.routes) {
		return nil
	}
	if err := h.device.RefuseTaken(routes); err != nil {
		return err
	}
	if err := h.device.Route(routes, h.Topology); err != nil {
		return errors.Join(err, h.device.Route(h.routes, h.Topology))
	}
	h.routes = routes
	return nil
}
