package operator

import (
	"encoding/json"
	"maps"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/usage/charging"
)

// goldenLevel3 holds what commit cd0bc24 stored. Its README says how it was made.
const goldenLevel3 = "testdata/golden-cd0bc24"

func TestDataOfLevel3OpensWholeBeforeAndAfterItIsFinalised(t *testing.T) {
	t.Parallel()
	s, bills := goldenSite(t, goldenLevel3), storedBills(t, goldenLevel3)
	exports := t.TempDir()
	stored := s.settleIn(exports, bills)
	for _, fault := range differences(t, goldenLevel3, stored) {
		t.Error(fault)
	}
	s.says(1, "still at level 3", "status") // its gateway is down
	s.says(2, "gateway.0.0 is not heard", "upgrade", "finalise")
	s.says(0, "is at level 6", "upgrade", "finalise", "--stopped", "gateway.0.0")
	s.ok("down")

	raised := s.settleIn(exports, bills)
	raised.Planes = stored.Planes // their outboxes have gone home
	for _, fault := range differences(t, goldenLevel3, raised) {
		t.Error("once finalised,", fault)
	}
	s.remembersItsKeys()
	s.spendsItsWholeBalance(shortChanged, s.street(8))
}

func TestABackupOfLevel3Restores(t *testing.T) {
	t.Parallel()
	s, _ := restored(t, goldenLevel3)
	if got := s.topology().LevelInForce(); got != 3 { // bug 881
		t.Errorf("the restore has raised the level to %d", got)
	}
	var records []charging.Record
	for line := range strings.Lines(s.ok("billing", "recover", filepath.Join(goldenLevel3, "backup"))) {
		var r charging.Record
		must(t, json.Unmarshal([]byte(line), &r))
		records = append(records, r)
	}
	if got, want := totals(records), storedBills(t, goldenLevel3); !maps.Equal(got, want) {
		t.Errorf("the backup's records come to %v, not %v", got, want)
	}
	s.remembersItsKeys()
	s.street(8).attach("plane-1")
}
