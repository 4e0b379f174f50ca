package pair

import (
	"cmp"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/network/witness"
)

// The witnesses are nodes of the first shard of the edge's core. A pairing names as many as both members hear, and a majority of those
// decides. So a witness that stalls delays no takeover, and one that is away is left out of the next pairing.
const (
	askEvery = 200 * time.Millisecond
	// awayAfter is how long a witness may give no answer.
	awayAfter = 3*askEvery + askEvery/2
	// The active member asks every watchEvery, since its calls are silent if it has lost its core. After missedAfter with no run of answers
	// it says so, and both members ask as often as they may. If only the mirror is answered for provenAfter, that takes over.
	watchEvery, missedAfter, provenAfter = 20 * time.Millisecond, 45 * time.Millisecond, (wholeRun + 2) * leastRepeat
	// It also asks that often once its mirror has been silent for suspectAfter, so that it knows its link by the end of its patience.
	suspectAfter = activePatience - (wholeRun-1)*leastRepeat
	// A member that waits for the witnesses asks again after an eighth of its wait, within these bounds.
	leastRepeat, mostRepeat = 5 * time.Millisecond, 50 * time.Millisecond
)

// panel is a member's end of the witnesses' protocol.
type panel struct {
	keys       witness.Keys
	out        udp.Sender
	answers    [federation.MaxReplicas]witness.Answer // the latest of each
	verdicts   [federation.MaxReplicas]witness.Verdict
	claimedAt  mono.Time
	rounds     rounds
	wholeAt    mono.Time // when the latest answer came that ended a run
	suspectsAt mono.Time // since when the active member has missed its mirror, or zero
	askAt      mono.Time
	reviewAt   mono.Time
}

// witnesses returns the shard that they are, and how many.
func (m *Member) witnesses() (nodes int) { return m.topology.Replicas(m.shard()) }

func (m *Member) shard() session.ShardID {
	return m.topology.CoreOfEdge(m.topology.Identity(m.self)).Shard(0)
}

func (p *panel) hears(now mono.Time, replica int) bool {
	at := p.answers[replica].At
	return at != 0 && now.Sub(at) < awayAfter
}

// heard has a bit for each witness that answers.
func (p *panel) heard(now mono.Time) (bits uint8) {
	for r := range p.answers {
		if p.hears(now, r) {
			bits |= 1 << r
		}
	}
	return bits
}

// most reports whether a majority of the shard's nodes have lately given such an answer.
func (p *panel) most(now mono.Time, nodes int, such func(*witness.Answer) bool) bool {
	found := 0
	for r := range nodes {
		if p.hears(now, r) && such(&p.answers[r]) {
			found++
		}
	}
	return 2*found > nodes
}

func (p *panel) hearsMajority(now mono.Time, nodes int) bool {
	return p.most(now, nodes, func(*witness.Answer) bool { return true })
}

func (p *panel) beginClaim(now mono.Time) {
	p.verdicts, p.claimedAt, p.askAt = [federation.MaxReplicas]witness.Verdict{}, cmp.Or(p.suspectsAt, now), now
}

// begins reports whether the member has no records, and knows of none at the other.
func (m *Member) begins() bool {
	return m.role() < Mirror && (!m.link.hears(m.now) || m.link.partner.role < Mirror)
}

// hasLeave reports whether most witnesses say that the other member is away, or has no records either.
func (m *Member) hasLeave() bool {
	return m.begins() && m.panel.most(m.now, m.witnesses(), func(a *witness.Answer) bool { return a.MayBegin })
}

// mayBegin has a member wait for one that it does not hear, since that may only have stalled with every UE's records.
func (m *Member) mayBegin() bool {
	return m.hasLeave() && (m.link.hears(m.now) || m.topology.Partner(m.self) == 0 || m.awaited >= GiveUpAfter-witness.Quiet && m.machine.lame == "")
}

func (m *Member) askWitnesses() (next mono.Time) {
	p := &m.panel
	if m.now < p.askAt {
		return p.askAt
	}
	p.rounds.begin(m.now)
	for r := range m.witnesses() {
		m.ask(m.shard().Node(r))
	}
	switch {
	case m.claims:
		p.askAt = m.now.Add(min(max(m.now.Sub(p.claimedAt)/8, leastRepeat), mostRepeat))
	case m.begins():
		p.askAt = m.now.Add(mostRepeat)
	case m.missesCore() || m.mirror.missedAt != 0 || p.suspectsAt != 0:
		p.askAt = m.now.Add(leastRepeat)
	case m.role() == Active, m.role() == Mirror && !p.hasSoundLink(m.now, m.witnesses(), 0):
		p.askAt = m.now.Add(watchEvery)
	default:
		p.askAt = m.now.Add(askEvery)
	}
	return p.askAt
}

