package admission

import (
	"math"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// usable is the share of a limit that calls may take. The rest is for signalling and data.
	usable = 0.9
	// usableOfLink is less, since a link must also carry the attaches, handovers and redials of those who are refused, and sheds none of them.
	usableOfLink = 0.65

	// Until calls have been measured, one is taken for 50 packets a second each way, of this many bytes.
	usualPacketsPerS, usualPacketBytes = 100, 80
	// A packet takes this many bytes more on a feeder and on the radio, with its share of its datagram's headers.
	feederOverhead, radioOverhead = 14, 48
	// costRemembered is about how long a measure of the calls counts for.
	costRemembered = 2 * time.Second

	// A budget that is measured can only follow the calls. Those that a surge has let in past it lose their places, if they are this new.
	provisionalFor = 400 * time.Millisecond
)

// Supply is what a replica has for its calls.
type Supply struct {
	federation.Capacity
	Shards, Replicas int // of its core, and of its shard
	// PacketsPerS is what its packet loop can carry, or zero if that has not been busy enough to tell.
	PacketsPerS float64
	// DatagramsPerS is what it now receives or sends, whichever is more, leaving out those of data.
	DatagramsPerS float64
}

// budget returns how many calls a shard of such replicas can carry with one of them dead. This one has the first legs of so many.
// Second legs are left out where a hop sheds them before they harm a first.
func (s Supply) budget(c *cost, calls int) int {
	packets, bytes := c.ofOneCall()
	survivors := float64(max(s.Replicas-1, 1))
	least := float64(Unlimited)
	bound := func(supply, perCall float64) {
		if supply > 0 && perCall > 0 {
			least = min(least, supply/perCall)
		}
	}
	mbit := func(overhead float64) float64 { return (bytes + packets*overhead) / 2 * 8 / 1e6 }
	bound(usable*s.PacketsPerS*survivors, packets)
	bound(usableOfLink*float64(s.FeederMbit)/float64(s.Shards), mbit(feederOverhead))
	bound(usableOfLink*float64(s.RadioMbit)/float64(s.Shards), float64(min(s.Replicas, session.Legs))*mbit(radioOverhead))
	bound(usable*float64(s.Datagrams)*survivors, s.datagramsOfOneCall(packets, calls))
	if s.Calls > 0 {
		least = min(least, float64(s.Calls))
	}
	return max(int(least), 1)
}

// datagramsOfOneCall returns the datagrams a second of a call's two legs. Calls share datagrams, the more so the
// more there are, so a figure from a few says nothing: it is zero until the replica uses half of what it may.
func (s Supply) datagramsOfOneCall(packets float64, calls int) float64 {
	if calls == 0 || s.DatagramsPerS < usable*float64(s.Datagrams)/2 {
		return 0
	}
	return min(s.DatagramsPerS/float64(calls), session.Legs*packets)
}

// cost is fading sums over the calls that have been measured.
type cost struct {
	at                      mono.Time
	seconds, packets, bytes float64
}

func (c *cost) add(now mono.Time, p *Place, span time.Duration) {
	if now != c.at {
		keep := math.Exp(-float64(now.Sub(c.at)) / float64(costRemembered))
		*c = cost{now, c.seconds * keep, c.packets * keep, c.bytes * keep}
	}
	c.seconds += span.Seconds()
	c.packets += float64(p.packets)
	c.bytes += float64(p.bytes)
}

// ofOneCall returns the mean packets and bytes a second of one leg, both ways together. A few odd calls hardly move it.
func (c *cost) ofOneCall() (packets, bytes float64) {
	const usualSeconds = 20
	seconds := c.seconds + usualSeconds
	return (c.packets + usualSeconds*usualPacketsPerS) / seconds, (c.bytes + usualSeconds*usualPacketsPerS*usualPacketBytes) / seconds
}

// takeBack displaces provisional calls while the shard has so many that they take the share which is not theirs.
func (b *Book) takeBack(now mono.Time, calls int) {
	over := usable*float64(calls-federation.MaxReplicas) > float64(b.budget)
	if over && now.Sub(b.admittedAt) < provisionalFor && now.Sub(b.tookBackAt) >= reportTakes {
		b.tookBackAt = now
		b.displace(b.calls-b.calls*b.budget/calls, func(p *Place) bool { return p.since > now.Add(-provisionalFor) })
	}
}
