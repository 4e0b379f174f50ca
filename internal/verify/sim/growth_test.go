package sim

import (
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

const usualGrowthSeeds = 60

func TestGrowthSeeds(t *testing.T) {
	playSeeds(t, RunGrowth, usualGrowthSeeds, []string{"a layout is opened", "a shard is removed", "replica_snapshots_installed"}, nil)
}

// reshape applies an edit of the federation file, to its end.
func (s scene) reshape(edit func(*federation.File)) {
	wish := s.topology.Clone()
	edit(&wish)
	s.apply(wish)
	if !s.await(reshapeLimit, func() bool { return !s.applying }) {
		s.fail("progress", "the change does not end")
	}
}

// callers starts calls under planeA: four with the far end, and one between phones.
func (s scene) callers() (phones []*subscriber, requireNoDrop func()) {
	for range 6 {
		phones = append(phones, s.attached(planeA))
	}
	talks := []*talk{s.converse(phones[4], phones[5], voiceFlow)}
	for _, a := range phones[:4] {
		talks = append(talks, s.converse(a, nil, voiceFlow))
	}
	return phones, func() {
		s.hush(talks...)
		s.requireNoSilence(phones[4], phones[5], 100*ms)
		for _, a := range phones[:4] {
			s.requireNoSilence(a, nil, 100*ms)
		}
		s.settle()
	}
}

func servedAt(phones []*subscriber, shard session.ShardID) (n int) {
	for _, a := range phones {
		if a.handset.served && a.handset.stamp.Node.Shard() == shard {
			n++
		}
	}
	return n
}

func TestCallsOutliveTheResizingOfTheirPlane(t *testing.T) {
	grow := func(f *federation.File) { federationtest.AddShard(f, planeB, 3) }
	stage(t, "it grows and shrinks under them", 2, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.reshape(grow)
		s.handOver(planeB, phones...)
		s.require(servedAt(phones, planeB.Shard(1)) > 0, "the new shard has no session")
		s.reshape(func(f *federation.File) { f.Cores[planeB-1].Shards[1].Retire = true })
		s.require(servedAt(phones, planeB.Shard(0)) == len(phones), "not all are at the shard that is left")
		requireNoDrop()
	})
	stage(t, "the phones never hear of the new shard", 2, usual(), func(s scene) {
		phones, requireNoDrop := s.callers()
		s.toPhones = 1000 * time.Hour
		s.reshape(grow)
		s.handOver(planeB, phones...)
		s.require(servedAt(phones, planeB.Shard(0)) == len(phones), "not all are at the shard that they know")
		requireNoDrop()
	})
	two := usual()
	two.cores[planeB-1].Shards = 2
	stage(t, "the phones have yet to hear that a shard has closed", 2, two, func(s scene) {
		phones, requireNoDrop := s.callers()
		s.toPhones = 1000 * time.Hour
		wish := s.topology.Clone()
		wish.Cores[planeB-1].Shards[1].Retire = true
		s.apply(wish)
		s.within(10*second, "the shard closes", func() bool { return s.topology.Closed(planeB.Shard(1)) })
		s.run(second)
		s.handOver(planeB, phones...)
		s.finishReshaping()
		requireNoDrop()
	})
}

// Bug 2013.
func TestACallResumesAtAShardThatItsPhoneKnowsOnlyAsAnnounced(t *testing.T) {
	stage(t, "by a move with no overlap", 2, usual(), func(s scene) {
		a := s.attached(planeA)
		wish := s.topology.Clone()
		replaceShards(&wish, planeB, 3)
		s.apply(wish)
		s.toPhones = 1000 * time.Hour
		s.within(20*second, "the shard closes", func() bool { return s.topology.Closed(planeB.Shard(0)) })
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		s.setCover(a, cover{planeB, never})
		s.run(2 * second)
		s.hush(call)
		s.requireNoSilence(a, nil, dropLimit)
		s.finishReshaping()
		s.settle()
	})
}

