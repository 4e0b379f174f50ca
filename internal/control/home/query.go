package home

import (
	"bytes"
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// scanRows bounds the work of one scan, so that a search cannot hold up a storm.
const scanRows = 200_000

// Plans returns a copy of the plans.
func (s *State) Plans() []admin.Plan { return slices.Clone(s.plans) }

// Has reports whether this shard holds a subscriber.
func (s *State) Has(imsi session.IMSI) bool {
	_, sub := s.find(imsi)
	return sub != nil
}

// NumbersTaken returns the places in q of the numbers that some other subscriber of this shard has.
func (s *State) NumbersTaken(q *admin.CheckNumbers) (taken admin.NumbersTaken) {
	for i, wish := range q.Numbers {
		holders := s.subscribers.holdersOf(wish.MSISDN)
		if holders == 0 {
			continue
		}
		_, sub := s.find(wish.IMSI)
		if holders > 1 || sub == nil || sub.msisdn != wish.MSISDN {
			taken.Places = append(taken.Places, i)
		}
	}
	return taken
}

// Get describes those of the subscribers that this shard holds.
func (s *State) Get(q *admin.GetSubscribers) (found []admin.SubscriberInfo) {
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		switch _, sub := s.find(imsi); {
		case sub != nil:
			found = append(found, s.info(sub))
		case q.WithDeleted:
			if left := len(s.topUps.of(imsi)); left > 0 {
				found = append(found, admin.SubscriberInfo{IMSI: imsi, LeftTopUps: left})
			}
		}
	}
	return found
}

// TopUps returns the top-ups that this shard remembers of each subscriber.
func (s *State) TopUps(q *admin.GetTopUps) (past admin.TopUps) {
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		past.Of = append(past.Of, s.topUps.of(imsi))
	}
	return past
}

// Scan returns a page of subscribers.
func (s *State) Scan(q *admin.ScanSubscribers, sealer admin.KeySealer) (page admin.SubscriberPage) {
	prefix, row := []byte(q.Prefix), int(q.Cursor)
	topUps := 0
	for stop := min(s.subscribers.rows, row+scanRows); row < stop && topUps < admin.MaxPastTopUps && len(page.Subscribers) < min(q.Limit, admin.MaxBatch); row++ {
		sub := s.subscribers.at(Row(row))
		if sub.deleted || !bytes.HasPrefix(sub.imsi[:], prefix) && !bytes.HasPrefix(sub.msisdn[:], prefix) {
			continue
		}
		info := s.info(sub)
		if q.WithKeys {
			// They are read with the balance, so that a backup has both a top-up's bytes and its key, or neither.
			past := s.topUps.of(sub.imsi)
			info.SealedKeys, topUps = sealer.SealKeys(&admin.Subscriber{IMSI: sub.imsi, K: sub.k, OPc: sub.opc, TopUps: past}), topUps+len(past)
		}
		page.Subscribers = append(page.Subscribers, info)
	}
	page.Next, page.End = uint32(row), row >= s.subscribers.rows
	return page
}

func (s *State) info(sub *subscriber) admin.SubscriberInfo {
	info := admin.SubscriberInfo{
		IMSI: sub.imsi, MSISDN: sub.msisdn, Plan: s.plans[sub.plan].Name, Anchor: sub.anchor,
		Profile: s.profile(sub), BalanceBytes: int64(sub.allowance - sub.spent),
		FixedAddress: sub.fixed, SQN: sub.sqn, Epoch: sub.epoch,
	}
	if l := s.sessions.Get(sub.latest); l != nil {
		info.Session = admin.SessionInfo{
			ID: l.id, Address: l.address, Owner: l.owner, Epoch: l.epoch,
			Target: l.grant.Target, TargetEpoch: l.grant.Epoch, Recalled: l.recalled,
			Recent: slices.DeleteFunc(slices.Clone(l.recent[:]), func(t admin.Transfer) bool { return t.Epoch == 0 }),
		}
	}
	return info
}
