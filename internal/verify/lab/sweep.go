package lab

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/scenario"
)

// Variant is one run of a sweep.
type Variant struct {
	Name string
	Plan *scenario.Plan
}

// VariantRunner makes one run of a sweep in o.Out, and writes to o.Progress what it has to say.
type VariantRunner func(ctx context.Context, o Options) (*check.Report, error)

// Sweep makes a run of each variant, some at once, each in a directory of its name under o.Out.
// It writes a Markdown table with a row for each, in order and as they end, and reports whether all passed.
func Sweep(ctx context.Context, o Options, run VariantRunner, variants []Variant, atOnce int, table io.Writer) (passed bool, err error) {
	type outcome struct {
		report *check.Report
		err    error
	}
	outcomes := make([]chan outcome, len(variants))
	for i := range outcomes {
		outcomes[i] = make(chan outcome, 1)
	}
	go func() {
		var runs errgroup.Group
		runs.SetLimit(atOnce)
		for i, v := range variants {
			runs.Go(func() error {
				report, err := runVariant(ctx, o, run, v)
				outcomes[i] <- outcome{report, err}
				return nil
			})
		}
	}()
	_, err = io.WriteString(table, sweepHeading)
	passed = true
	for i, v := range variants {
		ended := <-outcomes[i]
		if ended.err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", v.Name, ended.err))
			continue
		}
		_, unwritten := io.WriteString(table, sweepRow(v.Name, ended.report))
		passed, err = passed && ended.report.Passed, errors.Join(err, unwritten)
	}
	return passed, err
}

// runVariant keeps what the run would have printed beside its directory.
func runVariant(ctx context.Context, o Options, run VariantRunner, v Variant) (*check.Report, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var said bytes.Buffer
	o.Plan, o.Out, o.Progress = v.Plan, filepath.Join(o.Out, v.Name), &said
	report, err := run(ctx, o)
	return report, errors.Join(err, os.WriteFile(o.Out+".txt", said.Bytes(), 0o644))
}

// RunVariant is the VariantRunner of this release.
func RunVariant(ctx context.Context, o Options) (*check.Report, error) {
	report, err := Run(ctx, o)
	if err != nil {
		return nil, err
	}
	return report, report.Print(o.Progress)
}

// RunVariantInOtherRelease is the VariantRunner that leaves the whole run to o.Binary. That may not
// know every field of the report, so the scenario goes to it with no bounds, and what it lacks reads as zero.
func RunVariantInOtherRelease(ctx context.Context, o Options) (*check.Report, error) {
	plan, err := scenario.Parse(o.Plan.Path, o.Plan.Text, "expect={}")
	if err != nil {
		return nil, err
	}
	path, reportPath := o.Out+".yaml", filepath.Join(o.Out, check.ReportFile)
	err = errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, plan.Text, 0o644), os.RemoveAll(reportPath))
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, o.Binary, "lab", "run", path, "--out", o.Out)
	cmd.Stdout, cmd.Stderr = o.Progress, o.Progress
	cmd.Cancel = func() error { return cmd.Process.Signal(os.Interrupt) }
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	runtime.LockOSThread() // the kernel sends Pdeathsig when the thread that forked ends
	defer runtime.UnlockOSThread()
	ended := cmd.Run() // a run that fails its checks still has a report
	text, err := os.ReadFile(reportPath)
	if err != nil {
		return nil, fmt.Errorf("%s made no report (%w): see %s.txt", o.Binary, cmp.Or(ended, err), o.Out)
	}
	var report check.Report
	return &report, json.Unmarshal(text, &report)
}

const sweepHeading = `| variant | handovers | gap p99.9, ms | longest silence, ms | frames lost | calls dropped | data lost | bytes billed wrongly | lag max, ms | failed |
|---|---|---|---|---|---|---|---|---|---|
`

func sweepRow(name string, r *check.Report) string {
	failed := make([]string, len(r.Failures))
	for i, failure := range r.Failures {
		failed[i], _, _ = strings.Cut(failure, " ") // each begins with the field, the promise or the node
	}
	return fmt.Sprintf("| %s | %d of %d | %.1f | %.1f | %d | %d | %d | %d | %.0f | %s |\n",
		name, r.Handovers.Completed, r.Handovers.Due, r.VoiceGapMs.P999, r.Calls.LongestSilenceMs, r.Frames.Lost, r.Calls.Dropped,
		r.Data.Lost, r.Usage.UnmeteredBytes+r.Usage.UndeliveredBytes, r.GeneratorLagMs.Max, strings.Join(failed, ", "))
}
