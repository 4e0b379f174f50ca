package mesh

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/network/pki"
)

// The member key shows that a member made an envelope only while all who have it are members. Once the federation
// file has ended any credentials, each two nodes use keys of their own, which come from the X25519 keys in their
// certificates. A card carries a certificate, and is all that the member key is still good for:
//
//	A ── card, A's cookie ───────────────▶ B    B keeps nothing
//	A ◀─ card, B's cookie, A's echoed ──── B    A checks B's certificate, and has the keys
//	A ── card, B's cookie echoed ────────▶ B    B checks A's
//
// A cookie goes only to the address that the file has for a node. So a thief who names another node
// causes no public-key work, and uses up no limit. Cards go to every node ahead of need, so a search waits for none.
// A node whose file is out of date answers them all the same, so it is not cut off. spec/cards.pml models this.
const (
	// MemberKeyGrace is how long a running node still takes the member key, while cards are first exchanged.
	MemberKeyGrace = time.Second

	cardEvery  = minHelloRepeat // to one node, and checked from one
	roundStep  = 5 * time.Millisecond
	roundPause = 5 * time.Second
	cookieSize = 8
)

// The details of a card.
const (
	cardAsks = iota // for one in return
	cardEnds
	// A node whose card goes unanswered also turns to those whose keys it has.
	cardSeeks   // node:4
	cardTells   // node:4 certificate
	cardRelayed // asks, by way of others: see relayedcard.go
)

// contact is what this node holds for exchanging envelopes with one other.
type contact struct {
	certificate     []byte
	serial          uint32
	to, from        *envelopeKey // nil until its card has been checked
	sought          int          // times, of others
	due             bool         // it is in cards.due
	sendAt, checkAt mono.Time    // the soonest for the next card

	askedAt         mono.Time // by the first card that it has yet to echo
	hasRelayedCard  bool
	relayedCardsRun byte
	cookie          [cookieSize]byte // of its last card
}

// cards says which key an envelope has, and gets the keys that are lacking.
type cards struct {
	*chart
	credentials *pki.Credentials
	asymmetric  Asymmetric
	member      *envelopeKey
	cookies     *envelopeKey

	memberUntil   mono.Time // when the member key stops counting
	exchanging    bool      // this node's file has ended some credentials, or another's has
	contacts      map[session.NodeID]*contact
	helpers       []session.NodeID // those that have answered, the nearest first
	due           []session.NodeID // to be sent a card
	round         []session.NodeID // those that this round of all nodes has yet to reach
	roundAt       mono.Time
	relayedCards  []relayedCard
	relayedCardAt mono.Time // the soonest of those
	// amongOneWays means that a relayed card has come that one relay could not deliver. Only then does an envelope
	// that this node has no key to check count as heard, since an outsider can send such.
	amongOneWays bool
}

func newCards(c *chart, credentials *pki.Credentials, asymmetric Asymmetric, secret []byte) *cards {
	return &cards{
		chart: c, credentials: credentials, asymmetric: asymmetric, contacts: map[session.NodeID]*contact{}, relayedCardAt: mono.Never,
		member: newEnvelopeKey(credentials.MemberKey[:]), cookies: newEnvelopeKey(derive(secret, []byte("cookies"))),
	}
}

func derive(secret, purpose []byte) []byte {
	h := hmac.New(sha256.New, secret)
	h.Write(purpose)
	return h.Sum(nil)
}

// review follows a new federation file. A node that starts with ended credentials in its file never takes the member key.
func (c *cards) review() {
	if c.topology.EndsCredentials() {
		c.exchanging = true
	} else {
		c.memberUntil = mono.Never
	}
	for id, k := range c.contacts {
		if k.to != nil && !c.topology.Admits(id, k.serial) {
			k.certificate, k.to, k.from = nil, nil, nil
		}
	}
	c.helpers = slices.DeleteFunc(c.helpers, func(id session.NodeID) bool { return !c.knows(id) })
	c.round, c.roundAt = nil, 0
}

