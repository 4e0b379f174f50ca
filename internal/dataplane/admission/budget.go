package admission

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/triage"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// usable is the share of a limit that calls may take. The rest is for signalling and data.
	usable = 0.9
	// usableOfLink is less, since a link must also carry the attaches, handovers and redials of those who are refused, and sheds none of them.
	usableOfLink = 0.65

	// Until calls have been measured, one is taken for this many packets a second each way, of this many bytes.
	usualPacketsPerS, usualPacketBytes = 50, 80
	// A packet takes this many bytes more on a feeder and on the radio, with its share of its datagram's headers.
	feederOverhead, radioOverhead = 14, 48
	// frameOverhead is what the mesh counts of that.
	frameOverhead = 9
	// costRemembered is about how long a measure of the calls counts for.
	costRemembered = 2 * time.Second
)

// Supply is what a replica has for its calls.
type Supply struct {
	federation.Capacity
	Shards, Replicas int // of its core, and of its shard
	// PacketsPerS is what its packet loop can carry. That is far too low for a loop with time to spare.
	PacketsPerS float64
	// Level and Unfit are as from the loop's triage.Governor.
	Level triage.Level
	Unfit float64
	// DatagramsPerS is what it now receives or sends, whichever is more, leaving out those of data.
	DatagramsPerS float64
}

// fit returns how many calls fit in a supply, or Unlimited if either figure is not known.
func fit(supply, perCall float64) int {
	if supply <= 0 || perCall <= 0 {
		return Unlimited
	}
	return max(int(min(supply/perCall, Unlimited)), 1)
}

// stated returns the budget by the calls and the rates that the file states. A feeder sheds second legs before they harm a first.
func (s Supply) stated(c *cost) int {
	mbit := func(overhead float64) float64 {
		return max(c.bytesPerS(Up, overhead), c.bytesPerS(Down, overhead)) * 8 / 1e6
	}
	return min(
		fit(float64(s.Calls), 1),
		fit(usableOfLink*float64(s.FeederMbit)/float64(s.Shards), mbit(feederOverhead)),
		fit(usableOfLink*float64(s.RadioMbit)/float64(s.Shards), float64(min(s.Replicas, session.Legs))*mbit(radioOverhead)),
	)
}

// cost is fading sums over the calls that have been measured.
type cost struct {
	at             mono.Time
	seconds        float64
	packets, bytes [2]float64 // by Direction
}

func (c *cost) add(now mono.Time, p *Place, span time.Duration) {
	keep := 1.0
	if now != c.at {
		keep = math.Exp(-float64(now.Sub(c.at)) / float64(costRemembered))
	}
	c.at, c.seconds = now, c.seconds*keep+span.Seconds()
	for d, t := range p.traffic {
		c.packets[d] = c.packets[d]*keep + float64(t.packets)
		c.bytes[d] = c.bytes[d]*keep + float64(t.bytes)
	}
}

// mean returns one call's part of a sum, a second. A few odd calls hardly move it from the usual.
func (c *cost) mean(sum, usual float64) float64 {
	const usualSeconds = 20
	return (sum + usualSeconds*usual) / (c.seconds + usualSeconds)
}

// packetsPerS is of one leg of one call, both ways together.
func (c *cost) packetsPerS() float64 {
	return c.mean(c.packets[Up]+c.packets[Down], 2*usualPacketsPerS)
}

// bytesPerS is of one leg of one call, on a link that adds so much to each packet.
func (c *cost) bytesPerS(d Direction, overhead float64) float64 {
	return c.mean(c.bytes[d]+c.packets[d]*overhead, usualPacketsPerS*(usualPacketBytes+overhead))
}
