package federation_test

import (
	"slices"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// Bug 934.
func TestAFileWithNoLayoutIsRefoundedOnTheShardsThatStay(t *testing.T) {
	second := session.CoreID(2)
	for what, edit := range map[string]func(*federation.File){
		"a retired shard":         func(f *federation.File) { f.Cores[1].Shards[1].Retire = true },
		"the first shard retired": func(f *federation.File) { f.Cores[0].Shards[0].Retire = true },
		"a removed shard":         func(f *federation.File) { f.BuryShard(second.Shard(0)) },
		"a retired core":          func(f *federation.File) { f.Cores[1].Retire = true },
		"a removed core, and a taker that gives": func(f *federation.File) {
			f.Cores[1].Retire, f.Cores[0].SubscribersAt = true, []string{"ground-3"}
			f.BuryShard(second.Shard(0))
			f.BuryShard(second.Shard(1))
		},
	} {
		ground := federationtest.Core{Kind: federation.Ground, Shards: 2, Replicas: 3}
		f := federationtest.File(600, ground, ground, ground)
		f.Restore = federation.Restore{Backup: "b", StartsClosed: true}
		edit(&f)
		f.Refound()
		next := topologyOf(t, f)
		unfit := func(home session.ShardID) bool { return next.Leaving(home) || !next.StartsClosed(home) }
		for _, realm := range next.Grounds {
			if homes := next.HomesOf(realm); len(homes) == 0 || slices.ContainsFunc(homes, unfit) {
				t.Errorf("with %s, the homes of realm %d are %v", what, realm, homes)
			}
			for id := range session.ID(16) {
				if shard := next.ServingShard(realm, id); shard != 0 && next.Core(realm).Shards[shard.Index()].Retire {
					t.Errorf("with %s, %v serves phones", what, shard)
				}
			}
		}
		for _, a := range next.Allotments() {
			if a.Size > 0 && (unfit(a.Home) || next.Leaving(a.Anchor)) {
				t.Errorf("with %s, there is the allotment %+v", what, a)
			}
		}
		applied(t, next, func(f *federation.File) { federationtest.AddPool(f, 3, 100) })
	}
}
