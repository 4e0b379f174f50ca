package smsc

import (
	"errors"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// page is a page of a backup that is being filled.
type page struct {
	admin.SavedTexts
	*State
	room int
}

// Save answers admin.SaveTexts.
func (s *State) Save(from admin.SaveTexts) admin.SavedTexts {
	p := page{State: s, room: pageBytes}
	p.Page.Serial = s.serial
	if from == (admin.SaveTexts{}) {
		p.Page.Applications = s.applications.list
	}
	if from.Stage == admin.InTransit {
		s.transit.Ascend(from.To, func(to text.Address, r *route) bool {
			return p.addTexts(from, admin.SaveTexts{Stage: from.Stage, To: to}, r.texts)
		})
		return p.SavedTexts
	}
	s.accounts.Ascend(from.Party, func(owner text.Party, a *account) bool {
		at := admin.SaveTexts{Stage: from.Stage, Party: owner}
		if from.Stage == admin.InMailboxes {
			return p.addTexts(from, at, a.letters)
		}
		return p.addSender(at, a)
	})
	return p.SavedTexts
}

// fits uses up some room, or else notes where the next page begins.
func (p *page) fits(at admin.SaveTexts, bytes int) bool {
	if p.room <= 0 {
		p.Next = &at
	}
	p.room -= bytes
	return p.Next == nil
}

// lookBytes is charged for each account, so that a page which finds nothing ends too.
const lookBytes = 16

func (p *page) addTexts(from, at admin.SaveTexts, texts []text.Text) bool {
	if at.Party == from.Party && at.To == from.To {
		at.After = from.After
	}
	for _, t := range texts[upTo(texts, at.After):] {
		if !p.fits(at, weight(t.Body)) {
			return false
		}
		at.After = t.Number
		t.Expires -= p.clock
		kept := admin.KeptTexts{Owner: at.Party, Stage: at.Stage, Texts: []text.Text{t}}
		if at.Stage == admin.InTransit {
			kept.Owner = t.Sender
		}
		p.Page.Kept = append(p.Page.Kept, kept)
	}
	return p.fits(at, lookBytes)
}

func (p *page) addSender(at admin.SaveTexts, a *account) bool {
	parts := wire.Append(nil, &account{runs: a.runs, outdated: true, floor: a.floor, unfinished: a.unfinished})
	if !p.fits(at, lookBytes+len(parts)) {
		return false
	}
	if len(a.runs) > 0 || a.floor != 0 || a.unfinished != nil {
		p.Page.Kept = append(p.Page.Kept, admin.KeptTexts{Owner: at.Party, Parts: parts})
	}
	return true
}

// Find answers admin.FindParties.
func (s *State) Find(r admin.FindParties) admin.FindParties {
	return admin.FindParties{Parties: slices.DeleteFunc(r.Parties, func(p text.Party) bool { return !s.exists(p) })}
}

// load needs the pages in the order in which they were saved. Letters keep their numbers, so a phone that has had them since drops them.
func (s *State) load(r *admin.LoadTexts) error {
	switch {
	case !s.home.Closed():
		return errors.New("it has been restored already, and is in use")
	case slices.Contains(s.loaded, r.ID):
		return nil
	}
	s.loaded, s.serial = append(s.loaded, r.ID), max(s.serial, r.Serial)
	if len(r.Applications) > 0 {
		s.applications.list = r.Applications
		s.applications.index()
	}
	for _, kept := range r.Kept {
		a := s.account(kept.Owner)
		if kept.Stage == admin.WithSenders {
			s.loadSender(a, kept.Parts)
		}
		for _, t := range kept.Texts {
			t.Expires += s.after(0)
			if kept.Stage == admin.InTransit {
				t.Number = s.nextSerial()
				s.queue(&t)
				continue
			}
			s.loadLetter(a, &t)
		}
	}
	return nil
}

// loadLetter passes over a second copy: a mailbox that moved during the backup was read at both its homes.
func (s *State) loadLetter(a *account, t *text.Text) {
	if len(a.letters) > 0 && t.Number <= a.letters[len(a.letters)-1].Number {
		return
	}
	a.letters = append(a.letters, *t)
	a.lapsed = s.nextSerial() // its phone may have had later ones since, whose numbers kept up with the time
	s.count(t, 1)
}

func (s *State) loadSender(a *account, parts []byte) {
	s.countAll(a, -1)
	*a = account{}
	_ = wire.Decode(parts, a) // a home has coded and sealed it
	for part := range a.parts {
		part.until = s.after(LongestWait)
	}
	s.countAll(a, 1)
}
