package mesh

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

const (
	wideRound   = 64 // relays tried in the first round
	narrowRound = 8  // and in the other quick ones
	// Below quickReserve all rounds are narrow, so false alarms leave enough for a real cut.
	quickReserve = 1000
	rollCallGap  = 150 * time.Millisecond
	rollCallLife = 5 * time.Second
	// unreachedBytes bounds the bitmap of cores. Beyond it, cores share bits.
	unreachedBytes = 255
	searchFixed    = 10
	scoutHeader    = 6
)

// flood spreads the scouts of searches, this node's and others', within rate limits.
type flood struct {
	*courier
	rand *rand.Rand

	// In datagrams. The deep rounds of a long search cannot use up what the next cut will need.
	quick, deep bucket
	// For others' searches. Passing them on cannot use up the answers to roll calls: that would widen the next.
	helping, passing bucket
	running          bucket // for relayed cards, this node's and others'

	salt, lastID         uint64
	called, calledBefore mono.Time                    // the last two roll calls
	present              map[session.CoreID]mono.Time // the last roll call that each core answered
	passed, run          ids                          // of others' searches, and relayed cards
}

// ids remembers some that have been seen, each in the one place that it can be.
type ids []uint64

// first reports whether an id is new, and remembers it.
func (s *ids) first(id uint64) bool {
	*s = grow(*s, 1021)
	place := &(*s)[id%uint64(len(*s))]
	seen := *place == id
	*place = id
	return !seen
}

func newFlood(c *courier, random *rand.Rand) *flood {
	return &flood{
		courier: c,
		rand:    random,
		salt:    random.Uint64(),
		present: map[session.CoreID]mono.Time{},
		quick:   bucket{burst: 3500, perSecond: 150},
		deep:    bucket{burst: 2000, perSecond: 500},
		helping: bucket{burst: 10000, perSecond: 5000},
		passing: bucket{burst: 5000, perSecond: 500},
		running: bucket{burst: 1000, perSecond: 100},
	}
}

// cores lists those that may relay. This node's own is among them, since a sibling may have links that it lacks.
func (f *flood) cores() []session.CoreID { return slices.Concat(f.grounds, f.planes) }

func (f *flood) bitmapSize() int { return min(len(f.topology.Cores)/8+1, unreachedBytes) }

// room returns how many bytes of scouts a round can carry.
func (f *flood) room() int {
	return udp.MaxPayload - envelopeFixed - 4*maxPath - searchFixed - f.bitmapSize()
}

// start sends out one round of a search.
func (f *flood) start(now mono.Time, target session.NodeID, round int, scouts []byte) {
	cores, unreached := f.scope(now, round)
	f.lastID = max(f.lastID+1, uint64(now))
	body := binary.BigEndian.AppendUint64(nil, f.salt+f.lastID)
	body = append(append(body, 0, byte(len(unreached))), unreached...)
	if len(cores) == len(f.grounds)+len(f.planes) && now.Sub(f.called) >= rollCallGap {
		f.called, f.calledBefore, body[8] = now, f.called, 1
	}
	e := envelope{kindSearch, byte(round), f.self, target, nil, f.controlMark()}
	if round%2 == 1 { // in case the network drops the mark
		e.mark = udp.MarkNone
	}
	data := f.wrap(&e, append(body, scouts...))
	for _, core := range cores {
		if core != target.Core() {
			f.spread(core, &e, data)
		}
	}
}

// spread sends a search to a core.
func (f *flood) spread(core session.CoreID, e *envelope, data []byte) {
	f.count[searchDatagramsSent]++
	f.postEnvelope(f.relayFor(core, e.origin, int(e.detail)), data)
}

// relayFor returns the node of a core that relays for an origin in that turn. Everybody picks the same one, so that it can tell copies apart.
func (f *flood) relayFor(core session.CoreID, origin session.NodeID, turn int) session.NodeID {
	shards := f.topology.Core(core).Shards
	spread := int(origin.Core()) + origin.Shard().Index() + turn
	shard := spread % len(shards)
	if f.topology.Gone(core.Shard(shard)) {
		shard = f.topology.FirstShard(core).Index()
	}
	return core.Shard(shard).Node((spread/len(shards) + origin.Replica()) % len(shards[shard].Nodes))
}

