package serving

import (
	"slices"
	"time"

	"baton/internal/model/session"
)

// Departure is the sessions that the coverage plan will soon send to one shard.
type Departure struct {
	To      session.ShardID
	Share   float64       // of the sessions that this shard serves
	OpensIn time.Duration // until the first of their windows, or zero if that is open
}

// departures counts them as a sweep goes round.
type departures struct {
	counting      []Departure // with sessions in place of shares
	served, steps int
	last          []Departure
}

// count takes a session that is served. to is zero if the plan has no move for it.
func (d *departures) count(to session.ShardID, opensInMs int64) {
	d.served++
	if to == 0 || opensInMs > stageAheadMs {
		return
	}
	opensIn := time.Duration(max(opensInMs, 0)) * time.Millisecond
	at := slices.IndexFunc(d.counting, func(m Departure) bool { return m.To == to })
	if at < 0 {
		at, d.counting = len(d.counting), append(d.counting, Departure{To: to, OpensIn: opensIn})
	}
	d.counting[at].Share++
	d.counting[at].OpensIn = min(d.counting[at].OpensIn, opensIn)
}

// step follows a step of the sweep.
func (d *departures) step() {
	d.steps++
	if d.steps < sweepSteps {
		return
	}
	for i := range d.counting {
		d.counting[i].Share /= float64(d.served)
	}
	*d = departures{last: d.counting}
}

// Departures returns what the last whole sweep found. Nobody may change it.
func (l *Leader) Departures() []Departure { return l.sweep.departures.last }
