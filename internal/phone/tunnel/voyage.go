package tunnel

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/orbit"
	"baton/internal/phone"
)

// fixEvery is how often a voyage looks for its cell.
const fixEvery = time.Second

// Voyage is the coverage of a phone on a ship. That sets out when it is first asked, and is always in the nearest cell.
type Voyage struct {
	*underSky
	track orbit.Track
	speed float64 // seconds of the track in each real one

	setOutAt  mono.Time
	position  orbit.Position
	inCell    bool           // or else every cell is too far
	ofCell    []phone.Beacon // when it was last asked
	lingering []phone.Beacon // of the cells that it has left
}

// NewVoyage returns the coverage that the federation's orbit gives a ship, which runs through its track so many times as fast.
func NewVoyage(t *federation.Topology, track orbit.Track, speed float64) (*Voyage, error) {
	sky, err := UnderSky(t, 0)
	if err != nil {
		return nil, err
	}
	return &Voyage{underSky: sky.(*underSky), track: track, speed: speed}, nil
}

// Beacons implements Coverage. A cell's planes are heard for one overlap after the ship has left it, so the phone leaves them by a handover.
func (v *Voyage) Beacons(now mono.Time) ([]phone.Beacon, mono.Time) {
	v.sail(now)
	next := now.Add(fixEvery)
	v.ofCell = nil
	if v.inCell {
		heard, changes := v.underSky.Beacons(now)
		v.ofCell, next = heard, min(next, changes)
	}
	v.lingering = slices.DeleteFunc(v.lingering, func(b phone.Beacon) bool {
		return b.Until <= now || slices.ContainsFunc(v.ofCell, func(own phone.Beacon) bool { return own.Core == b.Core })
	})
	for _, b := range v.lingering {
		next = min(next, b.Until)
	}
	return slices.Concat(v.lingering, v.ofCell), next
}

func (v *Voyage) sail(now mono.Time) {
	v.setOutAt = cmp.Or(v.setOutAt, now)
	sailed := min(float64(now.Sub(v.setOutAt))*v.speed, float64(v.track[len(v.track)-1].After+time.Second))
	v.position = v.track.At(time.Duration(sailed))
	cell, inCell := v.sky.CellAt(v.position)
	if inCell != v.inCell || inCell && cell != v.present() {
		for _, b := range v.ofCell {
			v.lingering = append(v.lingering, phone.Beacon{Core: b.Core, Until: min(b.Until, now.Add(v.sky.Overlap()))})
		}
	}
	v.inCell = inCell
	if inCell {
		v.cell.Store(uint32(cell))
	}
}

// place names the ship's cell, for people.
func (v *Voyage) place() string {
	if !v.inCell {
		return "too far from every cell"
	}
	return fmt.Sprintf("in cell %d, %q", v.present(), v.sky.Cells()[v.present()].Name)
}

// followShip follows each question to a Voyage.
func (h *handset) followShip(now mono.Time, v *Voyage) {
	if place := v.place(); place != h.place {
		h.place = place
		h.Log.Printf("the ship is %s, at %.3f, %.3f", place, v.position.LatDeg, v.position.LonDeg)
	}
	if v.present() != h.Cell {
		h.Cell = v.present()
		h.beam.Relocate(now, h.index, h.Cell)
	}
}
