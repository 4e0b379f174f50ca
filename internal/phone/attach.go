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
	// A phone whose sessions keep ending within ousterPatience waits before it attaches again, longer each
	// time: another device may have its SIM. It does not wait the first freeOusters times.
	ousterPatience = 4 * time.Minute
	freeOusters    = 2
	ousterWait     = time.Second
	mostDoublings  = 6
)

// ousters counts the sessions that the network has ended in quick succession.
type ousters struct {
	oustedAt mono.Time
	ousted   uint8
}

// wait notes one more, and returns how long to stay away.
func (o *ousters) wait(now mono.Time) time.Duration {
	if now.Sub(o.oustedAt) > ousterPatience {
		o.ousted = 0
	}
	o.oustedAt, o.ousted = now, min(o.ousted, freeOusters+mostDoublings)+1
	if o.ousted <= freeOusters {
		return 0
	}
	return ousterWait << (o.ousted - freeOusters - 1)
}

type attaching struct {
	request  radio.Attach
	response radio.Response
}

// Attach starts a new session, in place of any that the phone has, and keeps trying.
func (b *Beam) Attach(now mono.Time, i Index) {
	if p := b.at(now, i); p.state != off {
		p.abandoned, p.withdrawBy = p.mayHaveSession(), 0
		b.end(p, session.CauseNone)
		b.identify(p, 0)
	}
}

// startAfresh follows the end of a session that the phone was trying to resume.
func (b *Beam) startAfresh(p *phone) {
	b.end(p, session.CauseSessionGone)
	p.abandoned = false
	if p.withdrawBy == 0 && p.relayed == nil { // a UE registers again by itself
		b.identify(p, p.ousters.wait(b.now))
	}
}

// end drops the phone's session.
func (b *Beam) end(p *phone, cause session.Cause) {
	b.dropAddress(p, cause)
	b.forget(p)
}

func (b *Beam) dropAddress(p *phone, cause session.Cause) {
	if p.address != 0 {
		b.emit(p, Event{Kind: Ended, Address: p.address, Cause: cause})
		p.address = 0
	}
}

// identify begins an attach, after a wait.
func (b *Beam) identify(p *phone, wait time.Duration) {
	var ephemeral [32]byte
	_, _ = b.entropy.Read(ephemeral[:]) // ChaCha8 never fails
	t := b.cfg.Topology
	if len(p.beacons) > 0 {
		b.tune(p, p.beacons[0].Core)
	}
	b.request(p, radio.Attach{Home: p.sim.Home, SUCI: aka.Conceal(p.sim.IMSI, len(t.MNC), t.HomeKey, ephemeral)})
	p.tries, p.retryAt = 0, b.now.Add(wait)
	b.step(p)
}

// request readies a new transaction.
func (b *Beam) request(p *phone, m radio.Attach) {
	p.abandoned = p.abandoned || p.state == responding
	b.forget(p)
	if p.relayed == nil { // an application can dial only once its phone has an address, so a barred one asks for that ahead
		m.Emergency = b.cfg.Topology.HasEmergency()
	}
	m.Transaction = b.random.Uint64() | 1
	p.state, p.attaching, b.byTransaction[m.Transaction] = identifying, &attaching{request: m}, p
}

func (b *Beam) askToAttach(p *phone) {
	if len(p.beacons) == 0 {
		return // Cover wakes it
	}
	// The home may grant the session at the core that has gone, or may have granted it under keys that somebody else chose.
	if p.state == responding && (!p.covered(p.node.Core()) || p.tries >= 2*attachTries) {
		b.request(p, p.attachAgain())
		p.tries = 0
	}
	if !p.covered(p.node.Core()) || p.state == identifying && p.tries > 0 && p.tries%attachTries == 0 {
		b.tune(p, p.nextCore())
	} else if p.tries > 0 {
		b.turnToNextReplica(p)
		b.skipSilentReplica(p)
	}
	switch {
	case b.now < p.deafUntil:
		b.retry(p, p.deafUntil)
		return
	case p.state == identifying:
		b.writer.Clear(b.path(p.node), &p.request)
	default:
		b.writer.Clear(b.path(p.node), &p.response)
	}
	b.retry(p, b.now.Add(b.vary(attachRetry<<min(p.tries/2, 2))))
}

