package mesh

import (
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
)

// Over a one-way link no cookie comes back. The node at its far end can tell: it hears a member that does not echo its cards.
// It sends that member a relayed card, the long way round, and the answer comes by the link:
//
//	A ── card, A's cookie ─────────────────────────▶ B
//	A ◀─ D ◀─ C ◀─ relayed card: B's cookie, A's echoed ── B    A checks B's certificate
//	A ── card, B's cookie echoed ──────────────────▶ B    B checks A's
//
// The steps of that way may lack keys too. So a relayed card has two macs, and a relay makes do with the member key's
// from a node that does not echo its own cards. A thief gains that much only in the name of a node that is out of reach.
const (
	// relayedCardGap is how long an echo may take. The first relayed card goes through one relay. The rest go from core to core,
	// two of them within MemberKeyGrace, and then at gaps that double.
	relayedCardGap   = 250 * time.Millisecond
	relayedCardTries = 5
	relayedCardFixed = 9 + macSize
)

// relayedCard is the next try to get a card to a node.
type relayedCard struct {
	to    session.NodeID
	tried int
	at    mono.Time
}

// silent reports whether the node has left a card without an echo for too long.
func (k *contact) silent(now mono.Time) bool {
	return k.askedAt != 0 && now.Sub(k.askedAt) >= relayedCardGap
}

// met notes proof that the node has had this one's card.
func (k *contact) met() { k.askedAt = 0 }

// hear notes that a node may lack this one's card, since something has come from it that is not under their own keys.
func (c *cards) hear(now mono.Time, id session.NodeID) {
	if !c.exchanging {
		return
	}
	if k := c.contact(id); k != nil && !k.hasRelayedCard {
		k.hasRelayedCard, c.relayedCards = true, append(c.relayedCards, relayedCard{to: id, at: now.Add(relayedCardGap)})
		c.relayedCardAt = min(c.relayedCardAt, now.Add(relayedCardGap))
	}
}

// admitsRelayedCard reports whether a relayed card may be taken from that sender.
func (c *cards) admitsRelayedCard(now mono.Time, e *envelope, sender session.NodeID, data []byte) bool {
	k := c.contact(sender)
	if k == nil || !c.member.signed(data[:len(data)-macSize]) {
		return false
	}
	c.exchanging = true
	if c.genuine(now, sender, func(key *envelopeKey) bool { return key.signed(data) }) {
		return true
	}
	c.ask(sender)
	c.hear(now, sender)
	return e.target == c.self || k.silent(now)
}

// runRelayedCards sends those that are due.
func (f *flood) runRelayedCards(now mono.Time, overloaded bool) {
	if now < f.relayedCardAt {
		return
	}
	f.relayedCardAt = mono.Never
	for i := range f.relayedCards {
		r := &f.relayedCards[i]
		switch k := f.contacts[r.to]; {
		case now < r.at:
		case k.askedAt == 0 || r.tried == relayedCardTries || f.contact(r.to) == nil:
			k.hasRelayedCard = false
			continue
		case !k.silent(now):
			r.at = k.askedAt.Add(relayedCardGap)
		default:
			f.lastID, k.relayedCardsRun = max(f.lastID+1, uint64(now)), k.relayedCardsRun+1
			body := append(binary.BigEndian.AppendUint64(nil, f.salt+f.lastID), k.relayedCardsRun<<1|byte(min(r.tried, 1)))
			if !overloaded { // the echo may only be waiting to be read
				f.spreadRelayedCard(now, &envelope{kindCard, cardRelayed, f.self, r.to, nil, udp.MarkNone}, slices.Concat(body, f.card(r.to, k.cookie[:])), true)
			}
			r.at, r.tried = now.Add(relayedCardGap<<max(r.tried-1, 0)), r.tried+1
		}
		f.relayedCardAt = min(f.relayedCardAt, r.at)
	}
	f.relayedCards = slices.DeleteFunc(f.relayedCards, func(r relayedCard) bool { return !f.contacts[r.to].hasRelayedCard })
}

// spreadRelayedCard sends a relayed card to its target, and if it is to go onward, to one node of each core that it has not crossed.
func (f *flood) spreadRelayedCard(now mono.Time, e *envelope, body []byte, onward bool) {
	if !f.running.take(now) {
		f.count[searchesShed]++
		return
	}
	data := f.wrap(e, append(slices.Clip(body), make([]byte, macSize)...))
	f.member.sign(data[:len(data)-macSize])
	f.postEnvelope(e.target, data)
	for _, core := range f.cores() {
		relay := f.relayFor(core, e.origin, int(body[8]>>1))
		if onward && !e.via.crosses(core) && f.mayRelay(relay, e.origin, e.target) {
			f.running.spend(now, 1)
			f.postEnvelope(relay, data)
		}
	}
}

// takeRelayedCard takes a relayed card, or passes it on.
func (f *flood) takeRelayedCard(now mono.Time, e *envelope, body []byte, overloaded bool) bool {
	if len(body) < relayedCardFixed {
		return false
	}
	body, onward := body[:len(body)-macSize], body[8]&1 != 0
	f.amongOneWays = f.amongOneWays || onward
	switch id := binary.BigEndian.Uint64(body); {
	case e.target == f.self:
		return !f.run.first(id) || f.takeCard(now, e, body[relayedCardFixed-macSize:])
	case len(e.via) == maxPath || !f.mayRelay(f.self, e.origin, e.target):
		return false
	case f.run.first(id):
		e.via = append(e.via, f.self)
		f.spreadRelayedCard(now, e, body, onward && !overloaded)
	}
	return true
}
