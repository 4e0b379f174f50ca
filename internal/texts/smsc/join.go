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
//   - One that is like a segment of a text which is whole already, and that follows no beginning, is suspect.
//     It completes only another copy of that text.

const (
	// A sender with this many texts that lack parts loses the oldest. As many whole ones are remembered.
	maxJoins        = 16
	maxOutsideJoins = 1024
	// maxJoinParts bounds one text's segments and their repeats.
	maxJoinParts = 4 * text.MaxSegments
)

// digests has one for each segment of a text.
type digests []uint32

func (a *arrival) digest() uint32 {
	p := &a.Part
	return crc32.ChecksumIEEE(fmt.Appendln(nil, a.from, p.To, p.Group, p.Count, p.Wide, p.Body))
}

func (a *arrival) isOfTextOf(b *arrival) bool {
	return a.Part.Group == b.Part.Group && a.Part.To == b.Part.To && a.Part.Count == b.Part.Count && a.from == b.from
}

func joinsOf(sender text.Party) int {
	if sender.IsApplication() {
		return maxOutsideJoins
	}
	return maxJoins
}

// join takes a part in its turn. A text takes its place in the order when its last part does.
func (s *State) join(sender text.Party, a *account, part *arrival) {
	if part.Part.Count == 1 {
		s.admit(sender, []arrival{*part})
		return
	}
	i := slices.IndexFunc(a.unfinish().joins, func(parts []arrival) bool { return part.isOfTextOf(&parts[0]) })
	var begun []arrival
	if i >= 0 && s.beginsAgain(a.joins[i], part) {
		var ended []arrival
		ended, begun = splitAtNewBeginning(s.endJoin(a, i), part.Part.Index)
		s.conclude(s.compose(sender, ended), text.Incomplete)
		i = -1
	}
	if i < 0 {
		if len(a.joins) >= joinsOf(sender) {
			s.abandon(sender, a, 0)
		}
		i, a.joins = len(a.joins), append(a.joins, nil)
	}
	for _, next := range append(begun, *part) {
		s.addPart(sender, a, i, next)
	}
	whole := a.digestsIfWhole(a.joins[i])
	if whole == nil {
		return
	}
	if s.atLevel(level.V5) && (sender.IsApplication() || part.Part.Digest != 0) { // a native phone's repeats keep their IDs
		a.joined = keepLast(append(a.joined, whole), joinsOf(sender))
	}
	s.admit(sender, s.endJoin(a, i))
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
func (s *State) addPart(sender text.Party, a *account, join int, part arrival) {
	part.until = s.after(LongestWait)
	part.suspect = a.isSuspect(a.joins[join], &part)
	var strays []arrival
	a.joins[join] = append(slices.DeleteFunc(a.joins[join], func(had arrival) bool {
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

// digestsIfWhole returns nil unless the parts make a text.
func (a *account) digestsIfWhole(parts []arrival) digests {
	var present uint32
	suspect := false
	for i := range parts {
		present |= 1 << parts[i].Part.Index
		suspect = suspect || parts[i].suspect
	}
	if present != 1<<parts[0].Part.Count-1 {
		return nil
	}
	whole := make(digests, parts[0].Part.Count)
	for i := range parts {
		whole[parts[i].Part.Index] = parts[i].digest()
	}
	if suspect && !slices.ContainsFunc(a.joined, func(d digests) bool { return slices.Equal(d, whole) }) {
		return nil
	}
	return whole
}

// endJoin returns the parts in the order in which they came.
func (s *State) endJoin(a *account, i int) []arrival {
	parts := a.joins[i]
	a.joins = slices.Delete(a.joins, i, i+1)
	for i := range parts {
		s.bytes -= weight(parts[i].Part.Body)
	}
	return parts
}

func (s *State) abandon(sender text.Party, a *account, join int) {
	s.conclude(s.compose(sender, s.endJoin(a, join)), text.Incomplete)
}
