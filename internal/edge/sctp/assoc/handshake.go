package assoc

import (
	"crypto/hmac"
	"crypto/sha256"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
)

// A listener keeps nothing for an INIT. Both ends' offers travel in the cookie, under a MAC that binds them to the
// peer's address, so only a peer that receives at that address can make an association (clause 5.1).

const cookieLife = time.Minute

// What the secret is used for.
const (
	forCookie = iota
	forOffer
	forPath
)

type cookie struct {
	own, theirs offer
	issued      time.Duration // since the Endpoint was born
	addresses   []netip.Addr  // the peer's others
}

func (e *Endpoint) mac(purpose byte, peer netip.AddrPort, body []byte) []byte {
	mac := hmac.New(sha256.New, e.secret[:])
	mac.Write(append(peer.AppendTo([]byte{purpose}), 0))
	mac.Write(body)
	return mac.Sum(nil)
}

// newOffer draws a tag and a first TSN that no third party can guess.
func (e *Endpoint) newOffer(now mono.Time, peer netip.AddrPort, peerTag uint32) offer {
	drawn := e.mac(forOffer, peer, be.AppendUint32(be.AppendUint64(nil, uint64(now.Sub(e.born))), peerTag))
	return offer{max(be.Uint32(drawn), 1), Window, MaxStreams, MaxStreams, be.Uint32(drawn[4:])}
}

func (e *Endpoint) sealCookie(c cookie, peer netip.AddrPort) []byte {
	body := be.AppendUint64(c.theirs.append(c.own.append(nil)), uint64(c.issued))
	for _, address := range c.addresses {
		body = append(body, address.AsSlice()...)
	}
	return append(body, e.mac(forCookie, peer, body)...)
}

func (e *Endpoint) openCookie(sealed []byte, peer netip.AddrPort) (c cookie, ok bool) {
	body := sealed[:max(len(sealed)-sha256.Size, 0)]
	if !hmac.Equal(sealed[len(body):], e.mac(forCookie, peer, body)) {
		return c, false
	}
	c.own, _ = parseOffer(body) // both were checked before they were sealed
	c.theirs, _ = parseOffer(body[initBytes:])
	c.issued = time.Duration(be.Uint64(body[2*initBytes:]))
	for address := range slices.Chunk(body[2*initBytes+8:], 4) {
		c.addresses = append(c.addresses, netip.AddrFrom4([4]byte(address)))
	}
	return c, true
}

// otherAddresses returns those that an INIT or INIT ACK lists beside the one that it came from.
// A peer may list its loopback address, which only a peer on this machine can mean.
func otherAddresses(value []byte, from netip.Addr) (others []netip.Addr) {
	for listed := range parameters(value[initBytes:], parameterIPv4) {
		address, _ := netip.AddrFromSlice(listed)
		usable := address.Is4() && (address.IsGlobalUnicast() || address.IsLoopback() && from.IsLoopback())
		if usable && address != from && !slices.Contains(others, address) && len(others) < maxPaths-1 {
			others = append(others, address)
		}
	}
	return others
}

// answerInit leaves alone any association that the peer has already: only its cookie shows that it has restarted.
func (e *Endpoint) answerInit(now mono.Time, in *arrival, admit func(netip.Addr) bool) {
	theirs, ok := parseOffer(in.chunks[0].value)
	if !ok || in.tag != 0 || len(in.chunks) > 1 {
		return
	}
	if !admit(in.way.Addr()) {
		e.answer(in, theirs.tag, chunk{kind: chunkAbort})
		return
	}
	own := e.newOffer(now, in.peer(), theirs.tag)
	own.outStreams = min(own.outStreams, theirs.inStreams)
	sealed := e.sealCookie(cookie{own, theirs, now.Sub(e.born), otherAddresses(in.chunks[0].value, in.way.Addr())}, in.peer())
	e.answer(in, theirs.tag, chunk{kind: chunkInitAck, value: append(own.append(nil), parameter(parameterCookie, sealed)...)})
}

// takeCookie returns the association that a COOKIE ECHO makes or repeats, or nil.
func (e *Endpoint) takeCookie(now mono.Time, in *arrival, old *Association, admit func(netip.Addr) bool) *Association {
	c, ok := e.openCookie(in.chunks[0].value, in.peer())
	if !ok || in.tag != c.own.tag {
		return nil
	}
	age := now.Sub(e.born)
	switch late := age - c.issued - cookieLife; {
	case old != nil && old.own == c.own:
		e.answer(in, c.theirs.tag, chunk{kind: chunkCookieAck})
		return old
	case old != nil && c.issued < old.since: // a replay must not end the association that has followed
		return nil
	case late > 0:
		staleness := be.AppendUint32(nil, uint32(min(late, time.Hour).Microseconds()))
		e.answer(in, c.theirs.tag, chunk{kind: chunkError, value: parameter(causeStaleCookie, staleness)})
		return nil
	case !admit(in.way.Addr()) || old == nil && len(e.associations) >= MaxAssociations:
		e.answer(in, c.theirs.tag, chunk{kind: chunkAbort})
		return nil
	case old != nil:
		old.end(ErrAborted)
	}
	a := e.add(in.peer(), in.way, c.own)
	a.takeOffer(c.theirs, c.addresses)
	a.establish(now)
	e.answer(in, c.theirs.tag, chunk{kind: chunkCookieAck})
	return a
}

func (e *Endpoint) add(peer, way netip.AddrPort, own offer) *Association {
	e.lastNumber++
	e.keep()
	a := &Association{endpoint: e, number: e.lastNumber, peer: peer, own: own, paths: []netip.AddrPort{way}}
	e.insert(a)
	return a
}

// Dial begins an association, as a gNB does. It asks until the peer answers, or it is aborted. udpPort is zero for SCTP in IP.
func (e *Endpoint) Dial(now mono.Time, peer netip.AddrPort, udpPort uint16) *Association {
	return e.add(peer, netip.AddrPortFrom(peer.Addr(), udpPort), e.newOffer(now, peer, 0))
}

// takeHandshake is the dialling side.
func (a *Association) takeHandshake(now mono.Time, c chunk) {
	switch {
	case a.phase == cookieWait && c.kind == chunkInitAck:
		theirs, ok := parseOffer(c.value)
		if !ok {
			return
		}
		a.cookie = slices.Clone(findParameter(c.value[initBytes:], parameterCookie))
		a.takeOffer(theirs, otherAddresses(c.value, a.peer.Addr()))
		a.phase, a.repeatAt = cookieEchoed, 0
	case a.phase == cookieEchoed && c.kind == chunkCookieAck:
		a.establish(now)
	case a.phase == cookieEchoed && c.kind == chunkError && findParameter(c.value, causeStaleCookie) != nil:
		a.phase, a.repeatAt, a.theirs = cookieWait, 0, offer{}
	}
}

func (a *Association) takeOffer(theirs offer, others []netip.Addr) {
	a.theirs, a.paths = theirs, a.paths[:1]
	for _, address := range others {
		a.paths = append(a.paths, netip.AddrPortFrom(address, a.paths[0].Port()))
	}
}

func (a *Association) establish(now mono.Time) {
	a.phase, a.cookie, a.repeatAt, a.since = established, nil, 0, now.Sub(a.endpoint.born)
	a.out = sender{acked: a.own.firstTSN - 1, peerWindow: int(a.theirs.window)}
	a.out.congestion.reset()
	a.keptFrom, a.keptTo = a.out.acked, a.out.acked
	a.in = receiver{cumulative: a.theirs.firstTSN - 1, advertised: Window}
	a.watchAt = now.Add(a.endpoint.heartbeatEvery)
}
