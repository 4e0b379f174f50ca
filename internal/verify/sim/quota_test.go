package sim

import (
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"baton/internal/base/quota"
	"baton/internal/base/wire"
	"baton/internal/control/shard"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
	"baton/internal/protocol/stream"
	"baton/internal/verify/sim/loops"
)

const (
	// tableRows is how long the script makes each table: well past what a short command may walk.
	tableRows = 3 * loops.Slack
	// smallQuota keeps every walk that obeys its quota within loops.Slack.
	smallQuota      = 2
	usualQuotaSeeds = 30
)

// mayWalk lists the functions that may take more turns than a command allows, and why that is bounded all the same.
var mayWalk = map[string]string{
	"stream.drop":             "it moves at most four times the bytes that are trimmed, which a window of the stream bounds",
	"home.rehoming.pack":      "it copies one subscriber's top-ups, at most admin.MaxTopUps, and the command then pays for those",
	"stream.Outbox.Append":    "it copies one entry, of 32 kB at most; a loop that appends many is caught in its caller",
	"billing.seen.reach":      "it extends an array to a subscriber's row, with zeros and once",
	"home.succession.noteEnd": "its table has 1,024 rows",
}

// neverPlayed lists the kinds of command, change and stream entry that the script need not cause, and why.
var neverPlayed = map[string]string{
	"admin.Refusal":          "it is an answer",
	"admin.LoadNotices":      "only a closed shard takes it, and its work is in proportion to its bytes",
	"admin.LoadAssignments":  "only a closed shard takes it, and its work is in proportion to its bytes",
	"admin.LoadTexts":        "likewise",
	"admin.Load":             "only a closed shard takes it, and that serves nobody",
	"home.GiveVector":        "it needs an edge with NAS, and the simulation has none; it touches one subscriber",
	"serving.ReserveSerials": "it needs an edge with NGAP, and the script has none; it touches one row",
	"home.ShutOut":           "it needs an edge, and the script has none; it touches one session",
	"home.SourceSilent":      "likewise",
	"home.EdgeFlushed":       "it needs an edge too, and touches the holds of one session",
	"home.SkipAhead":         "it does walk the subscribers, as the first entry after an accepted loss",
	"shard.outOfStep":        "it needs an accepted loss too, and lists one peer",
	"home.GiveSecret":        "it needs an edge, and the simulation has none",
	"shard.gatewayPlaces":    "it needs a revision of the file, and the simulation has none; it lists the gateway nodes",
	"shard.keepDocument":     "it needs a signed document, and touches no table but the few others",
	"text.ExpireInDoubt":     "it needs a cut, and is text.Expire with one more pass over what has expired",
	"text.Ask":               onlySaid,
	"text.Holders":           onlySaid,
	"text.Deliver":           onlySaid,
	"text.Verdict":           onlySaid,
	"text.Handed":            earlierLevel,
	"text.Stowed":            earlierLevel,
	"text.Confirm":           earlierLevel,
	"text.Progress":          earlierLevel,
	"peer.Level6":            "only an upgrade feeds it, and it does nothing",
	"admin.Withdraw":         earlierLevel,
	"home.Delivered":         earlierLevel,
	"home.Upgrade":           earlierLevel,
	"home.WriteOff":          earlierLevel,
	"peer.Fragment":          earlierLevel,
	"peer.Stage":             earlierLevel,
	"serving.ActivateAdding": earlierLevel,
	"serving.AddBytes":       earlierLevel,
	"shard.gobOperation":     earlierLevel,
}

const (
	earlierLevel = "only an earlier level logs it"
	onlySaid     = "it is a message, which no log holds"
)

