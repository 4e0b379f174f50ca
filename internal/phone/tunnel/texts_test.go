package tunnel

import (
	"errors"
	"io"
	"log"
	"os"
	"slices"
	"strings"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// Bug 966.
func TestAnOldDirectoryReusesNoID(t *testing.T) {
	h := &handset{Phone: Phone{TextsDir: t.TempDir()}}
	old := wire.Append(nil, &text.Memory{Last: text.ID{Run: 7, Number: 1}})
	var ids [2]text.ID
	for start := range ids {
		if err := os.WriteFile((&texter{h: h}).memoryPath(), old, 0o600); err != nil {
			t.Fatal(err)
		}
		opened, err := openTexts(h)
		if err != nil {
			t.Fatal(err)
		}
		drawn := uint64(100 + start)
		if err := errors.Join(opened.memory.Add([]text.Part{{}}, drawn, 1), opened.listener.Close(), opened.inbox.Close(), opened.lock.Unlock()); err != nil {
			t.Fatal(err)
		}
		ids[start] = opened.memory.Last
	}
	if ids[0] == ids[1] {
		t.Errorf("both texts are %+v", ids[0])
	}
}

// Bug 1272.
func TestAKilledPhonesNextTextFollowsTheLastThatWasSaved(t *testing.T) {
	h := &handset{Phone: Phone{TextsDir: t.TempDir()}}
	h.Log = log.New(io.Discard, "", 0)
	before := text.Memory{Last: text.ID{Run: 7, Number: 3}, SavedIn: 9}
	before.Parts = []text.Pending{{Part: text.Part{ID: before.Last}}}
	if err := (&texter{h: h}).confirm(before.Stub(), []savedText{{id: "a"}}); err != nil {
		t.Fatal(err)
	}
	opened, err := openTexts(h)
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(opened.memory.Add([]text.Part{{}}, 101, 1), opened.listener.Close(), opened.inbox.Close(), opened.lock.Unlock()); err != nil {
		t.Fatal(err)
	}
	p, follows := text.PredecessorOf(opened.memory.Last.Run)
	if !follows || !p.Covers(text.ID{Run: 7, Number: 2}) || !p.Precedes(before.Last) || opened.memory.SavedIn != before.SavedIn {
		t.Errorf("it goes on with %+v", opened.memory)
	}
}

// Bug 1274.
func TestAKilledPhoneStillHasTheTextsThatACutOffCoreHasSaved(t *testing.T) {
	h := &handset{Phone: Phone{TextsDir: t.TempDir()}}
	before := text.Memory{Last: text.ID{Run: 7, Number: 1}}
	before.Parts = []text.Pending{{Part: text.Part{ID: before.Last, Body: "ahoy"}, At: 3, Saved: true}}
	killed, next := &texter{h: h}, &texter{h: h}
	if err := errors.Join(killed.confirm(before.Stub(), nil), next.readMemory()); err != nil || !slices.Equal(next.memory.Parts, before.Parts) {
		t.Errorf("it goes on with %+v: %v", next.memory.Parts, err)
	}
}

func TestASegmentsLineHasItsPlaceAndTheHalfOfACharacter(t *testing.T) {
	h := &handset{Phone: Phone{TextsDir: t.TempDir()}}
	h.Log = log.New(io.Discard, "", 0)
	opened, err := openTexts(h)
	if err != nil {
		t.Fatal(err)
	}
	segment, _ := text.SegmentOf(&text.Part{Group: 7, Count: 2, Wide: true, Flash: true, Body: "\x00a\xd8\x3c"}, false)
	if err := errors.Join(opened.writeInbox([]text.Letter{segment}), opened.listener.Close(), opened.inbox.Close(), opened.lock.Unlock()); err != nil {
		t.Fatal(err)
	}
	const want = "\"text\":\"a\ufffd\"," + `"flash":true,"segment":{"group":7,"number":1,"count":2,"utf16":"AGHYPA=="}}`
	if line, err := os.ReadFile(opened.inbox.Name()); !strings.Contains(string(line), want) {
		t.Errorf("the inbox has %s: %v", line, err)
	}
}
