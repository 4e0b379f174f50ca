package shard

import "baton/internal/control/serving"

// Departures returns where the coverage plan is about to send this shard's sessions. Only a leader knows.
func (s *Shard) Departures() (departures []serving.Departure, known bool) {
	if s.lead == nil {
		return nil, false
	}
	return s.lead.serving.Departures(), true
}