// TestWork fails a log entry whose work grows with a table, and a kind of entry that was not tried beside full tables.
// It builds the binary that counts work, unless it is that binary. See package loops.
func TestWork(t *testing.T) {
	if loops.Sites == 0 {
		t.Parallel()
		binary := filepath.Join(t.TempDir(), "loops.test")
		if out, err := exec.CommandContext(t.Context(), "go", "run", "./loops/rewrite", binary).CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		if out, err := exec.CommandContext(t.Context(), binary, "-test.run=^TestWork$").CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	quota.Rows = smallQuota
	one := func(kind federation.Kind) federationtest.Core { return coreOf(kind, 1, 1) }
	l := withDestinations(usual())
	l.cores, l.pool, l.lease = []federationtest.Core{one(federation.Ground), one(federation.Ground), one(federation.Plane), one(federation.Plane)}, 2048, 10*second
	playSeed(t, 1, l, func(s scene) {
		s.probes += eventsPerCall * tableRows
		phones := s.fillTables()
		clear(loops.Applied)
		s.playEmergency(phones[5])
		s.playEveryChange()
		s.playEveryMove(phones)
		s.playEveryAttach(phones)
		s.playTexts()
		s.playRenewal()
		s.playLateReports(phones)
		s.playOpenSurrender(phones[7])
		s.reshape(func(f *federation.File) { federationtest.AddPool(f, ground, 8) })
		s.playLongAbsence(phones)
		s.playWrongClock()
	})
	l.spareGateway, l.gatewaySite = true, true
	for _, play := range []func(scene, []*subscriber){scene.playRehoming, scene.playReanchoring, scene.playHandIn} {
		playSeed(t, 1, l, func(s scene) {
			s.probes += eventsPerCall * tableRows
			applied := maps.Clone(loops.Applied)
			phones := s.fillTables()
			loops.Applied = applied
			play(s, phones)
		})
	}
	for _, kind := range slices.Sorted(maps.Keys(loops.Applied)) {
		if _, excused := neverPlayed[kind]; !loops.Applied[kind] && !excused {
			t.Errorf("no %s was applied beside full tables: have the script of TestWork cause one", kind)
		}
	}
	// Under faults, work that is left over meets elections and snapshots.
	for seed := range seedsOr(usualQuotaSeeds) {
		if r := Run(*firstSeed+seed, steps()); r.Violation != nil {
			t.Errorf("seed %d, with a quota of %d: %v", *firstSeed+seed, smallQuota, r.Violation)
		}
	}
	for _, function := range slices.Sorted(maps.Keys(loops.Excesses)) {
		if _, excused := mayWalk[function]; !excused {
			t.Errorf("%s: %v; see package quota", function, loops.Excesses[function])
		}
	}

	clear(loops.Excesses)
	quota.Rows = tableRows
	playSeed(t, 1, l, func(s scene) {
		s.probes += eventsPerCall * tableRows
		s.fillTables()
		s.playEveryChange()
	})
	if _, caught := loops.Excesses["home.profiles.refreshProfiles"]; !caught {
		t.Errorf("with a quota as large as the tables, a plan's change is not caught; only %v", loops.Excesses)
	}
}

func unusedIMSI(number int) (imsi session.IMSI) {
	copy(imsi[:], fmt.Sprintf("001019%09d", number))
	return imsi
}

// fillTables gives the first home and plane many subscribers, sessions, holds, tabs, drafts, plans, top-ups, claims and moves.
func (s scene) fillTables() (phones []*subscriber) {
	home, pastTopUps := ground.Shard(0), make([]admin.PastTopUp, tableRows)
	for i := range tableRows {
		phones = append(phones, s.newSubscriber(ground, planeA))
		s.provision(phones[i])
		call(s.world, home, admin.DefinePlan{Plan: admin.Plan{Name: fmt.Sprint("plan-", i)}}, func(admin.PlanDefined) {})
		call(s.world, home, admin.Claim{Ballot: admin.Ballot{Round: 1}, Of: []admin.Claimed{admin.ClaimedIMSI(unusedIMSI(i))}}, func(admin.Done) {})
		s.announce(planeA, planeB, session.Cell(100+i%2*i), time.Duration(i+1)*time.Minute/10, second)
		pastTopUps[i].Key = session.Tag{byte(i), byte(i >> 8), 1}
	}
	s.finishCalls()
	// A key that another subscriber has used goes straight to the subscriber's own past.
	ask(s.world, home, admin.RememberTopUps{IMSI: unusedIMSI(0), TopUps: pastTopUps})
	ask(s.world, home, admin.RememberTopUps{IMSI: phones[0].sim.IMSI, TopUps: pastTopUps})
	for _, a := range phones {
		s.change(a, admin.Change{Action: admin.SetBalance, Bytes: 1 << 30})
	}
	s.finishCalls()
	for range 2 { // each phone's first session leaves a hold
		for _, a := range phones {
			a.handset.switchOff()
			s.switchOn(a).attach()
		}
		s.allServedBy(phones, planeA)
		s.chatter(phones, 2*second)
	}
	s.chatter(phones, 0)
	return phones
}

func (s scene) allServedBy(phones []*subscriber, core session.CoreID) {
	for _, a := range phones {
		s.servedBy(a, core, time.Minute)
	}
}

// chatter has the phones trade packets for 5 s, and waits for so long.
func (s scene) chatter(phones []*subscriber, wait time.Duration) {
	for _, a := range phones {
		talk := s.converse(a, nil, flow{bytes: 100, every: 500 * ms})
		s.after(5*second, func() { talk.over = true })
	}
	s.run(wait)
}

// playEveryChange makes each of an operator's changes, at its smallest.
func (s scene) playEveryChange() {
	w, home, a := s.world, ground.Shard(0), s.subscribers[0]
	ask(w, home, admin.DefinePlan{Plan: admin.Plan{Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true, RateBitsPerS: 1e8}}})
	ask(w, home, admin.PutPlan{Plan: admin.Plan{Name: "plan-1", Service: session.Service{Voice: true, Data: true}}})
	s.provision(a)
	for _, ch := range []admin.Change{{Action: admin.TopUp, Key: "a", Bytes: 1}, {Action: admin.Bar}, {Action: admin.Unbar}, {Action: admin.SetPlan, Plan: "plan-1"}, {Action: admin.FixAddress}} {
		s.edit(a, ch)
	}
	ask(w, home, admin.Claim{Ballot: admin.Ballot{Round: 2}, Of: []admin.Claimed{admin.ClaimedIMSI(unusedIMSI(1))}})
	ask(w, home, admin.Part{Ballot: admin.Ballot{Round: 2}, Places: []int{0}, Put: admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: unusedIMSI(1)}}}})
	ask(w, home, admin.NewVector{IMSI: unusedIMSI(1), ServingNetwork: s.topology.ServingNetwork()})
	ask(w, home, admin.ChangeIMS{Changes: []admin.IMSChange{{Action: admin.IMSChallenge, SCSCF: 1, Vector: admin.NewVector{IMSI: unusedIMSI(1)}}}})
	ask(w, home, admin.ChangeSubscribers{Changes: []admin.Change{{IMSI: unusedIMSI(1), Action: admin.Delete}}})
	ask(w, home, admin.RememberTopUps{IMSI: a.sim.IMSI, TopUps: []admin.PastTopUp{{Bytes: 1}}})
	ask(w, home, admin.Open{})
	ask(w, home, admin.Publish{Document: signed.New(signed.File, 1, nil, nil)})
	for _, filter := range []admin.MoveFilter{{To: otherGround}, {Cells: []session.Cell{100}, OpensUnixMs: 1}, {Cells: []session.Cell{102, 103}}} {
		ask(w, planeA.Shard(0), admin.WithdrawPart{Filter: filter})
	}
	ask(w, planeA.Shard(0), admin.Drain{})
	a.handset.submit()
	s.run(5 * second)
	s.export(home)
	s.finishCalls()
}

