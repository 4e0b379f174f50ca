package proxy

import (
	"baton/internal/base/gcm"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/phone"
)

// Whoever has an epoch's secret can take the session. A keeper has copies of UEs from the whole federation that were never near it,
// so those are sealed, under a key that is derived from that secret. The keeper has the secret's Claim, for which the home gives it a
// challenge and the key, locked by the answer. So a copy opens only where its SIM has answered.
//
//	State of a sealed standby:  session and epoch | nonce | the whole standby, sealed
//	its Data:                   the Outline

// Outline appends as much of the Data of Remember as a keeper needs to page a UE, and to know it by its first message. It may not call the Proxy.
type Outline func(buf []byte, u UE, data []byte) []byte

// SetOutline precedes any Standby for a UE that is not due.
func (p *Proxy) SetOutline(f Outline) { p.outline = f }

func (m *standby) isSealed() bool { return m.Claim != nil }

// sealing is room for the copy that is being sent.
type sealing struct {
	message        standby
	state, outline []byte
	claim          session.RootKey
}

// Nonces are drawn, since an edge and its successors seal under one key.
const nonceBytes = 12

// seal replaces a UE's copy by its sealed form, which is valid until the next.
func (p *Proxy) seal(u *ue, m *standby) {
	s, secret, held := &p.sealing, p.beam.Secret(u.id.index()), phone.SessionOf(m.State)
	head := wire.Writer(s.state[:0])
	held.Code(&head)
	s.state = append(head.Buffer(), make([]byte, nonceBytes)...)
	nonce := s.state[len(s.state)-nonceBytes:]
	_, _ = p.entropy.Read(nonce) // ChaCha8 never fails
	p.message = wire.Append(p.message[:0], m)
	s.state = gcm.New([16]byte(secret.CopyKey())).Seal(s.state, nonce, p.message, nil)
	s.outline, s.claim = p.outline(s.outline[:0], u.id, m.Data), secret.Claim()
	*m = standby{prepare{move: m.move, State: s.state, Data: s.outline}, &s.claim}
}

// Unseal opens the copy that Rescue would go on from, and returns its Data of Remember. It returns nil if that is not sealed under the key.
func (p *Proxy) Unseal(id session.ID, key session.Key) []byte {
	d, _ := p.latestCopy(id)
	if d == nil || !d.isSealed() {
		return nil
	}
	state := wire.Reader(d.State)
	new(session.Ref).Code(&state)
	var nonce [nonceBytes]byte
	state.Fixed(nonce[:])
	opened := new(standby)
	plain, err := gcm.New([16]byte(key)).Open(nil, nonce[:], state.Buffer(), nil)
	if err != nil || wire.Decode(plain, opened) != nil || opened.Session != id {
		return nil
	}
	d.standby = opened
	p.keepDormant(d)
	p.announceDormant(d)
	return opened.Data
}
