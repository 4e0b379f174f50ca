package lab

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/scenario"
)

// Variant is one run of a sweep.
type Variant struct {
	Name string
	Plan *scenario.Plan
}

// Sweep makes a run of each variant, some at once, each in a directory of its name under o.Out.
// It writes a Markdown table with a row for each, in order and as they end, and reports whether all passed.
func Sweep(ctx context.Context, o Options, variants []Variant, atOnce int, table io.Writer) (passed bool, err error) {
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
				report, err := runVariant(ctx, o, v)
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
func runVariant(ctx context.Context, o Options, v Variant) (*check.Report, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	var said bytes.Buffer
	o.Plan, o.Out, o.Progress = v.Plan, filepath.Join(o.Out, v.Name), &said
	report, err := Run(ctx, o)
	if err == nil {
		err = report.Print(&said)
	}
	return report, errors.Join(err, os.WriteFile(o.Out+".txt", said.Bytes(), 0o644))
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
