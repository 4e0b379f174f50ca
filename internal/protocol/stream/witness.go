package stream

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// Role is what a shard is to a peer. A home sends the feed, and a holder the other lanes.
type Role bool

// The roles.
const (
	Home   Role = true
	Holder Role = false
)

func (r Role) sends(lane Lane) bool { return (lane == Feed) == (r == Home) }

// Witness is how far a peer's log has once come in each lane, as this shard's log shows:
// the peer has sent what this one has taken, and has taken what this one has dropped.
type Witness [Waiting]Position

// Code implements wire.Coder.
func (w *Witness) Code(c *wire.Codec) {
	for lane := range w {
		wire.Int(c, &w[lane])
	}
}

// Witness returns what a shard in that role can show of a peer.
func (s *Set) Witness(as Role, peer session.ShardID) (w Witness) {
	for lane := range Waiting {
		if k := (Key{peer, lane}); as.sends(lane) {
			w[lane] = s.End(k) - Position(s.Kept(k))
		} else {
			w[lane] = s.Next(k)
		}
	}
	return w
}

// Lacks reports whether a shard in that role has not come as far as a peer has seen it.
func (s *Set) Lacks(as Role, peer session.ShardID, w Witness) bool {
	for lane := range Waiting {
		if k := (Key{peer, lane}); as.sends(lane) && s.Vouched(k) < w[lane] || !as.sends(lane) && s.Next(k) < w[lane] {
			return true
		}
	}
	return false
}
