//go:build known

package console_test

import (
	"errors"
	"testing"

	"baton/internal/base/known"
	"baton/internal/operator/api/access"
)

func TestKnownAnUnansweredTopUpIsListedAtAnAddressThatIsTypedIn(t *testing.T) {
	f := startFake(t, 2, nil)
	f.serve(t, "ground-2.0.0")
	b := f.openOn(t, "001010000000007")
	f.with(func() { f.homeDown = true })
	b.Type("#megabytes", "20\r")
	b.Shows("#outcome", "did not answer")
	b.Go(f.otherURL + "/#token=" + f.token(t, access.Admin))
	b.Shows("#health", "All well")
	var wrong error
	if b.Eval(`document.getElementById("strays").hidden`) == "true" {
		wrong = errors.New("the other node's page does not list it")
	}
	known.Bug(t, 159, wrong)
}
