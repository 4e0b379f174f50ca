package home

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

const farAhead = 1 << 40

// doors are the two ways to a challenge. Each takes the last refusal, if there was one.
var doors = map[string]func(f *fixture, a Attach) Challenge{
	"radio": (*fixture).challenge,
	"AMF": func(f *fixture, a Attach) Challenge {
		q := &admin.NewVector{IMSI: imsi, ServingNetwork: f.founding.ServingNetwork(), Resync: a.Resync, RAND: a.RAND, AUTS: a.AUTS}
		f.leader.VetVector(f.now, q)
		v := f.Authentication.NewVector(q, f.leader.random16())
		f.leader.VectorMade(f.now, imsi, &v)
		return Challenge{RAND: v.RAND, AUTN: v.AUTN}
	},
}

var lifetimes = map[string]time.Duration{"radio": challengeLifetime, "AMF": admin.VectorLifetime}

func (f *fixture) refusalOf(c Challenge, sqn uint64) Attach {
	f.t.Helper()
	answer := f.answer(c, sqn)
	f.require(answer.Outcome == aka.SyncFailure, "a SIM at %d does not ask to resynchronise", sqn)
	return Attach{Resync: true, RAND: c.RAND, AUTS: answer.AUTS}
}

func TestOneResynchronisationBringsAHomeBackToItsSIM(t *testing.T) {
	for name, challenge := range doors {
		f := newFixture(t)
		f.sub().sqn = farAhead
		refusal := f.refusalOf(challenge(f, Attach{}), 64)
		f.require(f.answer(challenge(f, refusal), 64).Outcome == aka.Accepted, "%s: the SIM refuses the second challenge too", name)
		before := f.sub().sqn
		challenge(f, refusal)
		f.require(f.sub().sqn > before, "%s: the same AUTS has counted twice", name)
	}
}

// An AMF tries five times, 6 s apart.
func TestTheAUTSOfAnAMFsLastTryCounts(t *testing.T) {
	f, challenge := newFixture(t), doors["AMF"]
	f.sub().sqn = farAhead
	refusal := f.refusalOf(challenge(f, Attach{}), 64)
	f.run(30 * time.Second)
	f.require(f.answer(challenge(f, refusal), 64).Outcome == aka.Accepted, "the SIM refuses the second challenge too")
	f.run(admin.VectorLifetime + time.Second)
	f.require(len(f.leader.challenges.toAMF)+len(f.leader.challenges.vectors) == 0, "the vectors are remembered for good")
}

func TestARecordedAUTSLowersNoSQN(t *testing.T) {
	for name, challenge := range doors {
		for since, spoil := range map[string]func(f *fixture){
			"another challenge":   func(f *fixture) { challenge(f, Attach{}) },
			"one of another door": func(f *fixture) { f.sub().nextSQN(0) },
			"its lifetime":        func(f *fixture) { f.now = f.now.Add(lifetimes[name] + time.Millisecond) },
			"an election":         func(f *fixture) { f.elect(2) },
		} {
			f := newFixture(t)
			f.sub().sqn = farAhead
			refusal := f.refusalOf(challenge(f, Attach{}), 64)
			spoil(f)
			challenge(f, refusal)
			f.require(f.sub().sqn > farAhead, "%s, after %s: the SQN is %d", name, since, f.sub().sqn)
		}
	}
}

func TestAFloodInASubscribersNameCostsLittleAndKeepsNobodyOut(t *testing.T) {
	f := newFixture(t)
	flood := func() {
		for range 1000 {
			f.challenge(Attach{})
		}
	}
	flood()
	f.require(f.Authentication.serial == maxUnanswered, "it cost %d log writes", f.Authentication.serial)
	refusal := f.refusalOf(f.challenge(Attach{}), farAhead)
	flood()
	c := f.challenge(refusal)
	flood()
	f.leader.Respond(c.Session, 0, f.answer(c, farAhead).RESStar, nil, Place{Shard: source})
	f.commit()
	f.require(f.sessions.Get(c.Session) != nil, "the true SIM did not get in")
	f.require(f.challenge(Attach{}) != c, "a challenge that was answered is sent again")
}

func TestAWrongAnswerOrALateOneBeginsNoSession(t *testing.T) {
	f := newFixture(t)
	c := f.challenge(Attach{})
	f.require(f.leader.Respond(c.Session, 0, [16]byte{}, nil, Place{Shard: source}) == session.CauseAuthentication, "a wrong RES* is taken")
	f.run(challengeLifetime + time.Second)
	f.require(f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: source}) == session.CauseChallengeExpired, "a late one is taken")
}

func TestNewKeysEndTheOldSIMsSession(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: keys.K, OPc: keys.OPc}, 0)
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, KeepKeys: true}, 0)
	f.require(!l.recalled, "importing the same SIM again has ended its session")
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: [16]byte{9}, Terms: admin.ReplaceKeys}, 0)
	bars := fed[*peer.Bar](f, f.founding.AnchorOf(l.address))
	f.require(len(fed[*peer.Recall](f, source)) == 1 && len(bars) == 1 && bars[0].Barred, "the old SIM is served on")
	f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
	f.Mobility.Request(f.resume(l, l.epoch, source), 0)
	f.require(l.owner == 0, "the old SIM has resumed")
}

func TestNewKeysVoidAnAttachInProgress(t *testing.T) {
	f := newFixture(t)
	c := f.challenge(Attach{})
	f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: source})
	f.Provisioning.Provision(&admin.Subscriber{IMSI: imsi, K: [16]byte{9}, Terms: admin.ReplaceKeys}, 0)
	f.commit()
	f.require(f.sessions.Len() == 0, "a claim that was on its way into the log has begun a session")
	f.require(f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: source}) == session.CauseAuthentication, "the old SIM is not told")
}

// Bug 292.
func TestANewLeaderRefusesNoAttachThatTheLastOneGranted(t *testing.T) {
	f := newFixture(t)
	granted, unanswered := f.attach(source).id, f.challenge(Attach{}).Session
	f.elect(2)
	repeat := func(id session.ID, at session.ShardID) session.Cause {
		return f.leader.Respond(id, 0, [16]byte{}, nil, Place{Shard: at})
	}
	f.require(repeat(granted, source) == session.CauseNone, "it is refused at its owner")
	f.require(repeat(granted, target) == session.CauseChallengeExpired, "the phone is left to wait where its session is not")
	f.require(repeat(unanswered, source) == session.CauseChallengeExpired, "the phone is left to wait for a session that was not granted")
	f.require(len(f.proposed) == 0, "an unchecked response has proposed %v", f.proposed)
}

// Bug 1284.
func TestNoChallengeIsRepeatedBehindALaterOneThatWasAnswered(t *testing.T) {
	f := newFixture(t)
	for range maxUnanswered {
		f.challenge(Attach{Caller: Caller{Edge: sourceEdge}})
	}
	earlier := f.challenge(Attach{Caller: Caller{Edge: targetEdge}})
	f.leader.Respond(earlier.Session, 0, f.answer(earlier, 0).RESStar, nil, Place{Shard: target})
	later := f.challenge(Attach{Caller: Caller{Edge: sourceEdge}})
	f.require(later.Session > earlier.Session, "the later attach gets the earlier session")
}
