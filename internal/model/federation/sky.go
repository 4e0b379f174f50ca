package federation

import (
	"fmt"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

// A sky with shells, or with real satellites, has a fixed number of orbital planes. The federation's planes take those in order,
// unless they name their own. Once any does, the others may stay vacant, so that retiring a plane moves no other.

// Sky returns the constellation that the planes fly in, or nil if the file describes none.
func (f *File) Sky() (*orbit.Sky, error) {
	if f.Orbit == nil {
		return nil, nil
	}
	grounds := slices.DeleteFunc(slices.Clone(f.Cores), func(c Core) bool { return c.Kind != Ground })
	return orbit.New(*f.FlownOrbit(), len(f.Flying()), len(grounds))
}

// FlownOrbit returns the file's orbit, which must not be nil, with its vacancies.
func (f *File) FlownOrbit() *orbit.Config {
	flown := *f.Orbit
	flown.Vacant = nil
	for i, core := range f.seating() {
		if core == 0 {
			flown.Vacant = append(flown.Vacant, i)
		}
	}
	return &flown
}

// Flying returns the planes as the sky numbers them.
func (f *File) Flying() []session.CoreID {
	return slices.DeleteFunc(f.seating(), func(core session.CoreID) bool { return core == 0 })
}

// seating returns the plane in each orbital plane, or zero where there is none. One that is being retired has left the sky,
// so that no satellite sets into it while it takes no session. It stays in a sky that would not fit the others.
func (f *File) seating() []session.CoreID {
	var all, staying []session.CoreID
	for _, c := range f.Cores {
		if c.Kind == Plane {
			all = append(all, c.ID)
		}
		if c.Kind == Plane && !c.Retire {
			staying = append(staying, c.ID)
		}
	}
	switch {
	case f.Orbit == nil || len(staying) < orbit.MinPlanes:
		return all
	case f.namesOrbitalPlanes() && len(staying) <= f.Orbit.Planes():
		return f.seat(staying)
	case f.Orbit.Planes() == 0, f.Orbit.Planes() == len(staying):
		return staying
	}
	return all
}

func (f *File) seat(planes []session.CoreID) []session.CoreID {
	seats := make([]session.CoreID, f.Orbit.Planes())
	for _, id := range planes {
		if named := f.Cores[id-1].OrbitalPlane; named != 0 {
			seats[named-1] = id
		}
	}
	for _, id := range planes {
		if f.Cores[id-1].OrbitalPlane == 0 {
			seats[slices.Index(seats, 0)] = id
		}
	}
	return seats
}

func (f *File) namesOrbitalPlanes() bool {
	return slices.ContainsFunc(f.Cores, func(c Core) bool { return c.OrbitalPlane != 0 })
}

func (f *File) validateOrbitalPlanes() error {
	taken := map[int]string{}
	for i, c := range f.Cores {
		var err error
		switch {
		case c.OrbitalPlane == 0:
		case c.Kind != Plane || f.Orbit == nil || f.Orbit.Planes() == 0:
			err = fmt.Errorf("%s cannot name an orbital plane: only a plane can, in a sky with shells or real satellites", c.Name)
		case c.Retire:
		case c.OrbitalPlane < 0 || c.OrbitalPlane > f.Orbit.Planes():
			err = fmt.Errorf("%s names orbital plane %d, and the sky has 1 to %d", c.Name, c.OrbitalPlane, f.Orbit.Planes())
		case taken[c.OrbitalPlane] != "":
			err = fmt.Errorf("%s and %s both name orbital plane %d", taken[c.OrbitalPlane], c.Name, c.OrbitalPlane)
		default:
			taken[c.OrbitalPlane] = c.Name
		}
		if err != nil {
			return yamlfile.At(err, "cores", i, "orbital_plane")
		}
	}
	return nil
}

// KeepOrbitalPlanes has each plane of a Clone name the orbital plane that it has under old, if one is or has been retired from that same sky.
func (f *File) KeepOrbitalPlanes(old *Topology) {
	sameSky := f.Orbit != nil && old.Orbit != nil && f.Orbit.Planes() > 0 && f.Orbit.Planes() == old.Orbit.Planes()
	retires := slices.ContainsFunc(old.Flying(), func(id session.CoreID) bool { return int(id) <= len(f.Cores) && f.Cores[id-1].Retire })
	if !sameSky || !retires && !old.namesOrbitalPlanes() {
		return
	}
	seats := old.seating()
	for i := range f.Cores {
		if c := &f.Cores[i]; c.Kind == Plane && c.OrbitalPlane == 0 && old.Is(c.ID, Plane) {
			c.OrbitalPlane = old.Core(c.ID).OrbitalPlane
			if retires {
				c.OrbitalPlane = slices.Index(seats, c.ID) + 1
			}
		}
	}
}
