package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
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
			t.row(local(u.At), holderText(u.IMSI, u.Holder), strings.TrimSpace(u.Address+" "+u.SOSAddress), u.Core, fmt.Sprint(u.Cell))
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

func addStandInsCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "add-stand-ins", Short: "Create the barred subscribers that access.unauthenticated_imsis names, for emergency calls with no SIM", Args: cobra.NoArgs,
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			access := &c.Topology().Access
			standIns := make([]model.Subscriber, access.StandIns())
			if len(standIns) == 0 {
				return errors.New("the federation file has no access.unauthenticated_imsis; add that with `baton apply` first")
			}
			for n := range standIns {
				s := &standIns[n]
				s.IMSI, s.Barred, s.Terms = access.StandIn(n), true, admin.GivesBar
				_, _ = rand.Read(s.K[:]) // it never fails. Nobody needs the key, and a known one would let anybody end a call.
			}
			results, err := c.PutSubscribers(cmd.Context(), standIns)
			if err != nil {
				return err
			}
			created := 0
			for n, result := range results {
				switch result.Outcome {
				case admin.Created:
					created++
				case admin.OtherKeys: // it exists, and is left as it is
				default:
					return reportOutcome(cmd, c, standIns[n].IMSI, result.Outcome)
				}
			}
			return say(cmd, "Created %d stand-ins; %d of their IMSIs had subscribers already.", created, len(results)-created)
		})}
}
