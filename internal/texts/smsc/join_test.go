package smsc

import (
	"strings"
	"testing"

	"baton/internal/texts/text"
)

// Bug 870. A UE keeps one reference, and repeats an SMS under a new TP-MR. A segment's body ends in its number.
func TestAUEsRepeatedSegmentSplicesNoTexts(t *testing.T) {
	for sent, want := range map[string]string{
		"A1 A2 A2 A3 B1 B2 B3":    "A1A2A3 B1B2B3",
		"A1 A2 A3 A3 B1 B2 B3":    "A1A2A3 B1B2B3",
		"A1 A2 A3 A2 A3 B1 B2 B3": "A1A2A3 B1B2B3",
		"A1 A2 A1 A2 A3":          "A1A2A3",
		"A1 A2 A3 A1 B2 A3":       "A1A2A3 A1B2A3",
		"A1 A2 B1 B2 B3":          "B1B2B3",
		"A2 A3 A1 B3 B1 B2":       "A1A2A3 B1B2B3",
	} {
		t.Run(sent, func(t *testing.T) {
			h := newHomes(t)
			for i, body := range strings.Fields(sent) {
				h.hand(1, uint32(i+1), text.Part{Count: 3, Index: body[1] - '1', Body: body, Digest: uint32(i + 1)})
			}
			h.b.requireMailbox(bob, strings.Fields(want)...)
		})
	}
}
