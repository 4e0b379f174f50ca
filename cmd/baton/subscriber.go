package main

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
)

func init() { commands = append(commands, subscriberCommand) }

func subscriberCommand() *cobra.Command {
	return group("subscriber", "Provision subscribers",
		importCommand, exportCommand, subscriberAddCommand, subscriberShowCommand, subscriberListCommand, topUpCommand, addBundleCommand, historyCommand, dropsCommand, whoHadCommand, emergenciesCommand, addStandInsCommand,
		changeCommand("bar IMSI", "Stop all service, within 5 s where its core can be reached; a native phone keeps its session and address", admin.Bar, cobra.ExactArgs(1)),
		changeCommand("unbar IMSI", "Lift a bar", admin.Unbar, cobra.ExactArgs(1)),
		changeCommand("set-plan IMSI PLAN", "Give a subscriber another plan", admin.SetPlan, cobra.ExactArgs(2)),
		changeCommand("set-balance IMSI BYTES", "Make a subscriber prepaid, with a balance such as 5GB", admin.SetBalance, cobra.ExactArgs(2)),
		changeCommand("set-postpaid IMSI", "Make a subscriber postpaid", admin.SetPostpaid, cobra.ExactArgs(1)),
		changeCommand("fix-address IMSI [ADDRESS]", "Reserve an address, or any free one, from the next attach", admin.FixAddress, cobra.RangeArgs(1, 2)),
		changeCommand("unfix-address IMSI", "Give up a fixed address", admin.UnfixAddress, cobra.ExactArgs(1)),
		changeCommand("delete IMSI", "End the session and erase the subscriber, keys and all", admin.Delete, cobra.ExactArgs(1)),
	)
}

// withIMSI is withClient for a command whose first argument is an IMSI.
func withIMSI(dir *string, run func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, rest []string) error) func(*cobra.Command, []string) error {
	return withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		imsi, err := session.ParseIMSI(strings.TrimPrefix(args[0], "imsi-"))
		if err != nil {
			return err
		}
		return run(cmd, c, imsi, args[1:])
	})
}

func changeCommand(use, short string, action admin.Action, args cobra.PositionalArgs) func(*string) *cobra.Command {
	return func(dir *string) *cobra.Command {
		return &cobra.Command{Use: use, Short: short, Args: args,
			RunE: withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, rest []string) error {
				return change(cmd, c, imsi, action, append(rest, "")[0], model.Edit{})
			})}
	}
}

func topUpCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "top-up IMSI BYTES", Short: "Add to a prepaid balance, once for each key", Args: cobra.ExactArgs(2)}
	key := cmd.Flags().String("key", "", "names this top-up, as a payment's reference does; a repeat adds nothing (default: a new one)")
	paidAt := cmd.Flags().Time("paid-at", time.Time{}, []string{time.RFC3339}, "when the payment was made, as 2027-01-05T14:03:00Z; needed only after restoring a backup of format 1")
	cmd.RunE = withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, rest []string) error {
		if err := refuseEmpty(cmd, "key"); err != nil {
			return err
		}
		if *key == "" {
			*key, *paidAt = rand.Text(), cmp.Or(*paidAt, time.Now())
			cmd.PrintErrf("To repeat this top-up safely, add --key %s\n", *key)
		}
		return change(cmd, c, imsi, admin.TopUp, rest[0], model.Edit{Key: *key, PaidAt: *paidAt})
	})
	return cmd
}

func addBundleCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "add-bundle IMSI BYTES", Short: "Add bytes that expire, once for each key", Args: cobra.ExactArgs(2)}
	key := cmd.Flags().String("key", "", "names this purchase, as a payment's reference does; a repeat adds nothing")
	expires := cmd.Flags().Time("expires", time.Time{}, []string{time.RFC3339}, "when it does, as 2027-01-05T14:03:00Z")
	days := cmd.Flags().Uint16("days", 0, "or in how many days from now")
	cobra.CheckErr(cmd.MarkFlagRequired("key"))
	cmd.MarkFlagsOneRequired("expires", "days")
	cmd.MarkFlagsMutuallyExclusive("expires", "days")
	cmd.RunE = withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, rest []string) error {
		return change(cmd, c, imsi, admin.AddBundle, rest[0], model.Edit{Key: *key, Expires: cmp.Or(*expires, time.Now().UTC().AddDate(0, 0, int(*days)))})
	})
	return cmd
}

