package edge

// A page for a UE whose gNB is not known is a message to each of up to 256 gNBs, and one dead gNB makes thousands of such UEs.
// So a turn sends about pagesPerTurn of those messages by the way. Further pages wait for the room that first messages leave: see openings.go.
const (
	pagesPerTurn = 256
	// pagesPerOpening take the room of one first message. They cost more, but each gNB is sent a packet in each such turn, and
	// that costs more still unless several pages share it.
	pagesPerOpening = 192
)

// broadcasts is the pages that wait to be sent by all of the edge's gNBs, oldest first.
//
// Invariant: a page is in waiting exactly while it is in a queue, so each is there once at most.
type broadcasts struct {
	endings, others []broadcast
	waiting         map[pageNote]bool
	sent            int // messages, in this turn
}

type broadcast struct {
	pageNote
	ue *ue // nil unless this edge is paging it
}

// pageEverywhere pages by all of the edge's gNBs, now or in turn. u may be nil.
func (e *Edge) pageEverywhere(names *pageNote, u *ue) {
	b := &e.openings.broadcasts
	queue := &b.others
	if names.ending {
		queue = &b.endings
	}
	switch {
	case len(*queue) == 0 && b.sent < pagesPerTurn:
		e.broadcast(names)
	case b.waiting[*names] || u == nil && len(b.waiting) >= maxOpenings: // it will be paged again
	default:
		if b.waiting == nil {
			b.waiting = map[pageNote]bool{}
		}
		e.counters[PagesQueued]++
		b.waiting[*names], *queue = true, append(*queue, broadcast{*names, u})
	}
}

func (e *Edge) broadcast(names *pageNote) {
	for _, g := range e.gnbs {
		e.pageAt(g, names)
	}
	e.openings.broadcasts.sent += len(e.gnbs)
}

// broadcastFrom sends as many as there is room for, and returns the room that is left.
func (e *Edge) broadcastFrom(queue *[]broadcast, room int) int {
	for room > 0 && len(*queue) > 0 {
		first := (*queue)[0]
		(*queue)[0], *queue = broadcast{}, (*queue)[1:]
		delete(e.openings.broadcasts.waiting, first.pageNote)
		if room--; first.ue == nil || first.ue.paging.runs() {
			e.broadcast(&first.pageNote)
			room -= len(e.gnbs) / pagesPerOpening
		}
	}
	return max(room, 0)
}
