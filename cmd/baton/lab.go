package main

import (
	"context"
	"errors"
	"os"
	"strconv"

	"github.com/spf13/cobra"

	"baton/internal/base/udp"
	"baton/internal/verify/lab"
	"baton/internal/verify/lab/check"
	"baton/internal/verify/lab/scenario"
)

func init() { commands = append(commands, labCommand) }

func labCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "lab", Short: "Try a federation against a scenario", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return errors.New("try `baton lab run SCENARIO.yaml --out DIR`") },
	}
	cmd.AddCommand(labRunCommand(), labSweepCommand(), labEchoCommand(), labMonitorCommand())
	return cmd
}

func labRunCommand() *cobra.Command {
	var (
		options         lab.Options
		settings, hosts []string
		seed            uint64
		variant         string
	)
	cmd := &cobra.Command{
		Use:   "run SCENARIO.yaml --out DIR",
		Short: "Start every node as its own process, play a scenario, check it and stop",
		Long: "Run writes report.json, report.html, history/ and logs/ into DIR, in place of an earlier run's.\n" +
			"It exits 0 if every promise and every expected bound held, 1 if one did not,\n" +
			"and 2 if the scenario is invalid or the run could not be made.",
		Example: "  baton lab run scenarios/one-storm.yaml --out out --seed 2 --set federation.transfer=via_home\n" +
			"  baton lab run scenarios/one-storm.yaml --out out --hosts a=phones,b=nodes,c=nodes,d=nodes --host-index 0",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			if cmd.Flags().Changed("seed") {
				settings = append(settings, "seed="+strconv.FormatUint(seed, 10))
			}
			if variant != "" {
				settings = append(settings, scenario.PickVariant(variant))
			}
			options.Plan, err = scenario.Load(args[0], settings...)
			if err != nil {
				return err
			}
			options.Hosts, err = lab.ParseHosts(hosts)
			if err != nil {
				return err
			}
			options.Secret = os.Getenv("BATON_LAB_SECRET")
			return runLab(cmd, options)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&options.Out, "out", "", "the directory for the report, the history and the logs (required)")
	flags.StringVar(&options.Data, "data", "", "where the nodes' disks go until the run ends (default: in --out)")
	flags.Uint64Var(&seed, "seed", 0, "use this seed in place of the scenario's")
	flags.StringArrayVar(&settings, "set", nil, "override a key of the scenario, as in links.retune=30ms or phones.gulf.count=500")
	flags.StringVar(&variant, "variant", "", "play this one of the scenario's variants")
	flags.BoolVar(&options.Profile, "profile", false, "have every process write CPU and heap profiles of the timed part")
	flags.BoolVar(&options.Timesheet, "timesheet", false, "sample where each process's time goes, for the table of roofline -where")
	flags.StringSliceVar(&hosts, "hosts", nil, "the machines that share the run: NAME, NAME=nodes, NAME=phones, NAME=gateways or NAME=site-N")
	flags.IntVar(&options.HostIndex, "host-index", 0, "this machine's place in --hosts, from 0")
	flags.IntVar(&options.Port, "port", 7400, "with --hosts: the first host's port; each process takes one of those after it")
	flags.BoolVar(&options.Complaints, "complaints", false, "give the subscribers numbers, and fail unless their histories have just the drops that the lab heard")
	flags.DurationVar(&options.Stay, "stay", 0, "keep the federation up for this long afterwards, for its console")
	flags.BoolVar(&options.KeepSick, "keep-sick", false, "with --trial: name the sick machines, and play on them all the same")
	flags.DurationVar(&options.Trial, "trial", 0, "first load each machine for this long, refuse sick ones, and then monitor all for stalls")
	cmd.MarkFlagsRequiredTogether("hosts", "host-index")
	cmd.MarkFlagsMutuallyExclusive("hosts", "complaints")
	return cmd
}

// runLab makes a run with this executable, and prints its verdict.
func runLab(cmd *cobra.Command, options lab.Options) (err error) {
	if options.Out == "" {
		return errors.New("--out DIR is required")
	}
	options.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	if short := udp.CheckBuffers(); short != nil {
		cmd.PrintErrf("Note: %v.\n", short)
	}
	options.Progress = cmd.ErrOrStderr()
	report, err := lab.Run(cmd.Context(), options)
	if errors.Is(err, context.Canceled) {
		return errors.New("the run was interrupted")
	} else if err != nil {
		return err
	}
	return printVerdict(cmd, report)
}

// printVerdict prints a report, and returns errVerdict if it did not pass.
func printVerdict(cmd *cobra.Command, report *check.Report) error {
	if err := report.Print(cmd.OutOrStdout()); err != nil || report.Passed {
		return err
	}
	return errVerdict
}
