package smsc

import (
	"fmt"
	"time"

	"github.com/tidwall/btree"

	"baton/internal/base/wire"
	"baton/internal/texts/text"
)

// join is the parts under one reference that have yet to leave in a text or a report, in the order in which they came.
type join struct {
	key   string
	place uint64 // in joins.byAge, or zero. It is not replicated.
	parts []arrival

	// These are written from level 5 on.
	serial   uint32 // of its last part
	readings readings
	via      text.Via // likewise
}

func (j *join) code(c *wire.Codec) {
	codeArrivals(&j.parts, c)
	if c.Since(5) {
		wire.Int(c, &j.serial)
		wire.List(c, (*[]reading)(&j.readings), (*reading).code)
		j.via.Code(c)
	}
}

// unplaced returns a copy for another table.
func (j join) unplaced() *join {
	j.place = 0
	return &j
}

// isRead is false for a join that level 4 has left, and for a new one.
func (j *join) isRead() bool { return j.serial != 0 }

// joins is one sender's. An application may have begun a text to every subscriber. The zero joins is empty.
type joins struct {
	byKey btree.Map[string, *join]
	byAge btree.Map[uint64, *join]
	last  uint64
	// reserved is the room that the joins may yet need.
	reserved int
}

// joinKey is what the parts of one text have in common.
func (a *arrival) joinKey() string {
	return fmt.Sprintf("%s/%d/%d/%s", a.Part.To, a.Part.Group, a.Part.Count, a.from+a.formerNumber)
}

func (t *joins) count() int { return t.byKey.Len() }

// notHeld is set in the place of a join that is not held, so that those which are come first.
const notHeld = 1 << 63

// isHeld reports whether a join waits for its sender's pause.
func (j *join) isHeld() bool { return j.place&notHeld == 0 }

func (j *join) deadline() time.Duration {
	if j.isHeld() {
		return j.parts[len(j.parts)-1].until - LongestWait + pauseWait
	}
	return j.parts[0].until
}

// put adds a join, or notes that it has changed. No other may have its key.
func (t *joins) put(j *join) {
	held := j.isRead() && j.readings.awaitPause()
	if !held && !j.isHeld() {
		return
	}
	t.remove(j)
	t.last++
	j.place = t.last
	if !held {
		j.place |= notHeld
	}
	t.byKey.Set(j.key, j)
	t.byAge.Set(j.place, j)
	t.reserved += reservationOf(&j.parts[0].Part)
}

func (t *joins) remove(j *join) {
	if _, had := t.byKey.Delete(j.key); had {
		t.byAge.Delete(j.place)
		j.place = 0
		t.reserved -= reservationOf(&j.parts[0].Part)
	}
}

// reservationOf returns the most that the other segments of a part's text can weigh.
func reservationOf(p *text.Part) int {
	return int(p.Count-1) * (overheadBytes + text.MaxBodyBytes/text.MaxSegments)
}

// heldFor returns the held joins for a number, oldest first.
func (t *joins) heldFor(to text.Address) (held []*join) {
	for _, j := range t.byAge.Scan {
		if !j.isHeld() {
			break
		}
		if j.parts[0].Part.To == to {
			held = append(held, j)
		}
	}
	return held
}

// oldest returns the join whose wait ends first, or nil.
func (t *joins) oldest() *join {
	_, j, _ := t.byAge.Min()
	return j
}

func (t *joins) code(c *wire.Codec) {
	n := c.Count(t.count())
	if !c.Reading() {
		for _, j := range t.byAge.Scan {
			j.code(c)
		}
		return
	}
	for range n {
		j := &join{}
		j.code(c)
		if len(j.parts) == 0 {
			c.Fail()
			return
		}
		j.key = j.parts[0].joinKey()
		t.put(j)
	}
}
