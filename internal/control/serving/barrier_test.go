package serving

import (
	"math"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/stream"
)

// Bugs 390 and 397. The shard was switched off for a month just after it had logged the draft.
func TestABarrierIsAnsweredBehindADraftWhichKeepsItsDate(t *testing.T) {
	const then, now = 1000, 3_000_000_000
	r := newMeterRig()
	r.Apply(&Drafts{Readings: []session.Reading{{Ref: session.Ref{ID: metered.ID, Epoch: metered.Epoch - 1}, Counts: []session.Count{received(2, 50)}}}}, 2, then)
	r.Apply(&Submit{Bill: peer.Bill{Usage: session.Usage{Session: metered.ID}}}, 3, then)
	r.FeedBarrier(ownHome, &peer.Barrier{Minute: 7})
	for r.HasChores() {
		r.Apply(&Chore{}, 4, now)
	}
	var sent []any
	batch, _ := new(stream.Sender).Next(1, r.streams.To(countsKey(ownHome)), math.MaxUint64)
	for _, entry := range batch.Entries() {
		sent = append(sent, peer.CountEntries.Decode(entry))
	}
	if len(sent) != 2 {
		t.Fatalf("it sends %+v", sent)
	}
	if counts, answer := sent[0].(*peer.DatedCounts), sent[1].(*peer.BarrierReached); counts.UnixMs != then || *answer != (peer.BarrierReached{Minute: 7, Records: 1}) {
		t.Errorf("it sends %+v, and then %+v", counts, answer)
	}
}
