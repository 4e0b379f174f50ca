package tunnel

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Coverage stands in for a phone's radio.
type Coverage interface {
	// Beacons returns the cores that the phone hears, best first, and when to ask again.
	Beacons(now mono.Time) (heard []phone.Beacon, next mono.Time)
	// Prepare does the slow part of a coming Follow, away from the loop that carries the phone's packets. Any goroutine may call it.
	Prepare(t *federation.Topology)
	// Follow takes a changed federation, and reports whether to ask for the beacons again.
	Follow(t *federation.Topology) bool
}

// ServingCore returns the core with that name, which must be one that serves phones.
func ServingCore(t *federation.Topology, name string) (session.CoreID, error) {
	if c := t.ServingCoreNamed(name); c != nil {
		return c.ID, nil
	}
	return 0, fmt.Errorf("the federation has no plane or ground core named %q", name)
}

// steerDelay is the longest that a tour takes to notice a Steer.
const steerDelay = 50 * time.Millisecond

// Tour is coverage that passes from core to core on a schedule, or when it is steered.
type Tour struct {
	cores          []session.CoreID
	every, overlap time.Duration

	mu       sync.Mutex
	topology *federation.Topology // in which SteerTo looks names up
	steered  session.CoreID       // where to go next, ahead of the schedule
	stop     int                  // the last place in cores that the schedule went to
	at, to   session.CoreID       // to is zero between moves
	closes   mono.Time            // of the move under way
	nextMove mono.Time            // zero before the first call of Beacons
}

// NewTour starts under the first of the cores. With several, it opens a move to
// the next one each time that `every` has passed. In a move, both cores cover
// the phone for the overlap.
func NewTour(cores []session.CoreID, every, overlap time.Duration) (*Tour, error) {
	switch {
	case len(cores) == 0:
		return nil, errors.New("name at least one core")
	case overlap <= 0:
		return nil, fmt.Errorf("the overlap, %v, must be above zero", overlap)
	case len(cores) > 1 && every < overlap:
		return nil, fmt.Errorf("a move every %v leaves no room for an overlap of %v", every, overlap)
	}
	return &Tour{cores: cores, every: every, overlap: overlap, at: cores[0]}, nil
}

// Steer opens a move to a core, once any move under way has closed. Any goroutine may call it.
func (t *Tour) Steer(to session.CoreID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.steered = to
}

// SteerTo is Steer to a core of the federation that Follow was last given.
func (t *Tour) SteerTo(name string) error {
	t.mu.Lock()
	topology := t.topology
	t.mu.Unlock()
	core, err := ServingCore(topology, name)
	if err == nil {
		t.Steer(core)
	}
	return err
}

// Prepare implements Coverage.
func (*Tour) Prepare(*federation.Topology) {}

// Follow implements Coverage.
func (t *Tour) Follow(topology *federation.Topology) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.topology = topology
	return false
}

// Beacons implements Coverage.
func (t *Tour) Beacons(now mono.Time) ([]phone.Beacon, mono.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nextMove == 0 {
		t.nextMove = now.Add(t.every)
	}
	if t.to != 0 && now >= t.closes {
		t.at, t.to = t.to, 0
	}
	if t.to == 0 {
		t.open(now)
	}
	if t.to != 0 {
		return []phone.Beacon{{Core: t.at, Until: t.closes}, {Core: t.to, Until: mono.Never}}, t.closes
	}
	return []phone.Beacon{{Core: t.at, Until: mono.Never}}, now.Add(steerDelay)
}

func (t *Tour) open(now mono.Time) {
	to := t.steered
	if to == 0 && len(t.cores) > 1 && now >= t.nextMove {
		t.stop = (t.stop + 1) % len(t.cores)
		to = t.cores[t.stop]
	}
	if to == 0 {
		return
	}
	t.steered, t.nextMove = 0, now.Add(t.every)
	if to != t.at {
		t.to, t.closes = to, now.Add(t.overlap)
	}
}

// underSky is the coverage of one cell of the orbit model.
type underSky struct {
	sky    *orbit.Sky
	cell   atomic.Uint32 // a Voyage changes it, and Prepare reads it
	planes []session.CoreID
	since  func(time.Time) time.Duration // time.Since

	orbit    *orbit.Config // that sky was laid out from
	prepared atomic.Pointer[underSky]

	heard     []phone.Beacon // when it was last asked
	respaced  bool           // the planes, or their satellites' elements, have changed since then
	settledAt mono.Time
}

