package flight

import (
	"encoding/binary"
	"net/netip"
	"strings"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

const (
	// leastStall and leastGap are the shortest that are recorded. Neither is over half of a silence that needs explaining.
	leastStall = 20 * time.Millisecond
	leastGap   = 50 * time.Millisecond
	// Traffic is steady once it has had no gap for steadyAfter. That also bounds how many gaps one sender can have recorded.
	steadyAfter = 100 * time.Millisecond
	// sampleEvery is how often counters of drops are compared.
	sampleEvery = 100 * time.Millisecond
	// senderKeptFor is how long a radio address that is silent keeps its place among Senders.
	senderKeptFor = 10 * time.Second
)

// Reader is the socket that a packet loop waits on.
type Reader interface {
	Read(notBefore, until mono.Time) []udp.Datagram
}

// Loop records the stalls of one packet loop, for two readings of the clock in each turn.
type Loop struct {
	Recorder *Recorder
	wokeAt   mono.Time
}

// Read is socket.Read. It records a long turn before it, and a return that is late for the deadline or for a datagram.
func (l *Loop) Read(socket Reader, notBefore, until mono.Time) []udp.Datagram {
	if l.Recorder == nil {
		l.wokeAt = 0
		return socket.Read(notBefore, until)
	}
	sleptAt := mono.Now()
	if l.wokeAt != 0 {
		l.stalled(l.wokeAt, sleptAt, "in the middle of a turn")
	}
	batch := socket.Read(notBefore, until)
	l.wokeAt = mono.Now()
	if len(batch) > 0 {
		until = min(until, l.wokeAt.Add(-batch[0].Waited))
	}
	if due := max(sleptAt, notBefore, until); due < l.wokeAt {
		l.stalled(due, l.wokeAt, "woken late")
	}
	l.Recorder.Alive(l.wokeAt)
	return batch
}

func (l *Loop) stalled(from, until mono.Time, reason string) {
	if lasted := until.Sub(from); lasted >= leastStall {
		l.Recorder.Note(Event{At: from, Lasted: lasted, Kind: Stall, Reason: reason})
	}
}

// Arrivals finds the gaps in what one sender sends steadily.
type Arrivals struct{ steadySince, last mono.Time }

// Arrive notes an arrival. If that ends a gap it returns its length, and otherwise zero.
func (a *Arrivals) Arrive(at mono.Time) time.Duration {
	gap := at.Sub(a.last)
	if gap < leastGap {
		a.last = max(a.last, at)
		return 0
	}
	wasSteady := a.last.Sub(a.steadySince) >= steadyAfter
	*a = Arrivals{at, at}
	if !wasSteady {
		return 0
	}
	return gap
}

// GapEvent describes a gap that has ended. The datagrams on either side of it were sent that far apart.
func GapEvent(endedAt mono.Time, gap, sentApart time.Duration) Event {
	e := Event{At: endedAt.Add(-gap), Lasted: gap, Kind: Gap, Reason: Missing}
	if sentApart < gap/2 {
		e.Reason = Delayed
	}
	return e
}

// Senders finds the gaps in the radio's uplink, for as many addresses as it has places. An edge is one address for all its phones.
type Senders [256]struct {
	address uint64
	Arrivals
}

// Arrive notes a datagram.
func (s *Senders) Arrive(r *Recorder, now mono.Time, d *udp.Datagram) {
	if r == nil {
		return
	}
	address, at := PackAddress(d.From), now.Add(-d.Waited)
	hash := address * 0x9e3779b97f4a7c15
	place, second := &s[byte(hash>>56)], &s[byte(hash>>48)]
	if place.address != address && (second.address == address || second.last < place.last) {
		place = second
	}
	if place.address != address {
		if at.Sub(place.last) < senderKeptFor {
			return
		}
		place.address, place.Arrivals = address, Arrivals{}
	}
	if gap := place.Arrive(at); gap != 0 {
		r.Note(Event{At: at.Add(-gap), Lasted: gap, Kind: Gap, Value: address})
	}
}

// PackAddress returns an IPv4 address and its port as the Value of a Gap.
func PackAddress(a netip.AddrPort) uint64 {
	ip := a.Addr().As16()
	return uint64(binary.BigEndian.Uint32(ip[12:]))<<16 | uint64(a.Port())
}

// UnpackAddress is the inverse of PackAddress.
func UnpackAddress(value uint64) netip.AddrPort {
	var ip [4]byte
	binary.BigEndian.PutUint32(ip[:], uint32(value>>16))
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(value))
}

// Sampler records the rises of the counters of drops, which the packet path keeps anyway.
type Sampler struct {
	at           mono.Time
	counts, last map[string]uint64
}

// Sample calls counters, which adds to a map, if sampleEvery has passed since it last did.
func (s *Sampler) Sample(r *Recorder, now mono.Time, counters func(map[string]uint64)) {
	if r == nil || now.Sub(s.at) < sampleEvery {
		return
	}
	if s.counts == nil {
		s.counts, s.last = map[string]uint64{}, map[string]uint64{}
	}
	since := max(s.at, now.Add(-2*sampleEvery)) // a loop that sleeps drops nothing
	s.at, s.counts, s.last = now, s.last, s.counts
	clear(s.counts)
	counters(s.counts)
	for name, count := range s.counts {
		if count > s.last[name] && mayCostVoice(name) {
			r.Note(Event{At: since, Lasted: now.Sub(since), Kind: Drops, Count: count - s.last[name], Reason: name})
		}
	}
}

// mayCostVoice leaves out the drops that are routine or that an outsider can cause, which would overwrite the rest.
func mayCostVoice(counter string) bool {
	switch counter {
	case "dropped_copies", "dropped_by_policy", "dropped_data_for_room", "dropped_malformed", "dropped_unauthentic", "dropped_unknown_session":
		return false
	case "udp_receive_overflows", "datagrams_swamped", "udp_datagrams_refused", "packets_held_unheard":
		return true
	}
	return strings.HasPrefix(counter, "dropped_") || strings.HasPrefix(counter, "mesh_frames_")
}
