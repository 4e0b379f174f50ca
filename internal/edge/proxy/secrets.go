package proxy

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/peer"
)

// Every move asks its home for a secret, and in a storm every edge asks every home. A request that came alone would cost the home's
// leader a datagram each way, and a large home has 20,000 a second. So the requests of moves with no call are gathered.
const (
	// Batches go at the multiples of askEvery, so that all lanes' share their datagrams. A home logs them no more often.
	askEvery = 40 * time.Millisecond
	// After askAloneAfter with no other, a request goes at once.
	askAloneAfter = 100 * time.Millisecond
)

// secretBatch is the requests that wait. A phone repeats one that a takeover loses.
type secretBatch struct {
	requests      []*peer.AskSecret
	dueAt, lastAt mono.Time
}

// askForSecretSoon has a request sent with the next batch.
func (p *Proxy) askForSecretSoon(m *peer.AskSecret) {
	b := &p.secrets
	if len(b.requests) == 0 {
		b.dueAt = p.now
		if p.now.Sub(b.lastAt) < askAloneAfter {
			b.dueAt = (p.now/mono.Time(askEvery) + 1) * mono.Time(askEvery)
		}
	}
	b.requests, b.lastAt = append(b.requests, m), p.now
}

// askForSecrets sends the batch if it is due, and returns when to call it again.
func (p *Proxy) askForSecrets() mono.Time {
	b := &p.secrets
	if len(b.requests) > 0 && p.now < b.dueAt {
		return b.dueAt
	}
	for _, m := range b.requests {
		if p.beam.AwaitsSecret(m) { // or its move has been cancelled, and the next would need a spare
			p.askForSecret(m)
		}
	}
	clear(b.requests)
	b.requests = b.requests[:0]
	return mono.Never
}

func (p *Proxy) askForSecret(m *peer.AskSecret) {
	p.figures[secretsAsked]++
	p.askHome(m.Held.ID, m)
}

func (p *Proxy) secretGiven(from session.NodeID, m *peer.Secret, creditIsSafe bool) {
	if p.topology.MayHold(from.Shard(), m.Grant.ID) {
		p.leaders[from.Shard()] = from.Replica()
		p.beam.TakeSecret(p.now, m, creditIsSafe)
	}
}
