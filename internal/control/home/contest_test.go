package home

import (
	"testing"
	"time"

	"baton/internal/protocol/peer"
)

func TestAPhoneThatWaitsOutALeaseIsNotTakenForACopiedSIM(t *testing.T) {
	f := newFixture(t)
	old := f.attach(source)
	for range 2 * contestAfter { // the source is silent, and each challenge expires while its lease runs
		c := f.challenge(Attach{})
		f.leader.Respond(c.Session, 0, f.answer(c, 0).RESStar, nil, Place{Shard: target})
		f.commit()
		f.run(time.Second, source, target)
	}
	f.require(f.sub().latest == old.id, "the phone has not had to wait")
	f.require(len(f.leader.Contested(f.now)) == 0, "its SIM is reported")
}

func TestAttachesThatKeepReplacingASessionAreReported(t *testing.T) {
	f := newFixture(t)
	l := f.attach(source)
	for range contestAfter {
		f.require(len(f.leader.Contested(f.now)) == 0, "the SIM is reported too soon")
		f.attach(source)
		f.Rehoming.Report(source, &peer.Surrender{Ref: l.ref()}, 0)
		f.run(2*time.Second, source)
		f.require(f.sub().latest != l.id, "the session is not replaced")
		l = f.sessions.Get(f.sub().latest)
	}
	f.require(len(f.leader.Contested(f.now)) == 1, "the SIM is not reported")
}