// skipSilentReplica saves an early retry from a replica that is not on the air, if the next one is.
// Later retries go to every replica in turn, since a silent one may only be idle.
func (b *Beam) skipSilentReplica(p *phone) {
	next := p.node.Shard().Node((p.node.Replica() + 1) % b.shardSize(p))
	if p.tries < attachTries-1 && b.now.Sub(b.stationOf(p.node).heardAt) > signalPatience && b.now.Sub(b.stationOf(next).heardAt) <= signalPatience {
		b.turnToNextReplica(p)
	}
}

// vary spreads retries, so that phones that failed together do not return together.
func (b *Beam) vary(d time.Duration) time.Duration {
	return d + time.Duration(b.random.Int64N(int64(d/2)))
}

// attachAgain returns the phone's request without its transaction or any AUTS.
func (p *phone) attachAgain() radio.Attach {
	m := p.request
	m.Resync, m.RAND, m.AUTS = false, [16]byte{}, [14]byte{}
	return m
}

func (b *Beam) challenged(p *phone, m *radio.Challenge) {
	if p.relayed != nil {
		b.relayChallenge(p, m)
		return
	}
	answer := aka.Respond(aka.Keys{K: p.sim.K, OPc: p.sim.OPc}, p.sim.SQN, m.RAND, m.AUTN, b.network)
	p.sim.SQN = answer.SQN
	switch answer.Outcome {
	case aka.Accepted:
		kamf := session.RootKey(aka.KAMF(aka.KSEAF(answer.KAUSF, b.network), p.sim.IMSI))
		p.root = kamf.Fresh(p.request.Transaction)
		b.respond(p, m.Session, answer.RESStar, p.last.Seal(&p.root))
	case aka.SyncFailure:
		b.resync(p, m.RAND, answer.AUTS)
	default:
		b.attachRefused(p, session.CauseAuthentication)
	}
}

// respond answers the challenge for a session.
func (b *Beam) respond(p *phone, id session.ID, resStar [16]byte, last session.SealedSpend) {
	delete(b.byTransaction, p.request.Transaction)
	p.id = id
	b.bySession.Put(p.id, p)
	p.response = radio.Response{Session: id, Cell: p.cell, RESStar: resStar, Transaction: p.request.Transaction, Last: last}
	asked := p.node
	b.tune(p, p.node.Core())
	if p.node.Shard() == asked.Shard() { // that replica has just shown that it works
		p.use(asked.Shard(), p.replicas.With(0, asked.Replica()))
	}
	b.enter(p, responding)
}

// resync asks for a new challenge, after the SIM has refused the SQN of one.
func (b *Beam) resync(p *phone, rand [16]byte, auts [14]byte) {
	m := p.attachAgain()
	m.Resync, m.RAND, m.AUTS = true, rand, auts
	b.request(p, m)
	b.enter(p, identifying)
}

func (b *Beam) attachRefused(p *phone, cause session.Cause) {
	if p.relayed != nil && p.relayed.challenge != nil { // it refuses a repeat of the request that has been answered
		return
	}
	b.emit(p, Event{Kind: Refused, Cause: cause})
	wait := refusedRetry
	switch cause {
	case session.CauseAwaitingOwner, session.CauseHomeBusy:
		return
	case session.CauseHomeUnreachable, session.CauseDraining:
		if p.state == responding && p.tries >= attachTries {
			b.request(p, p.attachAgain())
		}
		wait <<= min(p.tries/attachTries, 2)
	default:
		if cause != session.CauseChallengeExpired {
			wait = deniedRetry
		}
		b.request(p, p.attachAgain())
	}
	p.retryAt = b.now.Add(b.vary(wait))
	b.wake(p, p.retryAt)
}
