package node

import (
	"runtime"
	"time"

	"baton/internal/base/mono"
	"baton/internal/network/flight"
)

const (
	// A node pumps its socket only if that leaves a processor each for its two loops and the garbage collector.
	processorsToPump = 4
	// pumpFor is how long the pump goes on once the loop has time to spare, which may be the pump's own doing.
	pumpFor = 10 * time.Second
)

// runPackets gives the packet loop its turns, until the node stops.
func (n *Node) runPackets(loop flight.Loop) {
	mayPump := min(runtime.GOMAXPROCS(0), runtime.NumCPU()) >= processorsToPump
	var notBefore, next, pumpUntil mono.Time
	for !n.stopping.Load() {
		notBefore, next = n.driver.Packets.Turn(loop.Read(n.socket, notBefore, next))
		switch {
		case mayPump && n.driver.Packets.Crowded():
			pumpUntil = notBefore.Add(pumpFor)
			n.socket.Start()
		case notBefore > pumpUntil:
			n.socket.Stop()
		}
	}
}

// runControl gives the control loop its turns, until the node stops or fails.
func (n *Node) runControl() (err error) {
	var next mono.Time
	var written []uint64
	for !n.stopping.Load() {
		n.controlBell.Wait(next.Sub(mono.Now()))
		written, err = n.takeWritten(written[:0])
		if err != nil {
			return err
		}
		next, err = n.driver.Control.Turn(written...)
		if err != nil {
			return err
		}
		for n.driver.Congested() && !n.stopping.Load() {
			time.Sleep(time.Millisecond)
		}
	}
	return nil
}

// takeWritten appends the writes that the disk has completed, or returns its failure.
func (n *Node) takeWritten(written []uint64) ([]uint64, error) {
	for {
		select {
		case done := <-n.disk.Done():
			if done.Err != nil {
				return nil, done.Err
			}
			written = append(written, done.ID)
		default:
			return written, nil
		}
	}
}

func (n *Node) wakeControl() { n.controlBell.Ring() }

// Pressed reports whether the node has little time to spare from its packets.
func (n *Node) Pressed() bool { return n.driver.Pressed() }
