package orbit

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"baton/internal/model/sgp4"
)

// Two satellites are neighbours in a plane if their orbits differ by no more than these, and a plane is a chain of neighbours.
const (
	sameInclinationDeg = 0.5
	sameNodeDeg        = 1.5
	sameAltitudeKm     = 20
)

// strayShare is the least size of a plane, as a share of the one that the median satellite is in.
// A smaller group is spares, or satellites on their way up or down.
const strayShare = 0.25

// ListedPlane is a plane whose satellites each have their own elements.
type ListedPlane struct {
	Satellites []sgp4.Elements `yaml:"satellites"`
}

// LeftOut is a satellite that Group put in no plane.
type LeftOut struct {
	sgp4.Elements
	Why error
}

// The reasons for leaving out a satellite whose elements are sound.
var (
	errNotLow   = errors.New("its orbit is not nearly a circle from 200 to 2,000 km up")
	errStray    = errors.New("too few others share its orbit")
	errNewPlane = errors.New("its plane is not one of the federation's")
)

func lowOrbit(e sgp4.Elements) (*sgp4.Orbit, error) {
	o, err := sgp4.New(e)
	if errors.Is(err, sgp4.ErrDeepSpace) {
		return nil, errNotLow
	}
	if err != nil {
		return nil, err
	}
	perigeeKm, apogeeKm := o.AltitudesKm()
	if perigeeKm < 200 || apogeeKm > 2000 || e.Eccentricity > 0.02 {
		return nil, errNotLow
	}
	return o, nil
}

// member is a satellite with its mean orbit at a time that all share.
type member struct {
	sgp4.Elements
	nodeDeg, altitudeKm float64
}

func (m member) neighbours(n member) bool {
	// The angle between two nodes says little of orbits near the equator, so it counts as far as it tilts one orbit from the other.
	apartDeg := math.Abs(math.Remainder(m.nodeDeg-n.nodeDeg, 360)) * math.Sin(min(m.InclinationDeg, n.InclinationDeg)*degree)
	return math.Abs(m.InclinationDeg-n.InclinationDeg) <= sameInclinationDeg && math.Abs(m.altitudeKm-n.altitudeKm) <= sameAltitudeKm && apartDeg <= sameNodeDeg
}

// Group sorts satellites, each listed once, into planes. A plane is a core, so newer elements must not renumber them: if any
// satellite is in the present planes, the result has those same planes, and every satellite that is still in a plane keeps its own.
func Group(satellites []sgp4.Elements, present []ListedPlane) ([]ListedPlane, []LeftOut, error) {
	if len(satellites) > MaxFleet {
		return nil, nil, fmt.Errorf("there are %d satellites, and a sky takes %d at most", len(satellites), MaxFleet)
	}
	members, leftOut := membersOf(satellites)
	groups := chains(members)
	least := strayShare * float64(medianSize(groups, len(members)))
	var planes []ListedPlane
	for _, group := range groups {
		if float64(len(group)) >= least {
			planes = append(planes, ListedPlane{group})
		} else {
			leftOut = leaving(leftOut, group, errStray)
		}
	}
	planeOf := map[int]int{}
	for p, plane := range present {
		for _, e := range plane.Satellites {
			planeOf[e.Catalog] = p + 1
		}
	}
	if slices.ContainsFunc(satellites, func(e sgp4.Elements) bool { return planeOf[e.Catalog] > 0 }) {
		return renumbered(planes, leftOut, planeOf, len(present))
	}
	if len(planes) < MinPlanes {
		return nil, nil, fmt.Errorf("a sky needs %d planes or more, in nearly circular orbits from 200 to 2,000 km up; these satellites form %d", MinPlanes, len(planes))
	}
	return planes, leftOut, nil
}

// membersOf returns the satellites in low orbits, by catalogue number.
func membersOf(satellites []sgp4.Elements) (members []member, leftOut []LeftOut) {
	at := Config{Fleet: []ListedPlane{{satellites}}}.Epoch()
	for _, e := range satellites {
		o, err := lowOrbit(e)
		if err != nil {
			leftOut = append(leftOut, LeftOut{e, err})
			continue
		}
		perigeeKm, apogeeKm := o.AltitudesKm()
		members = append(members, member{e, o.NodeDeg(at.Sub(e.Epoch).Minutes()), (perigeeKm + apogeeKm) / 2})
	}
	slices.SortFunc(members, func(a, b member) int { return cmp.Compare(a.Catalog, b.Catalog) })
	return members, leftOut
}

