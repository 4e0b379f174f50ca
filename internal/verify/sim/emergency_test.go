package sim

import (
	"slices"
	"testing"

	"baton/internal/base/mono"
	"baton/internal/history/assignment"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/protocol/admin"
)

func withDestinations(l layout) layout {
	l.destinations = true
	return l
}

func (f flow) with(far session.Address) flow {
	f.far = far
	return f
}

var emergencyCall = voiceFlow.with(emergencyCentre)

// reaches reports whether all of a second's packets get through both ways. It fails the test if only some do.
func (s scene) reaches(a *subscriber, f flow) bool {
	first := len(s.packets)
	talk := s.converse(a, nil, f)
	s.run(second)
	s.hush(talk)
	sent, heard := s.packets[first:], 0
	for _, p := range sent {
		heard += p.copies
	}
	s.require(len(sent) > 0 && (heard == 0 || heard == len(sent)), "%d of %d packets with %v got through", heard, len(sent), f.far)
	return heard > 0
}

// emergencyUses returns the home's records, the oldest first.
func (s scene) emergencyUses(a *subscriber) (uses []assignment.Record) {
	page := ask(s.world, a.home, admin.FindEmergencies{UntilUnixMs: 1 << 60, IMSI: a.sim.IMSI, Limit: 100})
	err := assignment.Each(page.Records, func(r *assignment.Record) { uses = append(uses, *r) })
	s.require(err == nil, "%v", err)
	slices.Reverse(uses)
	return uses
}

func TestEachStandingReachesOnlyItsDestinations(t *testing.T) {
	bar, empty := admin.Change{Action: admin.Bar}, admin.Change{Action: admin.SetBalance}
	everything, withFree := session.Service{Voice: true, Data: true}, session.Service{Voice: true, Data: true, FreeDestinations: true}
	for name, c := range map[string]struct {
		plan           session.Service
		changes        []admin.Change
		ordinary, page bool
	}{
		"postpaid":            {everything, nil, true, true},
		"postpaid, free":      {withFree, nil, true, true},
		"in credit, free":     {withFree, []admin.Change{{Action: admin.SetBalance, Bytes: 30_000}}, true, true},
		"no credit":           {everything, []admin.Change{empty}, false, false},
		"no credit, free":     {withFree, []admin.Change{empty}, false, true},
		"barred, free":        {withFree, []admin.Change{bar}, false, false},
		"an empty plan":       {session.Service{}, nil, false, false},
		"an empty plan, free": {session.Service{FreeDestinations: true}, nil, false, true},
	} {
		stage(t, name, 1, withDestinations(usual()), func(s scene) {
			a := s.attached(planeA)
			s.putPlan("sold", c.plan)
			s.finishCalls()
			for _, ch := range append(c.changes, admin.Change{Action: admin.SetPlan, Plan: "sold"}) {
				s.edit(a, ch)
			}
			s.run(second)
			for _, f := range []flow{voiceFlow, {bytes: 500, every: 100 * ms}} {
				s.require(s.reaches(a, f.with(emergencyCentre)), "it does not reach the emergency centre")
				s.require(s.reaches(a, f.with(topUpPage)) == c.page, "the top-up page is wrong")
				s.require(s.reaches(a, f) == c.ordinary, "the far end is wrong")
			}
			s.requireExactBills()
			uses := s.emergencyUses(a)
			s.require(len(uses) == 1 && uses[0].Cell == a.cell && uses[0].Address == a.handset.address, "its uses are %+v", uses)
		})
	}
}

// Bug 801.
func TestAFreePacketThatWaitsInItsPhoneIsNotBilledUnderTheNextPlan(t *testing.T) {
	stage(t, "for a gateway", 2, withDestinations(usual()), func(s scene) {
		heal := s.afflict(s.gateways[0].linksWith(s.nodes), trouble{cuts: 1})
		a := s.attached(planeA)
		s.putPlan("free", session.Service{Voice: true, Data: true, FreeDestinations: true})
		s.finishCalls()
		s.edit(a, admin.Change{Action: admin.SetPlan, Plan: "free"})
		s.run(second)
		heal()
		s.run(2 * second)
		heal = s.afflict([]*link{&a.handset.up}, trouble{delay: 300 * ms})
		s.send(a, nil, pingFlow.with(topUpPage))
		heal()
		s.edit(a, admin.Change{Action: admin.SetPlan, Plan: "default"})
		s.run(second)
		s.requireExactBills()
	})
}

func TestNoAddressIsExemptUntilItIsNamed(t *testing.T) {
	stage(t, "barred", 1, usual(), func(s scene) {
		a := s.attached(planeA)
		s.edit(a, admin.Change{Action: admin.Bar})
		s.run(second)
		s.require(!s.reaches(a, emergencyCall), "a barred phone got through")
		a.handset.attach()
		s.refused(a, session.CauseBarred)
	})
}

func (s scene) attachedBarred(under session.CoreID) *subscriber {
	a := s.provisioned(under)
	s.edit(a, admin.Change{Action: admin.Bar})
	a.handset.attach()
	s.servedBy(a, under, 5*second)
	s.require(a.handset.barred, "it does not know that it is barred")
	return a
}

