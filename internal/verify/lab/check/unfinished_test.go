package check

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestWhatNeverFinishedMeetsNoUpperBound(t *testing.T) {
	refused := func(cause session.Cause) func(*tale) {
		return func(s *tale) {
			p := s.unattached()
			p.do(history.Attach, 9000)
			p.do(history.Refused, 9100).Cause = cause
		}
	}
	for name, c := range map[string]struct {
		field string
		story func(*tale)
		holds bool
		harm  string
	}{
		"a full pool":    {"attach_ms.max", refused(session.CausePoolExhausted), false, "1 phones left unattached"},
		"a barred phone": {"attach_ms.max", refused(session.CauseBarred), true, ""},
		"a reshape": {"reshape_s.max", func(s *tale) {
			s.run.Reshapes = []history.Reshape{{From: at(1000), Until: mono.Never, Lease: time.Minute}}
		}, false, ""},
	} {
		s := newTale(t)
		s.phone()
		c.story(s)
		s.run.Expect = map[string]history.Bound{c.field: {Max: new(2000.0)}}
		if r := s.report(); r.Passed != c.holds || r.Harm() != c.harm {
			t.Errorf("%s: passed is %v, with %q and the failures %q", name, r.Passed, r.Harm(), r.Failures)
		}
	}
}

func TestARunIsJudgedOnlyWithWordOfEveryHost(t *testing.T) {
	s := newTale(t)
	s.phone()
	s.run.Hosts = 2
	out := s.write()
	if _, err := Run(out); err == nil || !strings.Contains(err.Error(), "2 hosts, but there are summaries of 1") {
		t.Fatalf("got %v", err)
	}
	crash := []string{"plane-1.0.0 exited"}
	text, err := json.Marshal(Absent(s.run, crash))
	must(t, err)
	dir := filepath.Join(history.Dir(out), HostsDir)
	must(t, os.Mkdir(dir, 0o700))
	must(t, os.WriteFile(filepath.Join(dir, "1.json"), text, 0o600))
	r, err := Run(out)
	if must(t, err); r.Passed || !slices.Equal(r.Failures, crash) {
		t.Errorf("passed is %v, with failures %q", r.Passed, r.Failures)
	}
}
