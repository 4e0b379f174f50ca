package smsc

import (
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/texts/text"
)

// The segments of a long text share only a reference, which their sender uses again, and neither SMPP nor SMS marks every repeat.
//
//   - A segment like the one that waits in its place is a repeat, and shares that text's fate.
//   - One that differs begins the next text, and the last is reported as incomplete.
//   - One like a segment of a whole text may be a stray repeat, which must not complete the next text. Its standing says how far it is trusted.

const (
	// A subscriber with this many texts that lack parts loses the oldest. An application's are bounded by MaxBytes.
	maxJoins = 256
	// So many of a subscriber's and of an application's whole texts are remembered. Below level 5 these bound their joins.
	maxJoined        = 16
	maxOutsideJoined = 1024
	// maxJoinParts bounds one text's segments and their repeats.
	maxJoinParts = 4 * text.MaxSegments
	// doubtWait is how long a text that needs a doubtful segment waits for another to take that one's place.
	doubtWait = 4 * time.Second
)

// standing is how far a segment is trusted to be of the text that waits under its reference. A later segment displaces one that is not sound.
type standing uint8

const (
	unjudged standing = iota // it came below level 5, which takes all for sound
	sound
	doubtful // it completes a text that nothing else has completed within doubtWait
	suspect  // it completes none
)

// joinedText is what is remembered of a whole text.
type joinedText struct {
	digests []uint32 // of each segment
	inOrder bool     // no segment came before an earlier one
}

func (t *joinedText) code(c *wire.Codec) {
	wire.Ints(c, &t.digests)
	c.Bool(&t.inOrder)
}

func (a *arrival) digest() uint32 {
	p := &a.Part
	return crc32.ChecksumIEEE(fmt.Appendln(nil, a.joinKey(), p.Wide, p.Body))
}

func joinedOf(sender text.Party) int {
	if sender.IsApplication() {
		return maxOutsideJoined
	}
	return maxJoined
}

func (s *State) hasRoomToJoin(sender text.Party, a *account) bool {
	if !s.atLevel(level.V5) {
		return a.joins.count() < joinedOf(sender)
	}
	return sender.IsApplication() || a.joins.count() < maxJoins
}

// join takes a part in its turn. A text takes its place in the order when its last part does.
func (s *State) join(sender text.Party, a *account, part *arrival, repeat text.Repeat) {
	if part.Part.Count == 1 {
		s.admitInTurn(sender, a, []arrival{*part})
		return
	}
	key := part.joinKey()
	j, waiting := a.unfinish().joins.byKey.Get(key)
	if waiting && s.atLevel(level.V5) {
		judgeInherited(j.parts)
	}
	if waiting && repeat == text.FirstAfterRepeats {
		a.confirmRepeats(j, part)
	}
	var begun []arrival
	if waiting && s.beginsAgain(j, part, repeat) {
		var ended []arrival
		ended, begun = splitAtNewBeginning(j.parts, part.Part.Index)
		if len(begun) == 0 && a.standingOf(j.parts, part, repeat) != sound {
			s.conclude(s.compose(sender, []arrival{*part}), text.Incomplete)
			return
		}
		s.endJoin(a, j)
		s.finish(sender, a, ended)
		waiting = false
	}
	if !waiting {
		if !s.hasRoomToJoin(sender, a) {
			s.endOldestJoin(sender, a)
		}
		j = &join{key: key}
	}
	for _, earlier := range begun {
		s.addPart(sender, a, j, earlier, text.NoRepeat)
	}
	s.addPart(sender, a, j, *part, repeat)
	a.joins.put(j)
	if isWhole(j.parts, sound) {
		s.admitInTurn(sender, a, s.endJoin(a, j))
	}
}

// admitInTurn admits a whole text behind those for the same number that wait out their doubtWait.
func (s *State) admitInTurn(sender text.Party, a *account, parts []arrival) {
	if a.unfinished != nil {
		for _, j := range a.joins.heldFor(parts[0].Part.To) {
			s.finish(sender, a, s.endJoin(a, j))
		}
	}
	s.finish(sender, a, parts)
}

// finish admits the text of a join that has ended, or reports it as incomplete.
func (s *State) finish(sender text.Party, a *account, parts []arrival) {
	if !isWhole(parts, doubtful) {
		s.conclude(s.compose(sender, parts), text.Incomplete)
		return
	}
	last := &parts[len(parts)-1]
	if last.standing != unjudged && (sender.IsApplication() || last.Part.Digest != 0) { // a native phone's repeats keep their IDs
		a.joined = append(a.joined, joinedTextOf(parts))
		a.joined = a.joined[max(len(a.joined)-joinedOf(sender), 0):]
	}
	s.admit(sender, parts)
}

// judgeInherited doubts the segments that level 4 took before their text's first. After one repeat, it left each text's ending to wait for the next text.
func judgeInherited(parts []arrival) {
	verdict := doubtful
	for i := range parts {
		if parts[i].Part.Index == 0 {
			verdict = sound
		}
		if parts[i].standing == unjudged {
			parts[i].standing = verdict
		}
	}
}

