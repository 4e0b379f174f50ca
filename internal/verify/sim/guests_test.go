package sim

import (
	"fmt"
	"slices"
	"testing"

	"baton/internal/model/session"
)

var largeData = flow{bytes: 1250}

// floodFromAnywhere sends a phone 2.5 MB a second, each packet from another address.
func (s scene) floodFromAnywhere(victim *subscriber) *talk {
	flood, f := &talk{}, largeData
	f.far = 198<<24 | 18<<16
	s.every(ms/2, func() bool {
		f.far++
		s.send(nil, victim, f)
		return !flood.over
	})
	return flood
}

// requireFullSpeed demands that a phone gets all of a download, which it has asked for at some time.
func (s scene) requireFullSpeed(from, victim *subscriber) {
	first := len(s.packets)
	for range 100 {
		s.send(from, victim, largeData)
		s.run(2 * ms)
	}
	s.run(second)
	heard := 0
	for _, p := range s.packets[first:] {
		if p.to == victim && p.ip.Source() == addressOf(from) {
			heard += p.copies
		}
	}
	s.require(heard == 100, "it gets %d packets of a download of 100", heard)
}

// Bug 377.
func TestAStrangersAttachesSlowNoneOfItsVictimsData(t *testing.T) {
	stage(t, "", 1, usual(), func(s scene) {
		victim, stranger := s.attached(planeA), s.attached(planeA)
		for range 90 {
			s.restartPhone(stranger)
			s.run(second)
			s.servedBy(stranger, planeA, 20*second)
			since := s.now
			s.send(stranger, victim, dataFlow)
			s.run(100 * ms)
			for range 100 {
				s.send(stranger, victim, largeData)
			}
			s.run(2 * second)
			s.require(s.heardBytes(stranger, victim, since) > 0, "a new caller is not heard")
		}
		s.askForDownload(victim)
		s.run(second)
		s.requireFullSpeed(nil, victim)
	})
}

// Bug 377. The phone has answered its senders only at its first core.
func TestAFloodFromAnyAddressesSlowsAndStopsNoAnsweredStream(t *testing.T) {
	for _, standard := range []bool{false, true} {
		stage(t, fmt.Sprint("standard: ", standard), 1, withEdges(), func(s scene) {
			join, move := s.attached, func(a *subscriber, to session.CoreID) { s.handOver(to, a) }
			if standard {
				join, move = s.registered, s.handOverUE
			}
			victim, friend := join(planeA), s.attached(planeA)
			s.askForDownload(victim)
			s.send(victim, friend, dataFlow)
			flood := s.floodFromAnywhere(victim)
			s.run(3 * second)
			s.requireFullSpeed(nil, victim)
			before := s.counted("packets_downlink")
			move(victim, planeB)
			passed := s.counted("packets_downlink") - before
			s.require(passed < 20, "in a handover its cores send it %d packets of the flood", passed)
			s.requireFullSpeed(nil, victim)
			s.requireFullSpeed(friend, victim)
			s.onPath(planeB.Shard(0), victim).kill(diskKept)
			s.run(2 * second)
			s.requireFullSpeed(nil, victim)
			s.hush(flood)
		})
	}
}

// floodPassed returns how many packets of a flood some nodes send a phone after a fault. Its home takes those for denied.
func (s scene) floodPassed(victim *subscriber, nodes []*node, strike func()) uint64 {
	sent := func() (packets uint64) {
		for _, n := range nodes {
			packets += n.status().Counters["packets_downlink"]
		}
		return packets
	}
	flood := s.floodFromAnywhere(victim)
	defer s.hush(flood)
	s.run(2 * second)
	before := sent()
	strike()
	s.run(3 * second)
	return sent() - before
}

// Bug 377.
func TestNoFloodIsHeldAgainstAPhoneWhoseReplicaDies(t *testing.T) {
	stage(t, "", 1, usual(), func(s scene) {
		victim := s.attached(planeA)
		first := s.onPath(planeA.Shard(0), victim)
		others := slices.DeleteFunc(slices.Clone(s.nodesOfCore(planeA)), func(n *node) bool { return n == first })
		passed := s.floodPassed(victim, others, func() { first.kill(diskKept) })
		s.require(passed < 20, "it seems to deny %d packets", passed)
	})
}

// Bug 377.
func TestNoFloodIsHeldAgainstAPhoneThatResumes(t *testing.T) {
	stage(t, "", 1, usual(), func(s scene) {
		victim := s.attached(planeA)
		victim.handset.up.delay, victim.handset.down.delay = 20*ms, 20*ms
		passed := s.floodPassed(victim, s.nodesOfCore(planeB), func() {
			s.killPlaneA()
			s.setCover(victim, cover{planeB, never})
			s.servedBy(victim, planeB, 5*second)
		})
		s.require(passed > 0 && passed < 20, "it is sent %d packets of the flood", passed)
	})
}

// uplinkWatch adds up what phones send.
type uplinkWatch struct {
	airWatch
	bytes int
}

func (w *uplinkWatch) onAir(_ *handset, _ *node, uplink bool, datagram []byte) {
	if uplink {
		w.bytes += len(datagram)
	}
}

// Bug 1491.
func TestALongListOfGuestsDelaysNoHandoverOnceAFloodIsOver(t *testing.T) {
	stage(t, "", 1, usual(), func(s scene) {
		a, air := s.attached(planeA), &uplinkWatch{}
		flood := s.floodFromAnywhere(a)
		s.run(second)
		s.hush(flood)
		for n := range session.Address(2000) {
			s.send(a, nil, flow{bytes: 100, far: 198<<24 | 19<<16 | n})
			s.run(2 * ms)
		}
		s.onlooker = air
		s.handOver(planeB, a)
		s.require(air.bytes < 4000, "it sends %d bytes in a handover", air.bytes)
	})
}
