package admin

import (
	"encoding/gob"

	"baton/internal/model/session"
)

// GetTopUps asks a home shard which top-ups it remembers of these subscribers, deleted or not.
type GetTopUps struct{ IMSIs []session.IMSI }

// TopUps answers GetTopUps with a list for each subscriber, oldest first.
type TopUps struct{ Of [][]PastTopUp }

func (GetTopUps) answer() (a TopUps) { return a }

func init() {
	gob.Register(GetTopUps{})
	gob.Register(TopUps{})
}
