package check

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"baton/internal/verify/lab/history"
)

// Fields lists, in order, every report field that a scenario with these groups
// of phones may bound, such as "calls.dropped" or "groups.gulf.voice_gap_ms.p99".
func Fields(groups []string) []string {
	r := Report{Groups: map[string]Figures{}}
	for _, g := range groups {
		r.Groups[g] = Figures{}
	}
	return slices.Sorted(maps.Keys(r.values()))
}

// values returns the report's numbers by their paths.
func (r *Report) values() map[string]float64 {
	into := map[string]float64{}
	collect(into, "", reflect.ValueOf(*r))
	return into
}

func collect(into map[string]float64, path string, v reflect.Value) {
	below := func(name string) string { return strings.Trim(path+"."+name, ".") }
	switch v.Kind() {
	case reflect.Int, reflect.Uint64, reflect.Float64:
		into[path] = v.Convert(reflect.TypeFor[float64]()).Float()
	case reflect.Map:
		for key, value := range v.Seq2() {
			collect(into, below(key.String()), value)
		}
	case reflect.Struct:
		for field, value := range v.Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); field.Tag.Get("expect") != "-" {
				collect(into, below(name), value)
			}
		}
	}
}

// unfinished says how many of the things that a field times never ended, if any. Their times are
// not in it, so it cannot show that an upper bound held.
func (s *Summary) unfinished(field string) string {
	distribution, figure, _ := strings.Cut(field, ".")
	var count uint64
	var what string
	switch {
	case figure == "count":
	case distribution == "attach_ms":
		count, what = s.Unanswered, "attaches"
	case distribution == "reshape_s":
		count, what = uint64(len(s.Run.Reshapes))-reshapeTimes(s.Run.Reshapes).Count, "reshapes"
	}
	if count == 0 {
		return ""
	}
	return fmt.Sprint(count, " ", what)
}

// unsampled reports whether a field is a quantile of an empty distribution, which reads as zero.
func unsampled(values map[string]float64, field string) bool {
	parent := field[:strings.LastIndex(field, ".")+1]
	_, isDistribution := values[parent+"p50"]
	return isDistribution && field != parent+"count" && values[parent+"count"] == 0
}

// expect judges the scenario's bounds.
func (r *Report) expect(bounds map[string]history.Bound, s *Summary) error {
	values := r.values()
	r.Expect = []Expectation{}
	for _, field := range slices.Sorted(maps.Keys(bounds)) {
		value, known := values[field]
		if !known {
			return fmt.Errorf("expect: the report has no field %q", field)
		}
		e := Expectation{Field: field, Bound: bounds[field], Value: value}
		switch {
		case e.Min != nil && value < *e.Min:
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %.10g, below the expected %.10g", field, value, *e.Min))
		case e.Max != nil && value > *e.Max:
			r.Failures = append(r.Failures, fmt.Sprintf("%s is %.10g, above the expected %.10g", field, value, *e.Max))
		case e.Max != nil && s.unfinished(field) != "":
			r.Failures = append(r.Failures, fmt.Sprintf("%s is expected to be at most %.10g, and %s never finished", field, *e.Max, s.unfinished(field)))
		case e.Max != nil && unsampled(values, field):
			r.Failures = append(r.Failures, fmt.Sprintf("%s is expected to be at most %.10g, and the run has no sample of it", field, *e.Max))
		default:
			e.Held = true
		}
		r.Expect = append(r.Expect, e)
	}
	return nil
}
