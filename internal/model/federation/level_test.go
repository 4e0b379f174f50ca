package federation_test

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/orbit"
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

func TestTheFileForOldPhonesHasNothingOfLevel4AndKeepsEveryCoresID(t *testing.T) {
	file := federationtest.Small().Clone()
	federationtest.AddEdge(&file, federationtest.Plane.Core(), 1)
	text, err := yamlfile.Encode(file.ForOldPhones())
	if err != nil {
		t.Fatal(err)
	}
	old, err := federation.Parse("for old phones", text)
	if err != nil || old.AtLevel(level.V4) || len(old.Cores) != len(file.Cores) || strings.Contains(string(text), "kind: edge") {
		t.Errorf("%v:\n%s", err, text)
	}
}

func TestPackedCellsNeedLevel4(t *testing.T) {
	file := federationtest.Small().Clone()
	file.Level, file.Orbit = 0, &orbit.Config{PackedCells: "eJw"}
	if _, err := file.Sky(); !strings.Contains(fmt.Sprint(err), "need level 4") {
		t.Errorf("at level 3: %v", err)
	}
	if file.ForOldPhones().Orbit != nil || file.Orbit == nil {
		t.Error("the sky must leave the old phones' copy, and no other")
	}
}
