package proxy

import (
	"crypto/aes"
	"crypto/cipher"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Whoever has an epoch's secret can take the session. A keeper has copies of UEs from the whole federation that were never near it,
// so those are sealed, under a key that is derived from that secret. The keeper has the secret's Claim, for which the home gives it a
// challenge and the key, locked by the answer. So a copy opens only where its SIM has answered.
//
//	State of a sealed standby:  session and epoch | the whole standby, sealed
//	its Data:                   the Outline

// Outline returns as much of the Data of Remember as a keeper needs to page a UE, and to know it by its first message.
type Outline func(data []byte) []byte

// SetOutline precedes NewLane, and any Standby for a UE that is not due.
func (p *Proxy) SetOutline(f Outline) { p.outline = f }

func (m *standby) isSealed() bool { return m.Claim != nil }

// copyCipher draws its nonces, since an edge and its successors seal under one key.
func copyCipher(key session.Key) cipher.AEAD {
	block, _ := aes.NewCipher(key[:]) // it has the right length
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

func (p *Proxy) seal(m *standby, secret *session.RootKey) *standby {
	head := wire.Append(nil, new(phone.SessionOf(m.State)))
	p.message = wire.Append(p.message[:0], m)
	state := copyCipher(secret.CopyKey()).Seal(head, nil, p.message, nil)
	return &standby{prepare{move: m.move, State: state, Data: p.outline(m.Data)}, new(secret.Claim())}
}

// Unseal opens the copy that Rescue would go on from, and returns its Data of Remember. It returns nil if that is not sealed under the key.
func (p *Proxy) Unseal(id session.ID, key session.Key) []byte {
	d, _ := p.latestCopy(id)
	if d == nil || !d.isSealed() {
		return nil
	}
	state := wire.Reader(d.State)
	new(session.Ref).Code(&state)
	opened := new(standby)
	plain, err := copyCipher(key).Open(nil, nil, state.Buffer(), nil)
	if err != nil || wire.Decode(plain, opened) != nil || opened.Session != id {
		return nil
	}
	d.standby = opened
	p.keepDormant(d)
	p.announceDormant(d)
	return opened.Data
}
