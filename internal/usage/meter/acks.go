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
	earlier *[]frame.Ack // nil until a second gateway or version has counted, which keeps a Meter small
}

func (a *acks) note(ack *frame.Ack) {
	if ack.By == a.latest.By && ack.Credit == a.latest.Credit {
		a.latest.Taken = max(a.latest.Taken, ack.Taken)
		return
	}
	last := a.latest
	a.latest = *ack
	if last.By == 0 {
		return
	}
	if a.earlier == nil {
		a.earlier = new([]frame.Ack)
	}
	earlier := *a.earlier
	if i := slices.IndexFunc(earlier, func(e frame.Ack) bool { return e.By == ack.By && e.Credit == ack.Credit }); i >= 0 {
		a.latest.Taken = max(ack.Taken, earlier[i].Taken)
		earlier = slices.Delete(earlier, i, i+1)
	}
	*a.earlier = append(earlier, last)
}

// moveTo merges the counts into a reading's.
func (a *acks) moveTo(counts []session.Count, id session.ID) []session.Count {
	if a.latest.By == 0 {
		return counts
	}
	if a.earlier != nil {
		for _, ack := range *a.earlier {
			counts = session.MergeCount(counts, ack.Receipt(id, 0))
		}
	}
	counts = session.MergeCount(counts, a.latest.Receipt(id, 0))
	*a = acks{}
	return counts
}
