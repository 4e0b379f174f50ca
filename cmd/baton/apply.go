package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/network/mesh"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, applyCommand) }

// reshapeFlags adds the flags of a command that starts and awaits nodes through withReshaper.
func reshapeFlags(cmd *cobra.Command) {
	cmd.Flags().Duration("wait", 10*time.Minute, "how long a node may take to become ready, or a plane to empty")
	cmd.Flags().Bool("no-start", false, "start no process: systemd, or another supervisor, runs this machine's nodes")
	withoutMajorityFlag(cmd)
	emptyDiskFlag(cmd)
}

func withoutMajorityFlag(cmd *cobra.Command) {
	cmd.Flags().Bool("without-majority", false, "go ahead although the first ground shard, which numbers the revisions, does not answer; a revocation never needs it")
}

// withReshaper runs a command that changes the federation file, while no other does.
func withReshaper(dir *string, run func(*cobra.Command, *reshape.Reshaper) error) func(*cobra.Command, []string) error {
	return withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		patience, _ := cmd.Flags().GetDuration("wait") // a command without these flags starts and awaits nothing
		noStart, _ := cmd.Flags().GetBool("no-start")
		m, err := thisMachine(*dir, c, patience)
		if err != nil {
			return err
		}
		r := &reshape.Reshaper{Client: c, Machine: m, NoStart: noStart, Say: narrate(cmd)}
		r.Source = fmt.Sprintf("the %s that `%s` read", federation.FileName, strings.Join(append([]string{cmd.CommandPath()}, cmd.Flags().Args()...), " "))
		r.WithoutMajority, _ = cmd.Flags().GetBool("without-majority")
		r.Emptied, err = emptied(cmd, c.Topology())
		if err != nil {
			return err
		}
		lock, err := deploy.Lock(*dir)
		if err != nil {
			return err
		}
		return errors.Join(run(cmd, r), lock.Close())
	})
}

// readyToPublish is for a command that publishes a change of its own making, whether or not the federation runs.
func readyToPublish(ctx context.Context, r *reshape.Reshaper) error {
	if err := checkUnedited(ctx, r.Machine.Dir, r.Client); err != nil {
		return err
	}
	if _, err := r.Client.FileInForce(ctx); err != nil { // a federation that is stopped takes the file as it starts
		r.WithoutMajority = true
	}
	return r.CheckUnedited(ctx)
}

// narrate returns what prints a line of progress.
func narrate(cmd *cobra.Command) func(string, ...any) {
	return func(format string, args ...any) { cmd.PrintErrf(format+"\n", args...) }
}

// unfinishedAdvice is the annotation of a command that would do more than wait if it were run again.
const unfinishedAdvice = "unfinished"

// verdictOf makes a change that has only run out of time exit 1.
func verdictOf(cmd *cobra.Command, err error) error {
	if errors.Is(err, reshape.ErrUnfinished) {
		again := reshape.ErrUnfinished.Error()
		cmd.PrintErrln(strings.Replace(err.Error(), again, cmp.Or(cmd.Annotations[unfinishedAdvice], again), 1))
		return errVerdict
	}
	return err
}

func applyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "apply [FILE]",
		Short: "Change a running federation to match an edited federation file",
		Long: "Apply compares FILE, or else the directory's own federation file, with the one that the nodes go by. It prints the\n" +
			"changes, and makes them in an order that drops no call. It starts the nodes of this machine that do not run.\n" +
			"It exits 1 if something is left to wait for, and 2 if it refuses. It is safe to kill, and to run again.\n" +
			"It refuses a FILE that was copied before another change, which it would undo.",
		Example: "  cp federation/federation.yaml next.yaml; $EDITOR next.yaml\n  baton apply --check next.yaml\n  baton apply next.yaml",
		Args:    cobra.MaximumNArgs(1),
	}
	dir := dirFlag(cmd)
	reshapeFlags(cmd)
	check := cmd.Flags().Bool("check", false, "only check the file, and print what would be done")
	abandoned := cmd.Flags().StringSlice("abandon", nil, "retire these planes, or shards of planes, without draining them; the usage that they hold is lost")
	removed := cmd.Flags().StringSlice("remove", nil, "stop these retired ground shards or cores for good, once billing has their records; their histories go with them")
	atOnce := cmd.Flags().Bool("at-once", false, "publish the file in one step, with no majority and whatever it costs calls: for a stopped federation or a stalled shard")
	cmd.MarkFlagsMutuallyExclusive("at-once", "check")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		path := append(args, filepath.Join(*dir, federation.FileName))[0]
		return withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) error {
			wish, err := federation.Load(path)
			if err != nil {
				return err
			}
			r.Source, err = filepath.Abs(path)
			if err != nil {
				return err
			}
			r.Abandoned, r.Removed, r.InPlace = *abandoned, *removed, deploy.SameFile(path, filepath.Join(*dir, federation.FileName))
			if *atOnce {
				return applyAtOnce(cmd, r, wish)
			}
			return apply(cmd, r, wish, *check)
		})(cmd, nil)
	}
	return cmd
}

func applyAtOnce(cmd *cobra.Command, r *reshape.Reshaper, wish *federation.Topology) error {
	if err := r.PublishAtOnce(cmd.Context(), wish); err != nil {
		return err
	}
	return say(cmd, "Wrote revision %d, and started nothing. Give each node that it moves a `baton bundle`, start the nodes, and run `baton apply`.", r.Client.Topology().Revision)
}

// apply prints the plan for a wish, and carries it out unless it is only to check.
func apply(cmd *cobra.Command, r *reshape.Reshaper, wish *federation.Topology, check bool) error {
	began := time.Now()
	plan, err := r.Plan(cmd.Context(), wish)
	if err != nil {
		return err
	}
	if err := say(cmd, "%s", cmp.Or(strings.Join(plan.Lines, "\n"), "Nothing to change.")); err != nil || check {
		return err
	}
	behind, err := r.Apply(cmd.Context(), plan)
	if err != nil {
		return verdictOf(cmd, err)
	}
	t := r.Client.Topology()
	for _, id := range behind {
		cmd.PrintErrf("%s, at %s, has not taken the file. It gets it from its peers when it is back. If it is new, moved or renewed, "+
			"give its machine what `baton bundle %[1]s` writes, and start it; a plane that has never run needs --first-start.\n", t.NodeName(id), t.Node(id).Reached())
	}
	untold := r.Untold()
	for _, id := range untold {
		cmd.PrintErrf("%s, at %s, has no `api`, so it cannot be asked whether its peers have given it the file.\n", t.NodeName(id), t.Node(id).Reached())
	}
	if plan.ShutsOut {
		time.Sleep(mesh.MemberKeyGrace)
		for _, id := range r.GatewaysBehind(cmd.Context(), plan) {
			untold = append(untold, id)
			cmd.PrintErrf("%s, at %s, may still trust credentials that have ended, until it next reaches a ground node.\n", t.NodeName(id), t.Node(id).Reached())
		}
	}
	if err := offerTokens(cmd, r); err != nil {
		return err
	}
	if len(behind)+len(untold) > 0 {
		return errVerdict
	}
	return say(cmd, "Revision %d is in force, after %v.", t.Revision, time.Since(began).Round(100*time.Millisecond))
}
