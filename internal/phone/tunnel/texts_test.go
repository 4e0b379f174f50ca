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
	before := text.Memory{Last: text.ID{Run: 7, Number: 3}, HandedIn: 9}
	if err := (&texter{h: h}).confirm(before.Checkpoint(), []savedText{{id: "a"}}); err != nil {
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
	if !follows || !p.Covers(before.Last) || !p.Precedes(text.ID{Run: 7, Number: 4}) || opened.memory.HandedIn != before.HandedIn {
		t.Errorf("it goes on with %+v", opened.memory)
	}
}

// Bug 1274.
func TestAKilledPhoneStillHasItsOutbox(t *testing.T) {
	h := &handset{Phone: Phone{TextsDir: t.TempDir()}}
	before := text.Memory{Last: text.ID{Run: 7, Number: 1}}
	before.Parts = []text.Pending{{Part: text.Part{ID: before.Last, Body: "ahoy"}, InDoubt: true}}
	killed, next := &texter{h: h}, &texter{h: h}
	if err := errors.Join(killed.confirm(before.Checkpoint(), nil), next.readMemory()); err != nil || !slices.Equal(next.memory.Parts, before.Parts) {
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

// The file is as 0.7.0 stores it, and as every release with texts has. It has a part that a cut-off core has saved, one that a core has
// carried, and one that none has had.
func TestAnEarlierReleasesOutboxIsTakenWhole(t *testing.T) {
	reader := &texter{h: &handset{Phone: Phone{TextsDir: t.TempDir()}}}
	stored, err := os.ReadFile("testdata/memory-0.7.0")
	if err = errors.Join(err, os.WriteFile(reader.memoryPath(), stored, 0o600), reader.readMemory()); err != nil {
		t.Fatal(err)
	}
	var want []text.Pending
	for i, body := range []string{"saved", "carried", "unsent"} {
		want = append(want, text.Pending{Part: text.Part{ID: text.ID{Run: 7, Number: uint32(i + 1)}, To: "7000", Count: 1, Body: body}, InDoubt: i == 0})
	}
	if m := reader.memory; !slices.Equal(m.Parts, want) || m.Last != want[2].ID || m.Highest != 40 || m.HandedIn != 9 {
		t.Errorf("it goes on with %+v", m)
	}
}
