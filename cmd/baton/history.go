package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

// localLayout is how these commands print a time, in the machine's zone.
const localLayout = "2006-01-02 15:04:05.000 MST"

// moment is a flag that names a time.
type moment struct {
	time.Time
	undated bool      // it was given as a time of day
	end     time.Time // of the minute or the day, if it was given no more exactly
}

func momentFlag(cmd *cobra.Command, name, usage string) *moment {
	m := &moment{}
	cmd.Flags().Var(m, name, usage+`: 14:02, "2027-01-05 14:02", 2027-01-05T14:02:00Z, or 90m for that long ago`)
	return m
}

// Type implements pflag.Value.
func (*moment) Type() string { return "time" }

func (m *moment) String() string {
	if m.IsZero() {
		return ""
	}
	return m.Format(time.RFC3339Nano)
}

// Set implements pflag.Value.
func (m *moment) Set(text string) (err error) {
	m.Time, m.end, err = parseMoment(text, time.Now())
	m.undated = strings.Contains(text, ":") && !strings.Contains(text, "-")
	return err
}

// follow makes m the end of a period. A time of day that was taken for yesterday's, and so precedes the start, is today's.
func (m *moment) follow(start time.Time) {
	if m.undated && m.Before(start) {
		m.Time = m.AddDate(0, 0, 1)
	}
}

// parseMoment reads a time in now's zone, unless it has its own. One with no date is the latest such time.
// If it names a whole minute or day, end is when that is over.
func parseMoment(text string, now time.Time) (at, end time.Time, err error) {
	if ago, err := time.ParseDuration(text); err == nil && ago >= 0 {
		return now.Add(-ago), end, nil
	}
	for _, layout := range []string{time.RFC3339, time.DateTime, minuteLayout, time.DateOnly} {
		if at, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			return at, endOf(at, layout), nil
		}
		for _, day := range []time.Time{now, now.AddDate(0, 0, -1)} {
			if at, err := time.ParseInLocation(layout, day.Format(time.DateOnly)+" "+text, now.Location()); err == nil && !at.After(now) {
				return at, endOf(at, layout), nil
			}
		}
	}
	return at, end, errors.New(`write 14:02, "2027-01-05 14:02", 2027-01-05T14:02:00Z or 90m`)
}

const minuteLayout = "2006-01-02 15:04"

func endOf(start time.Time, layout string) time.Time {
	return map[string]time.Time{minuteLayout: start.Add(time.Minute), time.DateOnly: start.AddDate(0, 0, 1)}[layout]
}

// momentsOf returns the query that has those of a command's times that were given.
func momentsOf(cmd *cobra.Command, names ...string) url.Values {
	if slices.Contains(names, "until") {
		cmd.Flag("until").Value.(*moment).follow(cmd.Flag("since").Value.(*moment).Time)
	}
	query := url.Values{}
	for _, name := range names {
		if value := cmd.Flag(name).Value.String(); value != "" {
			query.Set(name, value)
		}
		if end := cmd.Flag(name).Value.(*moment).end; name == "at" && !end.IsZero() {
			query.Set("at_until", end.Format(time.RFC3339))
		}
	}
	return query
}

func local(at time.Time) string {
	if at.IsZero() {
		return ""
	}
	return at.Local().Format(localLayout)
}

func cellText(cell *uint32) string {
	if cell == nil {
		return ""
	}
	return fmt.Sprint(*cell)
}

func historyCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "history IMSI|NUMBER|ADDRESS", Short: "Show a subscriber's last week: attaches, moves, dropped calls, refusals, changes and usage", Args: cobra.ExactArgs(1)}
	momentFlag(cmd, "since", "from this time")
	momentFlag(cmd, "until", "up to this time")
	momentFlag(cmd, "at", "when the subscriber had the address")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		history, err := wholeHistory(cmd, c, args[0])
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, history)
		}
		cmd.PrintErrf("IMSI %s, number %s\n", history.IMSI, cmp.Or(history.MSISDN, "none"))
		var t table
		t.row("TIME", "EVENT", "CORE", "CELL", "WHAT")
		for _, e := range slices.Backward(history.Events) {
			t.row(local(e.At), e.Kind, e.Core, cellText(e.Cell), e.Text)
		}
		defer sayCoverage(cmd, &history.Coverage)
		return t.print(cmd)
	})
	return cmd
}