// change makes one change, whose value is the command's second argument, and shows the subscriber afterwards.
func change(cmd *cobra.Command, c *client.Client, imsi session.IMSI, action admin.Action, value string, edit model.Edit) error {
	edit.IMSI, edit.Action = imsi.String(), model.ActionName(action)
	switch action {
	case admin.SetPlan:
		edit.Plan = value
	case admin.FixAddress:
		edit.Address = value
	case admin.SetBalance, admin.TopUp, admin.AddBundle:
		n, err := parseBytes(value)
		if err != nil {
			return err
		}
		edit.Bytes = &n
	}
	parsed, err := edit.Parse(c.Topology())
	if err != nil {
		return err
	}
	results, err := c.ChangeSubscribers(cmd.Context(), []model.Change{parsed})
	if err != nil {
		return err
	}
	outcome := results[0].Outcome
	if outcome == admin.AddressForeign {
		s, err := c.Subscriber(cmd.Context(), imsi)
		if err != nil {
			return err
		}
		return model.ForeignAddress(c.Topology(), c.Topology().CoreNamed(s.Home).ID, imsi)
	}
	if action == admin.Delete && model.Failure(outcome) == nil {
		return say(cmd, "%v is deleted.", imsi)
	}
	return reportOutcome(cmd, c, imsi, outcome)
}

func reportOutcome(cmd *cobra.Command, c *client.Client, imsi session.IMSI, outcome admin.Outcome) error {
	if err := model.Failure(outcome); err != nil {
		return fmt.Errorf("%v: %w", imsi, err)
	}
	s, err := c.Subscriber(cmd.Context(), imsi)
	if err != nil {
		return fmt.Errorf("%v is %s, but reading it back failed: %w", imsi, model.OutcomeName(outcome), err)
	}
	line := fmt.Sprintf("%v is %s: plan %s, %s", imsi, model.OutcomeName(outcome), s.Plan, payment(s))
	if s.Barred {
		line += ", barred"
	}
	for _, left := range expiring(&s.Allowances) {
		line += ", " + left
	}
	if s.FixedAddress != "" {
		line += ", fixed address " + s.FixedAddress
	}
	return say(cmd, "%s, profile version %d.", line, s.Version)
}

// expiring describes what a subscriber has left of its month and its bundles.
func expiring(a *model.Allowances) (parts []string) {
	if a.Month != "" {
		parts = append(parts, fmt.Sprintf("%s bytes left for %s", count(a.AllowanceBytes), a.Month))
	}
	for _, b := range a.Bundles {
		parts = append(parts, fmt.Sprintf("%s bytes until %s", count(b.Bytes), b.Expires.Format(time.RFC3339)))
	}
	if a.Slowed {
		parts = append(parts, "slowed")
	}
	return parts
}

func payment(s model.SubscriberView) string {
	if !s.Prepaid {
		return "postpaid"
	}
	text := humanize.Comma(s.BalanceBytes) + " bytes prepaid"
	expires := s.AllowanceBytes
	for _, b := range s.Bundles {
		expires += b.Bytes
	}
	if expires > 0 {
		text += " (" + count(expires) + " of them in its allowance and bundles)"
	}
	if s.HeldBytes > 0 {
		text += " (" + humanize.Comma(int64(s.HeldBytes)) + " held until it is known whether they were used)"
	}
	return text
}

func subscriberAddCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "add IMSI", Short: "Create or update one subscriber", Args: cobra.ExactArgs(1),
		Long: "Add creates or updates one subscriber. Other users of this machine can see a command's arguments, so give real keys to `import` instead.",
	}
	var sim model.SIM
	flags := cmd.Flags()
	flags.StringVar(&sim.K, "k", "", "the SIM's key, 32 hex digits; leave the keys out to keep an existing subscriber's")
	flags.StringVar(&sim.OP, "op", "", "the operator's code; give --op or --opc, or both if they agree")
	flags.StringVar(&sim.OPc, "opc", "", "the code derived from OP and K")
	flags.BoolVar(&sim.ReplaceKeys, "replace-keys", false, replaceKeysUsage)
	number := flags.String("msisdn", "", "the telephone number; '' takes it away")
	flags.StringVar(&sim.Plan, "plan", "", "the plan")
	flags.StringVar(&sim.Home, "home", "", "a ground core (default: by a hash of the IMSI)")
	flags.StringVar(&sim.Anchor, "anchor", "", "a ground core (default: the home's choice)")
	cmd.RunE = withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, _ []string) error {
		if err := refuseEmpty(cmd, "k", "plan", "home", "anchor"); err != nil {
			return err
		}
		sim.MSISDN = given(cmd, "msisdn", number)
		s, err := model.NamedSIM{IMSI: imsi.String(), SIM: sim}.Parse(c.Topology())
		if err != nil {
			return err
		}
		results, err := c.PutSubscribers(cmd.Context(), []model.Subscriber{s})
		if err != nil {
			return err
		}
		if results[0].Outcome == admin.NoSubscriber {
			return errors.New("a new subscriber needs --k, and one of --op and --opc")
		}
		return reportOutcome(cmd, c, imsi, results[0].Outcome)
	})
	return cmd
}

func subscriberShowCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "show IMSI", Short: "Show a subscriber", Args: cobra.ExactArgs(1)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, _ []string) error {
		s, err := c.Subscriber(cmd.Context(), imsi)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, s)
		}
		var t table
		for i, cell := range subscriberCells(s) {
			t.row(subscriberColumns[i], cell)
		}
		t.row("ALLOWANCE", strings.Join(expiring(&s.Allowances), "; "))
		t.row("ANCHOR", s.Anchor)
		t.row("FIXED ADDRESS", s.FixedAddress)
		t.row("PROFILE VERSION", s.Version)
		t.row("SQN", s.SQN)
		return t.print(cmd)
	})
	return cmd
}

var subscriberColumns = []any{"IMSI", "MSISDN", "PLAN", "HOME", "BARRED", "PAYMENT", "SESSION"}

func subscriberCells(s model.SubscriberView) []any {
	var served string
	if s.Session != nil {
		served = s.Session.Address + " at " + cmp.Or(s.Session.Owner, "its home, parked")
	}
	return []any{s.IMSI, s.MSISDN, s.Plan, s.Home, yesNo(s.Barred), payment(s), served}
}

func subscriberListCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "list [PREFIX]", Short: "List subscribers whose IMSI or MSISDN begins with PREFIX", Args: cobra.MaximumNArgs(1)}
	limit := cmd.Flags().Uint("limit", 50, "the most to show; baton subscriber export gives all")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var t table
		t.row(subscriberColumns...)
		var page model.SubscriberList
		for left := int(*limit); left > 0; left -= len(page.Subscribers) {
			var err error
			page, err = c.Search(cmd.Context(), strings.TrimPrefix(append(args, "")[0], "+"), page.Next, min(left, 1000))
			if err != nil {
				return err
			}
			for _, shard := range page.Unreachable {
				cmd.PrintErrf("%s did not answer, so its subscribers are left out.\n", shard)
			}
			for _, s := range page.Subscribers {
				t.row(subscriberCells(s)...)
			}
			if page.Next == "" {
				return t.print(cmd)
			}
		}
		defer cmd.PrintErrln("There may be more; raise --limit, or give a longer prefix.")
		return t.print(cmd)
	})
	return cmd
}
