package scenario

import (
	"math"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"baton/internal/model/session"
)

func mustParse(t *testing.T, text string, overrides ...string) *Plan {
	t.Helper()
	p, err := Parse("test.yaml", []byte(text), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func equal[T any](t *testing.T, what string, got, want T) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func TestEveryShippedScenarioCompiles(t *testing.T) {
	paths, err := filepath.Glob("../../../../scenarios/*.yaml")
	if err != nil || len(paths) < 4 {
		t.Fatalf("found %d scenarios: %v", len(paths), err)
	}
	for _, path := range paths {
		p, err := Load(path)
		if err != nil {
			t.Fatal(err)
		}
		for _, name := range p.Variants {
			if _, err := Load(path, PickVariant(name)); err != nil {
				t.Error(err)
			}
		}
		again := mustParse(t, string(p.Text), "seed="+"9")
		equal(t, path+" after an override", mustParse(t, string(again.Text)).Cells, again.Cells)
		t.Logf("%s: %d phones, %d crowds, %d cells, %d steps, %v", path, p.Phones, len(p.Crowds), len(p.Cells), len(p.Steps), p.CoreSizes()[:2])
	}
}

const mixed = `
seed: 5
federation: {ground: 2, planes: 4}
subscribers: 60000
phones:
  - {name: gulf, count: 25000, at: plane-1, homes: {ground-1: 70, ground-2: 30}, calls: 10%, local_calls: 1%, data: 20%, prepaid: 30%, silent: 2%}
  - {name: few, count: 33, at: plane-1..2}
run_for: 60s
`

func TestSharesAreExactAndEveryPhoneIsInOneCrowd(t *testing.T) {
	p := mustParse(t, mixed)
	counts, seen := map[string]int{}, map[session.IMSI]bool{}
	var packets float64
	for c, crowd := range p.Crowds {
		var held int
		for phone := range p.PhonesOf(c) {
			held++
			if number, ok := p.PhoneWith(phone.IMSI); !ok || number != phone.Number || seen[phone.IMSI] || p.CrowdOf(number) != c {
				t.Fatalf("phone %d with %v is not found again", phone.Number, phone.IMSI)
			}
			seen[phone.IMSI] = true
			if phone.Role == LocalCall {
				if other := p.Phone(phone.Partner); other.Partner != phone.Number || other.Crowd != c {
					t.Fatalf("phone %d has the partner %+v", phone.Number, other)
				}
			}
			packets += phone.DataPerS
			for name, is := range map[string]bool{
				"call": phone.Role == Call, "local": phone.Role == LocalCall, "silent": phone.Role == Silent,
				"data": phone.DataPerS > 0, "prepaid": phone.Prepaid, "home-1": phone.Home == 1,
			} {
				if is && phone.Group == 0 {
					counts[name]++
				}
			}
		}
		equal(t, "phones in the crowd", held, crowd.Phones)
	}
	equal(t, "phones", len(seen), 25066)
	equal(t, "shares", counts, map[string]int{"call": 2500, "local": 250, "silent": 500, "data": 5000, "prepaid": 7500, "home-1": 17500})
	equal(t, "data packets a second", math.Round(packets), 5000)
	for n := range p.Subscribers {
		s := p.Subscriber(n)
		if number, ok := p.PhoneWith(s.IMSI); ok != seen[s.IMSI] || ok && p.Phone(number).Subscriber != s {
			t.Fatalf("subscriber %d differs from its phone", n)
		}
	}
}

func TestTheSeedFixesThePlan(t *testing.T) {
	a, b := mustParse(t, mixed), mustParse(t, mixed, "seed=6")
	equal(t, "the same seed", mustParse(t, mixed).Phone(7), a.Phone(7))
	if a.Phone(7).K == b.Phone(7).K {
		t.Error("another seed gave the same key")
	}
}

func cores(covers []Cover) (ids []session.CoreID) {
	for _, v := range covers {
		ids = append(ids, v.Core)
	}
	return ids
}

func TestMovesSplitCellsAndKeepThemInTheirLegs(t *testing.T) {
	p := mustParse(t, mixed+`
events:
  - {at: 5s, move: {from: plane-1, to: {plane-2: 80, ground-1: 20}, window: 10s, phones: gulf, share: 50%}}
  - {at: 10s, move: {from: plane-2, to: plane-3, window: 2s, phones: gulf, share: 10%}}
`)
	equal(t, "phones of the storms", []int{p.Storms[0].Phones, p.Storms[1].Phones}, []int{12500, 1000})
	best := map[session.CoreID]int{}
	for _, cell := range p.Cells {
		best[cell.CoversAt(time.Minute)[0].Core] += cell.Count
	}
	equal(t, "phones by core at the end", best, map[session.CoreID]int{1: 2500, 3: 12533, 4: 9033, 5: 1000})
	twice := p.Cell(p.Storms[1].Legs[0].Cells[0])
	if !slices.Contains(p.Storms[0].Legs[0].Cells, twice.ID) {
		t.Error("a cell that was split later has dropped out of the earlier storm")
	}
	for at, want := range map[time.Duration][]session.CoreID{4: {3}, 5: {4, 3}, 10: {5, 3, 4}, 12: {5, 3}, 15: {5}} {
		equal(t, "covers", cores(twice.CoversAt(at*time.Second)), want)
	}
}

func TestMovesAtOneInstantDoNotChain(t *testing.T) {
	p := mustParse(t, mixed+"events: [{at: 0s, move: {from: planes, to: next}}]")
	var sizes []int
	for _, storm := range p.Storms {
		sizes = append(sizes, storm.Phones)
	}
	equal(t, "phones of the storms", sizes, []int{25033, 33, 0, 0})
	equal(t, "cover before the clock starts", cores(p.Cells[0].Timeline[0].Covers), []session.CoreID{3})
}

func TestRepeatsReachFreshPhonesAndAttachUndoesDetach(t *testing.T) {
	p := mustParse(t, mixed+`
events:
  - {at: 1s, every: 1s, times: 2, revoke: {phones: gulf, share: 1%}}
  - {at: 3s, credit: {share: 50%, bytes: 2kB}}
  - {at: 4s, detach: {share: 30%, over: 2s}}
  - {at: 9s, attach: {share: 30%}}
  - {at: 10s, attach: {phones: few, core: ground-2, over: 1s}}
`)
	reached := func(step int) []int { return slices.Sorted(p.Steps[step].Reached()) }
	equal(t, "barred phones", len(slices.Compact(slices.Sorted(slices.Values(append(reached(0), reached(1)...))))), 500)
	equal(t, "credited phones", len(reached(2)), 3750)
	equal(t, "attached again", reached(4), reached(3))
	for i := range p.Steps {
		all := reached(i)
		for phone := range p.Phones {
			if _, listed := slices.BinarySearch(all, phone); listed != p.Steps[i].Reaches(phone) {
				t.Fatalf("step %d: Reached and Reaches differ on phone %d", i, phone)
			}
		}
	}
	for _, phone := range reached(2) {
		equal(t, "prepaid", p.Phone(phone).Prepaid, true)
	}
	for _, phone := range reached(5) {
		equal(t, "best core at the attach", p.CellOf(phone).CoversAt(p.Steps[5].When(phone))[0].Core, 2)
		equal(t, "cores afterwards", cores(p.CellOf(phone).CoversAt(11*time.Second)), []session.CoreID{2})
	}
}

func TestShardsFollowTheLoad(t *testing.T) {
	p := mustParse(t, mixed+"events: [{at: 1s, move: {from: plane-1, to: plane-3}}]", "sizing.shard_frames=100000")
	var shards []int
	for _, size := range p.CoreSizes() {
		shards = append(shards, size.Shards)
	}
	equal(t, "shards", shards, []int{2, 1, 3, 1, 3, 1})
}

func TestTheSkyMovesEveryPlanesPhonesAndNeverLeavesThemUncovered(t *testing.T) {
	p := mustParse(t, mixed+"orbit: {speed: 20}", "run_for=90s")
	for _, cell := range p.Cells {
		var changes int
		for i, c := range cell.Timeline[1:] {
			if len(c.Covers) == 0 {
				t.Fatalf("cell %d has no cover at %v", cell.ID, c.At)
			}
			if c.Covers[0].Core != cell.Timeline[i].Covers[0].Core {
				changes++
			}
		}
		if changes < 3 {
			t.Errorf("cell %d changes core %d times", cell.ID, changes)
		}
	}
	if !slices.ContainsFunc(p.Steps, func(s Step) bool { return s.Action.Name() == "cut" }) {
		t.Error("no feeder is ever cut")
	}
}

func TestASoakDrawsEveryActionAndStaysSmall(t *testing.T) {
	for _, seed := range []string{"1", "2", "3"} {
		p := mustParse(t, mixed+"random: {}", "run_for=30m", "federation.ground=3", "federation.gateways=2", "seed="+seed)
		drawn := map[string]bool{}
		for _, s := range p.Steps {
			drawn[s.Action.Name()] = true
		}
		equal(t, "kinds of action", len(drawn), len(randomActions)+2) // and move and attach
		if len(p.Cells) > 3000 {
			t.Errorf("%d cells", len(p.Cells))
		}
	}
}

func BenchmarkOneCrowdOfTenMillionPhones(b *testing.B) {
	for b.Loop() {
		p, err := Load("../../../../scenarios/tidewater.yaml", "federation.planes=400", "phones.sky.at=planes", "subscribers=40000000")
		if err != nil {
			b.Fatal(err)
		}
		if n := len(slices.Collect(p.PhonesOf(7))); n != 25000 {
			b.Fatalf("%d phones", n)
		}
	}
}

func BenchmarkSubscriber(b *testing.B) {
	p, err := Load("../../../../scenarios/tidewater.yaml")
	if err != nil {
		b.Fatal(err)
	}
	for n := 0; b.Loop(); n++ {
		p.Subscriber(n % p.Subscribers)
	}
}

func TestMovesBackToBackOrOverlappingTakeEachPhoneOnce(t *testing.T) {
	for _, window := range []string{"3s", "5s"} {
		for _, planes := range []string{"2", "3"} {
			p := mustParse(t, mixed+"events: [{at: 0s, every: 3s, times: 7, move: {from: planes, to: next, window: "+window+"}}]", "federation.planes="+planes)
			for _, step := range p.Steps {
				var moved int
				for _, storm := range step.Storms {
					moved += p.Storms[storm].Phones
				}
				equal(t, "phones moved", moved, p.Phones)
			}
			equal(t, "covers at the end", cores(p.Cells[0].CoversAt(time.Minute)), []session.CoreID{p.Federation.Plane(2)})
		}
	}
}

func TestTwoHalvesAtOneInstantAreTheWhole(t *testing.T) {
	p := mustParse(t, mixed+`
events:
  - {at: 1s, move: {from: plane-1, to: plane-2, phones: gulf, share: 50%}}
  - {at: 1s, move: {from: plane-1, to: plane-3, phones: gulf, share: 50%}}
  - {at: 2s, move: {from: plane-1, to: plane-4, phones: gulf}}
`)
	equal(t, "phones of the storms", []int{p.Storms[0].Phones, p.Storms[1].Phones, p.Storms[2].Phones}, []int{12500, 12500, 25000})
	equal(t, "cells", len(p.Cells), 4)
}
