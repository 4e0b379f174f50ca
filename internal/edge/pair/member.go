// Package pair makes two processes one edge that outlives either. One member is active, and the other mirrors its records.
// spec/takeover.pml is the model.
//
// The active member sends nothing of a turn until the mirror has that turn's records. So whatever a paused or deposed member may
// still send, its successor knows of it. A member goes on without the other only if a majority of the pairing's witnesses give it
// that pairing, or if the mirror has released it. No clock decides who goes on.
//
//	member.go   the roles, and what changes them
//	seat.go     what a member's next process knows of that
//	link.go     the sealed datagrams between the members
//	feed.go     the loop's part: a turn's changes, and the first copy
//	active.go   the stream that carries those, and the gate
//	changes.go  how the stream codes a record
//	mirror.go   the stream's other end
//	lastpiece.go what a deposed member tells its successor
//	expired.go  packets that have waited too long to leave
//	panel.go    asking the witnesses
//	rounds.go   what the gaps in their answers say of a link
//	health.go   which member is the sounder
//
// A Member is a pure state machine for one goroutine, which need not be the loop's.
package pair

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/edge/records"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/pki"
	"baton/internal/network/witness"
)

const (
	beatEvery = 10 * time.Millisecond
	// MirrorPatience is how long a mirror hears nothing before it claims the pairing.
	MirrorPatience = 50 * time.Millisecond
	// activePatience is how long the active member waits for its mirror. It is shorter, since calls hear the wait, and since going on
	// alone costs nothing if the mirror was only late.
	activePatience = 30 * time.Millisecond
	// An answer of the mirror's is fresh for freshFor after what it answers was sent. So the active member stops before any successor starts.
	freshFor = MirrorPatience * 9 / 10
	// GiveUpAfter is how long records are waited for: by a member that has none, while nobody hears the other, and by one that has
	// some, while its witnesses give no verdict. An edge of one member that was away for so long would have lost its gNBs.
	GiveUpAfter = 15 * time.Second
)

// Role is what a member is to its edge.
type Role uint8

// The roles.
const (
	Empty    Role = iota // it has no records that it may use
	Copying              // it is being sent the other's, and could not yet take over
	Mirror               // it could
	Resuming             // its last process was active, and may have been replaced since
	Alone                // it serves, and no mirror could take over
	Active               // it serves, and one could
)

// String returns the word that operators see.
func (r Role) String() string {
	return [...]string{"waiting", "copying", "mirror", "waiting", "alone", "active"}[min(r, Active)]
}

// Serves reports whether a member in that role runs the edge's loop.
func (r Role) Serves() bool { return r == Alone || r == Active }

// Config says who a Member is.
type Config struct {
	Self        session.NodeID
	Topology    *federation.Topology
	Credentials *pki.Credentials // the edge's
	Rand        io.Reader
	Date        time.Time // by its machine's clock
	// Records is the Member's own until it serves. From then on it is the loop's.
	Records *records.Store
	Seat    records.Memory
	Out     udp.Sender // the member's own socket
	Last    *Member    // the last life of this process, or nil
}

// Member is one process of a pair. One that is Over must be replaced, once its loop has stopped.
type Member struct {
	self     session.NodeID
	topology *federation.Topology
	address  string // at which its process began
	random   *rand.Rand
	store    *records.Store
	now      mono.Time
	zero     time.Time // the date at which now was zero

	seat      seat
	resuming  bool
	over      string        // why, if it is
	silent    time.Duration // for how long it has run without hearing what it needs of the other
	began     mono.Time     // see beginningOf
	dismissed bool
	leaves    bool
	claims    bool
	stuck     time.Duration // for how long the witnesses have answered that claim, and it has led nowhere
	lost      bool          // they have refused it, while it serves: see lose
	awaited   time.Duration // for how long they have not heard the other member, while this one has had no records

	machine machine
	link    link
	panel   panel
	active  active
	mirror  mirror
	counts  counts

	deposed   lastWord // of this process's last life
	lastPiece lastPiece
}

type counts struct{ takeovers, claims, pairings, copies, streamBytes, repeats, forged uint64 }

