package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/base/durable"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/simfile"
)

const replaceKeysUsage = "allow keys other than those that a subscriber has, which ends its old SIM's session"

func importCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE",
		Short: "Create or update subscribers from a SIM file",
		Long: "Import takes CSV by its header: imsi, k, op or opc, and optionally msisdn, plan, home, anchor, sqn, barred and balance_bytes.\n" +
			"It also takes SIM vendors' files, srsRAN's user_db.csv, and what Open5GS and Magma export. FILE may be - for standard input.\n" +
			"It checks the whole file before it writes anything, and is safe to run again: it lowers no SQN, and replaces no keys, bar or balance unasked.",
		Args: cobra.ExactArgs(1),
	}
	check := cmd.Flags().Bool("check", false, "need no federation and write nothing; print one JSON line for each subscriber")
	var options simfile.Options
	cmd.Flags().BoolVar(&options.ReplaceKeys, "replace-keys", false, replaceKeysUsage)
	cmd.Flags().StringVar((*string)(&options.Standing), "bar-and-balance", string(model.RefuseStanding),
		"for a subscriber that exists with another bar or balance than its row: refuse the row, keep the home's, or replace them")
	write := withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if !slices.Contains([]model.Standing{model.RefuseStanding, model.KeepStanding, model.ReplaceStanding}, options.Standing) {
			return fmt.Errorf("--bar-and-balance %q is not refuse, keep or replace", options.Standing)
		}
		began := time.Now()
		plans, err := c.Plans(cmd.Context())
		if err != nil {
			return err
		}
		names := make([]string, len(plans))
		for i, plan := range plans {
			names[i] = plan.Name
		}
		rows, err := readSIMFile(cmd, args[0], names...)
		if err != nil {
			return err
		}
		bar := newProgress("writing", int64(len(rows)))
		totals, err := simfile.Import(cmd.Context(), c, rows, options, bar.add)
		bar.end()
		if err != nil {
			err = fmt.Errorf("%s:\n%w", args[0], err)
		}
		if err != nil && totals == (simfile.Totals{}) {
			return err
		}
		return errors.Join(err, say(cmd, "%s created, %s updated, %s unchanged, %s refused, in %.1f s.",
			count(totals.Created), count(totals.Updated), count(totals.Unchanged), count(totals.Refused), time.Since(began).Seconds()))
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !*check {
			return write(cmd, args)
		}
		rows, err := readSIMFile(cmd, args[0])
		if err != nil {
			return err
		}
		return printRows(cmd.OutOrStdout(), rows)
	}
	return cmd
}

func readSIMFile(cmd *cobra.Command, path string, plans ...string) (rows []simfile.Row, err error) {
	in := os.Stdin
	if path != "-" {
		in, err = os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, in.Close()) }()
	}
	info, err := in.Stat()
	if err != nil {
		return nil, err
	}
	bar := newProgress("checking", info.Size())
	file, err := simfile.Read(io.TeeReader(interruptible{cmd.Context(), in}, bar), plans...)
	bar.end()
	if err != nil {
		return nil, fmt.Errorf("%s was refused, and nothing was written:\n%w", path, err)
	}
	if len(file.Ignored) > 0 {
		cmd.PrintErrf("Ignoring the columns %s.\n", strings.Join(file.Ignored, ", "))
	}
	if len(file.Rows) == 0 {
		cmd.PrintErrf("%s has a header and no subscribers.\n", path)
	}
	return file.Rows, nil
}

func printRows(w io.Writer, rows []simfile.Row) error {
	out := bufio.NewWriterSize(w, 1<<16)
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	var line struct {
		IMSI   string `json:"imsi"`
		MSISDN string `json:"msisdn"`
		Plan   string `json:"plan"`
	}
	for i := range rows {
		line.IMSI, line.MSISDN, line.Plan = rows[i].IMSI.String(), rows[i].MSISDN.String(), rows[i].Plan
		if err := lines.Encode(&line); err != nil {
			return err
		}
	}
	return out.Flush()
}

func exportCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export [FILE]",
		Short: "Write every subscriber as CSV, without keys",
		Long:  "Export writes a file that import takes back. Its key columns say \"" + simfile.Unchanged + "\", which keeps the keys that the home has.",
		Args:  cobra.MaximumNArgs(1),
	}
	prefixes := cmd.Flags().Bool("for-spreadsheet", false, "write imsi-… and msisdn-…, so that a spreadsheet cannot turn them into numbers")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		if len(args) == 0 || args[0] == "-" {
			_, err := simfile.Export(cmd.Context(), c, cmd.OutOrStdout(), *prefixes)
			return err
		}
		// The likeliest file to be named by mistake is the one with the keys.
		if _, err := os.Lstat(args[0]); err == nil {
			return fmt.Errorf("%s exists; name a new file", args[0])
		}
		var rows int
		err := durable.Write(args[0], 0o600, func(file io.Writer) (err error) {
			rows, err = simfile.Export(cmd.Context(), c, file, *prefixes)
			return err
		})
		if err != nil {
			return err
		}
		return say(cmd, "Wrote %s subscribers to %s.", count(rows), args[0])
	})
	return cmd
}

// interruptible stops a long read when the user interrupts the command.
type interruptible struct {
	ctx context.Context
	in  io.Reader
}

func (r interruptible) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.in.Read(p)
}
