package smsc

import (
	"slices"
	"time"

	"baton/internal/model/level"
	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// Below level 6 a home joins an application's segments too. At level 5 a join keeps a reference's parts, and old_readings.go says which
// texts they make. A join that is left from then, in the log or in a backup, is finished by that rule, so no text that was half joined is lost.

const (
	maxJoinsAtLevel4        = 16
	maxOutsideJoinsAtLevel4 = 1024
	// A join with this many parts gives up the texts that are in dispute.
	maxJoinParts        = 4 * text.MaxSegments
	maxOutsideJoinParts = 16 * text.MaxSegments
	// maxCopies bounds the ids of one segment in a text's report.
	maxCopies = 4
	// pauseWait is longer than a sender that keeps no order takes between two segments of a text.
	pauseWait = 4 * time.Second
	// maxReservedBytes is where an application may begin no more texts in segments. The rest of MaxBytes is more than one request can reserve.
	maxReservedBytes = MaxBytes * 7 / 8
)

// joinsByOldRule is given a part of a long text.
func (s *State) joinsByOldRule(sender text.Party, a *account, part *arrival) bool {
	if !s.atLevel(level.V6) {
		return true
	}
	j := a.waitingJoin(part)
	return j != nil && (j.isRead() || sender.IsApplication())
}

func (s *State) joinByOldRule(sender text.Party, a *account, part *arrival, via text.Via) {
	if s.atLevel(level.V5) {
		s.joinByReadings(sender, a, part, via)
	} else {
		s.joinAtLevel4(sender, a, part)
	}
}

// joinAtLevel4 takes any second part with one index for the beginning of another text.
func (s *State) joinAtLevel4(sender text.Party, a *account, part *arrival) {
	j := s.joinFor(sender, a, part)
	if j.placeOf(part) >= 0 {
		s.reportIncomplete(sender, s.endJoin(a, j))
		j = s.joinFor(sender, a, part)
	}
	s.addPart(j, part)
	a.joins.put(j)
	if len(j.parts) == int(part.Part.Count) {
		s.admit(sender, s.endJoin(a, j))
	}
}

// forgetHeard drops what only the joins of level 5 need, once none is left.
func (s *State) forgetHeard(a *account) {
	if a.heard != nil && a.unfinished == nil && s.atLevel(level.V6) {
		a.heard = nil
	}
}

func hasRoomToJoinAtLevel4(sender text.Party, a *account) bool {
	if sender.IsApplication() {
		return a.joins.count() < maxOutsideJoinsAtLevel4
	}
	return a.joins.count() < maxJoinsAtLevel4
}

// hasRoomForEndings keeps room for the segments that an application's unfinished texts lack. Beginnings would otherwise fill the home, and shut out their own endings.
func (s *State) hasRoomForEndings(sender text.Party, parts []admin.OutsidePart) bool {
	a, found := s.accounts.Get(sender)
	if s.home.Level() != level.V5 || !found || a.unfinished == nil || s.bytes+a.joins.reserved < maxReservedBytes {
		return true
	}
	return !slices.ContainsFunc(parts, func(p admin.OutsidePart) bool {
		segment := arrival{Handed: text.Handed{Part: p.Part}, from: p.From}
		_, awaited := a.joins.byKey.Get(segment.joinKey())
		return !awaited && !p.Whole && p.Part.Count > 1
	})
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

// isRead is false for a join that level 4 has left, and for a new one.
func (j *join) isRead() bool { return j.serial != 0 }

// isHeld reports whether a join waits for its sender's pause.
func (j *join) isHeld() bool { return j.place&notHeld == 0 }

// reservationOf returns the most that the other segments of a part's text can weigh.
func reservationOf(p *text.Part) int {
	return int(p.Count-1) * (overheadBytes + text.MaxBodyBytes/text.MaxSegments)
}

// heldFor returns the held joins for a number, oldest first.
func (t *joins) heldFor(to text.Address) (held []*join) {
	for _, j := range t.byAge.Scan {
		if !j.isHeld() {
			break
		}
		if j.parts[0].Part.To == to {
			held = append(held, j)
		}
	}
	return held
}
