package mesh

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

const voiceFrame = 83

// traffic plays what the data plane sends between two cores: each voice frame by two
// legs, between different replicas, and beside it a data packet by leg 0 alone.
type traffic struct {
	net         *network
	legs        int
	skew        int // how far the sending replicas are from the receiving ones: if at all, no two nodes send frames both ways
	streams     []*stream
	sent, taken int // frames, copies included
	throttled   int // frames of voice
}

// stream is one direction of a call.
type stream struct {
	voice, data []time.Duration // the delay of each frame's first copy, or zero
}

const (
	isVoice = iota
	isData
)

func newTraffic(n *network, legs int) *traffic {
	c := &traffic{net: n, legs: legs}
	for _, d := range n.nodes {
		d.onFrame = func(_ session.NodeID, frame []byte) {
			c.taken++
			s := c.streams[binary.BigEndian.Uint32(frame)]
			delays, number := [...][]time.Duration{s.voice, s.data}[frame[16]], binary.BigEndian.Uint32(frame[4:])
			if delays[number] == 0 {
				delays[number] = 1 + n.now.Sub(mono.Time(binary.BigEndian.Uint64(frame[8:])))
			}
		}
	}
	return c
}

// dial starts calls between two cores. The first three carry data too.
func (c *traffic) dial(a, b session.CoreID, count int) {
	for i := range count {
		c.speak(a, b, i)
		c.speak(b, a, i)
	}
}

// choose returns the first fit replica of a shard in a leg's order, which is a, a+2, a+1 for leg 0, and a+1, a+2, a for leg 1.
func (c *traffic) choose(core session.CoreID, call int, leg session.Leg, fit func(*node) bool) *node {
	order := [...][replicas]int{{0, 2, 1}, {1, 2, 0}}[leg]
	count := c.net.topology.Replicas(core.Shard(0))
	for _, step := range order {
		d := c.net.node(core, (call+step)%count)
		if fit(d) {
			return d
		}
	}
	return c.net.node(core, (call+order[0])%count)
}

func (c *traffic) speak(from, to session.CoreID, call int) {
	n, s, index := c.net, &stream{}, len(c.streams)
	c.streams = append(c.streams, s)
	for r := range n.topology.Replicas(from.Shard(0)) {
		n.node(from, r).warm(to)
	}
	send := func(leg session.Leg, class byte, number int) {
		d := c.choose(from, call+c.skew, leg, (*node).running)
		if !d.running() {
			return
		}
		rank := uint8(56 + uint32(call)*0x9e3779b1>>26) // as package triage ranks an established call
		next := c.choose(to, call, leg, d.usable).id
		if level := d.Level(next); rank < level || leg == 1 && level > 0 {
			return
		}
		frame := d.Carry(n.now, next, session.Carriage{Route: leg, Voice: true, Rank: rank}, voiceFrame)
		if frame == nil {
			if class == isVoice {
				c.throttled++
			}
			return
		}
		binary.BigEndian.PutUint64(frame, uint64(index)<<32|uint64(number))
		binary.BigEndian.PutUint64(frame[8:], uint64(n.now))
		frame[16] = class
		c.sent++
		d.wakeAt(n.now)
	}
	n.after(time.Second+time.Duration(n.rand.Int64N(int64(20*ms))), func() {
		n.every(20*ms, func() {
			s.voice = append(s.voice, 0)
			for leg := range session.Leg(c.legs) {
				send(leg, isVoice, len(s.voice)-1)
			}
		})
		if call < replicas {
			n.every(5*ms, func() {
				s.data = append(s.data, 0)
				send(0, isData, len(s.data)-1)
			})
		}
	})
}

// outcome is what became of the traffic.
type outcome struct {
	frames, lost int
	slowest      time.Duration // of the frames
	silence      time.Duration // the longest run of frames that a call lost
	dataLost     time.Duration // by the stream that lost most
}

func (o outcome) String() string {
	return fmt.Sprintf("%d of %d frames lost, at most %v in a row; the slowest took %v; %v of data lost", o.lost, o.frames, o.silence, o.slowest.Round(ms), o.dataLost)
}

// during returns what becomes of the traffic that is sent in the next span of time.
func (c *traffic) during(span time.Duration) (o outcome) {
	counts := func() (list [][2]int) {
		for _, s := range c.streams {
			list = append(list, [2]int{len(s.voice), len(s.data)})
		}
		return list
	}
	first := counts()
	c.net.run(span)
	last := counts()
	c.net.run(400 * ms)
	for i, s := range c.streams {
		var silence, dataLost time.Duration
		// Those that were already under way count too.
		for _, delay := range s.voice[max(first[i][0]-3, 0):last[i][0]] {
			o.frames++
			if delay == 0 || delay > 400*ms {
				o.lost++
				silence += 20 * ms
			} else {
				silence, o.slowest = 0, max(o.slowest, delay)
			}
			o.silence = max(o.silence, silence)
		}
		for _, delay := range s.data[max(first[i][1]-12, 0):last[i][1]] {
			if delay == 0 {
				dataLost += 5 * ms
			}
		}
		o.dataLost = max(o.dataLost, dataLost)
	}
	return o
}

// callingPlane has calls between the first of some planes and the first ground core.
func callingPlane(t *testing.T, seed uint64, planes, count, legs int) (*network, *traffic) {
	n := newNetwork(t, seed, 3, planes)
	n.spread()
	c := newTraffic(n, legs)
	c.dial(n.planes[0], n.grounds[0], count)
	n.run(2*time.Second + time.Duration(n.rand.Int64N(int64(probeTick))))
	return n, c
}

func (n *network) degrade(a, b []session.CoreID, change func(k *simLink)) {
	for _, from := range a {
		for _, to := range b {
			change(n.link(from, to))
			change(n.link(to, from))
		}
	}
}

// isolate drops what one node sends to other cores, what it gets from them, or both.
func (n *network) isolate(d *node, out, in bool) {
	n.drop = func(from, to session.NodeID) bool {
		return from.Core() != to.Core() && (out && from == d.id || in && to == d.id)
	}
}

func (d *node) relayTo(to *node) *node { return d.net.nodes[d.peer(to.id).table.alternate.via[0]] }

// switches counts, from now on, the changes of the primary routes that calls use.
func (n *network) switches() *int {
	count, last := 0, map[[2]session.NodeID]string{}
	n.every(5*ms, func() {
		for _, d := range n.nodes {
			for i := 0; d.Mesh != nil && i < len(d.peers); i++ {
				key, via := [2]session.NodeID{d.id, d.peers[i].id}, fmt.Sprint(d.peers[i].table.primary.via)
				if d.id.Replica() == d.peers[i].id.Replica() && last[key] != "" && last[key] != via {
					count++
				}
				last[key] = via
			}
		}
	})
	return &count
}
