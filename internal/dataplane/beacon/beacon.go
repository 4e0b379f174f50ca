// Package beacon sends a replica's beacons to the sockets that listen for them. Phones go by those
// to choose their replicas, and to leave a core: see package phone. A Sender is a pure state machine for one goroutine.
package beacon

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"hash"
	"net/netip"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// rideAfter is how soon after its last a beacon joins a datagram that is going anyway.
	rideAfter = radio.BeaconEvery / 2
	seldom    = 10 * radio.BeaconEvery // see Ration
	// A cookie is made anew in each cookieLife, and is good until the end of the next.
	cookieLife = time.Minute
	// maxListeners bounds the subscriptions, and maxPerHost those of one IP address. Past either, a Listen gets only its answer.
	maxListeners = 16384
	maxPerHost   = maxListeners / 4
)

// Config is what a Sender needs of its replica.
type Config struct {
	Self session.NodeID
	Key  [32]byte // for cookies: secret, and random
	// Writer is flushed by its owner.
	Writer     *radio.Writer
	Forwarding func() bool
	// Describe sets all of a beacon but its Cookie, SentAt and Quiet. It lists every lost shard.
	Describe func(*radio.Beacon)
	Topology func() *federation.Topology
}

type listener struct {
	at            session.Endpoint
	cookie        radio.Cookie
	optional      bool
	dismissed     bool // its next beacon is its last
	until, sentAt mono.Time
}

// Sender is made by NewSender.
type Sender struct {
	cfg Config
	mac hash.Hash

	listeners  []*listener
	byEndpoint map[session.Endpoint]*listener
	perHost    map[netip.Addr]int
	dueAt      mono.Time
	every      time.Duration
	// optional is how many listeners are optional. It exceeds mostOptional only until the next beacon is due.
	optional, mostOptional int

	heardAt     mono.Time
	describedAt mono.Time
	beacon      radio.Beacon // as described
	bounded     radio.Beacon // as it is sent

	revision uint64
	file     []byte // the public part of the federation file, of that revision
}

// NewSender returns a Sender with no listeners.
func NewSender(cfg Config) *Sender {
	return &Sender{
		cfg: cfg, mac: hmac.New(sha256.New, cfg.Key[:]),
		byEndpoint: map[session.Endpoint]*listener{}, perHost: map[netip.Addr]int{}, dueAt: mono.Never, mostOptional: maxListeners, every: radio.BeaconEvery,
	}
}

// Heard notes a phone's record, other than a Listen.
func (s *Sender) Heard(now mono.Time) { s.heardAt = now }

// Ration sets how many optional subscriptions the replica has time for, and whether it is too far behind to serve any call.
// The others' beacons then come seldom, and only say that it is there.
func (s *Sender) Ration(optional int, drowning bool) {
	s.mostOptional, s.every = optional, radio.BeaconEvery
	if drowning {
		s.every = seldom
	}
}

// SetFile takes the file that radio.AskFile is answered from.
func (s *Sender) SetFile(revision uint64, file []byte) { s.revision, s.file = revision, file }

// Answer takes what radio.Reader.CellRequest has returned.
func (s *Sender) Answer(now mono.Time, from session.Endpoint, request wire.Coder) {
	switch m := request.(type) {
	case *radio.Listen:
		s.Listen(now, from, m)
	case *radio.AskFile:
		s.cfg.Writer.Clear(radio.Path{To: from, Node: s.cfg.Self}, m.Answer(s.revision, s.file))
	}
}

