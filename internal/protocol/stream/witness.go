package stream

import (
	"cmp"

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
// the peer has sent what this one has taken, and has taken what this one has dropped. Only the first has a sum.
type Witness [Waiting]Point

// Code implements wire.Coder.
func (w *Witness) Code(c *wire.Codec) {
	for lane := range w {
		wire.Int(c, &w[lane].At)
		wire.Int(c, &w[lane].Sum)
	}
}

// Witness returns what a shard in that role can show of a peer.
func (s *Set) Witness(as Role, peer session.ShardID) (w Witness) {
	for lane := range Waiting {
		if k := (Key{peer, lane}); as.sends(lane) {
			w[lane].At = s.End(k) - Position(s.Kept(k))
		} else {
			w[lane] = s.Taken(k)
		}
	}
	return w
}

// Lacks reports whether a shard in that role has not come as far as a peer has seen it, or has come by other entries.
func (s *Set) Lacks(as Role, peer session.ShardID, w Witness) bool {
	for lane := range Waiting {
		if k := (Key{peer, lane}); as.sends(lane) && cmp.Or(s.out[k], &Outbox{}).lacks(w[lane]) || !as.sends(lane) && s.Next(k) < w[lane].At {
			return true
		}
	}
	return false
}
