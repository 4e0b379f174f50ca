package home

import (
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
)

// Bug 1134.
func TestEachHomeGetsItsShareOfTheFreeAddressesWhereverTheyLie(t *testing.T) {
	const size = 1000
	for name, isFree := range map[string]func(offset int) bool{
		"all":                func(int) bool { return true },
		"the end":            func(i int) bool { return i >= 750 },
		"the start":          func(i int) bool { return i < 400 },
		"both ends":          func(i int) bool { return i < 250 || i >= 750 },
		"the second quarter": func(i int) bool { return i >= 250 && i < 500 },
		"a few in between":   func(i int) bool { return i >= 700 && i < 724 },
		"scattered":          func(i int) bool { return i > 100 && i < 400 && i%7 == 0 },
	} {
		for homes := 2; homes <= 4; homes++ {
			file := federationtest.File(size, federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1})
			var now *federation.Topology
			publish := func(f federation.File) {
				f.Revision++
				next, err := federation.New(f)
				if err != nil {
					t.Fatal(err)
				}
				now, file = next, next.Clone()
			}
			publish(file)
			p := &pool{Allotment: now.Allotments()[0]}
			for i := range size {
				if !isFree(i) {
					p.reserve(p.First + session.Address(i))
				}
			}
			federationtest.AddCore(&file, federationtest.Core{Kind: federation.Ground, Shards: homes - 1, Replicas: 1}, 8)
			if err := file.Announce(now); err != nil {
				t.Fatal(err)
			}
			file.Open()
			file.Cores[0].SubscribersAt = []string{file.Cores[0].Name, file.Cores[len(now.Cores)].Name}
			publish(file)
			var giver addresses
			giver.logged = []*pool{p}
			for next, more := now.NextMoveStep(); more; next, more = now.NextMoveStep() {
				next.PlaceCessions(now, func(session.ShardID) (free []session.Address) {
					for _, a := range giver.sampleFree() {
						free = append(free, session.AddressOf(a))
					}
					return free
				})
				publish(next)
			}
			free := map[session.ShardID]int{}
			for _, b := range now.Allotments() {
				for a := b.First; b.Contains(a) && p.Contains(a); a++ {
					if isFree(int(a - p.First)) {
						free[b.Home]++
					}
				}
			}
			for _, home := range now.GroundShards {
				if fair := int(p.Size-p.held) / homes; free[home] < fair*3/4 {
					t.Errorf("with %s free, %v of %d homes has %d, and its share is %d", name, home, homes, free[home], fair)
				}
			}
		}
	}
}
