package home

import (
	"crypto/sha256"

	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

// authentication is the replicated part of the AUSF: it uses up SQNs and session serials. The challenges are the Leader's.
//
// Invariant: a challenge is sent only once its SQN and its session's serial are in the log, so no later leader uses either again.
type authentication struct {
	*env
	subscribers *subscribers
	sessions    *sessions

	serial uint64 // of the last session to have been issued
}

// setSerial has the next session follow a serial, after a restore or a loss.
func (au *authentication) setSerial(serial uint64) { au.serial = serial }

// Issue uses up an SQN and a session serial, so that a challenge can be sent.
type Issue struct {
	Row         Row
	Transaction uint64
	SQNFloor    uint64 // the SIM's highest SQN, from a resynchronisation
}

// Code implements wire.Coder.
func (i *Issue) Code(c *wire.Codec) {
	wire.Int(c, &i.Row)
	wire.Int(c, &i.Transaction)
	wire.Int(c, &i.SQNFloor)
}

// Issue returns the session to be and its SQN, or zeros if the SQN's range is used up.
func (au *authentication) Issue(i *Issue) (id session.ID, sqn uint64) {
	sqn = au.subscribers.at(i.Row).nextSQN(i.SQNFloor)
	if sqn == 0 {
		return 0, 0
	}
	au.serial++
	return session.NewID(au.prefix, au.serial), sqn
}

func (sub *subscriber) nextSQN(floor uint64) uint64 {
	sqn, ok := aka.NextSQN(max(sub.sqn, floor))
	if !ok {
		return 0
	}
	sub.sqn = sqn
	return sqn
}

// Resync sets a subscriber's SQN to its SIM's (TS 33.102 clause 6.3.5). It is the only thing that lowers an SQN.
//
// An AUTS stays genuine for ever, so a recorded one must not count. The leader proposes this only for an AUTS
// that answers a challenge which is still good, and it applies only if no SQN has been used since that challenge's.
type Resync struct {
	Row        Row
	RefusedSQN uint64
	SIMSQN     uint64
}

// Code implements wire.Coder.
func (r *Resync) Code(c *wire.Codec) {
	wire.Int(c, &r.Row)
	wire.Int(c, &r.RefusedSQN)
	wire.Int(c, &r.SIMSQN)
}

// Resync applies the command.
func (au *authentication) Resync(r *Resync) {
	sub := au.subscribers.at(r.Row)
	if r.RefusedSQN != 0 && sub.sqn == r.RefusedSQN {
		sub.sqn = r.SIMSQN
	}
}

type keyDigest [8]byte

func (sub *subscriber) keys() aka.Keys { return aka.Keys{K: sub.k, OPc: sub.opc} }

func (sub *subscriber) keyDigest() keyDigest {
	digest := sha256.Sum256(append(sub.k[:], sub.opc[:]...))
	return keyDigest(digest[:])
}

// vet says whether a subscriber may be challenged, and above which SQN.
func vet(sub *subscriber, emergency, resync bool, rand [16]byte, auts [14]byte) (floor uint64, cause session.Cause) {
	switch {
	case sub == nil:
		return 0, session.CauseUnknownSubscriber
	case sub.barred && !emergency:
		return 0, session.CauseBarred
	case !resync:
		return 0, session.CauseNone
	}
	floor, ok := aka.Resync(sub.keys(), rand, auts)
	if !ok {
		return 0, session.CauseAuthentication
	}
	return floor, session.CauseNone
}

// NewVector uses up an SQN for a third party's AMF. rand comes from the log entry.
func (au *authentication) NewVector(q *admin.NewVector, rand [16]byte) admin.Vector {
	sub, sqn, cause := au.useSQN(q)
	if cause != session.CauseNone {
		return admin.Vector{Cause: cause}
	}
	v := aka.NewVector(sub.keys(), sqn, rand, q.ServingNetwork)
	return admin.Vector{RAND: v.RAND, AUTN: v.AUTN, XRESStar: v.XRESStar, KAUSF: v.KAUSF}
}

// useSQN returns the SQN for a vector that somebody else will send, or zero and the reason.
func (au *authentication) useSQN(q *admin.NewVector) (*subscriber, uint64, session.Cause) {
	row, sub := au.subscribers.find(q.IMSI)
	floor, cause := vet(sub, false, q.Resync, q.RAND, q.AUTS)
	if cause != session.CauseNone {
		return nil, 0, cause
	}
	au.Resync(&Resync{row, q.RefusedSQN, floor})
	sqn := sub.nextSQN(floor)
	if sqn == 0 {
		return nil, 0, session.CauseAuthentication
	}
	return sub, sqn, session.CauseNone
}

// Confirm judges the response to a vector. The subscriber may have been barred, deleted or given new keys since that was made.
func (au *authentication) Confirm(q *admin.Confirm) admin.Confirmed {
	_, sub := au.subscribers.find(q.IMSI)
	_, cause := vet(sub, false, false, q.RAND, [14]byte{})
	if cause == session.CauseNone && !session.Same(q.RESStar, aka.NewVector(sub.keys(), 0, q.RAND, q.ServingNetwork).XRESStar) {
		cause = session.CauseAuthentication
	}
	return admin.Confirmed{Cause: cause}
}
