package table

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// Few keys make long runs of collisions that wrap round; many make every part grow.
func TestAgreesWithAMap(t *testing.T) {
	for _, keys := range []uint64{5, 200, 20_000} {
		random, want := rand.New(rand.NewPCG(1, keys)), map[uint64]int{}
		var got Table[uint64, int]
		for step := 1; step <= 200_000; step++ {
			k := 1 + random.Uint64N(keys)<<(step%2*40)
			if random.IntN(3) == 0 {
				got.Delete(k)
				delete(want, k)
			} else {
				got.Put(k, step)
				want[k] = step
			}
			if other := 1 + random.Uint64N(keys); got.Get(k) != want[k] || got.Get(other) != want[other] || got.Len() != len(want) {
				t.Fatalf("%d keys, step %d: the table and the map disagree on %d or %d, or on their size", keys, step, k, other)
			}
		}
		if !slices.Equal(slices.Sorted(got.Values()), slices.Sorted(maps.Values(want))) {
			t.Errorf("%d keys: the values differ", keys)
		}
	}
}

func TestZeroNamesNothing(t *testing.T) {
	var got Table[uint32, string]
	for k := range uint32(1000) {
		got.Put(k, "here")
	}
	if got.Delete(0); got.Get(0) != "" || got.Len() != 999 {
		t.Errorf("zero has the value %q, among %d keys", got.Get(0), got.Len())
	}
}

func TestBatchReturnsWhatIsThereInOrder(t *testing.T) {
	var (
		all   Table[uint64, *int]
		batch Batch[uint64, *int]
	)
	one, two := new(1), new(2)
	all.Put(1, one)
	all.Put(2, two)
	for _, k := range []uint64{2, 7, 0, 1} {
		batch.Want(k)
	}
	if got := FetchBehind(&batch, &all, 8); !slices.Equal(got, []*int{two, one}) {
		t.Errorf("fetched %v, want %v", got, []*int{two, one})
	}
	if got := batch.Fetch(&all); len(got) != 0 {
		t.Errorf("a second fetch returned %v", got)
	}
}

func TestExpectedValuesComeInOrderAndAreFetchedFirst(t *testing.T) {
	var all Table[uint32, *int]
	var expected Expected[uint32, int]
	one, two := new(int), new(int)
	all.Put(1, one)
	all.Put(2, two)
	for _, k := range []uint32{2, 3, 1} {
		expected.Want(k)
	}
	expected.Begin(&all)
	for i, want := range []*int{two, nil, one, nil} {
		if got := expected.Next(2, 1, func(fetches *int, _ int) { *fetches++ }); got != want || got != nil && *got != 2 {
			t.Errorf("value %d is %v, not %v with two links fetched", i, got, want)
		}
	}
}
