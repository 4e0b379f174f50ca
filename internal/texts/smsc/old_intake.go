package smsc

import (
	"slices"

	"baton/internal/base/flaw"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/texts/text"
)

// Below level 6 a core acknowledged a part as soon as it had logged it. So parts came home by several cores' streams, in any order,
// and the home held each until those before it had come. Those rules stay in force after the upgrade until every core has emptied its stream.

// maxEarly bounds a sender's parts that wait so, and maxSkipped those that are remembered as given up.
const (
	maxEarly   = 1024
	maxSkipped = 1024
)

// AwaitOldCores is given the requests that the home has sent to all its cores, as it reached level 6.
func (s *State) AwaitOldCores(asked []text.Reckoning) { s.oldCores = asked }

// AwaitsOldCores reports whether a core may still have parts that it has saved below level 6.
func (s *State) AwaitsOldCores() bool {
	return !s.atLevel(level.V6) || slices.ContainsFunc(s.oldCores, func(r text.Reckoning) bool { return !s.home.HasReckoned(r) })
}

func (s *State) forgetHeardCores() { s.oldCores = slices.DeleteFunc(s.oldCores, s.home.HasReckoned) }

// isDueByOldRules reports whether expireByOldRules would do anything.
func (s *State) isDueByOldRules(a *account) bool {
	return s.waitsInVain(a) || s.nextFollower(a) != nil || slices.ContainsFunc(a.unheard, s.home.HasReckoned) || slices.ContainsFunc(a.formers, s.isDoneWith)
}

// waitsInVain reports whether the oldest of a sender's early parts has waited for long enough, or for what no core has.
func (s *State) waitsInVain(a *account) bool {
	return a.unfinished != nil && len(a.early) > 0 && (a.early[0].until <= s.clock || !s.AwaitsOldCores())
}

func (s *State) expireByOldRules(sender text.Party, a *account) {
	if !s.AwaitsOldCores() { // in the order of their epochs
		s.releaseFollowers(sender, a)
	}
	for s.waitsInVain(a) {
		s.giveUp(sender, a, a.early[0].Part.ID)
	}
	s.releaseFollowers(sender, a)
	a.unheard = slices.DeleteFunc(a.unheard, s.home.HasReckoned)
	a.formers = slices.DeleteFunc(a.formers, s.isDoneWith)
}

// unseal takes a part that no core could check. One that does not open is dropped: its phone hands it in again when it is served.
func (s *State) unseal(from session.ShardID, m *text.Stowed) {
	imsi, key, known := s.home.SealerOf(m.Sealed.Session)
	if !known {
		return
	}
	part, authentic := m.Sealed.Open(key)
	if sender, held := s.home.Correspondent(imsi); !authentic || !held || sender.Barred {
		return
	}
	if a, found := s.accounts.Get(text.Subscriber(imsi)); found && a.wasRekeyedIn(m.Sealed.Session) {
		return
	}
	proof := text.Proof{Ref: session.Ref{ID: m.Sealed.Session}, IMSI: imsi, Served: from}
	if s.atLevel(level.V5) {
		address, owner, epoch := s.home.LastServed(proof.ID)
		proof.Address, part.Earlier = address, proof.ID
		if owner == from { // any other shard may have carried the part without ever serving its phone
			proof.Epoch = epoch
		}
	}
	s.hand(&text.Handed{Part: part, UnixMs: m.UnixMs, Proof: proof}, false)
}

// hand takes a phone's part, which may be a repeat, and may have overtaken earlier ones by way of another core.
// A phone can seal a part at any time, so only one that is saved outlives its sender.
func (s *State) hand(h *text.Handed, isSaved bool) {
	if !h.Part.Valid() {
		return
	}
	h.Part.Flash = h.Part.Flash && s.atLevel(level.V6)
	sender, id := text.Subscriber(h.Proof.IMSI), h.Part.ID
	a, part := s.account(sender), arrival{Handed: *h, until: s.after(LongestWait)}
	afterLoss := a.lossSeen != s.lostThrough
	a.lossSeen = s.lostThrough
	switch {
	case !a.isFormerHolders(&h.Proof):
	case isSaved:
		s.attribute(a, &part)
	default:
		part.void()
	}
	run, known := s.runOf(sender, a, id.Run)
	if s.atLevel(level.V5) && id.Number >= run.Number {
		run.session = h.Proof.ID
	}
	if s.atLevel(level.V5) {
		run.noteEpoch(h.Proof.Epoch)
	}
	switch {
	case id.Number < run.Number && !flaw.On(flaw.TextRepeats):
		s.late(sender, a, run, &part)
	case a.isEarly(id):
		if s.atLevel(level.V5) && h.Part.Anew && !s.home.HasSession(h.Part.Earlier) { // a sealed copy cannot say that
			s.giveUp(sender, a, id)
		}
	case id.Number <= run.Number && (afterLoss || !s.beginsToWait(a, &part)):
		s.takeInTurn(sender, a, run, &part)
		s.release(sender, a, run)
	default:
		waiting := a.unfinish()
		waiting.early = append(waiting.early, part)
		s.bytes += weight(part.Part.Body)
		if afterLoss || h.Part.Anew && (!known || a.outdated) && !s.home.HasSession(h.Part.Earlier) {
			s.giveUp(sender, a, id)
		} else if len(a.early) > maxEarly {
			s.giveUp(sender, a, a.early[0].Part.ID)
		}
	}
	s.releaseFollowers(sender, a)
	s.tidy(sender, a)
}

