package main

import (
	_ "embed"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/verify/lab"
	"baton/internal/verify/lab/scenario"
)

//go:embed demo.yaml
var demoScenario []byte

func init() { commands = append(commands, demoCommand) }

func demoCommand() *cobra.Command {
	var options lab.Options
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a small federation hand its phones from satellite to satellite",
		Long: "Demo starts one ground core and three planes on this machine, flies them over 1,500 phones,\n" +
			"and prints the verdict, all in under a minute. Open the console's address while it runs.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			options.Plan, err = scenario.Parse("demo.yaml", demoScenario)
			if err != nil {
				return err
			}
			if options.Out == "" {
				options.Out, err = os.MkdirTemp("", "baton-demo-")
				if err != nil {
					return err
				}
			}
			return runLab(cmd, options)
		},
	}
	cmd.Flags().StringVar(&options.Out, "out", "", "the directory for the report (default: a new temporary one)")
	return cmd
}
