package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("plan", "Define what subscribers may do", planSetCommand, planListCommand, planDeleteCommand, destinationsCommand)
	})
}

func planSetCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set NAME",
		Short:   "Create a plan, or change what is given of one; live sessions follow within 5 s",
		Example: "  baton plan set basic --rate 2Mbit\n  baton plan set voice-only --data=false\n  baton plan set monthly --allowance 10GB --renews-on 1 --time-zone Europe/London --slow-to 256kbit",
		Args:    cobra.ExactArgs(1),
	}
	voice := cmd.Flags().Bool("voice", true, "carry voice: packets marked DSCP 46")
	data := cmd.Flags().Bool("data", true, "carry all other packets")
	rate := cmd.Flags().String("rate", "0", "cap on data in each direction, such as 20Mbit; 0 is none")
	unanswered := cmd.Flags().String("unanswered", "1MB", "what a phone takes, and pays for, from all the phones and hosts that it has not answered")
	free := cmd.Flags().Bool("free-destinations", false, "bill no traffic with the federation's free destinations, and carry it with no credit")
	listed := cmd.Flags().Bool("listed-voice", false, "take marked packets for voice only to and from the federation's voice destinations")
	voiceRate := cmd.Flags().String("voice-rate", "0", "cap on voice in each direction, such as 48kbit; 0 is 256kbit")
	readTariff := tariffFlags(cmd)
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		bits, err := parseRate(*rate)
		if err != nil {
			return err
		}
		bytes, err := parseBytes(*unanswered)
		if err != nil {
			return err
		}
		if bytes == 0 {
			return errors.New("with --unanswered 0 no phone could be called; give at least a few kB")
		}
		if err := model.CheckPlanName(args[0]); err != nil {
			return err
		}
		tariff, err := readTariff()
		if err != nil {
			return err
		}
		voiceBits, err := parseRate(*voiceRate)
		voiceKbit := uint8(voiceBits / 1000)
		if err != nil || voiceBits != 1000*uint64(voiceKbit) {
			return model.ErrVoiceRate
		}
		edit := model.ServiceEdit{
			FreeDestinations: given(cmd, "free-destinations", free), ListedVoice: given(cmd, "listed-voice", listed), VoiceKbitPerS: given(cmd, "voice-rate", &voiceKbit),
			TariffEdit: tariff,
			Voice:      given(cmd, "voice", voice), Data: given(cmd, "data", data),
			RateBitsPerS: given(cmd, "rate", &bits), UnansweredBytes: given(cmd, "unanswered", &bytes),
		}
		plan, err := c.EditPlan(cmd.Context(), args[0], edit)
		if err != nil {
			return err
		}
		return printPlans(cmd, plan)
	})
	return cmd
}

// tariffFlags adds them to a command, and returns what reads those that were given.
func tariffFlags(cmd *cobra.Command) func() (model.TariffEdit, error) {
	allowance := cmd.Flags().String("allowance", "0", "what each subscriber gets for each month, such as 10GB")
	day := cmd.Flags().Uint8("renews-on", 1, "the day on which a month begins")
	zone := cmd.Flags().String("time-zone", "UTC", "of that day, such as America/New_York")
	slowTo := cmd.Flags().String("slow-to", "0", "cap on the data of a postpaid subscriber with no allowance or bundle left; 0 is none")
	slowPrepaid := cmd.Flags().Bool("slow-prepaid", false, "a prepaid subscriber whose balance is gone goes on at that rate, and does not stop")
	percents := cmd.Flags().IntSlice("notify-at", nil, "make a notice when these percentages of the allowance are used, such as 80,100; 0 is none")
	below := cmd.Flags().String("notify-below", "0", "make a notice when a prepaid balance falls below this")
	return func() (model.TariffEdit, error) {
		monthly, badAllowance := parseBytes(*allowance)
		slowed, badRate := parseRate(*slowTo)
		low, badBalance := parseBytes(*below)
		return model.TariffEdit{
			AllowanceBytes: given(cmd, "allowance", &monthly), RenewsOn: given(cmd, "renews-on", day),
			TimeZone: given(cmd, "time-zone", zone), SlowedBitsPerS: given(cmd, "slow-to", &slowed), SlowPrepaid: given(cmd, "slow-prepaid", slowPrepaid),
			NotifyAt: slices.DeleteFunc(*percents, func(percent int) bool { return percent == 0 }), NotifyBelowBytes: given(cmd, "notify-below", &low),
		}, cmp.Or(badAllowance, badRate, badBalance)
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

func planDeleteCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "delete NAME", Short: "Delete a plan that has no subscribers", Args: cobra.ExactArgs(1),
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := model.CheckPlanName(args[0]); err != nil {
				return err
			}
			if err := c.DeletePlan(cmd.Context(), args[0]); err != nil {
				return err
			}
			return say(cmd, "%s is deleted.", args[0])
		})}
}

func rateText(bitsPerS uint64, none string) string {
	if bitsPerS == 0 {
		return none
	}
	return humanize.SI(float64(bitsPerS), "bit/s")
}

func voiceText(s model.Service) string {
	text := yesNo(s.Voice)
	if s.Voice && s.ListedVoice {
		text = "listed"
	}
	if s.VoiceKbitPerS != 0 {
		text += fmt.Sprintf(", %d kbit/s", s.VoiceKbitPerS)
	}
	return text
}

func printPlans(cmd *cobra.Command, plans ...model.Plan) error {
	var t table
	t.row("PLAN", "VOICE", "DATA", "RATE", "UNANSWERED", "ALLOWANCE", "SLOWED TO", "NOTIFIES", "FREE DESTINATIONS")
	for _, p := range plans {
		var allowance string
		if p.AllowanceBytes > 0 {
			allowance = fmt.Sprintf("%s on the %s, %s", humanize.Bytes(p.AllowanceBytes), humanize.Ordinal(max(int(p.RenewsOn), 1)), cmp.Or(p.TimeZone, "UTC"))
		}
		var notifies []string
		for _, percent := range p.NotifyAt {
			notifies = append(notifies, fmt.Sprint(percent, "%"))
		}
		if p.NotifyBelowBytes > 0 {
			notifies = append(notifies, "below "+humanize.Bytes(p.NotifyBelowBytes))
		}
		unanswered := humanize.Bytes((*session.Service)(&p.Service).MostUnanswered())
		slowed := rateText(p.SlowedBitsPerS, "")
		if p.SlowPrepaid && slowed != "" {
			slowed += ", prepaid too"
		}
		t.row(p.Name, voiceText(p.Service), yesNo(p.Data), rateText(p.RateBitsPerS, "unlimited"), unanswered, allowance, slowed, strings.Join(notifies, ", "), yesNo(p.FreeDestinations))
	}
	return t.print(cmd)
}