func (a *account) isEarly(id text.ID) bool {
	return a.unfinished != nil && slices.ContainsFunc(a.early, func(e arrival) bool { return e.Part.ID == id })
}

// firstEarly returns the place of a run's lowest part that waits, or -1.
func (a *account) firstEarly(run uint64) int {
	first := -1
	if a.unfinished == nil {
		return first
	}
	for i := range a.early {
		if id := a.early[i].Part.ID; id.Run == run && (first < 0 || id.Number < a.early[first].Part.ID.Number) {
			first = i
		}
	}
	return first
}

// release passes on the parts whose turn has come.
func (s *State) release(sender text.Party, a *account, next *run) {
	for i := a.firstEarly(next.Run); i >= 0 && a.early[i].Part.ID == next.ID; i = a.firstEarly(next.Run) {
		part := a.early[i]
		a.early = slices.Delete(a.early, i, i+1)
		s.bytes -= weight(part.Part.Body)
		s.takeInTurn(sender, a, next, &part)
	}
}

func (s *State) takeInTurn(sender text.Party, a *account, r *run, part *arrival) {
	r.Number = max(r.Number, part.Part.ID.Number+1)
	var resent bool
	if s.atLevel(level.V5) {
		resent = s.noteSubmission(a, part)
	} else {
		resent = a.wasResentAtLevel4(r, &part.Part)
	}
	switch {
	case resent || part.isVoid():
	case a.isOvertaken(part.Part.ID):
		s.conclude(s.compose(sender, []arrival{*part}), text.Overtaken)
	default:
		s.join(sender, a, part)
	}
}

// giveUp lets a run's parts go on, up to that one, without those that are missing before them.
func (s *State) giveUp(sender text.Party, a *account, through text.ID) {
	next := &a.runs[a.placeOf(through.Run)]
	for i := a.firstEarly(next.Run); i >= 0 && a.early[i].Part.ID.Number <= through.Number; i = a.firstEarly(next.Run) {
		waiting := a.early[i].Part.ID.Number
		if next.Number == 1 && s.atLevel(level.V5) {
			a.skipped = append(a.skipped, text.ID{Run: next.Run})
		}
		for n := waiting - min(waiting-next.Number, maxSkipped); n < waiting; n++ {
			a.skipped = append(a.skipped, text.ID{Run: next.Run, Number: n})
		}
		a.skipped = slices.Delete(a.skipped, 0, max(len(a.skipped)-maxSkipped, 0))
		next.Number = waiting
		s.release(sender, a, next)
	}
}

// late takes a part whose turn has passed. Unless it was given up, it is a repeat.
// Level 6 waits for no part, and may pass one at a core that the home did not ask: it first dealt with the home after the upgrade.
func (s *State) late(sender text.Party, a *account, r *run, part *arrival) {
	switch {
	case part.isVoid():
	case a.unfinished != nil && slices.Contains(a.skipped, part.Part.ID):
		i := slices.Index(a.skipped, part.Part.ID)
		a.skipped = slices.Delete(a.skipped, i, i+1)
		s.conclude(s.compose(sender, []arrival{*part}), text.Overtaken)
	case part.Part.ID.Number <= r.lastPassed:
		s.conclude(s.compose(sender, []arrival{*part}), text.Unconfirmed)
	}
}

// failureByOldRules returns why a text that a core has saved may no longer go out, or zero.
func (a *account) failureByOldRules(parts []arrival) text.Outcome {
	switch {
	case a.mayHaveForgotten(parts):
		return text.Unconfirmed
	case slices.ContainsFunc(parts, a.isReplacedSIMs):
		return text.Barred
	case a.isPassed(parts):
		return text.Overtaken
	}
	return 0
}
