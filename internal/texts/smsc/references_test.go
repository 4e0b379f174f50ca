package smsc

import (
	"strings"
	"testing"
	"time"

	"github.com/warthog618/sms/encoding/tpdu"

	"baton/internal/protocol/admin"
	"baton/internal/texts/text"
)

// Bug 2056.
func TestAWholeTextHasNoReferenceOfSegmentsThatItPassesBetween(t *testing.T) {
	const groups, wholeTexts = 40, 300
	h, owner := newShop(t), text.Subscriber(imsi(bob))
	h.oldCoreIsHeard = true
	sendSegments := func(index uint8) {
		for group := range uint16(groups) {
			part := admin.OutsidePart{Part: text.Part{To: bob, Group: group, Index: index, Count: 2, Body: "half"}}
			h.write(&admin.SendTexts{Application: shop, Parts: []admin.OutsidePart{part}})
		}
		h.run(3 * time.Second)
	}
	sendSegments(0)
	h.b.take(owner, ^uint64(0))
	for range wholeTexts {
		h.send(text.Part{Count: 1, Body: strings.Repeat("a", 200)})
	}
	h.run(3 * time.Second)
	letters := h.b.waitingFor(owner)
	if len(letters) != wholeTexts {
		t.Fatalf("%d texts wait", len(letters))
	}
	for i := range letters {
		if _, _, reference, _ := letters[i].SMS(tpdu.TPDU{})[0].ConcatInfo(); reference < groups {
			t.Fatalf("text %d has reference %d", i, reference)
		}
	}
	sendSegments(1)
	h.b.take(owner, ^uint64(0))
	if _, kept := h.b.accounts.Get(owner); kept {
		t.Error("the home remembers texts that are whole")
	}
}
