package session

import (
	"net/netip"

	"baton/internal/base/wire"
)

// Endpoint is the IPv4 address and port at which a phone's radio is reached.
type Endpoint uint64

// EndpointOf converts an IPv4 address and port.
func EndpointOf(a netip.AddrPort) Endpoint {
	return Endpoint(AddressOf(a.Addr()))<<16 | Endpoint(a.Port())
}

// AddrPort converts to the standard library's type.
func (e Endpoint) AddrPort() netip.AddrPort {
	return netip.AddrPortFrom(Address(e>>16).Addr(), uint16(e))
}

// Whereabouts says where a phone is.
type Whereabouts struct {
	Cell  Cell
	Radio Endpoint
}

// Code implements wire.Coder.
func (w *Whereabouts) Code(c *wire.Codec) {
	wire.Int(c, &w.Cell)
	wire.Int(c, &w.Radio)
}

// Context is all that a core needs to serve a session under one epoch.
type Context struct {
	ID      ID
	Epoch   Epoch
	Address Address
	Profile Profile
	Spent   Spend
	Whereabouts
	IMSI           IMSI
	Key            Key
	SurrenderProof Tag
	VoucherKey     VoucherKey
	Warrant        Warrant
}

// Code implements wire.Coder.
func (x *Context) Code(c *wire.Codec) {
	wire.Int(c, &x.ID)
	wire.Int(c, &x.Epoch)
	wire.Int(c, &x.Address)
	x.Profile.Code(c)
	x.Spent.Code(c)
	x.Whereabouts.Code(c)
	c.Fixed(x.IMSI[:])
	c.Fixed(x.Key[:])
	c.Fixed(x.SurrenderProof[:])
	c.Fixed(x.VoucherKey[:])
	wire.Int(c, &x.Warrant)
}

// Grant reserves an epoch for a target. The zero Grant is none.
type Grant struct {
	Target ShardID
	Epoch  Epoch
}

// Code implements wire.Coder.
func (g *Grant) Code(c *wire.Codec) {
	wire.Int(c, &g.Target)
	wire.Int(c, &g.Epoch)
}

// Ref names a session under one epoch.
type Ref struct {
	ID    ID
	Epoch Epoch
}

// Code implements wire.Coder.
func (r *Ref) Code(c *wire.Codec) {
	wire.Int(c, &r.ID)
	wire.Int(c, &r.Epoch)
}

// Ref returns the context's session and epoch.
func (x *Context) Ref() Ref { return Ref{x.ID, x.Epoch} }

// Session returns the session that r names.
func (r *Ref) Session() ID { return r.ID }
