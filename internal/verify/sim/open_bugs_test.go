package sim

import (
	"testing"

	"baton/internal/base/known"
)

// showBug plays a script that is expected to break a promise. Any other failure is the test's own.
func showBug(t *testing.T, number int, promise string, l layout, script func(scene)) {
	t.Parallel()
	w := newWorld(0, steps())
	v := w.play(func() { w.build(l); script(scene{w}) })
	switch {
	case v == nil:
		known.Bug(t, number, nil)
	case v.Promise == promise:
		known.Bug(t, number, v)
	default:
		t.Error(v)
	}
}

func TestAGatewayThatIsKilledBehindASlowLinkLeavesLittleUnbilled(t *testing.T) {
	showBug(t, 218, "usage_exactly_once", usual(), func(s scene) {
		g, a, call := s.gateways[0], s.attached(planeA), &talk{}
		s.afflict(g.linksOut(), trouble{delay: 200 * ms})
		s.stream(call, a, nil, voiceFlow)
		s.run(5 * second)
		heal := s.afflict(g.linksOut(), trouble{cuts: 1})
		s.run(second)
		g.kill()
		s.hush(call)
		heal()
		g.start()
		s.settle()
	})
}

func TestUplinkToAPhoneThatRestartsAndLeavesItsCountAtAMutePlaneIsNotSpentAgain(t *testing.T) {
	l := usual()
	l.lease = 5 * second
	showBug(t, 162, "revocation", l, func(s scene) {
		a, b, heal := s.sendToAMutePlane()
		s.run(2 * second)
		s.setCover(b, cover{planeA, never})
		s.restartPhone(b)
		s.servedBy(b, planeA, 20*second)
		s.stream(&talk{}, a, nil, dataFlow)
		s.run(25 * second)
		heal()
		s.run(15 * second)
		s.checkBalances(a)
	})
}
