package home

import (
	"net/netip"
	"testing"

	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

// The edges in front of the source and the target.
const (
	sourceEdge session.NodeID = 7 << 16
	targetEdge session.NodeID = 8 << 16
)

// heldSecret is what an edge has of a relayed session.
type heldSecret struct {
	session.Ref
	secret session.RootKey
}

// register returns a relayed session at the source, and what its edge is given.
func (f *fixture) register() (*liveSession, heldSecret) {
	f.t.Helper()
	c := f.challenge(Attach{Caller: Caller{Edge: sourceEdge}})
	f.sent = nil
	f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: source})
	f.commit()
	f.require(len(f.sent) == 1, "%d messages were sent", len(f.sent))
	l := f.sessions.Get(c.Session)
	return l, heldSecret{l.ref(), f.sent[0].(*peer.Authenticated).Secret}
}

func (f *fixture) request(h heldSecret, edge session.NodeID, at session.ShardID) *GiveSecret {
	f.attempts++
	return &GiveSecret{AskSecret: peer.AskSecret{Held: h.Ref, Number: f.attempts, Tag: h.secret.SecretTag(edge, f.attempts)}, Edge: edge, At: Place{Shard: at}}
}

func (f *fixture) nextSecret(h heldSecret, edge session.NodeID, at session.ShardID) heldSecret {
	f.t.Helper()
	answer := f.Mobility.GiveSecret(f.request(h, edge, at))
	f.require(answer.Cause == session.CauseNone && answer.Grant.Epoch > h.Epoch, "the answer is %+v", answer)
	return heldSecret{answer.Grant, answer.Secret}
}

func (f *fixture) wakeGrant(l *liveSession, h heldSecret, at session.ShardID) {
	f.Rehoming.Report(at, &peer.Renounced{Confirm: peer.Confirm{Ref: h.Ref, Ticket: f.Mobility.ticket(l, h.Epoch, at)}}, 0)
}

func TestAnEdgeIsGivenKeysOnlyForTheRightAnswerToItsOwnChallenge(t *testing.T) {
	f := newFixture(t)
	for range maxUnanswered {
		f.challenge(Attach{Caller: Caller{Edge: sourceEdge}})
	}
	own, relayed := f.challenge(Attach{}), f.challenge(Attach{Caller: Caller{Edge: sourceEdge}})
	f.sent = nil
	f.leader.Respond(relayed.Session, 0, [16]byte{}, nil, Place{Shard: source})
	f.leader.Respond(own.Session, 0, f.answer(own, 0).RESStar, nil, Place{Shard: source})
	f.require(own != relayed && len(f.sent) == 0, "an edge is sent %v", f.sent)

	answer := f.answer(relayed, 0)
	f.leader.Respond(relayed.Session, 0, answer.RESStar, nil, Place{Shard: source})
	got := f.sent[0].(*peer.Authenticated)
	f.require(got.IMSI == imsi && got.KAMF == aka.KAMF(aka.KSEAF(answer.KAUSF, f.founding.ServingNetwork()), imsi), "the edge does not get the UE's K_AMF")
}

func TestNoAttachIsRelayedBeforeTheUpgradeIsFinalised(t *testing.T) {
	f := newFixture(t)
	f.SetLevel(level.V3)
	f.leader.Attach(f.now, &Attach{Caller: Caller{Edge: sourceEdge, IMSI: imsi}})
	f.require(len(f.proposed) == 0 && len(f.refusals) == 1, "it is taken")
}

func TestARelayedSessionsKeysDoNotFollowFromItsRoot(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	next := f.nextSecret(first, targetEdge, target)
	for _, h := range []heldSecret{first, next} {
		key := f.Mobility.context(l, h.Epoch, target).Key
		f.require(key == h.secret.EpochKey(h.Epoch) && key != l.root.EpochKey(h.Epoch), "the key of epoch %d is not its secret's", h.Epoch)
	}
	f.require(first.secret.EpochKey(next.Epoch) != next.secret.EpochKey(next.Epoch), "the first edge can make the next key")
}

func TestEachSecretIsGivenForOneRequest(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: target}, 0)
	request := f.request(first, targetEdge, target)
	answer := f.Mobility.GiveSecret(request)
	f.require(answer.Grant == l.grantRef() && l.spare.Epoch == 0, "the staged grant is not used")
	f.require(*f.Mobility.GiveSecret(request) == *answer && l.spare.Epoch == 0, "a repeat gets another answer")
	second := f.nextSecret(first, targetEdge, target)
	f.require(second.Epoch > answer.Grant.Epoch && l.spare.Epoch == second.Epoch, "a second request gets epoch %d", second.Epoch)
}

