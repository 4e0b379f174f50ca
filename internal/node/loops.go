package node

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/network/flight"
)

// runPackets gives the packet loop its turns, until the node stops.
func (n *Node) runPackets(loop flight.Loop) {
	var notBefore, next mono.Time
	for !n.stopping.Load() {
		notBefore, next = n.driver.Packets.Turn(loop.Read(n.socket, notBefore, next))
	}
}

// runControl gives the control loop its turns, until the node stops or fails.
func (n *Node) runControl() error {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var written []uint64
	for !n.stopping.Load() {
		written = written[:0]
		select {
		case done := <-n.disk.Done():
			if done.Err != nil {
				return done.Err
			}
			written = append(written, done.ID)
		case <-n.controlWake:
		case <-timer.C:
		}
		next, err := n.driver.Control.Turn(written...)
		if err != nil {
			return err
		}
		for n.driver.Congested() && !n.stopping.Load() {
			time.Sleep(time.Millisecond)
		}
		timer.Reset(next.Sub(mono.Now()))
	}
	return nil
}

func (n *Node) wakeControl() {
	select {
	case n.controlWake <- struct{}{}:
	default:
	}
}

// Pressed reports whether the node has little time to spare from its packets.
func (n *Node) Pressed() bool { return n.driver.Pressed() }
