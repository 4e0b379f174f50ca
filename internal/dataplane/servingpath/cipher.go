package servingpath

import "baton/internal/protocol/radio"

// idleCiphers is enough for a storm's phones to keep theirs from one step of a handover to the next.
const idleCiphers = 1024

// ciphers expands bearers' keys. An expanded key is larger than all the rest of a session, and most
// phones speak once in many seconds. So only a bearer with traffic keeps its own; the others take turns.
type ciphers struct {
	holders [idleCiphers]*bearer // a ring
	oldest  int
}

func (c *ciphers) of(b *bearer) radio.Cipher {
	if b.cipher == nil {
		c.expand(b)
	}
	return b.cipher
}

func (c *ciphers) expand(b *bearer) {
	last := c.holders[c.oldest]
	if last != nil && last.traffic == nil {
		last.cipher = nil
	}
	c.holders[c.oldest], c.oldest = b, (c.oldest+1)%idleCiphers
	b.cipher = radio.NewCipher(b.Key)
}