func TestASecretIsGivenOnlyForTheOneBefore(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	passedOn := f.request(first, sourceEdge, target)
	passedOn.Edge = targetEdge
	for _, request := range []*GiveSecret{f.request(heldSecret{first.Ref, l.root}, targetEdge, target), passedOn} {
		f.require(f.Mobility.GiveSecret(request).Cause == session.CauseAuthentication && l.spare.Epoch == 0, "%+v is taken", request)
	}

	f = newFixture(t)
	l = f.attach(source)
	f.require(f.Mobility.GiveSecret(f.request(heldSecret{l.ref(), l.root}, targetEdge, target)).Cause == session.CauseAuthentication, "an edge gets a phone's own root")
}

func TestAnEdgeThatAUEHasLeftCannotTakeItBack(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: target}, 0)
	next := f.nextSecret(first, targetEdge, target)
	f.nextSecret(first, sourceEdge, source) // for later
	f.wakeGrant(l, next, target)
	f.require(l.owner == target && l.spare.Epoch == 0, "the owner is %v, and the spare %+v", l.owner, l.spare)

	answer := f.Mobility.GiveSecret(f.request(first, sourceEdge, source))
	f.require(answer.Cause == session.CauseMovedOn && answer.Secret == session.RootKey{}, "the old edge is told %+v", answer)
	for _, held := range []session.Epoch{first.Epoch, next.Epoch} {
		f.leader.Resume(&Resume{Held: session.Ref{ID: l.id, Epoch: held}, Attempt: 99, Tag: first.secret.ResumeTag(held, 99, source.Core())}, Place{Shard: source})
		f.commit()
		f.require(l.owner == target && l.spare.Epoch == 0, "a resumption under epoch %d opens %+v", held, l.spare)
	}
}

func TestAProofOfSurrenderMakesNoOwnerForAnEdge(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	voucherKey := l.ticketKey.VoucherKey()
	f.leader.Resume(&Resume{
		Held: first.Ref, Attempt: 1, Tag: first.secret.ResumeTag(first.Epoch, 1, source.Core()),
		Proof: l.ticketKey.SurrenderProof(first.Epoch), Voucher: voucherKey.Vouch(first.Epoch, session.Spend{}),
	}, Place{Shard: source})
	f.commit()
	f.require(l.epoch == first.Epoch && l.spare.Target == source, "the epoch is %d, and the spare %+v", l.epoch, l.spare)
}

func TestAnOldEdgeCannotResumeAheadOfItsUEsNewAttach(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	f.attach(target)
	l.waiter = nil // as when the attach has to ask again
	f.require(f.Mobility.GiveSecret(f.request(first, sourceEdge, source)).Cause == session.CauseSessionGone, "the old edge is given a secret")
	cause := f.leader.Resume(&Resume{Held: first.Ref, Attempt: 1, Tag: first.secret.ResumeTag(first.Epoch, 1, source.Core())}, Place{Shard: source})
	f.require(cause == session.CauseSessionGone, "its resumption gets %v", cause)
}

func TestOnceAUEIsRescuedItsOldEdgeGetsNoOtherSecret(t *testing.T) {
	f := newFixture(t)
	_, first := f.register()
	rescue := f.request(first, targetEdge, target)
	rescue.Rescue = true
	f.Mobility.GiveSecret(rescue)
	f.require(f.Mobility.GiveSecret(f.request(first, sourceEdge, source)).Cause == session.CauseMovedOn, "the old edge is given a secret")
	f.nextSecret(first, targetEdge, target)
}

// Bug 558. The offer for the first secret came just after the rescuer had asked for another.
// Bug 2291. The rescuer's checkpoint has credit, so only its core can stop it.
func TestARescuerTakesNoOfferFromBeforeItsUEsCreditRanOut(t *testing.T) {
	const balance = 8000
	f := newFixture(t)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: balance}, 0)
	l, held := f.register()
	f.Rehoming.Report(source, &peer.Ask{Ref: l.ref(), Target: target}, 0)
	x := f.Mobility.context(l, l.epoch, source)
	spent := session.Spend{CreditVersion: x.Profile.CreditVersion, Bytes: balance}
	f.Books.Counts(source, &peer.Counts{Ref: x.Ref(), IMSI: imsi, Warrant: x.Warrant, Spent: spent})
	rescue := f.request(held, targetEdge, target)
	rescue.Rescue = true
	least, updates := f.Mobility.GiveSecret(rescue).Version, fed[*peer.Update](f, target)
	f.require(least > x.Profile.Version, "it may take the offer of version %d", least)
	f.require(len(updates) == 1 && updates[0].Profile.Version == least && updates[0].Spent == spent, "its core is fed %+v", updates)
	f.require(f.Mobility.GiveSecret(rescue).Version == least, "a repeat has it wait for a later offer")
}

