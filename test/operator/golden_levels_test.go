package operator

import (
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/level"
	"baton/internal/usage/charging"
)

// eachRelease runs a test on what each release with levels stored. Their READMEs say how that was made.
func eachRelease(t *testing.T, test func(t *testing.T, golden string, stored level.Level)) {
	for stored, commit := range map[level.Level]string{level.V3: "cd0bc24", level.V4: "f761caf", level.V5: "53e0348", level.V6: "804c3ea"} {
		t.Run(commit, func(t *testing.T) {
			t.Parallel()
			test(t, "testdata/golden-"+commit, stored)
		})
	}
}

func TestEachReleasesDataOpensWholeBeforeAndAfterItIsFinalised(t *testing.T) {
	t.Parallel()
	eachRelease(t, opensWhole)
}

func opensWhole(t *testing.T, golden string, was level.Level) {
	s, bills := goldenSite(t, golden), storedBills(t, golden)
	exports := t.TempDir()
	stored := s.settleIn(exports, bills)
	for _, fault := range differences(t, golden, stored) {
		t.Error(fault)
	}
	s.says(1, fmt.Sprint("still at level ", level.Previous), "status") // its gateway is down
	if was < level.Previous {                                          // bug 420: its nodes could be of an older release
		other := filepath.Join(t.TempDir(), "baton")
		must(t, exec.Command("cp", binary, other).Run())
		s.says(2, fmt.Sprint("the federation is below level ", level.Previous), "upgrade", "--to", other)
	}
	s.says(2, "gateway.0.0 is not heard", "upgrade", "finalise")
	s.says(0, fmt.Sprint("is at level ", level.Newest), "upgrade", "finalise", "--stopped", "gateway.0.0")
	s.ok("down")

	raised := s.settleIn(exports, bills)
	raised.Planes = stored.Planes // their outboxes have gone home
	for _, fault := range differences(t, golden, raised) {
		t.Error("once finalised,", fault)
	}
	s.remembersItsKeys()
	s.spendsItsWholeBalance(shortChanged, s.street(8))
}

func TestEachReleasesBackupRestores(t *testing.T) {
	t.Parallel()
	eachRelease(t, restoresWhole)
}

func restoresWhole(t *testing.T, golden string, was level.Level) {
	s, _ := restored(t, golden)
	if got := max(s.topology().Level, level.V3); got != was { // bug 881
		t.Errorf("the restore has raised the level to %d", got)
	}
	var records []charging.Record
	for line := range strings.Lines(s.ok("billing", "recover", filepath.Join(golden, "backup"))) {
		var r charging.Record
		must(t, json.Unmarshal([]byte(line), &r))
		records = append(records, r)
	}
	if got, want := totals(records), storedBills(t, golden); !maps.Equal(got, want) {
		t.Errorf("the backup's records come to %v, not %v", got, want)
	}
	s.remembersItsKeys()
	s.street(8).attach("plane-1")
}
