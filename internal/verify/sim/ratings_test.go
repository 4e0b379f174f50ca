package sim

import (
	"fmt"
	"testing"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func (s scene) sellBundle(a *subscriber, bytes uint64, life time.Duration) {
	a.prepaid.paid += bytes
	expires := (startUnixMs + (s.now + life).Milliseconds()) / 1000
	s.edit(a, admin.Change{Action: admin.AddBundle, Bytes: bytes, Key: fmt.Sprint(s.now), ExpiresUnix: expires})
}

// Bug 1205. The phone hears of the expiry only at its next core, or when the cut ends.
func TestABundlePaysForAllThatACutOffCoreCarriedUnderIt(t *testing.T) {
	l := usual()
	l.lease = time.Minute
	script := func(s scene, moves, receiverFirst bool) {
		const lasting = 500_000
		a, b := s.attached(planeA), s.attached(planeA)
		s.prepay(a, lasting)
		s.sellBundle(a, 1_000_000, 6*second)
		s.run(second)
		heal := s.isolate(planeA)
		call := s.converse(a, b, voiceFlow)
		s.run(20 * second)
		s.hush(call)
		s.run(3 * second)
		if receiverFirst { // so that its receipt is the first that the home hears of that uplink
			s.setCover(b, cover{planeB, never})
			s.run(5 * second)
		}
		if moves {
			s.setCover(a, cover{planeB, never})
			s.servedBy(a, planeB, 5*second)
		} else {
			heal()
			heal = func() {}
		}
		s.run(4 * second)
		before := a.used()
		call = s.converse(a, nil, voiceFlow)
		s.run(2 * second)
		s.hush(call)
		s.run(15 * second)
		heal()
		s.requireExactBills()
		drawn := lasting - s.describe(a).BalanceBytes
		s.require(before > 0 && drawn > 0 && uint64(drawn) == a.used()-before, "it used %d bytes under the bundle and %d since, and %d are drawn", before, a.used()-before, drawn)
	}
	stage(t, "it moves", 2, l, func(s scene) { script(s, true, false) })
	stage(t, "it follows its receiver", 1, l, func(s scene) { script(s, true, true) })
	stage(t, "it stays", 2, l, func(s scene) { script(s, false, false) })
}

// Bug 1601. Bundles overlap and expire, and some run out, while the phone talks and moves.
func TestBundlesThatComeAndGoUnderTrafficLeaveNoDebt(t *testing.T) {
	stage(t, "drawn", 6, usual(), func(s scene) {
		a, b := s.attached(planeA), s.attached(planeA)
		s.prepay(a, 0)
		calls := []*talk{s.converse(a, b, voiceFlow), s.converse(a, nil, flow{bytes: 900, every: 30 * ms})}
		for range 8 {
			s.sellBundle(a, 20_000+s.random.Uint64N(400_000), 2*second+time.Duration(s.random.Int64N(int64(4*second))))
			if s.random.IntN(2) == 0 {
				s.setCover(a, cover{planeA + planeB - a.handset.stamp.Node.Core(), never})
			}
			for range 1 + s.random.IntN(8) {
				s.run(500 * ms)
				s.require(s.describe(a).BalanceBytes >= 0, "its balance is %d", s.describe(a).BalanceBytes)
			}
		}
		s.run(7 * second)
		for _, call := range calls {
			s.hush(call)
		}
		s.requireExactBills()
		s.require(a.used() > 200_000 && s.describe(a).BalanceBytes == 0, "it has used %d bytes, and has %d", a.used(), s.describe(a).BalanceBytes)
	})
}

func TestACallGoesOnThroughTheSaleAndTheExpiryOfABundle(t *testing.T) {
	stage(t, "prepaid", 3, usual(), func(s scene) {
		a := s.attached(planeA)
		s.prepay(a, 5_000_000)
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		s.sellBundle(a, 1_000_000, 3*second)
		s.run(6 * second)
		s.hush(call)
		s.requireNoSilence(a, nil, 100*ms)
		s.requireExactBills()
	})
}

// The lasting credit pays for nothing, since a bundle is always in force. Each is sold or expires near a handover between edges.
func TestAUEsBundlesPayForAllItsTrafficAcrossHandovers(t *testing.T) {
	stage(t, "drawn", 2, withWholeEdges(), func(s scene) {
		const lasting = 300_000
		a, b := s.registered(planeA), s.registered(planeA)
		s.prepay(a, lasting)
		s.sellBundle(a, 1_000_000, 5*second)
		s.run(second)
		calls := []*talk{s.converse(a, b, voiceFlow), s.converse(a, nil, flow{bytes: 900, every: 50 * ms})}
		for _, to := range []session.CoreID{planeB, planeA, planeB, planeA} {
			s.after(s.between(0, 100*ms), func() { s.move(a, 2*second, to) })
			s.run(s.between(0, 300*ms))
			s.sellBundle(a, 1_000_000, 6*second)
			s.run(3 * second)
		}
		s.hush(calls...)
		s.run(5 * second)
		s.requireExactBills()
		s.require(a.holder.core == planeA && a.used() > 200_000, "it has used %d bytes", a.used())
		s.require(s.describe(a).BalanceBytes == lasting, "its balance is %d", s.describe(a).BalanceBytes)
	})
}

// downloadThroughAnExpiry has a UE's bundle end while it has yet to be charged for more bytes than the other credit has.
func (s scene) downloadThroughAnExpiry(lasting uint64) *subscriber {
	const bundle = 5_000_000
	a, download := s.registered(planeA), &talk{}
	s.prepay(a, 1)
	s.sellBundle(a, bundle, 8*second)
	s.prepay(a, lasting)
	a.prepaid.paid += bundle
	s.run(second)
	s.askForDownload(a)
	s.stream(download, nil, a, flow{bytes: 1000, every: 20 * ms})
	s.run(5 * second)
	was := s.describe(a).Profile.Version
	s.within(4*second, "the expiry", func() bool { return s.describe(a).Profile.RatingVersion > was })
	a.mayLoseSession = lasting == 0
	s.run(second)
	s.hush(download)
	s.run(3 * second)
	return a
}

// Bug 1910.
func TestAUEKeepsItsSessionThroughAnExpiryThatLeavesLittleCredit(t *testing.T) {
	for name, lasting := range map[string]uint64{"little": 150_000, "none": 0} {
		stage(t, name, 2, withWholeEdges(), func(s scene) {
			u := s.downloadThroughAnExpiry(lasting).handset.radio.(*nrUE)
			s.require(u.Address.IsValid() == (lasting > 0) && u.Sessions == 1, "the UE is %v", u)
			s.requireExactBills()
		})
	}
}

// Bug 1911.
func TestTrafficGoesOnThroughAnExpiryThatLeavesLittleCredit(t *testing.T) {
	stage(t, "a download", 2, withWholeEdges(), func(s scene) {
		s.requireNoSilence(nil, s.downloadThroughAnExpiry(150_000), 100*ms)
	})
	stage(t, "a call, to the end of its credit", 2, usual(), func(s scene) {
		const lasting = 20_000
		a := s.attached(planeA)
		s.prepay(a, lasting)
		s.sellBundle(a, 1_000_000, 8*second)
		s.run(second)
		was, call := s.describe(a).Profile.Version, s.converse(a, nil, voiceFlow)
		s.within(9*second, "the expiry", func() bool { return s.describe(a).Profile.RatingVersion > was })
		s.run(second)
		s.requireNoSilence(a, nil, 100*ms)
		s.run(5 * second)
		s.hush(call)
		s.askForDownload(a) // a call leaves crumbs
		download := &talk{}
		s.stream(download, nil, a, flow{bytes: 200, every: 50 * ms})
		s.run(3 * second)
		s.hush(download)
		s.requireExactBills()
		left := s.describe(a).BalanceBytes
		s.require(left >= 0 && left < session.MTU, "its balance is %d", left)
	})
}
