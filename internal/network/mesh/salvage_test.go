package mesh

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestDataBesideManyCallsArrivesOnceThroughACut(t *testing.T) {
	for name, cut := range map[string]func(*network){
		"both ways":    func(n *network) { n.cut(n.planes[:1], n.grounds, true) },
		"the way out":  func(n *network) { n.cutOneWay(n.planes[:1], n.grounds, true) },
		"the way back": func(n *network) { n.cutOneWay(n.grounds, n.planes[:1], true) },
	} {
		n := newNetwork(t, 1, 1, 3)
		a, b := n.node(n.planes[0], 0), n.node(n.grounds[0], 0)
		var copies []int
		b.onFrame = func(_ session.NodeID, frame []byte) {
			if len(frame) == 4 {
				copies[binary.BigEndian.Uint32(frame)]++
			}
		}
		n.every(2*ms, func() {
			for range 20 {
				a.frame(b.id, make([]byte, 90))
			}
			b.frame(a.id, make([]byte, 90))
		})
		n.run(2 * time.Second)
		n.every(2*ms, func() {
			binary.BigEndian.PutUint32(a.Carry(n.now, b.id, session.Carriage{}, 4), uint32(len(copies)))
			copies = append(copies, 0)
			a.wakeAt(n.now)
		})
		n.run(200 * ms)
		cut(n)
		n.run(time.Second)
		if wrong := slices.IndexFunc(copies[:500], func(n int) bool { return n != 1 }); wrong >= 0 {
			t.Errorf("%s: packet %d came %d times", name, wrong, copies[wrong])
		}
	}
}
