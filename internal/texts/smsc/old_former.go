package smsc

import (
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A text that a core had saved below level 6 may come home after its sender's deletion, or after its SIM was replaced. If it is from before that,
// it still goes out, from the number that it had, and is billed to its session.

const (
	maxFormers   = 16
	maxRekeyings = 16
)

// isFormerHolders reports whether a part was sent by an earlier holder. Session ids are in order only under one prefix,
// so the epoch decides. A sealed part may have none, but opens only under a subscriber's last session.
func (t *tenure) isFormerHolders(p *text.Proof) bool {
	switch {
	case t.generation == 0:
		return p.ID <= t.deletedIn
	case p.Epoch == 0:
		return p.ID == t.deletedIn
	}
	return p.Epoch <= t.generation
}

// former is a deleted subscriber, for as long as some core may have parts of its.
type former struct {
	tenure
	number text.Address
	last   session.ID
	unixMs int64 // of its deletion. A cut-off core saves texts after that, when the number may be another's.
}

func (f *former) code(c *wire.Codec) {
	wire.Int(c, &f.deletedIn)
	wire.Int(c, &f.generation)
	f.number.Code(c)
	wire.Int(c, &f.last)
	wire.Int(c, &f.unixMs)
}

func (s *State) isDoneWith(f former) bool { return !s.home.HasSession(f.last) }

// Removing precedes a deletion, and notes the subscriber's number on all that it has yet to send. last is its last session.
func (s *State) Removing(imsi session.IMSI, last session.ID) {
	subscriber, _ := s.home.Correspondent(imsi)
	if !s.home.HasSession(last) || !s.AwaitsOldCores() {
		return
	}
	a := s.account(text.Subscriber(imsi))
	a.formers = append(a.formers[max(len(a.formers)+1-maxFormers, 0):], former{a.tenure, subscriber.Number, last, s.unixMs})
	for part := range a.parts {
		if part.formerNumber == "" {
			part.formerNumber = subscriber.Number
		}
	}
}

// attribute gives a former holder's part that one's number, or voids it.
func (s *State) attribute(a *account, part *arrival) {
	var sender former
	for _, f := range a.formers {
		if !f.isFormerHolders(&part.Proof) {
			sender = f
		}
	}
	if sender.number == "" || part.UnixMs > sender.unixMs || !s.home.HasSession(part.Proof.ID) {
		part.void()
		return
	}
	part.formerNumber = sender.number
}

// renameJoin keeps a former holder's join from the next one's parts.
func (s *State) renameJoin(a *account, j *join) {
	a.joins.remove(j)
	key := j.parts[0].joinKey()
	if _, isTaken := a.joins.byKey.Get(key); isTaken || j.parts[0].formerNumber == "" {
		s.endJoin(a, j)
		return
	}
	j.key = key
	a.joins.put(j)
}

// rekeying is a replacement of a subscriber's keys. Under its last session, the old SIM can still seal parts, and have a cut-off core save them.
type rekeying struct {
	last   session.ID
	unixMs int64
}

func (r *rekeying) code(c *wire.Codec) {
	wire.Int(c, &r.last)
	wire.Int(c, &r.unixMs)
}

// Rekeyed says that a subscriber's keys have been replaced. last is its last session.
func (s *State) Rekeyed(imsi session.IMSI, last session.ID) {
	if last == 0 || !s.AwaitsOldCores() {
		return
	}
	if a := s.account(text.Subscriber(imsi)); !a.wasRekeyedIn(last) {
		a.rekeyings = append(a.rekeyings[max(len(a.rekeyings)+1-maxRekeyings, 0):], rekeying{last, s.unixMs})
	}
}

func (a *account) wasRekeyedIn(id session.ID) bool {
	return slices.ContainsFunc(a.rekeyings, func(r rekeying) bool { return r.last == id })
}

// isReplacedSIMs reports whether a part was saved after its SIM had been replaced, by its core's clock.
func (a *account) isReplacedSIMs(part arrival) bool {
	return slices.ContainsFunc(a.rekeyings, func(r rekeying) bool { return r.last == part.Proof.ID && r.unixMs < part.UnixMs })
}