func TestARescuerThatWakesTheFirstOfTwoSecretsCanHandItsUEOn(t *testing.T) {
	f := newFixture(t)
	_, held := f.register()
	var first *peer.Secret
	for range 2 {
		request := f.request(held, targetEdge, target)
		request.Rescue = true
		answer := f.Mobility.GiveSecret(request)
		f.require(answer.Cause == session.CauseNone, "the rescuer is refused: %v", answer.Cause)
		if first == nil {
			first = answer
		}
	}
	next := f.request(heldSecret{first.Grant, first.Secret}, sourceEdge, source)
	_, cause := f.Mobility.vetHolder(next.Edge, next.Held, next.Number, next.Tag)
	f.require(cause == session.CauseNone, "the UE's next edge is refused: %v", cause)
	f.require(f.Mobility.GiveSecret(f.request(held, sourceEdge, source)).Cause == session.CauseMovedOn, "the old copy is not refused")
}

// A call is silent while its own edge, or a rescuer, waits for a secret.
func TestOnlyATargetsRequestForASecretIsRoutine(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	isRoutine := func(h heldSecret, edge session.NodeID, rescue bool) bool {
		g := f.request(h, edge, target)
		if g.Rescue = rescue; edge != sourceEdge {
			g.At.Radio = session.EndpointOf(netip.MustParseAddrPort("192.0.2.8:1"))
		} else {
			g.At.Radio = l.whereabouts.Radio
		}
		return f.Mobility.PreparesHandover(g)
	}
	f.require(isRoutine(first, targetEdge, false), "a preparation is not")
	f.require(!isRoutine(first, sourceEdge, false) && !isRoutine(first, targetEdge, true), "a flight or a rescue is")
	next := f.nextSecret(first, targetEdge, target)
	f.require(isRoutine(first, targetEdge, false), "a preparation's repeat is not")
	f.require(!isRoutine(next, targetEdge, false), "a flight just after the handover is")
}

// Bug 2720.
func TestAKeepersClaimGetsNoEpochAndItsKeyOnlyForTheSIMsAnswer(t *testing.T) {
	f := newFixture(t)
	_, held := f.register()
	claim := heldSecret{held.Ref, held.secret.Claim()}
	for _, rescue := range []bool{false, true} {
		request := f.request(claim, targetEdge, target)
		request.Rescue = rescue
		f.require(f.Mobility.GiveSecret(request).Cause == session.CauseAuthentication, "a claim has fetched a secret")
	}

	network := f.founding.ServingNetwork()
	ask := &GiveVector{AskVector: peer.AskVector{Held: held.Ref, Number: 1, Tag: claim.secret.SecretTag(targetEdge, 1)}, Edge: targetEdge}
	v := f.Mobility.GiveVector(ask, network).(*peer.KeeperVector)
	answer := f.answer(Challenge{RAND: v.RAND, AUTN: v.AUTN}, 0)
	keyFor := func(resStar [16]byte) session.Key { return v.LockedKey.LockedBy(aka.LockKAMF(v.LockedKAMF, resStar)) }
	f.require(v.Tag == session.Tag{}, "an edge that has only shown a copy would learn a tag, and could have challenges relayed")
	key := held.secret.CopyKey()
	f.require(keyFor(answer.RESStar) == key, "the SIM's answer does not unlock the key")
	f.require(keyFor(v.HXRESStar) != key && v.LockedKey != key && claim.secret.CopyKey() != key, "the keeper needs no answer")

	f.SetLevel(level.V5)
	f.require(f.Mobility.GiveVector(ask, network).(*peer.Vector).Cause == session.CauseAuthentication, "a replica of the last release would refuse it")
}

// Bug 4169. The UE has its next command, and stays for a while at the edge that has woken the first spare.
func TestASurrenderLeavesTheSpareThatAnEdgeHasWoken(t *testing.T) {
	f := newFixture(t)
	l, first := f.register()
	woken := f.nextSecret(first, targetEdge, target)
	f.nextSecret(woken, sourceEdge, source)
	f.Rehoming.Report(source, &peer.Surrender{Ref: first.Ref}, 0)
	f.wakeGrant(l, woken, target)
	f.require(l.owner == target && l.epoch == woken.Epoch, "the session is now %+v", l)
}

// Bug 3260.
func TestARepeatedRequestForASecretIsNotLoggedAgain(t *testing.T) {
	f := newFixture(t)
	_, first := f.register()
	request := f.request(first, targetEdge, target)
	answer := f.Mobility.GiveSecret(request)
	f.sent = nil
	f.leader.AskSecret(request)
	f.require(len(f.proposed) == 0 && len(f.sent) == 1 && *f.sent[0].(*peer.Secret) == *answer, "it proposes %v, and sends %v", f.proposed, f.sent)
	f.leader.AskSecret(f.request(first, targetEdge, target))
	f.require(len(f.proposed) == 1 && len(f.sent) == 1, "a new request is answered without the log")
}
