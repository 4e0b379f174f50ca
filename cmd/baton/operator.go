package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

// dirFlag adds --dir to a command and to those below it.
func dirFlag(cmd *cobra.Command) *string {
	return cmd.PersistentFlags().String("dir", cmp.Or(os.Getenv("BATON_DIR"), "federation"), "the federation's directory; also $BATON_DIR")
}

// dirGiven returns the command's --dir as it must be given to the next, if it has one.
func dirGiven(cmd *cobra.Command) string {
	if dir := cmd.Flag("dir"); dir.Changed {
		return " --dir " + dir.Value.String()
	}
	return ""
}

// connect returns a client with the token in $BATON_TOKEN, or else the administrator's in dir.
func connect(dir string) (*client.Client, error) {
	_ = deploy.Refresh(dir) // a user who may not write there goes by the file as it is
	if _, err := deploy.Load(dir); err != nil {
		return nil, err
	}
	c, err := client.OpenAs(dir, os.Getenv("BATON_TOKEN"))
	if err == nil {
		c.Patience, c.FailIfDown = 10*time.Second, true
		c.Slowed = func(why error) { fmt.Fprintf(os.Stderr, "Still trying: %v\n", why) }
	}
	return c, err
}

// runner is the body of a command that calls the API.
type runner func(cmd *cobra.Command, c *client.Client, args []string) error

func withClient(dir *string, run runner) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connect(*dir)
		if err != nil {
			return err
		}
		defer c.Close()
		if err := deploy.UseUpFirstStarts(cmd.Context(), *dir, c.Topology(), c); err != nil {
			cmd.PrintErrln("Delete this file, or `baton up` could found a shard again:", err)
		}
		err = run(cmd, c, args)
		// A show is a question, and "there is none" answers it. A change to what is not there is an error.
		if answer, ok := errors.AsType[*client.Error](err); ok && answer.Status == http.StatusNotFound && slices.Contains([]string{"show", "history", "who-had"}, cmd.Name()) {
			cmd.PrintErrln("baton:", err)
			return errVerdict
		}
		return err
	}
}

// group returns a command that only holds others, which are made with its --dir.
func group(use, short string, children ...func(dir *string) *cobra.Command) *cobra.Command {
	cmd := &cobra.Command{
		Use: use, Short: short, Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	dir := dirFlag(cmd)
	for _, child := range children {
		cmd.AddCommand(child(dir))
	}
	return cmd
}

// say prints a line of a command's answer.
func say(cmd *cobra.Command, format string, args ...any) error {
	_, err := fmt.Fprintf(cmd.OutOrStdout(), format+"\n", args...)
	return err
}

func printJSON(cmd *cobra.Command, v any) error {
	out := json.NewEncoder(cmd.OutOrStdout())
	out.SetIndent("", "  ")
	return out.Encode(v)
}

// table is rows of cells, printed in columns.
type table struct{ text strings.Builder }

func (t *table) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			t.text.WriteByte('\t')
		}
		t.text.WriteString(cmp.Or(fmt.Sprint(cell), "-"))
	}
	t.text.WriteByte('\n')
}

func (t *table) print(cmd *cobra.Command) error {
	w := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(w, t.text.String()); err != nil {
		return err
	}
	return w.Flush()
}

// progress is a bar on a terminal, and nothing elsewhere. A bar that cannot be
// drawn is no reason to stop the work, so its errors are dropped.
type progress struct{ bar *progressbar.ProgressBar }

func newProgress(what string, total int64) progress {
	return progress{progressbar.NewOptions64(max(total, 1),
		progressbar.OptionSetDescription(what), progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))), progressbar.OptionClearOnFinish())}
}

func (p progress) add(n int) { _ = p.bar.Add(n) }

func (p progress) end() { _ = p.bar.Finish() }

// Write counts bytes.
func (p progress) Write(b []byte) (int, error) {
	p.add(len(b))
	return len(b), nil
}

func count[T int | uint64](n T) string { return humanize.Comma(int64(n)) }

var amountPattern = regexp.MustCompile(`^(\d+(\.\d+)?) ?((?i:[kmgtp]i?)?[bB]?)$`)

// parseBytes reads an amount such as 1500, 20MB or 1.5GiB. It is exact, which floating point is not for 4.1GB.
func parseBytes(text string) (uint64, error) {
	parts := amountPattern.FindStringSubmatch(strings.TrimSpace(text))
	if parts == nil {
		return 0, fmt.Errorf("%q is not an amount of bytes, such as 1500, 20MB or 1.5GiB", text)
	}
	unit, err := humanize.ParseBytes("1" + parts[3])
	if err != nil {
		return 0, err
	}
	amount, _ := new(big.Rat).SetString(parts[1]) // the pattern admits only decimals
	amount.Mul(amount, new(big.Rat).SetUint64(unit))
	whole := new(big.Int).Quo(amount.Num(), amount.Denom())
	if parts[2] != "" && unit == 1 || !whole.IsUint64() {
		return 0, fmt.Errorf("%q is not an amount of bytes: it has a point and no unit, or is too large", text)
	}
	return whole.Uint64(), nil
}

// given returns a flag's value, or nil if the flag was left out.
func given[T any](cmd *cobra.Command, flag string, value *T) *T {
	if cmd.Flags().Changed(flag) {
		return value
	}
	return nil
}

// refuseEmpty fails if one of these flags was given with no value, as by a script's unset variable.
func refuseEmpty(cmd *cobra.Command, flags ...string) error {
	for _, name := range flags {
		if flag := cmd.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return fmt.Errorf("--%s is empty; give it a value, or leave it out", name)
		}
	}
	return nil
}

func yesNo(b bool) string {
	if b {
		return "yes"
	}
	return "no"
}
