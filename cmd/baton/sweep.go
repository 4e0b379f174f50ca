package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab"
	"baton/internal/verify/lab/scenario"
)

func labSweepCommand() *cobra.Command {
	var (
		options            lab.Options
		settings           []string
		only, slice, other string
		atOnce             int
	)
	cmd := &cobra.Command{
		Use:     "sweep SCENARIO.yaml --out DIR",
		Short:   "Run each of a scenario's variants, and print a table of them",
		Long:    "Each run goes into DIR/VARIANT, and what it printed into DIR/VARIANT.txt. The exit status is the worst of the runs'.",
		Example: "  baton lab sweep scenarios/fault-table.yaml --out out --at-once 4 --only 'source|anchor'",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if options.Out == "" || atOnce < 1 {
				return errors.New("--out DIR is required, and --at-once is at least 1")
			}
			variants, err := loadVariants(args[0], only, slice, settings)
			if err != nil {
				return err
			}
			options.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			run := lab.RunVariant
			if other != "" {
				options.Binary, run = other, lab.RunVariantInOtherRelease
			}
			passed, err := lab.Sweep(cmd.Context(), options, run, variants, atOnce, cmd.OutOrStdout())
			switch {
			case cmd.Context().Err() != nil:
				return errors.New("the sweep was interrupted")
			case err == nil && !passed:
				return errVerdict
			}
			return err
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "the directory for the runs (required)")
	flags.StringArrayVar(&settings, "set", nil, "override a key of the scenario in every variant, as for run")
	flags.StringVar(&only, "only", "", "run only the variants whose names match this regular expression")
	flags.StringVar(&slice, "slice", "1/1", "K/N: run only every Nth of those variants, starting with the Kth")
	flags.StringVar(&other, "binary", "", "play them with another release's baton, without their expected bounds")
	flags.IntVar(&atOnce, "at-once", 1, "how many runs share the machine")
	return cmd
}

// loadVariants compiles all the wanted variants, so that a mistake in the last is found before the first runs.
func loadVariants(path, only, slice string, settings []string) (variants []lab.Variant, err error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return nil, fmt.Errorf("--only: %w", err)
	}
	k, n, err := parseSlice(slice)
	if err != nil {
		return nil, err
	}
	base, err := scenario.Load(path, settings...)
	if err != nil {
		return nil, err
	}
	names := slices.DeleteFunc(slices.Clone(base.Variants), func(name string) bool { return !wanted.MatchString(name) })
	for i, name := range names {
		if i%n != k-1 {
			continue
		}
		plan, err := scenario.Load(path, append(settings, scenario.PickVariant(name))...)
		if err != nil {
			return nil, err
		}
		variants = append(variants, lab.Variant{Name: name, Plan: plan})
	}
	if len(variants) == 0 {
		return nil, fmt.Errorf("%s has %d variants, and none to run", path, len(base.Variants))
	}
	return variants, nil
}

func parseSlice(slice string) (k, n int, err error) {
	first, second, _ := strings.Cut(slice, "/")
	k, badK := strconv.Atoi(first)
	n, badN := strconv.Atoi(second)
	if badK != nil || badN != nil || k < 1 || k > n {
		return 0, 0, fmt.Errorf("--slice: %q is not K/N with K from 1 to N, such as 2/8", slice)
	}
	return k, n, nil
}
