package driver

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/wire"
	"baton/internal/control/anchor"
	"baton/internal/control/serving"
	"baton/internal/control/shard"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

const (
	// Phones' signals gather for signalEvery before they wake the control loop.
	signalEvery = 10 * time.Millisecond
	signalBatch = 512
	// Usage waits longer in orbit, where the log does not keep it waiting long.
	usageInOrbitEvery = 40 * time.Millisecond
)

// signals is the control loop as the packet path sees it: a forward.Control.
type signals struct{ *PacketLoop }

// submit has the control loop do something by then.
func (l *PacketLoop) submit(t task, by mono.Time) {
	l.signals, l.submitAt = append(l.signals, t), min(l.submitAt, by)
}

// offer is submit, but drops the task if too many signals wait.
func (l *PacketLoop) offer(t task, by mono.Time) {
	if l.control.signals.len() >= l.control.maxTasks {
		l.shed++
		return
	}
	l.submit(t, by)
}

// pass gives the control loop a message in this turn, unless too many wait. Any but a request for a secret goes ahead of all signals.
func (l *PacketLoop) pass(from session.NodeID, msg []byte) {
	gathered, waiting := &l.messages, &l.control.tasks
	if peer.AsksSecret(msg) {
		gathered, waiting = &l.secrets, &l.control.secrets.mailbox
	}
	if waiting.len() >= l.control.maxTasks {
		l.shed++
		return
	}
	arrivedAt := l.now.Add(-l.waited)
	*gathered, l.submitAt = append(*gathered, func(s *shard.Shard) { s.ReceiveSince(arrivedAt, from, msg) }), l.now
}

func (l *PacketLoop) submitTasks() {
	l.control.signals.put(l.signals...)
	l.control.secrets.put(l.secrets...)
	clear(l.signals)
	clear(l.secrets)
	l.signals, l.secrets, l.submitAt = l.signals[:0], l.secrets[:0], mono.Never
	l.submitMessages()
}

func (l *PacketLoop) submitMessages() {
	l.control.submit(l.messages...)
	clear(l.messages)
	l.messages = l.messages[:0]
}

func (l signals) after(wait time.Duration, t task) { l.offer(t, l.now.Add(wait)) }

func (l signals) replica() uint8 { return uint8(l.self.Replica()) }

func (l signals) signal(m wire.Coder, wait time.Duration) {
	l.after(wait, func(s *shard.Shard) { s.Signal(m) })
}

func (l signals) usageWait() time.Duration {
	if l.inOrbit {
		return usageInOrbitEvery
	}
	return signalEvery
}

func (l signals) Relay(r *peer.Relay) {
	wait := signalEvery
	if _, resumes := r.Message.(*radio.Resume); resumes { // the phone has no core meanwhile
		wait = 0
	}
	l.after(wait, func(s *shard.Shard) { s.Relay(r) })
}

func (l signals) Prepare(r session.Ref, m radio.Prepare) {
	l.signal(&serving.Prepare{Ref: r, Prepare: m}, signalEvery)
}

func (l signals) Renounced(r session.Ref, ticket session.Ticket, at session.Endpoint, spent session.Spend) {
	l.signal(&serving.Renounced{Activate: serving.Activate{Ref: r, Ticket: ticket, Radio: at, Spent: spent}}, signalEvery)
}

func (l signals) Heard(r session.Ref, m radio.Heard, partner session.ID) {
	l.signal(&serving.Heard{Ref: r, Heard: m, Partner: partner, Carrier: l.replica()}, signalEvery)
}

func (l signals) Activated(r session.Ref, ticket session.Ticket, at session.Endpoint, spent session.Spend) {
	l.signal(&serving.Activate{Ref: r, Ticket: ticket, Radio: at, Spent: spent}, signalEvery)
}

func (l signals) Shown(r session.Ref, owner session.ShardID) {
	l.signal(&anchor.Shown{Route: peer.Route{Ref: r, Owner: owner}}, signalEvery)
}

func (l signals) Here(r session.Ref, waited time.Duration) {
	l.signal(&serving.Here{Ref: r, Waited: waited}, signalEvery)
}

func (l signals) Relocated(r session.Ref, cell session.Cell) {
	l.signal(&peer.Relocated{Ref: r, Cell: cell}, signalEvery)
}

func (l signals) Leave(r session.Ref, detach bool, spent session.Spend, open session.OpenUplink) {
	surrender := serving.Surrender{Ref: r, Detach: detach, Spent: spent}
	if open == (session.OpenUplink{}) {
		l.signal(&surrender, signalEvery)
	} else {
		l.signal(&serving.OpenSurrender{Surrender: surrender, Open: open}, signalEvery)
	}
}

func (l signals) Troubled(id session.ID, m *radio.Trouble) {
	l.after(signalEvery, func(s *shard.Shard) { s.Troubled(id, m) })
}

func (l signals) Text(m wire.Coder) {
	l.after(signalEvery, func(s *shard.Shard) { s.Text(m) })
}

func (l signals) Submit(b peer.Bill) {
	l.signal(&serving.Submit{Bill: b, Carrier: l.replica()}, l.usageWait())
}

// Save is never shed: a phone that has been switched off does not repeat its counts.
func (l signals) Save(r session.Reading) {
	l.submit(func(s *shard.Shard) { s.SaveReading(r) }, l.now.Add(l.usageWait()))
}
