package reshape

import (
	"fmt"
	"strings"
	"testing"

	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/operator/api/model"
)

func TestTheLevelRisesOnlyIfEveryProcessIsKnownToSpeakIt(t *testing.T) {
	topology := federationtest.Small()
	gateway := topology.NodeName(federationtest.Gateway)
	for _, c := range []struct {
		gatewayRuns level.Level // zero if it is not heard
		stopped     []string
		want        string
	}{
		{level.V4, nil, "<nil>"},
		{level.V3, nil, "runs a release of level 3"},
		{level.V3, []string{gateway}, "runs a release of level 3"},
		{0, nil, "is not heard"},
		{0, []string{gateway}, "<nil>"},
	} {
		releases := model.Releases{}
		for _, id := range servers(topology) {
			releases[id] = level.This()
		}
		if c.gatewayRuns != 0 {
			releases[federationtest.Gateway] = level.Release{Level: c.gatewayRuns}
		}
		if got := fmt.Sprint(allSpeak(topology, level.V4, releases, c.stopped)); !strings.Contains(got, c.want) {
			t.Errorf("with %+v: %s", c, got)
		}
	}
}
