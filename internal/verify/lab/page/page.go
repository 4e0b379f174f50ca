// Package page draws a lab report for people: one HTML file with no script and
// no outside request, and an SVG plot that compares runs. It computes no figure of its own.
package page

import (
	"bytes"
	_ "embed"
	"html/template"
	"os"
	"path/filepath"

	"baton/internal/verify/lab/check"
)

// File is the page's name in a run's output directory.
const File = "report.html"

//go:embed report.html
var source string

var layout = template.Must(template.New(File).Funcs(template.FuncMap{
	"count":        thousands,
	"marksThatAre": marksThatAre, "figure": figure,
	"mebibytes": mebibytes,
}).Parse(source))

type view struct {
	*check.Report
	TimelineChart, GapChart, ResourceChart template.HTML
	Distributions                          []distribution
	Faults                                 []faultRow
}

type distribution struct {
	Name, Unit string
	check.Distribution
}

// Save writes the report's page into a run's output directory.
func Save(out string, r *check.Report) error {
	// The charts can go in as they are, because a canvas escapes its texts.
	v := view{Report: r, Faults: faultRows(&r.Timeline), TimelineChart: template.HTML(timeline(r)), Distributions: []distribution{
		{"Voice gap", "ms", r.VoiceGapMs},
		{"Voice delay", "ms", r.VoiceDelayMs},
		{"Each call's longest silence", "ms", r.Calls.SilenceMs},
		{"Time between cores, in a handover", "ms", r.InterruptionMs},
		{"Storm", "s", r.StormS},
		{"Attach", "ms", r.AttachMs},
		{"Revocation", "ms", r.RevocationMs},
		{"Lag of the simulated phones", "ms", r.GeneratorLagMs},
	}}
	if len(r.GapHistogram) > 0 {
		chart, err := Gaps([]Run{{r.Transfer, r}})
		if err != nil {
			return err
		}
		v.GapChart = template.HTML(chart)
	}
	if len(r.Timeline.Samples) > 1 {
		v.ResourceChart = template.HTML(resources(r))
	}
	var text bytes.Buffer
	if err := layout.Execute(&text, v); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(out, File), text.Bytes(), 0o644)
}
