package host

// drops gives the flight recorder what the edge has done to calls for want of time, under the names that nodes use.
func (l *loop) drops(byName map[string]uint64) {
	byName["dropped_late"], byName["dropped_refused_call"] = l.figures.shed, l.edge.CallsRefused()
}