// New returns a member that goes on from its seat, if its records are still there.
func New(now mono.Time, cfg Config) (*Member, error) {
	if !cfg.Topology.IsMember(cfg.Self) {
		return nil, fmt.Errorf("%s is no edge, or is retired", cfg.Topology.NodeName(cfg.Self))
	}
	m := &Member{self: cfg.Self, topology: cfg.Topology, random: rand.New(session.NewRandom(cfg.Rand)), store: cfg.Records, now: now}
	m.zero = cfg.Date.Add(-now.Sub(0))
	m.seat.open(cfg.Seat, cfg.Records)
	m.resuming = m.seat.serves && m.seat.terms.id != 0
	m.link = newLink(cfg, m.random.Uint64()|1)
	m.panel = panel{keys: witness.Keys{Self: cfg.Self, Credentials: cfg.Credentials}, out: cfg.Out}
	m.active.notWorseAt, m.began, m.address = now, beginningOf(cfg.Records), cfg.Topology.Node(cfg.Self).Reached()
	if last := cfg.Last; last != nil {
		m.machine, m.address, m.deposed, m.awaited = last.machine, last.address, last.lastWord(), last.awaited
	}
	return m, nil
}

// SetTopology takes a new revision of the federation file.
func (m *Member) SetTopology(t *federation.Topology) { m.topology = t }

// Role returns what it is. It is Active only once its mirror has said that it could take over.
func (m *Member) Role() Role {
	if r := m.role(); r != Active || m.link.partner.pairing == m.seat.terms.id {
		return r
	}
	return Alone
}

func (m *Member) role() Role {
	switch paired := m.seat.terms.id != 0; {
	case m.resuming:
		return Resuming
	case m.seat.serves && paired:
		return Active
	case m.seat.serves:
		return Alone
	case paired:
		return Mirror
	case m.mirror.stream != 0 && m.link.hears(m.now):
		return Copying
	}
	return Empty
}

// Partner is what one member knows of the other.
type Partner struct {
	Heard   bool
	Role    Role
	Release level.Release
}

// Partner returns that.
func (m *Member) Partner() Partner {
	return Partner{m.link.hears(m.now), m.link.partner.role, m.link.partner.release}
}

// Over returns why this Member may do no more, or nothing. Its loop must stop, and send nothing that is left.
func (m *Member) Over() string { return m.over }

// Dismissed reports whether it is Over since the federation file has moved or retired it. Its process must then end.
func (m *Member) Dismissed() bool { return m.dismissed }

// Trouble returns what the operator has to mend, if anything, for the edge to have a mirror.
func (m *Member) Trouble() string {
	why := m.obstacle()
	if why == "" && m.Role() == Alone && m.active.shuns {
		return "the machine of " + m.partnerName() + " is too slow for its load"
	}
	return why
}

// CouldPair reports whether it serves alone, and would soon have a mirror if it had time to spare.
func (m *Member) CouldPair() bool { return m.Role() == Alone && m.obstacle() == "" }

func (m *Member) partnerName() string {
	return m.topology.NodeName(m.self.Shard().Node(1 - m.self.Replica()))
}

func (m *Member) obstacle() string {
	partner := m.partnerName()
	switch heard := m.link.hears(m.now); {
	case !m.seat.serves && m.machine.lame != "":
		return m.machine.lame
	case m.seat.serves && heard && m.link.partner.health.lame != "":
		return partner + " could not serve: " + m.link.partner.health.lame
	case m.Role() == Active || m.Role() == Mirror:
		return ""
	case !heard && m.link.forgedLately(m.now):
		return partner + " has other credentials; renew the edge's, and give them to both members"
	case heard && m.link.partner.format != records.Format:
		return partner + " runs a release with other records"
	case !m.panel.hearsMajority(m.now, m.witnesses()):
		return "it does not hear a majority of the first shard of its core"
	case heard && m.link.partner.hears == 0:
		return partner + " does not hear the first shard of its core; restart it, if its core has changed"
	case !heard:
		return "it does not hear " + partner
	}
	return ""
}

// Counters adds its counts, by names that are fit for metrics.
func (m *Member) Counters(into map[string]uint64) {
	c := &m.counts
	into["edge_takeovers"] += c.takeovers
	into["edge_claims"] += c.claims
	into["edge_pairings"] += c.pairings
	into["edge_copies"] += c.copies
	into["edge_mirror_bytes"] += c.streamBytes
	into["edge_mirror_repeats"] += c.repeats
	into["edge_mirror_forged"] += c.forged
}

