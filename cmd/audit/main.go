// Audit loads a running federation, records what its users see, and judges
// that record against Baton's promises. It shares no code with the lab.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/verify/audit/drive"
	"baton/internal/verify/audit/judge"
	"baton/internal/verify/audit/record"
)

var (
	errBroken  = errors.New("a promise was broken")
	errStarved = errors.New("could not judge: the run was short of processor time; give it more, or fewer phones")
)

func main() {
	root := &cobra.Command{Use: "audit", Short: "Hold a federation to its promises, from outside", SilenceUsage: true}
	root.AddCommand(recordCommand(), judgeCommand(), wishCommand())
	switch err := root.Execute(); {
	case errors.Is(err, errBroken):
		os.Exit(1)
	case errors.Is(err, errStarved):
		os.Exit(3)
	case err != nil:
		os.Exit(2)
	}
}

func recordCommand() *cobra.Command {
	var cfg drive.Config
	cmd := &cobra.Command{Use: "record FEDERATION_DIR RECORD", Short: "Play a workload, on the gateway's machine, and print each move that it plans", Args: cobra.ExactArgs(2)}
	cmd.Flags().IntVar(&cfg.Phones, "phones", 4400, "how many phones")
	cmd.Flags().DurationVar(&cfg.For, "for", time.Minute, "how long they move and talk; end every fault 15 s before that. After SIGUSR1 they do for 15 s more")
	cmd.Flags().Uint64Var(&cfg.Seed, "seed", 1, "chooses the moves, the traffic and the operator's changes")
	cmd.Flags().BoolVar(&cfg.Bulk, "bulk", false, "keep the first home busy with a bulk change")
	cmd.Flags().BoolVar(&cfg.Uneven, "uneven", false, "delay what each replica sends by 0, 15 or 70 ms, and one datagram in 20 by 40 ms more")
	cmd.Flags().BoolVar(&cfg.Rebalance, "rebalance", false, "set the balances of four callers 80 times a second")
	cmd.Flags().StringVar(&cfg.Successor, "successor", "", "take backups, and in the end restore one into the federation that you then make and start in this directory")
	cmd.Flags().DurationVar(&cfg.TextEvery, "text-every", time.Minute, "how often each phone sends three texts; 0 is never")
	gatewayFaults := cmd.Flags().StringSlice("gateway", nil, "kill, stop, pause, slew or withdraw a gateway node, as kill:REPLICA:AT:FOR, such as pause:0:20s:5s")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		for _, text := range *gatewayFaults {
			fault, err := drive.ParseGatewayFault(text)
			if err != nil {
				return err
			}
			cfg.GatewayFaults = append(cfg.GatewayFaults, fault)
		}
		out, err := os.Create(args[1])
		if err != nil {
			return err
		}
		enough, stop := signal.NotifyContext(cmd.Context(), syscall.SIGUSR1)
		defer stop()
		cfg.Enough = enough.Done()
		var log record.Log
		cfg.Dir, cfg.Moves = args[0], cmd.OutOrStdout()
		header, err := drive.Run(cmd.Context(), cfg, &log)
		return errors.Join(err, log.Write(out, header), out.Close())
	}
	return cmd
}

func wishCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wish FEDERATION_FILE NEW_FILE CHANGE...", Short: "Write a file for `baton apply`", Args: cobra.MinimumNArgs(3),
		Long: "Wish writes a federation file with some changes. Each is one of add:CORE, subscribers:CORE:AT[,AT], addresses:CORE:AT[,AT],\n" +
			"replicas:CORE:COUNT and retire:CORE. New nodes get the next free ports at the first node's address.",
		RunE: func(_ *cobra.Command, args []string) error { return drive.Wish(args[0], args[1], args[2:]) },
	}
}

func judgeCommand() *cobra.Command {
	return &cobra.Command{
		Use: "judge RECORD FAULTS", Short: "Check a record, given the list of faults", Args: cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			in, err := os.Open(args[0])
			if err != nil {
				return err
			}
			header, events, err := record.Read(in)
			if err := errors.Join(err, in.Close()); err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			text, err := os.ReadFile(args[1])
			if err != nil {
				return err
			}
			faults, err := judge.ParseFaults(header, string(text))
			if err != nil {
				return fmt.Errorf("%s: %w", args[1], err)
			}
			verdict, err := judge.Judge(header, events, faults)
			if err != nil {
				return fmt.Errorf("%s: %w", args[0], err)
			}
			_, err = fmt.Fprint(cmd.OutOrStdout(), verdict)
			switch {
			case err == nil && len(verdict.Broken()) > 0:
				return errBroken
			case err == nil && len(verdict.Unjudged) > 0:
				return errStarved
			}
			return err
		},
	}
}
