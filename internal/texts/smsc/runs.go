package smsc

import (
	"slices"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// A run's first part has its turn after the part that the run's name says it follows. Until then it is among the early ones.
// An edge may know nothing of a standard UE's earlier parts. But a gap in its TP-MRs shows that there may be some, and then its former cores are asked.

// mustWait reports whether a part that is next in its run may have others before it.
func (s *State) mustWait(a *account, part *arrival) bool {
	if slices.ContainsFunc(part.awaited, func(r text.Reckoning) bool { return !s.home.HasReckoned(r) }) {
		if _, gap := a.gapBefore(&part.Part); gap {
			return true
		}
	}
	return s.awaitsPredecessor(a, &part.Part)
}

// beginsToWait is mustWait for a part that has just come.
func (s *State) beginsToWait(a *account, part *arrival) bool {
	if from, gap := a.gapBefore(&part.Part); gap && s.atLevel(level.V5) {
		part.awaited = append(s.home.ReckonFormerOwners(&part.Proof, from), a.unheard...)
		part.awaited = append(part.awaited, a.awaitedBeside(part.awaited)...)
	}
	return s.mustWait(a, part)
}

// awaitedBeside returns what the early parts wait for, of other shards than these.
func (a *account) awaitedBeside(others []text.Reckoning) (awaited []text.Reckoning) {
	isListed := map[session.ShardID]bool{}
	for _, r := range others {
		isListed[r.Shard] = true
	}
	for part := range a.parts {
		for _, r := range part.awaited {
			if !isListed[r.Shard] {
				isListed[r.Shard] = true
				awaited = append(awaited, r)
			}
		}
	}
	return awaited
}

// Removing passes on the parts that wait for earlier ones, while their sender still has its number.
func (s *State) Removing(imsi session.IMSI) {
	sender := text.Subscriber(imsi)
	a, found := s.accounts.Get(sender)
	for found && a.unfinished != nil && len(a.early) > 0 {
		s.giveUp(sender, a, a.early[0].Part.ID)
	}
}

// MayBeStranded notes the cores that may have texts from a UE's session, which has ended.
func (s *State) MayBeStranded(imsi session.IMSI, asked []text.Reckoning) {
	a := s.account(text.Subscriber(imsi))
	for _, r := range asked {
		a.unheard = append(slices.DeleteFunc(a.unheard, func(had text.Reckoning) bool { return had.Shard == r.Shard }), r)
	}
}

// gapBefore reports whether the TP-MR in a run's first text does not follow that of the UE's last SMS, and returns that one's epoch.
// A UE counts them up by one (TS 23.040 9.2.3.6), from 0 or 1.
func (a *account) gapBefore(p *text.Part) (from session.Epoch, gap bool) {
	if p.Digest == 0 || len(p.Label) != 1 || p.ID.Number > uint32(p.Index)+1 {
		return 0, false
	}
	first := p.Label[0] - uint8(p.ID.Number-1)
	for _, last := range slices.Backward(a.recent) {
		if last.run != p.ID.Run {
			return last.epoch, last.hasReference && first-last.reference > 1 // it may be that one's repeat
		}
	}
	hasSentBefore := slices.ContainsFunc(a.runs, func(r run) bool { return r.Run != p.ID.Run && r.Number > 1 }) // with no TP-MR that is known
	return 0, !hasSentBefore && first > 1
}

// awaitsPredecessor reports whether some core may still have the part that this one follows. None has if the home is done with that one's session.
func (s *State) awaitsPredecessor(a *account, p *text.Part) bool {
	before, follows := text.PredecessorOf(p.ID.Run)
	if !s.atLevel(level.V5) || !follows || p.ID.Number != 1 || p.Earlier == a.deletedIn || !s.home.HasSession(p.Earlier) {
		return false
	}
	return !slices.ContainsFunc(a.runs, func(r run) bool { return before.Precedes(r.ID) })
}

// nextFollower returns the earliest run whose first part has waited, and need no longer, or nil.
func (s *State) nextFollower(a *account) (next *run) {
	if a.unfinished == nil {
		return nil
	}
	var epoch session.Epoch
	for i := range a.early {
		part := &a.early[i]
		if part.Part.ID.Number > 1 && len(part.awaited) == 0 || next != nil && part.Proof.Epoch >= epoch {
			continue
		}
		if r := &a.runs[a.placeOf(part.Part.ID.Run)]; r.ID == part.Part.ID && !s.mustWait(a, part) {
			next, epoch = r, part.Proof.Epoch
		}
	}
	return next
}

func (s *State) releaseFollowers(sender text.Party, a *account) {
	for r := s.nextFollower(a); r != nil; r = s.nextFollower(a) {
		s.release(sender, a, r)
	}
}

// isOvertaken reports whether a later run has given a part up. skipped has such a run with a number of zero.
func (a *account) isOvertaken(id text.ID) bool {
	return a.unfinished != nil && slices.ContainsFunc(a.skipped, func(later text.ID) bool {
		before, follows := text.PredecessorOf(later.Run)
		return follows && later.Number == 0 && before.Covers(id)
	})
}
