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
	case from != b.anchor && (f.Epoch != b.Epoch || from != b.Source && from != p.self.Shard()):
		p.count(droppedStale)
	case !p.leased(b):
		p.count(droppedNoLease)
	case b.Phase == serving.Serving:
		p.deliver(b, f.number, f.ip)
		if from == b.anchor && f.number != 0 {
			p.voiceFromAnchor(b, f.kind == kindCopied)
		}
	case b.Phase == serving.Staged:
		p.keep(b, kept{number: f.number, ip: f.ip})
	case flaw.On(flaw.Fencing):
		p.deliver(b, 0, f.ip)
	case b.Phase == serving.Released:
		next := frame{kind: kindDownlink, number: f.number, Ref: session.Ref{ID: b.ID, Epoch: b.Grant.Epoch}, ip: f.ip}
		p.send(p.pick(b.Grant.Target, b.Address), &next)
	default:
		p.count(droppedStale)
	}
}

// deliver meters a packet and sends it to the phone.
func (p *Path) deliver(b *bearer, n session.Number, ip session.Packet) {
	if !b.voice.First(n) {
		p.count(droppedCopy)
		return
	}
	if !p.admit(b, down, ip) {
		return
	}
	if h, ok := b.header(radio.KindPacket); ok {
		p.count(packetsDown)
		p.radio.Packet(radio.Path{To: b.Radio, Node: p.self}, b.crypto(), h, n, ip)
	}
}
