// Package host is the program of a gateway node. It runs the pure gateway.Gateway between a socket and a TUN
// interface, and owns all that touches the machine: its routes, and the shared memory that holds unsaved counts.
package host

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"runtime"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/gateway"
	"baton/internal/gateway/egress"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/network/gossip"
	"baton/internal/network/mesh"
	"baton/internal/network/pki"
	"baton/internal/tun"
)

// maxLanes is as many as one packet loop can keep busy. More processors need more nodes.
const maxLanes = 8

// Gateway is the anchors' door to a data network, through a TUN interface.
type Gateway struct {
	gossip.State        // that it starts with
	File         string // the federation file of its machine
	DataDir      string // where it keeps the later revisions
	Credentials  *pki.Credentials
	Place        tun.Place
	Address      netip.Addr // of the interface, if it is to have one
	// Reach opens private and link-local networks, and addresses of the machine, to phones.
	Reach []netip.Prefix
	// ReachFederation lets phones send to the addresses of the federation's own nodes.
	ReachFederation bool
	Health          *Health
	Log             *log.Logger
	Flight          *flight.Recorder // may be nil
}

// Run routes the phones' addresses into the interface, and carries packets until ctx ends. Then it hands its phones to the other nodes, and hands in its last counts.
func (g Gateway) Run(ctx context.Context) (err error) {
	if g.Address.IsValid() {
		if a := session.AddressOf(g.Address); g.Topology.AnchorOf(a) != 0 || !slices.Contains(g.Topology.GatewayNodes(a), g.Credentials.Node) {
			return fmt.Errorf("no phone could reach %v: it must lie in this gateway's routes, and outside the phones' pools", a)
		}
	}
	door := &door{health: g.Health, config: g, heard: make(chan struct{}, 1)}
	door.goBy(g.Topology)
	if g.Address.IsValid() && door.forbidden.Get(session.AddressOf(g.Address)) {
		return fmt.Errorf("%v is an address of one of the federation's nodes, which phones may not reach; choose another, or add --reach-federation", g.Address)
	}
	socket, err := udp.Listen(g.Topology.Node(g.Credentials.Node).Bound())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, socket.Close()) }()
	if short := socket.CheckBuffer(); short != nil {
		g.Log.Print(short)
	}
	device, err := tun.OpenDevice(g.Place, min(runtime.GOMAXPROCS(0), maxLanes), 2)
	if err != nil {
		return err
	}
	l := tun.NewLoop(device, socket, g.Topology.Turn())
	defer func() { err = errors.Join(err, device.Close()) }()
	if g.Address.IsValid() {
		if err := device.AddAddress(g.Address); err != nil {
			return err
		}
	}
	if err := device.Route(tun.Prefixes(tun.PoolsAndDerived(g.Topology)), g.Topology); err != nil { // so that one which cannot be had stops it now
		return err
	}
	if err := device.RefuseRouters(); err != nil {
		return err
	}
	door.loop, door.device, door.neededUntil = l, device, map[session.CoreID]mono.Time{}
	door.Gateway, err = gateway.New(mesh.Config{Topology: g.Topology, Credentials: g.Credentials, Rand: rand.Reader, Flight: g.Flight}, socket, door.deliver)
	if err != nil {
		return err
	}
	door.files = gossip.NewFollower(gossip.Host{File: g.File, DataDir: g.DataDir, Verify: g.Credentials.VerifyFile, Adopted: socket.Wake}, g.State)
	door.peer, door.state = door.Gossip(g.State, door.files.Fetched), door.files.State()
	if slate, unusable := g.openSlate(); unusable != nil {
		g.Log.Printf("if it is killed, its last counts are lost: %v", unusable)
	} else {
		defer func() { err = errors.Join(err, slate.close(door.Saved())) }()
		door.keepCountsOn(slate)
	}
	door.CountWhenWritten()
	l.Stalls.Recorder = g.Flight
	l.Turned, l.Written, l.WriteCount = door.Turned, door.written, door.WriteCount
	door.egress, err = egress.Open(device, g.policy(g.Topology))
	if err != nil {
		return err
	}
	defer func() {
		device.StopMending()
		err = errors.Join(err, door.egress.Close())
	}()
	door.tell(door.egress.Status())
	device.KeepMended(g.Log, door.look)
	door.listen(mono.Now())
	device.Mending.Go(func() {
		door.attract(g.Log, func() {
			g.Log.Printf("%s is up on %s, with routes to the phones' addresses", g.Topology.NodeName(g.Credentials.Node), g.Place.Name)
		})
	})
	go door.files.Run(ctx, gossip.Logging(func(trouble string) { g.Log.Print(trouble) }))
	l.Run(ctx, door)
	g.stop(ctx, l, door)
	if !door.Saved() {
		g.Log.Print(tun.UnsavedWarning)
	}
	g.Log.Print(l.Totals())
	return l.Failure
}

// stop hands the node's phones to the others, and waits for its counts to be saved.
func (g Gateway) stop(ctx context.Context, l *tun.Loop, door *door) {
	l.Finish(ctx, door, tun.LastWordsFor, func() bool { return door.Drain(mono.Now()) })
	door.Retire()
	if !l.Finish(ctx, door, tun.LastWordsFor, door.Saved) {
		g.Log.Printf("a home has yet to save its counts; it waits up to %v, or until it is interrupted again", gateway.SavePatience)
		l.Finish(ctx, door, gateway.SavePatience-tun.LastWordsFor, door.Saved)
	}
}
