package api

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

// From level 5 a roamer is created only at its IMSI's default home, so that one's claim is enough. But a stray lives at another:
// it is from before that level or its partner's agreement, or a restore has added a realm.
//
// Invariant: a roamer is created only if each other home says that it has none, or was seen to have no stray with that IMSI.

// strayWait is how long the other homes have to say that they hold a roamer that is no known stray.
const strayWait = time.Second

// Roamers creates roamers, on a node that need serve no API.
type Roamers struct {
	s      *server
	census atomic.Pointer[census] // the latest that is whole, or nil
	next   *census                // that Run is taking
}

// census is a scan of all homes for strays.
type census struct {
	wanted    admin.Strays
	strays    map[session.IMSI]bool
	rehomings int
	place     int // in Homes
	cursor    uint32
}

// NewRoamers returns a Roamers that needs every home until Run has heard them all.
func NewRoamers(node Node) *Roamers { return &Roamers{s: &server{node: newOnceOnly(node)}} }

// Enrol creates a roamer, or gives it its keys and leaves its plan. If a home that may have it does not answer, its error is admin.ErrUnavailable.
func (r *Roamers) Enrol(ctx context.Context, sub admin.Subscriber) error {
	t := r.s.node.Topology()
	c := r.census.Load()
	mayStray, wait := !c.covers(t) || c.strays[sub.IMSI], strayWait
	if mayStray {
		wait = callLimit
	}
	search, stop := context.WithTimeout(ctx, wait)
	defer stop()
	home := t.DefaultHome(sub.IMSI)
	switch info, shard, err := admin.Find(search, r.s.node, t, sub.IMSI); {
	case err != nil && mayStray:
		return errors.Join(admin.ErrUnavailable, err)
	case err == nil && shard != 0:
		home = info.HomeAt(shard)
	}
	results, err := r.s.putBy(ctx, round{subscribers: model.Subscribers{{Subscriber: sub}}, enrolsAt: home})
	if err != nil {
		return errors.Join(admin.ErrUnavailable, err)
	}
	return model.Failure(results[0].Outcome)
}

// Run takes a census of the strays, and another whenever the partners change, until ctx ends.
func (r *Roamers) Run(ctx context.Context) {
	tick := time.NewTicker(time.Second / 4)
	defer tick.Stop()
	for {
		r.takeCensus(ctx)
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
	}
}

func prefixesOf(t *federation.Topology) (prefixes []string) {
	for i := range t.Partners {
		prefixes = append(prefixes, t.Partners[i].Prefix())
	}
	return prefixes
}

func (c *census) covers(t *federation.Topology) bool {
	return c != nil && slices.Equal(c.wanted.Prefixes, prefixesOf(t))
}

// takeCensus goes on with one that is due, as far as the homes answer.
func (r *Roamers) takeCensus(ctx context.Context) {
	t := r.s.node.Topology()
	if r.census.Load().covers(t) {
		return
	}
	r.census.Store(nil) // a partner that has left may return with new strays
	rehomings := t.LayoutInForce().DoneRehomings
	if !r.next.covers(t) || r.next.rehomings != rehomings {
		r.next = &census{wanted: admin.Strays{Realms: t.Realms, Prefixes: prefixesOf(t)}, strays: map[session.IMSI]bool{}, rehomings: rehomings}
	}
	if len(t.Partners) == 0 || len(t.Realms) == 1 {
		return
	}
	c := r.next
	for c.place < len(t.Homes) {
		page, err := ask(ctx, r.s, t.Homes[c.place], admin.ScanSubscribers{Cursor: c.cursor, Limit: admin.MaxBatch, Strays: &c.wanted})
		if err != nil || page.Rehoming || page.Rehomings != rehomings { // a scan can miss a subscriber that moves
			return
		}
		for i := range page.Subscribers {
			c.strays[page.Subscribers[i].IMSI] = true
		}
		c.cursor = page.Next
		if page.End {
			c.place, c.cursor = c.place+1, 0
		}
	}
	r.census.Store(c)
}

// misplacesRoamer reports whether a row would create a roamer at any but its default home. Other nodes may have an agreement that this one lacks.
func (r *round) misplacesRoamer(i int, home session.CoreID) bool {
	t := r.topology
	return r.found[i].home == 0 && home != t.DefaultHome(r.imsi(i)) && !strings.HasPrefix(r.imsi(i).String(), t.MCC+t.MNC)
}
