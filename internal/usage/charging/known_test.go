package charging

import (
	"testing"

	"baton/internal/base/known"
)

func TestAStoreThatLosesManyRecordsCanBeRefilled(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	all := view{h, "own", 0, 0}
	all.delivers(0, dir, Consumer{})
	h.bill(h.one, overKept)
	h.pass(h.one) // as the store did, before it was rolled back to its first round
	all.refuses("lacks its records 0 to 269999", dir)
	_, err := all.export(dir, Consumer{Refill: true})
	known.Bug(t, 215, err)
}