// Listen answers a request for beacons, and grants it if it has the cookie.
func (s *Sender) Listen(now mono.Time, from session.Endpoint, m *radio.Listen) {
	cookie := s.cookie(now, from)
	s.cfg.Writer.Clear(radio.Path{To: from, Node: s.cfg.Self}, &radio.Welcome{Token: m.Token, Cookie: cookie})
	l := s.byEndpoint[from]
	earlier := s.cookie(now.Add(-cookieLife), from)
	proved := hmac.Equal(m.Cookie[:], cookie[:]) || hmac.Equal(m.Cookie[:], earlier[:])
	dismissed := m.Optional && s.optional >= s.mostOptional
	if host := hostOf(from); proved && l == nil && !dismissed && len(s.listeners) < maxListeners && s.perHost[host] < maxPerHost {
		l = &listener{at: from}
		s.listeners, s.byEndpoint[from], s.dueAt = append(s.listeners, l), l, now
		s.perHost[host]++
	}
	if proved && l != nil {
		l.cookie, l.until = cookie, now.Add(radio.ListenLasts)
		s.setOptional(l, m.Optional)
		return
	}
	s.describe(now)
	if proved && dismissed || len(s.beacon.LostHomes)+len(s.beacon.LostAnchors) <= radio.MaxLostInWelcome {
		s.send(now, &listener{at: from, cookie: cookie, dismissed: dismissed})
	}
}

func (s *Sender) setOptional(l *listener, optional bool) {
	if l.optional {
		s.optional--
	}
	l.optional = optional
	if optional {
		s.optional++
	}
}

func hostOf(e session.Endpoint) netip.Addr { return e.AddrPort().Addr() }

func (s *Sender) cookie(now mono.Time, of session.Endpoint) radio.Cookie {
	var buf [sha256.Size]byte
	binary.BigEndian.PutUint64(buf[:], uint64(of))
	binary.BigEndian.PutUint64(buf[8:], uint64(time.Duration(now)/cookieLife))
	s.mac.Reset()
	s.mac.Write(buf[:16])
	return radio.Cookie(s.mac.Sum(buf[:0]))
}

// Flush writes the beacons that are due, and returns when to call it again. Call it just before the writer's.
func (s *Sender) Flush(now mono.Time) mono.Time {
	if len(s.listeners) == 0 {
		return mono.Never
	}
	for to := range s.cfg.Writer.Destinations {
		if l := s.byEndpoint[to]; l != nil && now.Sub(l.sentAt) >= s.every-rideAfter {
			s.send(now, l)
		}
	}
	if now < s.dueAt {
		return s.dueAt
	}
	s.dueAt = mono.Never
	s.listeners = slices.DeleteFunc(s.listeners, func(l *listener) bool { return s.lapses(now, l) })
	for _, l := range s.listeners {
		if now.Sub(l.sentAt) >= s.every {
			s.send(now, l)
		}
		s.dueAt = min(s.dueAt, l.sentAt.Add(s.every))
	}
	return s.dueAt
}

// lapses forgets a listener that has stopped asking or is beyond the ration, and reports whether it has.
func (s *Sender) lapses(now mono.Time, l *listener) bool {
	l.dismissed = l.optional && s.optional > s.mostOptional
	if l.dismissed {
		s.send(now, l)
	} else if now < l.until {
		return false
	}
	s.setOptional(l, false)
	host := hostOf(l.at)
	delete(s.byEndpoint, l.at)
	s.perHost[host]--
	if s.perHost[host] == 0 {
		delete(s.perHost, host)
	}
	return true
}

func (s *Sender) describe(now mono.Time) {
	if s.describedAt == 0 || now.Sub(s.describedAt) >= rideAfter {
		s.describedAt = now
		s.cfg.Describe(&s.beacon)
		if s.every == seldom { // whatever its count of packets, so that phones repeat nothing to it
			s.beacon.Busy = 100
		}
		t := s.cfg.Topology()
		s.bounded = s.beacon.Bounded(t.Homes, t.GroundShards)
	}
}

// send says nothing for a replica that does not forward, since its phones are better off elsewhere.
func (s *Sender) send(now mono.Time, l *listener) {
	l.sentAt = now
	if !s.cfg.Forwarding() {
		return
	}
	s.describe(now)
	m := &s.bounded
	m.Cookie, m.SentAt, m.Quiet = l.cookie, now, min(now.Sub(s.heardAt), radio.ListenLasts)
	m.Last = l.dismissed
	s.cfg.Writer.Clear(radio.Path{To: l.at, Node: s.cfg.Self}, m)
}
