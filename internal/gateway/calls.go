package gateway

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/peer"
)

const (
	// A silence of over dropAfter in a call is a drop. After overAfter the call has ended, and the next frame begins another, unless it is awaited.
	dropAfter = session.DropsAfter
	overAfter = time.Minute
	lostAfter = session.LostAfter
	// A report covers this many seconds of frames, and of drops.
	frameSeconds = 10
	dropSeconds  = 60
)

// call is what a gateway knows of one phone's voice.
type call struct {
	session session.ID
	heardAt mono.Time // the last first copy from the phone
	high    frame.Number
	// The far end has sent voice without a pause from farFrom to farUntil.
	farFrom, farUntil mono.Time
	// pausedAt is when the phone's last silence began, if that is a drop only should another node say that the far end talked through it.
	pausedAt  mono.Time
	pausedFor time.Duration
	// The seconds, as calls counts them, in which it was last counted as talking and as silent.
	talkingIn, silentIn uint32
	// Of the present silence: it has been counted as a drop, or another node should be hearing the phone.
	dropped, elsewhere bool
	offered            bool // this node has offered to take the phone from another since it last heard it
}

// awaited reports whether the far end has gone on talking ever since the phone was last heard.
func (c *call) awaited(now mono.Time) bool {
	return c.farFrom <= c.heardAt && now.Sub(c.farUntil) <= dropAfter
}

// invited follows an offer to take a phone from another node. That one has been hearing any call that is silent here, for however long.
// A call that goes on stays as it is: the offer is for the phone's data, which may keep to the other node for long.
func (c *call) invited(now mono.Time) {
	c.offered = true
	c.forgetIfAway(now)
}

func (c *call) forgetIfAway(now mono.Time) {
	if c.offered && now.Sub(c.heardAt) > dropAfter {
		*c = call{talkingIn: c.talkingIn}
	}
}

// calls measures what the data network hears of phones in calls, for operators. The gateway is
// the last receiver, so this includes every loss on the way, and none that a second leg made good.
//
// A phone may simply stop talking. So a silence is a drop only if the phone's numbers show
// one, by flow/silence.go, or the far end talked throughout.
type calls struct {
	stop            lastStop
	total           peer.Voice
	past            [dropSeconds]peer.Voice // total, at the end of each of the last seconds
	drops           []drop                  // of this second
	second          uint32
	talking, silent uint32 // in this second
	reportAt        mono.Time
	revisionAt      mono.Time // when the gateway next says which file it goes by
	lacks           []peer.Stretch
	hasMachine      bool // that has told it what it lacks
}

// heard notes the first copy of a voice frame from a phone.
func (cs *calls) heard(now mono.Time, c *call, n frame.Number) {
	c.forgetIfAway(now)
	silence := now.Sub(c.heardAt)
	resumes := c.dropped && c.farFrom <= c.heardAt && now.Sub(c.farUntil) <= dropAfter+tellEvery
	if c.heardAt == 0 || silence > overAfter && !resumes {
		c.high, silence = n-1, 0
	}
	if flow.Leaps(c.high, n) {
		c.high = n - 1
	}
	switch {
	case cs.stop.ranSince(c.heardAt, now) <= dropAfter || silence == 0 || c.dropped:
	case flow.LostInSilence(c.high, n, c.awaited(now)):
		from := c.heardAt
		if c.farFrom > from && now.Sub(c.farFrom) > dropAfter { // the frames may be those of a call that began then
			from = c.farFrom
		}
		cs.dropped(drop{session: c.session, from: from, length: now.Sub(from), symptom: session.SymptomUplinkLost})
	case c.awaited(now):
		cs.dropped(drop{session: c.session, from: c.heardAt, length: silence, symptom: session.SymptomUnheard})
	case !c.elsewhere:
		c.pausedAt, c.pausedFor = c.heardAt, silence
	}
	if n > c.high {
		cs.total.Sent += uint64(n - c.high)
		c.high = n
	}
	cs.total.Heard++
	c.heardAt, c.dropped, c.elsewhere, c.offered = now, false, false, false
	cs.count(&c.talkingIn, &cs.talking)
}

// interrupted notes a phone's word of what its call lost before it came here.
func (cs *calls) interrupted(now mono.Time, id session.ID, m *frame.Interrupted) {
	if m.Silence > dropAfter {
		silence := min(m.Silence, overAfter)
		cs.dropped(drop{session: id, from: now.Add(-silence), length: silence, symptom: session.SymptomGatewayLost})
	}
	cs.total.Sent += uint64(min(m.Lost, uint32(flow.MostVoiceLost)))
}

// sent notes a voice frame from the far end.
func (cs *calls) sent(now mono.Time, c *call, belongsElsewhere func() bool) {
	if now.Sub(c.farUntil) > dropAfter || c.farUntil == 0 {
		c.farFrom = now
	}
	c.farUntil = now
	cs.judge(now, c, belongsElsewhere)
}

