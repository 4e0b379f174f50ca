package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// The frames that go to an anchor replica between its failure and the verdict on it have one leg left. If a second
// fault has that leg, they are lost. So the gateway keeps its latest voice, and sends those copies again by another replica.
const (
	// resendFor is how long a frame is kept: longer than a verdict takes.
	resendFor = 100 * time.Millisecond
	// verdictsEvery is how often the gateway looks for replicas that have become unusable.
	verdictsEvery = 4 * time.Millisecond
)

// voiceLog is the voice of one stretch of time.
type voiceLog struct {
	since  mono.Time
	frames []loggedFrame
	bytes  []byte
}

type loggedFrame struct {
	at         mono.Time
	to         [session.Legs]session.NodeID
	start, end uint32 // in bytes
}

// resender has two logs, and reuses the older once all of it is too old.
type resender struct {
	older, newer voiceLog
	unusable     map[session.NodeID]bool
	lookAt       mono.Time
}

func (r *resender) keep(now mono.Time, f *frame.Frame, to [session.Legs]session.NodeID) {
	if now.Sub(r.newer.since) >= resendFor {
		r.older, r.newer = r.newer, voiceLog{now, r.older.frames[:0], r.older.bytes[:0]}
	}
	log, start := &r.newer, len(r.newer.bytes)
	log.bytes = append(f.AppendHeader(log.bytes), f.Packet.Bytes...)
	log.frames = append(log.frames, loggedFrame{now, to, uint32(start), uint32(len(log.bytes))})
}

// resendVoice sends again the copies that went to replicas which have just become unusable.
func (g *Gateway) resendVoice(now mono.Time) {
	r, t := &g.resender, g.links.Topology
	if now < r.lookAt || now.Sub(r.newer.since) >= 2*resendFor {
		return
	}
	r.lookAt = now.Add(verdictsEvery)
	for _, anchor := range t.GroundShards {
		for replica := range t.Replicas(anchor) {
			node := anchor.Node(replica)
			switch {
			case g.links.Usable(node):
				delete(r.unusable, node)
			case !r.unusable[node]:
				r.unusable[node] = true
				g.resendPast(node, &r.older)
				g.resendPast(node, &r.newer)
			}
		}
	}
}

func (g *Gateway) resendPast(failed session.NodeID, log *voiceLog) {
	var f frame.Frame
	for _, logged := range log.frames {
		for leg := range session.Leg(session.Legs) {
			if logged.to[leg] != failed || g.links.Now.Sub(logged.at) >= resendFor || !f.Parse(log.bytes[logged.start:logged.end]) {
				continue
			}
			f.Leg = leg
			to := g.links.Pick(failed.Shard(), f.Packet.Destination, 0, leg)
			if to != failed {
				g.links.Send(to, &f)
			}
		}
	}
}
