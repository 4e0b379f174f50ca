package main

import (
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/page"
)

func init() { commands = append(commands, plotCommand) }

func plotCommand() *cobra.Command {
	var out string
	var labels []string
	cmd := &cobra.Command{
		Use:     "plot DIR...",
		Short:   "Draw the voice gaps of lab runs side by side, as SVG",
		Example: "  baton plot runs/prestaged runs/via-home -o gap.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, dirs []string) error {
			if len(labels) > 0 && len(labels) != len(dirs) {
				return fmt.Errorf("%d labels for %d runs; give --label once for each run, or not at all", len(labels), len(dirs))
			}
			runs := make([]page.Run, len(dirs))
			for i, dir := range dirs {
				report, err := check.ReadReport(dir)
				if err != nil {
					return err
				}
				runs[i] = page.Run{Label: report.Scenario + ", " + report.Transfer, Report: report}
				if len(labels) > 0 {
					runs[i].Label = labels[i]
				}
			}
			picture, err := page.Gaps(runs)
			if err != nil {
				return err
			}
			if out != "" {
				return os.WriteFile(out, []byte(picture), 0o644)
			}
			_, err = io.WriteString(cmd.OutOrStdout(), picture)
			return err
		},
	}
	cmd.Flags().StringVarP(&out, "out", "o", "", "write the picture to this `file` (default: standard output)")
	cmd.Flags().StringArrayVar(&labels, "label", nil, "name each run, in order (default: its scenario and transfer)")
	return cmd
}
