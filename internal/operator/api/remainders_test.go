package api

import (
	"context"
	"fmt"
	"testing"

	"baton/internal/base/known"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func TestARoamerAtAnotherHomeIsNotDoubledWhileThatIsSilent(t *testing.T) {
	copies := func(silent bool) int {
		f, roamer, own := withRoamer(t)
		other := own%3 + 1
		f.states[f.topology.HomeShard(other, roamer.IMSI)].Provisioning.Put(&roamer) // as an import into 0.6.0 could
		f.setBefore(func(_ context.Context, shard session.ShardID, _ any) error {
			if silent && shard.Core() == other {
				return admin.ErrUnavailable
			}
			return nil
		})
		if err := RoamerEnroller(f.homes)(t.Context(), roamer); !silent {
			must(t, err)
		}
		return f.copies()
	}
	if n := copies(false); n != 1 {
		t.Fatalf("with every home answering, it has %d copies", n)
	}
	var wrong error
	if n := copies(true); n != 1 {
		wrong = fmt.Errorf("it has %d copies", n)
	}
	known.Bug(t, 912, wrong)
}
