package assoc

import (
	"fmt"
	"net/netip"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
)

// Append returns buf followed by all of the Endpoint, as a Flush has left it. That has its secret. Times are coded from now.
func (e *Endpoint) Append(buf []byte, now mono.Time) []byte {
	c := wire.Writer(buf)
	e.code(&c, now)
	return c.Buffer()
}

// Resume returns the Endpoint that Append has coded. now is the time of that coding, on the caller's clock.
// The packets of its last Flush may never have left, so its first Flush repeats all that no peer has acknowledged.
func Resume(coded []byte, now mono.Time) (*Endpoint, error) {
	e, c := new(Endpoint), wire.Reader(coded)
	if e.code(&c, now); c.Err() != nil || c.More() {
		return nil, fmt.Errorf("the state of SCTP: %w", wire.ErrMalformed)
	}
	for _, a := range e.associations {
		a.repeatUnacknowledged()
	}
	return e, nil
}

func (e *Endpoint) code(c *wire.Codec, now mono.Time) {
	wire.Int(c, &e.port)
	c.Fixed(e.secret[:])
	mono.Code(c, now, &e.born)
	wire.Int(c, &e.heartbeatEvery)
	wire.List(c, &e.associations, func(a **Association, c *wire.Codec) {
		if c.Reading() {
			*a = &Association{endpoint: e}
		}
		(*a).code(c, now)
	})
}

func (a *Association) code(c *wire.Codec, now mono.Time) {
	codeWay(&a.peer, c)
	a.own.code(c)
	a.theirs.code(c)
	wire.Int(c, &a.since)
	wire.Int(c, &a.phase)
	codeData(c, &a.cookie)
	mono.Code(c, now, &a.repeatAt)
	wire.List(c, &a.paths, codeWay)
	wire.Int(c, &a.primary)
	mono.Code(c, now, &a.watchAt)
	c.Bool(&a.heard)
	wire.Int(c, &a.silent)
	a.in.code(c)
	a.out.code(c, now)
	if a.phase >= ended || uint(a.primary) >= uint(len(a.paths)) || a.own.outStreams > MaxStreams || !a.IsDialling() && a.out.congestion.rto < LeastRTO {
		c.Fail()
	}
}

func codeWay(way *netip.AddrPort, c *wire.Codec) {
	var address [4]byte
	port := way.Port()
	if !c.Reading() {
		address = way.Addr().As4()
	}
	c.Fixed(address[:])
	wire.Int(c, &port)
	*way = netip.AddrPortFrom(netip.AddrFrom4(address), port)
}

// codeData keeps no part of the input.
func codeData(c *wire.Codec, data *[]byte) {
	if c.Bytes(data); c.Reading() {
		*data = slices.Clone(*data)
	}
}

func (o *offer) code(c *wire.Codec) {
	wire.Int(c, &o.tag)
	wire.Int(c, &o.window)
	wire.Int(c, &o.outStreams)
	wire.Int(c, &o.inStreams)
	wire.Int(c, &o.firstTSN)
}

func (m *Message) code(c *wire.Codec) {
	wire.Int(c, &m.Stream)
	wire.Int(c, &m.PPID)
	codeData(c, &m.Data)
}

func (f *fragment) code(c *wire.Codec) {
	wire.Int(c, &f.tsn)
	wire.Int(c, &f.flags)
	wire.Int(c, &f.stream)
	wire.Int(c, &f.ssn)
	wire.Int(c, &f.ppid)
	codeData(c, &f.data)
}

func (r *receiver) code(c *wire.Codec) {
	wire.Int(c, &r.cumulative)
	wire.List(c, &r.early, (*fragment).code)
	r.partial.code(c)
	wire.List(c, &r.inbox, (*Message).code)
	if !c.Reading() {
		return
	}
	for _, f := range r.early {
		r.held += cost(f.data)
	}
	for _, m := range r.inbox {
		r.held += cost(m.Data)
	}
}

// code leaves out each chunk's fate, and the timers. A successor takes all that was sent for lost.
func (s *sender) code(c *wire.Codec, now mono.Time) {
	wire.Int(c, &s.acked)
	wire.List(c, &s.chunks, (*outgoing).code)
	wire.Int(c, &s.sent)
	for i := range s.ssns {
		wire.Int(c, &s.ssns[i])
	}
	wire.Int(c, &s.peerWindow)
	mono.Code(c, now, &s.sentAt)
	wire.Int(c, &s.congestion.window)
	wire.Int(c, &s.congestion.threshold)
	wire.Int(c, &s.congestion.srtt)
	wire.Int(c, &s.congestion.rttvar)
	wire.Int(c, &s.congestion.rto)
	if !c.Reading() {
		return
	}
	if uint(s.sent) > uint(len(s.chunks)) {
		c.Fail()
	}
	for i, chunk := range s.chunks {
		s.queued += cost(chunk.data)
		if i < s.sent {
			s.flight += cost(chunk.data)
		}
	}
}