func (m *Member) ask(node session.NodeID) {
	q := witness.Question{Life: m.link.own.id, At: m.now, Rank: m.rank(), Alone: m.role() == Alone, Begins: m.begins()}
	if m.topology.AtLevel(level.V7) {
		q.Address, q.Revision, q.Serves = m.address, m.topology.Revision, m.role().Serves()
	}
	for _, v := range m.seat.terms.witnesses {
		if m.claims && v.node == node && !m.mayBeDeafTo(node) {
			q.Claim, q.Mark = m.seat.terms.id, v.mark
		}
	}
	m.panel.keys.Send(m.panel.out, m.topology, node, &q)
}

// mayBeDeafTo holds back the claim of a member that serves, until a witness has answered it. A deaf one would win and never know.
func (m *Member) mayBeDeafTo(node session.NodeID) bool {
	return m.seat.serves && m.panel.answers[node.Replica()].At < m.panel.claimedAt
}

func (m *Member) hearWitness(datagram []byte) {
	p := &m.panel
	var a witness.Answer
	from, read := p.keys.Open(m.now, m.topology, datagram, func(n session.NodeID) bool { return n.Shard() == m.shard() }, &a)
	if from != 0 && !read {
		p.askAt = min(p.askAt, m.now.Add(time.Millisecond))
	}
	if !read || a.Life != m.link.own.id {
		return
	}
	if a.LeftBehind {
		if a.Superseded || !m.seat.serves {
			m.dismiss()
		}
		return
	}
	if p.rounds.note(from.Replica(), a.At, p.answers[from.Replica()].At == 0); p.rounds.isWhole(from.Replica(), a.At) {
		p.wholeAt = m.now
	}
	if m.claims && m.mayBeDeafTo(from) && a.At >= p.claimedAt {
		p.askAt = m.now
	}
	if a.At >= p.answers[from.Replica()].At {
		p.answers[from.Replica()] = a
	}
	switch {
	case m.seat.serves && a.Rival.Tenure != 0 && a.Tenure == m.seat.tenure && m.isOutranked(a.Rival):
		m.stepDown("a witness says that the other member has taken over")
	case m.claims && a.Claim == m.seat.terms.id && a.Verdict != witness.Undecided:
		p.verdicts[from.Replica()] = a.Verdict
		m.countVerdicts()
	case p.most(m.now, m.witnesses(), func(a *witness.Answer) bool { return a.Begins && !a.MayBegin }):
		m.awaited = 0
	case m.mayBegin():
		m.begin(slices.MaxFunc(p.answers[:], func(a, b witness.Answer) int { return cmp.Compare(a.Highest, b.Highest) }).Highest)
	}
}

func (m *Member) countVerdicts() {
	var found [witness.Lost + 1]int
	for _, v := range m.seat.terms.witnesses {
		found[min(m.panel.verdicts[v.node.Replica()], witness.Lost)]++
	}
	switch half := len(m.seat.terms.witnesses) / 2; {
	case found[witness.Won] > half:
		m.win()
	case found[witness.Lost] > half:
		m.lose()
	}
}

// chooseWitnesses returns the largest odd number of those that both members hear. The mirror's machine must not hold their majority:
// its death would stop the edge, which with no mirror it would not.
func (m *Member) chooseWitnesses() (chosen []vote) {
	t, partner := m.topology, m.topology.Partner(m.self)
	if partner == 0 {
		return nil
	}
	for r := range m.witnesses() {
		if m.panel.hears(m.now, r) && m.link.partner.hears&(1<<r) != 0 {
			chosen = append(chosen, vote{m.shard().Node(r), m.panel.answers[r].Present})
		}
	}
	const elsewhere, here, atMirror = 0, 1, 2
	place := func(v vote) int {
		switch at := t.Node(v.node).Address.Addr(); {
		case at == t.Node(m.self).Address.Addr():
			return here
		case at == t.Node(partner).Address.Addr() && !at.IsLoopback():
			return atMirror
		}
		return elsewhere
	}
	slices.SortStableFunc(chosen, func(a, b vote) int { return place(a) - place(b) })
	for len(chosen) > 0 && (len(chosen)%2 == 0 || place(chosen[len(chosen)/2]) == atMirror) {
		chosen = chosen[:len(chosen)-1]
	}
	return chosen
}

// hasBetter reports whether a pairing should make way for one with other witnesses, or with none. It looks only now and then.
func (p *panel) hasBetter(now mono.Time, t terms, choose func() []vote) bool {
	if now < p.reviewAt {
		return false
	}
	p.reviewAt = now.Add(mostRepeat)
	return !slices.EqualFunc(choose(), t.witnesses, func(is, was vote) bool { return is.node == was.node && is.mark.Holds(was.mark) })
}
