package meter

import (
	"slices"

	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// acks is the greatest of each gateway's counts that has passed this replica since its last reading.
// So a gateway's death loses none, even if the phone lies or hears nothing.
type acks struct {
	latest  frame.Ack
	earlier []frame.Ack
}

func (a *acks) note(ack *frame.Ack) {
	if ack.By == a.latest.By && ack.Credit == a.latest.Credit {
		a.latest.Taken = max(a.latest.Taken, ack.Taken)
		return
	}
	last := a.latest
	a.latest = *ack
	i := slices.IndexFunc(a.earlier, func(e frame.Ack) bool { return e.By == ack.By && e.Credit == ack.Credit })
	if i >= 0 {
		a.latest.Taken = max(ack.Taken, a.earlier[i].Taken)
		a.earlier = slices.Delete(a.earlier, i, i+1)
	}
	if last.By != 0 {
		a.earlier = append(a.earlier, last)
	}
}

// moveTo merges the counts into a reading's.
func (a *acks) moveTo(counts []session.Count, id session.ID) []session.Count {
	if a.latest.By == 0 {
		return counts
	}
	for _, ack := range a.earlier {
		counts = session.MergeCount(counts, ack.Receipt(id, 0))
	}
	counts = session.MergeCount(counts, a.latest.Receipt(id, 0))
	*a = acks{}
	return counts
}
