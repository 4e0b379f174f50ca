package home

import (
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/peer"
)

// Bug 4020. The rescuer spends 2,000 bytes before it hears the home's figure. Its core repeats that figure, and is then silent for a minute.
func TestARescuerIsNotTakenToKnowWhatOnlyItsCoreHasRepeated(t *testing.T) {
	const balance, topUp = 100_000, 50_000
	f := newFixture(t)
	h := &till{State: f.State, read: f.read}
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.SetBalance, Bytes: balance}, 0)
	l, first := f.register()
	old := h.present(l.row)
	rescue := f.request(first, targetEdge, target)
	rescue.Rescue = true
	f.wakeGrant(l, heldSecret{Ref: f.Mobility.GiveSecret(rescue).Grant}, target)
	f.Provisioning.Change(&admin.Change{IMSI: imsi, Action: admin.TopUp, Bytes: topUp, Key: "k"}, 0)
	h.count(old, 10_000, old.received(10_000))
	rescuer := h.present(l.row)
	allowed := func() uint64 { return f.subscribers.at(l.row).allowed() }
	read := func(received, spent, shortOf uint64) {
		own := rescuer.received(received)
		own.Receiver = uint64(session.Branch(0).Next(1))
		figure := session.Count{Account: rescuer.account(), Kind: session.Unreported, Bytes: session.UnreportedFigure(uint32(received), 0)}
		spend := session.Spend{CreditVersion: rescuer.Profile.CreditVersion, Bytes: spent, ShortOf: shortOf}
		f.Books.Counts(target, &peer.Counts{Ref: rescuer.Ref(), IMSI: imsi, Warrant: rescuer.Warrant, Spent: spend, Counts: []session.Count{own, figure}})
	}
	h.run(time.Second)
	read(1000, 1000, 0)
	h.run(2 * holdFor)
	f.require(allowed() > balance && allowed() <= balance+topUp-10_000, "once the hold has fallen it is allowed %d", allowed())
	read(1000, 11_000, 0)
	h.run(time.Minute)
	f.require(allowed() <= balance+topUp-2000, "after its core's word it is allowed %d", allowed())
	read(4000, 12_000, 0)
	f.require(allowed() == balance+topUp-2000, "after its own it is allowed %d", allowed())
	read(4000+allowed()-12_000, allowed(), allowed())
	f.require(allowed() == balance+topUp, "once it has stopped it is allowed %d", allowed())
}
