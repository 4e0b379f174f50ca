package edge_test

import (
	"runtime"
	"runtime/debug"
	"testing"
)

// BenchmarkShedding times a second of a call in the loop of an edge that is short of time.
func BenchmarkShedding(b *testing.B) {
	const calls = 2500
	for _, name := range []string{"whole", "thinned", "refused"} {
		b.Run(name, func(b *testing.B) {
			c := newCallBench(b, calls, 30, 0)
			runSecond := func() {
				c.edge.Pressed(c.Now())
				c.runSecond()
			}
			c.r.wait(1500 * ms)
			switch name {
			case "thinned":
				c.behindBy = 3 * patience
			case "refused":
				c.edge.RefuseAll(c.Now())
			}
			for range 3 {
				runSecond()
			}
			c.inLoop, c.heard = 0, 0
			defer debug.SetGCPercent(debug.SetGCPercent(-1))
			for b.Loop() {
				runtime.GC()
				runSecond()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(c.inLoop.Microseconds())/float64(calls*b.N), "loop-µs/call-s")
			b.ReportMetric(float64(c.heard)/float64(calls*b.N), "frames/call-s")
		})
	}
}
