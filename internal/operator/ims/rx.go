package ims

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"sync"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/session"
	"baton/internal/operator/diameter"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Rx's application, commands and results (TS 29.214 5.5, 5.6).
const (
	rxApplication = 16777236

	authorizeMedia, terminateSession = 265, 275

	temporarilyNotAuthorized = diameter.Experimental + 4261
	filterRestrictions       = diameter.Experimental + 5062
	serviceNotAuthorized     = diameter.Experimental + 5063
	noSession                = diameter.Experimental + 5065
)

const (
	// An order is sent again after firstRepeat, and then at twice the interval, up to lastRepeat.
	firstRepeat, lastRepeat = 60 * time.Millisecond, 480 * time.Millisecond
	// A node remembers maxCalls for each P-CSCF, each until callLasts after its last request.
	maxCalls  = 1 << 20
	callLasts = 24 * time.Hour
)

// Grantor carries voice grants, as node.Node does.
type Grantor interface {
	OrderVoice(ctx context.Context, to admin.EdgeOfCore, id session.ID, grant session.VoiceGrant) (peer.VoiceOutcome, error)
	TellMedia(far session.Address, m peer.VoiceMedia)
}

// policy answers Rx. A grant is kept at its UE's edge. This node only remembers whose each Rx session is, since STR does not say.
// If the node dies its calls go on, and their grants lapse after their last packets.
type policy struct {
	Node
	grantor Grantor
	finds   *batcher[admin.CallerName, admin.CallerFound]

	mu    sync.Mutex
	calls map[string]map[uint64]*call // by P-CSCF, and then by VoiceGrant.Call
}

// call is an Rx session.
type call struct {
	usedAt time.Time // under policy.mu

	sync.Mutex                 // its requests take turns
	ue         session.Address // as the P-CSCF knows it
	session    session.ID      // zero until it is found. It is then never looked for by its address, which may go to another.
	grant      session.VoiceGrant
	relay      session.Address // the far end that gateways were last told of, or zero
}

func newPolicy(n Node, g Grantor) *policy {
	return &policy{
		Node: n, grantor: g, calls: map[string]map[uint64]*call{},
		finds: newBatcher(func(ctx context.Context, shard session.ShardID, names []admin.CallerName) ([]admin.CallerFound, error) {
			found, err := admin.Do(ctx, n, shard, admin.FindCallers{Of: names})
			return found.Of, err
		}),
	}
}

func (p *policy) answer(ctx context.Context, from *diameter.Peer, m *diameter.Message) (diameter.AVPs, *diameter.Failure) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	name, _ := m.Find(avp.SessionID)
	digest := sha256.Sum256(append([]byte(from.Host+"\x00"), name.Data...))
	id := binary.BigEndian.Uint64(digest[:])
	var f *diameter.Failure
	switch m.Command {
	case authorizeMedia:
		f = p.authorize(ctx, from.Host, id, m)
	case terminateSession:
		f = p.terminate(ctx, from.Host, id)
	default:
		f = refuse(diameter.CommandUnsupported, fmt.Sprintf("a policy function takes no command %d", m.Command))
	}
	if f != nil {
		return nil, f
	}
	return diameter.AVPs{diameter.Success.AVP()}, nil
}

// callOf returns the call that an AAR begins or goes on with.
func (p *policy) callOf(host string, id uint64, m *diameter.Message) (c *call, fresh bool, _ *diameter.Failure) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if c := p.calls[host][id]; c != nil {
		c.usedAt = time.Now()
		return c, false, nil
	}
	framed, f := m.Need(avp.FramedIPAddress)
	address, _ := netip.AddrFromSlice(framed.Data)
	switch {
	case f != nil:
		return nil, false, f
	case !address.Is4():
		return nil, false, diameter.Invalid(framed, "Framed-IP-Address must have four bytes")
	case len(p.calls[host]) >= maxCalls:
		return nil, false, refuse(diameter.TooBusy, "this node has too many of the peer's sessions")
	case p.calls[host] == nil:
		p.calls[host] = map[uint64]*call{}
	}
	c = &call{usedAt: time.Now(), ue: session.AddressOf(address), grant: session.VoiceGrant{Call: id, Author: rand.Uint32() | 1}}
	p.calls[host][id] = c
	return c, true, nil
}

func (p *policy) forget(host string, id uint64) *call {
	p.mu.Lock()
	defer p.mu.Unlock()
	c := p.calls[host][id]
	delete(p.calls[host], id)
	return c
}

// forgetOld runs until ctx ends.
func (p *policy) forgetOld(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case now := <-time.After(callLasts / 24):
			p.mu.Lock()
			for _, calls := range p.calls {
				maps.DeleteFunc(calls, func(_ uint64, c *call) bool { return now.Sub(c.usedAt) > callLasts })
			}
			p.mu.Unlock()
		}
	}
}

