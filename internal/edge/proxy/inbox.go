package proxy

import (
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
)

// Other edges can ask for more than this one has time for beside its calls. So it acts on a few of their messages in each turn,
// and the rest wait in order, as if the link were longer. If they wait long it tells their senders, which hold back what can
// wait: see congestion.go. The frames of express.go do not wait, and nor does what was passed to SayAtOnce.
//
// What was passed to Say may be overtaken by the messages of handovers, and never overtakes them. Nor does what a gNB had buffered.
// Every edge is asked about every stranger, and a handover that waited behind thousands of those questions would time out.
const (
	formatBusy = 0x46
	// messagesPerTurn take about half a millisecond.
	messagesPerTurn = 96
	// What was said gets one in saidShare of those while others wait.
	saidShare = 4
	// A sender is told when a message has waited busyAfter, and again as often. It holds back for busyFor.
	busyAfter = 20 * time.Millisecond
	busyFor   = 2 * busyAfter
	// maxInboxBytes bounds what waits. Beyond it the oldest is acted on at once.
	maxInboxBytes = 16 << 20
)

// inbox is the messages from other edges that wait for their turn.
type inbox struct {
	letters   []letter // oldest first
	said      []letter // likewise
	posted    uint64
	bytes     int
	allowance int       // how many more may be acted on in this turn
	turnedAt  mono.Time // when that was renewed
	yields    bool      // see Yield
	haste     int       // see SetHaste
}

type letter struct {
	from    session.NodeID
	cameAt  mono.Time
	number  uint64 // in the order in which they came
	message []byte
}

// post takes a message from another edge.
func (p *Proxy) post(from session.NodeID, message []byte) {
	if slices.Equal(message, []byte{formatBusy}) {
		p.neighbour(from).busyUntil = p.now.Add(busyFor)
		return
	}
	if len(message) > 0 && message[0] == formatAtOnce {
		p.events.add(Event{Kind: Heard, Edge: from, Data: message[1:]})
		return
	}
	in := &p.inbox
	queue := &in.letters
	if len(message) > 0 && (message[0] == formatNeighbour || message[0] == formatBuffered) {
		queue = &in.said
	}
	in.posted++
	*queue = append(*queue, letter{from, p.now, in.posted, message})
	in.bytes += len(message)
	p.readInbox()
	if queue == &in.said && len(in.said) > 0 && p.now.Sub(in.said[0].cameAt) >= busyAfter { // so it is known to read questions, however late
		p.sayBusy(from)
	}
}

// Yield says whether the turn that is ending has time only for what cannot wait. If so, Flush leaves the messages of other edges
// and the checkpoints that are owed, and the edge leaves its timers.
func (p *Proxy) Yield(yields bool) { p.inbox.yields = yields }

// Yields returns what Yield last said.
func (p *Proxy) Yields() bool { return p.inbox.yields }

// turnInbox renews the allowance, but not twice in one turn.
func (p *Proxy) turnInbox() {
	if in := &p.inbox; in.turnedAt != p.now && !in.yields {
		in.turnedAt, in.allowance = p.now, messagesPerTurn>>in.haste
		p.readInbox()
		if len(in.letters) == 0 {
			p.answerRequests()
		}
	}
}

func (p *Proxy) readInbox() {
	in := &p.inbox
	for len(in.letters)+len(in.said) > 0 && (in.allowance > 0 || in.bytes > maxInboxBytes) {
		in.allowance--
		if len(in.said) > 0 && (len(in.letters) == 0 || in.allowance%saidShare == 0 && in.said[0].number < in.letters[0].number) {
			p.read(p.takeLetter(&in.said))
		} else {
			p.read(p.takeLetter(&in.letters))
		}
	}
}

func (p *Proxy) read(l letter) {
	switch {
	case len(l.message) == 0:
		p.figures[malformed]++
	case l.message[0] == formatNeighbour:
		p.events.add(Event{Kind: Heard, Edge: l.from, Data: l.message[1:]})
	case l.message[0] == formatNumbered:
		p.takeNumbered(&p.neighbour(l.from).channel, l.cameAt, l.message[1:])
	case l.message[0] == formatBuffered:
		p.takeNumbered(&p.neighbour(l.from).buffered, l.cameAt, l.message[1:])
	default:
		p.fromEdge(l.from, l.message)
	}
}

func (p *Proxy) takeLetter(queue *[]letter) letter {
	first := (*queue)[0]
	(*queue)[0] = letter{}
	*queue = (*queue)[1:]
	p.inbox.bytes -= len(first.message)
	if p.now.Sub(first.cameAt) >= busyAfter {
		p.sayBusy(first.from)
	}
	return first
}

func (p *Proxy) sayBusy(to session.NodeID) {
	if n := p.neighbour(to); p.now >= n.toldBusyUntil {
		n.toldBusyUntil = p.now.Add(busyAfter)
		p.figures[busySaid]++
		p.mesh.sendCopy(p.now, to, []byte{formatBusy}, nil)
	}
}

func (p *Proxy) inboxDueAt() mono.Time {
	switch asked := len(p.requests.bySession) > 0; {
	case len(p.inbox.letters)+len(p.inbox.said) > 0, asked && !p.requests.held:
		return p.now + 1
	case asked:
		return p.now.Add(busyAfter)
	}
	return mono.Never
}

// isLate reports whether the oldest message has waited long.
func (in *inbox) isLate(now mono.Time) bool {
	return len(in.letters) > 0 && now.Sub(in.letters[0].cameAt) >= busyAfter
}

// Waited returns for how long the oldest message from another edge has, but for requests that are held.
func (p *Proxy) Waited(now mono.Time) (longest time.Duration) {
	if !p.requests.held {
		longest = p.requestsWaited(now)
	}
	for _, queue := range [...][]letter{p.inbox.letters, p.inbox.said} {
		if len(queue) > 0 {
			longest = max(longest, now.Sub(queue[0].cameAt))
		}
	}
	return longest
}
