package roofline

import (
	"math"
	"testing"
	"time"
)

func TestTheFloorAddsUpEachHop(t *testing.T) {
	costs := Costs{Turn: 30_000, Run: 4000, Datagram: 330, Seal: 435, Record: 185, Line: 10}
	got := costs.Floor(Load{Calls: 1000, Nodes: 6, Turn: 2 * time.Millisecond, Relayed: true})
	// A copy costs 200 ns on the radio and 40 on the mesh, and each node takes 500 turns of 50 µs a second.
	for part, us := range map[string][2]float64{"serving": {got.Serving, 50}, "relay": {got.Relay, 2.2}, "anchor": {got.Anchor, 18}, "turns": {got.Turns, 150}, "total": {got.Total(), 220.2}} {
		if math.Abs(us[0]-us[1]) > 0.01 {
			t.Errorf("%s costs %v µs, want %v", part, us[0], us[1])
		}
	}
}

func TestAMirrorsFloorIsItsStreamAndThreeDatagramsATurn(t *testing.T) {
	costs := Costs{Turn: 6000, Run: 4000, Datagram: 300, Seal: 450}
	if got := costs.MirrorFloor(1000, time.Millisecond); math.Abs(got-30.4) > 0.01 {
		t.Errorf("it costs %v µs, want 30.4", got)
	}
}

func TestAnEdgesFloorAddsUpItsPacketsAndProcedures(t *testing.T) {
	costs := Costs{Turn: 4000, Run: 4000, Datagram: 220, Seal: 390, Record: 90, Derive: 250, Line: 10}
	load := EdgeLoad{Calls: 1000, Packets: 1e6, Handovers: 1e5, IdleMoves: 2e5, Pages: 3e5, Turn: time.Millisecond, Batched: true}
	// A call-second is 12 µs on N3, 22 on the radio, 20 of turns and 24.33 for the mirror. A step is 560 ns.
	packets, procedures := costs.EdgesFloor(load)
	load.Batched = false
	unbatched, _ := costs.EdgesFloor(load)
	for part, s := range map[string][2]float64{"packets": {packets, 0.7833}, "unbatched": {unbatched, 0.7833 + 0.945}, "procedures": {procedures, 0.745 + 2*0.509 + 3*0.484}} {
		if math.Abs(s[0]-s[1]) > 0.001 {
			t.Errorf("%s cost %v s, want %v", part, s[0], s[1])
		}
	}
}

func TestEveryCostIsMeasured(t *testing.T) {
	c, err := Measure(20*time.Millisecond, time.Millisecond)
	if err != nil || min(c.Turn, c.Run, c.Datagram, c.Seal, c.Record, c.Derive, c.Line) <= 0 {
		t.Errorf("%+v, %v", c, err)
	}
}
