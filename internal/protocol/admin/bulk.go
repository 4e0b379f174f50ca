package admin

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// gob writes a byte array one reflected element at a time, which is most of
// what an import would cost a home. The bulk requests and answers code themselves.

// Code implements wire.Coder. The terms and the realms come last, and only if there are any, since earlier releases logged none.
func (r *PutSubscribers) Code(c *wire.Codec) {
	wire.List(c, &r.Subscribers, (*Subscriber).codeFirstFields)
	r.codeLaterFields(c)
}

func (r *PutSubscribers) codeLaterFields(c *wire.Codec) {
	for i := range r.Subscribers {
		wire.List(c, &r.Subscribers[i].TopUps, (*PastTopUp).Code)
	}
	const terms, realms = 1, 2
	var has uint8
	for i := range r.Subscribers {
		if r.Subscribers[i].Terms != 0 {
			has |= terms
		}
		if r.Subscribers[i].Realm != 0 {
			has |= realms
		}
	}
	if has != 0 || c.Reading() && c.More() {
		wire.Int(c, &has)
	}
	for i := 0; has&terms != 0 && i < len(r.Subscribers); i++ {
		wire.Int(c, &r.Subscribers[i].Terms)
	}
	for i := 0; has&realms != 0 && i < len(r.Subscribers); i++ {
		wire.Int(c, &r.Subscribers[i].Realm)
	}
}

func (s *Subscriber) codeFirstFields(c *wire.Codec) {
	c.Fixed(s.IMSI[:])
	c.Fixed(s.MSISDN[:])
	c.Fixed(s.K[:])
	c.Fixed(s.OPc[:])
	c.Bool(&s.KeepKeys)
	c.String(&s.Plan)
	wire.Int(c, &s.Anchor)
	c.Bool(&s.Prepaid)
	wire.Int(c, &s.BalanceBytes)
	c.Bool(&s.Barred)
	wire.Int(c, &s.SQN)
	wire.Int(c, &s.Epoch)
	wire.Int(c, &s.Version)
}

// Code implements wire.Coder.
func (u *PastTopUp) Code(c *wire.Codec) {
	c.Fixed(u.Key[:])
	wire.Int(c, &u.Bytes)
}

// Code implements wire.Coder.
func (r *GetSubscribers) Code(c *wire.Codec) {
	wire.List(c, &r.IMSIs, func(imsi *session.IMSI, c *wire.Codec) { c.Fixed(imsi[:]) })
	c.Bool(&r.WithDeleted)
}

// GobEncode implements gob.GobEncoder.
func (r PutSubscribers) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *PutSubscribers) GobDecode(b []byte) error {
	c := wire.Reader(b)
	wire.List(&c, &r.Subscribers, (*Subscriber).codeFirstFields)
	if c.More() { // the first release logged no top-ups
		r.codeLaterFields(&c)
	}
	return c.Err()
}

// GobEncode implements gob.GobEncoder.
func (r GetSubscribers) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *GetSubscribers) GobDecode(b []byte) error { return wire.Decode(b, r) }