func TestABarredPhonesEmergencyCallOutlastsFaults(t *testing.T) {
	l := withDestinations(usual())
	l.spareGateway = true
	for name, fault := range map[string]func(scene, *subscriber){
		"its replica dies": func(s scene, a *subscriber) { s.onPath(planeB.Shard(0), a).kill(diskKept) },
		"its anchor dies":  func(s scene, a *subscriber) { s.onPath(s.topology.AnchorOf(a.handset.address), a).kill(diskKept) },
		"gateway 0 dies":   func(s scene, _ *subscriber) { s.gateways[0].kill() },
		"gateway 1 dies":   func(s scene, _ *subscriber) { s.gateways[1].kill() },
	} {
		stage(t, name, 2, l, func(s scene) {
			a := s.attachedBarred(planeA)
			s.run(second)
			talk := s.converse(a, nil, emergencyCall)
			s.run(second)
			s.stageGrant(a, planeB)
			s.handOver(planeB, a)
			fault(s, a)
			s.run(3 * second)
			s.hush(talk)
			s.requireNoSilence(a, nil, dropLimit)
			s.run(5 * second)
			uses := s.emergencyUses(a)
			s.require(len(uses) == 2 && uses[0].Core == planeA && uses[1].Core == planeB, "its uses are %+v", uses)
		})
	}
}

func TestAUseIsRecordedHoweverLateItsHomeHears(t *testing.T) {
	stage(t, "cut off, and restarted", 3, withDestinations(usual()), func(s scene) {
		const sailedTo = 4711
		a := s.attached(planeA)
		s.require(s.reaches(a, voiceFlow), "it has no service")
		heal := s.isolate(planeA)
		a.handset.do(func(b *phone.Beam, _ mono.Time) { b.Locate(0, sailedTo) })
		s.intercept = func(from, to session.NodeID, _ []byte) bool { return from.Core() == planeA && to.Core() == planeA } // its first records are lost
		s.send(a, nil, emergencyCall)
		s.run(1500 * ms)
		s.intercept = nil
		s.run(6 * second)
		for _, n := range s.nodesOfCore(planeA) {
			n.kill(diskKept)
			n.start()
		}
		heal()
		s.run(15 * second)
		uses := s.emergencyUses(a)
		s.require(len(uses) == 1 && uses[0].Core == planeA && uses[0].Cell == sailedTo, "its uses are %+v", uses)
	})
}

// heardBitsPerS offers a flow both ways for long enough to use up any burst, and returns what then gets through.
func (s scene) heardBitsPerS(a *subscriber, f flow) (up, down uint64) {
	const seconds = 8
	talk := s.converse(a, nil, f)
	s.run(4 * second)
	since := s.now
	s.run(seconds * second)
	s.hush(talk)
	return s.heardBytes(a, nil, since) * 8 / seconds, s.heardBytes(nil, a, since) * 8 / seconds
}

func (s scene) requireAbout(want, up, down uint64) {
	s.require(min(up, down) >= want*95/100 && max(up, down) <= want*105/100, "%d bit/s went up and %d down, and not %d", up, down, want)
}

func TestExemptTrafficKeepsToOneCallsRateAndVoiceComesFirst(t *testing.T) {
	stage(t, "a flood", 1, withDestinations(usual()), func(s scene) {
		a := s.attachedBarred(planeA)
		s.run(second)
		talk := s.converse(a, nil, emergencyCall)
		up, down := s.heardBitsPerS(a, dataFlow.with(emergencyCentre))
		s.hush(talk)
		s.requireAbout(voiceBitsPerS, up, down)
		s.require(!slices.ContainsFunc(s.packets, func(p packet) bool { return p.ip.Voice() && p.copies == 0 }), "the call lost frames")
	})
}

func TestAPlanSaysWhatCountsAsVoice(t *testing.T) {
	const sold, marked = 32_000, 200_000
	tunnel := flow{voice: true, bytes: 500, every: 20 * ms}
	for name, c := range map[string]struct {
		plan session.Service
		far  session.Address
		want uint64
	}{
		"any mark":               {session.Service{}, farEnd, marked},
		"listed, and another":    {session.Service{ListedVoice: true}, farEnd, sold},
		"listed, and its server": {session.Service{ListedVoice: true}, voiceServer, marked},
		"capped":                 {session.Service{VoiceKbitPerS: 40}, farEnd, sold + 40_000},
	} {
		stage(t, name, 1, withDestinations(usual()), func(s scene) {
			s.voiceIsScarce = true
			a := s.attached(planeA)
			c.plan.Voice, c.plan.Data, c.plan.RateBitsPerS = true, true, sold
			s.putPlan("sold", c.plan)
			s.finishCalls()
			s.edit(a, admin.Change{Action: admin.SetPlan, Plan: "sold"})
			s.run(second)
			s.require(s.reaches(a, voiceFlow.with(voiceServer)), "a call does not get through")
			up, down := s.heardBitsPerS(a, tunnel.with(c.far))
			s.requireAbout(c.want, up, down)
			s.requireExactBills()
		})
	}
}