// contact returns nil for a node that can have none.
func (c *cards) contact(id session.NodeID) *contact {
	if id == c.self || c.topology.Node(id) == nil || c.topology.Revoked(id) {
		return nil
	}
	if c.contacts[id] == nil {
		c.contacts[id] = &contact{}
	}
	return c.contacts[id]
}

func (c *cards) knows(id session.NodeID) bool {
	return c.contacts[id] != nil && c.contacts[id].to != nil
}

// ask has the next Flush start an exchange with a node.
func (c *cards) ask(id session.NodeID) {
	if !c.exchanging {
		return
	}
	if k := c.contact(id); k != nil && !k.due {
		k.due, c.due = true, append(c.due, id)
	}
}

// keyTo returns the key of an envelope that goes straight to a node.
func (c *cards) keyTo(id session.NodeID) *envelopeKey {
	if k := c.contacts[id]; k != nil && k.to != nil {
		return k.to
	}
	c.ask(id)
	return c.member
}

// genuine reports whether an envelope, which fits says is under some key, came straight from that node.
func (c *cards) genuine(now mono.Time, id session.NodeID, fits func(*envelopeKey) bool) bool {
	k := c.contacts[id]
	known := k != nil && k.from != nil
	if known && fits(k.from) {
		k.met()
		return true
	}
	byMember := fits(c.member)
	if byMember || !known {
		c.ask(id)
	}
	if byMember || !known && c.amongOneWays {
		c.hear(now, id)
	}
	return byMember && now < c.memberUntil
}

// cookie is good for as long as a node has the same address and credentials. It is valid until the next call.
func (c *cards) cookie(id session.NodeID) []byte {
	b := binary.BigEndian.AppendUint64(nil, uint64(id)<<32|uint64(c.topology.Credential(id).Serial))
	return c.cookies.mac(c.topology.MeshAddress(id).AppendTo(b))
}

// learn makes the keys from a node's certificate, and reports whether that is good.
func (c *cards) learn(id session.NodeID, k *contact, certificate []byte) bool {
	who, err := c.asymmetric.Verify(certificate)
	if err != nil || who.Node != id || !c.topology.Admits(id, who.Serial) || who.Serial < k.serial {
		return false
	}
	secret, err := c.asymmetric.DH(c.credentials.MeshKey.Bytes(), who.MeshKey[:])
	if err != nil {
		return false
	}
	key := func(from, to session.NodeID) *envelopeKey {
		return newEnvelopeKey(derive(secret, binary.BigEndian.AppendUint64([]byte("envelopes"), uint64(from)<<32|uint64(to))))
	}
	k.certificate, k.serial, k.to, k.from = slices.Clone(certificate), who.Serial, key(c.self, id), key(id, c.self)
	return true
}

// stepRound asks the next node whose card is lacking, and returns when to again.
// Each node begins after itself, so that none is asked by all at once.
func (c *cards) stepRound(now mono.Time) mono.Time {
	if now < c.roundAt {
		return c.roundAt
	}
	if len(c.round) == 0 {
		nodes := c.topology.Nodes()
		own := max(slices.Index(nodes, c.self), 0)
		c.round = slices.DeleteFunc(slices.Concat(nodes[own:], nodes[:own]), func(id session.NodeID) bool { return c.contact(id) == nil || c.knows(id) })
	}
	if len(c.round) == 0 {
		c.roundAt = mono.Never
		return c.roundAt
	}
	if !c.knows(c.round[0]) {
		c.ask(c.round[0])
	}
	c.round, c.roundAt = c.round[1:], now.Add(roundStep)
	if len(c.round) == 0 {
		c.roundAt = now.Add(roundPause)
	}
	return c.roundAt
}

