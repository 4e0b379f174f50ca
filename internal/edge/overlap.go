package edge

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

// To read and sort packets takes the front about as long as it takes eight lanes to carry them. So once many wait, the lanes begin
// on those while the front sorts the next. It then touches neither the lanes nor the mesh, and postpones whatever would.
//
// Invariant: what is postponed is acted on before the lanes' next step, as it would have been otherwise.

// packetsPerLane are carried together, so that a turn is short even if the lanes get one processor between them.
const packetsPerLane = 512

type overlapping struct {
	on        bool // the lanes may be running
	postponed inbox
	readAt    mono.Time      // of the last ReadUpTo that is postponed, or zero
	last      []udp.Datagram // the wait of its last datagram, if it had any
}

func (s *Lanes) carryIfMany(now mono.Time, patience time.Duration) {
	if s.steering.patience = patience; s.steering.packets >= packetsPerLane*s.Width() {
		s.startCarrying(now)
	}
}

func (s *Lanes) startCarrying(now mono.Time) {
	size := s.takePackets(now)
	s.choose((*lane).hasPackets)
	s.overlap.on = true
	s.Crew.Start(Carrying, len(s.busy), size, s.jobs[Carrying])
}

// Join follows a turn's datagrams, and waits for the lanes to end what they have begun. It returns how many packets they have shed since the last call.
func (s *Lanes) Join(now mono.Time) (shed uint64) {
	s.join(now)
	for _, l := range s.lanes {
		shed, l.shed = shed+l.shed, 0
	}
	return shed
}

// join precedes anything that may touch a lane between a turn's datagrams.
func (s *Lanes) join(now mono.Time) {
	o := &s.overlap
	if !o.on {
		return
	}
	s.Crew.Finish()
	o.on, s.now = false, now
	s.meet()
	s.ReceivePriority(now, o.postponed.urgent.take(now))
	s.steerFromCore(now, o.postponed.fromCore.take(now))
	if o.readAt != 0 {
		s.ReadUpTo(o.readAt, o.last)
		o.readAt = 0
	}
	for _, d := range o.postponed.fromGNBs.take(now) {
		s.signalledOnN3(now, d)
	}
}

// ReadUpTo is a Proxy's.
func (s *Lanes) ReadUpTo(now mono.Time, batch []udp.Datagram) {
	if o := &s.overlap; o.on {
		if o.readAt, o.last = now, o.last[:0]; len(batch) > 0 {
			o.last = append(o.last, udp.Datagram{Waited: batch[len(batch)-1].Waited})
		}
		return
	}
	s.front.proxy.ReadUpTo(now, batch)
	for _, l := range s.lanes {
		l.proxy.ReadUpTo(now, batch)
	}
}
