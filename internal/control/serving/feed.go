package serving

import (
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Feed applies a home's feed entry, logged at index, if it is one for serving cores.
//
// Only Own and the stagings bring a session here. A feed is applied in order and once,
// and a home issues an epoch once, so nothing can revive an epoch that was given up.
func (s *State) Feed(home session.ShardID, entry peer.FeedEntry, index uint64) {
	switch f := entry.(type) {
	case *peer.Own:
		s.add(&Held{Phase: Serving, Home: home, Context: f.Context, Ticket: f.Ticket})
	case *peer.Stage:
		s.add(&Held{Phase: Staged, Home: home, Context: f.Context, Digest: f.Digest, Source: f.Source})
	case *peer.LockedStage:
		s.stage(home, f)
	case *peer.Left:
		s.left(home, f)
	case *peer.Adopted:
		s.adopted(home, f)
	case *peer.Granted:
		if e := s.in(Serving, f.Ref); e != nil {
			h := e.change()
			e.asked, h.Grant, h.NextTicket = false, f.Grant, f.Ticket
			s.edge.Hold(e.Held)
		}
	case *peer.Wake:
		if e := s.in(Staged, f.Ref); e != nil {
			h := e.change()
			h.Phase, h.Ticket, h.Spent = Serving, f.Ticket, h.Spent.Max(f.Spent)
			s.tally.activations++
			s.edge.Hold(e.Held)
		}
	case *peer.Update:
		if e := s.sessions.Get(f.ID); e != nil {
			s.update(e, f)
		}
	case *peer.Recall:
		s.recall(f.Ref, index)
	case *peer.Drop:
		s.drop(f.Ref)
	}
}

func (s *State) recall(r session.Ref, index uint64) {
	s.Apply(&Surrender{Ref: r}, index, 0)
	s.Apply(&ReportRelease{r}, index, 0)
}