// told notes another node's word that the far end has talked for some time. That may show the last silence to have been a drop.
func (cs *calls) told(now mono.Time, c *call, talked time.Duration, belongsElsewhere func() bool) {
	from := max(now.Add(-talked), 1)
	if c.farUntil == 0 || from.Sub(c.farUntil) > dropAfter {
		c.farFrom = from
	}
	c.farFrom, c.farUntil = min(c.farFrom, from), max(c.farUntil, now)
	if c.pausedAt != 0 && from <= c.pausedAt {
		cs.dropped(drop{session: c.session, from: c.pausedAt, length: c.pausedFor, symptom: session.SymptomUnheard})
	}
	c.pausedAt = 0
	cs.judge(now, c, belongsElsewhere)
}

// judge follows word of the far end's voice. The downlink may enter by any node, and nobody tells one that a phone has left it.
// So it asks of a silent call whether that belongs elsewhere.
func (cs *calls) judge(now mono.Time, c *call, belongsElsewhere func() bool) {
	c.forgetIfAway(now)
	silence := now.Sub(c.heardAt)
	if silence <= dropAfter || silence > overAfter || !c.awaited(now) {
		return
	}
	c.elsewhere = c.elsewhere || belongsElsewhere()
	if c.elsewhere {
		return
	}
	cs.count(&c.silentIn, &cs.silent)
	if silence > lostAfter && !c.dropped {
		c.dropped = true
		cs.dropped(drop{session: c.session, from: c.heardAt, length: silence, symptom: session.SymptomUnheard, lasting: true})
	}
}

// hearer returns the other node that the anchors invite a phone's calls to, or zero if they invite them to this one.
func (g *Gateway) hearer(phone, far session.Address) session.NodeID {
	other := g.links.GatewayBesides(g.links.Self, phone, far)
	if g.stranded || g.stop.since != 0 || other != g.links.GatewayAfter(g.links.Self, phone, far) {
		return other
	}
	return 0
}

// count counts a call once in each second.
func (cs *calls) count(countedIn, n *uint32) {
	if *countedIn != cs.second+1 {
		*countedIn = cs.second + 1
		*n++
	}
}

// report returns each second's figures once it is over, from the first call on, and when to call it again.
func (cs *calls) report(now mono.Time) (report *peer.Calls, next mono.Time) {
	switch {
	case cs.total.Heard == 0:
		return nil, mono.Never
	case cs.reportAt == 0:
		cs.reportAt = now.Add(time.Second)
	case now >= cs.reportAt:
		lately, oldest := cs.past[(cs.second+dropSeconds-frameSeconds)%dropSeconds], &cs.past[cs.second%dropSeconds]
		report = &peer.Calls{Talking: cs.talking, Silent: cs.silent, Total: cs.total, Lately: peer.Voice{
			Sent: cs.total.Sent - lately.Sent, Heard: cs.total.Heard - lately.Heard, Drops: cs.total.Drops - oldest.Drops,
		}}
		*oldest = cs.total
		cs.second, cs.talking, cs.silent, cs.reportAt = cs.second+1, 0, 0, now.Add(time.Second)
	}
	return report, cs.reportAt
}

// reportCalls tells every node of each ground core's first shard, since any may be asked. It returns when to call it again.
func (g *Gateway) reportCalls(now mono.Time) mono.Time {
	report, next := g.calls.report(now)
	next = min(next, g.reportRevision(now))
	if report == nil {
		return next
	}
	g.reportDrops(now)
	report.Life = uint32(g.phones.current.Life())
	t, message := g.links.Topology, peer.GatewayMessage(report)
	for _, core := range t.Grounds {
		for replica := range t.Replicas(t.FirstShard(core)) {
			g.mesh.Send(now, t.FirstShard(core).Node(replica), mesh.Bulk, message)
		}
	}
	return next
}

// SetLacks says where the node's machine cannot send to, in up to peer.MaxStretches.
func (g *Gateway) SetLacks(lacks []peer.Stretch) { g.calls.lacks, g.calls.hasMachine = lacks, true }

// reportRevision tells each ground core's first shard each second which file the gateway goes by and where it cannot send to, if it has
// either to tell. `baton apply` waits for that before it moves a second node of a shard, or gives the gateway a route.
func (g *Gateway) reportRevision(now mono.Time) mono.Time {
	t := g.links.Topology
	if t.Revision == 0 && !g.calls.hasMachine {
		return mono.Never
	}
	if now < g.calls.revisionAt {
		return g.calls.revisionAt
	}
	g.calls.revisionAt = now.Add(time.Second)
	message := peer.GatewayMessage(&peer.GoesBy{Revision: t.Revision, Lacks: g.calls.lacks, Release: level.This()})
	for _, shard := range t.GroundShards {
		if shard != t.FirstShard(shard.Core()) {
			continue
		}
		for replica := range t.Replicas(shard) {
			g.mesh.Send(now, shard.Node(replica), mesh.Bulk, message)
		}
	}
	return g.calls.revisionAt
}
