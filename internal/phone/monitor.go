package phone

import (
	"cmp"
	"math/bits"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/flight"
	"baton/internal/protocol/radio"
)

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

// monitor is radio link monitoring for a whole Beam: what it has heard of each shard and replica. Calls keep the beacons coming,
// and send nothing else to find out how a core is. Other phones go by what the calls have heard. legs.go and leave.go act on it.
//
// Invariant: only a Welcome that returns the monitor's own token, a beacon with that Welcome's cookie, or an authentic record
// changes it. So a sender that is not on the path to a replica cannot make that seem alive.
type monitor struct {
	link                 monitorLink
	flight               *flight.Recorder // may be nil
	secret               uint64           // added to the time in each token
	shards               table.Table[session.ShardID, *shardView]
	lastShard            session.ShardID
	lastView             *shardView // of lastShard
	loads                table.Table[session.NodeID, load]
	loadedUntil          mono.Time // no node's level holds beyond this
	heartbeat            heartbeat
	rounds               rounds
	waited               time.Duration // the datagram that is being read, in its socket: see Beam.ReceiveAfter
	leftSince, leftUntil mono.Time     // see Beam.LeftSteadily
}

// monitorLink is all that a monitor needs of its Beam.
type monitorLink interface {
	replicasOf(shard session.ShardID) int
	sendClear(to session.NodeID, m wire.Coder)
}

// shardView is what a Beam has heard of one shard.
type shardView struct {
	listenedAt, listeningSince mono.Time
	neededAt, dismissedAt      mono.Time // see listen
	heardAt, steadySince       mono.Time // of any replica
	hearsAt                    mono.Time // when any last showed that it hears a phone
	cameAt, comingSince        mono.Time // the same as heardAt and steadySince, but by when the socket had each datagram
	// trip is the least round trip of the last second or two, since an answer that met a storm's queue must not slow every call's escape.
	trip, latestTrip time.Duration
	timedSince       mono.Time
	clearAt, thinAt  mono.Time          // see timeQueue
	down, slow       session.ReplicaSet // the second by their own word
	replicas         []replicaView      // by replica
}

// replicaView is what has been heard of one replica.
type replicaView struct {
	radio.Beacon                    // its latest, and the cookie of its latest Welcome
	askedAt               mono.Time // for that Welcome
	heardAt, hearsAt      mono.Time
	cameAt                mono.Time // see shardView
	reroutedAt            mono.Time
	spokenSince, spokenAt mono.Time     // it has been sent voice without a break
	quickest              time.Duration // that a beacon has come, by the two clocks
	lateness              mono.Lateness // of its beacons, beyond the quickest
	deaf                  bool
}

func (mon *monitor) shard(shard session.ShardID) *shardView {
	if shard != 0 && shard == mon.lastShard { // a packet asks several times
		return mon.lastView
	}
	a := mon.shards.Get(shard)
	if a == nil {
		a = &shardView{replicas: make([]replicaView, mon.link.replicasOf(shard))}
		mon.shards.Put(shard, a)
	}
	mon.lastShard, mon.lastView = shard, a
	return a
}

func (mon *monitor) noteWait(inSocket time.Duration) { mon.waited = inSocket }

func (mon *monitor) noteLeaving(since, until mono.Time) { mon.leftSince, mon.leftUntil = since, until }

// known returns a shard's view, or nil if no phone has had to do with that shard.
func (mon *monitor) known(shard session.ShardID) *shardView { return mon.shards.Get(shard) }

func (mon *monitor) replica(node session.NodeID) *replicaView {
	return &mon.shard(node.Shard()).replicas[node.Replica()]
}

// listen asks a shard's replicas for beacons, at most once in listenEvery. needed is the opposite of radio.Listen.Optional, for one phone.
// A shard that has ended an optional subscription is left alone for a while. It is then not listened to, so its silence means nothing.
func (mon *monitor) listen(now mono.Time, shard session.ShardID, needed bool) {
	a := mon.shard(shard)
	if needed {
		a.neededAt, a.dismissedAt = now, 0
	}
	if a.dismissed(now) {
		return
	}
	if !a.listened(now) {
		a.listeningSince, a.down, a.slow = now, 0, 0
	} else if now.Sub(a.listenedAt) < listenEvery {
		return
	}
	a.listenedAt = now
	for replica := range a.replicas {
		mon.askForBeacons(now, shard.Node(replica))
	}
}

// keepAlive sends a replica a request whose Welcome is too old to be taken. It only keeps a NAT binding open.
func (mon *monitor) keepAlive(node session.NodeID) {
	mon.link.sendClear(node, &radio.Listen{Token: mon.secret})
}

