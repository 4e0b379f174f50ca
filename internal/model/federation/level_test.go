package federation_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
)

func TestALevelRisesOnlyWithARevisionAndNeverFalls(t *testing.T) {
	at := func(l level.Level, revision uint64) *federation.Topology {
		topology := *federationtest.Small()
		topology.Level, topology.Revision = l, revision
		return &topology
	}
	for want, got := range map[string]error{
		"<nil>":                 at(level.V4, 1).Succeeds(at(0, 0)),
		"cannot rise by hand":   at(level.V4, 0).Succeeds(at(0, 0)),
		"cannot fall from 4 to": at(0, 2).Succeeds(at(level.V4, 1)),
	} {
		if !strings.Contains(fmt.Sprint(got), want) {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	if _, err := federation.New(at(level.Newest+1, 1).File); !strings.Contains(fmt.Sprint(err), "needs a later release") {
		t.Errorf("a later level: %v", err)
	}
}

func TestTheFilesForPhonesAndForTheLastReleaseStateALevelThatThoseSpeak(t *testing.T) {
	file := federationtest.Small().Clone()
	speaks := map[string]level.Level{"phones": level.V4, "the last release": level.V6}
	for name, given := range map[string]federation.File{"phones": file.Public(), "the last release": file.ForPreviousRelease()} {
		text, err := yamlfile.Encode(given)
		if err != nil {
			t.Fatal(err)
		}
		if read, err := federation.Parse(name, text); err != nil || read.Level != speaks[name] || file.Level != level.Newest {
			t.Errorf("for %s: %v:\n%s", name, err, text)
		}
	}
}

// Nodes whose fingerprints differ do not hear each other, so no new key may change that of an older file.
func TestAFileHasTheFingerprintThatTheLastReleaseGaveIt(t *testing.T) {
	file := federationtest.Small().Clone()
	file.Restore = federation.Restore{LostSeconds: 7, StartsClosed: true}
	if got := fmt.Sprintf("%x", topologyOf(t, file).Fingerprint()); got != "234768a2c470d215bbf52d901f85643b63f2613705e15db29eafe4de9ad0ee30" {
		t.Errorf("it is %s", got)
	}
}

// Bugs 4080 and 4081. A reader refuses a key that its level lacks, so these files may have none.
func TestNoDerivedFileHasAKeyFromAfterItsLevel(t *testing.T) {
	file := savedAndLoaded(t, withPair).Clone()
	file.Level, file.Cores[0].Capacity.TransitCalls = level.Newest, 100
	file.FormerIMSRanges = []federation.FormerIMSRanges{{Until: time.Now()}}
	for name, c := range map[string]struct {
		derived federation.File
		unknown []string
	}{
		"phones":           {file.Public(), []string{"transit_calls", "former_ims_ranges", "edge:"}},
		"the last release": {file.ForPreviousRelease(), []string{"former_ims_ranges"}},
	} {
		text, err := yamlfile.Encode(c.derived)
		if err == nil {
			_, err = federation.Parse(name, text)
		}
		if err != nil || slices.ContainsFunc(c.unknown, func(key string) bool { return strings.Contains(string(text), key) }) {
			t.Errorf("for %s: %v:\n%s", name, err, text)
		}
	}
	if note := file.ForPreviousRelease(); note.Level < level.V6 {
		t.Errorf("a file of level %d cannot have a mirror", note.Level)
	}
}
