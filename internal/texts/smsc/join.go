package smsc

import (
	"slices"
	"time"

	"baton/internal/model/level"
	"baton/internal/texts/text"
)

// A join keeps a reference's parts, and readings.go says which texts they make. Each part leaves in a text, or is reported as incomplete.

const (
	// A subscriber with this many texts that lack parts loses the oldest. An application's are bounded by MaxBytes.
	maxJoins = 256
	// These are the bounds below level 5.
	maxJoinsAtLevel4        = 16
	maxOutsideJoinsAtLevel4 = 1024
	// A join with this many parts gives up the texts that are in dispute.
	maxJoinParts        = 4 * text.MaxSegments
	maxOutsideJoinParts = 16 * text.MaxSegments
	// maxCopies bounds the ids of one segment in a text's report.
	maxCopies = 4
	// pauseWait is longer than a sender that keeps no order takes between two segments of a text.
	pauseWait = 4 * time.Second
)

func (s *State) hasRoomToJoin(sender text.Party, a *account) bool {
	switch {
	case s.atLevel(level.V5):
		return sender.IsApplication() || a.joins.count() < maxJoins
	case sender.IsApplication():
		return a.joins.count() < maxOutsideJoinsAtLevel4
	}
	return a.joins.count() < maxJoinsAtLevel4
}

// join takes a part in its turn. A text takes its place in the order when its last part does.
func (s *State) join(sender text.Party, a *account, part *arrival, via text.Via) {
	switch {
	case part.Part.Count == 1:
		s.admitInTurn(sender, a, []arrival{*part})
	case s.atLevel(level.V5):
		s.joinByReadings(sender, a, part, via)
	default:
		s.joinAtLevel4(sender, a, part)
	}
}

// joinFor returns the join under a part's reference, or makes room for a new one.
func (s *State) joinFor(sender text.Party, a *account, part *arrival) *join {
	key := part.joinKey()
	if j, waiting := a.unfinish().joins.byKey.Get(key); waiting {
		return j
	}
	for !s.hasRoomToJoin(sender, a) {
		s.reportIncomplete(sender, s.endJoin(a, a.joins.oldest()))
	}
	return &join{key: key}
}

func (s *State) addPart(j *join, part *arrival) {
	part.until = s.after(LongestWait)
	j.parts = append(j.parts, *part)
	s.bytes += weight(part.Part.Body)
}

// joinAtLevel4 takes a second part with one index for the beginning of another text.
func (s *State) joinAtLevel4(sender text.Party, a *account, part *arrival) {
	j := s.joinFor(sender, a, part)
	if slices.ContainsFunc(j.parts, func(had arrival) bool { return had.Part.Index == part.Part.Index }) {
		s.reportIncomplete(sender, s.endJoin(a, j))
		j = s.joinFor(sender, a, part)
	}
	s.addPart(j, part)
	a.joins.put(j)
	if len(j.parts) == int(part.Part.Count) {
		s.admit(sender, s.endJoin(a, j))
	}
}

func (s *State) joinByReadings(sender text.Party, a *account, part *arrival, via text.Via) {
	j := s.joinFor(sender, a, part)
	if !j.isRead() {
		j.beginReading()
	}
	if len(j.parts) >= maxOutsideJoinParts || len(j.parts) >= maxJoinParts && !sender.IsApplication() {
		j.readings = j.readings.withoutDisputed()
	}
	part.piece = j.name(part)
	g, wasCertain := a.segmentOf(j, part, via), len(j.readings) == 1
	s.addPart(j, part)
	j.readings, j.via = j.readings.after(g, a.sentAgain(j)), via
	if sender.IsApplication() && s.mayHaveLostBeginning(j) {
		j.readings.add(reading{})
	}
	if wasCertain && len(j.readings) == 1 {
		j.tieToOriginal(g.piece)
	}
	a.remember(part, heard{part.digest, via, slices.ContainsFunc(j.readings, func(r reading) bool { return r.inOrder })})
	s.takeTurn(sender, a, j)
	s.deliverAgreed(sender, a, j)
	if n := len(j.parts); n > 0 { // the pause is timed from this part, which may have left
		j.parts[n-1].until = part.until
	}
}

// mayHaveLostBeginning reports whether a join's parts may all be of a text whose first segment came between a backup and its restore.
func (s *State) mayHaveLostBeginning(j *join) bool {
	isJustRestored := len(s.loaded) > 0 && s.clock < LongestWait
	return isJustRestored && len(j.readings) > 0 && !slices.ContainsFunc(j.parts, func(part arrival) bool { return part.Part.Index == 0 })
}

