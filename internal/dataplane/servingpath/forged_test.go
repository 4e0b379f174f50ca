package servingpath

import (
	"slices"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/dataplane/pathtest"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestAForgedRequestToResumeHasNoVoiceCopied(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	spare := h.addSpare()
	h.release()
	request := func(key session.Key, number uint32, core session.CoreID) *radio.Resume {
		m := &radio.Resume{Held: session.Ref{ID: h.ID, Epoch: spare.Epoch - 1}, Number: number}
		m.Wishes[0] = key.Wish(number, core)
		return m
	}
	renumbered := request(spare.Key, 1, here.Core())
	renumbered.Number++
	for _, step := range []struct {
		name    string
		message wire.Coder
		copied  bool
	}{
		{"a request with no tag", &radio.Resume{Held: h.Ref(), Number: 9}, false},
		{"an answer to no challenge", &radio.Response{Session: h.ID}, false},
		{"a request under another key", request(h.Key, 9, here.Core()), false},
		{"a request to another core", request(spare.Key, 9, there.Core()), false},
		{"the phone's request", request(spare.Key, 1, here.Core()), true},
		{"a recording of it", request(spare.Key, 1, here.Core()), false},
		{"a recording with a new number", renumbered, false},
		{"the phone's next request", request(spare.Key, 2, here.Core()), true},
	} {
		r.mesh.Take()
		r.clear(1, step.message)
		asks := func(sent pathtest.Sent) bool { return sent.Kind == frame.Claim && sent.Target != 0 }
		if copied := slices.ContainsFunc(r.mesh.Take(), asks); copied != step.copied {
			t.Errorf("after %s, the anchor is asked for copies: %v", step.name, copied)
		}
	}
}