// askForBeacons hides the time in the token, so that only a Welcome from the way to the replica brings it back.
func (mon *monitor) askForBeacons(now mono.Time, node session.NodeID) {
	optional := !mon.shard(node.Shard()).needed(now)
	mon.link.sendClear(node, &radio.Listen{Token: mon.secret + uint64(now), Cookie: mon.replica(node).Cookie, Level: level.Newest, Optional: optional})
}

// takeWelcome takes a cookie, and times the radio. A real phone would work that time out from the ephemeris in the beacon.
func (mon *monitor) takeWelcome(now mono.Time, from session.NodeID, m *radio.Welcome) {
	mon.heartbeat.welcomed(from, m.Token)
	a, s, askedAt := mon.shard(from.Shard()), mon.replica(from), mono.Time(m.Token-mon.secret)
	if askedAt <= s.askedAt || askedAt < a.listeningSince || askedAt > now {
		return
	}
	took := max(now.Sub(askedAt), 1)
	if askedAt.Sub(a.timedSince) >= time.Second {
		a.timedSince, a.trip, a.latestTrip = askedAt, cmp.Or(a.latestTrip, took), took
	}
	a.trip, a.latestTrip = min(a.trip, took), min(a.latestTrip, took)
	s.askedAt, s.spokenSince = askedAt, max(s.spokenSince, askedAt)
	if m.Cookie != s.Cookie {
		s.Cookie, s.SentAt = m.Cookie, 0
		mon.askForBeacons(now, from)
	}
}

func (mon *monitor) takeBeacon(now mono.Time, from session.NodeID, m *radio.Beacon) {
	a, s := mon.shard(from.Shard()), mon.replica(from)
	if s.askedAt == 0 || m.Cookie != s.Cookie || m.SentAt <= s.SentAt {
		return
	}
	mon.recordBeacon(now, from, a, m)
	if now.Sub(s.heardAt) > steadyGap { // what silenced it may have deafened it too, and is over
		s.spokenSince = now
	}
	a.timeQueue(now, s, m.SentAt)
	sentBy := now.Add(-mon.waited - a.trip) // it has had what was sent by then
	unheardFrom, unheardUntil := max(sentBy.Add(-m.Quiet), s.spokenSince, mon.leftSince), min(sentBy, s.spokenAt, cmp.Or(mon.leftUntil, now))
	s.Beacon, s.deaf = *m, unheardUntil.Sub(unheardFrom) >= beaconPatience
	if a.slow &^= 1 << from.Replica(); m.Slow {
		a.slow |= 1 << from.Replica()
	}
	s.reroutedAt = now.Add(-m.Rerouted)
	mon.hear(now, from, now.Add(-m.Quiet))
	switch {
	case !m.Last:
	case a.needed(now): // it has become so since the last Listen
		mon.askForBeacons(now, from)
	case a.listened(now) && a.mostHaveDismissed():
		a.listenedAt, a.dismissedAt = 0, now
	}
}

func (a *shardView) dismissed(now mono.Time) bool {
	return a.dismissedAt != 0 && now.Sub(a.dismissedAt) < radio.ListenLasts
}

func (a *shardView) needed(now mono.Time) bool {
	return a.neededAt != 0 && now.Sub(a.neededAt) < 2*listenEvery
}

// mostHaveDismissed reports whether half of the replicas, or more, have ended the present subscription. Fewer only seem down.
func (a *shardView) mostHaveDismissed() bool {
	ended := 0
	for i := range a.replicas {
		if s := &a.replicas[i]; s.Last && s.heardAt >= a.listeningSince {
			ended++
		}
	}
	return 2*ended >= len(a.replicas)
}

// timeQueue notes whether the radio is thin: every replica's beacons keep coming, but ever later. A delay that sets in at once is a
// stall or a longer path, and shows as a silence first.
func (a *shardView) timeQueue(now mono.Time, s *replicaView, sentAt mono.Time) {
	const drift = 1000 // two clocks differ by less than one part in this
	took := now.Sub(sentAt)
	if s.SentAt == 0 || s.heardAt < a.steadySince || now.Sub(a.heardAt) > steadyGap {
		s.quickest = took
	}
	s.quickest = min(s.quickest+sentAt.Sub(max(s.SentAt, sentAt.Add(-time.Second)))/drift, took)
	s.lateness.Take(now, took-s.quickest)
	if took-s.quickest < 2*frameEvery {
		a.clearAt = now
	} else if now.Sub(a.clearAt) >= beaconPatience {
		a.thinAt = now
	}
}

