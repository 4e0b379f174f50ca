package edge

import (
	"testing"

	"baton/internal/model/session"
)

// Bug 4172. The subscriber was deleted, and created at another home. An edge that is cut off still has its old UE.
func TestASessionOfAnotherHomeIsNoSuccessor(t *testing.T) {
	imsi := session.IMSI{1}
	ended := &successorNote{imsi: imsi, session: session.NewID(1<<8, 5)}
	for other, isLater := range map[session.ID]bool{session.NewID(1<<8, 6): true, session.NewID(1<<8, 4): false, session.NewID(2<<8, 1): false} {
		e := &Edge{bySubscriber: map[session.IMSI]*ue{imsi: {sessionID: other}}}
		if ended.isMetAt(e) != isLater {
			t.Errorf("session %v is taken for its successor: %v", other, !isLater)
		}
	}
}
