package gateway

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// maxTallies is how many credit versions an uplink is counted under. A home remembers no more of a session.
const maxTallies = 64

// tally is the running count of what an uplink has taken under one credit version.
type tally struct {
	frame.Ack
	session session.ID
	epoch   session.Epoch // the highest that it was carried under
	waiting bool          // for a batch to its home
}

// tallies is an uplink's. Most never have a second.
type tallies struct {
	first tally
	later []*tally
}

// tallyOf returns the count under a credit version, which it begins if need be.
func (u *uplink) tallyOf(credit session.Version) *tally {
	fresh := tally{Ack: frame.Ack{By: u.Receiver, Credit: credit}, session: session.ID(u.Origin)}
	if u.first.By == 0 {
		u.first = fresh
	}
	if u.first.Credit == credit {
		return &u.first
	}
	for _, t := range slices.Backward(u.later) {
		if t.Credit == credit {
			return t
		}
	}
	t := new(tally)
	*t = fresh
	u.later = append(u.later[max(len(u.later)+1-maxTallies, 0):], t)
	return t
}

// count counts a packet that has been sent out, and has both its sender and its home told.
func (g *Gateway) count(p *phone, u *uplink, f *frame.Frame) {
	t := u.tallyOf(f.Origin.Credit)
	t.Taken += uint64(f.Packet.Size)
	t.epoch = max(t.epoch, f.Origin.Epoch)
	g.counts.add(t)
	g.owe(p, t, &f.Packet)
}

// Saved reports whether the homes have logged every byte that has been delivered.
func (g *Gateway) Saved() bool { return g.counts.saved() }
