package mesh

import (
	"encoding/binary"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// calls is voice between cores: a frame each way every 20 ms, from the first
// running replica to the one that it picks.
type calls struct {
	net     *network
	legs    []*leg
	slowest time.Duration
	copies  int
	doubled bool // each frame goes by leg 1 too, between the next replicas
}

type leg struct {
	sent, heard int
	seen        map[uint32]byte
	heardAt     mono.Time
	silence     time.Duration
}

func newCalls(n *network) *calls {
	c := &calls{net: n}
	for _, d := range n.nodes {
		d.onFrame = func(_ session.NodeID, frame []byte) {
			l, number := c.legs[binary.BigEndian.Uint32(frame)], binary.BigEndian.Uint32(frame[4:])
			before := l.seen[number]
			l.seen[number] |= 1 << frame[16]
			if l.seen[number] == before {
				c.copies++
			}
			if before != 0 {
				return
			}
			if delay := n.now.Sub(mono.Time(binary.BigEndian.Uint64(frame[8:]))); delay <= 400*ms {
				l.silence, l.heardAt = max(l.silence, n.now.Sub(l.heardAt)), n.now
				c.slowest = max(c.slowest, delay)
				l.heard++
			}
		}
	}
	return c
}

// dial starts calls between two cores, spread over the first so many replicas.
func (c *calls) dial(a, b session.CoreID, count, spread int) {
	for i := range count {
		c.speak(a, b, i%spread)
		c.speak(b, a, i%spread)
	}
}

func (c *calls) speak(from, to session.CoreID, preferred int) {
	n, l, index := c.net, &leg{seen: map[uint32]byte{}}, len(c.legs)
	c.legs = append(c.legs, l)
	for r := range replicas {
		n.node(from, r).warm(to)
	}
	send := func(by session.Leg) bool {
		for r := range replicas {
			d := n.node(from, (preferred+int(by)+r)%replicas)
			if d.running() && d.ready {
				frame := d.Frame(n.now, d.Pick(n.now, to.Shard(0), preferred+int(by)), by, 80)
				clear(frame)
				binary.BigEndian.PutUint64(frame, uint64(index)<<32|uint64(l.sent))
				binary.BigEndian.PutUint64(frame[8:], uint64(n.now))
				frame[16] = byte(by)
				d.wakeAt(n.now)
				return true
			}
		}
		return false
	}
	n.after(time.Duration(n.rand.Int64N(int64(20*ms))), func() {
		n.every(20*ms, func() {
			if send(0) {
				if c.doubled {
					send(1)
				}
				l.sent++
			}
		})
	})
}

// settle lets the calls come up, and forgets what they have seen so far.
func (c *calls) settle() {
	c.net.run(2*time.Second + time.Duration(c.net.rand.Int64N(int64(probeTick))))
	c.longestSilence()
	c.slowest = 0
}

// longestSilence is the longest time between two frames of any leg, or since its last, from the previous call on.
func (c *calls) longestSilence() (longest time.Duration) {
	for _, l := range c.legs {
		longest = max(longest, l.silence, c.net.now.Sub(l.heardAt))
		l.silence = 0
	}
	if c.copies > 0 {
		c.net.t.Errorf("%d frames came twice", c.copies)
	}
	return longest
}