// scope returns the cores that a round is sent to and those that it is passed on to, and pays for it.
func (f *flood) scope(now mono.Time, round int) (cores []session.CoreID, unreached []byte) {
	cores = f.cores()
	if round >= quickRounds {
		unreached, absent := f.unreached(now)
		f.deep.spend(now, min(len(cores)+(len(cores)-absent)*(absent+2), f.deep.burst))
		return cores, unreached
	}
	width, tokens := narrowRound, max(f.quick.tokens(now), 0)
	if round == 0 && tokens > quickReserve {
		width = wideRound
	}
	f.rand.Shuffle(len(cores), func(i, j int) { cores[i], cores[j] = cores[j], cores[i] })
	cores = cores[:min(width, max(tokens, 2), len(cores))]
	f.quick.spend(now, min(len(cores), tokens))
	return cores, nil
}

// unreached returns a bitmap, and the number, of the other cores that missed the last
// roll call that they had time to answer. With no such roll call it is empty.
func (f *flood) unreached(now mono.Time) (bitmap []byte, count int) {
	called := f.called
	if now.Sub(called) < rollCallGap {
		called = f.calledBefore
	}
	if called == 0 || now.Sub(called) > rollCallLife {
		return nil, 0
	}
	bitmap = make([]byte, f.bitmapSize())
	for _, core := range f.cores() {
		if core != f.self.Core() && f.present[core] < called {
			bitmap[int(core)/8%len(bitmap)] |= 1 << (core % 8)
			count++
		}
	}
	return bitmap, count
}

// takePresent notes an answer to a roll call, whose id says when it was made.
func (f *flood) takePresent(now mono.Time, e *envelope, body []byte) bool {
	if len(body) != 8 || e.target != f.self || f.topology.Node(e.origin) == nil {
		return false
	}
	called := mono.Time(binary.BigEndian.Uint64(body) - f.salt)
	if called >= f.calledBefore && called <= now.Add(time.Millisecond) {
		f.present[e.origin.Core()] = max(f.present[e.origin.Core()], called)
	}
	return true
}

// passOn plays a relay's part in another node's search. A node that is short of time does not spread one:
// overload looks like silence, and a flood would turn a slow machine into a stopped one.
func (f *flood) passOn(now mono.Time, e *envelope, body []byte, overloaded bool) bool {
	if len(body) < searchFixed || len(body) < searchFixed+int(body[9]) || len(e.via) == maxPath ||
		!f.mayRelay(f.self, e.origin, e.target) || e.via.crosses(f.self.Core()) {
		return false
	}
	id, rollCall, firstHand := binary.BigEndian.Uint64(body), body[8] != 0, len(e.via) == 0
	unreached, scouts := body[searchFixed:][:body[9]], body[searchFixed+int(body[9]):]
	if firstHand && !f.helping.take(now) || !firstHand && (overloaded || !f.passing.take(now)) {
		f.count[searchesShed]++
		return true
	}
	if rollCall && firstHand {
		f.count[searchDatagramsSent]++
		f.postEnvelope(e.origin, f.wrap(&envelope{kindPresent, 0, f.self, e.origin, nil, e.mark}, body[:8]))
	}
	if !f.passed.first(id) {
		return true
	}
	e.via = append(e.via, f.self)
	if !f.deliver(e, scouts) {
		return false
	}
	if len(unreached) == 0 || len(e.via) == maxPath || overloaded || now < f.passing.readyAt() {
		return true
	}
	data := f.wrap(e, body)
	for _, core := range f.cores() {
		wanted := unreached[int(core)/8%len(unreached)]&(1<<(core%8)) != 0
		if wanted && core != e.origin.Core() && core != e.target.Core() && !e.via.crosses(core) {
			f.passing.spend(now, 1)
			f.spread(core, e, data)
		}
	}
	return true
}

// deliver sends each scout of a search the last step, to its target.
func (f *flood) deliver(e *envelope, scouts []byte) bool {
	for len(scouts) > 0 {
		if len(scouts) < scoutHeader {
			return false
		}
		target, end := session.NodeID(binary.BigEndian.Uint32(scouts)), scoutHeader+int(binary.BigEndian.Uint16(scouts[4:]))
		if end > len(scouts) || target.Core() != e.target.Core() {
			return false
		}
		f.count[searchDatagramsSent]++
		f.postEnvelope(target, f.wrap(&envelope{kindTraced, partWhole, e.origin, target, e.via, e.mark}, scouts[scoutHeader:end]))
		scouts = scouts[end:]
	}
	return true
}