// confirmRepeats is for a first segment that follows likely repeats. If it has come before, its sender is going through a whole window again.
func (a *account) confirmRepeats(j *join, first *arrival) {
	if a.standingOf(j.parts, first, text.LikelyRepeat) == sound && !slices.ContainsFunc(j.parts, func(had arrival) bool { return had.hasBodyOf(first) }) {
		return
	}
	for i := range j.parts {
		if j.parts[i].standing == doubtful {
			j.parts[i].standing = suspect
		}
	}
	a.joins.put(j)
}

// beginsAgain reports whether a part cannot be of the text that waits under its reference.
func (s *State) beginsAgain(j *join, part *arrival, repeat text.Repeat) bool {
	mayRepeat := s.atLevel(level.V5) && (repeat != text.NoRepeat || !j.isHeld())
	return len(j.parts) >= maxJoinParts || slices.ContainsFunc(j.parts, func(had arrival) bool {
		return had.Part.Index == part.Part.Index && had.standing <= sound && (!mayRepeat || !had.hasBodyOf(part))
	})
}

func (a *arrival) hasBodyOf(b *arrival) bool {
	return a.Part.Wide == b.Part.Wide && a.Part.Body == b.Part.Body
}

// splitAtNewBeginning is for a text that has turned out to differ from the last at an index. If it came in order, its earlier
// segments were taken for repeats, and are the last of the parts.
func splitAtNewBeginning(parts []arrival, index uint8) (ended, begun []arrival) {
	cut := len(parts) - int(index)
	if cut < 1 {
		return parts, nil
	}
	for i := range index {
		isRepeat := slices.ContainsFunc(parts[:cut], func(had arrival) bool { return had.Part.Index == i })
		if parts[cut+int(i)].Part.Index != i || !isRepeat {
			return parts, nil
		}
	}
	return parts[:cut], parts[cut:]
}

// addPart also reports the segments whose place the part takes.
func (s *State) addPart(sender text.Party, a *account, j *join, part arrival, repeat text.Repeat) {
	part.until = s.after(LongestWait)
	if s.atLevel(level.V5) {
		part.standing = a.standingOf(j.parts, &part, repeat)
	}
	if repeat == text.UnknownRepeat {
		a.doubtSinceOriginal(j.parts, &part)
	}
	var strays []arrival
	j.parts = append(slices.DeleteFunc(j.parts, func(had arrival) bool {
		isStray := had.standing > sound && had.Part.Index == part.Part.Index
		if isStray {
			strays = append(strays, had)
		}
		return isStray
	}), part)
	s.bytes += weight(part.Part.Body)
	for _, stray := range strays {
		s.bytes -= weight(stray.Part.Body)
		s.conclude(s.compose(sender, []arrival{stray}), text.Incomplete)
	}
}

// doubtSinceOriginal is for a part that may repeat one which waits. What came between the two may have been repeats as well, of a whole text.
func (a *account) doubtSinceOriginal(waiting []arrival, part *arrival) {
	original := slices.IndexFunc(waiting, func(had arrival) bool { return had.Part.Index == part.Part.Index && had.standing == sound })
	for i := original + 1; original >= 0 && i < len(waiting); i++ {
		had := &waiting[i]
		followsGap := had.Part.Index > waiting[i-1].Part.Index+1
		if had.standing == sound && (followsGap || waiting[i-1].standing == doubtful) {
			had.standing = a.standingOf(waiting, had, text.LikelyRepeat)
		}
	}
}

// standingOf judges a segment by its sender's word, and by the whole texts that had one like it.
// A sender that has kept order does not begin a text with a later segment, so that is a stray.
func (a *account) standingOf(waiting []arrival, part *arrival, repeat text.Repeat) standing {
	isBegun := part.Part.Index == 0 || slices.ContainsFunc(waiting, func(had arrival) bool { return had.standing != suspect })
	if repeat == text.NoRepeat || repeat == text.UnknownRepeat && isBegun {
		return sound
	}
	index, digest := int(part.Part.Index), part.digest()
	for _, whole := range slices.Backward(a.joined) {
		switch {
		case index >= len(whole.digests) || whole.digests[index] != digest:
		case whole.inOrder && !isBegun:
			return suspect
		case repeat == text.LikelyRepeat, repeat != text.UnknownRepeat && !whole.inOrder:
			return doubtful
		}
	}
	return sound
}

// isWhole reports whether each segment is there, with that standing or a better one.
func isWhole(parts []arrival, worst standing) bool {
	var present uint32
	for i := range parts {
		if parts[i].standing <= worst {
			present |= 1 << parts[i].Part.Index
		}
	}
	return present == 1<<parts[0].Part.Count-1
}

func joinedTextOf(parts []arrival) joinedText {
	whole, next := joinedText{digests: make([]uint32, parts[0].Part.Count), inOrder: true}, uint8(0)
	for i := range parts {
		index := parts[i].Part.Index
		whole.digests[index] = parts[i].digest()
		whole.inOrder = whole.inOrder && index <= next
		next = max(next, index+1)
	}
	return whole
}

// endJoin returns the parts in the order in which they came.
func (s *State) endJoin(a *account, j *join) []arrival {
	a.joins.remove(j)
	for i := range j.parts {
		s.bytes -= weight(j.parts[i].Part.Body)
	}
	return j.parts
}

func (s *State) endOldestJoin(sender text.Party, a *account) {
	s.finish(sender, a, s.endJoin(a, a.joins.oldest()))
}
