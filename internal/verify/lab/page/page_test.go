package page_test

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/operator/console/browsertest"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/page"
)

// stormReport is a run of 20 s with one storm, and a cut in it that one call barely survives.
func stormReport() *check.Report {
	r := &check.Report{Scenario: "storm.yaml", Seed: 7, Transfer: "prestaged", Phones: 25000, RunForS: 20, Passed: true}
	r.Promises.SingleOwner.Checked = 50000
	r.Handovers = check.Handovers{Due: 25000, Completed: 25000}
	r.Calls = check.Calls{Count: 2500, LongestSilenceMs: 240}
	r.VoiceGapMs = check.Distribution{Count: 2500, P50: 9.2, P99: 14, P999: 28, Max: 220}
	r.GapHistogram = []check.Bar{{UpToMs: 0, Count: 5}, {UpToMs: 8, Count: 600}, {UpToMs: 9.2, Count: 1500}, {UpToMs: 14, Count: 380}, {UpToMs: 28, Count: 14}, {UpToMs: 220, Count: 1}}
	r.Timeline = check.Timeline{StepS: 1, Steps: make([]check.Step, 20), Marks: []check.Mark{
		{Kind: "move", Text: "plane-1 to plane-2", FromS: 5, UntilS: 15},
		{Kind: "cut", Text: "cut plane-1 from ground", FromS: 7, UntilS: 12},
	}, Samples: []check.Sample{{AtS: 0, RSSBytes: 1 << 29, DiskBytes: 1 << 26}, {AtS: 20, RSSBytes: 1 << 30, DiskBytes: 1 << 27}}}
	for i := 5; i < 10; i++ {
		r.Timeline.Steps[i] = check.Step{Handovers: 5000, WorstGapMs: 14, WorstSilenceMs: 34}
	}
	r.Timeline.Steps[7].WorstGapMs, r.Timeline.Steps[7].WorstSilenceMs = 220, 240
	return r
}

func open(t *testing.T, r *check.Report) *browsertest.Browser {
	out := t.TempDir()
	if err := page.Save(out, r); err != nil {
		t.Fatal(err)
	}
	return browsertest.Open(t, "file://"+filepath.Join(out, page.File))
}

func TestAPassedRunShowsItsFiguresAndItsFaultsOnOneClock(t *testing.T) {
	b := open(t, stormReport())
	b.Shows("#verdict", "Passed")
	b.Shows("#gap", "9.2 ms")
	b.Shows("#promises tr:nth-child(2)", "held")
	b.Shows("#promises tr:nth-child(3)", "not tried")
	b.Has("#failures", 0)
	left := func(tip string) string {
		return b.Eval(`[...document.querySelectorAll("#timeline title")].find(t => t.textContent.startsWith("` + tip + `")).parentNode.getAttribute("x")`)
	}
	if cut, gap := left("cut plane-1"), left("220 ms of gap"); cut != gap {
		t.Errorf("the cut is drawn at %s, and the gap that it caused at %s", cut, gap)
	}
	b.CheckClean()
}

func TestAFailedRunSaysWhyAndTextStaysText(t *testing.T) {
	r, text, zero := stormReport(), browsertest.Hostile, 0.0
	r.Passed, r.Scenario, r.Transfer, r.Failures = false, text, text, []string{text}
	r.Promises.CutOff = check.Promise{Checked: 9, Violations: 3, Examples: []string{text}}
	r.Expect = []check.Expectation{{Field: text, Value: 2}}
	r.Expect[0].Max = &zero
	r.Groups = map[string]check.Figures{text: r.Figures, "idle": {}}
	r.Refusals = map[string]uint64{text: 1}
	r.Timeline.Marks[0].Kind, r.Timeline.Marks[0].Text = text, text
	b := open(t, r)
	b.Shows("#verdict", "Failed")
	b.Shows("#promises", "3 broken")
	b.Shows("#bounds", "≤ 0")
	for _, place := range []string{"h1", "#failures", "#promises", "#bounds", "#groups", "#refusals", "#timeline svg", "#distributions svg"} {
		b.Shows(place, text)
	}
	b.CheckClean()
}

func TestALongRunKeepsItsWorstMoment(t *testing.T) {
	r := stormReport()
	r.RunForS, r.Timeline.Steps = 1800, make([]check.Step, 1800)
	r.Timeline.Steps[1204].WorstGapMs, r.Timeline.Steps[1205].WorstGapMs = 450, 12
	b := open(t, r)
	b.Shows("#timeline svg", "450 ms of gap at 1,204 s")
}

func TestHarmIsDrawnAfterItsCauseAndFaultsStandApart(t *testing.T) {
	r := stormReport()
	r.RunForS, r.Timeline.StepS, r.Timeline.Steps = 120, 0.1, make([]check.Step, 1200)
	r.Timeline.Steps[647].WorstSilenceMs = 900
	r.Timeline.Marks = []check.Mark{{Kind: "kill", Text: "kill plane-1", FromS: 64.75, UntilS: 70}}
	for i := range 100 {
		r.Timeline.Marks = append(r.Timeline.Marks, check.Mark{Kind: []string{"move", check.SkyCut}[i%2], Text: "routine", FromS: float64(i), UntilS: float64(i + 5)})
	}
	b := open(t, r)
	left := `(text => [...document.querySelectorAll("#timeline rect")].find(r => r.textContent.startsWith(text)).getBBox().x)`
	b.Until(`(d => d >= 0 && d < 2)(`+left+`("900 ms") - `+left+`("kill plane-1"))`, "true")
	b.Shows("#faults td", "kill plane-1")
	b.Has("#faults tr", 2)
	b.Click("#events summary")
	b.Shows("#events td", "routine")
	b.CheckClean()
}

func TestAnEmptyRunHasAPage(t *testing.T) {
	out := t.TempDir()
	if err := page.Save(out, &check.Report{}); err != nil {
		t.Fatal(err)
	}
	text, err := os.ReadFile(filepath.Join(out, page.File))
	if s := string(text); err != nil || !strings.Contains(s, "no handover during a call") || strings.Contains(s, "NaN") || strings.Contains(s, "Inf") {
		t.Errorf("%v\n%s", err, text)
	}
}

func TestThePlotIsValidSVGWithATailForEachRun(t *testing.T) {
	slow := stormReport()
	slow.GapHistogram = []check.Bar{{UpToMs: 60, Count: 2500}}
	picture, err := page.Gaps([]page.Run{{Label: browsertest.Hostile + "\x01", Report: stormReport()}, {Label: "slow", Report: slow}})
	if err != nil {
		t.Fatal(err)
	}
	var parsed struct {
		Tails []struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	if err := xml.Unmarshal([]byte(picture), &parsed); err != nil || len(parsed.Tails) != 2 {
		t.Fatalf("%d tails, %v", len(parsed.Tails), err)
	}
	// From 1 to 480 ms over 580 to 984, 60 ms lies at 580 + 404 × ln 60 / ln 480.
	if got, want := parsed.Tails[1].Points, "580.0,40.0 847.9,40.0 847.9,260.0 "; got != want {
		t.Errorf("the tail of a constant gap is %q, want %q", got, want)
	}
}

func TestThePlotRefusesARunWithoutGaps(t *testing.T) {
	if _, err := page.Gaps([]page.Run{{Label: "quiet", Report: &check.Report{}}}); err == nil || !strings.Contains(err.Error(), "quiet") {
		t.Errorf("got %v", err)
	}
}
