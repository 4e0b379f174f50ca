package federation

import (
	"errors"
	"testing"
	"time"

	"baton/internal/base/known"
)

func TestARevisionIsKeptForOneWriter(t *testing.T) {
	var claim Claim
	start := time.Now()
	for _, step := range []struct {
		what              string
		after             time.Duration
		inForce, revision uint64
		by                string
		granted           bool
	}{
		{"the first", 0, 4, 5, "a", true},
		{"another", 0, 4, 5, "b", false},
		{"another, with a later revision", 0, 4, 6, "b", false},
		{"the first, run again", 0, 4, 5, "a", true},
		{"a revision that is in force", 0, 5, 5, "b", false},
		{"the next revision", 0, 5, 6, "b", true},
		{"after that writer has died", claimLasts, 5, 6, "a", true},
	} {
		if err := claim.Take(start.Add(step.after), step.inForce, step.revision, step.by); (err == nil) != step.granted {
			t.Errorf("%s: %v", step.what, err)
		}
	}
}

func TestAClaimOutlastsAStalledWriter(t *testing.T) {
	var claim Claim
	start := time.Now()
	if err := claim.Take(start, 4, 5, "a"); err != nil {
		t.Fatal(err)
	}
	var wrong error
	if claim.TakeCommitted(start.Add(claimLasts), 5) == nil {
		wrong = errors.New("a file is confirmed that the claimant's will supersede")
	}
	known.Bug(t, 776, wrong)
}

// A writer that goes past the log claims the next revision, and publishes the one after it.
func TestAClaimCoversTheRevisionThatItsWriterPublishes(t *testing.T) {
	var claim Claim
	start := time.Now()
	if err := claim.Take(start, 4, 5, "a"); err != nil {
		t.Fatal(err)
	}
	if claim.TakeCommitted(start.Add(time.Second), 5) == nil {
		t.Fatal("the claimed revision is confirmed to another")
	}
	var wrong error
	if claim.TakeCommitted(start.Add(3*time.Second), 6) == nil {
		wrong = errors.New("revision 6 is confirmed to another")
	}
	known.Bug(t, 776, wrong)
}
