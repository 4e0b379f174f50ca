package check

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/session"
	"baton/internal/verify/lab/history"
)

func TestAnIdleRunFails(t *testing.T) {
	s := newTale(t)
	s.unattached().do(history.Attach, -2000)
	r := s.report()
	var text strings.Builder
	must(t, r.Print(&text))
	if r.Passed || strings.Count(text.String(), "not put to the test") != 9 || !strings.Contains(text.String(), "FAILED: no phone ever attached") {
		t.Errorf("passed is %v, and it printed:\n%s", r.Passed, &text)
	}
}

func TestTheRunnersFailuresFailTheRun(t *testing.T) {
	s := newTale(t)
	s.phone()
	s.run.Failures = []string{"plane-1.0.0 exited"}
	if r := s.report(); r.Passed || !slices.Equal(r.Failures, s.run.Failures) {
		t.Errorf("passed is %v, with failures %q", r.Passed, r.Failures)
	}
}

func TestADataPacketThatArrivesTwiceFailsTheRun(t *testing.T) {
	s := newTale(t)
	s.phone()
	s.totals.DataSent, s.totals.DataDuplicated = 10, 3
	if r := s.report(); r.Passed || !slices.Equal(r.Failures, []string{"3 packets were delivered twice"}) {
		t.Errorf("passed is %v, with failures %q", r.Passed, r.Failures)
	}
}

func TestExpect(t *testing.T) {
	for _, c := range []struct {
		field string
		bound history.Bound
		holds bool
	}{
		{"handovers.completed", history.Bound{Min: new(1.0), Max: new(1.0)}, true},
		{"handovers.completed", history.Bound{Min: new(2.0)}, false},
		{"groups.a.interruption_ms.max", history.Bound{Max: new(8.9)}, false},
		{"cost.frames_per_datagram", history.Bound{Min: new(2.5), Max: new(2.5)}, true},
		{"cost.node_processes", history.Bound{Min: new(13.0)}, false},
	} {
		s := newTale(t)
		s.phone().hop(12_000)
		s.run.Cost = history.Cost{NodeProcesses: 12, FramesSent: 10, FrameDatagrams: 4}
		s.run.Expect = map[string]history.Bound{c.field: c.bound}
		if r := s.report(); r.Passed != c.holds || r.Expect[0].Held != c.holds {
			t.Errorf("%s: passed is %v: %+v %q", c.field, r.Passed, r.Expect, r.Failures)
		}
	}
}

// Every name in Fields must be a path to a number in the saved report, and the lab's public names must be among them.
func TestFieldsAreInTheReport(t *testing.T) {
	s := newTale(t)
	s.phone()
	out := s.write()
	_, err := Run(out)
	must(t, err)
	var saved any
	must(t, history.ReadJSON(filepath.Join(out, ReportFile), &saved))
	fields := Fields(s.run.Groups)
	for _, field := range fields {
		v := saved
		for name := range strings.SplitSeq(field, ".") {
			v = v.(map[string]any)[name]
		}
		if _, ok := v.(float64); !ok {
			t.Errorf("%s is %v in the report", field, v)
		}
	}
	for field := range strings.FieldsSeq(`promises.cut_off.checked promises.revocation.violations handovers.due handovers.resumed
		voice_gap_ms.p999 voice_delay_ms.p99 interruption_ms.p50 storm_s.max calls.longest_silence_ms frames.duplicated
		sessions.longest_outage_ms addresses.duplicated prepaid.overspent_bytes attach.per_s attach_ms.count revocation_ms.max
		usage.billed generator_lag_ms.max cost.node_processes cost.node_cpu_s cost.node_peak_rss_bytes cost.home_log_writes
		cost.frames_per_datagram groups.b.calls.dropped groups.a.voice_gap_ms.max groups.a.handovers.stranded`) {
		if !slices.Contains(fields, field) {
			t.Errorf("%s is missing", field)
		}
	}
}

func busyTale(t testing.TB, phones int) *tale {
	s := newTale(t)
	s.isolate(30_000, 35_000, plane2)
	for i := range phones / 2 {
		a, b := s.pair()
		a.hop(11_000 + float64(i%4000))
		b.hop(12_000)
		a.heard(12_000, 20, float64(25+i%20))
		a.usage(31_000, i%2)
		b.operate(history.Replan, 40_000)
		b.told(40_100)
	}
	return s
}

func TestSharesOfACrowdAddUpToTheWhole(t *testing.T) {
	dir := history.Dir(busyTale(t, 60).write())
	var reports []*Report
	for _, events := range []uint64{shareEvents, 50} {
		summary, err := summarize(dir, events)
		must(t, err)
		r, err := Merge([]*Summary{summary})
		must(t, err)
		r.Promises.UsageExactlyOnce.Examples = nil // each share keeps its own first few
		reports = append(reports, r)
	}
	if !reflect.DeepEqual(reports[0], reports[1]) || reports[0].Usage.Lost != 15 {
		t.Errorf("read whole:\n%+v\nread in shares:\n%+v", reports[0], reports[1])
	}
}

