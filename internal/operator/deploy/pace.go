package deploy

import (
	"runtime"
	"time"
)

const (
	// startCost is the processor time that a node takes to start, with its first handshakes.
	startCost = 300 * time.Millisecond
	// Nodes that start beside running ones take one part in startsOneIn of the machine.
	startsOneIn = 4
)

// StartInterval is the time from one node's start to the next, on a machine that may be carrying calls.
// Dozens that start at once take every processor for longer than a call survives. See journal/bug-820-reshape-starves-its-machine.md.
func StartInterval() time.Duration { return startCost * startsOneIn / time.Duration(runtime.NumCPU()) }
