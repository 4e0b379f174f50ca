package memory

import "testing"

func TestAheadFetchesEachLinkOnceAndInOrderBeforeItsUse(t *testing.T) {
	const links, lead = 3, 2
	for n := range 4 * links * lead {
		fetched := make([]int, n)
		for i := range n {
			Ahead(i, n, links, lead, func(item, link int) {
				if link != fetched[item] || i > 0 && item-i < lead {
					t.Fatalf("before item %d of %d, link %d of item %d followed %d others", i, n, link, item, fetched[item])
				}
				fetched[item]++
			})
			if fetched[i] != links {
				t.Fatalf("item %d of %d was used with %d links fetched", i, n, fetched[i])
			}
		}
	}
}