// takeTurn settles the number's other joins if this one has a text, so that no two joins hold texts for one number.
func (s *State) takeTurn(sender text.Party, a *account, j *join) {
	if j.readings.haveTexts() {
		a.joins.remove(j)
		s.notePauses(sender, a, j.parts[0].Part.To)
	}
}

// beginReading reads the parts that level 4 has left. Those before a first segment may be a repeated ending, of a text that it has forgotten.
func (j *join) beginReading() {
	var all, begun draft
	for i := range j.parts {
		part := &j.parts[i]
		part.piece = j.name(part)
		all[part.Part.Index] = part.piece
		if all.firstMissing() > 0 {
			begun[part.Part.Index] = part.piece
		}
	}
	j.readings.add(reading{open: all, inOrder: all == begun})
	j.readings.add(reading{open: begun})
}

func (j *join) name(part *arrival) piece {
	j.serial++
	return piece{j.serial, digestOf(part)}
}

// tieToOriginal has a repeat share its report with the last few parts that it repeats.
func (j *join) tieToOriginal(repeat piece) {
	for i, left := len(j.parts)-1, maxCopies; i >= 0 && left > 0; i-- {
		if j.parts[i].digest == repeat.digest {
			j.parts[i].piece = repeat
			left--
		}
	}
}

// deliverAgreed reports the parts that no reading has, and admits the texts with which all begin.
func (s *State) deliverAgreed(sender text.Party, a *account, j *join) {
	isUsed := j.readings.pieces(j.parts[0].Part.Count)
	if len(j.readings) == 0 { // the join lasts until its sender pauses, since nothing else shows where a text begins
		isUsed[j.parts[len(j.parts)-1].piece] = true
	}
	if isUnused := func(part arrival) bool { return !isUsed[part.piece] }; slices.ContainsFunc(j.parts, isUnused) {
		s.reportIncomplete(sender, s.takeParts(a, j, isUnused))
	}
	for t, found := j.readings.takeFirst(); found; t, found = j.readings.takeFirst() {
		parts := s.takeParts(a, j, func(part arrival) bool { return t[part.Part.Index] == part.piece })
		a.remember(&parts[0], heard{digest: t.digest()})
		s.admit(sender, parts)
	}
	if len(j.parts) > 0 {
		a.joins.put(j)
	}
}

// takeParts leaves the join out of the account's table, since its deadline may have changed.
func (s *State) takeParts(a *account, j *join, isTaken func(arrival) bool) (taken []arrival) {
	parts := s.endJoin(a, j)
	j.parts = nil
	for i := range parts {
		if isTaken(parts[i]) {
			taken = append(taken, parts[i])
		} else {
			j.parts = append(j.parts, parts[i])
			s.bytes += weight(parts[i].Part.Body)
		}
	}
	return taken
}

// admitInTurn admits a whole text behind those for the same number that wait for their sender's pause.
func (s *State) admitInTurn(sender text.Party, a *account, parts []arrival) {
	if a.unfinished != nil {
		s.notePauses(sender, a, parts[0].Part.To)
	}
	s.admit(sender, parts)
}

// notePauses settles all the joins for a number that wait for their sender's pause, in their order.
func (s *State) notePauses(sender text.Party, a *account, to text.Address) {
	held := a.joins.heldFor(to)
	for _, j := range held {
		a.joins.remove(j)
	}
	for _, j := range held {
		j.readings = j.readings.afterPause()
		if len(j.readings) == 0 {
			s.reportIncomplete(sender, s.endJoin(a, j))
		} else {
			s.deliverAgreed(sender, a, j)
		}
	}
}

func (s *State) reportIncomplete(sender text.Party, parts []arrival) {
	s.conclude(s.compose(sender, parts), text.Incomplete)
}

// endJoin returns the parts in the order in which they came.
func (s *State) endJoin(a *account, j *join) []arrival {
	a.joins.remove(j)
	for i := range j.parts {
		s.bytes -= weight(j.parts[i].Part.Body)
	}
	return j.parts
}

// endOldestWait is for a join that is overdue.
func (s *State) endOldestWait(sender text.Party, a *account) {
	if j := a.joins.oldest(); j.isHeld() {
		s.notePauses(sender, a, j.parts[0].Part.To)
	} else {
		s.reportIncomplete(sender, s.endJoin(a, j))
	}
}
