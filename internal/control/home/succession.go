package home

import (
	"baton/internal/base/wire"
	"baton/internal/model/session"
)

// A receiver fences an address's earlier sessions for good, and knows them by their lower numbers. But a session is numbered
// when it is challenged, so one that is slow to answer could be given an address that a later one has had. It is not.

// successionRows is how many rows the addresses share. Sharing one costs an attach a repeat at worst.
const successionRows = 1024

// succession has, for each row, the highest serial of the sessions that have ended on its addresses. It is empty until one has.
type succession []uint64

func (s *succession) noteEnd(id session.ID, a session.Address) {
	if len(*s) != successionRows {
		*s = make(succession, successionRows)
	}
	row := &(*s)[a%successionRows]
	*row = max(*row, id.Serial())
}

// allows reports whether a session is later than all that have had an address.
func (s succession) allows(id session.ID, a session.Address) bool {
	return len(s) != successionRows || id.Serial() > s[a%successionRows]
}

func (s *succession) code(c *wire.Codec) { wire.Ints(c, (*[]uint64)(s)) }

// noteEnd passes over a session with an earlier prefix, which every later session follows.
func (as *addresses) noteEnd(id session.ID, a session.Address) {
	if id.Home() == as.prefix {
		as.ended.noteEnd(id, a)
	}
}

// maySucceed reports whether a new session may have an address. One that was numbered before this home took a fresh prefix may have none.
func (as *addresses) maySucceed(id session.ID, a session.Address) bool {
	return id.Home() == as.prefix && as.ended.allows(id, a)
}
