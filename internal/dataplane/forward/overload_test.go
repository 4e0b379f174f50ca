package forward

import (
	"testing"
	"time"

	"baton/internal/dataplane/admission"
	"baton/internal/dataplane/pathtest"
	"baton/internal/dataplane/servingpath"
	"baton/internal/dataplane/triage"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// loneHost is the admission.Host of a replica that has no siblings to count with, and links with room.
type loneHost struct{ *servingpath.Path }

func (loneHost) Gone(session.NodeID) bool                         { return false }
func (loneHost) Replicas(session.ShardID) int                     { return 1 }
func (loneHost) Full(session.NodeID) bool                         { return false }
func (loneHost) Passes(session.NodeID) (up, down session.Passage) { return up, down }
func (loneHost) Tell(session.NodeID, *admission.Report)           {}

// Bug 95. Eleven calls prove a budget of ten.
func TestAFewCallsFromBeforeASurgeOutwaitItsQueue(t *testing.T) {
	const calls = 11
	for _, h := range hops {
		if h.at != pathtest.Plane {
			continue
		}
		for _, c := range []struct {
			older, carried int
			waited         time.Duration
		}{{3, 3, 250 * time.Millisecond}, {3, 0, 350 * time.Millisecond}, {8, 0, 250 * time.Millisecond}} {
			b := newBench(h, calls)
			book := admission.NewBook(b.links.Self, loneHost{b.Serving}, nil)
			b.Serving.SetBook(book)
			b.play()
			for i, held := range b.held {
				aged := frame.Frame{Kind: frame.Place, Address: held.Address, Admission: frame.Aged}
				if i < c.older {
					aged.Age = frame.AgeOf(time.Minute)
				}
				b.Serving.Frame(pathtest.Plane.Node(1), &aged)
			}
			book.Tick(b.links.Now, admission.Supply{Shards: 1, Replicas: 1, PacketsPerS: 1112, Level: triage.Established, Unfit: 0.1})
			b.waited = c.waited
			b.play()
			if b.arrived() != c.carried {
				t.Errorf("%s: of %d older calls, %d are carried after %v", h.name, c.older, b.arrived(), c.waited)
			}
		}
	}
}
