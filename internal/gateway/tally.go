package gateway

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

// maxTallies is how many credit versions an uplink is counted under, besides its first. To begin another it
// closes the earliest, and takes no more packets under that. Its count still goes home.
const maxTallies = 64

// tally is the running count of what an uplink has taken under one credit version.
type tally struct {
	frame.Ack
	session    session.ID
	epoch      session.Epoch   // the highest that it was carried under
	waiting    bool            // for a batch to its home
	unmirrored bool            // it has risen since the last batch to the sibling
	foreign    bool            // a sibling made it, and this node hands it in
	home       session.ShardID // that it last waited for
	slot       slot            // zero unless it is waiting, or has packets that are unwritten
	unwritten  uint32          // packets
	roseAt     mono.Time       // when it began to wait
	lastAt     mono.Time       // when it last rose
	steps      *steps          // nil unless it has risen during a long wait
	ims        *tally          // nil until an IMS session has sent something
}

// imsPart returns the count of the tally's bytes that are of an IMS session. It goes home as any other does.
func (t *tally) imsPart() *tally {
	if t.ims == nil {
		t.ims = &tally{Ack: frame.Ack{By: t.By, Credit: t.Credit | session.IMSPart}, session: t.session}
	}
	t.ims.epoch = t.epoch
	return t.ims
}

// uplink returns a value of the tally as a batch has it, which goes to that home from that incarnation.
func (t *tally) uplink(home session.ShardID, latest frame.Incarnation, s step) peer.Uplink {
	return peer.Uplink{Serial: peer.SerialAt(home, t.session), Credit: t.Credit, Epoch: s.epoch, Bytes: s.bytes, Before: latest.Life() - t.By.Life()}
}

// tallies is an uplink's. Most never have a second.
type tallies struct {
	first  tally
	later  []*tally
	closed session.Version // no tally begins under this credit version, or an earlier one
}

// findTally returns the count under a credit version, or nil.
func (u *uplink) findTally(credit session.Version) *tally {
	if u.first.By != 0 && u.first.Credit == credit {
		return &u.first
	}
	for _, t := range slices.Backward(u.later) {
		if t.Credit == credit {
			return t
		}
	}
	return nil
}

// isClosed reports whether a credit version that has no tally may have had one.
func (u *uplink) isClosed(credit session.Version) bool { return u.closed != 0 && credit <= u.closed }

func (u *uplink) emptyTally(credit session.Version) tally {
	return tally{Ack: frame.Ack{By: u.Receiver, Credit: credit}, session: session.ID(u.Origin)}
}

// tallyOf returns the count under a credit version, which it begins if it may, or nil.
func (u *uplink) tallyOf(credit session.Version) *tally {
	t := u.findTally(credit)
	switch {
	case t != nil || u.isClosed(credit):
		return t
	case u.first.By == 0:
		u.first = u.emptyTally(credit)
		return &u.first
	case len(u.later) == maxTallies:
		u.closed, u.later = max(u.closed, u.later[0].Credit), u.later[1:]
	}
	t = new(u.emptyTally(credit))
	u.later = append(u.later, t)
	return t
}
