package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/radio"
)

// A relayed phone takes no ticket, since each epoch's secret must come from the home. So it leaves a shard that is being retired, or a
// refuge that it no longer needs, by a renunciation. It is served meanwhile, and renounces only once it has both the secret and the offer.

const (
	// reselectFor is how long it tries, until it is told to again.
	reselectFor = 3 * time.Second
	// snapshotLasts is longer than an edge waits to command a handover. A new epoch would end its target's grant.
	snapshotLasts = 10 * time.Second
)

// reselection is a served phone's search for another shard.
type reselection struct {
	core          session.CoreID
	until, sendAt mono.Time
	notBefore     mono.Time
}

func (p *phone) reselects() bool {
	return p != nil && p.relayed != nil && p.state == served && p.now < p.relayed.reselection.until
}

// askedCore returns the core at which the phone seeks an epoch.
func (p *phone) askedCore() session.CoreID {
	if p.reselects() {
		return p.relayed.reselection.core
	}
	return p.node.Core()
}

// ServingCore returns the core that last served a phone.
func (b *Beam) ServingCore(i Index) session.CoreID { return b.phone(i).servedBy.Core() }

// Reselect has a relayed phone move to the shard that a core would give its session, if it is free to.
func (b *Beam) Reselect(now mono.Time, i Index, core session.CoreID) { b.at(now, i).reselect(core) }

func (p *phone) reselect(core session.CoreID) {
	r := p.relayed
	inHandover := r.frozen || p.isLent() || p.now < r.reselection.notBefore
	if p.state != served || p.reselects() || inHandover || core != p.node.Core() && p.hopeless(core) {
		return
	}
	r.keyring, r.reselection = keyring{secret: r.secret}, reselection{core: core, until: p.now.Add(reselectFor)}
	p.attempt++
	p.askSecret()
}

// stepReselection asks for the offer, which does not come by itself if the grant was staged earlier.
func (p *phone) stepReselection() {
	if !p.reselects() || p.relayed.next == 0 {
		return
	}
	s, t := &p.relayed.reselection, p.cfg.Topology
	if shard := t.ServingShard(s.core, p.id); p.now >= s.sendAt && shard != 0 && shard != p.servedBy {
		s.sendAt = p.now.Add(signalPatience)
		m, replicas := p.resumeRequest(p.inCall(p.now)), p.address.Replicas(t.Replicas(shard))
		for leg := range session.Leg(session.Legs) {
			p.sendClear(shard.Node(replicas.Of(leg)), m)
		}
	}
	p.wake(max(s.sendAt, p.now.Add(callResumeRetry)))
}

// offeredElsewhere takes an offer for a phone that reselects.
func (p *phone) offeredElsewhere(from session.NodeID, m *radio.Offer) {
	wanted := from.Core() == p.askedCore() && from.Shard() != p.servedBy && m.Grant.Epoch > p.epoch && m.Version >= p.version
	if wanted && !p.awaitsSecret(from, m) && p.answers(from.Shard(), m) {
		p.leave(Event{})
		p.renounce(from, m)
	}
}

// holdReselection precedes a snapshot.
func (p *phone) holdReselection() {
	if r := p.relayed; p.reselects() {
		r.keyring = keyring{secret: r.secret}
	}
	p.relayed.reselection = reselection{notBefore: p.now.Add(snapshotLasts)}
}
