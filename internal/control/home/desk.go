package home

import (
	"time"

	"baton/internal/base/table"
	"baton/internal/base/wire"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

// desk is what a home keeps for the operator's requests alone.
type desk struct {
	closed         bool // see restore.go
	loaded         bool // a restore has reached it
	restoredUnixMs int64
	planRevision   uint64
	cursors        []admin.Cursor // see consumers.go
	cursorsKept    bool           // one has been committed under the present rules
	forgotten      []string       // the latest consumers to have been ended
	pasts          []*past        // in the order in which they were made
	pastOf         table.Table[uint64, *past]
	claims         claims
	losses         uint64 // see loss.go
	loggedUnixMs   int64
	holes          admin.Holes
	refresh        refresh
	renewals       renewals
	bundles        bundles
	notices        notices

	// These, and each subscriber's edited, are in no snapshot. A replica knows only of the operations that it has applied.
	planNumbers    map[string]int // by name: see planNamed
	freePlans      []int          // the numbers of those that are deleted, in order
	operation      uint64         // the number of the latest
	firstOperation uint64
	clock          time.Duration // the shard's, at the latest
}

// past is what few subscribers have, and a home never forgets.
type past struct {
	imsi    session.IMSI
	movedAt time.Duration          // see admin.SubscriberInfo
	topUps  []admin.PastTopUp      // those that are not among the shard's latest
	bytesOf map[session.Tag]uint64 // of those, by key, once they are too many to search
}

// peek returns a subscriber's past, which may be empty.
func (d *desk) peek(imsi session.IMSI) past {
	if p := d.pastOf.Get(imsi.Key()); p != nil {
		return *p
	}
	return past{}
}

// past returns a subscriber's past, to add to.
func (d *desk) past(imsi session.IMSI) *past {
	p := d.pastOf.Get(imsi.Key())
	if p == nil {
		p = &past{imsi: imsi}
		d.pasts = append(d.pasts, p)
		d.pastOf.Put(imsi.Key(), p)
	}
	return p
}

func (d *desk) code(c *wire.Codec) {
	c.Bool(&d.closed)
	wire.Int(c, &d.restoredUnixMs)
	c.Bool(&d.loaded)
	wire.Int(c, &d.planRevision)
	wire.List(c, &d.cursors, (*admin.Cursor).Code)
	c.Bool(&d.cursorsKept)
	wire.List(c, &d.forgotten, func(name *string, c *wire.Codec) { c.String(name) })
	d.claims.code(c)
	wire.Int(c, &d.losses)
	wire.Int(c, &d.loggedUnixMs)
	d.holes.Code(c)
	if c.Since(4) {
		d.refresh.code(c)
		d.renewals.code(c)
		d.bundles.code(c)
		d.notices.code(c)
	}
	wire.List(c, &d.pasts, func(p **past, c *wire.Codec) {
		if c.Reading() {
			*p = new(past)
		}
		c.Fixed((*p).imsi[:])
		wire.Int(c, &(*p).movedAt)
		wire.List(c, &(*p).topUps, (*admin.PastTopUp).Code)
		if c.Reading() {
			d.pastOf.Put((*p).imsi.Key(), *p)
			(*p).index()
		}
	})
}

// BeginOperation gives the number of the operator's request that is about to be applied.
func (s *State) BeginOperation(number uint64) {
	if s.desk.operation = number; s.desk.firstOperation == 0 {
		s.desk.firstOperation = number
	}
}

// SetOperations says how many the shard has carried out, which a snapshot does not tell its home.
func (s *State) SetOperations(count uint64) { s.desk.operation = count }

// SetClock gives the time of that request, by the shard's own clock.
func (s *State) SetClock(clock time.Duration) {
	s.desk.clock = clock
	s.rehoming.setClock(clock)
	s.desk.claims.dropOld(clock, s.quota())
}

// knowsEditsFrom reports whether this replica has applied every operation from that one on, of so many in all.
func (d *desk) knowsEditsFrom(number, operations uint64) bool {
	return number > operations || d.firstOperation != 0 && number >= d.firstOperation
}

// Info says whether the shard is closed, and how far its plans have come.
func (s *State) Info() admin.HomeInfo {
	return admin.HomeInfo{Closed: s.desk.closed, Loaded: s.desk.closed && s.desk.loaded, PlanRevision: s.desk.planRevision, PlanDigest: s.planDigest()}
}
