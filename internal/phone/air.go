package phone

import (
	"cmp"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A call knows its cores by their replicas' beacons, and sends nothing to find out how they are. Other phones
// do not listen, but go by what their Beam has heard. This file keeps that knowledge: legs.go and leave.go act on it.
const (
	listenEvery = 250 * time.Millisecond
	// A replica is down once it has been silent for beaconPatience while a sibling was heard, or deaf for as long.
	beaconPatience = 50 * time.Millisecond
	fullFrom       = 95 // percent of its capacity
	// A shard is heard steadily once it has been heard for steadyFor, with no gap of more than steadyGap. That shows that the
	// phone's own radio works, and that it has read what a stall held back: those datagrams come all at once, and in no order.
	steadyFor = 20 * time.Millisecond
	steadyGap = radio.BeaconEvery * 3 / 2
	// untimedTrip stands in for the round trip of a radio that has not been timed.
	untimedTrip = 110 * time.Millisecond
)

// air is what a Beam has heard of one shard.
type air struct {
	listenedAt, listeningSince mono.Time
	heardAt, steadySince       mono.Time // of any replica
	hearsAt                    mono.Time // when any last showed that it hears a phone
	// trip is the least round trip of the last second or two, since an answer that met a storm's queue must not slow every call's escape.
	trip, latestTrip time.Duration
	timedSince       mono.Time
	clearAt, thinAt  mono.Time // see timeQueue
	down             session.ReplicaSet
	stations         []station // by replica
}

// station is what has been heard of one replica.
type station struct {
	radio.Beacon                    // its latest, and the cookie of its latest Welcome
	askedAt               mono.Time // for that Welcome
	heardAt, hearsAt      mono.Time
	reroutedAt            mono.Time
	spokenSince, spokenAt mono.Time     // it has been sent voice without a break
	quickest              time.Duration // that a beacon has come, by the two clocks
	lateness              mono.Lateness // of its beacons, beyond the quickest
	deaf                  bool
}

func (b *Beam) airOf(shard session.ShardID) *air {
	if shard != 0 && shard == b.lastShard { // a packet asks several times
		return b.lastAir
	}
	a := b.airs.Get(shard)
	if a == nil {
		a = &air{stations: make([]station, b.cfg.Topology.Replicas(shard))}
		b.airs.Put(shard, a)
	}
	b.lastShard, b.lastAir = shard, a
	return a
}

func (b *Beam) stationOf(node session.NodeID) *station {
	return &b.airOf(node.Shard()).stations[node.Replica()]
}

// shardAt returns the shard that serves the phone at a core, or would.
func (b *Beam) shardAt(p *phone, core session.CoreID) session.ShardID {
	if core == p.node.Core() {
		return p.node.Shard()
	}
	return b.shardToAsk(p, core, p.id)
}

// listen keeps the beacons of a call's cores coming.
func (b *Beam) listen(p *phone) {
	if b.now < p.flows.listenAt {
		return
	}
	p.flows.listenAt = b.now.Add(listenEvery)
	for _, c := range p.beacons {
		shard := b.shardAt(p, c.Core)
		a := b.airOf(shard)
		if !a.listened(b.now) {
			a.listeningSince, a.down = b.now, 0
		} else if b.now.Sub(a.listenedAt) < listenEvery {
			continue
		}
		a.listenedAt = b.now
		for replica := range a.stations {
			b.askForBeacons(shard.Node(replica))
		}
	}
}

// askForBeacons hides the time in the token, so that only a Welcome from the way to the replica brings it back.
func (b *Beam) askForBeacons(node session.NodeID) {
	b.writer.Clear(b.path(node), &radio.Listen{Token: b.secret + uint64(b.now), Cookie: b.stationOf(node).Cookie, Level: level.Newest})
}

// welcomed takes a cookie, and times the radio. A real phone would work that time out from the ephemeris in the beacon.
func (b *Beam) welcomed(from session.NodeID, m *radio.Welcome) {
	a, s, askedAt := b.airOf(from.Shard()), b.stationOf(from), mono.Time(m.Token-b.secret)
	if askedAt <= s.askedAt || askedAt < a.listeningSince || askedAt > b.now {
		return
	}
	took := max(b.now.Sub(askedAt), 1)
	if askedAt.Sub(a.timedSince) >= time.Second {
		a.timedSince, a.trip, a.latestTrip = askedAt, cmp.Or(a.latestTrip, took), took
	}
	a.trip, a.latestTrip = min(a.trip, took), min(a.latestTrip, took)
	s.askedAt, s.spokenSince = askedAt, max(s.spokenSince, askedAt)
	if m.Cookie != s.Cookie {
		s.Cookie, s.SentAt = m.Cookie, 0
		b.askForBeacons(from)
	}
}

func (b *Beam) takeBeacon(from session.NodeID, m *radio.Beacon) {
	a, s := b.airOf(from.Shard()), b.stationOf(from)
	if s.askedAt == 0 || m.Cookie != s.Cookie || m.SentAt <= s.SentAt {
		return
	}
	b.recordBeacon(from, a, m)
	if b.now.Sub(s.heardAt) > steadyGap { // what silenced it may have deafened it too, and is over
		s.spokenSince = b.now
	}
	b.timeQueue(a, s, m.SentAt)
	sentBy := b.now.Add(-a.trip) // it has had what was sent by then
	s.Beacon, s.deaf = *m, min(sentBy, s.spokenAt).Sub(max(sentBy.Add(-m.Quiet), s.spokenSince)) >= beaconPatience
	s.reroutedAt = b.now.Add(-m.Rerouted)
	b.hearStation(from, b.now.Add(-m.Quiet))
}

// timeQueue notes whether the radio is thin: every replica's beacons keep coming, but ever later. A delay that sets in at once is a
// stall or a longer path, and shows as a silence first.
func (b *Beam) timeQueue(a *air, s *station, sentAt mono.Time) {
	const drift = 1000 // two clocks differ by less than one part in this
	took := b.now.Sub(sentAt)
	if s.SentAt == 0 || s.heardAt < a.steadySince || b.now.Sub(a.heardAt) > steadyGap {
		s.quickest = took
	}
	s.quickest = min(s.quickest+sentAt.Sub(max(s.SentAt, sentAt.Add(-time.Second)))/drift, took)
	s.lateness.Take(b.now, took-s.quickest)
	if took-s.quickest < 2*frameEvery {
		a.clearAt = b.now
	} else if b.now.Sub(a.clearAt) >= beaconPatience {
		a.thinAt = b.now
	}
}

// hearStation notes a beacon or an authentic record. hearsAt is when that shows the replica to have heard a phone, or zero.
func (b *Beam) hearStation(from session.NodeID, hearsAt mono.Time) {
	a := b.airOf(from.Shard())
	s := &a.stations[from.Replica()]
	if b.now.Sub(a.heardAt) > steadyGap {
		a.steadySince = b.now
	}
	s.heardAt, s.hearsAt = b.now, max(s.hearsAt, hearsAt)
	a.heardAt, a.hearsAt = b.now, max(a.hearsAt, hearsAt)
	if a.down &^= 1 << from.Replica(); s.deaf {
		a.down |= 1 << from.Replica()
	}
	since := max(a.steadySince, a.dueSince())
	for replica := range a.stations {
		if b.now.Sub(max(a.stations[replica].heardAt, since)) >= a.stations[replica].patience() {
			a.down |= 1 << replica
		}
	}
	if a.keepsStalling(b.now, s) {
		a.down |= 1 << from.Replica()
	}
}

// keepsStalling reports whether a replica's beacons have lately come far later than those of two that are up, which can then carry both legs.
func (a *air) keepsStalling(now mono.Time, s *station) bool {
	limit, steadier := s.lateness.Lately(now)-beaconPatience, 0
	if limit <= 0 {
		return false
	}
	for replica := range a.stations {
		if !a.down.Has(replica) && a.stations[replica].lateness.Lately(now) < limit {
			steadier++
		}
	}
	return steadier >= session.Legs
}

// patience returns how long a replica may be silent. One that is full has long turns, and its siblings are unlikely to have room for its calls.
func (s *station) patience() time.Duration {
	if s.Busy >= fullFrom {
		return 3 * beaconPatience
	}
	return beaconPatience
}

// speakTo notes a voice frame for a replica.
func (b *Beam) speakTo(node session.NodeID) {
	s := b.stationOf(node)
	if b.now.Sub(s.spokenAt) > steadyGap {
		s.spokenSince = b.now
	}
	s.spokenAt = b.now
}

// listened reports whether the shard's beacons are being asked for, so that their absence means something.
func (a *air) listened(now mono.Time) bool {
	return a.listenedAt != 0 && now.Sub(a.listenedAt) < radio.ListenLasts/2
}

// dueSince returns from when beacons have been due: a cookie had to be fetched first.
func (a *air) dueSince() mono.Time { return a.listeningSince.Add(2 * a.roundTrip()) }

func (a *air) roundTrip() time.Duration { return cmp.Or(a.trip, untimedTrip) }

// roundTrip returns how long the core that a phone is tuned to takes to answer.
func (b *Beam) roundTrip(p *phone) time.Duration { return b.airOf(p.node.Shard()).roundTrip() }

// up returns the replicas that are not known to be down.
func (a *air) up(now mono.Time) session.ReplicaSet {
	all := session.ReplicaSet(1<<len(a.stations) - 1)
	if !a.listened(now) {
		return all
	}
	return all &^ a.down
}

// silentSince returns since when a phone has missed a shard's beacons, or now. It hears none while it retunes.
func (b *Beam) silentSince(p *phone, a *air) mono.Time {
	switch {
	case !a.listened(b.now):
		return b.now
	case a.trip == 0: // it has never answered, so another core's radio stands in for its own
		return min(b.now, max(a.heardAt, a.listeningSince.Add(2*b.roundTrip(p)), p.deafUntil))
	}
	return min(b.now, max(a.heardAt, a.dueSince(), p.deafUntil))
}

// steady reports whether a phone hears a shard steadily.
func (b *Beam) steady(p *phone, a *air) bool {
	return b.now.Sub(a.heardAt) <= steadyGap && a.heardAt.Sub(max(a.steadySince, p.deafUntil)) >= steadyFor
}

// says reports whether the latest beacon of some replica that is up says so.
func (a *air) says(so func(*radio.Beacon) bool) bool {
	for replica := range a.stations {
		if s := &a.stations[replica]; !a.down.Has(replica) && s.SentAt != 0 && so(&s.Beacon) {
			return true
		}
	}
	return false
}

func (a *air) reaches(anchor session.ShardID) bool {
	return a.says(func(m *radio.Beacon) bool { return !m.HasLostAnchor(anchor) })
}

// able reports whether a shard says that it could offer the phone a grant, and carry its packets.
func (b *Beam) able(p *phone, a *air) bool {
	anchor := b.cfg.Topology.AnchorOf(p.address)
	return a.says(func(m *radio.Beacon) bool {
		return !m.HasLostAnchor(anchor) && !m.HasLostHome(b.cfg.Topology.Issuer(p.id))
	})
}

// hopeless reports whether beacons show that a core is silent, or unable to take the phone.
func (b *Beam) hopeless(p *phone, core session.CoreID) bool {
	a := b.airOf(b.shardAt(p, core))
	if b.now.Sub(b.silentSince(p, a)) >= beaconPatience {
		return true
	}
	return a.listened(b.now) && a.heardAt > a.listeningSince && !b.able(p, a)
}
