package phone

import (
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/radio"
)

const (
	attachRetry  = 700 * time.Millisecond
	refusedRetry = 200 * time.Millisecond
	// deniedRetry follows a refusal that only the operator can lift.
	deniedRetry = 2 * time.Second
	// attachTries is how often one core is asked before another is.
	attachTries = 4
	// A phone whose sessions keep ending within backoffResetAfter waits before it attaches again, longer each
	// time: another device may have its SIM. It does not wait the first freeRestarts times.
	backoffResetAfter = 4 * time.Minute
	freeRestarts      = 2
	firstBackoff      = time.Second
	mostDoublings     = 6
)

// attachBackoff counts the sessions that the network has ended in quick succession.
type attachBackoff struct {
	endedAt mono.Time
	endings uint8
}

// wait notes one more, and returns how long to stay away.
func (o *attachBackoff) wait(now mono.Time) time.Duration {
	if now.Sub(o.endedAt) > backoffResetAfter {
		o.endings = 0
	}
	o.endedAt, o.endings = now, min(o.endings, freeRestarts+mostDoublings)+1
	if o.endings <= freeRestarts {
		return 0
	}
	return firstBackoff << (o.endings - freeRestarts - 1)
}

type attaching struct {
	request  radio.Attach
	response radio.Response
}

// Attach starts a new session, in place of any that the phone has, and keeps trying.
func (b *Beam) Attach(now mono.Time, i Index) {
	if p := b.at(now, i); p.state != off {
		p.abandoned, p.withdrawBy = p.mayHaveSession(), 0
		p.end(session.CauseNone)
		p.identify(0)
	}
}

// startAfresh follows the end of a session that the phone was trying to resume.
func (p *phone) startAfresh() {
	p.end(session.CauseSessionGone)
	p.abandoned = false
	if p.withdrawBy == 0 && p.relayed == nil { // a UE registers again by itself
		p.identify(p.attachBackoff.wait(p.now))
	}
}

// end drops the phone's session.
func (p *phone) end(cause session.Cause) {
	p.dropAddress(cause)
	p.forget()
}

func (p *phone) dropAddress(cause session.Cause) {
	if p.address != 0 {
		p.emit(Event{Kind: Ended, Address: p.address, Cause: cause})
		p.address = 0
	}
}

// identify begins an attach, after a wait.
func (p *phone) identify(wait time.Duration) {
	var ephemeral [32]byte
	_, _ = p.entropy.Read(ephemeral[:]) // ChaCha8 never fails
	t := p.cfg.Topology
	if len(p.beacons) > 0 {
		p.tune(p.beacons[0].Core)
	}
	p.newRequest(radio.Attach{Home: p.sim.Home, SUCI: aka.Conceal(p.sim.IMSI, len(t.MNC), t.HomeKey, ephemeral)})
	p.tries, p.retryAt = 0, p.now.Add(wait)
	p.step()
}

// newRequest readies a new transaction.
func (p *phone) newRequest(m radio.Attach) {
	p.abandoned = p.abandoned || p.state == responding
	p.forget()
	m.Rates = true
	if p.relayed == nil { // an application can dial only once its phone has an address, so a barred one asks for that ahead
		m.Emergency, m.Dialling = p.cfg.Topology.HasEmergency(), p.cfg.ForEmergency
	}
	m.Transaction = p.random.Uint64() | 1
	p.state, p.attaching, p.byTransaction[m.Transaction] = identifying, &attaching{request: m}, p
}

