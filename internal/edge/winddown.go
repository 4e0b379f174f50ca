package edge

// A handover does not outlive its edge's process, and its call is then silent until the gNB has set up again. So a process
// that is told to end finishes its handovers first, and begins no more. Their gNBs ask the next process.

// WindDown has the edge refuse further handovers, and reports whether all that were under way are over. Keep turning until then.
func (e *Edge) WindDown() (over bool) {
	e.windingDown = true
	for _, c := range e.connections {
		if u := c.ue; u != nil && (u.inHandover() || u.registered && u.hasPhone && !u.attached) {
			return false
		}
	}
	return true
}
