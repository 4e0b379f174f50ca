package admin

import (
	"encoding/gob"

	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// GetTopUps asks a home shard which top-ups it remembers of these subscribers, deleted or not.
type GetTopUps struct {
	IMSIs []session.IMSI
	Skip  int // so many of each one's oldest
}

// TopUps answers GetTopUps with a list for each subscriber, oldest first, of TopUpsAtOnce at most.
type TopUps struct{ Of [][]PastTopUp }

// RememberTopUps gives a home the top-ups of a subscriber who is about to come, and has more than a Subscriber carries.
type RememberTopUps struct {
	IMSI   session.IMSI
	TopUps []PastTopUp
}

func (GetTopUps) answer() (a TopUps)    { return a }
func (RememberTopUps) answer() (a Done) { return a }

func init() {
	gob.Register(GetTopUps{})
	gob.Register(TopUps{})
	gob.Register(RememberTopUps{})
}

// Code implements wire.Coder.
func (r *RememberTopUps) Code(c *wire.Codec) {
	c.Fixed(r.IMSI[:])
	wire.List(c, &r.TopUps, (*PastTopUp).Code)
}
