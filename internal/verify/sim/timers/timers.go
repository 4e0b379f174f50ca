// Package timers stretches and shrinks the product's timers, in a test binary that timers/rewrite has built.
// There, every use of a duration on the packet path is a call to Scale. No ordinary build has such a call.
//
// Some durations are read as the process starts, so a process has one draw, which its environment names.
package timers

import (
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strconv"
)

const (
	// SeedVariable names the draw. Without it every timer has its own value.
	SeedVariable = "BATON_TIMERS_SEED"
	// OnlyVariable is a regular expression. Timers with other names keep their values, which helps to find the one that matters.
	OnlyVariable = "BATON_TIMERS_ONLY"

	// Most is the greatest factor, and its inverse the least.
	Most = 10
)

// Timer is a named constant, or one literal duration.
type Timer struct{ factor float64 }

var all = map[string]*Timer{}

// Named returns the timer of that name, which all packages share.
func Named(name string) *Timer {
	if all[name] == nil {
		all[name] = &Timer{draw(name)}
	}
	return all[name]
}

// draw depends only on the seed and the name, so a new timer leaves the others as they were.
func draw(name string) float64 {
	seed, err := strconv.ParseUint(os.Getenv(SeedVariable), 10, 64)
	if err != nil || !regexp.MustCompile(os.Getenv(OnlyVariable)).MatchString(name) {
		return 1
	}
	// With all timers changed, few packets get through. So some seeds change only some.
	share := []float64{0.1, 0.3, 1, 1}[rand.New(rand.NewPCG(seed, 0)).IntN(4)]
	hash := fnv.New64a()
	_, _ = hash.Write([]byte(name)) // it cannot fail
	random := rand.New(rand.NewPCG(seed, hash.Sum64()))
	if random.Float64() >= share {
		return 1
	}
	// A third of the draws lie at the two ends.
	return math.Pow(Most, min(max(3*random.Float64()-1.5, -1), 1))
}

// Scale returns a timer's value in this process.
func Scale[D ~int64](t *Timer, d D) D { return D(float64(d) * t.factor) }

// Count returns how many timers this binary can change.
func Count() int { return len(all) }

// Changed lists the timers that have not their own value.
func Changed() (list []string) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if all[name].factor != 1 {
			list = append(list, fmt.Sprintf("%s×%.2g", name, all[name].factor))
		}
	}
	return list
}

// Factors returns the least and the greatest factor of the timers whose names match. 1 lies between them.
func Factors(pattern string) (least, most float64) {
	least, most = 1, 1
	for name, t := range all {
		if t.factor != 1 && regexp.MustCompile(pattern).MatchString(name) {
			least, most = min(least, t.factor), max(most, t.factor)
		}
	}
	return least, most
}

// Restore gives every timer its own value again. Deadlines that are already set stay.
func Restore() {
	for _, t := range all {
		t.factor = 1
	}
}
