package proxy

import (
	"slices"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/network/mesh"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
	"baton/internal/protocol/radio"
)

// Identity is who a UE says that it is: a SUCI, or an IMSI that the edge knows from an earlier registration.
type Identity struct {
	Scheme    aka.Scheme
	Output    []byte
	IMSI      session.IMSI   // in place of those two, unless it is empty
	Home      session.CoreID // the routing indicator; zero makes the homes search
	Emergency bool           // see radio.Attach
}

// Register begins a UE's 5G-AKA. Its session begins as soon as the home has the right answer, in place of any that it had.
func (p *Proxy) Register(now mono.Time, who Identity, cell session.Cell) UE {
	p.now = now
	p.figures[registrations]++
	attach, ok := p.attachFor(who)
	if !ok {
		u := &ue{id: UE(p.nextSerial())<<indexBits | (1<<indexBits - 1)}
		p.figures[registrationsRefused]++
		p.emit(u, Event{Kind: Ended, Cause: session.CauseBadSUCI})
		return u.id
	}
	u := p.add(p.beam.AddRelayed(now, attach, cell, p.core), registering)
	p.setDeadline(u, homePatience)
	return u.id
}

// attachFor returns the request for an identity, or false if that is malformed or not allowed.
// The edge's core hears the request in clear, so the edge conceals an IMSI as a SIM would.
func (p *Proxy) attachFor(who Identity) (radio.Attach, bool) {
	t, m := p.topology, radio.Attach{Home: who.Home, Emergency: who.Emergency}
	switch {
	case who.IMSI != session.IMSI{}:
	case who.Scheme == aka.ProfileA || who.Scheme == aka.ProfileB:
		m.SUCI, m.ProfileB = slices.Clone(who.Output), who.Scheme == aka.ProfileB
		return m, len(m.SUCI) <= aka.MaxSchemeOutput
	case who.Scheme != aka.Null || !t.Access.NullScheme:
		return m, false
	default:
		var err error
		who.IMSI, err = aka.RevealNull(t.MCC, t.MNC, who.Output)
		if err != nil {
			return m, false
		}
	}
	var ephemeral [32]byte
	_, _ = p.entropy.Read(ephemeral[:]) // ChaCha8 never fails
	mnc := t.MNC
	if partner := t.PartnerOf(who.IMSI.String()); partner != nil {
		mnc, m.Partner = partner.MNC, partner.Name
	}
	m.SUCI = aka.Conceal(who.IMSI, len(mnc), t.HomeKey, ephemeral)
	return m, m.SUCI != nil
}

// Answer passes on the UE's RES*.
func (p *Proxy) Answer(now mono.Time, id UE, resStar [16]byte) {
	if u := p.at(now, id); u != nil && u.phase == registering {
		p.setDeadline(u, homePatience)
		p.beam.Answer(now, id.index(), resStar)
	}
}

// Resync passes on the UE's synchronisation failure. A new challenge follows.
func (p *Proxy) Resync(now mono.Time, id UE, auts [14]byte) {
	if u := p.at(now, id); u != nil && u.phase == registering {
		p.setDeadline(u, homePatience)
		p.beam.Resync(now, id.index(), auts)
	}
}

func (p *Proxy) authenticated(m *peer.Authenticated) {
	i, fresh := p.beam.Authenticated(p.now, m)
	if fresh && p.ues[i].phase == registering {
		p.ues[i].imsi = m.IMSI
		p.emit(p.ues[i], Event{Kind: Authenticated, IMSI: m.IMSI, KAMF: m.KAMF})
	}
}

// served follows a core's first answer, to a registration, a commit or a search.
func (p *Proxy) served(u *ue) {
	if a := u.arrival; a != nil && (a.inCall || a.refused) {
		p.sendOnce(a.source, &inService{a.move})
	}
	if u.phase == registering {
		u.phase, u.deadline = resident, 0
	}
	kind := Changed
	if !u.attached {
		kind = Attached
	}
	u.attached = true
	p.noteServingCore(u)
	p.emitStanding(u, Event{Kind: kind})
}

// refused gives up at once what only the operator or the UE can put right. The phone tries again after any other refusal.
func (p *Proxy) refused(u *ue, cause session.Cause) {
	u.refusal = cause
	final := []session.Cause{session.CauseUnknownSubscriber, session.CauseBadSUCI, session.CauseAuthentication, session.CauseBarred, session.CausePoolExhausted}
	if u.phase == registering && slices.Contains(final, cause) || u.phase == incoming && cause == session.CauseDraining {
		p.later(func() { p.end(u, cause) })
	}
}

// Detach ends a UE's session, its registration or its handover to this edge. No event follows.
func (p *Proxy) Detach(now mono.Time, id UE) {
	if u := p.at(now, id); u != nil && u.phase != departed {
		p.letGo(u, session.CauseNone)
	}
}

