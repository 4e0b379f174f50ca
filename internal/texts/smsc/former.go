package smsc

import (
	"fmt"
	"hash/crc32"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// An account outlives a deleted subscriber, and passes to the next holder of its IMSI. A text that a core had saved before the
// deletion still goes out, from the number that it had, and is billed to its session. Nobody gets a report of it.

const (
	maxFormers   = 16
	maxRekeyings = 16
	// noGeneration is that of a text whose sender has been deleted.
	noGeneration = ^session.Epoch(0)
)

// tenure tells one holder's parts from those of the earlier holders of its IMSI.
type tenure struct {
	// deletedIn is the last session of the last of those.
	deletedIn session.ID
	// generation is the highest of their epochs, or zero. The holder's own are all above it.
	generation session.Epoch
}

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
	if !s.home.HasSession(last) {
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

// forgetSender drops a deleted subscriber's parts that have no number. Its phone may go on counting, and repeat an SMS, under the next with its IMSI.
func (s *State) forgetSender(a *account, last session.ID) {
	a.deletedIn, a.outdated = max(a.deletedIn, last), true
	if a.unfinished == nil {
		return
	}
	for _, j := range a.joins.byAge.Values() {
		s.renameJoin(a, j)
	}
	for part := range a.parts {
		if part.formerNumber == "" {
			s.bytes -= len(part.Part.Body)
			part.void()
		}
	}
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
	if last == 0 {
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

// Succeeded follows the creation of a subscriber whose IMSI another has had, at any home. epoch is the highest that was issued so far.
func (s *State) Succeeded(imsi session.IMSI, epoch session.Epoch) {
	owner := text.Subscriber(imsi)
	a := s.account(owner)
	s.forgetSender(a, 0)
	a.generation = epoch
	// Its phone may have a number from another home, which must not pass for one of this mailbox's: see confirm.
	// Serials that are ahead of the time, as after a restore, run in step. So the mailbox begins up to a second's numbers further on.
	offset := crc32.ChecksumIEEE(fmt.Appendln(nil, s.self, imsi, epoch)) % admin.LettersPerSecond
	a.floor = max(a.floor, s.nextSerial()+uint64(offset))
	s.tidy(owner, a)
}

func (s *State) generationOf(p text.Party) session.Epoch {
	if a, found := s.accounts.Get(p); found {
		return a.generation
	}
	return 0
}
