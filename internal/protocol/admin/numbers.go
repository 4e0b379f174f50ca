package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// CheckNumbers asks a home shard which of these numbers some other subscriber has.
type CheckNumbers struct{ Numbers []Number }

// Number is a subscriber, of any home, and the MSISDN that it is to have. With no IMSI it stands for an application.
type Number struct {
	IMSI   session.IMSI
	MSISDN session.MSISDN
}

// NumbersTaken answers CheckNumbers with places in its list.
type NumbersTaken struct {
	Places []int
	// InFlight are those whose holders have lately gone to another home, and may have other numbers by now.
	InFlight []int
	// Prefixes counts the issuers that the shard knows of. A caller whose file has fewer may not have asked every home.
	Prefixes int
}

func (CheckNumbers) answer() (a NumbersTaken) { return a }

func init() {
	gob.Register(CheckNumbers{})
	gob.Register(NumbersTaken{})
}

// Code implements wire.Coder.
func (r *CheckNumbers) Code(c *wire.Codec) {
	wire.List(c, &r.Numbers, func(n *Number, c *wire.Codec) {
		c.Fixed(n.IMSI[:])
		c.Fixed(n.MSISDN[:])
	})
}

// GobEncode implements gob.GobEncoder.
func (r CheckNumbers) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *CheckNumbers) GobDecode(b []byte) error { return wire.Decode(b, r) }