// end lets a UE go, and tells the edge.
func (p *Proxy) end(u *ue, cause session.Cause) {
	if p.find(u.id) == nil || u.phase == closing || u.phase == departed {
		return
	}
	if u.phase == registering {
		p.figures[registrationsRefused]++
	}
	p.emit(u, Event{Kind: Ended, Cause: cause, IMSI: u.imsi})
	p.letGo(u, cause)
}

// letGo keeps a UE's phone only until its session has ended and its counts are saved.
func (p *Proxy) letGo(u *ue, cause session.Cause) {
	if u.phase == committing {
		p.commit(u)
	}
	if u.phase == incoming {
		p.reject(u, cause, nil)
		return
	}
	u.phase, u.data = closing, nil
	p.beam.Hold(u.id.index())
	p.beam.Discard(u.id.index(), session.AllNetworks)
	p.cancel(u)
	p.beam.Detach(p.now, u.id.index())
	p.close(u)
}

func (p *Proxy) close(u *ue) {
	if u.session != 0 && !slices.Contains(p.closing[u.session], u) {
		p.closing[u.session] = append(p.closing[u.session], u)
	}
	u.phase, u.closeBy = closing, p.now.Add(closePatience)
	p.keepOwn(u)
	p.endStandby(u)
	p.setDeadline(u, closeEvery)
}

// tendClosing removes a UE whose phone has no more to do. It waits for its counts, and for its session's end, for as long as the home would take them.
func (p *Proxy) tendClosing(u *ue) {
	i, giveUpAt := u.id.index(), u.closeBy
	if p.beam.Unsaved(i) {
		giveUpAt = giveUpAt.Add(countsLast)
	} else if p.beam.OwesGoodbye(i) {
		giveUpAt = giveUpAt.Add(session.AddressLifetime)
	}
	switch {
	case p.beam.Idle(i) && !p.beam.Unsaved(i) && (u.arrival == nil || u.arrival.answered):
		p.remove(u)
	case p.now < giveUpAt:
		p.setDeadline(u, closeEvery)
	default:
		if p.beam.Unsaved(i) {
			p.figures[countsAbandoned]++
		}
		p.remove(u)
	}
}

// flushAsked answers a home that holds credit for what this edge may have sent a UE.
func (p *Proxy) flushAsked(from session.NodeID, m *peer.AskFlushed) {
	if p.Restoring() || !p.topology.MayHold(from.Shard(), m.ID) {
		return
	}
	switch u := p.withSession(m.ID); {
	case u == nil || u.phase == incoming || u.phase == committing || p.beam.Standing(u.id.index()).Epoch > m.Epoch:
	case u.phase == resident:
		p.checkWithHome(u)
		return
	default:
		return
	}
	if !slices.ContainsFunc(p.closing[m.ID], func(u *ue) bool { return p.beam.Unsaved(u.id.index()) }) {
		p.mesh.Send(p.now, from, mesh.Bulk, peer.EdgeMessage(&peer.Flushed{Ref: m.Ref}))
	}
}

// Saved reports whether a core is known to have saved every UE's counts of bytes.
func (p *Proxy) Saved() bool {
	return p.SavedOf(false) && p.SavedOf(true)
}

// SavedOf is Saved for the UEs that have been handed to another edge, or else for all others. The former hand in their counts
// only once they have stopped lingering, which no call should wait for: their targets have the same counts.
func (p *Proxy) SavedOf(leavers bool) bool {
	return !p.Restoring() && !slices.ContainsFunc(p.ues, func(u *ue) bool {
		return u != nil && u.holdsBooks() && u.hasLeft() == leavers && p.beam.Unsaved(u.id.index())
	})
}

func (u *ue) hasLeft() bool { return u.phase == departed || u.phase == closing && u.leftAt != 0 }

// holdsBooks reports whether it is this edge that has to report the UE's counts.
func (u *ue) holdsBooks() bool {
	return u.phase == closing || u.phase == resident && !u.frozen || u.phase == departed
}

// Stop precedes the end of the process. It closes the books of the UEs that are not in calls, and with calls of those too. Such a UE sends and
// takes no more packets, and its counts are saved at once. Stop reports whether they all are, but for those that have left.
// Keep turning, and call it again, until then.
func (p *Proxy) Stop(now mono.Time, calls bool) (saved bool) {
	p.RestoreAll(now)
	saved = true
	for _, u := range p.ues {
		if u != nil && u.holdsBooks() && (calls || !p.beam.InCall(now, u.id.index())) {
			p.closeBooks(u)
			saved = saved && (u.hasLeft() || !p.beam.Unsaved(u.id.index()))
		}
	}
	return saved
}

func (p *Proxy) closeBooks(u *ue) {
	p.beam.CloseBooks(p.now, u.id.index())
	if p.beam.HasUnproven(u.id.index()) {
		p.afterProof(u, func() { p.closeBooks(u) })
	}
}
