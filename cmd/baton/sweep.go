package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab"
	"baton/internal/verify/lab/scenario"
)

func labSweepCommand() *cobra.Command {
	var (
		options  lab.Options
		settings []string
		only     string
		atOnce   int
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
			variants, err := loadVariants(args[0], only, settings)
			if err != nil {
				return err
			}
			options.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			passed, err := lab.Sweep(cmd.Context(), options, variants, atOnce, cmd.OutOrStdout())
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
	flags.IntVar(&atOnce, "at-once", 1, "how many runs share the machine")
	return cmd
}

// loadVariants compiles all the wanted variants, so that a mistake in the last is found before the first runs.
func loadVariants(path, only string, settings []string) (variants []lab.Variant, err error) {
	wanted, err := regexp.Compile(only)
	if err != nil {
		return nil, fmt.Errorf("--only: %w", err)
	}
	base, err := scenario.Load(path, settings...)
	if err != nil {
		return nil, err
	}
	for _, name := range base.Variants {
		if !wanted.MatchString(name) {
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
