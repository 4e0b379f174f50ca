package mesh

import (
	"time"

	"baton/internal/base/mono"
)

const (
	// Congestion that ends within hiccup has ended by itself, too soon for the gate to have done it.
	hiccup = 40 * time.Millisecond
	// Congestion that comes back within relapse of a gate's opening is taken to be its own doing.
	relapse = 1500 * time.Millisecond
	// A gate refills slowly where every link is thin, and quickly where it may be just one relay's.
	slowRefill  = 20 * time.Second
	quickRefill = 4 * time.Second
)

// gate lets second legs onto a route only as far as they cause no queue there. It is shut
// while the route is congested. The first time it then opens wide again, since the cause
// may lie elsewhere. After a relapse it opens by degrees. The zero gate is open.
type gate struct {
	shut, lasting bool
	shed, owed    float64 // the share of frames that it turns away, and the part of a frame that it has yet to

	at, shutAt, openedAt mono.Time
}

// senses reports whether a route, which may be nil, is congested. Once the gate sheds, a shorter queue is enough.
func (g *gate) senses(r *route) bool {
	return r != nil && (r.congested() || g.shed > 0 && r.delay.queued() > 2*faintQueue)
}

// adjust follows the route's state. Congestion is certain if there is a second sign of it, or if it goes on.
// refill is how long the gate may take from no frames to all of them.
func (g *gate) adjust(now mono.Time, congested, certain bool, refill time.Duration) {
	switch {
	case congested && !g.shut:
		g.shutAt = now
	case congested && !g.lasting && now.Sub(g.shutAt) > hiccup:
		g.lasting = true
		if g.shed > 0 {
			g.shed = (1 + g.shed) / 2
		} else if g.openedAt != 0 && g.shutAt.Sub(g.openedAt) < relapse {
			g.shed = 1
		}
	case congested && g.lasting && g.shed == 0 && (certain || now.Sub(g.shutAt) > relapse/3):
		g.shed = 1
	case !congested && g.lasting:
		g.lasting, g.openedAt = false, now
	case !congested && now.Sub(g.openedAt) > relapse:
		g.shed = max(g.shed-float64(now.Sub(g.at))/float64(refill), 0)
	}
	g.shut, g.at = congested, now
}

// close shuts the gate, which will then open by degrees.
func (g *gate) close(now mono.Time) { *g = gate{shut: true, shed: 1, at: now, shutAt: now} }

// closed reports whether the gate is shut, and will not open wide.
func (g *gate) closed() bool { return g.shut && g.shed == 1 }

// wide reports whether the gate lets every frame pass.
func (g *gate) wide() bool { return !g.shut && g.shed == 0 }

// admit reports whether one more frame may pass.
func (g *gate) admit() bool {
	if g.shut {
		return false
	}
	g.owed += g.shed
	if g.owed < 1 {
		return true
	}
	g.owed--
	return false
}
