package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

func init() { commands = append(commands, statusCommand, drainCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every shard, and what is wrong",
		Long:  "Status shows every shard as its leader sees it. It exits 0 if all is well, 1 if something is not, and 2 if no ground node answers.",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print everything that the leaders report")
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, _ []string) error {
		c.Patience = time.Second
		status, err := c.Status(cmd.Context())
		if err != nil {
			return err
		}
		var troubles []string
		for _, shard := range status.Shards {
			troubles = append(troubles, troublesOf(c.Topology(), shard)...)
		}
		if *asJSON {
			err = printJSON(cmd, status)
		} else {
			err = printStatus(cmd, status, troubles)
		}
		if err == nil && len(troubles) > 0 {
			return errVerdict
		}
		return err
	})
	return cmd
}

func printStatus(cmd *cobra.Command, status model.Status, troubles []string) error {
	var t table
	t.row("SHARD", "UP", "LEADER", "SERVING", "STAGED", "OUTBOX", "SUBSCRIBERS", "SESSIONS", "PARKED", "UNEXPORTED")
	for _, shard := range status.Shards {
		s := shard.Leader
		if s == nil {
			t.row(shard.Name, "?", "none", "", "", "", "", "", "", "")
			continue
		}
		name, home := shard.Name, []any{"", "", "", ""}
		if s.Draining {
			name += " (draining)"
		}
		if shard.Kind == string(federation.Ground) {
			home = []any{count(s.Subscribers), count(s.Sessions), count(s.Parked), count(s.LedgerRecords)}
		}
		t.row(append([]any{name, fmt.Sprintf("%d/%d", model.ReplicasUp(s), len(s.ReplicasUp)), s.Leader, count(s.Serving), count(s.Staged), count(s.OutboxRecords)}, home...)...)
	}
	if err := t.print(cmd); err != nil {
		return err
	}
	if len(troubles) == 0 {
		return say(cmd, "\nAll is well.")
	}
	return say(cmd, "\n%s", strings.Join(troubles, "\n"))
}

func troublesOf(t *federation.Topology, shard model.ShardStatus) (troubles []string) {
	if shard.Leader == nil {
		return []string{fmt.Sprintf("%s: %s; it has lost its quorum or is cut off", shard.Name, shard.Error)}
	}
	for r, up := range shard.Leader.ReplicasUp {
		if !up {
			troubles = append(troubles, fmt.Sprintf("%s.%d is down", shard.Name, r))
		}
	}
	for _, link := range shard.Leader.Links {
		if to, via := t.Core(link.Core), t.Core(link.Via); to != nil && via != nil && link.Up {
			troubles = append(troubles, fmt.Sprintf("%s reaches %s only by a detour through %s", shard.Name, to.Name, via.Name))
		}
	}
	for _, w := range shard.Leader.Warnings {
		troubles = append(troubles, fmt.Sprintf("%s: %s (%s)", shard.Name, w.Text, w.Code))
	}
	return troubles
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain CORE",
		Short: "Have a core hand its sessions over and take no more",
		Long: "Drain waits until the core serves nobody and its usage has reached the homes. It exits 1 if that takes too long:\n" +
			"a phone that hears no other core stays, and is still served. A ground core goes on being a home and an anchor.",
		Args: cobra.ExactArgs(1),
	}
	off := cmd.Flags().Bool("off", false, "let the core take phones again")
	wait := cmd.Flags().Duration("wait", 2*time.Minute, "how long to wait for it to empty")
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, args []string) error {
		core := c.Topology().CoreNamed(args[0])
		if core == nil {
			return fmt.Errorf("no core is named %q", args[0])
		}
		if err := c.Drain(cmd.Context(), core.ID, !*off); err != nil {
			return err
		}
		if *off {
			return say(cmd, "%s takes phones again.", core.Name)
		}
		for giveUp, last := time.Now().Add(*wait), ""; ; {
			left, err := leftToDrain(cmd.Context(), c, core.Name)
			switch {
			case err != nil:
				return err
			case left == "":
				return say(cmd, "%[1]s is drained. `baton drain --off %[1]s` lets it take phones again.", core.Name)
			case time.Now().After(giveUp):
				cmd.PrintErrf("%s is still draining: %s.\n", core.Name, left)
				return errVerdict
			case left != last:
				cmd.PrintErrln(left)
			}
			last = left
			time.Sleep(500 * time.Millisecond)
		}
	})
	return cmd
}

// leftToDrain says what a core still holds, which is nothing once it is drained.
func leftToDrain(ctx context.Context, c *client.Client, core string) (string, error) {
	status, err := c.Status(ctx)
	var sessions, records int
	for _, shard := range status.Shards {
		if shard.Core != core {
			continue
		}
		if shard.Leader == nil {
			return shard.Name + " does not answer", nil
		}
		sessions += shard.Leader.Serving + shard.Leader.Released
		records += shard.Leader.OutboxRecords
	}
	if sessions+records == 0 {
		return "", err
	}
	return fmt.Sprintf("%s sessions and %s usage records are left", count(sessions), count(records)), nil
}
