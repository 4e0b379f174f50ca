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
	// A home answers in order. So a request is not repeated while it answers earlier ones, unless it has then been silent for homeStalls.
	// The answer to a repeat shows nothing of that. It would keep those that were lost with it from being repeated.
	homeStalls = time.Second
)

// secretBatch is the requests that wait. A phone repeats one that a takeover loses.
type secretBatch struct {
	requests      []*peer.AskSecret
	dueAt, lastAt mono.Time
	homes         map[session.ShardID]homeProgress
}

// sentRequest is an arrival's request that has gone to the home with a batch. It is zero unless that has yet to answer.
type sentRequest struct {
	at       mono.Time
	repeated bool
}

// homeProgress is how far a home has come with the batches, and when it last answered.
type homeProgress struct{ askedAt, answeredAt mono.Time }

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
		if a := p.awaiterOf(m.Held.ID, m.Number); a != nil && !p.waitsAtHome(m.Held.ID, a) {
			a.request = sentRequest{p.now, a.request.at != 0}
			p.askForSecret(m)
		}
	}
	clear(b.requests)
	b.requests = b.requests[:0]
	return mono.Never
}

// awaiterOf returns the arrival that waits for the answer to a request. It is nil if that has been cancelled, and the next would need a spare.
func (p *Proxy) awaiterOf(id session.ID, number uint64) *arrival {
	if i, awaits := p.beam.AwaitsSecret(id, number); awaits {
		return p.ues[i].arrival
	}
	return nil
}

// waitsAtHome reports whether an arrival's request has been sent, and its home has yet to come to it.
func (p *Proxy) waitsAtHome(id session.ID, a *arrival) bool {
	home := p.secrets.homes[p.topology.Issuer(id)]
	return home.answeredAt != 0 && home.askedAt <= a.request.at && p.now.Sub(home.answeredAt) < homeStalls
}

func (p *Proxy) askForSecret(m *peer.AskSecret) {
	p.figures[secretsAsked]++
	p.askHome(m.Held.ID, m)
}

func (p *Proxy) secretGiven(from session.NodeID, m *peer.Secret, creditIsSafe bool) {
	if p.topology.MayHold(from.Shard(), m.Grant.ID) {
		p.leaders[from.Shard()] = from.Replica()
		if a := p.awaiterOf(m.Grant.ID, m.Number); a != nil {
			if homes, home := p.secrets.homes, p.topology.Issuer(m.Grant.ID); a.request.at != 0 && !a.request.repeated {
				homes[home] = homeProgress{max(homes[home].askedAt, a.request.at), p.now}
			}
			a.request = sentRequest{}
		}
		p.beam.TakeSecret(p.now, m, creditIsSafe)
	}
}
