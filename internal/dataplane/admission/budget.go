package admission

import (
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

	// A packet takes this many bytes more on a feeder and on the radio, with its share of its datagram's headers.
	feederOverhead, radioOverhead = 14, 48
	// frameOverhead is what the mesh counts of that.
	frameOverhead = 9
	// A few callers who pause may all speak at once. So a mean below the usual counts as if each replica also had this many usual calls.
	steadyingCalls = 10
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
	// Queue has stood before the loop for some time, and Waited is the one of its last turn.
	Queue, Waited time.Duration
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

// byRates returns the budget by the rates that the file states. A feeder sheds second legs before they harm a first.
func (s Supply) byRates(c Load) int {
	steadied := c
	steadied.add(callOf(usualPacketBytes), steadyingCalls*s.Replicas)
	mbit := func(overhead int) (most float64) {
		for _, d := range [...]Direction{Up, Down} {
			most = max(most, c.bytesPerS(d, overhead), steadied.bytesPerS(d, overhead))
		}
		return most * 8 / 1e6
	}
	return min(
		fit(usableOfLink*float64(s.FeederMbit)/float64(s.Shards), mbit(feederOverhead)),
		fit(usableOfLink*float64(s.RadioMbit)/float64(s.Shards), float64(min(s.Replicas, session.Legs))*mbit(radioOverhead)),
	)
}

// keepToRates takes back the newest places, if calls have turned out too large for the stated rates since they were given.
// A place is given by the mean call, before a packet of its own has been counted. calls is the shard's.
// Callers who pause keep that mean moving, so a call that has been measured loses its place only to a clear excess.
func (b *Book) keepToRates(now mono.Time, s Supply, load Load, calls int) {
	budget := s.byRates(load)
	if calls <= budget {
		return
	}
	b.displace(now, min(b.load.Calls-b.shareOf(budget), calls-budget), func(p *Place) bool {
		excess := p.budget - budget
		if !within(now, p.since, visitEvery*5/2) { // a call is first measured at its second visit
			excess = min(p.budget, calls) - int(float64(budget)/usable)
		}
		return p.since >= b.capacityAt && excess > s.Replicas
	})
}