func TestTimeline(t *testing.T) {
	r := busyTale(t, 4).report()
	want := []Mark{{"move", "move from plane-1", 10, 20}, {"cut", "cut", 30, 35}, {"replan", "replan", 40, 40.03}}
	if !slices.Equal(r.Timeline.Marks, want) || !slices.Equal(r.Timeline.Samples, []Sample{{0.5, 0, 1, 2}}) {
		t.Errorf("marks are %v and samples %v", r.Timeline.Marks, r.Timeline.Samples)
	}
	if step := r.Timeline.Steps[120]; step != (Step{Handovers: 2, WorstGapMs: 6, WorstSilenceMs: 26, WorstOutageMs: 9}) {
		t.Errorf("the step at 12 s is %+v", step)
	}
	if n := len(r.GapHistogram); n != 3 || r.GapHistogram[0] != (Bar{0, 2}) || r.GapHistogram[2] != (Bar{6, 1}) {
		t.Errorf("the gap's histogram is %v", r.GapHistogram)
	}
}

func TestAddressesAreJudgedAcrossHosts(t *testing.T) {
	for overlap, duplicated := range map[float64]uint64{60: 0, 500: 1} {
		first, second := newTale(t), newTale(t)
		first.phone().do(history.Ended, 5000+overlap)
		second.unattached().attached(5000) // on the same address
		for _, s := range []*tale{first, second} {
			s.run.Hosts, s.run.Cost.NodeProcesses = 2, 3
		}
		summary, err := Summarize(history.Dir(second.write()))
		must(t, err)
		text, err := json.Marshal(summary)
		must(t, err)
		out := first.write()
		must(t, os.Mkdir(filepath.Join(history.Dir(out), HostsDir), 0o755))
		must(t, os.WriteFile(filepath.Join(history.Dir(out), HostsDir, "1.json"), text, 0o644))
		r, err := Run(out)
		must(t, err)
		if r.Addresses.Duplicated != duplicated || r.Phones != 2 || r.Attach.Count != 2 || r.Cost.NodeProcesses != 6 {
			t.Errorf("with an overlap of %v ms: %+v", overlap, r)
		}
	}
}

func TestADamagedHistoryIsRefused(t *testing.T) {
	for want, damage := range map[string]func(s *tale) string{
		"never finished":   func(s *tale) string { return without(s, "crowd-0/totals.json") },
		"run.json":         func(s *tale) string { return without(s, "run.json") },
		"bills":            func(s *tale) string { return without(s, "bills") },
		"names no core":    func(s *tale) string { s.events[2].Node = 0; return s.write() },
		"has no phone 7":   func(s *tale) string { s.events[0].Phone = 7; return s.write() },
		"no home 9":        func(s *tale) string { s.phones[0].Home = 9; return s.write() },
		"names core 9":     func(s *tale) string { s.isolate(0, 1, 9); return s.write() },
		"not name it back": func(s *tale) string { s.phones[0].Partner = 4; return s.write() },
		"no field":         func(s *tale) string { s.run.Expect = map[string]history.Bound{"calls": {}}; return s.write() },
	} {
		s := newTale(t)
		s.phone()
		if _, err := Run(damage(s)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

func without(s *tale, name string) string {
	out := s.write()
	must(s.t, os.RemoveAll(filepath.Join(history.Dir(out), name)))
	return out
}

func TestNumberSet(t *testing.T) {
	var set numberSet
	model, random := map[uint64]bool{}, rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		n := random.Uint64N(200)
		if _, found := set.find(n); found != model[n] || set.add(n) == model[n] {
			t.Fatalf("%d: found is %v, want %v", n, found, model[n])
		}
		model[n] = true
	}
	if len(set) != 1 {
		t.Errorf("a full range is %d runs", len(set))
	}
}

// FuzzEvents plays any events in any order: the checker must give a verdict.
func FuzzEvents(f *testing.F) {
	random := rand.NewChaCha8([32]byte{})
	for range 30 {
		seed := make([]byte, 300)
		_, _ = random.Read(seed) // never fails
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		s := newTale(t)
		s.isolate(10_000, 40_000, plane1)
		a, b := s.pair()
		a.operate(history.Credit, 5000)
		b.operate(history.Revoke, 20_000)
		for ; len(script) >= 4; script = script[4:] {
			who, n := []*actor{a, b}[script[0]>>7], script[2]
			who.core, who.epoch, who.version = session.CoreID(n%4+1), session.Epoch(n>>2%4), session.Version(n>>4%4)
			e := who.do(history.Kind(script[0]%uint8(history.Frames)+1), float64(script[1])*250)
			e.Since, e.Until, e.Core, e.Target = at(float64(script[3])*250), at(float64(script[3])*250), who.core, session.CoreID(script[3]%5)
			e.Cores, e.Damage, e.DataBytes = []session.CoreID{who.core, plane2}, history.Corrupt, uint64(n)
		}
		if r := s.report(); r.Handovers.Completed > r.Handovers.Due || r.Calls.Dropped > r.Calls.Count {
			t.Errorf("impossible figures: %+v", r.Figures)
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	s := busyTale(b, 50_000)
	out := s.write()
	for b.Loop() {
		_, err := Run(out)
		must(b, err)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*len(s.events)), "ns/event")
}

func TestAVerdictThatPassesStillNamesDroppedCalls(t *testing.T) {
	r := Report{Passed: true}
	r.Calls = Calls{Count: 5000, Dropped: 4323}
	var text strings.Builder
	must(t, r.Print(&text))
	if want := "PASSED, BUT WITH 4323 of 5000 calls dropped: no promise was violated"; !strings.Contains(text.String(), want) {
		t.Errorf("it printed:\n%s", &text)
	}
}
