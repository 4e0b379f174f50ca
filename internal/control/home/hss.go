package home

import (
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// hss is the replicated part of the IMS's HSS: which S-CSCF has each subscriber. Its challenges share the SQN with those of 5G.
//
// Invariant: a subscriber that is barred or deleted, or whose keys or number are not those that it registered with, is unassigned or terminating.
// So is one that has given up an address since, for a P-CSCF may know it by that (TS 33.203 T.4).
// It stays terminating until that S-CSCF has been told, and cannot register there meanwhile, so the word never ends a later registration.
type hss struct {
	*env
	subscribers *subscribers
	directory   *directory
	auth        *authentication
}

// terminationKey orders the terminating rows by their S-CSCFs.
func terminationKey(scscf session.SCSCF, row Row) uint64 { return uint64(scscf)<<32 | uint64(row) }

// setIMS replaces a row's registration.
func (t *subscribers) setIMS(row Row, r session.IMSRegistration) {
	sub := t.at(row)
	if sub.ims.State == session.IMSTerminating {
		t.terminating.Delete(terminationKey(sub.ims.SCSCF, row))
	}
	sub.ims = r
	if r.State == session.IMSTerminating {
		t.terminating.Insert(terminationKey(r.SCSCF, row))
	}
}

// terminateIMS has a listed subscriber's S-CSCF told to drop it, if it has one.
func (t *subscribers) terminateIMS(sub *subscriber) {
	if r := sub.ims; r.Assigned() {
		row, _ := t.rowOf(sub.imsi)
		r.State = session.IMSTerminating
		t.setIMS(row, r)
	}
}

// loadIMS terminates the registration of one of a backup's copies, since no session is restored. That of the living copy counts, in whichever order they come.
func (t *subscribers) loadIMS(row Row, in *admin.Saved) {
	sub := t.at(row)
	if in.IMS.Assigned() && (!in.Deleted || !sub.ims.Assigned()) {
		t.setIMS(row, in.IMS)
		t.terminateIMS(sub)
	}
}

// Find answers the request.
func (h *hss) Find(q *admin.FindIMS) (found admin.IMSProfiles) {
	for _, user := range q.Users {
		found.Of = append(found.Of, h.find(user))
	}
	return found
}

func (h *hss) find(user admin.IMSUser) admin.IMSProfile {
	if user.Number.Key() != 0 {
		row, held := h.subscribers.holderOf(user.Number)
		if !held {
			return admin.IMSProfile{}
		}
		return h.subscribers.at(row).imsProfile()
	}
	if _, sub := h.subscribers.find(user.IMSI); sub != nil {
		return sub.imsProfile()
	}
	if !h.HasRehomed() {
		return admin.IMSProfile{}
	}
	return admin.IMSProfile{Referral: h.directory.HomeOf(user.Realm, user.IMSI)}
}

// holderOf returns the one row that has a number.
func (t *subscribers) holderOf(n session.MSISDN) (Row, bool) {
	holders := t.byNumber.Get(n.Key())
	return holders.rows, holders.count == 1
}

func (sub *subscriber) imsProfile() admin.IMSProfile {
	if sub.deleted {
		return admin.IMSProfile{IMSI: sub.imsi}
	}
	return admin.IMSProfile{Held: true, Barred: sub.barred, IMSI: sub.imsi, Number: sub.msisdn, Registration: sub.ims}
}

// Change applies the request. Each challenge's RAND follows from the log entry's seed.
func (h *hss) Change(r *admin.ChangeIMS, seed [16]byte) *admin.IMSResults {
	results := make([]admin.IMSResult, len(r.Changes))
	for i := range r.Changes {
		if ch := &r.Changes[i]; ch.Action == admin.IMSTerminated {
			h.terminated(ch)
		} else {
			rand := sha256.Sum256(binary.BigEndian.AppendUint32(seed[:], uint32(i)))
			results[i] = h.change(ch, [16]byte(rand[:]))
		}
	}
	return &admin.IMSResults{Of: results}
}

func (h *hss) terminated(ch *admin.IMSChange) {
	if int(ch.Row) >= h.subscribers.rows {
		return
	}
	if r := h.subscribers.at(Row(ch.Row)).ims; r.State == session.IMSTerminating && r.SCSCF == ch.SCSCF {
		h.subscribers.setIMS(Row(ch.Row), session.IMSRegistration{})
	}
}

func (h *hss) change(ch *admin.IMSChange, rand [16]byte) admin.IMSResult {
	row, sub := h.subscribers.find(ch.Vector.IMSI)
	if sub == nil {
		return admin.IMSResult{Cause: session.CauseUnknownSubscriber}
	}
	was := sub.ims
	own, leaves := was.SCSCF == ch.SCSCF, ch.Action == admin.IMSDeregister || ch.Action == admin.IMSFail
	result := admin.IMSResult{Was: was, Now: session.IMSRegistration{NumberKey: sub.msisdn.Key(), SCSCF: ch.SCSCF, State: session.IMSAssigned}}
	switch {
	case leaves && own && (ch.Action == admin.IMSDeregister || was.State == session.IMSAssigned) && was.State != session.IMSTerminating:
		result.Now = session.IMSRegistration{}
	case leaves:
		result.Now = was
	case sub.barred:
		result.Cause = session.CauseBarred
	case own && was.State == session.IMSTerminating:
		result.Cause = session.CauseHomeBusy
	case ch.Action == admin.IMSChallenge:
		var sqn uint64
		if _, sqn, result.Cause = h.auth.useSQN(&ch.Vector); sqn != 0 {
			result.Quintet = new(aka.NewQuintet(sub.keys(), sqn, rand))
		}
		if own {
			result.Now = was
		}
	case was.Assigned() && !own:
		result.Cause = session.CauseMovedOn
	case ch.Action == admin.IMSRegister:
		result.Now.State = session.IMSRegistered
	}
	if result.Cause == session.CauseNone {
		h.subscribers.setIMS(row, result.Now)
	}
	return result
}

// terminationLease is how long the node that has taken a termination has for it, before another may try.
const terminationLease = 3 * time.Second

// TakeTerminations answers the request.
func (l *Leader) TakeTerminations(now mono.Time, q *admin.TakeTerminations) (taken admin.IMSTerminations) {
	maps.DeleteFunc(l.terminations, func(_ uint64, at mono.Time) bool { return now.Sub(at) >= terminationLease })
	table := l.state.subscribers
	for _, scscf := range q.SCSCFs {
		room := admin.MaxIMSBatch
		table.terminating.Ascend(terminationKey(scscf, 0), func(key uint64) bool {
			if session.SCSCF(key>>32) != scscf {
				return false
			}
			if _, leased := l.terminations[key]; !leased {
				sub := table.at(Row(key))
				taken.Of = append(taken.Of, admin.IMSTermination{IMSI: sub.imsi, Row: uint32(key), Registration: sub.ims, Barred: sub.barred})
				l.terminations[key] = now
				room--
			}
			return room > 0
		})
	}
	return taken
}

// VetIMS completes a request before it is logged.
func (l *Leader) VetIMS(now mono.Time, r *admin.ChangeIMS) {
	for i := range r.Changes {
		if v := &r.Changes[i].Vector; v.Resync {
			l.VetVector(now, v)
		}
	}
}

// IMSChanged notes the challenges that have just been made, and the terminations that are over.
func (l *Leader) IMSChanged(now mono.Time, r *admin.ChangeIMS, results *admin.IMSResults) {
	for i, ch := range r.Changes {
		if q := results.Of[i].Quintet; q != nil {
			l.VectorMade(now, ch.Vector.IMSI, &admin.Vector{RAND: q.RAND})
		}
		if ch.Action == admin.IMSTerminated {
			delete(l.terminations, terminationKey(ch.SCSCF, Row(ch.Row)))
		}
	}
}