// Receive takes a datagram of the member's own socket. It changes d.Data, and does not keep it.
func (m *Member) Receive(now mono.Time, d udp.Datagram) {
	m.advance(now)
	switch {
	case m.over != "":
	case witness.Is(d.Data):
		m.hearWitness(d.Data)
	default:
		m.hearPartner(d)
	}
}

// advance counts little of a time in which this process has not run: the other may have been stopped with it.
func (m *Member) advance(now mono.Time) {
	passed := now.Sub(m.now)
	ran := min(passed, beatEvery+beatEvery/2)
	if passed > beatEvery+activePatience {
		copy(m.machine.stalls[:], m.machine.stalls[1:])
		m.machine.stalls[stallsKept-1] = now
	}
	m.now, m.silent, m.active.idle = now, m.silent+ran, m.active.idle+ran
	if m.claims && m.panel.hearsMajority(now, m.witnesses()) {
		m.stuck += ran
	}
	if m.hasLeave() { // which a long stall ends
		m.awaited += passed
	}
}

func (m *Member) hearPartner(d udp.Datagram) {
	data, arrival := m.link.open(m.now, m.topology, d.Data)
	switch arrival {
	case forged:
		m.counts.forged++
		return
	case stale:
		return
	case reborn:
		m.active.stream, m.mirror = nil, mirror{}
	case fresh:
	}
	m.lastPiece.hear(m.link.partner.deposed)
	if !m.begins() {
		m.awaited = 0
	}
	switch p := &m.link.partner; {
	case !m.seat.serves:
		m.hearAsMirror(p, data, m.now.Add(-d.Waited))
	case p.role == Alone && m.isOutranked(witness.Rank{Tenure: p.tenure, Age: p.age}):
		m.stepDown("the other member has taken over")
	case m.seat.terms.id != 0 && p.released == m.seat.terms.id:
		m.goOnAlone()
	case m.lost && p.role != Mirror:
		m.stepDown("the witnesses have given its pairing to the other member")
	default:
		m.hearAsActive(p)
	}
}

// isOutranked reports whether this member must give way to one that serves alone.
func (m *Member) isOutranked(by witness.Rank) bool {
	order := by.Compare(m.rank())
	return order > 0 || order == 0 && m.self.Replica() == 1
}

func (m *Member) rank() witness.Rank {
	r := witness.Rank{Tenure: m.seat.tenure}
	if m.seat.serves && m.began != mono.Never && m.topology.AtLevel(level.V7) {
		r.Age = max(m.now.Sub(m.began), 1)
	}
	return r
}

// Flush does what is due, sends what has gathered, and returns when to call it again. Call it also after any other input.
func (m *Member) Flush(now mono.Time) (next mono.Time) {
	m.advance(now)
	if m.over != "" {
		return mono.Never
	}
	next = mono.Never
	switch m.role() {
	case Resuming:
		m.claim()
	case Active:
		m.compare()
		next = m.watchMirror()
	case Alone:
		m.compare()
		m.seekMirror()
	case Mirror:
		next = m.await(m.patience())
	case Empty, Copying:
	}
	if m.claims && m.stuck >= GiveUpAfter {
		m.giveUp()
		return now
	}
	return min(next, m.askWitnesses(), m.speak())
}

// speak sends what the stream has room for, or else a beat if one is due.
func (m *Member) speak() (next mono.Time) {
	s := status{
		format: records.Format, release: level.Release{Level: level.Newest}, role: m.role(), tenure: m.seat.tenure, pairing: m.seat.terms.id, released: m.seat.released,
		claims: m.claims, hears: m.panel.heard(m.now),
	}
	if m.topology.AtLevel(level.V7) {
		s.health, s.age = m.health(), m.rank().Age
	}
	if !m.seat.serves {
		s.claims = m.claims || m.mirror.spurns && s.pairing != 0
		if s.pairing == 0 {
			s.deposed = m.deposed
		}
		if m.leaves { // so that no new pairing is made with it, which it could not release
			s.hears = 0
		}
		s.release, s.stream, s.position, s.missing = level.This(), m.mirror.stream, m.mirror.received, m.mirror.missing
		if m.mirror.missedAt != 0 { // the link between them may be losing most beats
			return m.link.beat(m.now, m.topology, &s, probeEvery)
		}
		return m.link.beat(m.now, m.topology, &s, beatEvery)
	}
	s.left, s.leaving, s.yields = m.active.left, m.active.leaving, m.yields()
	s.missesCore = m.missesCore()
	s.wantsOut = s.pairing != 0 && (m.claims || m.active.wantsOut)
	return m.sendStream(&s)
}

