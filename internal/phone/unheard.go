package phone

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A replica stops sending within a second to a phone whose reports it lacks. Another replica cannot know of that, and would send
// for a second of its own. Only the phone sees both. So once that second is over, it keeps such packets until a replica says that it hears it.

const (
	// unreportedFor is that second, as a replica counts it.
	unreportedFor = 950 * time.Millisecond
	// A replica asks for a report that it has lacked for reportWantedAfter.
	reportWantedAfter = 650 * time.Millisecond
	// For arrivalHeardFor, a replica that hears a phone may have had only its request to be served.
	arrivalHeardFor = 150 * time.Millisecond
	maxWaiting      = 256
)

// spell is the downlink that a phone has taken, and that no replica is known to have been told of.
type spell struct {
	since       mono.Time      // its first packet, or zero
	sinceReport mono.Time      // the first since the phone's last report, or zero
	by          session.NodeID // the replica that has sent it all, and so will end it; or zero
	// unwoken says that the phone's request had no ticket. It may have met a dormant grant, which takes no report.
	unwoken bool
	waiting []waitingPacket
}

type waitingPacket struct {
	at   mono.Time
	from Stamp
	body []byte
}

func (s *spell) take(now mono.Time, from session.NodeID) {
	if s.since == 0 {
		s.since, s.by = now, from
	} else if from != s.by {
		s.by = 0
	}
	s.sinceReport = cmp.Or(s.sinceReport, now)
}

// excludes reports whether a replica's packet would make the spell too long.
func (s *spell) excludes(now mono.Time, from session.NodeID) bool {
	return from != s.by && s.since != 0 && now.Sub(s.since) >= unreportedFor
}

// awaitHearing keeps a packet, and reports to its replica. A report gets no answer, so it asks for a Status too.
func (b *Beam) awaitHearing(p *phone, from Stamp, body []byte) {
	s := &p.spell
	for len(s.waiting) > 0 && b.now.Sub(s.waiting[0].at) >= recentFor {
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) < maxWaiting {
		s.waiting = append(s.waiting, waitingPacket{b.now, from, slices.Clone(body)})
	}
	if p.state == served && b.now.Sub(p.checkedAt) >= legsFirst {
		b.report(p, from.Node)
		b.askForStatus(p, from.Node)
	}
}

// askForService sends an Activate to the phone's replica, or to all. During a spell a report goes in the same datagram,
// so that a replica which has heard only the request has the counts too.
func (b *Beam) askForService(p *phone, all bool) {
	asked := make([]session.NodeID, 0, 3)
	for replica := range b.shardSize(p) {
		if all || replica == p.node.Replica() {
			asked = append(asked, p.node.Shard().Node(replica))
		}
	}
	request := b.activation(p)
	for _, node := range asked {
		b.signal(p, node, request)
	}
	p.spell.unwoken = p.state == moving && p.pass.Ticket == session.Ticket{}
	if p.spell.since != 0 {
		b.reportTo(p, asked)
	}
}

// noteHearing precedes each record that is authentic and fresh.
func (b *Beam) noteHearing(p *phone, hears bool, signal wire.Coder) {
	status, _ := signal.(*radio.Status)
	arriving := p.state != served || b.now.Sub(p.arrivedAt) < arrivalHeardFor
	switch {
	case hears && arriving && p.spell.unwoken:
	case hears: // and so has its last report
		p.spell.since = p.spell.sinceReport
	case status != nil && status.Want == radio.WantReport && p.spell.since != 0:
		p.spell.since = min(p.spell.since, b.now.Add(-reportWantedAfter)) // it was heard last just before that report
	}
}

// takeWaiting follows a record whose replica hears the phone. It must not precede that: a packet can make the phone leave its epoch.
func (b *Beam) takeWaiting(p *phone) {
	for left := len(p.spell.waiting); left > 0 && len(p.spell.waiting) > 0; left-- {
		w := p.spell.waiting[0]
		p.spell.waiting = slices.Delete(p.spell.waiting, 0, 1) // the rest stay, so that a report meanwhile does not acknowledge them
		if p.state == served && w.from.Epoch >= p.fence && w.from.Version >= p.version && b.now.Sub(w.at) < recentFor {
			b.takePacket(p, w.from, false, w.body)
		}
	}
}
