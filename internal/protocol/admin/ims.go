package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// These are what the HSS asks of homes, from level 6. A node sends all its peers' requests for one shard together.

// MaxIMSBatch is the most items in one of them.
const MaxIMSBatch = 256

// FindIMS looks subscribers up.
type FindIMS struct{ Users []IMSUser }

// IMSUser names a subscriber by its IMSI and a realm that may be its own, or else by its number.
type IMSUser struct {
	IMSI   session.IMSI
	Realm  session.CoreID
	Number session.MSISDN
}

// IMSProfiles answers FindIMS.
type IMSProfiles struct{ Of []IMSProfile }

// IMSProfile is what the IMS is told of a subscriber. If the holder of a number has just left the shard, only its IMSI is set.
type IMSProfile struct {
	Held, Barred bool
	IMSI         session.IMSI
	Number       session.MSISDN
	Registration session.IMSRegistration
	Referral     session.ShardID // to ask for an IMSI that is not held, unless it is zero or the shard itself
}

// ChangeIMS makes the changes in order.
type ChangeIMS struct{ Changes []IMSChange }

// IMSAction is what an S-CSCF asks for.
type IMSAction uint8

// The actions.
const (
	IMSChallenge  IMSAction = iota + 1 // uses up an SQN, and assigns the subscriber to the S-CSCF, whichever had it before
	IMSRegister                        //
	IMSKeep                            // it is not registered, and the S-CSCF keeps its profile
	IMSDeregister                      //
	IMSFail                            // it has not answered the challenge, which leaves an earlier registration alone
	IMSTerminated                      // the S-CSCF has been told to drop it
)

// IMSChange is one request of an S-CSCF.
type IMSChange struct {
	Action IMSAction
	SCSCF  session.SCSCF
	Vector NewVector // its IMSI is the subscriber's. Only IMSChallenge uses the rest, and names no network.
	Row    uint32    // of the IMSTermination
}

// IMSResults answers ChangeIMS.
type IMSResults struct{ Of []IMSResult }

// IMSResult answers an IMSChange. Its Cause is CauseHomeBusy while the S-CSCF is owed a termination, and CauseMovedOn if another has the subscriber.
type IMSResult struct {
	Cause    session.Cause
	Now, Was session.IMSRegistration
	Quintet  *aka.Quintet
}

// TakeTerminations asks for subscribers that some S-CSCFs are to drop. Each is given to one caller at a time, again and again until IMSTerminated.
type TakeTerminations struct{ SCSCFs []session.SCSCF }

// IMSTerminations answers it, with at most MaxIMSBatch for each S-CSCF.
type IMSTerminations struct{ Of []IMSTermination }

// IMSTermination is one of those.
type IMSTermination struct {
	IMSI         session.IMSI
	Row          uint32
	Registration session.IMSRegistration
	Barred       bool // or deleted. Otherwise it has other keys, another number or another address, and may register again.
}

func (FindIMS) answer() (a IMSProfiles)              { return a }
func (ChangeIMS) answer() (a IMSResults)             { return a }
func (TakeTerminations) answer() (a IMSTerminations) { return a }

func init() {
	for _, v := range []any{FindIMS{}, IMSProfiles{}, ChangeIMS{}, IMSResults{}, TakeTerminations{}, IMSTerminations{}} {
		gob.Register(v)
	}
}

func imsBatch[T any](c *wire.Codec, items *[]T, code func(*T, *wire.Codec)) {
	wire.List(c, items, code)
	if len(*items) > MaxIMSBatch {
		c.Fail()
	}
}

// Code implements wire.Coder.
func (r *FindIMS) Code(c *wire.Codec) {
	imsBatch(c, &r.Users, func(u *IMSUser, c *wire.Codec) {
		c.Fixed(u.IMSI[:])
		wire.Int(c, &u.Realm)
		c.Fixed(u.Number[:])
	})
}

// Code implements wire.Coder.
func (a *IMSProfiles) Code(c *wire.Codec) {
	imsBatch(c, &a.Of, func(p *IMSProfile, c *wire.Codec) {
		c.Flags(&p.Held, &p.Barred)
		c.Fixed(p.IMSI[:])
		c.Fixed(p.Number[:])
		p.Registration.Code(c)
		wire.Int(c, &p.Referral)
	})
}

// Code implements wire.Coder.
func (r *ChangeIMS) Code(c *wire.Codec) {
	imsBatch(c, &r.Changes, func(ch *IMSChange, c *wire.Codec) {
		wire.Int(c, &ch.Action)
		wire.Int(c, &ch.SCSCF)
		wire.Int(c, &ch.Row)
		c.Fixed(ch.Vector.IMSI[:])
		c.Bool(&ch.Vector.Resync)
		if v := &ch.Vector; v.Resync {
			c.Fixed(v.RAND[:])
			c.Fixed(v.AUTS[:])
			wire.Int(c, &v.RefusedSQN)
		}
	})
}

// Code implements wire.Coder.
func (a *IMSResults) Code(c *wire.Codec) {
	imsBatch(c, &a.Of, func(r *IMSResult, c *wire.Codec) {
		wire.Int(c, &r.Cause)
		r.Now.Code(c)
		r.Was.Code(c)
		if wire.Optional(c, &r.Quintet) {
			q := r.Quintet
			for _, part := range [][]byte{q.RAND[:], q.AUTN[:], q.CK[:], q.IK[:], q.XRES[:]} {
				c.Fixed(part)
			}
		}
	})
}

// GobEncode implements gob.GobEncoder.
func (r FindIMS) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *FindIMS) GobDecode(b []byte) error { return wire.Decode(b, r) }

// GobEncode implements gob.GobEncoder.
func (a IMSProfiles) GobEncode() ([]byte, error) { return wire.Append(nil, &a), nil }

// GobDecode implements gob.GobDecoder.
func (a *IMSProfiles) GobDecode(b []byte) error { return wire.Decode(b, a) }

// GobEncode implements gob.GobEncoder.
func (r ChangeIMS) GobEncode() ([]byte, error) { return wire.Append(nil, &r), nil }

// GobDecode implements gob.GobDecoder.
func (r *ChangeIMS) GobDecode(b []byte) error { return wire.Decode(b, r) }

// GobEncode implements gob.GobEncoder.
func (a IMSResults) GobEncode() ([]byte, error) { return wire.Append(nil, &a), nil }

// GobDecode implements gob.GobDecoder.
func (a *IMSResults) GobDecode(b []byte) error { return wire.Decode(b, a) }