// playRenewal gives every subscriber a monthly allowance.
func (s scene) playRenewal() {
	w, home := s.world, ground.Shard(0)
	monthly := admin.Plan{Name: admin.DefaultPlan, Service: session.Service{Voice: true, Data: true}, Tariff: session.Tariff{AllowanceBytes: 1 << 30}}
	ask(w, home, admin.DefinePlan{Plan: monthly, Sets: admin.SetsAll})
	ask(w, home, admin.CommitNotices{})
	s.run(2 * second)
}

// playOpenSurrender has a prepaid phone detach in mid-upload.
func (s scene) playOpenSurrender(a *subscriber) {
	upload := &talk{}
	s.prepay(a, 1e9)
	s.stream(upload, a, nil, flow{bytes: 100, every: 2 * ms})
	s.run(second)
	a.handset.detach()
	s.hush(upload)
	s.run(2 * second)
	a.handset.attach()
	s.run(3 * second)
}

// playWrongClock starts a plane again, a minute behind its homes.
func (s scene) playWrongClock() {
	n := s.nodesOfCore(planeA)[0]
	n.kill(diskKept)
	n.wallError = -60 * second
	n.start()
	s.run(8 * second)
	s.attached(planeA)
}

// playEveryMove moves all the phones, and one of them in every other way.
func (s scene) playEveryMove(phones []*subscriber) {
	a, b := phones[1], phones[2]
	calls := []*talk{s.converse(a, nil, voiceFlow), s.converse(b, phones[3], voiceFlow)}
	s.chatter(phones, second)
	s.stageGrant(a, planeB)
	s.move(a, 3*second, otherGround)
	s.run(4 * second)
	s.setCover(a, cover{planeA, never})
	s.setCover(b, cover{planeB, never})
	s.run(4 * second)
	s.announce(planeA, planeB, a.cell, 5*second, 5*second)
	s.run(5 * second)
	s.moveAll(phones, 5*second, planeB)
	s.allServedBy(phones, planeB)
	s.sail(b, b.cell+1)
	s.run(second)
	s.hush(calls...)
	b.handset.detach()
	s.run(20 * second)
}