// authorize answers AAR (TS 29.214 4.4.1, 4.4.2), but only once the flow is there. So the P-CSCF can refuse a call that has no room while it is dialled.
func (p *policy) authorize(ctx context.Context, host string, id uint64, m *diameter.Message) *diameter.Failure {
	c, fresh, f := p.callOf(host, id, m)
	if f != nil {
		return f
	}
	c.Lock()
	defer c.Unlock()
	f = p.change(ctx, c, m)
	if f != nil && fresh {
		p.forget(host, id)
		if f.Code == diameter.TooBusy { // the order may yet arrive, and no STR will follow
			go p.release(context.WithoutCancel(ctx), c)
		}
	}
	return f
}

func (p *policy) change(ctx context.Context, c *call, m *diameter.Message) *diameter.Failure {
	t := p.Topology()
	allocated, network := t.Allocated(c.ue)
	if network == session.Internet {
		return refuse(noSession, c.ue.String()+" is no address of an IMS or emergency session")
	}
	media, described, f := readMedia(t, c.ue, m)
	if f != nil {
		return f
	}
	if c.session == 0 {
		found, err := p.find(ctx, t.AnchorOf(allocated), admin.CallerName{Address: allocated})
		if err != nil {
			return unavailable(err)
		}
		c.session = found.Session
	}
	outcome := peer.VoiceNoSession
	switch {
	case c.session != 0 && !described:
		return nil
	case c.session != 0:
		outcome = p.order(ctx, c, media)
	}
	switch outcome {
	case peer.VoiceDone:
		return nil
	case peer.VoiceNoRoom:
		return refuse(temporarilyNotAuthorized, "the UE's core, edge or cell has no room for the call")
	case peer.VoiceNotAllowed:
		return refuse(serviceNotAuthorized, "the subscriber is barred, or has no voice in its plan, or no credit")
	case peer.VoiceNoSession:
		return refuse(noSession, "no UE has a session with the address "+c.ue.String())
	default:
		return refuse(diameter.TooBusy, "the UE's edge did not answer")
	}
}

// terminate answers STR (4.4.4).
func (p *policy) terminate(ctx context.Context, host string, id uint64) *diameter.Failure {
	c := p.forget(host, id)
	if c == nil {
		return refuse(diameter.UnknownSession, "this node has no such session; any grant of it lapses by itself")
	}
	p.release(ctx, c)
	return nil
}

// release leaves a grant to lapse if its edge is out of reach.
func (p *policy) release(ctx context.Context, c *call) {
	c.Lock()
	defer c.Unlock()
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	if c.grant.Number > 0 {
		p.order(ctx, c, session.Media{})
	}
}

// find follows referrals.
func (p *policy) find(ctx context.Context, shard session.ShardID, name admin.CallerName) (admin.CallerFound, error) {
	for hops := 0; ; hops++ {
		found, err := p.finds.ask(ctx, shard, name)
		if found.Referral == 0 {
			return found, err
		}
		if hops > 1 {
			time.Sleep(admin.ReferralPause)
		}
		shard, name = found.Referral, admin.CallerName{Session: found.Session}
	}
}

// order gives a call other media, or none. It returns zero if no edge has answered in time.
func (p *policy) order(ctx context.Context, c *call, media session.Media) peer.VoiceOutcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.grant.Number++
	c.grant.Media = media
	outcomes := make(chan peer.VoiceOutcome, 1)
	for wait := firstRepeat; ; wait = min(2*wait, lastRepeat) {
		go p.send(ctx, c.session, c.grant, outcomes)
		select {
		case outcome := <-outcomes:
			if outcome == peer.VoiceDone || !c.grant.Live() {
				p.tellGateways(c)
			}
			return outcome
		case <-ctx.Done():
			return 0
		case <-time.After(wait):
		}
	}
}

// send makes one try, at every edge that may have the UE by its home's latest word.
func (p *policy) send(ctx context.Context, id session.ID, grant session.VoiceGrant, outcomes chan<- peer.VoiceOutcome) {
	report := func(outcome peer.VoiceOutcome) {
		select {
		case outcomes <- outcome:
		default: // another try has its answer
		}
	}
	found, err := p.find(ctx, p.Topology().Issuer(id), admin.CallerName{Session: id})
	if err == nil && found.Session == 0 {
		report(peer.VoiceNoSession)
	}
	for _, at := range found.At {
		go func() {
			if outcome, err := p.grantor.OrderVoice(ctx, at, id, grant); err == nil {
				report(outcome)
			}
		}()
	}
}

// tellGateways follows an order, if the call's far end is or was behind a gateway.
func (p *policy) tellGateways(c *call) {
	t, was := p.Topology(), c.relay
	allocated, _ := t.Allocated(c.ue)
	if c.relay = c.grant.Far; t.AnchorOf(c.relay) != 0 {
		c.relay = 0
	}
	if was != 0 && was != c.relay {
		p.grantor.TellMedia(was, peer.VoiceMedia{Address: allocated, Grant: c.grant})
	}
	if c.relay != 0 {
		p.grantor.TellMedia(c.relay, peer.VoiceMedia{Address: allocated, Grant: c.grant})
	}
}
