package smsc

import (
	"fmt"

	"github.com/tidwall/btree"

	"baton/internal/base/wire"
)

// join is the parts so far of a text that lacks some, in the order in which they came.
type join struct {
	key   string
	place uint64 // in joins.byAge. It is not replicated.
	parts []arrival
}

// joins is one sender's. An application may have begun a text to every subscriber. The zero joins is empty.
type joins struct {
	byKey btree.Map[string, *join]
	byAge btree.Map[uint64, *join]
	last  uint64
}

// joinKey is what the parts of one text have in common.
func (a *arrival) joinKey() string {
	return fmt.Sprintf("%s/%d/%d/%s", a.Part.To, a.Part.Group, a.Part.Count, a.from)
}

func (t *joins) count() int { return t.byKey.Len() }

func (t *joins) begin(key string) *join {
	t.last++
	j := &join{key: key, place: t.last}
	t.byKey.Set(key, j)
	t.byAge.Set(j.place, j)
	return j
}

func (t *joins) remove(j *join) {
	t.byKey.Delete(j.key)
	t.byAge.Delete(j.place)
}

// oldest returns nil if there is none.
func (t *joins) oldest() *join {
	_, j, _ := t.byAge.Min()
	return j
}

func (t *joins) code(c *wire.Codec) {
	n := c.Count(t.count())
	if !c.Reading() {
		for _, j := range t.byAge.Scan {
			codeArrivals(&j.parts, c)
		}
		return
	}
	for range n {
		var parts []arrival
		codeArrivals(&parts, c)
		if len(parts) == 0 {
			c.Fail()
			return
		}
		t.begin(parts[0].joinKey()).parts = parts
	}
}
