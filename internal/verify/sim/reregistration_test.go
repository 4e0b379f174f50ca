package sim

import "testing"

// Bug 1260. The session's end overtakes its last counts, and a standard UE does not state what it had left open.
func TestAUEThatRegistersAfreshDoesNotSpendItsOpenUplinkAgain(t *testing.T) {
	stage(t, "while its receiver is unheard", 10, withWholeEdges(), func(s scene) {
		const balance = 20_000
		a, b, upload := s.registered(planeA), s.attached(planeB), &talk{}
		s.prepay(a, balance)
		s.stream(upload, a, b, flow{bytes: 100, every: 50 * ms})
		s.run(s.between(second, 2*second))
		s.hush(upload)
		hear := s.afflict([]*link{&b.handset.up}, trouble{cuts: 1})
		upload = &talk{}
		s.stream(upload, a, b, flow{bytes: 1000, every: 10 * ms})
		s.run(120 * ms)
		a.handset.attach()
		s.run(600 * ms)
		hear()
		s.hush(upload)
		s.require(a.used() > balance/2 && a.used() <= balance, "%d bytes bought %d", balance, a.used())
		s.requireExactBills()
	})
}
