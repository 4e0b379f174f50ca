package phone

import (
	"math"
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// A successor takes back what its predecessor had counted and not sent. Of one piece of a turn a mirror cannot know that, until the
// member that it has replaced says so. Those bytes are meanwhile unproven on a path of their own, which is in doubt. No record and no
// report has them, so they are lost unless that word comes. spec/lastpiece.pml is the model.

// Undelivered is a packet that a relayed phone has counted, and its edge is not known to have sent.
type Undelivered struct {
	From  session.Address
	Bytes uint64
	Paid  bool
	// MayHaveLeft says that it was of that piece.
	MayHaveLeft bool
	// Billed says that it had been handed back, and that a core has been told of it. No core lowers a count, so as many later bytes are free.
	Billed bool
}

// TakeBack takes such a packet off the counts and the spend of a phone that has just been restored. It was among the last that
// the phone took, so it is in the latest counts, and nobody has been told of it. If it may have left, SettleLastPiece must follow.
func (b *Beam) TakeBack(i Index, packet Undelivered) {
	p := b.phone(i)
	if p.flows == nil {
		return
	}
	if packet.Paid {
		p.takeBack(p.flows.received, packet)
	}
	p.takeBack(p.latestReceiptFrom(packet.From), packet)
}

// takeBack takes it off a count, which may be nil, and off its latest rises, so that no write-off takes it off again.
func (p *phone) takeBack(n *count, packet Undelivered) {
	u, bytes := &p.relayed.unproven, packet.Bytes
	if n.reading() < bytes {
		return
	}
	if packet.Billed { // it is in no rise
		if p.proven(n).Bytes >= bytes {
			p.uncount(n, bytes)
		}
		return
	}
	u.noteUnsent(n, bytes) // a last state may have listed them
	for i := range slices.Backward(u.rises) {
		if r := &u.rises[i]; r.count == n && r.path != u.lastPiece {
			part := min(r.bytes, bytes)
			r.bytes -= part
			bytes -= part
		}
	}
	if !packet.MayHaveLeft || len(u.lent) > 0 {
		p.uncount(n, packet.Bytes)
		return
	}
	if u.lastPiece == nil {
		u.lastPiece = &Path{InDoubt: true, unrecorded: true}
	}
	u.rises = append(u.rises, rise{n, u.lastPiece, 1, packet.Bytes})
}

// SettleLastPiece makes a phone's part of that piece unproven at its gNB, as if it had just been sent. With a nil reopen it is lost.
func (b *Beam) SettleLastPiece(now mono.Time, i Index, reopen Reopen) {
	if b.phone(i).relayed.unproven.lastPiece != nil {
		b.at(now, i).settleLastPiece(reopen)
	}
}

func (p *phone) settleLastPiece(reopen Reopen) {
	u := &p.relayed.unproven
	piece := u.lastPiece
	if u.lastPiece = nil; piece == nil {
		return
	}
	var path *Path
	var round uint64
	if reopen != nil && u.path != nil {
		path, round = reopen(u.path.GNB, math.MaxUint64)
	}
	if path == nil {
		p.writeOff(func(r rise) bool { return r.path == piece })
		return
	}
	for i := range u.rises {
		if r := &u.rises[i]; r.path == piece {
			r.path, r.round = path, round
		}
	}
	p.outdate()
}
