package home

import (
	"crypto/sha256"
	"math"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// maxTopUps is how many top-up keys a shard remembers.
const maxTopUps = 1_000_000

type topUp struct {
	key   session.Tag // a digest of the operator's key
	imsi  session.IMSI
	bytes uint64
}

// topUps remembers the latest top-ups, so that a retry adds nothing.
type topUps struct {
	order []topUp
	byKey map[session.Tag]topUp
}

func (t *topUps) add(u topUp) {
	if t.byKey == nil {
		t.byKey = map[session.Tag]topUp{}
	}
	if len(t.order) == maxTopUps {
		delete(t.byKey, t.order[0].key)
		t.order = t.order[1:]
	}
	t.order, t.byKey[u.key] = append(t.order, u), u
}

func (t *topUps) code(c *wire.Codec) {
	order := t.order
	wire.List(c, &order, func(u *topUp, c *wire.Codec) {
		c.Fixed(u.key[:])
		c.Fixed(u.imsi[:])
		if wire.Int(c, &u.bytes); c.Reading() {
			t.add(*u)
		}
	})
}

func (s *State) topUp(sub *subscriber, ch *admin.Change) admin.Outcome {
	digest := sha256.Sum256([]byte(ch.Key))
	u := topUp{session.Tag(digest[:16]), sub.imsi, ch.Bytes}
	earlier, seen := s.topUps.byKey[u.key]
	switch {
	case seen && earlier == u:
		return admin.Unchanged
	case seen:
		return admin.KeyReused
	case !sub.prepaid:
		return admin.NotPrepaid
	case ch.Key == "" || ch.Bytes > math.MaxInt64-sub.allowance:
		return admin.Invalid
	}
	s.topUps.add(u)
	sub.allowance += ch.Bytes
	s.newProfile(sub)
	return admin.Updated
}

// Charge checks that a shard had the right to bill a record, and takes its
// bytes from the balance. It returns the subscriber's row.
func (s *State) Charge(from session.ShardID, b *peer.Bill) (Row, bool) {
	row, known := s.subscribers.rowOf(b.IMSI)
	if !known || b.Warrant != session.NewWarrant(&s.key, b.Session, b.IMSI, b.Epoch, from) {
		return 0, false
	}
	sub := s.subscribers.at(row)
	if b.Kind != session.UsageMetered || !sub.prepaid || b.CreditVersion != sub.creditVersion {
		return row, true
	}
	sub.spent += b.UplinkBytes + b.DownlinkBytes
	// A handover carries the count with it. After a resumption, or once the
	// balance is gone, the owner may know less than the ledger does.
	if l := s.sessions.Get(sub.latest); l != nil && l.epoch > b.Epoch && (l.proved != l.epoch || sub.spent >= sub.allowance) {
		s.feedProfile(sub)
	}
	return row, true
}
