package shard

import (
	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// report is a phone's, with no age.
type report struct {
	session session.ID
	trouble radio.Trouble
}

// oldTroubled passes a report on from memory, as below level 6. While the home is out of reach the phone keeps it too, and repeats it.
func (s *Shard) oldTroubled(id session.ID, m *radio.Trouble) {
	ss, home, this := &s.sightings, s.machine.serving.HomeOf(id), report{id, *m}
	this.trouble.Ago = 0
	if ss.unnoted[this] || m.Epoch != 0 || m.Symptom > session.SymptomGatewayLost {
		return
	}
	if !s.leases.Recent(s.now, home) && len(ss.unnoted) < maxSighted {
		if ss.unnoted == nil {
			ss.unnoted = map[report]bool{}
		}
		ss.unnoted[this] = true
	}
	e := eventOf(m)
	e.Serial = uint32(s.now.Add(-m.Ago)) | 1
	s.sight(home, event.Sighting{Session: id, Ago: m.Ago, Event: e})
}
