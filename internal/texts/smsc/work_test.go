package smsc

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"baton/internal/texts/text"
)

func numbered(count int) (texts []text.Text) {
	for i := range count {
		texts = append(texts, text.Text{Letter: text.Letter{Number: uint64(i + 1)}, Sender: text.Subscriber(imsi(ann)), Expires: LongestWait})
	}
	return texts
}

// Bug 4191.
func TestSettlingMovesOnlyTheNearerSideOfAnInbox(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := numbered(rapid.IntRange(1, 20).Draw(t, "letters"))
		places := slices.Sorted(slices.Values(rapid.SliceOfDistinct(rapid.IntRange(0, len(all)-1), rapid.ID).Draw(t, "places")))
		want := slices.DeleteFunc(slices.Clone(all), func(l text.Text) bool { return slices.Contains(places, int(l.Number-1)) })
		if got := without(all, places); !slices.EqualFunc(got, want, func(a, b text.Text) bool { return a.Number == b.Number }) {
			t.Fatalf("it leaves %v", got)
		}
	})
	h, owner := newHomes(t), text.Subscriber(imsi(ann))
	a := h.a.account(owner)
	a.letters = numbered(100)
	head := &a.letters[0]
	a.letters[99].Unreported = true
	if h.a.settle(owner, []uint64{100, 1 << 60}, text.Rejected); len(a.letters) != 99 || &a.letters[0] != head {
		t.Errorf("dropping the last letter has left %d, or moved the first", len(a.letters))
	}
}

// Bug 4191.
func TestAnExpiryDoesNotCopyItsRoute(t *testing.T) {
	h := newHomes(t)
	for _, waiting := range numbered(3 * expiryLooks) {
		waiting.To = nobody
		h.a.queue(&waiting)
	}
	r, _ := h.a.transit.Get(nobody)
	r.sent, r.texts[0].Expires, r.texts[5].Expires = 2, 0, 0
	last := &r.texts[len(r.texts)-1]
	h.a.expireTransit(nobody)
	if len(r.texts) != 3*expiryLooks-1 || r.texts[0].Number != 1 || r.texts[5].Number != 7 || &r.texts[len(r.texts)-1] != last {
		t.Errorf("it has left %d texts from number %d on, or moved the last", len(r.texts), r.texts[0].Number)
	}
}
