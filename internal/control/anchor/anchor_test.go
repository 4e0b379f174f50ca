package anchor

import (
	"maps"
	"testing"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// view is the routes as the packet path has them.
type view map[session.ID]Route

func (v view) Routed(r Route)                          { v[r.ID] = r }
func (v view) Closed(id session.ID, _ session.Address) { delete(v, id) }

func fedWith(v view, entries ...peer.FeedEntry) *State {
	s := New(v)
	for _, e := range entries {
		s.Feed(e)
	}
	return s
}

func TestThePacketPathGetsTheFenceAndTheBar(t *testing.T) {
	v := view{}
	fedWith(v, &peer.Open{ID: 1, Address: 9, TicketKey: session.TicketKey{3}}, &peer.Bar{ID: 1, Barred: true},
		&peer.Route{Ref: session.Ref{ID: 1, Epoch: 4}, Owner: 5}, &peer.Open{ID: 2, Barred: true})
	want := view{1: {ID: 1, Address: 9, Epoch: 4, Owner: 5, Barred: true, TicketKey: session.TicketKey{3}}, 2: {ID: 2, Barred: true}}
	if !maps.Equal(v, want) {
		t.Errorf("it has %+v", v)
	}
}

func TestNothingReopensAClosedSession(t *testing.T) {
	v := view{}
	s := fedWith(v, &peer.Open{ID: 1}, &peer.Close{ID: 1}, &peer.Route{Ref: session.Ref{ID: 1, Epoch: 4}, Owner: 5}, &peer.Bar{ID: 1})
	if len(v) != 0 || s.Len() != 0 {
		t.Errorf("it has %+v", v)
	}
}

func TestASnapshotLeavesThePacketPathAsItsSendersIs(t *testing.T) {
	theirs, ours := view{}, view{}
	ahead := fedWith(theirs, &peer.Open{ID: 2, Address: 9, Barred: true, TicketKey: session.TicketKey{3}}, &peer.Route{Ref: session.Ref{ID: 2, Epoch: 4}, Owner: 5})
	behind, restored := fedWith(ours, &peer.Open{ID: 1}, &peer.Open{ID: 2}), New(ours)
	err := wire.Decode(wire.Append(nil, ahead), restored)
	restored.Replace(behind)
	if err != nil || !maps.Equal(ours, theirs) {
		t.Errorf("it has %+v: %v", ours, err)
	}
}

func TestNeitherTheHomeNorATicketLowersTheFence(t *testing.T) {
	route := func(e session.Epoch, owner session.ShardID) *peer.Route {
		return &peer.Route{Ref: session.Ref{ID: 1, Epoch: e}, Owner: owner}
	}
	v := view{}
	s := fedWith(v, &peer.Open{ID: 1}, route(2, 5))
	s.Shown(&Shown{*route(4, 6)})
	if s.Feed(route(3, 7)); v[1].Epoch != 4 || v[1].Owner != 6 {
		t.Errorf("after the home's late route it has %+v", v[1])
	}
	s.Feed(route(4, 0))
	if s.Shown(&Shown{*route(4, 6)}); v[1].Owner != 0 {
		t.Errorf("a ticket has revived a parked epoch: %+v", v[1])
	}
}
