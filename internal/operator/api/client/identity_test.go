package client

import (
	"net/http"
	"testing"

	"baton/internal/operator/api/model"
)

func TestEveryAttemptHasOneNameAndItsAge(t *testing.T) {
	id, first, second := &identity{name: "a"}, http.Header{}, http.Header{}
	id.mark(first)
	id.mark(second)
	if first.Get(model.RepeatHeader) != "a" || second.Get(model.RepeatHeader) != "a" || first.Get(model.AgeHeader) != "0" || second.Get(model.AgeHeader) == "" {
		t.Errorf("%v, and then %v", first, second)
	}
}
