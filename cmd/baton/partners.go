package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
)

func init() { commands = append(commands, partnersCommand) }

func partnersCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "partners", Short: "List the roaming agreements; `baton apply` changes them", Args: cobra.NoArgs}
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, _ []string) error {
		if err := c.Follow(cmd.Context()); err != nil {
			return err
		}
		var t table
		t.row("PARTNER", "NETWORK", "PLAN", "AUSF")
		for _, p := range c.Topology().Partners {
			t.row(p.Name, p.Network(), p.Plan, cmp.Or(p.AUSF, "none: the agreement has ended"))
		}
		return t.print(cmd)
	})
	return cmd
}