// settleAfter is how long a phone goes on hearing its planes after the sky has gained or lost one, or has new elements. It so leaves them
// by a handover, and not before the plane that the new sky gives it is running.
const settleAfter = 10 * time.Minute

// UnderSky returns the coverage that the federation's orbit gives a cell.
func UnderSky(t *federation.Topology, cell session.Cell) (Coverage, error) {
	sky, err := t.Sky()
	switch {
	case err != nil:
		return nil, err
	case sky == nil:
		return nil, errors.New("the federation file has no orbit; name the cores that cover the phone with --at")
	case int(cell) >= len(sky.Cells()):
		return nil, fmt.Errorf("the orbit has no cell %d; its cells are 0 to %d", cell, len(sky.Cells())-1)
	}
	u := &underSky{sky: sky, planes: t.Flying(), since: time.Since, orbit: t.Orbit}
	u.cell.Store(uint32(cell))
	return u, nil
}

func (u *underSky) present() session.Cell { return session.Cell(u.cell.Load()) }

// Prepare lays out t's sky and plans the cell's next passes, which for a large sky takes longer than a call can be silent.
func (u *underSky) Prepare(t *federation.Topology) {
	next, err := UnderSky(t, u.present())
	if err != nil {
		return
	}
	sky := next.(*underSky)
	sky.since = u.since
	sky.overhead(0)
	u.prepared.Store(sky)
}

// Follow takes up t's sky, which may have gained or lost a plane.
func (u *underSky) Follow(t *federation.Topology) bool {
	sky := u.prepared.Load()
	if sky == nil || sky.orbit != t.Orbit || !slices.Equal(sky.planes, t.Flying()) {
		next, err := UnderSky(t, u.present())
		if err != nil { // with no sky for this cell, the old one's other planes are better than none
			return false
		}
		sky = next.(*underSky)
	}
	u.respaced = u.respaced || !slices.Equal(u.planes, sky.planes) || !reflect.DeepEqual(u.sky.Fleet(), sky.sky.Fleet())
	u.sky, u.planes = sky.sky, sky.planes
	u.heard = slices.DeleteFunc(u.heard, func(b phone.Beacon) bool { return !t.Is(b.Core, federation.Plane) })
	return true
}

// lookAhead is the longest that the sky goes unconsulted.
const lookAhead = 10 * time.Minute

func (u *underSky) Beacons(now mono.Time) ([]phone.Beacon, mono.Time) {
	beacons, next := u.overhead(now)
	if u.respaced {
		u.respaced, u.settledAt = false, now.Add(settleAfter)
	}
	if now < u.settledAt {
		next = min(next, u.settledAt)
		for _, was := range u.heard {
			if i := slices.IndexFunc(beacons, func(b phone.Beacon) bool { return b.Core == was.Core }); i >= 0 {
				beacons[i].Until = max(beacons[i].Until, u.settledAt)
			} else {
				beacons = append(beacons, phone.Beacon{Core: was.Core, Until: u.settledAt})
			}
		}
	}
	u.heard = slices.Clone(beacons)
	return beacons, next
}

// overhead returns the beacons that the sky itself gives, and when they change.
func (u *underSky) overhead(now mono.Time) ([]phone.Beacon, mono.Time) {
	at := max(u.since(u.sky.Start()), 0)
	var beacons []phone.Beacon
	changes := at + lookAhead
	passes := u.sky.Passes(u.present(), at, changes)
	for i, pass := range passes {
		if pass.From > at {
			changes = min(changes, pass.From)
			break
		}
		changes = min(changes, pass.Until)
		if i > 0 && passes[i-1].Plane == pass.Plane {
			continue
		}
		if i > 0 { // the old plane's beacon says when it ends, once there is another to go to
			beacons[0].Until = now.Add(passes[0].Until - at)
		}
		beacons = append(beacons, phone.Beacon{Core: u.planes[pass.Plane], Until: mono.Never})
	}
	return beacons, now.Add(changes - at)
}
