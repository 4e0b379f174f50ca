package sim

import (
	"testing"

	"baton/internal/protocol/admin"
)

// Bug 800. Each balance is then spent to its end, which shows that the credit has come back.
func TestNobodyPaysForWhatADeadGNBWasSent(t *testing.T) {
	stage(t, "by the network and by a phone", 3, withWholeEdges(), func(s scene) {
		const balance = 200_000
		a, sender, packets := s.registered(planeA), s.attached(ground), flow{bytes: 500, every: 10 * ms}
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: balance})
		s.edit(sender, admin.Change{Action: admin.SetBalance, Bytes: balance})
		s.run(second)
		greeting := s.converse(a, sender, voiceFlow)
		s.run(second)
		s.hush(greeting)

		a.holder.gnbDead = true
		lost := &talk{}
		s.stream(lost, nil, a, packets)
		s.stream(lost, sender, a, packets)
		s.run(s.between(700*ms, second))
		s.hush(lost)
		s.run(s.between(0, 3*second))
		a.holder.gnbDead = false
		s.run(3 * second)

		rest := &talk{}
		s.stream(rest, nil, a, packets)
		s.stream(rest, sender, nil, packets)
		s.run(6 * second)
		s.hush(rest)
		s.requireExactBills()
		for _, sub := range []*subscriber{a, sender} {
			used := sub.up.taken + sub.down.taken
			s.require(used+uint64(packets.bytes) > balance, "%v could use only %d bytes", sub.sim.IMSI, used)
		}
	})
}

// Bug 665. The sender repeats its last packets under the new balance, so two edges that both took one would count it in two accounts.
func TestASenderPaysOnceThoughAPausedTargetCommitsAfterAThirdEdge(t *testing.T) {
	stage(t, "as it gets a new balance", 6, withWholeEdges(), func(s scene) {
		a, sender, target := s.registered(planeA), s.attached(planeA), s.edges[2]
		source, u := a.holder, a.handset.radio.(*nrUE)
		call := s.converse(a, sender, voiceFlow)
		s.run(second)
		s.move(a, 5*second, planeB)
		s.stepUntil(2*second, "the UE is lent", func() bool { return source.lent() != 0 })
		atSource := *u.UE
		s.after(1200*ms, target.stall())
		s.change(sender, admin.Change{Action: admin.SetBalance, Bytes: 1 << 20})
		s.stepUntil(second, "the sender has its balance", func() bool { return sender.profiles[sender.handset.stamp.Version].Prepaid })
		s.after(2*second, s.afflict([]*link{&s.links[source.place][target.place]}, trouble{delay: 2 * second}))
		s.run(50 * ms)
		source.gnb.Cancel(&atSource)
		s.setCover(a, cover{ground, never})
		s.run(4 * second)
		s.hush(call)
		s.require(u.Serving() && a.holder.core == ground, "the UE is not served at the third edge")
		s.run(12 * second)
		s.checkBills()
	})
}

// Bug 893.
func TestCreditThatRanOutInPacketsForADeadGNBComesBack(t *testing.T) {
	stage(t, "and then runs out for good", 3, withWholeEdges(), func(s scene) {
		const balance = 20_000
		a, packets := s.registered(planeA), flow{bytes: 1100, every: 5 * ms}
		s.edit(a, admin.Change{Action: admin.SetBalance, Bytes: balance})
		s.run(second)
		greeting := s.converse(a, nil, voiceFlow)
		s.run(200 * ms)
		s.hush(greeting)

		for _, dead := range []bool{true, false} {
			a.holder.gnbDead = dead
			download := &talk{}
			s.stream(download, nil, a, packets)
			s.run(second)
			s.hush(download)
			a.holder.gnbDead = false
			s.run(15 * second)
		}
		s.requireExactBills()
		used := a.up.taken + a.down.taken
		s.require(used+uint64(packets.bytes) > balance && used <= balance, "it could use %d bytes", used)
	})
}