// hear notes a beacon or an authentic record. hearsAt is when that shows the replica to have heard a phone, or zero.
func (mon *monitor) hear(now mono.Time, from session.NodeID, hearsAt mono.Time) {
	a := mon.shard(from.Shard())
	s, wereDown := &a.replicas[from.Replica()], a.down
	if now.Sub(a.heardAt) > steadyGap {
		a.steadySince = now
	}
	came := max(now.Add(-mon.waited), a.cameAt)
	if came.Sub(a.cameAt) > steadyGap {
		a.comingSince = came
	}
	a.cameAt, s.cameAt = came, came
	s.heardAt, s.hearsAt = now, max(s.hearsAt, hearsAt)
	a.heardAt, a.hearsAt = now, max(a.hearsAt, hearsAt)
	a.down &^= 1 << from.Replica()
	if s.deaf {
		a.down |= 1 << from.Replica()
	}
	// The siblings of a full replica have long turns too, so they are seldom heard steadily for all of its patience.
	// This goes by arrival, since a Beam whose own turns are long reads nothing steadily.
	steady := came.Sub(a.comingSince) >= beaconPatience
	for replica := range a.replicas {
		if steady && came.Sub(max(a.replicas[replica].cameAt, a.dueSince())) >= a.replicas[replica].patience() {
			a.down |= 1 << replica
		}
	}
	if a.keepsStalling(now, s) {
		a.down |= 1 << from.Replica()
	}
	mon.rounds.wanted = mon.rounds.wanted || a.down&^wereDown != 0
}

// keepsStalling reports whether both legs are better off on a replica's siblings, by the lateness of their beacons.
func (a *shardView) keepsStalling(now mono.Time, s *replicaView) bool {
	return session.KeepsStalling(s.lateness.Lately(now), beaconPatience, len(a.replicas), func(replica int) (time.Duration, bool) {
		return a.replicas[replica].lateness.Lately(now), !a.down.Has(replica)
	})
}

// patience returns how long a replica may be silent. One that is full has long turns, and its siblings are unlikely to have room for its calls.
func (s *replicaView) patience() time.Duration {
	if s.Busy >= fullFrom {
		return 3 * beaconPatience
	}
	return beaconPatience
}

// speakTo notes a voice frame for a replica.
func (mon *monitor) speakTo(now mono.Time, node session.NodeID) {
	s := mon.replica(node)
	if now.Sub(s.spokenAt) > steadyGap {
		s.spokenSince = now
	}
	s.spokenAt = now
}

// listened reports whether the shard's beacons are being asked for, so that their absence means something.
func (a *shardView) listened(now mono.Time) bool {
	return a.listenedAt != 0 && now.Sub(a.listenedAt) < radio.ListenLasts/2
}

// dueSince returns from when beacons have been due: a cookie had to be fetched first.
func (a *shardView) dueSince() mono.Time { return a.listeningSince.Add(2 * a.roundTrip()) }

func (a *shardView) roundTrip() time.Duration { return cmp.Or(a.trip, untimedTrip) }

// up returns the replicas that are not known to be down. It leaves out the slow ones while there is another.
func (a *shardView) up(now mono.Time) session.ReplicaSet {
	all := session.ReplicaSet(1<<len(a.replicas) - 1)
	if !a.listened(now) {
		return all
	}
	return cmp.Or(all&^a.down&^a.slow, all&^a.down)
}

// isOnlySound reports whether one replica is up, and the others are slow. Second legs would keep their queues, which the shard's log is in too.
func (a *shardView) isOnlySound(up session.ReplicaSet) bool {
	return a.slow != 0 && up&a.slow == 0 && bits.OnesCount8(uint8(up)) == 1
}

// says reports whether the latest beacon of some replica that is up says so.
func (a *shardView) says(so func(*radio.Beacon) bool) bool {
	for replica := range a.replicas {
		if s := &a.replicas[replica]; !a.down.Has(replica) && s.SentAt != 0 && so(&s.Beacon) {
			return true
		}
	}
	return false
}

func (a *shardView) reaches(anchor session.ShardID) bool {
	return a.says(func(m *radio.Beacon) bool { return !m.HasLostAnchor(anchor) })
}

func (s *replicaView) hasRoom() bool { return s.Busy < roomBelow }

// hasRoom reports whether each replica that a change would add says that it has room.
func (a *shardView) hasRoom(inUse, wanted session.Replicas) bool {
	for leg := range session.Leg(session.Legs) {
		if replica := wanted.Of(leg); !inUse.Has(replica) && (a.down.Has(replica) || a.replicas[replica].SentAt == 0 || !a.replicas[replica].hasRoom()) {
			return false
		}
	}
	return true
}

// fullness returns how much of its room the busiest replica that is up has used, from 0 to 1.
func (a *shardView) fullness() (most float64) {
	for replica := range a.replicas {
		if !a.down.Has(replica) {
			most = max(most, min(float64(a.replicas[replica].Busy)/roomBelow, 1))
		}
	}
	return most
}
