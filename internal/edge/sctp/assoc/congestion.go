package assoc

import "time"

// Bounds of the retransmission timeout. The least is above the 200 ms for which a peer may hold an acknowledgement.
const (
	LeastRTO = 300 * time.Millisecond
	MostRTO  = time.Second
)

const (
	// leastWindow is also the first. One SACK raises a window in slow start by mostRise at most.
	leastWindow = 4 * mtu
	mostRise    = 8 * mtu
)

// congestion is the primary path's congestion control (clause 7.2) and retransmission timeout (clause 6.3.1).
type congestion struct {
	window, threshold int
	partial           int // acknowledged since the window last rose, past the threshold

	recovering bool   // from a loss, which halves the window only once
	recoverBy  uint32 // the TSN that ends that
	mayExceed  bool   // the first repeat does not wait for the window

	srtt, rttvar, rto time.Duration
}

func (c *congestion) reset() { *c = congestion{window: leastWindow, threshold: Window, rto: LeastRTO} }

func (c *congestion) allowsPacket(flight int) bool { return flight < c.window || c.mayExceed }

func (c *congestion) sentPacket() { c.mayExceed = false }

// acknowledged takes a SACK that has moved the cumulative TSN over so many bytes. A window that was not in use does not rise.
func (c *congestion) acknowledged(bytes int, wasFull bool, cumulative uint32) {
	c.recovering = c.recovering && int32(cumulative-c.recoverBy) < 0
	switch {
	case c.recovering || !wasFull:
	case c.window <= c.threshold:
		c.window += min(bytes, mostRise)
	default:
		if c.partial += bytes; c.partial >= c.window {
			c.partial -= c.window
			c.window += mtu
		}
	}
}

func (c *congestion) halve() { c.threshold, c.partial = max(c.window/2, leastWindow), 0 }

func (c *congestion) lostOne(highestSent uint32) {
	if !c.recovering {
		c.halve()
		c.window, c.recovering, c.recoverBy, c.mayExceed = c.threshold, true, highestSent, true
	}
}

func (c *congestion) timedOut() {
	c.halve()
	c.window, c.recovering, c.rto = mtu, false, min(2*c.rto, MostRTO)
}

// rested halves the window for each timeout in which nothing was sent.
func (c *congestion) rested(idle time.Duration) {
	c.window = max(c.window>>(max(idle, 0)/c.rto), min(c.window, leastWindow))
}

func (c *congestion) measured(roundTrip time.Duration) {
	if c.srtt == 0 {
		c.srtt, c.rttvar = roundTrip, roundTrip/2
	} else {
		c.rttvar += ((c.srtt - roundTrip).Abs() - c.rttvar) / 4
		c.srtt += (roundTrip - c.srtt) / 8
	}
	c.rto = min(max(c.srtt+4*c.rttvar, LeastRTO), MostRTO)
}
