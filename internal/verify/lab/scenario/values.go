package scenario

import (
	"cmp"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"baton/internal/base/yamlfile"

	"baton/internal/model/session"
)

// reader turns nodes into values. It keeps the first error and carries on with harmless values.
type reader struct {
	*Scenario
	err       error
	rewritten bool             // the tree no longer matches the text
	retired   []session.CoreID // by the events read so far
}

// maxDuration keeps sums of times far from overflow.
const maxDuration = 1000 * time.Hour

func (r *reader) failAt(line int, format string, args ...any) {
	if r.err == nil {
		r.err = r.errorAt(line, format, args...)
	}
}

func (r *reader) fail(n *node, format string, args ...any) { r.failAt(n.line, format, args...) }

// fields maps each key that a map may have to what reads its value.
type fields map[string]func(*node)

// into returns a field that stores what read makes of its value.
func into[T any](p *T, read func(*node) T) func(*node) { return func(n *node) { *p = read(n) } }

// read runs the fields over a map's entries, in file order.
func (r *reader) read(n *node, known fields, required ...string) {
	for _, item := range r.entries(n) {
		if read, ok := known[item.name]; ok {
			read(item)
		} else {
			r.fail(item, "unknown key %q; the keys here are %s", item.name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
	}
	for _, name := range required {
		if n.child(name) == nil {
			r.fail(n, "%s needs `%s`", n.name, name)
		}
	}
}

func (r *reader) entries(n *node) []*node {
	if n.kind != mapping && n.kind != nothing {
		r.fail(n, "%s must be a map, such as {key: value}", n.name)
		return nil
	}
	return n.items
}

func (r *reader) list(n *node) []*node {
	if n.kind != list && n.kind != nothing {
		r.fail(n, "%s must be a list", n.name)
		return nil
	}
	return n.items
}

func (r *reader) text(n *node) string {
	if n.kind != scalar {
		r.fail(n, "%s must be a single value", n.name)
	}
	return n.text
}

func (r *reader) between(least, most int) func(*node) int {
	return func(n *node) int {
		v, err := strconv.Atoi(strings.ReplaceAll(r.text(n), "_", ""))
		if err != nil || v < least || v > most {
			r.fail(n, "%s: %q is not a whole number from %d to %d", n.name, n.text, least, most)
			return least
		}
		return v
	}
}

// number is for what may be in the thousands.
func (r *reader) number(n *node) float64 {
	r.checkPoint(n, r.text(n))
	return r.decimal(n)
}

func (r *reader) checkPoint(n *node, digits string) {
	if err := yamlfile.CheckPoint(digits); err != nil {
		r.fail(n, "%s: %v", n.name, err)
	}
}

func (r *reader) decimal(n *node) float64 {
	v, err := strconv.ParseFloat(strings.ReplaceAll(r.text(n), "_", ""), 64)
	if err != nil || math.IsNaN(v) || math.IsInf(v, 0) {
		r.fail(n, "%s: %q is not a number", n.name, n.text)
	}
	return v
}

func (r *reader) flag(n *node) bool { return oneOf(r, "true", "false")(n) == "true" }

func oneOf[T ~string](r *reader, choices ...T) func(*node) T {
	return func(n *node) T {
		if v := T(r.text(n)); slices.Contains(choices, v) {
			return v
		}
		r.fail(n, "%s: %q is not one of %q", n.name, n.text, choices)
		return choices[0]
	}
}

func (r *reader) offset(n *node) time.Duration {
	d, err := time.ParseDuration(r.text(n))
	if err != nil || d.Abs() > maxDuration {
		r.fail(n, "%s: %q is not a time with a unit (us, ms, s, m or h), of at most %v", n.name, n.text, maxDuration)
		return 0
	}
	return d
}

func (r *reader) duration(n *node) time.Duration { return r.atLeast(0)(n) }

func (r *reader) atLeast(least time.Duration) func(*node) time.Duration {
	return func(n *node) time.Duration {
		d := r.offset(n)
		if d < least {
			r.fail(n, "%s: %s is less than %v", n.name, n.text, least)
		}
		return max(d, least)
	}
}

var quantityPattern = regexp.MustCompile(`^(\d[\d_]*(?:\.\d+)?(?:e\d+)?) ?(\D*)$`)

// quantity reads a number and one of the units.
func (r *reader) quantity(n *node, units map[string]float64, what string) float64 {
	if m := quantityPattern.FindStringSubmatch(r.text(n)); m != nil {
		v, err := strconv.ParseFloat(strings.ReplaceAll(m[1], "_", ""), 64)
		if unit, ok := units[m[2]]; err == nil && (ok || m[0] == "0") && v*unit < 1<<62 {
			if unit == 1 { // which has no fractions
				r.checkPoint(n, m[1])
			}
			return math.Round(v * unit)
		}
	}
	r.fail(n, "%s: %q is not %s", n.name, n.text, what)
	return 0
}

func (r *reader) share(n *node) Share {
	s := Share(r.quantity(n, map[string]float64{"%": float64(Whole) / 100}, "a share with its sign, such as 10%"))
	if s > Whole {
		r.fail(n, "%s: %s is more than 100%%", n.name, n.text)
	}
	return min(s, Whole)
}

func (r *reader) bytes(n *node) uint64 {
	units := map[string]float64{"": 1, "B": 1, "kB": 1e3, "KB": 1e3, "MB": 1e6, "GB": 1e9, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30}
	return uint64(r.quantity(n, units, "a number of bytes, such as 5000, 20kB, 3MB or 1GiB"))
}

func (r *reader) rate(n *node) uint64 {
	units := map[string]float64{"bit": 1, "kbit": 1e3, "Kbit": 1e3, "Mbit": 1e6, "Gbit": 1e9}
	rate := uint64(r.quantity(n, units, "a rate in bit, kbit, Mbit or Gbit, such as 20Mbit"))
	if rate == 0 {
		r.fail(n, "rate must be above zero; `cut` is the link that carries nothing")
	}
	return rate
}

var corePattern = regexp.MustCompile(`^(ground|plane)-([1-9]\d{0,3})(?:\.\.(?:(ground|plane)-)?([1-9]\d{0,3}))?$`)

// cores reads a core, a range, `ground`, `planes`, `all`, or a list of those.
func (r *reader) cores(n *node) []session.CoreID {
	var ids []session.CoreID
	if n.kind == list {
		for _, item := range n.items {
			ids = append(ids, r.cores(item)...)
		}
	} else {
		ids = r.coresNamed(n, r.text(n))
	}
	if len(ids) == 0 {
		r.fail(n, "%s names no core", n.name)
		return []session.CoreID{1}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

func (r *reader) coresNamed(n *node, name string) []session.CoreID {
	f := r.Federation
	switch m := corePattern.FindStringSubmatch(name); {
	case name == "all":
		return r.inService(f.CoreIDs())
	case name == "sky":
		return r.underSky(n)
	case name == "ground" || name == "planes":
		return r.inService(f.coresOfKind(name == "ground"))
	case m == nil || m[3] != "" && m[3] != m[1]:
		r.fail(n, "%s: %q is not a core; write ground-1, plane-2, plane-1..4, ground, planes or all", n.name, name)
		return nil
	default:
		// The pattern admits only digits.
		first, _ := strconv.Atoi(m[2])
		last, _ := strconv.Atoi(cmp.Or(m[4], m[2]))
		cores := f.coresOfKind(m[1] == "ground")
		if max(first, last) > len(cores) {
			r.fail(n, "%s: there is no %s-%d in %q; the federation has %d of that kind", n.name, m[1], max(first, last), name, len(cores))
			return nil
		}
		return cores[min(first-1, last):last]
	}
}

var sitePattern = regexp.MustCompile(`^site-([1-9]\d{0,3})(?:\.\.(?:site-)?([1-9]\d{0,3}))?$`)

// side reads what cores reads, with sites and ranges of sites among them.
func (r *reader) side(n *node) (s Side) {
	switch m := sitePattern.FindStringSubmatch(n.text); {
	case n.kind == list && len(n.items) > 0:
		for _, item := range n.items {
			part := r.side(item)
			s.Cores, s.Sites = append(s.Cores, part.Cores...), append(s.Sites, part.Sites...)
		}
	case m == nil:
		s.Cores = r.cores(n)
	default:
		// The pattern admits only digits.
		first, _ := strconv.Atoi(m[1])
		last, _ := strconv.Atoi(cmp.Or(m[2], m[1]))
		if first > last || last > r.Federation.Ground {
			r.fail(n, "%s: %q is not among the sites, which are site-1..%d: one for each ground core", n.name, n.text, r.Federation.Ground)
			return s
		}
		for site := first; site <= last; site++ {
			s.Sites = append(s.Sites, site)
		}
	}
	slices.Sort(s.Cores)
	slices.Sort(s.Sites)
	return Side{slices.Compact(s.Cores), slices.Compact(s.Sites)}
}

func (r *reader) sites(n *node) []int {
	s := r.side(n)
	if len(s.Cores) > 0 {
		r.fail(n, "%s takes sites, such as site-1, and no cores", n.name)
	}
	return s.Sites
}

func coreRange(first, last int) (ids []session.CoreID) {
	for id := first; id <= last; id++ {
		ids = append(ids, session.CoreID(id))
	}
	return ids
}

// weights reads a map of cores to weights, or cores that weigh the same.
func (r *reader) weights(n *node) (weights []Weight) {
	if n.kind != mapping {
		return even(r.cores(n))
	}
	for _, item := range n.items {
		weight := r.quantity(item, map[string]float64{"": 1000, "%": 1000}, "a weight, such as 70")
		if weight > 1e9 {
			r.fail(item, "%s: a weight is at most 1000000", item.name)
		}
		for _, core := range r.coresNamed(item, item.name) {
			if weight > 0 {
				weights = append(weights, Weight{core, int(weight)})
			}
		}
	}
	if weights == nil {
		r.fail(n, "%s gives no core a weight above zero", n.name)
		return []Weight{{1, 1}}
	}
	return weights
}
