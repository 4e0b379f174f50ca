package proxy

import (
	"crypto/sha256"
	"encoding/binary"

	"baton/internal/base/gcm"
	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/nassec"
	"baton/internal/protocol/peer"
)

// Whoever has an epoch's secret can take the session. A keeper has copies of UEs from the whole federation that were never near it,
// so those are sealed, under a key that is derived from that secret. The home gives any edge a challenge, and that key locked by the
// answer. So a copy opens only where its SIM has answered. spec/keepers.pml is the model.
//
//	State of a sealed standby:  session and epoch | nonce | the whole standby, sealed
//	its Data:                   the Outline
//	its Keys:                   the UE's NAS keys, sealed apart, with which the home verifies the UE's messages

// Seal is how much of a copy is hidden from the edge that keeps it.
type Seal uint8

// The numbers are sent and stored.
const (
	Unsealed       Seal = iota
	KeysInTheClear      // below level 7. The Outline has the NAS keys, and the keeper has the secret's Claim.
	Sealed
)

// Outline appends as much of the Data of Remember as a keeper needs to page a UE, and to find it by its name. It also returns
// the UE's NAS keys. It may not call the Proxy.
type Outline func(buf []byte, u UE, data []byte, as Seal) ([]byte, []nassec.Keys)

// SetOutline precedes any Standby for a UE that is not due.
func (p *Proxy) SetOutline(f Outline) { p.outline = f }

// sealing is room for the copy that is being sent.
type sealing struct {
	message        standby
	state, outline []byte
}

// hideNumber returns what a keeper has in place of the number of a standby's move. With that itself it could say that it had rescued the UE.
func hideNumber(number uint64) uint64 {
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(make([]byte, 0, 8), number))
	return binary.BigEndian.Uint64(sum[:]) | 1
}

// digest covers all that a rescue takes from a sealed copy.
func (p *Proxy) digest(holder session.NodeID, m *standby) [32]byte {
	c := wire.Writer(p.message[:0])
	wire.Int(&c, &holder)
	wire.Int(&c, &m.Session)
	c.Bytes(&m.State)
	c.Bytes(&m.Data)
	m.codeRoamer(&c)
	p.message = c.Buffer()
	return sha256.Sum256(p.message)
}

func (p *Proxy) drawNonce() (nonce [peer.NonceBytes]byte) {
	_, _ = p.entropy.Read(nonce[:]) // ChaCha8 never fails
	return nonce
}

// seal replaces a UE's copy by its sealed form, which is valid until the next.
func (p *Proxy) seal(u *ue, m *standby) {
	s, secret, held, nonce := &p.sealing, p.beam.Secret(u.id.index()), phone.SessionOf(m.State), p.drawNonce()
	head, key, as := wire.Writer(s.state[:0]), secret.CopyKey(), KeysInTheClear
	if p.topology.AtLevel(level.V7) {
		as = Sealed
	}
	held.Code(&head)
	head.Fixed(nonce[:])
	p.message = wire.Append(p.message[:0], m)
	s.state = gcm.New([16]byte(key)).Seal(head.Buffer(), nonce[:], p.message, nil)
	var keys []nassec.Keys
	s.outline, keys = p.outline(s.outline[:0], u.id, m.Data, as)
	*m = standby{prepare: prepare{move: m.move, State: s.state, Data: s.outline}, Seal: as}
	if as == KeysInTheClear {
		m.Claim = secret.Claim()
		return
	}
	m.Roamer = p.asRoamer(u)
	m.Number, m.Keys = hideNumber(m.Number), peer.SealKeys(keys, key, p.drawNonce(), p.digest(p.self, m))
}

// AskRescue is AskVector for a copy that is Sealed, and the first message of a stranger that may be its UE. If it is also given that
// one's ciphered answer to the challenge, Deciphered follows instead.
func (p *Proxy) AskRescue(now mono.Time, c Copy, number uint64, first, ciphered []byte) {
	p.now = now
	if d := p.readDormant(c); d != nil {
		held := session.Ref{ID: c.Session, Epoch: phone.SessionOf(d.State).Epoch}
		p.askHome(c.Session, &peer.AskRescue{Held: held, Number: number, Digest: p.digest(d.from, d.standby), Keys: d.Keys, First: first, Ciphered: ciphered})
	}
}

// Unseal opens a copy, and returns its Data of Remember. It returns nil if that is not sealed under the key, or if the edge has a later UE of its own.
func (p *Proxy) Unseal(c Copy, key session.Key) []byte {
	d, _ := p.copyNamed(c)
	if d == nil || d.Seal == Unsealed {
		return nil
	}
	state := wire.Reader(d.State)
	new(session.Ref).Code(&state)
	var nonce [peer.NonceBytes]byte
	state.Fixed(nonce[:])
	opened := new(standby)
	plain, err := gcm.New([16]byte(key)).Open(nil, nonce[:], state.Buffer(), nil)
	if err != nil || wire.Decode(plain, opened) != nil || opened.Session != c.Session {
		return nil
	}
	d.standby = opened
	p.keepDormants(c.Session, d)
	p.announceDormant(d)
	return opened.Data
}
