package home

import (
	"bytes"
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// scanRows bounds the work of one scan, so that a search cannot hold up a storm.
const scanRows = 200_000

// Plans returns a copy of the plans.
func (s *State) Plans() []admin.Plan { return slices.Clone(s.plans) }

// Get describes those of the subscribers that this shard holds.
func (s *State) Get(imsis []session.IMSI) (found []admin.SubscriberInfo) {
	for _, imsi := range imsis {
		if _, sub := s.find(imsi); sub != nil {
			found = append(found, s.info(sub))
		}
	}
	return found
}

// Scan returns a page of subscribers.
func (s *State) Scan(q *admin.ScanSubscribers, sealer admin.KeySealer) (page admin.SubscriberPage) {
	prefix, row := []byte(q.Prefix), int(q.Cursor)
	for stop := min(s.subscribers.rows, row+scanRows); row < stop && len(page.Subscribers) < min(q.Limit, admin.MaxBatch); row++ {
		sub := s.subscribers.at(Row(row))
		if sub.deleted || !bytes.HasPrefix(sub.imsi[:], prefix) && !bytes.HasPrefix(sub.msisdn[:], prefix) {
			continue
		}
		info := s.info(sub)
		if q.WithKeys {
			info.SealedKeys = sealer.SealKeys(sub.imsi, sub.k, sub.opc)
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

func (sub *subscriber) keys() aka.Keys { return aka.Keys{K: sub.k, OPc: sub.opc} }

// vet says whether a subscriber may be challenged, and above which SQN.
func vet(sub *subscriber, resync bool, rand [16]byte, auts [14]byte) (floor uint64, cause session.Cause) {
	switch {
	case sub == nil:
		return 0, session.CauseUnknownSubscriber
	case sub.barred:
		return 0, session.CauseBarred
	case !resync:
		return 0, session.CauseNone
	}
	floor, ok := aka.Resync(sub.keys(), rand, auts)
	if !ok {
		return 0, session.CauseAuthentication
	}
	return floor, session.CauseNone
}

// NewVector uses up an SQN for a third party's AMF. rand comes from the log entry.
func (s *State) NewVector(q *admin.NewVector, rand [16]byte) admin.Vector {
	_, sub := s.find(q.IMSI)
	floor, cause := vet(sub, q.Resync, q.RAND, q.AUTS)
	if cause != session.CauseNone {
		return admin.Vector{Cause: cause}
	}
	sqn := sub.nextSQN(floor)
	if sqn == 0 {
		return admin.Vector{Cause: session.CauseAuthentication}
	}
	v := aka.NewVector(sub.keys(), sqn, rand, q.ServingNetwork)
	return admin.Vector{RAND: v.RAND, AUTN: v.AUTN, XRESStar: v.XRESStar, KAUSF: v.KAUSF}
}