// Bug 1310.
func TestACallIsHandedOverThoughItsPhoneHasNotHeardOfAShardsRemoval(t *testing.T) {
	two := usual()
	two.cores[planeB-1].Shards = 2
	stage(t, "by another shard's answer", 2, two, func(s scene) {
		phones, requireNoDrop := s.callers()
		s.toPhones = 1000 * time.Hour
		s.reshape(func(f *federation.File) { f.Cores[planeB-1].Shards[1].Retire = true })
		s.handOver(planeB, phones...)
		requireNoDrop()
	})
}

func TestANewPoolWaitsForACoreThatIsCutOff(t *testing.T) {
	small := usual()
	small.pool = 2
	stage(t, "and then serves a phone that was refused", 2, small, func(s scene) {
		a, b, late := s.attached(planeA), s.attached(planeA), s.provisioned(planeB)
		call := s.converse(a, nil, voiceFlow)
		late.handset.attach()
		s.refused(late, session.CausePoolExhausted)

		wish := s.topology.Clone()
		added := federationtest.AddCore(&wish, coreOf(federation.Ground, 1, 3), 8)
		heal := s.strikeCore(planeB, "killed")
		s.apply(wish)
		s.run(10 * second)
		s.require(s.topology.LayoutVersion() == 1 && s.leaderOf(ground.Shard(0)).status().AddressesFree == 0, "the pool is in use before every core has it")

		heal()
		s.servedBy(late, planeB, 20*second)
		s.require(s.topology.AnchorOf(late.handset.address).Core() == added, "%v is not of the new pool", late.handset.address)
		between := s.converse(late, b, voiceFlow)
		s.run(2 * second)
		s.hush(call, between)
		s.requireNoSilence(a, nil, 100*ms)
		s.requireNoSilence(late, b, dropLimit)
		s.settle()
	})
}

func TestAPhoneThatTookANewPoolForTheDataNetworkCanStillSendData(t *testing.T) {
	small := usual()
	small.pool = 2
	stage(t, "bug 570", 2, small, func(s scene) {
		stale := s.attached(planeA)
		s.attached(planeA)
		s.toPhones = 1000 * time.Hour
		s.reshape(func(f *federation.File) { federationtest.AddPool(f, ground, 8) })
		newcomer := s.attached(planeA)
		unheard := &talk{}
		s.stream(unheard, stale, newcomer, dataFlow)
		s.run(6 * second)
		stale.handset.takeFile(s.topology)
		s.run(2 * second)
		s.hush(unheard)
		s.settle()
	})
}

func TestAReplicaWhoseFileLacksAPoolWaitsAndThenCarriesIt(t *testing.T) {
	small := usual()
	small.pool = 2
	stage(t, "its log has brought the session first", 2, small, func(s scene) {
		s.attached(planeA)
		s.attached(planeA)
		anchor, serving := s.nodeByID[ground.Shard(0).Node(2)], s.nodeByID[planeA.Shard(0).Node(2)]
		s.withheld = map[session.NodeID]bool{anchor.id: true, serving.id: true}
		s.reshape(func(f *federation.File) { federationtest.AddPool(f, ground, 8) })
		a := s.attached(planeA)
		s.require(!anchor.ready() && !serving.ready(), "a replica forwards without the pool")

		clear(s.withheld)
		s.within(5*second, "both forward again", func() bool { return anchor.ready() && serving.ready() })
		call := s.converse(a, nil, voiceFlow)
		s.run(second)
		for replica := range 2 {
			s.nodeByID[ground.Shard(0).Node(replica)].kill(diskKept)
			s.nodeByID[planeA.Shard(0).Node(replica)].kill(diskKept)
		}
		alone := s.now + 200*ms
		s.within(2*second, "the two carry the call alone", func() bool { return a.lastUplink > alone && a.lastDownlink > alone })
		s.hush(call)
	})
}
