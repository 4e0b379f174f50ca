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

// reportWindow limits the downlink that a phone takes while no replica is known to have had a report of it.
//
// Invariant: once it has been open for unreportedFor, the phone takes packets only from a replica that has sent all of that downlink.
type reportWindow struct {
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

func (s *reportWindow) take(now mono.Time, from session.NodeID) {
	if s.since == 0 {
		s.since, s.by = now, from
	} else if from != s.by {
		s.by = 0
	}
	s.sinceReport = cmp.Or(s.sinceReport, now)
}

// excludes reports whether a replica's packet would fall outside the window.
func (s *reportWindow) excludes(now mono.Time, from session.NodeID) bool {
	return from != s.by && s.since != 0 && now.Sub(s.since) >= unreportedFor
}

// reported follows a report of the phone's.
func (s *reportWindow) reported() { s.sinceReport = 0 }

// saved follows the saving of a report, which may be the phone's latest, and may have had all its counts.
func (s *reportWindow) saved(all, latest bool) {
	if all {
		s.sinceReport = 0
	}
	if all || latest {
		s.since = s.sinceReport
	}
}

// newEpoch follows a change of core. The time runs on until the new core has a report.
func (s *reportWindow) newEpoch() { s.by, s.waiting, s.unwoken = 0, nil, false }

// askedForService follows a request, which may have met a dormant grant.
func (s *reportWindow) askedForService(mayBeDormant bool) { s.unwoken = mayBeDormant }

// hold keeps a packet that excludes has turned down, if there is room.
func (s *reportWindow) hold(now mono.Time, from Stamp, body []byte) {
	for len(s.waiting) > 0 && now.Sub(s.waiting[0].at) >= recentFor {
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) < maxWaiting {
		s.waiting = append(s.waiting, waitingPacket{now, from, slices.Clone(body)})
	}
}

// pop removes the oldest packet that is held. There must be one.
func (s *reportWindow) pop() waitingPacket {
	w := s.waiting[0]
	s.waiting = slices.Delete(s.waiting, 0, 1)
	return w
}

// noteHearing takes what a replica's record says of whether that hears the phone. status is nil unless the record is one.
func (s *reportWindow) noteHearing(now mono.Time, hears, arriving bool, status *radio.Status) {
	switch {
	case hears && arriving && s.unwoken:
	case hears: // and so has its last report
		s.since = s.sinceReport
	case status != nil && status.Want == radio.WantReport && s.since != 0:
		s.since = min(s.since, now.Add(-reportWantedAfter)) // it was heard last just before that report
	}
}

// awaitHearing keeps a packet, and reports to its replica. A report gets no answer, so it asks for a Status too.
func (p *phone) awaitHearing(from Stamp, body []byte) {
	p.reportWindow.hold(p.now, from, body)
	if p.state == served && p.now.Sub(p.checkedAt) >= legsFirst {
		p.report(from.Node)
		p.askForStatus(from.Node)
	}
}

// askForService sends an Activate to the phone's replica, or to all. While the window is open a report goes in the same datagram,
// so that a replica which has heard only the request has the counts too.
func (p *phone) askForService(all bool) {
	asked := make([]session.NodeID, 0, 3)
	for replica := range p.shardSize() {
		if all || replica == p.node.Replica() {
			asked = append(asked, p.node.Shard().Node(replica))
		}
	}
	request := p.activation()
	for _, node := range asked {
		p.offerGuests(node) // ahead of the packets that the replica has kept for it
		p.signal(node, request)
	}
	p.reportWindow.askedForService(p.state == moving && p.pass.Ticket == session.Ticket{})
	if p.reportWindow.since != 0 {
		p.reportTo(asked)
	}
}

// noteHearing precedes each record that is authentic and fresh.
func (p *phone) noteHearing(hears bool, signal wire.Coder) {
	status, _ := signal.(*radio.Status)
	p.reportWindow.noteHearing(p.now, hears, p.isArriving(), status)
}

func (p *phone) isArriving() bool {
	return p.state != served || p.now.Sub(p.arrivedAt) < arrivalHeardFor
}

// takeWaiting follows a record whose replica hears the phone. It must not precede that: a packet can make the phone leave its epoch.
func (p *phone) takeWaiting() {
	for left := len(p.reportWindow.waiting); left > 0 && len(p.reportWindow.waiting) > 0; left-- {
		w := p.reportWindow.pop() // the rest stay, so that a report meanwhile does not acknowledge them
		if p.state == served && w.from.Epoch >= p.fence && w.from.Version >= p.version && p.now.Sub(w.at) < recentFor {
			p.takePacket(w.from, false, w.body)
		}
	}
}
