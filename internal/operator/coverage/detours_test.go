package coverage

import (
	"slices"
	"testing"
	"time"

	"baton/internal/model/orbit"
	"baton/internal/model/session"
)

func TestADetourIsForeseenUntilJustAfterItsLinkReturns(t *testing.T) {
	sky, err := orbit.New(orbit.Config{Sky: "tidewater"}, 40, 2)
	if err != nil {
		t.Fatal(err)
	}
	f := Forecast{Sky: sky}
	for i := range 40 {
		f.Planes = append(f.Planes, session.CoreID(3+i))
	}
	outages := map[session.CoreID][]orbit.Span{1: sky.PlaneOutages(0, 0, 24*time.Hour)}
	for other := 1; len(outages) == 1; other++ {
		if spans := sky.CrosslinkOutages(0, other, 0, 24*time.Hour); len(spans) > 2 {
			outages[f.Planes[other]] = spans
		}
	}
	for peer, spans := range outages {
		i := slices.IndexFunc(spans[1:], func(s orbit.Span) bool { return s.Until-s.From > time.Minute }) + 1
		for at, want := range map[time.Duration]bool{
			spans[i].From - 3*time.Second: false, spans[i].From: true, spans[i].Until + 5*time.Second: true, spans[i].Until + 12*time.Second: false,
		} {
			now := sky.Start().Add(at)
			if f.Detour(3, peer, now) != want || f.Detour(peer, 3, now) != want || f.Detour(1, 2, now) {
				t.Errorf("with core %d out of reach for %+v, a detour at %v is foreseen: %v", peer, spans[i], at, !want)
			}
		}
	}
}
