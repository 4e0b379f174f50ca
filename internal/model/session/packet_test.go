package session

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFreshAcceptsEachCounterAtMostOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var w Window
	seen, high := map[uint32]bool{}, uint32(200)
	for range 100_000 {
		counter := high + random.Uint32N(180) - 100
		if got, want := w.Fresh(counter), !seen[counter] && (len(seen) == 0 || counter+windowSize > high); got != want {
			t.Fatalf("Fresh(%d) = %v with %d the highest", counter, got, high)
		}
		if len(seen) == 0 || counter > high {
			high = counter
		}
		seen[counter] = true
	}
}

func TestFirstKnowsCopiesAcrossTheWrap(t *testing.T) {
	var w Window
	n := Number(math.MaxUint32 - 100_000)
	for range 200_000 {
		late := n.Next()
		n = late.Next()
		if !n.After(late) || !w.First(n) || !w.First(late) || w.First(n) || w.First(late) || w.High() != n {
			t.Fatalf("at %d", n)
		}
	}
}

func TestFirstLetsThroughWhatItCannotJudge(t *testing.T) {
	w := WindowUpTo(1 << 20)
	if w.First(1<<20) || w.First(1<<20-windowSize+1) {
		t.Error("a number up to the mark is taken as new")
	}
	if !w.First(0) || !w.First(1<<20-windowSize) || w.High() != 1<<20 {
		t.Error("an unnumbered or very late packet is dropped, or moves the window")
	}
	if !w.First(5) || !w.First(4) || w.First(5) {
		t.Error("the window does not follow another origin")
	}
}

func TestMergeKeepsBothWindowsNumbers(t *testing.T) {
	var w, other Window
	if w.Merge(other); w != (Window{}) || w.Has(0) {
		t.Errorf("two empty windows make %+v", w)
	}
	w.First(100)
	w.First(110)
	other.First(105)
	other.First(120)
	w.Merge(other)
	for n := range Number(300) {
		if want := n == 100 || n == 105 || n == 110 || n == 120; w.Has(n) != want {
			t.Errorf("Has(%d) is %v", n, !want)
		}
	}
}

func TestTakeAndLacksKnowOnlyTheWindow(t *testing.T) {
	var w Window
	if !w.Lacks(1<<31+5) || w.Take(0) {
		t.Error("an empty window has a number")
	}
	w.First(100)
	w.First(102)
	if w.Lacks(100) || !w.Lacks(101) || !w.Lacks(103) || w.Lacks(102-windowSize) {
		t.Errorf("%+v misjudges what it lacks", w)
	}
	if w.Take(101) || w.Take(103) || w.Take(102-windowSize) || !w.Take(102) || w.Take(102) || !w.Lacks(102) || w.Lacks(100) {
		t.Errorf("%+v has given up the wrong numbers", w)
	}
}