func TestEveryEmergencyCallIsClearAtFourTimesCapacity(t *testing.T) {
	const room, emergencies = 24, 9
	for name, c := range map[string]struct {
		layout layout
		thin   int
	}{"a budget": {withBudget(room), 0}, "thin links": {fourPlanes(), 2 * room}} {
		stage(t, name, 1, withDestinations(c.layout), func(s scene) {
			ordinary, dialling := s.attachedUnder(lastPlane, 4*max(room, c.thin)), s.attachedUnder(lastPlane, emergencies*2/3)
			arriving := s.attachedUnder(planeA, emergencies/3)
			for _, a := range arriving {
				s.announce(planeA, lastPlane, a.cell, 6*second, 3*second)
			}
			s.thin(lastPlane, c.thin)
			talks := s.dial(ordinary)
			s.run(2 * second)
			refused := s.dial(dialling[:2])
			s.run(2 * second)
			s.hush(refused...)
			began, displaced := s.now, s.counted("calls_displaced")
			urgent := slices.Concat(dialling, arriving)
			for _, a := range urgent {
				talks = append(talks, s.converse(a, nil, emergencyCall))
			}
			s.run(second)
			s.moveAll(arriving, 3*second, lastPlane)
			s.run(5 * second)
			clear, others := s.clearCalls(urgent, began), s.clearCalls(ordinary, began)
			displaced = s.counted("calls_displaced") - displaced
			t.Logf("%s: %d emergency calls and %d others are clear; %d were displaced", name, clear, others, displaced)
			s.require(clear == emergencies, "only %d emergency calls are clear", clear)
			if c.thin == 0 {
				s.require(displaced > 0 && displaced < emergencies && others >= room-int(displaced), "the reserve was not used first, or more calls were hurt than displaced")
			}
			s.hush(talks...)
		})
	}
}

func TestSeedsWithDestinations(t *testing.T) {
	playSeeds(t, RunWithDestinations, 100, []string{"emergency_uses"}, nil)
}

func busyWithDestinations() layout {
	l := withDestinations(retuning())
	l.weight, l.pool = 50, 512
	return l
}

// dialsInOverload gives some nodes, or with none the gateway, so many times the work that they can do. Three callers then hang up and dial the emergency centre.
func dialsInOverload(times float64, nodes func(scene) []*node) func(scene) {
	const calls, emergencies = 120, 3
	return func(s scene) {
		s.probes += eventsPerCall * calls
		phones, talks := s.crowd(calls, 0, radioDelay)
		for _, h := range s.hostsOf(nodes(s)) {
			s.overload(&h.processor, times)
		}
		s.run(2 * second)
		began := s.now
		for i, a := range phones[:emergencies] {
			talks[i].over = true
			talks = append(talks, s.converse(a, nil, emergencyCall))
		}
		s.run(4 * second)
		urgent, others := s.clearCalls(phones[:emergencies], began), s.clearCalls(phones[emergencies:], began)
		s.require(urgent == emergencies && others < calls*3/4, "%d emergency calls are clear, and %d others", urgent, others)
		s.hush(talks...)
	}
}

func firstPlane(s scene) []*node { return s.nodesOfCore(planeA) }

// Anchors and gateways have no budget, so only the rank of an emergency call keeps it there.
func TestAnEmergencyCallIsNotShedByAnyProcess(t *testing.T) {
	anchor := func(s scene) []*node { return s.nodesOfShard(s.topology.AnchorOf(s.subscribers[0].handset.address)) }
	stage(t, "a plane", 1, busyWithDestinations(), dialsInOverload(2.5, firstPlane))
	stage(t, "an anchor", 1, busyWithDestinations(), dialsInOverload(4, anchor))
	stage(t, "a gateway", 1, busyWithDestinations(), dialsInOverload(4, func(scene) []*node { return nil }))
}

// Bug 710. Every phone here has a socket to itself, and so its own beacons.
func TestAnEmergencyCallGetsThroughAPlaneThatItsBeaconsOverload(t *testing.T) {
	stage(t, "four times", 1, busyWithDestinations(), dialsInOverload(4, firstPlane))
}

// Bug 710. Under this seed a call once lost a few of its first frames.
func TestAnEmergencyCallLosesNoFramesAsAPlanesOtherCallsDrop(t *testing.T) {
	t.Parallel()
	playSeed(t, 19, busyWithDestinations(), dialsInOverload(4, firstPlane))
}

// Bug 1364.
func TestAnAttemptIsRecordedThoughItsPhoneKnowsNoGateway(t *testing.T) {
	stage(t, "", 2, withDestinations(usual()), func(s scene) {
		const sailedTo = 4711
		s.gateways[0].kill()
		a := s.attached(planeA)
		a.handset.do(func(b *phone.Beam, _ mono.Time) { b.Locate(0, sailedTo) })
		s.send(a, nil, emergencyCall)
		s.run(5 * second)
		s.gateways[0].start()
		uses := s.emergencyUses(a)
		s.require(len(uses) == 1 && uses[0].Cell == sailedTo, "its uses are %+v", uses)
	})
}
