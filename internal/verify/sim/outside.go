package sim

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

// This file checks what phones, far ends and the billing consumer see.

// account is what the checker knows of a subscriber.
type account struct {
	tenures        map[session.Epoch]*tenure
	servedEpoch    session.Epoch // the highest
	renouncedBelow session.Epoch // the latest that its phone has taken on an offer
	profiles       map[session.Version]session.Profile
	revisions      []revision
	barredAt       time.Duration // never unless it is certainly barred

	// mayLoseSession is set once it has been deleted, or its SIM has been in two phones.
	mayLoseSession bool
	// dialling has its next phone attach for an emergency alone.
	dialling bool
	// lies is set once its phone has split.
	lies bool
	// carriedBy has every shard that has served or anchored it.
	carriedBy       map[session.ShardID]bool
	anchoredAddress session.Address // its latest, whose anchor may change

	records []*record
	books
	// When the last packets to get through from and to the far end were sent.
	lastUplink, lastDownlink time.Duration
}

func newAccount() account {
	return account{
		tenures: map[session.Epoch]*tenure{}, profiles: map[session.Version]session.Profile{}, carriedBy: map[session.ShardID]bool{},
		barredAt: never, books: books{balances: map[session.Version]*balance{}},
	}
}

// revision is a profile version, and a time by which the home had committed it.
type revision struct {
	version session.Version
	at      time.Duration
	deleted bool // the change was a deletion
}

// record is a usage record that a phone has submitted.
type record struct {
	id            session.RecordID
	units         uint32
	by            *handset
	saved, billed bool
}

func (a *account) record(id session.RecordID) *record {
	for _, r := range a.records {
		if r.id == id {
			return r
		}
	}
	return nil
}

// view is what a phone has been told.
type view struct {
	served   bool
	session  session.ID
	address  session.Address
	stamp    phone.Stamp    // the latest
	fence    session.Epoch  // the highest that it has seen, or holds a ticket for
	target   session.CoreID // of its ticket
	barred   bool
	noCredit bool
	refusal  session.Cause // the latest
	events   []phone.Event

	renounced   session.Epoch // all below this
	renouncedAt time.Duration
}

func (h *handset) noteSubmitted(id session.RecordID, units uint32) {
	if h.sub.record(id) != nil {
		h.w.fail("usage_exactly_once", "%v reuses the record identity %x", h, id)
	}
	h.sub.records = append(h.sub.records, &record{id: id, units: units, by: h})
}

// Event implements phone.Observer.
func (h *handset) Event(_ mono.Time, _ phone.Index, e phone.Event) {
	if h.recalling {
		return
	}
	w := h.w
	w.log("%v sees %+v", h, e)
	h.events = append(h.events, e)
	if w.onlooker != nil {
		w.onlooker.event(h, e)
	}
	switch e.Kind {
	case phone.Attached:
		h.checkAttached(&e)
	case phone.Arrived:
		h.checkArrived(&e)
	case phone.Left:
		h.served, h.target, h.fence = false, e.Target, max(h.fence, e.NextEpoch)
		if e.Renounced {
			w.mark("renounced")
			h.renounced, h.renouncedAt = e.NextEpoch, w.now
			h.sub.tenures[e.NextEpoch].offeredTo = h
			h.sub.renouncedBelow = max(h.sub.renouncedBelow, e.NextEpoch)
		} else if next := h.sub.tenures[e.NextEpoch]; next != nil {
			next.ticketTo = h
		}
	case phone.Told:
		h.checkStamp(e.Stamp)
		h.barred, h.noCredit = e.Barred, e.NoCredit
	case phone.Saved:
		h.sub.record(e.Record).saved = true
	case phone.Refused:
		w.mark("refused: " + e.Cause.String())
		h.refusal = e.Cause
	case phone.Ended:
		if e.Cause != session.CauseNone && !h.sub.mayLoseSession {
			w.fail("identity_and_address", "%v has lost its session: %v", h, e.Cause)
		}
		h.served, h.address = false, 0
	case phone.Stale:
		w.mark("a phone rejects a stale record")
	}
}

