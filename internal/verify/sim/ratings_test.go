package sim

import (
	"fmt"
	"testing"
	"time"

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
	script := func(s scene, moves bool) {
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
	stage(t, "it moves", 2, l, func(s scene) { script(s, true) })
	stage(t, "it stays", 2, l, func(s scene) { script(s, false) })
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
