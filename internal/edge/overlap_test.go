package edge_test

import (
	"slices"
	"testing"

	"baton/internal/model/federation"
)

// With -sidebyside and -race, this also shows that the front touches nothing of a lane that runs.
func TestStoriesHoldWhileTheFrontSortsAsTheLanesCarry(t *testing.T) {
	var stories []story
	for _, s := range slices.Concat(sessionStories, handoverStories, idleStories) {
		stories = append(stories, story{s.name, func(r *rig) {
			r.a.overlaps, r.b.overlaps = true, true
			s.play(r)
		}})
	}
	play(t, stories, federation.Access{}, nil)
}
