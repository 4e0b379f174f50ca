package sim

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// requireLittleUnbilled demands that no more than 100 ms of a flow's uplink is missing from the bill.
func (s scene) requireLittleUnbilled(a *subscriber, f flow) {
	s.settle()
	allowed := uint64(f.bytes) * uint64(100*ms/f.every)
	s.require(a.up.taken-a.up.billed <= allowed, "%d bytes are billed of %d", a.up.billed, a.up.taken)
}

func TestGatewayThatDiesWithItsAcknowledgementsLostLeavesLittleUnbilled(t *testing.T) {
	for name, lose := range map[string]func(s scene) (heal func()){
		"beyond the anchor": func(s scene) func() {
			return s.cut(s.nodesWhere(func(n *node) bool { return n.id.Core() != planeA }), s.nodesOfCore(planeA))
		},
		"before the anchor": func(s scene) func() { return s.afflict(s.gateways[0].linksOut(), trouble{cuts: 1}) },
	} {
		for kind, f := range map[string]flow{"voice": voiceFlow, "data": dataFlow} {
			stage(t, name+"/"+kind, 4, usual(), func(s scene) {
				a, call := s.attached(planeA), &talk{}
				s.stream(call, a, nil, f)
				s.run(s.between(second, 2*second))
				heal := lose(s)
				s.run(s.between(200*ms, 500*ms))
				s.gateways[0].kill()
				s.hush(call)
				heal()
				s.gateways[0].start()
				s.requireLittleUnbilled(a, f)
			})
		}
	}
}

// readLate has a gateway read each datagram as late as queue says when it arrives, in order.
func (s scene) readLate(g *gatewayNode, queue func() time.Duration) {
	var last time.Duration
	s.stations[g.place].arrive = func(from netip.AddrPort, data []byte) {
		last = max(last, s.now+queue())
		d := udp.Datagram{From: from, Data: slices.Clone(data), Waited: last - s.now}
		s.after(d.Waited, func() {
			g.gateway.Receive(g.clock.read(), d)
			g.alarm.wake()
		})
	}
}

func TestGatewayThatIsLateHoldsNoPacket(t *testing.T) {
	for _, late := range []time.Duration{20 * ms, 40 * ms} {
		stage(t, fmt.Sprint("by ", late), 3, usual(), func(s scene) {
			phones, call := s.speakers(planeA)
			slowest := func(since time.Duration) (longest time.Duration) {
				for _, p := range s.packets {
					if p.sentAt >= since && p.copies > 0 {
						longest = max(longest, p.heardAt-p.sentAt)
					}
				}
				return longest
			}
			usually, start := slowest(s.now-500*ms), s.now
			s.readLate(s.gateways[0], func() time.Duration { return late * ((s.now - start) / (150 * ms) % 2) })
			s.run(2 * second)
			s.hush(call)
			s.requireEachPacketOnce()
			s.require(slowest(start) <= usually+late+2*ms, "a packet of %d calls took %v, where %v is usual", len(phones), slowest(start), usually)
		})
	}
}

func TestGatewaySendsOutNothingThatHasWaitedForSeconds(t *testing.T) {
	for name, strike := range map[string]func(s scene, d time.Duration){
		"in its socket": func(s scene, d time.Duration) {
			until := s.now + d
			s.readLate(s.gateways[0], func() time.Duration { return max(until-s.now, 0) })
		},
		"on the way": func(s scene, d time.Duration) { s.hold(s.gateways[0].linksIn(), d) },
	} {
		for _, away := range []time.Duration{2 * second, 8 * second} {
			stage(t, fmt.Sprint(name, "/", away), 2, usual(), func(s scene) {
				phones, call := s.speakers(planeA)
				strike(s, away)
				s.run(500 * ms)
				s.edit(phones[0], admin.Change{Action: admin.Bar})
				s.run(away + second)
				s.hush(call)
				for _, p := range s.packets {
					s.require(p.copies == 0 || p.heardAt-p.sentAt < 500*ms, "a packet went out after %v", p.heardAt-p.sentAt)
				}
			})
		}
	}
}

func TestGatewayRepeatsALastAcknowledgementThatDiedWithItsAnchorReplica(t *testing.T) {
	stage(t, "while the home is away", 3, usual(), func(s scene) {
		a, upload := s.attached(planeA), &talk{}
		anchor := s.topology.AnchorOf(a.handset.address)
		s.intercept = func(from, _ session.NodeID, _ []byte) bool { return from == s.gateways[0].id }
		s.stream(upload, a, nil, dataFlow)
		s.run(second)
		heal := s.cut(s.nodesWhere(func(n *node) bool { return n.id.Core() != planeA }), s.nodesOfCore(planeA))
		s.run(300 * ms)
		upload.over = true
		s.run(100 * ms)
		for _, n := range s.nodesOfShard(anchor) { // each loses what it has kept
			n.kill(diskKept)
			n.start()
			s.run(300 * ms)
		}
		s.run(3 * second)
		s.gateways[0].kill()
		s.intercept = nil
		heal()
		s.gateways[0].start()
		s.requireExactBills()
	})
}

// The next Ack would stand in for the one that is lost, and so would the batch's repeat.
func TestAGatewayThatIsKilledSoonAfterALostAckLeavesLittleUnbilled(t *testing.T) {
	for _, c := range []struct {
		cutFirst bool
		pause    time.Duration
	}{{false, 200 * ms}, {true, 110 * ms}, {true, 200 * ms}} {
		stage(t, fmt.Sprintf("%+v", c), 3, usual(), func(s scene) {
			g, a := s.gateways[0], s.attached(planeA)
			sendOne := func() {
				before := a.up.taken
				s.send(a, nil, dataFlow)
				s.stepUntil(second, "the packet goes out", func() bool { return a.up.taken > before })
			}
			sendOne()
			s.run(100 * ms)
			if !c.cutFirst {
				sendOne()
			}
			heal := s.afflict(g.linksOut(), trouble{cuts: 1})
			if c.cutFirst {
				sendOne()
			}
			s.after(60*ms, heal)
			s.run(c.pause)
			sendOne()
			g.kill()
			s.run(second)
			g.start()
			s.settle()
		})
	}
}
