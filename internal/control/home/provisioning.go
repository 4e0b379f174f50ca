package home

import (
	"cmp"
	"time"

	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// provisioning carries out the operator's requests about subscribers: it creates them (put.go), changes them (change.go),
// describes them (query.go) and restores them from a backup (restore.go).
//
// Invariant: no request lowers a subscriber's epoch or version, not even one that deletes it and creates it again.
type provisioning struct {
	*env
	subscribers *subscribers
	sessions    *sessions
	addresses   *addresses
	directory   *directory
	plans       *plans
	bundles     *bundles
	profiles    *profiles
	allowances  *allowances
	topUps      *topUps
	books       *books
	claims      *claims
	auth        *authentication
	mobility    *mobility

	loaded         bool // a restore has reached the shard
	restoredUnixMs int64

	// These, and each subscriber's edited, are in no snapshot. A replica knows only of the operations that it has applied.
	operation      uint64 // the number of the latest
	firstOperation uint64
	clock          time.Duration // the shard's, at the latest
}

// BeginOperation gives the number of the operator's request that is about to be applied.
func (pv *provisioning) BeginOperation(number uint64) {
	pv.operation = number
	if pv.firstOperation == 0 {
		pv.firstOperation = number
	}
}

// SetOperations says how many the shard has carried out, which a snapshot does not tell its home.
func (pv *provisioning) SetOperations(count uint64) { pv.operation = count }

// SetClock gives the time of the operator's request that is about to be applied, by the shard's own clock.
func (s *State) SetClock(clock time.Duration) {
	s.Provisioning.setClock(clock)
	s.Rehoming.setClock(clock)
}

func (pv *provisioning) setClock(clock time.Duration) {
	pv.clock = clock
	pv.claims.dropOld(clock, pv.quota())
}

// knowsEditsFrom reports whether this replica has applied every operation from that one on, of so many in all.
func (pv *provisioning) knowsEditsFrom(number, operations uint64) bool {
	return number > operations || pv.firstOperation != 0 && number >= pv.firstOperation
}

// Info says whether the shard is closed, and how far its plans have come.
func (pv *provisioning) Info() admin.HomeInfo {
	return admin.HomeInfo{Closed: pv.closed, Loaded: pv.closed && pv.loaded, PlanRevision: pv.plans.revision, PlanDigest: pv.plans.digest()}
}

// rowFor returns the row in which to create a subscriber, which is a deleted one. A row stays in its realm, and one that is gone stays so.
func (pv *provisioning) rowFor(in *admin.Subscriber) Row {
	old, known := pv.subscribers.rowOf(in.IMSI)
	if known && !pv.subscribers.at(old).gone && pv.realmOf(pv.subscribers.at(old)) == cmp.Or(in.Realm, pv.self.Core()) {
		return old
	}
	row := pv.subscribers.add()
	pv.subscribers.name(row, in.IMSI)
	pv.subscribers.at(row).realm = in.Realm
	pv.subscribers.setDeleted(pv.subscribers.at(row), true)
	if known {
		pv.succeed(old, row)
	}
	return row
}

// succeed has one row of an IMSI go on from where another has come.
func (pv *provisioning) succeed(old, row Row) {
	was := pv.subscribers.at(old)
	floors := admin.Subscriber{SQN: was.sqn, Epoch: was.epoch, Version: was.version}
	if aka.UsedUp(was.sqn) {
		floors.SQN = 0
	}
	sub := pv.subscribers.at(row)
	sub.raise(&floors)
	sub.holder = sub.holder.OrLater(was.holder)
	pv.ledger.ShareSeen(uint32(old), uint32(row))
}
