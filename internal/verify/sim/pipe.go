package sim

import "time"

// pipeQueue is how long a pipe's queue is, as in the lab.
const pipeQueue = 100 * ms

// pipe is a rate that some links share. It weighs a datagram as a card does.
type pipe struct {
	perByte, perDatagram time.Duration
	freeAt               time.Duration
}

// enter returns how long a datagram takes to pass, or false if the queue is full.
func (p *pipe) enter(now time.Duration, data []byte) (wait time.Duration, fits bool) {
	if p.freeAt-now > pipeQueue {
		return 0, false
	}
	p.freeAt = max(p.freeAt, now) + p.perDatagram + p.perByte*time.Duration(weighed(data))
	return p.freeAt - now, true
}