func (h *handset) checkAttached(e *phone.Event) {
	for _, other := range h.w.handsets {
		ended := other.sub.mayLoseSession // though its phone may not have heard
		if other.address == e.Address && other.sub != h.sub && other == other.sub.handset && !ended {
			h.w.fail("identity_and_address", "%v and %v both hold %v", h, other, e.Address)
		}
	}
	h.w.mark("attached")
	h.session, h.address = e.Session, e.Address
	h.beServed(e)
}

func (h *handset) checkArrived(e *phone.Event) {
	switch w := h.w; {
	case e.Session != h.session || e.Address != h.address:
		w.fail("identity_and_address", "%v left as %x on %v and arrived as %x on %v", h, h.session, h.address, e.Session, e.Address)
	case e.Resumed:
		w.mark("resumed")
	case h.target == 0:
		w.mark("found its core again")
	case e.Stamp.Node.Core() != h.target || e.Stamp.Epoch != h.fence:
		w.fail("atomic_handover", "%v has a ticket for epoch %d at core %d, and is served by %+v", h, h.fence, h.target, e.Stamp)
	default:
		w.mark("handed over")
	}
	h.beServed(e)
}

func (h *handset) beServed(e *phone.Event) {
	h.checkStamp(e.Stamp)
	h.w.noteCarriers(h.sub, e.Stamp.Node.Shard(), e.Address)
	h.served, h.target, h.barred, h.noCredit, h.refusal = true, 0, e.Barred, e.NoCredit, session.CauseNone
}

// checkStamp judges a message that the phone has accepted.
func (h *handset) checkStamp(s phone.Stamp) {
	switch t := h.sub.tenures[s.Epoch]; {
	case s.Epoch < h.fence:
		h.w.fail("stale_rejected", "%v accepts %+v after epoch %d", h, s, h.fence)
	case t == nil || t.shard != s.Node.Shard():
		h.w.fail("single_owner", "%v accepts %+v, which was never granted", h, s)
	case s.Version < h.stamp.Version:
		h.w.fail("profile_order", "%v is served by %+v after %+v", h, s, h.stamp)
	}
	h.stamp, h.fence = s, s.Epoch
}

// Packet implements phone.Observer.
func (h *handset) Packet(_ mono.Time, _ phone.Index, from phone.Stamp, carried session.Epoch, ip []byte) {
	if h.recalling {
		return
	}
	h.checkStamp(from)
	if session.Packet(ip).Destination() != h.address {
		h.w.fail("identity_and_address", "%v on %v gets a packet for %v", h, h.address, session.Packet(ip).Destination())
	}
	h.w.taken(h.sub, h.counter, carried, ip)
}

// checkBar judges one end of a packet that got through.
func (w *world) checkBar(s *subscriber, p *packet) {
	if s != nil && p.sentAt-s.barredAt > w.revocationLimit {
		w.fail("revocation", "%v was barred by %v, and a packet sent at %v got through", s.sim.IMSI, s.barredAt, p.sentAt)
	}
}

// checkCharge judges a record that the billing consumer reads for the first time.
func (w *world) checkCharge(c *admin.Charge) {
	u, s := &c.Usage, w.byIMSI[c.Usage.IMSI]
	w.log("billed %+v", *c)
	if w.onCharge != nil {
		w.onCharge(c)
	}
	if u.Kind == session.UsageMetered {
		w.checkBytes(s, u)
		return
	}
	if u.Kind == session.UsageText || u.Kind == session.UsageTextIn {
		w.texting.billed[billedTo{s, u.Kind}] += int(u.Units)
		return
	}
	t := s.tenures[u.Epoch]
	if t == nil || t.ID != u.Session || t.shard != c.Served {
		w.fail("usage_exactly_once", "%+v is billed by a shard that did not hold that epoch", *c)
	}
	r := s.record(u.ID)
	if r == nil || r.units != u.Units || r.billed {
		w.fail("usage_exactly_once", "%+v is billed twice, or was never submitted", *u)
		return
	}
	r.billed = true
	w.mark("record billed")
}
