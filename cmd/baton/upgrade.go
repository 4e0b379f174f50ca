package main

import (
	"cmp"
	"errors"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/operator/api/access"
	"baton/internal/operator/reshape"
	"baton/internal/operator/upgrade"
)

func init() { commands = append(commands, upgradeCommand) }

func upgradeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "upgrade [NAME...]",
		Short: "Take this machine's nodes and gateways to this release in turn, while calls go on",
		Long: "Upgrade restarts each node, gateway and edge of this machine that runs another binary, one at a time, and only while others\n" +
			"can carry its calls. One that a supervisor runs is stopped, for the supervisor to start again. Run it on one machine at a time.\n" +
			"It is safe to kill, and to run again. Until `baton upgrade finalise`, --to puts the earlier release back.",
		Example: "  baton upgrade\n  baton upgrade --to ./baton.old\n  baton upgrade finalise",
		Args:    cobra.ArbitraryArgs,
	}
	dir := dirFlag(cmd)
	to := cmd.Flags().String("to", "", "the `binary` that they are to run (default: this one)")
	patience := cmd.Flags().Duration("wait", 2*time.Minute, "how long a process may take to become ready")
	mayDrop := cmd.Flags().Bool("even-if-calls-drop", false, "also restart a process that no other can stand in for")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		c, err := connectAsAnybody(*dir)
		if err != nil {
			return err
		}
		defer c.Close()
		m, err := thisMachine(*dir, c, *patience)
		if err != nil {
			return err
		}
		m.Executable, err = exec.LookPath(cmp.Or(*to, m.Executable))
		if err != nil {
			return err
		}
		m.Executable, err = filepath.Abs(m.Executable)
		if err != nil {
			return err
		}
		u := upgrade.Upgrader{Client: c, Machine: m, MayDropCalls: *mayDrop, Say: narrate(cmd)}
		restarted, err := u.Run(cmd.Context(), names)
		if err != nil {
			return adviseToken(err)
		}
		return say(cmd, "Restarted %d processes with %s. `baton status` shows who has which release.", restarted, m.Executable)
	}
	cmd.AddCommand(finaliseCommand(dir))
	return cmd
}

func finaliseCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "finalise",
		Short: "Raise the federation to this release's level, after which the earlier release cannot run",
		Long: "Finalise checks that every node, gateway and edge runs this release, and then applies a revision of the federation file with its level.\n" +
			"That turns on whatever the release changes in stored data and messages. It needs secrets/, and exits as `baton apply` does.",
		Args: cobra.NoArgs,
	}
	reshapeFlags(cmd)
	check := cmd.Flags().Bool("check", false, "only check, and print what would be done")
	stopped := cmd.Flags().StringSlice("stopped", nil, "`nodes`, gateways or edges that do not run, and whose machines have this release")
	cmd.RunE = withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) error {
		raised := r.Client.Topology().Clone()
		if raised.Level != level.Newest { // otherwise this finishes a run that was killed
			if err := r.CheckUnedited(cmd.Context()); err != nil {
				return err
			}
		}
		raised.Level, r.Stopped, r.LeaveRetiring = level.Newest, *stopped, true
		wish, err := federation.New(raised)
		if err != nil {
			return err
		}
		err = apply(cmd, r, wish, *check)
		published := err == nil || errors.Is(err, errVerdict) && r.Client.Topology().Level == level.Newest // a stopped node takes it later
		if !published || *check {
			return err
		}
		if err := nameUnboundTokens(cmd, *dir); err != nil {
			return err
		}
		if err := r.AwaitLevel(cmd.Context()); err != nil {
			return verdictOf(cmd, err)
		}
		return cmp.Or(say(cmd, "The federation is at level %d.\n"+
			"A billing job or an SMPP server of the earlier release cannot read the new federation file. Restart any that is left with this one.", level.Newest), err)
	})
	return cmd
}

// nameUnboundTokens leaves them working, since only the operator knows whose networks they serve.
func nameUnboundTokens(cmd *cobra.Command, dir string) error {
	tokens, err := access.LoadTokens(dir)
	if err != nil {
		return err
	}
	for _, k := range tokens.Tokens {
		if k.Role.AsksForKeys() && k.Networks == "" {
			cmd.PrintErrf("The token %[1]q gets keys in any other network's name until you run: baton token bind %[1]q --network MCC-MNC\n", k.Name)
		}
	}
	return nil
}
