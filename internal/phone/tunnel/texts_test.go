package tunnel

import (
	"errors"
	"os"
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
