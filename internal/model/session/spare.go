package session

import (
	"crypto/subtle"
	"encoding/binary"
)

// A phone that has lost its core may wake a grant by itself, with a secret that it shares with the home: its renunciation.
// By that it gives up every earlier epoch. A grant is staged with a lock, which the renunciation turns into the grant's ticket.
// So the target needs no word from anybody, and the anchor cannot tell the two ways apart.

// Renunciation returns the secret that wakes one grant. The phone shows it in place of a ticket.
func (r *RootKey) Renunciation(e Epoch, target ShardID) Ticket {
	return derive(r[:], 'n', uint64(e), uint64(target))
}

// Farewell is what a phone shows of an epoch's key once it has renounced that epoch. Its owner can check it, whoever passes it on.
func (k *Key) Farewell() Tag { return derive(k[:], 'w', 0, 0) }

// Lock hides a ticket from whoever lacks the renunciation.
func Lock(ticket, renunciation Ticket) (lock Ticket) {
	subtle.XORBytes(lock[:], ticket[:], renunciation[:])
	return lock
}

// Locked reports whether h is a dormant grant that a renunciation would wake. Those of earlier releases have no lock.
func (h *Held) Locked() bool { return h.Phase == Staged && h.Ticket != Ticket{} }

// Unlock returns the ticket of a dormant grant, and whether the renunciation was the right one.
func (h *Held) Unlock(renunciation Ticket) (Ticket, bool) {
	ticket := Lock(h.Ticket, renunciation)
	return ticket, h.Locked() && Same(ticket.Digest(), h.Digest)
}

// IsSpare reports whether h is a dormant grant whose ticket no source holds.
func (h *Held) IsSpare() bool { return h.Phase == Staged && h.Source == 0 }

// SpareEpoch returns the epoch of the spare grant beside h, or zero.
func (h *Held) SpareEpoch() Epoch {
	if h.Spare == nil {
		return 0
	}
	return h.Spare.Epoch
}

// HasWayBack reports whether a phone that took h's grant could return to this core without asking the home.
func (h *Held) HasWayBack() bool { return h.Grant.Epoch != 0 && h.SpareEpoch() > h.Grant.Epoch }

// OfferTag shows that a shard holds this key, under that profile, and is answering the request with that tag.
func (k *Key) OfferTag(request Tag, by ShardID, profile Version) Tag {
	return derive(k[:], 'o', binary.BigEndian.Uint64(request[:]), uint64(by)<<32|uint64(profile))
}
