package anchorpath

import (
	"errors"
	"testing"

	"baton/internal/base/known"
)

func TestAReplicaThatHasRestartedStillRefusesAnOwnerThatATicketHasFenced(t *testing.T) {
	before := newRig()
	key := &before.route.TicketKey
	if !before.carries(target, 3, key.Ticket(3, target)) {
		t.Fatal("the target is refused")
	}
	var wrong error
	if newRig().carries(source, 2, key.Ticket(2, source)) { // the ticket left nothing in the log that it starts from
		wrong = errors.New("it passes the old owner's packet on, for the last receiver to fence")
	}
	known.Bug(t, 217, wrong)
}
