package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("plan", "Define what subscribers may do", planSetCommand, planListCommand)
	})
}

func planSetCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Create a plan, or change what is given of one; live sessions follow at once",
		Example: "  baton plan set basic --rate 2Mbit\n  baton plan set voice-only --data=false",
		Args:    cobra.ExactArgs(1),
	}
	voice := cmd.Flags().Bool("voice", true, "carry voice: packets marked DSCP 46")
	data := cmd.Flags().Bool("data", true, "carry all other packets")
	rate := cmd.Flags().String("rate", "0", "cap on data in each direction, such as 20Mbit; 0 is none")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		bits, err := parseRate(*rate)
		if err != nil {
			return err
		}
		if err := model.CheckPlanName(args[0]); err != nil {
			return err
		}
		plans, err := c.Plans(cmd.Context())
		if err != nil {
			return err
		}
		plan := model.Plan{Name: args[0], Service: model.Service{Voice: *voice, Data: *data, RateBitsPerS: bits}}
		if i := slices.IndexFunc(plans, func(p model.Plan) bool { return p.Name == plan.Name }); i >= 0 {
			keepUnlessGiven(cmd, "voice", &plan.Voice, plans[i].Voice)
			keepUnlessGiven(cmd, "data", &plan.Data, plans[i].Data)
			keepUnlessGiven(cmd, "rate", &plan.RateBitsPerS, plans[i].RateBitsPerS)
		}
		if err := c.PutPlan(cmd.Context(), admin.Plan{Name: plan.Name, Service: session.Service(plan.Service)}); err != nil {
			return fmt.Errorf("the plan may not have reached every home; run the command again: %w", err)
		}
		return printPlans(cmd, plan)
	})
	return cmd
}

func keepUnlessGiven[T any](cmd *cobra.Command, flag string, value *T, old T) {
	if !cmd.Flags().Changed(flag) {
		*value = old
	}
}

func parseRate(text string) (uint64, error) {
	bits, unit, err := humanize.ParseSI(strings.Replace(text, "K", "k", 1))
	if err != nil || !slices.Contains([]string{"", "bit", "bit/s", "bps"}, unit) || bits != 0 && bits < 1000 || bits > 1e12 {
		return 0, fmt.Errorf("%q is not 0, or a rate from 1kbit to 1000Gbit", text)
	}
	return uint64(bits + 0.5), nil
}

func planListCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "list", Short: "List the plans", Args: cobra.NoArgs,
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			plans, err := c.Plans(cmd.Context())
			if err != nil {
				return err
			}
			return printPlans(cmd, plans...)
		})}
}

func printPlans(cmd *cobra.Command, plans ...model.Plan) error {
	var t table
	t.row("PLAN", "VOICE", "DATA", "RATE")
	for _, p := range plans {
		rate := "unlimited"
		if p.RateBitsPerS > 0 {
			rate = humanize.SI(float64(p.RateBitsPerS), "bit/s")
		}
		t.row(p.Name, yesNo(p.Voice), yesNo(p.Data), rate)
	}
	return t.print(cmd)
}
