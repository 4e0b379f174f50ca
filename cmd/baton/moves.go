package main

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/protocol/admin"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("moves", "Read and correct a core's coverage plan", movesListCommand, movesWithdrawCommand)
	})
}

// movesCommand makes a command about the moves of one core that its flags pick.
func movesCommand(dir *string, use, short string, run func(*cobra.Command, *client.Client, session.CoreID, admin.MoveFilter) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(1)}
	to := cmd.Flags().String("to", "", "only the moves to this core")
	opens := cmd.Flags().Time("opens", time.Time{}, []string{time.RFC3339Nano}, "only the moves that open at this time, as the list gives it")
	cells := cmd.Flags().UintSlice("cell", nil, "only these cells of each move")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		core, err := servingCore(c.Topology(), args[0])
		if err != nil {
			return err
		}
		var filter admin.MoveFilter
		if cmd.Flags().Changed("to") {
			filter.To, err = servingCore(c.Topology(), *to)
			if err != nil {
				return err
			}
		}
		if cmd.Flags().Changed("opens") {
			filter.OpensUnixMs = max(opens.UnixMilli(), 1)
		}
		for _, cell := range *cells {
			if cell > math.MaxUint32 {
				return fmt.Errorf("no cell has the number %d", cell)
			}
			filter.Cells = append(filter.Cells, session.Cell(cell))
		}
		return run(cmd, c, core, filter)
	})
	return cmd
}

func servingCore(t *federation.Topology, name string) (session.CoreID, error) {
	core := t.ServingCoreNamed(name)
	if core == nil {
		return 0, fmt.Errorf("no core that serves phones is named %q", name)
	}
	return core.ID, nil
}

func movesListCommand(dir *string) *cobra.Command {
	var asJSON bool
	cmd := movesCommand(dir, "list CORE", "List the moves that a core has been told of, and that have not closed",
		func(cmd *cobra.Command, c *client.Client, core session.CoreID, filter admin.MoveFilter) error {
			plan, err := c.Moves(cmd.Context(), core, filter)
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(cmd, plan)
			}
			var t table
			t.row("TO", "OPENS", "WINDOW", "CELLS")
			for _, m := range plan.Moves {
				cells := strings.Trim(fmt.Sprint(m.Cells), "[]")
				if m.Partial {
					cells += " (not at every shard)"
				}
				t.row(m.To, m.Opens.Format(time.RFC3339Nano), m.Closes.Sub(m.Opens), cells)
			}
			return t.print(cmd)
		})
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return cmd
}

func movesWithdrawCommand(dir *string) *cobra.Command {
	var all bool
	cmd := movesCommand(dir, "withdraw CORE", "Take moves out of a core's coverage plan",
		func(cmd *cobra.Command, c *client.Client, core session.CoreID, filter admin.MoveFilter) error {
			if !all && filter.To == 0 && filter.OpensUnixMs == 0 && filter.Cells == nil {
				return errors.New("say which moves, with --to, --opens or --cell, or give --all")
			}
			plan, err := c.Moves(cmd.Context(), core, filter)
			if err != nil {
				return err
			}
			if err := c.Withdraw(cmd.Context(), core, filter); err != nil {
				return fmt.Errorf("some shards may still have the moves; run the command again: %w", err)
			}
			return say(cmd, "Moves withdrawn: %s.", count(len(plan.Moves)))
		})
	cmd.Flags().BoolVar(&all, "all", false, "withdraw every move")
	for _, narrower := range []string{"to", "opens", "cell"} {
		cmd.MarkFlagsMutuallyExclusive("all", narrower)
	}
	return cmd
}