// waysToName lists the parameters that a name may be meant as. Bare digits are tried as an IMSI first.
func waysToName(name string) (parameters []string, value string) {
	if _, err := netip.ParseAddr(name); err == nil {
		return []string{"address"}, name
	}
	if imsi, is := strings.CutPrefix(name, "imsi-"); is {
		return []string{"imsi"}, imsi
	}
	digits := strings.NewReplacer("+", "", " ", "", "-", "", "(", "", ")", "").Replace(name)
	if digits != name || len(digits) < 6 {
		return []string{"number"}, digits
	}
	return []string{"imsi", "number"}, digits
}

func wholeHistory(cmd *cobra.Command, c *client.Client, name string) (history model.History, err error) {
	const limit = "5000"
	parameters, value := waysToName(name)
	var parameter string
	for _, parameter = range parameters {
		query := momentsOf(cmd, "since", "until", "at")
		query.Set(parameter, value)
		query.Set("limit", limit)
		history, err = c.History(cmd.Context(), query)
		if answer, ok := errors.AsType[*client.Error](err); !ok || answer.Status != http.StatusNotFound {
			break
		}
	}
	if parameter == "address" { // which may change hands between two pages
		parameter, value = "imsi", history.IMSI
	}
	for err == nil && !history.Next.IsZero() {
		query := momentsOf(cmd, "since")
		query.Set(parameter, value)
		query.Set("until", history.Next.Format(time.RFC3339Nano))
		query.Set("limit", limit)
		var page model.History
		page, err = c.History(cmd.Context(), query)
		history.Events, history.Next = append(history.Events, page.Events...), page.Next
		history.Add(&page.Coverage)
	}
	return history, err
}

func sayCoverage(cmd *cobra.Command, c *model.Coverage) {
	if !c.KeptSince.IsZero() {
		cmd.PrintErrf("Events from before %s may be missing.\n", local(c.KeptSince))
	}
	for _, gap := range c.Gaps {
		cmd.PrintErrf("Gap: %s may lack events from %s to %s.\n", gap.Shard, local(gap.From), local(gap.Until))
	}
	if len(c.Unreachable) > 0 {
		cmd.PrintErrf("Gap: %s did not answer, and may have more.\n", strings.Join(c.Unreachable, ", "))
	}
}

func dropsCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "drops", Short: "List dropped calls with their subscribers and causes; by default, of the last 15 minutes", Args: cobra.NoArgs}
	momentFlag(cmd, "since", "from this time")
	momentFlag(cmd, "until", "up to this time")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		all, err := c.Drops(cmd.Context(), momentsOf(cmd, "since", "until"))
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, all)
		}
		slices.SortStableFunc(all.Drops, func(a, b model.Drop) int { return a.At.Compare(b.At) })
		var t table
		t.row("TIME", "IMSI", "CORE", "CELL", "CAUSE", "WHAT")
		for _, d := range all.Drops {
			t.row(local(d.At), d.IMSI, d.Core, cellText(d.Cell), d.Cause, d.Text)
		}
		defer sayCoverage(cmd, &all.Coverage)
		return t.print(cmd)
	})
	return cmd
}

func holderText(imsi string, h model.Holder) string {
	switch {
	case h.EarlierHolder:
		return imsi + " (earlier holder)"
	case h.HolderUnknown:
		return imsi + " (perhaps an earlier holder)"
	}
	return imsi
}

func whoHadCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "who-had ADDRESS", Short: "Show who has had an address in the last week, or at one time", Args: cobra.ExactArgs(1)}
	momentFlag(cmd, "at", "at this time")
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		found, err := c.Assignments(cmd.Context(), args[0], momentsOf(cmd, "at"))
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, found)
		}
		var t table
		t.row("FROM", "UNTIL", "IMSI", "SESSION", "CORE", "CELL")
		for _, a := range slices.Backward(found.Assignments) {
			until := cmp.Or(local(a.Until), "now")
			if a.BackedUp {
				until += " or later"
			}
			t.row(cmp.Or(local(a.From), "earlier"), until, holderText(a.IMSI, a.Holder), a.Session, a.Core, cellText(a.Cell))
		}
		defer sayCoverage(cmd, &model.Coverage{Unreachable: found.Unreachable})
		return t.print(cmd)
	})
	return cmd
}