// playEveryAttach has a SIM that is ahead of its home displace a prepaid session, after the home has restarted and lost an anchor.
func (s scene) playEveryAttach(phones []*subscriber) {
	home, anchor := s.nodeByID[ground.Shard(0).Node(0)], s.nodeByID[otherGround.Shard(0).Node(0)]
	s.chatter(phones, second)
	home.kill(diskKept)
	s.run(8 * second) // for which the gateway's counts wait
	home.start()
	anchor.kill(diskKept)
	s.run(5 * second)
	anchor.start()
	s.run(5 * second)
	for _, a := range phones[2:5] {
		a.handset.switchOff()
		a.sim.SQN = 1 << 40
		s.switchOn(a).attach()
	}
	s.setCover(phones[6], cover{otherGround, never})
	s.servedBy(phones[6], otherGround, time.Minute)
	s.setCover(phones[6], cover{planeB, never})
	s.allServedBy(phones, planeB)
}

// playLateReports moves a call while the home hears no report, and then lets it hear the source's first.
func (s scene) playLateReports(phones []*subscriber) {
	a, unheard := phones[5], []session.CoreID{planeA, planeB}
	talk := s.converse(a, nil, voiceFlow)
	s.move(a, 2*second, planeA)
	s.run(3 * second)
	s.stageGrant(a, planeB)
	s.intercept = func(from, _ session.NodeID, msg []byte) bool {
		return slices.Contains(unheard, from.Core()) && slices.ContainsFunc(shard.MessagesIn(msg), func(m wire.Coder) bool {
			batch, isBatch := m.(*stream.Batch)
			return isBatch && batch.Lane == stream.Report
		})
	}
	s.move(a, 2*second, planeB)
	s.run(8 * second)
	unheard = unheard[1:]
	s.run(3 * second)
	s.intercept = nil
	s.hush(talk)
}

// playEmergency has a phone's use of the emergency service recorded at its home.
func (s scene) playEmergency(a *subscriber) {
	call := s.converse(a, nil, emergencyCall)
	s.run(2 * second)
	s.hush(call)
	s.require(len(s.emergencyUses(a)) == 1, "the emergency call is not recorded once")
}

// playLongAbsence loses the phones with their plane, until the home has ended all their sessions and the plane is retired.
func (s scene) playLongAbsence(phones []*subscriber) {
	s.chatter(phones, 2*second)
	for _, a := range phones {
		a.handset.switchOff()
	}
	plane, home := s.nodeByID[planeB.Shard(0).Node(0)], s.nodeByID[ground.Shard(0).Node(0)]
	plane.kill(diskKept)
	s.run(50 * time.Minute)
	file := s.topology.File
	file.Lease, file.Cores = file.Lease+second, slices.Clone(file.Cores)
	file.Cores[planeB-1].Kind, file.Cores[planeB-1].Shards = federation.Retired, nil
	retired, err := federation.New(file)
	s.require(err == nil, "%v", err)
	home.life.driver.SetTopology(retired)
	s.run(12 * time.Minute)
	s.announce(planeA, otherGround, 1, time.Minute, second)
	s.within(time.Minute, "every session and hold has ended", func() bool { return home.status().Sessions == 0 && home.status().AddressesHeld == 1 })
	ask(s.world, ground.Shard(0), admin.Claim{})
}
