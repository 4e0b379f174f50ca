package servingpath

import (
	"errors"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

func TestAForgedRequestToResumeHasNoVoiceCopied(t *testing.T) {
	r := newRig(0)
	h := r.hold(0, session.Serving)
	h.addSpare()
	h.release()
	r.mesh.Take()
	r.clear(1, &radio.Resume{Held: h.Ref()})
	var wrong error
	for _, sent := range r.mesh.Take() {
		if sent.Kind == frame.Claim && sent.Target != 0 {
			wrong = errors.New("a request with no tag has had the anchor asked for copies")
		}
	}
	known.Bug(t, 180, wrong)
}
