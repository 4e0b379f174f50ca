package scenario

import (
	"strings"
	"testing"
)

func TestAPointThatMayPartThousandsIsRefused(t *testing.T) {
	const text = "federation: {ground: 1, planes: 2}\nphones: [{name: a, count: 1, at: plane-1}]\nrun_for: 1s\nexpect: {handovers.completed: {min: 24.000}}\n"
	if _, err := Parse("f", []byte(text)); err == nil || !strings.Contains(err.Error(), "f:4: min: 24.000 could mean two things") {
		t.Errorf("got %v", err)
	}
	equal(t, "the bound", mustParse(t, strings.Replace(text, "24.000", "24.5", 1)).Expect[0].Min, 24.5)
}
