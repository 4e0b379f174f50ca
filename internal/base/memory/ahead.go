package memory

// Ahead keeps the fetches for a list of n items ahead of their use. Call it just before each item i is used, from 0 up.
//
// An item's state is a chain of links, each found through the one before. fetch asks for one link of one item, and may read
// the earlier links, which were asked for lead items sooner. The waits thus pass while other items are worked on.
// Asking for a whole batch at once would stall instead, and the processor drops some requests when it has too many.
func Ahead(i, n, links, lead int, fetch func(item, link int)) {
	for link := range links {
		item := i + (links-link)*lead
		if i == 0 {
			for first := range min(item, n) {
				fetch(first, link)
			}
		}
		if item < n {
			fetch(item, link)
		}
	}
}
