package anchorpath

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/dataplane/admission"
	"baton/internal/model/session"
	"baton/internal/protocol/frame"
)

// inFlightFor is how long after a refusal the call's last frames may still come from the shard that made it.
const inFlightFor = 300 * time.Millisecond

// refusals is the calls that serving shards have no place for. Their voice stops here, before it costs a feeder anything.
type refusals struct {
	at      map[refusal]mono.Time
	sweptAt mono.Time
}

type refusal struct {
	address session.Address
	by      session.ShardID
}

// takePlace takes the word of a session's owner, or of the target of its handover.
func (p *Path) takePlace(from session.ShardID, f *frame.Frame) {
	r := p.routes.at(f.Address)
	switch {
	case r == nil:
	case f.Admission == frame.Refused:
		p.refusals.sweep(p.links.Now)
		p.refusals.at[refusal{r.Address, from}] = p.links.Now
		r.refused = true
	case f.Admission == frame.Admitted:
		delete(p.refusals.at, refusal{r.Address, from})
	}
}

// withholds reports whether a shard has refused the call of a route.
func (p *Path) withholds(r *route, to session.ShardID) bool {
	if !r.refused {
		return false
	}
	at, refused := p.refusals.at[refusal{r.Address, to}]
	return refused && p.links.Now.Sub(at) < admission.RefusalLasts
}

// takeVoiceAsAdmission follows a route's uplink voice, which its owner would not carry with no place. Its word of that may have been lost.
func (p *Path) takeVoiceAsAdmission(r *route) {
	key := refusal{r.Address, r.Owner}
	if at, refused := p.refusals.at[key]; refused && p.links.Now.Sub(at) > inFlightFor {
		delete(p.refusals.at, key)
	}
}

// sweep forgets the refusals that have lapsed, if it has not lately.
func (t *refusals) sweep(now mono.Time) {
	if now.Sub(t.sweptAt) < admission.RefusalLasts {
		return
	}
	t.sweptAt = now
	for key, at := range t.at {
		if now.Sub(at) >= admission.RefusalLasts {
			delete(t.at, key)
		}
	}
}
