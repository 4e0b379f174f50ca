package shard

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A standard UE acknowledges an SMS once, and may be gone when its home asks again. So the replica that passes an acknowledgement on
// keeps it until it would have noticed a cut, and if there is one, sends it again at the cut's end.

const (
	// acknowledgementWait is well above the time that it takes to notice a cut.
	acknowledgementWait = 3 * time.Second
	// A replica keeps so many for each home, and then no later ones.
	maxAcknowledgements     = 1 << 16
	acknowledgementsPerTurn = 256
)

// acknowledgement is a text.Confirm or a text.Progress.
type acknowledgement struct {
	body   wire.Coder
	sentAt mono.Time
}

// acknowledgements is those for one home, oldest first.
type acknowledgements struct {
	home  session.ShardID
	kept  []acknowledgement
	cutAt mono.Time // when the home was last known to be out of reach
}

func (s *Shard) acknowledge(home session.ShardID, body wire.Coder) {
	textPost{s}.ToHome(home, body)
	i := slices.IndexFunc(s.acknowledgements, func(q *acknowledgements) bool { return q.home == home })
	if i < 0 {
		i, s.acknowledgements = len(s.acknowledgements), append(s.acknowledgements, &acknowledgements{home: home})
	}
	if q := s.acknowledgements[i]; len(q.kept) < maxAcknowledgements {
		q.kept = append(q.kept, acknowledgement{body, s.now})
	}
}

func (s *Shard) repeatAcknowledgements() {
	for _, q := range s.acknowledgements {
		if !s.leases.Recent(s.now, q.home) {
			q.cutAt = s.now
			continue
		}
		for left := acknowledgementsPerTurn; left > 0 && len(q.kept) > 0 && q.kept[0].sentAt <= q.cutAt; left-- {
			textPost{s}.ToHome(q.home, q.kept[0].body)
			q.kept = q.kept[1:]
		}
		for len(q.kept) > 0 && q.kept[0].sentAt > q.cutAt && s.now.Sub(q.kept[0].sentAt) >= acknowledgementWait {
			q.kept = q.kept[1:]
		}
	}
	s.acknowledgements = slices.DeleteFunc(s.acknowledgements, func(q *acknowledgements) bool { return len(q.kept) == 0 || s.cfg.Topology.Gone(q.home) })
}