// await claims the pairing once the other member has been silent for so long, and returns when that will be.
func (m *Member) await(patience time.Duration) mono.Time {
	if m.silent >= patience {
		m.claim()
	}
	if m.claims {
		return mono.Never
	}
	return m.now.Add(patience - m.silent)
}

// claim is never taken back, since some witness may have granted it.
func (m *Member) claim() {
	if !m.claims {
		m.claims, m.stuck = true, 0
		m.counts.claims++
		m.panel.beginClaim(m.now)
		m.link.hurry()
	}
}

// win follows a majority of verdicts.
func (m *Member) win() {
	if !m.seat.serves {
		m.counts.takeovers++
		m.seat.tenure++
		m.began = beginningOf(m.store)
		m.doubtLastPiece()
	}
	m.goOnAlone()
}

// lose follows a majority of refusals. A mirror may have released the pairing before it knew that it had won, and then only this
// member has records to go on from. So one that serves keeps them until it hears what the other has done. Its gate stays shut.
func (m *Member) lose() {
	if m.lost = m.seat.serves; !m.lost {
		m.release()
	}
}

func (m *Member) giveUp() {
	m.awaited = m.stuck
	if m.seat.serves {
		m.stepDown("the witnesses have forgotten its pairing or given it away, so the other member may have gone on")
	} else {
		m.release()
	}
}

// begin starts an edge that knows no UE. It shares no key and no count with any that the other member may still have.
// It must outrank that. Below level 7 only tenures are compared, and the witnesses may have forgotten the other's, so its own is at least the date.
func (m *Member) begin(highest witness.Tenure) {
	m.store.Clear()
	if m.topology.AtLevel(level.V7) {
		noteBeginning(m.store, m.now)
	}
	noteOrigin(m.store)
	m.began = beginningOf(m.store)
	date := witness.Tenure(max(m.zero.Add(m.now.Sub(0)).UnixMilli(), 0))
	m.seat.tenure, m.seat.released = max(highest, m.seat.tenure, m.link.partner.tenure, date)+1, 0
	m.goOnAlone()
}

func (m *Member) goOnAlone() {
	if m.role() == Active && m.claims {
		m.active.pairAt = m.now.Add(pairAgainAfter)
	}
	if !m.seat.serves || m.resuming {
		m.active.notWorseAt = m.now
	}
	m.seat.serves, m.resuming, m.mirror, m.awaited = true, false, mirror{}, 0
	m.active.wantsOut, m.active.givesWay, m.active.stopped, m.active.hung, m.active.idle = false, "", false, false, 0
	m.leavePairing()
}

func (m *Member) leavePairing() {
	m.seat.terms, m.claims, m.lost, m.mirror.missedAt = terms{}, false, false, 0
	m.seat.save()
	m.link.hurry()
	m.panel.askAt, m.panel.suspectsAt = m.now, 0
}

// dismiss keeps the records of a member that stands by, since it may be started again on this machine.
func (m *Member) dismiss() {
	const why = "the federation file has moved or retired this node"
	if m.dismissed, m.over = true, why; m.seat.serves {
		m.stepDown(why)
	}
}

func (m *Member) stepDown(why string) {
	if m.hasStalledSinceAnswer() {
		m.active.lostPairing = m.seat.terms.id
	}
	m.seat.serves, m.resuming, m.over = false, false, why
	m.leavePairing()
}

// Leave is for a member that does not serve, and is about to exit. If the other is there, that need not wait for it.
// It reports whether its records are still of any use. Flush must follow.
func (m *Member) Leave() (keepsRecords bool) {
	if m.leaves = true; m.role() == Mirror && !m.claims && m.silent < activePatience {
		m.release()
	}
	return m.seat.serves || m.seat.terms.id != 0
}
