package smsc

import (
	"fmt"
	"hash/crc32"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// An account outlives a deleted subscriber, and passes to the next holder of its IMSI. That one gets no report of the other's texts.

// noGeneration is that of a text whose sender has been deleted.
const noGeneration = ^session.Epoch(0)

// tenure tells one holder's parts from those of the earlier holders of its IMSI.
type tenure struct {
	// deletedIn is the last session of the last of those.
	deletedIn session.ID
	// generation is the highest of their epochs, or zero. The holder's own are all above it.
	generation session.Epoch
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
