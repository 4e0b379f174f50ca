package smsc

import (
	"cmp"
	"hash/crc32"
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
	return s.awaitsPredecessor(a, part)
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

// MayBeStranded notes the cores that may have texts from a UE's session, which has ended.
func (s *State) MayBeStranded(imsi session.IMSI, asked []text.Reckoning) {
	a := s.account(text.Subscriber(imsi))
	for _, r := range asked {
		a.unheard = append(slices.DeleteFunc(a.unheard, func(had text.Reckoning) bool { return had.Shard == r.Shard }), r)
	}
}

// gapBefore reports whether the TP-MR of a run's first SMS does not follow that of the UE's last SMS, and returns that one's epoch.
// A UE counts them up by one (TS 23.040 9.2.3.6), from 0 or 1.
func (a *account) gapBefore(p *text.Part) (from session.Epoch, gap bool) {
	if p.Digest == 0 || len(p.Label) != 1 || p.ID.Number > 1 {
		return 0, false
	}
	first := p.Label[0]
	for _, last := range slices.Backward(a.recent) {
		if last.run != p.ID.Run {
			return last.epoch, last.hasReference && first-last.reference > 1 // it may be that one's repeat
		}
	}
	hasSentBefore := slices.ContainsFunc(a.runs, func(r run) bool { return r.Run != p.ID.Run && r.Number > 1 }) // with no TP-MR that is known
	return 0, !hasSentBefore && first > 1
}

// awaitsPredecessor reports whether some core may still have the part that this one follows. None has if the home is done with that one's session.
func (s *State) awaitsPredecessor(a *account, part *arrival) bool {
	p := &part.Part
	followsFormer := p.Earlier == a.deletedIn && part.formerNumber == ""
	before, follows := text.PredecessorOf(p.ID.Run)
	if !s.atLevel(level.V5) || !follows || p.ID.Number != 1 || followsFormer || !s.home.HasSession(p.Earlier) {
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

// Whatever the home has waited for, epochs order a sender's runs. A phone hands a core its earlier parts first, so no
// run has all its epochs above one under which a later run's part has come.

func (r *run) noteEpoch(epoch session.Epoch) {
	if epoch != 0 { // a sealed part may have none
		r.firstEpoch, r.lastEpoch = min(cmp.Or(r.firstEpoch, epoch), epoch), max(r.lastEpoch, epoch)
	}
}

// forgetEpochs is for runs whose epochs say nothing of the next sender's.
func (a *account) forgetEpochs() {
	a.forgotten = 0
	for i := range a.runs {
		a.runs[i].firstEpoch, a.runs[i].lastEpoch = 0, 0
	}
}

// bitOf stands for a number, and for one in 64 of all others.
func bitOf(to text.Address) uint64 { return 1 << (crc32.ChecksumIEEE([]byte(to)) % 64) }

func latestOf(parts []arrival) arrival {
	return slices.MaxFunc(parts, func(a, b arrival) int { return cmp.Compare(a.Proof.Epoch, b.Proof.Epoch) })
}

// noteSent leaves out a native phone's first run. That has waited for nothing, so the shortest cut would fail the texts of its SIM's last phone.
func (a *account) noteSent(parts []arrival) {
	last := latestOf(parts)
	_, follows := text.PredecessorOf(last.Part.ID.Run)
	if i := a.placeOf(last.Part.ID.Run); i >= 0 && (follows || last.Part.Digest != 0) {
		a.runs[i].receivers |= bitOf(last.Part.To)
	}
}

// isPassed reports whether a later run may have sent a text to the same number.
// A former holder would not be told, so its text is delivered late.
func (a *account) isPassed(parts []arrival) bool {
	last := latestOf(parts)
	epoch, receiver := last.Proof.Epoch, bitOf(last.Part.To)
	isLater := func(r run) bool { return r.firstEpoch > epoch && r.receivers&receiver != 0 }
	return epoch != 0 && last.formerNumber == "" && slices.ContainsFunc(a.runs, isLater)
}

// mayHaveForgotten reports whether a run that the home has dropped may have sent this very text.
func (a *account) mayHaveForgotten(parts []arrival) bool {
	epoch := latestOf(parts).Proof.Epoch
	return epoch != 0 && epoch < a.forgotten
}

// mayBeDelivered gives text.Text.MayBeDelivered for a text's parts.
func (s *State) mayBeDelivered(sender text.Party, parts []arrival) bool {
	a, found := s.accounts.Get(sender)
	return found && a.mayHaveForgotten(parts) || slices.ContainsFunc(parts, func(part arrival) bool { return part.restored })
}