// chains returns the groups that neighbours form, by inclination and then eastwards.
func chains(members []member) (groups [][]sgp4.Elements) {
	var found [][]member
	taken := make([]bool, len(members))
	for first := range members {
		if taken[first] {
			continue
		}
		taken[first] = true
		group := []member{members[first]}
		for i := 0; i < len(group); i++ {
			for j, other := range members {
				if !taken[j] && group[i].neighbours(other) {
					taken[j] = true
					group = append(group, other)
				}
			}
		}
		found = append(found, group)
	}
	slices.SortStableFunc(found, func(a, b []member) int {
		return cmp.Or(cmp.Compare(math.Round(a[0].InclinationDeg), math.Round(b[0].InclinationDeg)), cmp.Compare(a[0].nodeDeg, b[0].nodeDeg))
	})
	for _, group := range found {
		elements := make([]sgp4.Elements, len(group))
		for i, m := range group {
			elements[i] = m.Elements
		}
		groups = append(groups, elements)
	}
	return groups
}

// medianSize returns the size of the group that the median satellite is in.
func medianSize(groups [][]sgp4.Elements, satellites int) int {
	counted := 0
	for _, group := range slices.SortedFunc(slices.Values(groups), func(a, b []sgp4.Elements) int { return len(a) - len(b) }) {
		counted += len(group)
		if 2*counted >= satellites {
			return len(group)
		}
	}
	return 0
}

func leaving(leftOut []LeftOut, satellites []sgp4.Elements, why error) []LeftOut {
	for _, e := range satellites {
		leftOut = append(leftOut, LeftOut{e, why})
	}
	return leftOut
}

// renumbered puts each satellite in the plane that planeOf gives it, from 1. A new one joins the plane that most of its group are in.
func renumbered(groups []ListedPlane, leftOut []LeftOut, planeOf map[int]int, count int) ([]ListedPlane, []LeftOut, error) {
	planes := make([]ListedPlane, count)
	for _, group := range groups {
		votes := make([]int, count+1)
		for _, e := range group.Satellites {
			votes[planeOf[e.Catalog]]++
		}
		most := slices.Max(votes[1:])
		if most == 0 {
			leftOut = leaving(leftOut, group.Satellites, errNewPlane)
			continue
		}
		for _, e := range group.Satellites {
			p := cmp.Or(planeOf[e.Catalog], 1+slices.Index(votes[1:], most)) - 1
			planes[p].Satellites = append(planes[p].Satellites, e)
		}
	}
	if p := slices.IndexFunc(planes, func(p ListedPlane) bool { return p.Satellites == nil }); p >= 0 {
		return nil, nil, fmt.Errorf("plane %d would have none of its satellites left", p+1)
	}
	return planes, leftOut, nil
}

// Epoch returns the median epoch of the elements that the sky lists, or zero if it lists none.
func (c Config) Epoch() time.Time {
	var epochs []time.Time
	for _, plane := range c.Fleet {
		for _, e := range plane.Satellites {
			epochs = append(epochs, e.Epoch)
		}
	}
	if epochs == nil {
		return time.Time{}
	}
	slices.SortFunc(epochs, time.Time.Compare)
	return epochs[len(epochs)/2]
}

// Elements drift from the truth by kilometres a day, and know nothing of a later manoeuvre.
const (
	StaleElements  = 7 * 24 * time.Hour  // should be replaced
	OldestElements = 30 * 24 * time.Hour // are not worth flying
)

// CheckAge fails if the sky lists elements, and most are from further than that from now.
func (c Config) CheckAge(now time.Time, most time.Duration) error {
	epoch := c.Epoch()
	if epoch.IsZero() || now.Sub(epoch).Abs() <= most {
		return nil
	}
	return fmt.Errorf("the satellites' elements are of %s, more than %.0f days from now; give --satellites a file of today's", epoch.Format(time.DateOnly), most.Hours()/24)
}
