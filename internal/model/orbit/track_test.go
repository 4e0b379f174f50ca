package orbit

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

func TestAShipCrossesTheDateLineTheShortWayAndStopsAtItsLastFix(t *testing.T) {
	track := Track{{Position{0, 170}, 0}, {Position{0, 170}, time.Hour}, {Position{0, -150}, 5 * time.Hour}}
	for after, lonDeg := range map[time.Duration]float64{0: 170, time.Minute: 170, 2 * time.Hour: 180, 4 * time.Hour: -160, 9 * time.Hour: -150} {
		if at := track.At(after); !(at.KmTo(Position{0, lonDeg}) < 0.001) {
			t.Errorf("after %v it is at %v", after, at)
		}
	}
}

func TestAShipIsInTheNearestCell(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	anywhere := func() Position { return Position{random.Float64()*20 - 10, random.Float64()*20 + 170} }
	sky := &Sky{planes: []plane{{service: reach{angle: 5 * degree}}}}
	for range 3000 {
		sky.cells = append(sky.cells, Cell{ID: session.Cell(len(sky.cells)), Position: anywhere()})
	}
	for range 100 {
		ship := anywhere()
		want := slices.MinFunc(sky.cells, func(a, b Cell) int { return cmp.Compare(a.KmTo(ship), b.KmTo(ship)) })
		if got, found := sky.CellAt(ship); !found || got != want.ID {
			t.Errorf("at %v it is in cell %d, and not %d", ship, got, want.ID)
		}
	}
	if got, found := sky.CellAt(Position{0, 164}); found {
		t.Errorf("beyond every footprint it is in cell %d", got)
	}
}
