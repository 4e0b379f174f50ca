package servingpath

import (
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

const (
	// A key is replaced before either end has sealed 2^27 records under it, as the mesh's are: see RFC 9001 appendix B.1.
	// That interrupts the phone for a moment, so it is done early if there is no call to hear it.
	wornInCall = 1<<27 - 1<<22
	wornAtRest = 1 << 26
	// homeNearFor is how long after a home has renewed its lease it can be counted on for a new epoch.
	homeNearFor = time.Second
)

// renewKey surrenders a session whose key is worn. The phone resumes it at once, under a new epoch.
func (p *Path) renewKey(b *bearer) {
	sealed := max(b.counter, b.records.High())
	worn := sealed >= wornInCall || sealed >= wornAtRest && !p.within(inCall, b.traffic.voiceAt)
	if worn && b.Phase == session.Serving && p.within(homeNearFor, p.renewedAt[b.Lessor()]) {
		p.control.Leave(b.Ref(), false, b.spent(), p.openUplink(b))
	}
}

// packetCipher returns the bearer's expanded key.
func (b *bearer) packetCipher() radio.PacketCipher {
	if b.cipher == nil {
		b.cipher = radio.NewCipher(b.Key).Packets
	}
	return b.cipher
}

// open opens a record. A forged packet leaves no expanded key behind.
func (b *bearer) open(r *radio.Record) (body []byte, ok bool) {
	if r.Kind == radio.KindSignal {
		return r.Open(radio.Cipher{Key: b.Key})
	}
	first := b.cipher == nil
	body, ok = r.OpenWith(b.packetCipher())
	if first && !ok {
		b.cipher = nil
	}
	return body, ok
}
