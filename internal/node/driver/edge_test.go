package driver

import (
	"testing"

	"baton/internal/base/table"
)

func TestOrdersKeepTheirOrderAndPushBack(t *testing.T) {
	wakes := 0
	d := &Driver{Packets: &PacketLoop{wake: func() { wakes++ }}}
	e := &edge{packets: d.Packets}
	done, given := 0, 0
	give := func(count int) {
		for range count {
			place := given
			given++
			e.add(order{run: func(*PacketLoop) {
				if done != place {
					t.Fatalf("order %d is carried out in place %d", place, done)
				}
				done++
			}})
		}
		e.flush()
	}
	give(maxOrderBatches * table.BatchSize)
	if d.Congested() {
		t.Error("it is congested at its limit")
	}
	give(1)
	if !d.Congested() || wakes != 2 {
		t.Errorf("past its limit, congested is %v after %d wake-ups", d.Congested(), wakes)
	}
	for _, batch := range d.Packets.orders.take(nil) {
		for _, o := range batch.list {
			o.run(nil)
		}
	}
	if d.Congested() || done != given {
		t.Errorf("%d of %d orders were carried out, and congested is %v", done, given, d.Congested())
	}
}
