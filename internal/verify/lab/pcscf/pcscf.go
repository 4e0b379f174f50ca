// Package pcscf is the IMS of a crowd with `ims: true`. It has no SIP: it only asks for each call's voice flow, over Rx (TS 29.214).
package pcscf

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/diameter"
)

const (
	rx                               = 16777236
	authorizeMedia, terminateSession = 265, 275

	flowDescription, mediaComponent, mediaSubComponent = diameter.TGPP + 507, diameter.TGPP + 517, diameter.TGPP + 519

	// patience is Kamailio's. A call that is refused is dialled again after redial.
	patience, redial = 5 * time.Second, 500 * time.Millisecond
)

// PCSCF asks one node at a time, and turns to the next when that fails.
type PCSCF struct {
	ctx   context.Context
	self  federation.DiameterPeer
	realm string
	nodes []federation.DiameterListener

	mu     sync.Mutex
	client *diameter.Client // or nil
	next   int
	calls  int
}

// New returns a crowd's, which works until ctx ends.
func New(ctx context.Context, t *federation.Topology, crowd int) *PCSCF {
	d := &t.Access.IMS.Diameter
	return &PCSCF{ctx: ctx, self: d.Peers[crowd], realm: t.IMSDomain(), nodes: d.Listen, next: crowd}
}

// Dial asks for the flow of a UE's audio until it is granted, and then calls granted, on another goroutine. hangUp releases it.
func (p *PCSCF) Dial(ue, far session.Address, port int, granted func()) (hangUp func()) {
	p.mu.Lock()
	p.calls++
	name := fmt.Sprint(p.self.Host, ";", p.calls)
	p.mu.Unlock()
	flow := func(way string, from, to session.Address) diameter.AVP {
		return diameter.Bytes(flowDescription, fmt.Sprintf("permit %s 17 from %v to %v %d", way, from, to, port))
	}
	media := diameter.Group(mediaComponent, diameter.Group(mediaSubComponent, flow("out", far, ue), flow("in", ue, far)))
	call, hangUp := context.WithCancel(p.ctx)
	go func() {
		for !p.ask(authorizeMedia, name, diameter.Bytes(avp.FramedIPAddress, ue.Addr().AsSlice()), media) {
			select {
			case <-call.Done():
				return
			case <-time.After(redial):
			}
		}
		granted()
		<-call.Done()
		p.ask(terminateSession, name) // or the grant lapses
	}()
	return hangUp
}

// ask reports whether a request has succeeded.
func (p *PCSCF) ask(command uint32, session string, with ...diameter.AVP) bool {
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	client := p.connected(ctx)
	if client == nil {
		return false
	}
	code, err := client.Ask(ctx, command, session, with...)
	if err != nil {
		client.Close()
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.client == client {
			p.client = nil
		}
	}
	return code == diameter.Success
}

// connected returns nil if the next node does not answer.
func (p *PCSCF) connected(ctx context.Context) *diameter.Client {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.client != nil {
		return p.client
	}
	var dialer net.Dialer
	if p.self.Address.IsLoopback() {
		dialer.LocalAddr = net.TCPAddrFromAddrPort(netip.AddrPortFrom(p.self.Address, 0))
	}
	p.next++
	if conn, err := dialer.DialContext(ctx, "tcp4", p.nodes[p.next%len(p.nodes)].At.String()); err == nil {
		p.client, _ = diameter.Greet(ctx, conn, p.self.Host, p.realm, rx) // the call is dialled again
	}
	return p.client
}
