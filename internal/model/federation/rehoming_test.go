package federation_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

func nextRevision(t *testing.T, old *federation.Topology, f federation.File) *federation.Topology {
	t.Helper()
	f.Revision++
	next, err := federation.New(f)
	if err == nil {
		err = next.Succeeds(old)
	}
	if err != nil {
		t.Fatal(err)
	}
	return next
}

// withSpareShards has two realms, of three shards and one, and five more ground shards.
func withSpareShards(t *testing.T) *federation.Topology {
	t.Helper()
	ground := func(shards int) federationtest.Core {
		return federationtest.Core{Kind: federation.Ground, Shards: shards, Replicas: 1}
	}
	f := federationtest.File(1000, ground(3), ground(1))
	f.Level = level.V4
	founded, err := federation.New(f)
	if err != nil {
		t.Fatal(err)
	}
	f = founded.Clone()
	federationtest.AddCore(&f, ground(5), 500)
	if err := f.Announce(founded); err != nil {
		t.Fatal(err)
	}
	f.Open()
	return nextRevision(t, founded, f)
}

func nthIMSI(i int) (imsi session.IMSI) {
	copy(imsi[:], fmt.Sprintf("00101%010d", i))
	return imsi
}

func TestAFourthHomeTakesAQuarterAndNobodyElseMoves(t *testing.T) {
	before := withSpareShards(t)
	fourth, f := before.GroundShards[4], before.Clone()
	f.Cores[0].SubscribersAt = []string{f.Cores[0].Name, before.ShardName(fourth)}
	after := nextRevision(t, before, f)
	for next, more := after.NextMoveStep(); more; next, more = after.NextMoveStep() {
		after = nextRevision(t, after, next)
	}
	moved := 0
	for i := range 100_000 {
		want := slices.Compact([]session.ShardID{before.HomeShard(1, nthIMSI(i)), after.HomeShard(1, nthIMSI(i))})
		if got := after.HomesSoFar(1, nthIMSI(i)); !slices.Equal(got, want) {
			t.Fatalf("%v has been at %v, want %v", nthIMSI(i), got, want)
		}
		switch home := after.HomeShard(1, nthIMSI(i)); home {
		case fourth:
			moved++
		case before.HomeShard(1, nthIMSI(i)):
		default:
			t.Fatalf("%v has gone from one of the old homes to %v", nthIMSI(i), home)
		}
	}
	if moved < 24_000 || moved > 26_000 {
		t.Errorf("%d of 100,000 have moved", moved)
	}
}

func TestEveryStepKeepsOneAllocatorAndRisingPrefixes(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), withSpareShards(t)
	for i := range 40 {
		f := now.Clone()
		if i >= 20 { // cessions are then placed
			f.Level = level.V5
		}
		for _, realm := range now.Realms {
			f.Cores[realm-1].SubscribersAt = nil
			for range 1 + random.IntN(4) {
				f.Cores[realm-1].SubscribersAt = append(f.Cores[realm-1].SubscribersAt, now.ShardName(now.GroundShards[random.IntN(9)]))
			}
		}
		now = nextRevision(t, now, f)
		for next, more := now.NextMoveStep(); more; next, more = now.NextMoveStep() {
			next.PlaceCessions(now, func(giver session.ShardID) (free []session.Address) {
				for _, b := range now.Blocks(giver) {
					free = append(free, b.First, b.First+session.Address(uint32(now.Revision%4)*b.Size/4))
				}
				return free
			})
			now = nextRevision(t, now, next)
			checkAllocators(t, now)
			round, open := now.PendingRehomings()
			for _, r := range round {
				if open && now.HomeLayout(r.To.ID()).Prefix <= now.HomeLayout(r.From.ID()).Prefix {
					t.Fatalf("%+v gives subscribers to a home with lower session ids", r)
				}
			}
		}
		holders := slices.Concat(now.HomesOf(1), now.HomesOf(2))
		for _, home := range now.Homes {
			issuer, empty := now.Issuer(session.NewID(now.HomeLayout(home).Prefix, 1)), !slices.Contains(holders, home)
			if !slices.Contains(holders, issuer) || empty != now.Issuers().Emptied(home) || empty && len(now.Blocks(home)) > 0 {
				t.Fatalf("%v has the blocks %v and the heir %v, while %v have slots", home, now.Blocks(home), issuer, holders)
			}
		}
	}
}

func checkAllocators(t *testing.T, now *federation.Topology) {
	t.Helper()
	allocators := map[session.Address]int{}
	for _, block := range now.Allotments() {
		for a := block.First; block.Contains(a); a++ {
			allocators[a]++
			if allocators[a] > 1 || now.AnchorOf(a) != block.Anchor {
				t.Fatalf("version %d gives %v out twice, or at the wrong anchor", now.LayoutVersion(), a)
			}
		}
	}
	if len(allocators) != 2500 {
		t.Fatalf("version %d gives out %d addresses", now.LayoutVersion(), len(allocators))
	}
}

func TestSubscribersAtIsChecked(t *testing.T) {
	now := withSpareShards(t)
	for want, edit := range map[string]func(*federation.File){
		`"ground-9" is no ground core`: func(f *federation.File) { f.Cores[0].SubscribersAt = []string{"ground-9"} },
		"the federation was made with": func(f *federation.File) { f.Cores[now.Grounds[2]-1].SubscribersAt = []string{f.Cores[0].Name} },
		"not as `baton apply` wrote it": func(f *federation.File) {
			f.Layout = new(*f.Layout)
			f.Layout.Rehomings = []federation.Rehoming{{Realm: 1, Last: 5000}}
		},
	} {
		f := now.Clone()
		edit(&f)
		if _, err := federation.New(f); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("the error is %v, and should have %q", err, want)
		}
	}
}

func TestAPhoneTellsARehomingFromANewSubscription(t *testing.T) {
	before := withSpareShards(t)
	taker, f := before.GroundShards[4], before.Clone()
	f.Cores[1].SubscribersAt = []string{before.ShardName(taker)}
	after := nextRevision(t, before, f)
	announced, _ := after.NextMoveStep()
	after = nextRevision(t, after, announced)
	imsi, fresh := nthIMSI(1), after.HomeLayout(taker).NextPrefix
	moved, other := before.HomeShard(2, imsi), before.HomeShard(1, imsi)
	if !after.Rehomed(imsi, moved, fresh) || !before.Rehomed(imsi, moved, fresh) {
		t.Error("a phone would drop records that its new home can tell from repeats")
	}
	if after.Rehomed(imsi, other, fresh) || after.Rehomed(imsi, fresh, other) {
		t.Error("a phone would repeat records to a home that has never heard of them")
	}
}
