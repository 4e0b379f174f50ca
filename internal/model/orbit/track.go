package orbit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"baton/internal/model/session"
)

// Fix is where a ship is, some time after it has set out.
type Fix struct {
	Position
	After time.Duration
}

// Track is at least one fix, in the order of their times.
type Track []Fix

// At returns where the ship is after some time. It keeps to a great circle between two fixes, and stays at the last.
func (t Track) At(after time.Duration) Position {
	i, _ := slices.BinarySearchFunc(t, after, func(f Fix, after time.Duration) int { return cmp.Compare(f.After, after) })
	if i == 0 || i == len(t) {
		return t[max(i-1, 0)].Position
	}
	from, to := t[i-1].vector(), t[i].vector()
	part, angle := float64(after-t[i-1].After)/float64(t[i].After-t[i-1].After), from.angleTo(to)
	if angle == 0 {
		return t[i].Position
	}
	a, b := math.Sin((1-part)*angle), math.Sin(part*angle)
	return vector{a*from.x + b*to.x, a*from.y + b*to.y, a*from.z + b*to.z}.position()
}

func (v vector) angleTo(w vector) float64 { return 2 * math.Asin(min(v.minus(w).length()/2, 1)) }

// KmTo returns the length of the great circle to another position.
func (p Position) KmTo(q Position) float64 { return earthRadiusKm * p.vector().angleTo(q.vector()) }

// CellAt returns the cell that is nearest to a position. It reports false if that is further than the widest footprint's radius.
func (s *Sky) CellAt(p Position) (nearest session.Cell, found bool) {
	here, least := p.vector(), 0.0
	for i := range s.planes {
		least = max(least, s.planes[i].service.angle)
	}
	// A first look at a sample lets the second pass over most cells for their latitude alone.
	for _, stride := range [...]int{251, 1} {
		for i := 0; i < len(s.cells); i += stride {
			c := &s.cells[i]
			if math.Abs(c.LatDeg-p.LatDeg)*degree >= least {
				continue
			}
			if angle := here.angleTo(c.vector()); angle < least {
				nearest, found, least = c.ID, true, angle
			}
		}
	}
	return nearest, found
}
