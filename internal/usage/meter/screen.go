package meter

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/flow"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
	"baton/internal/protocol/radio"
)

// A phone that has paid its limit for strangers counts no more of their packets, and would seem to deny them. So it names its guests,
// the senders that it has answered, and the replica drops the others' packets itself. It lets each of those greet the phone, and leaves
// greetings out of what it has sent. That is all that a liar gains. The model is spec/guests.pml.

const (
	// GreetingBytes are taken from a stranger however much others have sent.
	GreetingBytes = 4096
	// Addresses of the data network can be forged, so its greetings share one low rate, after GreetingBytes at once.
	hostGreetingBitsPerS = 8000
	greetingBurst        = GreetingBytes * 8 * time.Second / hostGreetingBitsPerS
	// MaxGuests bounds a list. A phone forgets its oldest guests before it has so many.
	MaxGuests = 8192
	// maxGreeters is how many strangers' greetings are kept apart.
	maxGreeters = 1024
	// ScreeningEvery is how often a replica that meets strangers has the phone check its list.
	ScreeningEvery = 100 * time.Millisecond
)

// AllowsHostGreeting charges a greeting from the data network to the rate that those share.
func AllowsHostGreeting(rate *flow.Rate, now mono.Time, bytes int) bool {
	return rate.Allows(now, flow.Cost(bytes, hostGreetingBitsPerS), greetingBurst)
}

// guestList is a set of senders. Invariant: sum is that of their hashes.
type guestList struct {
	senders map[flow.Sender]struct{}
	sum     uint64
}

func (l *guestList) has(s flow.Sender) bool {
	_, ok := l.senders[s]
	return ok
}

func (l *guestList) add(s flow.Sender) {
	if l.has(s) || len(l.senders) == MaxGuests {
		return
	}
	if l.senders == nil {
		l.senders = map[flow.Sender]struct{}{}
	}
	l.senders[s] = struct{}{}
	l.sum += s.Hash()
}

func (l *guestList) digest() uint64 { return l.sum + 1 }

// greeters is the strangers of one kind: hosts, or phones.
type greeters struct {
	bytes map[flow.Sender]int
	rate  flow.Rate
}

// screen is what a Meter has once its phone has sent a list.
type screen struct {
	guests    guestList
	limit     uint64 // the plan's on strangers, when the list came; zero while none is in force
	staged    guestList
	stagedFor uint64 // the digest of the list whose pages those are

	up, down      flow.Datagrams
	hosts, phones greeters
	askedAt       mono.Time
	greeted       byClass // under the present account
	unjudged      uint64  // bytes of data in greetings that noteDenied has yet to leave out
}

// Greeting is a stranger's packet that may pass. The zero value is a packet that needs no greeting.
type Greeting struct {
	of     *greeters
	sender flow.Sender
	rate   flow.Rate // once it has passed
}

// Guests takes a page of the phone's list.
func (m *Meter) Guests(page *radio.Guests) {
	if m.screen == nil {
		m.screen = &screen{}
	}
	s := m.screen
	if page.Digest != s.stagedFor {
		s.staged, s.stagedFor = guestList{}, page.Digest
	}
	if page.Digest == 0 {
		s.guests, s.limit = guestList{}, 0
		return
	}
	for _, sender := range page.Senders {
		s.staged.add(flow.Sender(sender))
	}
	if s.staged.digest() == page.Digest {
		s.guests, s.staged, s.limit = s.staged, guestList{}, m.profile.Service.MostUnanswered()
	}
}

// Screens reports whether a list is in force. Answers and Screen are for while it is.
func (m *Meter) Screens() bool {
	return m.screen != nil && m.screen.limit == m.profile.Service.MostUnanswered()
}

// Answers follows a packet that the phone has sent, so that the reply need not wait for a new list.
func (m *Meter) Answers(p *frame.Packet) {
	var room [session.MTU]byte
	switch s, ip := m.screen, p.Unpack(&room); {
	case ip.Automatic():
	case p.Receiver.Phone():
		s.guests.add(flow.PhoneSender(p.Destination, p.Receiver))
	default:
		s.guests.add(s.up.To(ip))
	}
}

// Screen reports whether a packet may go on to the phone, and returns any signal that must go first. Greeted follows if it is carried.
func (m *Meter) Screen(now mono.Time, origin *frame.Origin, p *frame.Packet) (g Greeting, ask *radio.Screening, passes bool) {
	s := m.screen
	sender, guest := s.senderOf(origin, p)
	if guest {
		return Greeting{}, nil, true
	}
	if s.askedAt == 0 || now.Sub(s.askedAt) >= ScreeningEvery {
		s.askedAt, ask = now, &radio.Screening{Digest: s.guests.digest()}
	}
	if origin.Phone() {
		g = Greeting{&s.phones, sender, s.phones.rate}
		passes = g.rate.Allows(now, flow.Cost(p.Size, slowedBitsPerS), greetingBurst)
	} else {
		g = Greeting{&s.hosts, sender, s.hosts.rate}
		passes = AllowsHostGreeting(&g.rate, now, p.Size)
	}
	return g, ask, passes && g.of.bytes[sender]+p.Size <= GreetingBytes
}

func (s *screen) senderOf(origin *frame.Origin, p *frame.Packet) (sender flow.Sender, guest bool) {
	if origin.Phone() {
		sender = flow.PhoneSender(p.Source, frame.PhoneIncarnation(session.ID(origin.ID), 0))
		return sender, s.guests.has(sender)
	}
	var room [session.MTU]byte
	ip := p.Unpack(&room)
	sender = s.down.From(ip)
	guest = s.guests.has(sender) || s.guests.has(flow.HostSender(p.Source))
	if guest {
		s.down.Answered(sender, ip)
	}
	return sender, guest
}

// Greeted follows a packet that Downlink has carried.
func (m *Meter) Greeted(g Greeting, p *frame.Packet) {
	if g.of == nil {
		return
	}
	if g.of.bytes == nil || len(g.of.bytes) == maxGreeters {
		g.of.bytes = map[flow.Sender]int{}
	}
	g.of.bytes[g.sender] += p.Size
	g.of.rate = g.rate
	m.screen.greeted[p.Class] += uint64(p.Size)
	if p.Class == frame.Data {
		m.screen.unjudged += uint64(p.Size)
	}
}

// lessGreetings returns the part of some newly acknowledged data that the phone should have counted.
func (s *screen) lessGreetings(acknowledged uint64) uint64 {
	if s == nil {
		return acknowledged
	}
	free := min(s.unjudged, acknowledged)
	s.unjudged -= free
	return acknowledged - free
}

// sentDown returns the session.SentDown of a class. Greetings still count among what the phone may have taken unreported,
// since it pays for one whose sender it has answered.
func (m *Meter) sentDown(class frame.Class) uint64 {
	sent := m.downlink.sentUnderAccount(class)
	if m.screen != nil {
		sent -= m.screen.greeted[class]
	}
	return sent
}

// restart begins a new account.
func (s *screen) restart() {
	if s != nil {
		s.greeted = byClass{}
	}
}
