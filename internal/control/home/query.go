package home

import (
	"bytes"
	"cmp"
	"slices"
	"sync"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// scanRows bounds the work of one scan, so that a search cannot hold up a storm.
const scanRows = 200_000

// Has reports whether this shard holds a subscriber. While it is closed, it may be about to hold anybody.
func (pv *provisioning) Has(imsi session.IMSI) bool {
	_, sub := pv.subscribers.find(imsi)
	return sub != nil || pv.closed
}

// NumbersTaken returns the places in q of the numbers that some other subscriber of this shard has.
func (s *State) NumbersTaken(q *admin.CheckNumbers) (taken admin.NumbersTaken) {
	taken.Prefixes = len(s.layout.Issuers)
	inFlight := sync.OnceValue(s.Rehoming.numbersInFlight)
	for i, wish := range q.Numbers {
		holders := s.subscribers.holdersOf(wish.MSISDN)
		if holders == 0 {
			continue
		}
		if inFlight()[wish.MSISDN.Key()] {
			taken.InFlight = append(taken.InFlight, i)
			continue
		}
		_, sub := s.subscribers.find(wish.IMSI)
		if holders > 1 || sub == nil || sub.msisdn.Key() != wish.MSISDN.Key() {
			taken.Places = append(taken.Places, i)
		}
	}
	return taken
}

// Get describes those of the subscribers that this shard holds.
func (pv *provisioning) Get(q *admin.GetSubscribers) (found []admin.SubscriberInfo) {
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		row, known := pv.subscribers.rowOf(imsi)
		if known && (q.WithDeleted || !pv.subscribers.at(row).deleted) {
			found = append(found, pv.info(pv.subscribers.at(row)))
		}
	}
	return found
}

// Get returns the top-ups that this shard remembers of each subscriber.
func (t *topUps) Get(q *admin.GetTopUps) (past admin.TopUps) {
	for _, imsi := range q.IMSIs[:min(len(q.IMSIs), admin.MaxBatch)] {
		past.Of = append(past.Of, t.of(imsi, q.Skip))
	}
	return past
}

// Scan returns a page of subscribers, as they are after so many operations.
func (pv *provisioning) Scan(q *admin.ScanSubscribers, operations uint64, sealer admin.KeySealer) admin.SubscriberPage {
	page := admin.SubscriberPage{Operations: operations, Serial: pv.auth.serial, Rehomings: pv.layout.Finished, Rehoming: pv.layout.Open}
	prefix, editedFrom := []byte(q.Prefix), q.EditedFrom
	if !pv.knowsEditsFrom(editedFrom, operations) {
		editedFrom = 0
	}
	row, topUps := int(q.Cursor), 0
	number, numbered := q.Number.International(), q.Number.Key() != 0
	if numbered && pv.subscribers.holdersOf(number) == 0 {
		row = pv.subscribers.rows
	}
	for stop := min(pv.subscribers.rows, row+scanRows); row < stop && topUps < admin.TopUpsAtOnce && len(page.Subscribers)+len(page.Departed) < min(q.Limit, admin.MaxBatch); row++ {
		sub := pv.subscribers.at(Row(row))
		if sub.gone && q.WithKeys && q.EditedFrom == 0 {
			page.Departed = append(page.Departed, admin.Departed{IMSI: sub.imsi.Key(), Realm: sub.realm})
		}
		if sub.gone || q.MaybeDoubled && !sub.maybeDoubled || sub.deleted && !q.WithKeys && !q.MaybeDoubled || sub.edited < editedFrom || !sub.begins(prefix) {
			continue
		}
		if numbered && sub.msisdn.International() != number || q.Plan != "" && pv.plans.list[sub.plan].Name != q.Plan {
			continue
		}
		if q.Strays != nil && !q.Strays.Has(sub.imsi, cmp.Or(sub.realm, pv.self.Core())) {
			continue
		}
		info := pv.info(sub)
		info.JustDeleted = sub.deleted && sub.edited > q.Lately
		if q.WithKeys {
			// They are read with the balance, so that a backup has both a top-up's bytes and its key, or neither.
			info.TopUps = pv.topUps.count(sub.imsi)
			info.SealedKeys, topUps = sealer.SealKeys(&admin.Subscriber{IMSI: sub.imsi, K: sub.k, OPc: sub.opc, TopUps: pv.topUps.of(sub.imsi, 0)}), topUps+info.TopUps
		}
		page.Subscribers = append(page.Subscribers, info)
	}
	page.Next, page.End = uint32(row), row >= pv.subscribers.rows
	if page.End && q.WithKeys {
		page.Plans = pv.plans.List()
	}
	return page
}

// begins reports whether the IMSI or the number begins with a prefix, which may have 00 before a number's country code.
func (sub *subscriber) begins(prefix []byte) bool {
	number, dialled := bytes.CutPrefix(prefix, []byte("00"))
	return bytes.HasPrefix(sub.imsi[:], prefix) || bytes.HasPrefix(sub.msisdn[:], prefix) ||
		dialled && len(number) > 0 && bytes.HasPrefix(sub.msisdn[:], number)
}

func (pv *provisioning) info(sub *subscriber) admin.SubscriberInfo {
	info := admin.SubscriberInfo{
		Realm: sub.realm, IMSI: sub.imsi, MSISDN: sub.msisdn, Plan: pv.plans.list[sub.plan].Name, Anchor: sub.anchor,
		Profile: pv.profiles.of(sub), BalanceBytes: sub.balance(), HeldBytes: pv.books.unusable(sub),
		Allowances: pv.bundles.allowances(sub), PastAllowance: pv.profiles.pastAllowance(sub),
		FixedAddress: sub.fixed, SQN: sub.sqn, Epoch: sub.epoch, Holder: sub.holder, IMS: sub.ims,
		MovedAt: pv.topUps.peek(sub.imsi).movedAt, Deleted: sub.deleted, MaybeDoubled: pv.mayBeDoubled(sub),
	}
	if sub.deleted {
		info.TopUps = pv.topUps.count(sub.imsi)
	}
	if l := pv.sessions.Get(sub.latest); l != nil {
		info.Session = admin.SessionInfo{
			ID: l.id, Address: l.address, Owner: l.owner, Epoch: l.epoch,
			Target: l.grant.Target, TargetEpoch: l.grant.Epoch, Recalled: l.recalled, OfLastHolder: pv.books.isOfLastHolder(l),
			Recent: slices.DeleteFunc(slices.Clone(l.recent[:]), func(t admin.Transfer) bool { return t.Epoch == 0 }),
		}
	}
	return info
}

// isOfLastHolder reports whether a session was terminated before its subscriber's credit version began, as by the deletion of an earlier one with that IMSI.
func (bk *books) isOfLastHolder(l *liveSession) bool {
	t := bk.tabs.Get(l.id)
	return l.terminated && t != nil && !t.MayKnowBalance(t.Ownership.Epoch) // its parking raises l.epoch
}
