package home

import (
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/balance"
)

// A closed shard has no sessions, and nothing but Load writes its subscribers. So a load needs none of
// provisioning's checks, and one that is repeated after a kill finds only what the same backup has put there.

var errRestored = admin.Refusal{Reason: "it has been restored already, and is in use"}

// Closed reports whether the shard waits for the end of a restore.
func (en *env) Closed() bool { return en.closed }

// Load applies a part of a backup.
func (pv *provisioning) Load(r *admin.Load) (*admin.Results, error) {
	if !pv.closed {
		return nil, errRestored
	}
	pv.loaded = true
	if pv.plans.revision == 0 { // or else the first home is open, and has set a plan since
		for _, p := range r.Plans {
			pv.plans.store(p)
		}
	}
	results := make(admin.Results, len(r.Subscribers))
	for i := range results {
		results[i].Outcome = pv.load(&r.Subscribers[i])
	}
	return &results, nil
}

func (pv *provisioning) load(in *admin.Saved) admin.Outcome {
	plan := pv.plans.named(in.Plan)
	switch {
	case in.IMSI.Key() == 0 && (pv.HasRehomed() || len(pv.layout.Foreign) > 0) && pv.addresses.poolOf(in.FixedAddress) != nil:
		pv.addresses.poolOf(in.FixedAddress).reserve(in.FixedAddress)
		return admin.Unchanged
	case in.IMSI.Key() == 0:
		return admin.Invalid
	case plan < 0 && !in.Deleted:
		return admin.NoPlan
	}
	row, known := pv.subscribers.rowOf(in.IMSI)
	if !known {
		row = pv.rowFor(&in.Subscriber)
	}
	sub := pv.subscribers.at(row)
	sub.raise(&in.Subscriber)
	if pv.AtLevel(level.V6) {
		sub.holder = sub.holder.OrLater(in.Holder)
	}
	sub.barred = sub.barred || in.Barred
	if pv.AtLevel(level.V6) {
		pv.subscribers.loadIMS(row, in)
	}
	pv.topUps.inherit(in.IMSI, in.TopUps)
	if in.Deleted {
		return admin.Unchanged
	}
	if sub.deleted {
		pv.subscribers.setDeleted(sub, false)
		sub.prepaid = in.Prepaid
		pv.subscribers.setPlan(sub, uint16(plan))
		sub.merge(&in.Subscriber)
		pv.subscribers.renumbered(row, session.MSISDN{}, sub.msisdn)
		sub.version++
		pv.books.newCredit(sub, sub.version, in.BalanceBytes)
		sub.spent, sub.earlier = in.DebtBytes, in.DebtBytes
		sub.month, sub.monthSize, sub.thisMonth.Bytes = in.Allowances.Month, in.Allowances.MonthSize, in.Allowances.MonthBytes
		for _, b := range in.Allowances.Bundles {
			pv.bundles.add(sub.imsi, balance.Bundle{Grant: balance.Grant{Bytes: b.Bytes}, ExpiresUnix: b.ExpiresUnix})
		}
		if pv.AtLevel(level.V5) { // the backup may be from below it
			pv.allowances.convert(sub)
		}
	}
	if in.FixedAddress == 0 {
		return admin.Created
	}
	if pv.foreignBlockOf(in.FixedAddress) != nil {
		sub.fixed = in.FixedAddress
		return admin.Created
	}
	return pv.fixAddress(sub, in.FixedAddress)
}

// Open ends the restore, if that has not been done.
func (pv *provisioning) Open(r *admin.Open, unixMs int64) {
	if pv.closed {
		pv.restoredUnixMs = unixMs
		pv.auth.setSerial(r.Serial)
		pv.endRestore()
	}
}

// RestoredUnixMs is when the restore ended, or zero.
func (pv *provisioning) RestoredUnixMs() int64 { return pv.restoredUnixMs }
