package servingpath

import "baton/internal/protocol/radio"

// cipherFor returns the bearer's cipher, ready for a kind of record.
func (b *bearer) cipherFor(kind radio.Kind) radio.Cipher {
	c := radio.Cipher{Packets: b.cipher}
	if kind == radio.KindSignal || b.cipher == nil { // a packet has no other use for that part of the session, which is not in the cache
		c.Key = b.Key
		b.cipher = c.For(kind).Packets
	}
	return c
}

// open opens a record. A forged packet leaves no expanded key behind.
func (b *bearer) open(r *radio.Reader) (body []byte, ok bool) {
	before := b.cipher
	body, ok = r.Open(b.cipherFor(r.Kind))
	if !ok {
		b.cipher = before
	}
	return body, ok
}
