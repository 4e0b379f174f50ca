package smsc

import (
	"fmt"
	"hash/crc32"
	"slices"

	"baton/internal/model/level"
	"baton/internal/texts/text"
)

// The segments of a long text share only a reference, which their sender uses again, and SMPP cannot mark a repeat. So content decides:
//
//   - A segment like the one that waits in its place is a repeat, and shares that text's fate.
//   - One that differs begins the next text, and the last is reported as incomplete.
//   - One that follows no beginning, and is like a segment of a whole text that came in order, is suspect. It completes no text.
//     A sender whose segments come in any order may as well have begun its next text so.

const (
	// A subscriber with this many texts that lack parts loses the oldest. An application's are bounded by MaxBytes.
	maxJoins = 256
	// So many of a subscriber's and of an application's whole texts are remembered. Below level 5 these bound their joins.
	maxJoined        = 16
	maxOutsideJoined = 1024
	// maxJoinParts bounds one text's segments and their repeats.
	maxJoinParts = 4 * text.MaxSegments
)

// digests has one for each segment of a text.
type digests []uint32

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
func (s *State) join(sender text.Party, a *account, part *arrival) {
	if part.Part.Count == 1 {
		s.admit(sender, []arrival{*part})
		return
	}
	key := part.joinKey()
	j, waiting := a.unfinish().joins.byKey.Get(key)
	var begun []arrival
	if waiting && s.beginsAgain(j.parts, part) {
		var ended []arrival
		ended, begun = splitAtNewBeginning(s.endJoin(a, j), part.Part.Index)
		s.conclude(s.compose(sender, ended), text.Incomplete)
		waiting = false
	}
	if !waiting {
		if !s.hasRoomToJoin(sender, a) {
			s.abandonOldest(sender, a)
		}
		j = a.joins.begin(key)
	}
	for _, next := range append(begun, *part) {
		s.addPart(sender, a, j, next)
	}
	if !isWhole(j.parts) {
		return
	}
	whole := digestsIfInOrder(j.parts)
	if whole != nil && s.atLevel(level.V5) && (sender.IsApplication() || part.Part.Digest != 0) { // a native phone's repeats keep their IDs
		a.joined = append(a.joined, whole)
		a.joined = a.joined[max(len(a.joined)-joinedOf(sender), 0):]
	}
	s.admit(sender, s.endJoin(a, j))
}

// beginsAgain reports whether a part cannot be of the text that waits under its reference.
func (s *State) beginsAgain(waiting []arrival, part *arrival) bool {
	return len(waiting) >= maxJoinParts || slices.ContainsFunc(waiting, func(had arrival) bool {
		return had.Part.Index == part.Part.Index && !had.suspect && (!s.atLevel(level.V5) || !had.hasBodyOf(part))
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

// addPart also reports the suspect segments whose place the part takes.
func (s *State) addPart(sender text.Party, a *account, j *join, part arrival) {
	part.until = s.after(LongestWait)
	part.suspect = a.isSuspect(j.parts, &part)
	var strays []arrival
	j.parts = append(slices.DeleteFunc(j.parts, func(had arrival) bool {
		isStray := had.suspect && had.Part.Index == part.Part.Index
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

func (a *account) isSuspect(waiting []arrival, part *arrival) bool {
	index := int(part.Part.Index)
	if index == 0 || slices.ContainsFunc(waiting, func(had arrival) bool { return !had.suspect }) {
		return false
	}
	digest := part.digest()
	return slices.ContainsFunc(a.joined, func(d digests) bool { return index < len(d) && d[index] == digest })
}

func isWhole(parts []arrival) bool {
	var present uint32
	for i := range parts {
		if !parts[i].suspect {
			present |= 1 << parts[i].Part.Index
		}
	}
	return present == 1<<parts[0].Part.Count-1
}

// digestsIfInOrder returns nil if one of a whole text's parts came before an earlier one.
func digestsIfInOrder(parts []arrival) (whole digests) {
	for i := range parts {
		switch index := int(parts[i].Part.Index); {
		case index > len(whole):
			return nil
		case index == len(whole):
			whole = append(whole, parts[i].digest())
		}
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

func (s *State) abandonOldest(sender text.Party, a *account) {
	s.conclude(s.compose(sender, s.endJoin(a, a.joins.oldest())), text.Incomplete)
}
