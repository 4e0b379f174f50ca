package smsc

import (
	"encoding/binary"
	"slices"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// So many of a UE's and of an application's last segments and long texts are surely remembered. A repeat of one that is not passes for new.
const (
	maxHeard        = 48
	maxOutsideHeard = 4096
)

// heard is a segment that a sender has handed in, or a text that has been joined of such.
type heard struct {
	digest uint32
	via    text.Via
	inTurn bool // it came in order, in some reading
}

func (h *heard) code(c *wire.Codec) {
	wire.Int(c, &h.digest)
	h.via.Code(c)
	c.Bool(&h.inTurn)
}

func (d *draft) digest() uint32 {
	var digests []byte
	for _, p := range d {
		digests = binary.BigEndian.AppendUint32(digests, p.digest)
	}
	return digest(digests)
}

// remember is given a part of what has been heard. A native phone's repeats keep their IDs, so it needs no such memory.
func (a *account) remember(part *arrival, h heard) {
	most := maxOutsideHeard
	switch {
	case part.Part.Digest != 0:
		most = maxHeard
	case part.from == "":
		return
	}
	a.heard = append(a.heard, h)
	if len(a.heard) >= 2*most {
		a.heard = latestHeard(a.heard, most)
	}
}

// latestHeard returns that many, and up to half as many earlier ones that were among their connection's last: only those can lack an answer.
func latestHeard(all []heard, most int) (kept []heard) {
	later := map[uint32]int{}
	for _, h := range slices.Backward(all) {
		if len(kept) < most || len(kept) < most+most/2 && later[h.via.Connection] < most/32 {
			kept = append(kept, h)
		}
		later[h.via.Connection]++
	}
	slices.Reverse(kept)
	return kept
}

func (a *account) lastHeard(digest uint32) (last heard, found bool) {
	for _, h := range slices.Backward(a.heard) {
		if h.digest == digest {
			return h, true
		}
	}
	return last, false
}

// segmentOf describes the part that a join is about to take.
func (a *account) segmentOf(j *join, part *arrival, via text.Via) *segment {
	like, isKnown := a.lastHeard(part.digest)
	last := j.via
	if len(j.parts) == 0 {
		last = like.via
	}
	return &segment{
		piece: part.piece, index: int(part.Part.Index), count: int(part.Part.Count), isKnown: isKnown,
		followsBreak: via.Connection != last.Connection && via.Breaks != last.Breaks,
		mayStray:     like.inTurn && (via.Connection != like.via.Connection || via.Connection == 0),
	}
}

// sentAgain returns the text that a join's last parts make, if they came in order and such a text has been delivered. Otherwise it returns nil.
func (a *account) sentAgain(j *join) *draft {
	var t draft
	count := int(j.parts[0].Part.Count)
	for i, part := range j.parts[max(len(j.parts)-count, 0):] {
		if int(part.Part.Index) != i || int(j.serial-part.serial) != count-1-i {
			return nil
		}
		t[i] = part.piece
	}
	if _, wasDelivered := a.lastHeard(t.digest()); !wasDelivered {
		return nil
	}
	return &t
}
