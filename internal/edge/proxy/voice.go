package proxy

import (
	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// voiceOrdered passes on an order that has come by this edge's own core, if the UE is here.
func (p *Proxy) voiceOrdered(from session.NodeID, m *peer.VoiceOrder) {
	if u := p.withSession(m.Session); u != nil && u.phase == resident && from.Core() == p.core {
		p.emit(u, Event{Kind: VoiceOrdered, Edge: from, Voice: m})
	}
}

// AnswerVoice answers an order, by way of the node that brought it.
func (p *Proxy) AnswerVoice(now mono.Time, via session.NodeID, m *peer.VoiceOrder, outcome peer.VoiceOutcome) {
	p.mesh.Send(now, via, urgent, peer.EdgeMessage(&peer.VoiceAnswer{Asker: m.Asker, Ask: m.Ask, Outcome: outcome}))
}