// sendCards starts the exchanges that are due, and returns when more will be.
func (c *courier) sendCards(now mono.Time) mono.Time {
	if !c.exchanging {
		return mono.Never
	}
	if c.memberUntil == mono.Never && c.topology.EndsCredentials() {
		c.memberUntil = now.Add(MemberKeyGrace)
	}
	next := c.stepRound(now)
	for _, id := range c.due { // a helper's key is known, so nothing here adds to it
		c.contacts[id].due = false
		if k := c.contact(id); k != nil && now >= k.sendAt {
			if k.sendAt != 0 && k.to == nil && len(c.helpers) > 0 {
				c.tell(c.helper(k.sought), cardSeeks, id, nil)
				k.sought++
			}
			k.sendAt = now.Add(cardEvery)
			c.sendCard(now, id, cardAsks, make([]byte, cookieSize))
		}
	}
	c.due = c.due[:0]
	return next
}

// helper takes the nearest and the farthest by turns, since all that are near may have started with this node.
func (c *cards) helper(turn int) session.NodeID {
	i := turn / 2 % len(c.helpers)
	if turn%2 == 1 {
		i = len(c.helpers) - 1 - i
	}
	return c.helpers[i]
}

func (c *cards) card(to session.NodeID, echo []byte) []byte {
	return slices.Concat(c.cookie(to), echo, c.credentials.Certificate.Raw)
}

// sendCard leaves it unmarked, since the network may drop marks.
func (c *courier) sendCard(now mono.Time, to session.NodeID, detail byte, echo []byte) {
	if k := c.contact(to); detail == cardAsks && k.askedAt == 0 {
		k.askedAt = max(now, 1)
	}
	e := envelope{kindCard, detail, c.self, to, nil, udp.MarkNone}
	c.post(to, c.member.sign(c.wrap(&e, c.card(to, echo))))
}

// takeCard answers at most with one card, which is as long, so it needs no limit that a thief could use up.
func (c *courier) takeCard(now mono.Time, e *envelope, body []byte) bool {
	k := c.contact(e.origin)
	if k == nil || e.target != c.self || len(body) < 2*cookieSize {
		return false
	}
	c.exchanging = true
	theirs, echo, certificate := body[:cookieSize], body[cookieSize:2*cookieSize], body[2*cookieSize:]
	answer := byte(cardEnds)
	switch k.cookie = [cookieSize]byte(theirs); {
	case !hmac.Equal(echo, c.cookie(e.origin)):
		answer = cardAsks
		if len(e.via) == 0 {
			c.hear(now, e.origin)
		}
	case k.to != nil && bytes.Equal(certificate, k.certificate):
		k.met()
	case c.check(now, e.origin, k, certificate):
		k.met()
		if !slices.Contains(c.helpers, e.origin) {
			c.helpers = append(c.helpers, e.origin)
		}
	}
	if e.detail != cardEnds {
		c.sendCard(now, e.origin, answer, theirs)
	}
	return true
}

// check is learn, at a limited rate for each node.
func (c *courier) check(now mono.Time, id session.NodeID, k *contact, certificate []byte) (good bool) {
	if now < k.checkAt {
		c.count[handshakesShed]++
		return false
	}
	k.checkAt = now.Add(cardEvery)
	good = c.learn(id, k, certificate)
	if !good {
		c.count[forged]++
	}
	return good
}

func (c *courier) tell(to session.NodeID, detail byte, of session.NodeID, certificate []byte) {
	e := envelope{kindCard, detail, c.self, to, nil, udp.MarkNone}
	c.postEnvelope(to, c.wrap(&e, append(binary.BigEndian.AppendUint32(nil, uint32(of)), certificate...)))
}

// takeHearsay takes a question about a third node's certificate, or its answer. It replaces none that the node itself has shown.
func (c *courier) takeHearsay(now mono.Time, e *envelope, body []byte) bool {
	if len(body) < 4 || e.target != c.self || len(e.via) > 0 {
		return false
	}
	of := session.NodeID(binary.BigEndian.Uint32(body))
	switch k := c.contact(of); {
	case k == nil:
	case e.detail == cardSeeks && k.to != nil:
		c.tell(e.origin, cardTells, of, k.certificate)
	case e.detail == cardTells && k.to == nil && k.sought > 0:
		c.check(now, of, k, body[4:])
	}
	return true
}