func (p *phone) askToAttach() {
	if len(p.beacons) == 0 {
		return // Cover wakes it
	}
	// The home may grant the session at the core that has gone, or may have granted it under keys that somebody else chose.
	if p.state == responding && (!p.covered(p.node.Core()) || p.tries >= 2*attachTries || p.hasLostKeys()) {
		p.newRequest(p.attachAgain())
		p.tries = 0
	}
	if !p.covered(p.node.Core()) || p.state == identifying && p.tries > 0 && p.tries%attachTries == 0 {
		p.tune(p.nextCore())
	} else if p.tries > 0 {
		p.turnToNextReplica()
		p.skipSilentReplica()
	}
	switch {
	case p.now < p.deafUntil:
		p.retry(p.deafUntil)
		return
	case p.state == identifying:
		p.sendClear(p.node, &p.request)
	default:
		p.sendClear(p.node, &p.response)
	}
	p.retry(p.now.Add(p.vary(attachRetry << min(p.tries/2, 2))))
}

// skipSilentReplica saves an early retry from a replica that is not on the air, if the next one is.
// Later retries go to every replica in turn, since a silent one may only be idle.
func (p *phone) skipSilentReplica() {
	next := p.node.Shard().Node((p.node.Replica() + 1) % p.shardSize())
	if p.tries < attachTries-1 && p.now.Sub(p.monitor.replica(p.node).heardAt) > signalPatience && p.now.Sub(p.monitor.replica(next).heardAt) <= signalPatience {
		p.turnToNextReplica()
	}
}

// attachAgain returns the phone's request without its transaction or any AUTS.
func (p *phone) attachAgain() radio.Attach {
	m := p.request
	m.Resync, m.RAND, m.AUTS = false, [16]byte{}, [14]byte{}
	return m
}

func (p *phone) challenged(m *radio.Challenge) {
	if p.relayed != nil {
		p.relayChallenge(m)
		return
	}
	answer := aka.Respond(aka.Keys{K: p.sim.K, OPc: p.sim.OPc}, p.sim.SQN, m.RAND, m.AUTN, p.network)
	p.sim.SQN = answer.SQN
	switch answer.Outcome {
	case aka.Accepted:
		kamf := session.RootKey(aka.KAMF(aka.KSEAF(answer.KAUSF, p.network), p.sim.IMSI))
		p.root = kamf.Fresh(p.request.Transaction)
		p.respond(m.Session, answer.RESStar, p.last.Seal(&p.root))
	case aka.SyncFailure:
		p.resync(m.RAND, answer.AUTS)
	default:
		p.attachRefused(session.CauseAuthentication)
	}
}

// respond answers the challenge for a session.
func (p *phone) respond(id session.ID, resStar [16]byte, last session.SealedSpend) {
	delete(p.byTransaction, p.request.Transaction)
	p.id = id
	p.bySession.Put(p.id, p)
	p.response = radio.Response{Session: id, Cell: p.cell, RESStar: resStar, Transaction: p.request.Transaction, Last: last}
	asked := p.node
	p.tune(p.node.Core())
	if p.node.Shard() == asked.Shard() { // that replica has just shown that it works
		p.use(asked.Shard(), p.replicas.With(0, asked.Replica()))
	}
	p.enter(responding)
}

// resync asks for a new challenge, after the SIM has refused the SQN of one.
func (p *phone) resync(rand [16]byte, auts [14]byte) {
	m := p.attachAgain()
	m.Resync, m.RAND, m.AUTS = true, rand, auts
	p.newRequest(m)
	p.enter(identifying)
}

func (p *phone) attachRefused(cause session.Cause) {
	if p.relayed != nil && p.relayed.challenge != nil { // it refuses a repeat of the request that has been answered
		return
	}
	p.emit(Event{Kind: Refused, Cause: cause})
	wait := refusedRetry
	switch cause {
	case session.CauseAwaitingOwner, session.CauseHomeBusy:
		return
	case session.CauseHomeUnreachable, session.CauseDraining:
		if p.state == responding && p.tries >= attachTries {
			p.newRequest(p.attachAgain())
		}
		wait <<= min(p.tries/attachTries, 2)
	default:
		if cause != session.CauseChallengeExpired {
			wait = deniedRetry
		}
		p.newRequest(p.attachAgain())
	}
	p.retryAt = p.now.Add(p.vary(wait))
	p.wake(p.retryAt)
}
