package links

import (
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Phones stands for the phones wherever a Degrade lists cores.
const Phones session.CoreID = 0

// Rules is the state of every link. The zero value is a perfect network.
type Rules struct {
	// One-way delays.
	Radio       time.Duration `json:"radio"`       // phone and core
	Feeder      time.Duration `json:"feeder"`      // plane and ground
	Crosslink   time.Duration `json:"crosslink"`   // two planes
	Terrestrial time.Duration `json:"terrestrial"` // two ground cores
	InPlane     time.Duration `json:"in_plane"`    // nodes of one plane

	// Jitter and Loss apply to the five kinds of link above. Links inside a
	// ground core, and between a gateway and the ground, have neither.
	Jitter time.Duration `json:"jitter"`
	Loss   float64       `json:"loss"` // from 0 to 1

	Cuts     []Cut     `json:"cuts,omitempty"`
	Degrades []Degrade `json:"degrades,omitempty"`
}

// Cut stops the links between two sets of cores. The sets may overlap: links
// inside a core, and radio links, are never cut. Datagrams already under way arrive.
type Cut struct {
	A      []session.CoreID `json:"a"`
	B      []session.CoreID `json:"b"`
	OneWay bool             `json:"one_way,omitempty"` // only from A to B
}

// Degrade worsens each link between two sets of cores, both ways. Where several
// apply, delays add up, losses compound and the lowest rate holds.
type Degrade struct {
	A     []session.CoreID `json:"a"`
	B     []session.CoreID `json:"b"`
	Delay time.Duration    `json:"delay,omitempty"`
	Loss  float64          `json:"loss,omitempty"`
	// RateBitsPerS caps a whole link, IP and UDP headers included; zero is no cap.
	// Each receiving socket gets an equal share, with a queue of QueueTime.
	RateBitsPerS uint64 `json:"rate_bits_per_s,omitempty"`
}

// QueueTime is how much traffic a capped link holds before it drops what arrives.
const QueueTime = 100 * time.Millisecond

// condition is what the rules make of one direction of one link.
type condition struct {
	cut           bool
	delay, jitter time.Duration
	loss          float64
	rateBitsPerS  uint64
}

func (r *Rules) between(t *federation.Topology, from, to session.CoreID) condition {
	var c condition
	if delay, shaped := r.delay(t, from, to); shaped {
		c = condition{delay: delay, jitter: r.Jitter, loss: r.Loss}
	}
	if from == to {
		return c
	}
	joins := func(a, b []session.CoreID) bool { return slices.Contains(a, from) && slices.Contains(b, to) }
	for _, cut := range r.Cuts {
		if from != Phones && to != Phones && (joins(cut.A, cut.B) || !cut.OneWay && joins(cut.B, cut.A)) {
			c.cut = true
		}
	}
	for _, d := range r.Degrades {
		if !joins(d.A, d.B) && !joins(d.B, d.A) {
			continue
		}
		c.delay += d.Delay
		c.loss = 1 - (1-c.loss)*(1-d.Loss)
		if d.RateBitsPerS != 0 && (c.rateBitsPerS == 0 || d.RateBitsPerS < c.rateBitsPerS) {
			c.rateBitsPerS = d.RateBitsPerS
		}
	}
	return c
}

// delay returns a link's own delay, and false for a link that has no delay, jitter or loss.
func (r *Rules) delay(t *federation.Topology, a, b session.CoreID) (time.Duration, bool) {
	aFlies, bFlies := t.Is(a, federation.Plane), t.Is(b, federation.Plane)
	switch {
	case a == Phones || b == Phones:
		return r.Radio, true
	case aFlies && a == b:
		return r.InPlane, true
	case aFlies && bFlies:
		return r.Crosslink, true
	case aFlies || bFlies:
		return r.Feeder, true
	case a == b || t.Is(a, federation.Gateway) || t.Is(b, federation.Gateway):
		return 0, false
	default:
		return r.Terrestrial, true
	}
}
