package forward

import (
	"baton/internal/flaw"
	"baton/internal/radio"
	"baton/internal/serving"
	"baton/internal/session"
)

// downlink takes a packet for a phone: from its anchor, from this core, or
// from the source, which passes on what reaches it after the release.
func (p *Path) downlink(from session.ShardID, f *frame) {
	b := p.bearers[f.ID]
	switch {
	case b == nil || f.ip.Destination() != b.Address:
		p.count(droppedUnknown)
	case from != b.anchor && (f.Epoch != b.Epoch || from != p.self.Shard() && !p.passingOn(b, from)):
		p.count(droppedStale)
	case !p.leased(b):
		p.count(droppedNoLease)
	case b.Phase == serving.Serving:
		p.deliver(b, f.number, f.ip, f.spare)
		if from == b.anchor && f.number != 0 {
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

// deliver sends a packet to the phone, unless it has had a copy.
//
// Only the original is metered, also when it trails a spare that went in its
// place. Replicas that disagree on who carries the phone may then each send a
// copy, which the phone sorts out, but they cannot bill it twice.
func (p *Path) deliver(b *bearer, n session.Number, ip session.Packet, spare bool) {
	switch first := b.voice.First(n); {
	case !first:
		if p.count(droppedCopy); !spare && !b.spared.First(n) {
			b.spares -= min(b.spares, 1)
			p.admit(b, down, ip)
		}
		return
	case spare && b.spares < maxRepeats && b.entitled(ip):
		b.spares++
		b.spared.First(n)
	case spare || !p.admit(b, down, ip):
		return
	}
	if h, ok := b.header(radio.KindPacket); ok {
		p.count(packetsDown)
		p.radio.Packet(radio.Path{To: b.Radio, Node: p.self}, b.crypto(), h, n, ip)
	}
}
