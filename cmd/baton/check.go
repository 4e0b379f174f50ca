package main

import (
	"github.com/spf13/cobra"

	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/page"
)

func init() { commands = append(commands, checkCommand) }

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "check DIR",
		Short: "Check a recorded lab run again, from its files alone",
		Long: "Check judges the history that `baton lab run --out DIR` recorded, and writes the report anew.\n" +
			"It exits 0 if every promise and every expected bound held, 1 if one did not, and 2 if the history cannot be read.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			report, err := check.Run(args[0])
			if err != nil {
				return err
			}
			if err := page.Save(args[0], report); err != nil {
				return err
			}
			return printVerdict(cmd, report)
		},
	}
}
