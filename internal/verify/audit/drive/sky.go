package drive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/phone"
	"baton/internal/verify/audit/record"
)

const (
	cellCount = 16
	window    = 2500 * time.Millisecond // in which two cores cover a cell
	// calmEnd precedes the roll call. No move, attach or change starts in it.
	calmEnd = 6 * time.Second
)

// cell is a patch of ground, and its next move.
type cell struct {
	users         []int
	beacons       []phone.Beacon
	coveredAt     mono.Time // when those last changed
	core, next    session.CoreID
	announced     session.CoreID // as the next, or zero
	plannedAt     time.Duration  // by the record's clock
	opens, closes mono.Time      // equal for a move with no overlap
}

// serving lists the cores that served phones as the record began.
func (r *run) serving() []session.CoreID { return coresOf(r.topology) }

// rise covers every cell. Each core keeps one for good, so that some phones outstay a lease there.
func (f *field) rise() {
	cores := f.serving()
	for i := range f.cells {
		c := &f.cells[i]
		c.core, c.opens, c.closes = cores[i%len(cores)], mono.Never, mono.Never
		if i >= min(len(cores), cellCount/2) {
			c.closes, c.next = f.now.Add(warmUp), c.core
		}
		f.note(0, record.Event{Kind: record.Cover, Cell: session.Cell(i), Core: c.core})
		f.cover(c, phone.Beacon{Core: c.core, Until: mono.Never})
	}
}

func (f *field) cover(c *cell, beacons ...phone.Beacon) {
	c.beacons, c.coveredAt = beacons, f.now
	for _, i := range c.users {
		if u := &f.users[i]; u.ue == nil {
			f.beam.Cover(f.now, u.phone, beacons)
		}
	}
}

func (f *field) turnSky(ctx context.Context) {
	for i := range f.cells {
		c, id := &f.cells[i], session.Cell(i)
		if c.closes == mono.Never && !slices.Contains(*f.sky.Load(), c.core) { // its core is being retired
			f.planMove(ctx, c, id)
		}
		if f.now >= c.opens {
			f.note(0, record.Event{Kind: record.Cover, Cell: id, Core: c.next, Announced: c.announced, Since: c.plannedAt, Abrupt: c.opens == c.closes})
			if c.opens < c.closes {
				f.cover(c, phone.Beacon{Core: c.core, Until: c.closes}, phone.Beacon{Core: c.next, Until: mono.Never})
			}
			c.opens = mono.Never
		}
		if f.now >= c.closes {
			c.core, c.closes = c.next, mono.Never
			f.cover(c, phone.Beacon{Core: c.core, Until: mono.Never})
			f.planMove(ctx, c, id)
		}
	}
}

// planMove draws a cell's next move. A third follow the last at once, one in
// twelve has no overlap, and one in six is announced with the wrong target.
func (f *field) planMove(ctx context.Context, c *cell, id session.Cell) {
	cores := *f.sky.Load()
	if f.isStandard(id) {
		cores = f.ran.cores
	}
	other := func() session.CoreID {
		for {
			if core := cores[f.random.IntN(len(cores))]; core != c.core {
				return core
			}
		}
	}
	dwell, overlap := time.Duration(f.random.Int64N(int64(6*time.Second))), window
	if f.random.IntN(3) == 0 {
		dwell = 0
	}
	if f.random.IntN(12) == 0 {
		overlap = 0
	}
	if f.elapsed()+dwell+overlap > f.length()-calmEnd {
		return
	}
	c.next, c.opens, c.closes = other(), f.now.Add(dwell), f.now.Add(dwell+overlap)
	t, opens := f.api.Topology(), f.began.Add(f.clock()+dwell)
	_, _ = fmt.Fprintf(f.Moves, "%s %s %s\n", unixSeconds(opens), t.Core(c.core).Name, t.Core(c.next).Name)
	move := session.Move{Cells: []session.Cell{id}, To: c.next, OpensUnixMs: opens.UnixMilli(), ClosesUnixMs: opens.Add(window).UnixMilli()}
	c.announced, c.plannedAt = 0, f.clock()
	switch f.random.IntN(6) {
	case 0, 1:
		return
	case 2:
		move.To = other()
	}
	from := c.core
	c.announced = move.To
	go func() {
		ctx, cancel := context.WithTimeout(ctx, dwell+window)
		defer cancel()
		_ = f.api.Announce(ctx, from, []session.Move{move}) // if it fails, the move is one more that nobody foresaw
	}()
}
