package deploy

import (
	"errors"
	"testing"

	"baton/internal/base/known"
)

func TestARevokedNodeKeepsNoKeyThatTheMeshAccepts(t *testing.T) {
	dir, was := create(t, DefaultLayout())
	stolen, err := Credentials(dir, "ground-1.0.0")
	must(t, err)
	_, err = Enrol(dir, Change{From: was, To: withSerial(t, was, stolen.Node, 2)})
	must(t, err)
	renewed, err := Credentials(dir, "ground-1.0.0")
	must(t, err)
	var wrong error
	if renewed.MemberKey == stolen.MemberKey {
		wrong = errors.New("the members' key is still the one that the thief has")
	}
	known.Bug(t, 173, wrong)
}
