package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

func emergenciesCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "emergencies [IMSI]", Short: "List the uses of the emergency service, with their cells; by default, of the last 24 hours", Args: cobra.MaximumNArgs(1)}
	momentFlag(cmd, "since", "from this time")
	momentFlag(cmd, "until", "up to this time")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		query := momentsOf(cmd, "since", "until")
		for _, written := range args {
			imsi, err := session.ParseIMSI(written)
			if err != nil {
				return err
			}
			query.Set("imsi", imsi.String())
		}
		all, err := c.Emergencies(cmd.Context(), query)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, all)
		}
		var t table
		t.row("TIME", "IMSI", "ADDRESS", "CORE", "CELL")
		for _, u := range slices.Backward(all.Uses) {
			t.row(local(u.At), u.IMSI, u.Address, u.Core, fmt.Sprint(u.Cell))
		}
		defer sayCoverage(cmd, &model.Coverage{Unreachable: all.Unreachable})
		return t.print(cmd)
	})
	return cmd
}

func destinationsCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "destinations", Short: "List the emergency, free and voice destinations; `baton apply` changes them", Args: cobra.NoArgs,
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			lists, err := c.Destinations(cmd.Context())
			if err != nil {
				return err
			}
			var t table
			t.row("LIST", "DESTINATIONS")
			row := func(name string, list []string) { t.row(name, cmp.Or(strings.Join(list, " "), "none")) }
			row("emergency", lists.Emergency)
			row("free", lists.Free)
			row("voice", lists.Voice)
			return t.print(cmd)
		})}
}
