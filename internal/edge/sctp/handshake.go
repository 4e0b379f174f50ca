package sctp

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
)

// The listener keeps nothing for an INIT. Both ends' offers travel in the cookie, under a MAC that binds them to the
// peer's address, so only a peer that receives at that address can make an association.

const (
	cookieLife  = time.Minute
	cookieBytes = 2*initBytes + 8 + sha256.Size
)

type cookie struct {
	own, theirs offer
	issued      mono.Time
}

func newOffer() offer {
	var random [8]byte
	for be.Uint32(random[:]) == 0 {
		_, _ = rand.Read(random[:]) // it never fails
	}
	return offer{be.Uint32(random[:]), window, MaxStreams, MaxStreams, be.Uint32(random[4:])}
}

func (e *endpoint) sign(body []byte, peer netip.AddrPort) []byte {
	mac := hmac.New(sha256.New, e.secret[:])
	mac.Write(peer.AppendTo(slices.Clip(body)))
	return mac.Sum(slices.Clip(body))
}

func (e *endpoint) sealCookie(c cookie, peer netip.AddrPort) []byte {
	return e.sign(be.AppendUint64(c.theirs.append(c.own.append(nil)), uint64(c.issued)), peer)
}

func (e *endpoint) openCookie(sealed []byte, peer netip.AddrPort) (c cookie, ok bool) {
	if len(sealed) != cookieBytes || !hmac.Equal(sealed, e.sign(sealed[:cookieBytes-sha256.Size], peer)) {
		return c, false
	}
	c.own, _ = parseOffer(sealed) // both were checked before they were sealed
	c.theirs, _ = parseOffer(sealed[initBytes:])
	c.issued = mono.Time(be.Uint64(sealed[2*initBytes:]))
	return c, true
}

// answerInit leaves alone any association that the peer has already: only its cookie shows that it has restarted.
func (e *endpoint) answerInit(in *arrival) {
	theirs, ok := parseOffer(in.chunks[0].value)
	if !ok || in.tag != 0 || len(in.chunks) > 1 {
		return
	}
	if !e.admits(in.peer.Addr()) {
		e.link.send(in.from, in.reply(theirs.tag).packet(chunk{kind: chunkAbort}))
		return
	}
	own := newOffer()
	own.outStreams = min(own.outStreams, theirs.inStreams)
	sealed := e.sealCookie(cookie{own, theirs, mono.Now()}, in.peer)
	e.link.send(in.from, in.reply(theirs.tag).packet(chunk{kind: chunkInitAck, value: append(own.append(nil), parameter(parameterCookie, sealed)...)}))
}

// takeCookie returns the association that a COOKIE ECHO makes or repeats, or nil.
func (e *endpoint) takeCookie(in *arrival, old *association) *association {
	c, ok := e.openCookie(in.chunks[0].value, in.peer)
	if !ok || in.tag != c.own.tag {
		return nil
	}
	answer, late := in.reply(c.theirs.tag), mono.Now().Sub(c.issued)-cookieLife
	switch {
	case old != nil && old.own == c.own:
		e.link.send(in.from, answer.packet(chunk{kind: chunkCookieAck}))
		return old
	case old != nil && c.issued < old.since: // a replay must not end the association that has followed
		return nil
	case late > 0:
		e.link.send(in.from, answer.packet(chunk{kind: chunkError, value: parameter(causeStaleCookie, be.AppendUint32(nil, uint32(min(late, time.Hour).Microseconds())))}))
		return nil
	case old != nil:
		old.end(ErrAborted)
	}
	if !e.admits(in.peer.Addr()) || len(e.accepted) == cap(e.accepted) {
		e.link.send(in.from, answer.packet(chunk{kind: chunkAbort}))
		return nil
	}
	a, err := e.establish(in.peer, in.from, c.own, c.theirs)
	if err != nil {
		return nil
	}
	e.link.send(in.from, answer.packet(chunk{kind: chunkCookieAck}))
	e.accepted <- a
	return a
}

// connect is the other side of the handshake.
func (e *endpoint) connect(ctx context.Context, to Address) (*association, error) {
	own, way := newOffer(), netip.AddrPortFrom(to.Addr(), to.UDPPort)
	ack, err := e.exchange(ctx, way, header{e.port, to.Port(), 0}.packet(own.init()), own.tag, chunkInitAck)
	if err != nil {
		return nil, err
	}
	theirs, ok := parseOffer(ack)
	if !ok {
		return nil, fmt.Errorf("the INIT ACK of %v is not valid", to)
	}
	sealed := findParameter(ack[initBytes:], parameterCookie)
	echo := header{e.port, to.Port(), theirs.tag}.packet(chunk{kind: chunkCookieEcho, value: sealed})
	if _, err := e.exchange(ctx, way, echo, own.tag, chunkCookieAck); err != nil {
		return nil, err
	}
	return e.establish(to.AddrPort, way, own, theirs)
}

// exchange repeats a packet until the wanted chunk comes, and returns its value.
func (e *endpoint) exchange(ctx context.Context, to netip.AddrPort, packet []byte, tag uint32, want byte) ([]byte, error) {
	again := time.NewTicker(leastRTO)
	defer again.Stop()
	e.link.send(to, packet)
	for {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%v does not answer SCTP: %w", to.Addr(), ctx.Err())
		case <-again.C:
			e.link.send(to, packet)
		case in := <-e.answers:
			switch first := in.chunks[0]; {
			case in.tag != tag:
			case first.kind == chunkAbort:
				return nil, ErrAborted
			case first.kind == want:
				return first.value, nil
			}
		}
	}
}

func findParameter(run []byte, kind uint16) []byte {
	for {
		value, rest, ok := cut(run)
		if !ok || be.Uint16(run) == kind {
			return value
		}
		run = rest
	}
}
