package smsc

import (
	"slices"
	"time"

	"baton/internal/model/session"
	"baton/internal/texts/text"
)

const (
	// MaxLetters is what a subscriber's mailbox holds, and MaxOutsideLetters an application's. Reports may fill as much again.
	MaxLetters        = 1000
	MaxOutsideLetters = 500_000
	// expiryLooks is how far from its head a queue is searched for texts that have expired: all of a subscriber's mailbox.
	expiryLooks = 2 * MaxLetters
)

func roomOf(p text.Party) int {
	if p.IsApplication() {
		return MaxOutsideLetters
	}
	return MaxLetters
}

func (s *State) waitingFor(p text.Party) []text.Text {
	if a, found := s.accounts.Get(p); found {
		return a.letters
	}
	return nil
}

// post puts a text in a mailbox of this home, or reports why not.
func (s *State) post(receiver text.Party, t *text.Text) {
	switch {
	case len(s.waitingFor(receiver)) >= roomOf(receiver):
		s.conclude(t, text.MailboxFull)
		return
	case t.Sender.IsApplication() && !receiver.IsApplication():
		s.ledger.Append(s.self, &session.Usage{IMSI: receiver.IMSI(), Kind: session.UsageTextIn, Units: uint32(text.Segments(t.Body)), SavedUnixMs: s.unixMs})
	}
	s.file(receiver, *t)
}

func (s *State) file(owner text.Party, t text.Text) {
	a := s.account(owner)
	t.Number = s.nextLetter(a)
	a.letters = append(a.letters, t)
	s.count(&t, 1)
	s.leader.posted(owner)
}

func (s *State) nextLetter(a *account) uint64 {
	number := s.nextSerial()
	if a.floor < number {
		a.floor = 0
		return number
	}
	a.floor++
	return a.floor
}

// conclude tells a text's sender what became of it, if that is owed.
func (s *State) conclude(t *text.Text, outcome text.Outcome) {
	if t.IsReport() {
		return
	}
	s.outcomes[outcome]++
	if outcome == text.Delivered && !t.WantsReport {
		return
	}
	report := *t
	report.Body, report.Outcome, report.DoneUnixMs = "", outcome, s.unixMs
	switch home := s.home.HomeOfSender(t.Sender, t.Realm); {
	case home == s.self || s.exists(t.Sender):
		s.postReport(&report)
	case home != 0:
		s.send(home, &report)
	}
}

// postReport drops a report only if its receiver has been deleted, or has left a great many unread.
func (s *State) postReport(report *text.Text) {
	to := report.Sender
	if !to.IsApplication() && s.home.ForwardReport(report) {
		return
	}
	if s.exists(to) && len(s.waitingFor(to)) < 2*roomOf(to) && s.bytes < MaxBytes+MaxBytes/4 {
		report.Expires = s.after(text.MaxValidity)
		s.file(to, *report)
	}
}

func (s *State) exists(p text.Party) bool {
	if p.IsApplication() {
		return s.applications.has(p)
	}
	_, held := s.home.Correspondent(p.IMSI())
	return held
}

// confirm takes the highest number that a phone has had. One that this mailbox cannot have sent is from another, as when
// a subscriber is deleted at one home and created at the next. The phone would take these letters for repeats, so they get new numbers.
func (s *State) confirm(owner text.Party, highest uint64) {
	n := upTo(s.waitingFor(owner), highest)
	if n == 0 {
		return
	}
	a := s.account(owner)
	if a.letters[n-1].Number == highest || highest <= a.lapsed {
		s.take(owner, highest)
		return
	}
	a.floor = max(highest, a.letters[len(a.letters)-1].Number)
	for i := range a.letters {
		a.letters[i].Number = s.nextLetter(a)
	}
	s.leader.prompt(owner)
}

// take drops the letters that their receiver has kept.
func (s *State) take(owner text.Party, through uint64) {
	a, found := s.accounts.Get(owner)
	if !found {
		return
	}
	n := upTo(a.letters, through)
	taken := a.letters[:n]
	a.letters = a.letters[n:]
	for i := range taken {
		s.count(&taken[i], -1)
		s.conclude(&taken[i], text.Delivered)
	}
	clear(taken)
	s.tidy(owner, a)
	if n > 0 {
		s.leader.prompt(owner)
	}
}

// upTo returns how many letters have that number or a lower one.
func upTo(letters []text.Text, number uint64) int {
	n, _ := slices.BinarySearchFunc(letters, number, func(t text.Text, number uint64) int {
		if t.Number <= number {
			return -1
		}
		return 1
	})
	return n
}

// Removed empties the mailbox of a subscriber that has been deleted, so that the next to have its IMSI reads none of it.
// The letters go to a party that does not exist, where the leader's sweep reports them, so a batch of deletions stays within its quota.
func (s *State) Removed(imsi session.IMSI, last session.ID) {
	owner := text.Subscriber(imsi)
	a := s.account(owner)
	s.forgetSender(a, last)
	if len(a.letters) > 0 {
		s.account(text.ApplicationParty(s.nextSerial())).letters, a.letters = a.letters, nil
		s.leader.prompt(owner)
	}
	s.tidy(owner, a)
}

// due reports whether an Expire would do anything to an account.
func (s *State) due(p text.Party, a *account) bool {
	return a.overdue(s.clock) || anyExpired(a.letters, s.clock) || len(a.letters) > 0 && !s.exists(p)
}

func anyExpired(texts []text.Text, clock time.Duration) bool {
	for i := range texts[:min(len(texts), expiryLooks)] {
		if texts[i].Expires <= clock {
			return true
		}
	}
	return false
}

func (s *State) expireAccount(p text.Party) {
	a, found := s.accounts.Get(p)
	if !found {
		return
	}
	s.expireParts(p, a)
	// A report may come to this same mailbox, so the letters are out of it before any is made.
	var ended []text.Text
	outcome := text.Expired
	if s.exists(p) {
		a.letters = s.dropExpired(a.letters, func(t *text.Text) { ended = append(ended, *t) })
	} else {
		n := min(len(a.letters), expiryLooks)
		ended, a.letters, outcome = a.letters[:n], a.letters[n:], text.ReceiverGone
	}
	for i := range ended {
		s.count(&ended[i], -1)
		a.lapsed = max(a.lapsed, ended[i].Number)
		s.conclude(&ended[i], outcome)
	}
	s.tidy(p, a)
	s.leader.prompt(p)
}

// dropExpired shows dropped each expired text near the head of a queue, in order, and returns the queue without them.
func (s *State) dropExpired(texts []text.Text, dropped func(*text.Text)) []text.Text {
	head := texts[:min(len(texts), expiryLooks)]
	kept := slices.DeleteFunc(head, func(t text.Text) bool {
		if t.Expires <= s.clock {
			dropped(&t)
		}
		return t.Expires <= s.clock
	})
	gone := len(head) - len(kept)
	copy(head[gone:], kept)
	clear(head[:gone])
	return texts[gone:]
}
