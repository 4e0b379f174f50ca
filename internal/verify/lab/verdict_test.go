package lab

import (
	"testing"

	"baton/internal/verify/lab/history"
)

// Bug 600.
func TestTheHistoryNamesTheGroupsOfStandardUEs(t *testing.T) {
	for name, standard := range map[string]bool{"standard-storm.yaml": true, "one-storm.yaml": false} {
		r := &run{Options: Options{Plan: planOf(t, name), Out: t.TempDir(), Hosts: []Host{{Nodes: true, Phones: true}}}}
		var err error
		r.topology, err = r.createFederation(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if got := r.describeRun(0, 0, history.Cost{}).Standard; len(got) > 0 != standard {
			t.Errorf("%s has the standard groups %v", name, got)
		}
	}
}
