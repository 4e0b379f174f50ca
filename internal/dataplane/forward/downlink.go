package forward

import (
	"baton/internal/base/flaw"
	"baton/internal/control/serving"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// downlink takes a packet for a phone: from its anchor, from this core, or
// from the source, which passes on what reaches it after the release.
func (p *Path) downlink(from session.ShardID, f *frame) {
	b := p.bearers.Get(f.ID)
	switch {
	case b == nil || f.ip.Destination() != b.Address:
		p.count(droppedUnknown)
	case from != b.anchor && (f.Epoch != b.Epoch || from != p.self.Shard() && !p.passingOn(b, from)):
		p.count(droppedStale)
	case !p.leased(b):
		p.count(droppedNoLease)
	case b.Phase == serving.Serving && p.followStray(b, f):
	case f.kind == kindFenced:
		p.takeFenced(b, f)
	case b.Phase == serving.Serving:
		p.deliver(b, f.number, f.ip, f.spare)
		if from == b.anchor && f.ip.Voice() {
			p.voiceFromAnchor(b, f.kind == kindCopied)
		}
	case b.Phase == serving.Staged:
		p.keep(b, kept{number: f.number, ip: f.ip, spare: f.spare})
	case flaw.On(flaw.Fencing):
		p.deliver(b, 0, f.ip, false)
	case b.Phase == serving.Released:
		next := frame{kind: kindDownlink, spare: f.spare, number: f.number, Ref: session.Ref{ID: b.ID, Epoch: b.Grant.Epoch}, ip: f.ip}
		p.send(p.pick(b.Grant.Target, b.Address), &next)
	default:
		p.count(droppedStale)
	}
}

// passingOn reports whether a shard is the source, and may still have frames to pass on.
func (p *Path) passingOn(b *bearer, from session.ShardID) bool {
	return from == b.Source && (b.Phase == serving.Staged || p.now < b.passOnUntil)
}

// deliver sends a packet to the phone, unless it has had a copy. Replicas that
// disagree on who carries the phone may each send one, which the phone sorts out.
func (p *Path) deliver(b *bearer, n session.Number, ip session.Packet, spare bool) {
	voice := n
	if !ip.Voice() {
		voice = 0
	}
	switch {
	case !b.voice.First(voice):
		if p.count(droppedCopy); !spare && !p.meterOriginal(b, n, ip) {
			b.refuse(n)
		}
		return
	case spare && !b.sendSpare(n, ip):
		return
	case !spare && !p.admit(b, down, ip):
		b.refuse(n)
		return
	}
	if h, ok := b.header(radio.KindPacket); ok {
		p.count(packetsDown)
		p.radio.Packet(radio.Path{To: b.Radio, Node: p.self}, b.crypto(), h, voice, ip)
	}
}
