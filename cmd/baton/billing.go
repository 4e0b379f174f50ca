package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/base/fanout"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("billing", "Take charging records from the homes", billingExportCommand, billingLoadCommand, billingShowCommand, billingRecoverCommand,
			billingConsumersCommand, billingForgetCommand, billingNotifyCommand)
	})
}

// consumer is where charging records go.
type consumer interface {
	Deliver(ctx context.Context, src charging.Source) (records uint64, err error)
	Close() error
}

// feed is a federation's ledgers, for a consumer that may run for years.
type feed struct {
	dir, consumer string
	last          *federation.Topology // the file that was in force at the last round
}

// deliver runs one round. It reads the directory anew, since a restore brings other tokens, and finds
// the nodes by the later of that file and the last. All else that it knows of the federation is from them.
func (f *feed) deliver(ctx context.Context, to delivery) (records uint64, err error) {
	c, err := connect(f.dir)
	if err != nil {
		return 0, err
	}
	defer c.Close()
	c.Learn(f.last)
	if err := c.Follow(ctx); err != nil {
		return 0, err
	}
	c.Consumer = f.consumer
	records, err = to(ctx, c)
	if inForce, err := c.FileInForce(ctx); err == nil { // the one node that Follow asked may be a revoked one
		c.Learn(inForce)
	}
	f.last = c.Topology()
	return records, err
}

// delivery takes what waits at the homes, and returns how many there were.
type delivery func(context.Context, *client.Client) (uint64, error)

// repeat runs one round, or with a pause runs them until it is interrupted.
func (f *feed) repeat(cmd *cobra.Command, every time.Duration, what string, to delivery) error {
	ctx := cmd.Context()
	for {
		delivered, failed := f.deliver(ctx, to)
		if err := deploy.KeepRevocations(f.dir, f.last); err != nil {
			cmd.PrintErrf("A node's credentials have been revoked or renewed. Copy the operator's %s here, or the next run will show its token to whoever has the old: %v\n", federation.FileName, err)
		}
		if err := say(cmd, "Delivered %s %s.", count(delivered), what); err != nil || every <= 0 {
			return errors.Join(failed, err)
		}
		if failed != nil && ctx.Err() == nil {
			cmd.PrintErrln("The next round will try again:", failed)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(every):
		}
	}
}

// consume makes cmd deliver what the ledgers hold, once or again and again.
func consume(cmd *cobra.Command, dir *string, open func(ctx context.Context, where string, as charging.Consumer) (consumer, error)) *cobra.Command {
	cmd.Args = cobra.ExactArgs(1)
	every := cmd.Flags().Duration("every", 0, "keep going, with this pause between rounds, such as 1m")
	as := charging.Consumer{Note: func(note string) { cmd.PrintErrln(note) }}
	cmd.Flags().StringVar(&as.Name, "consumer", admin.DefaultConsumer, "each consumer gets every record, and the homes keep a record until all have it")
	partner := cmd.Flags().String("partner", "", "take only the records of this partner's subscribers, as the consumer "+admin.PartnerPrefix+"NAME")
	cmd.MarkFlagsMutuallyExclusive("consumer", "partner")
	cmd.Flags().BoolVar(&as.TakeOver, "take-over", false, "once, to move billing to this directory or database, or to go on here after the federation was restored")
	cmd.Flags().BoolVar(&as.Refill, "refill", false, "once, after this directory or database has lost records: fetch them again")
	cmd.Flags().StringVar(&as.Since, "since", "", "only if --refill asks: the `time` at which billing moved here, copied from its list")
	cmd.Flags().BoolVar(&as.Force, "force", false, "only if --take-over or --refill refuses: go on, although the records that it named may be missed or doubled")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) (err error) {
		switch {
		case as.Force && !as.TakeOver && !as.Refill:
			return errors.New("--force goes with --take-over or --refill")
		case as.Since != "" && !as.Refill:
			return errors.New("--since goes with --refill")
		}
		if err := refuseEmpty(cmd, "consumer", "since", "partner"); err != nil {
			return err
		}
		if *partner != "" {
			as.Name = admin.PartnerPrefix + *partner
		}
		ctx := cmd.Context()
		to, err := open(ctx, args[0], as)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, to.Close()) }()
		from := feed{dir: *dir, consumer: as.Name, last: c.Topology()}
		return from.repeat(cmd, *every, "records", func(ctx context.Context, c *client.Client) (uint64, error) { return to.Deliver(ctx, c) })
	})
	return cmd
}

func billingExportCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export DIR",
		Short: "Move the new records into files",
		Long: "Export writes each record to a file in DIR exactly once, even if it is killed and run again with the same DIR.\n" +
			"The homes drop a record once every consumer has it, so the files may be the only lasting copy. Leave files that begin with a dot alone.",
	}
	format := cmd.Flags().String("format", string(charging.CSV), "csv, jsonl or parquet")
	return consume(cmd, dir, func(_ context.Context, where string, as charging.Consumer) (consumer, error) {
		return charging.OpenFiles(where, charging.Format(*format), as)
	})
}

func billingLoadCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     "load POSTGRES_URL",
		Short:   "Move the new records into PostgreSQL",
		Long:    "Load stores each record in the table charging_records exactly once, even if it is killed and run again. The homes drop a record once every consumer has it.",
		Example: "  PGPASSWORD=… baton billing load postgres://billing@db/billing --every 5s",
	}
	return consume(cmd, dir, func(ctx context.Context, where string, as charging.Consumer) (consumer, error) {
		return charging.OpenPostgres(ctx, where, as)
	})
}

// waiting returns how many records the ledgers keep for each consumer.
func waiting(ctx context.Context, c *client.Client) (map[string]uint64, error) {
	if err := c.Follow(ctx); err != nil {
		return nil, err
	}
	return charging.Waiting(ctx, c)
}

func billingConsumersCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "consumers", Short: "List the consumers, and how many records wait for each", Args: cobra.NoArgs,
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			records, err := waiting(cmd.Context(), c)
			if err != nil {
				return err
			}
			var t table
			t.row("CONSUMER", "WAITING")
			for _, name := range slices.Sorted(maps.Keys(records)) {
				t.row(name, count(records[name]))
			}
			return t.print(cmd)
		})}
}

func billingForgetCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "forget CONSUMER", Short: "End a consumer, and drop the records that only it has yet to take", Args: cobra.ExactArgs(1),
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
			records, err := waiting(cmd.Context(), c)
			if _, known := records[args[0]]; !known {
				return cmp.Or(err, fmt.Errorf("no consumer is named %q", args[0]))
			}
			for _, home := range c.Topology().Homes {
				if err := c.ForgetConsumer(cmd.Context(), home, args[0]); err != nil {
					return err
				}
			}
			return say(cmd, "Forgot %s, which had %s records to take.", args[0], count(records[args[0]]))
		})}
}

func billingShowCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "show IMSI", Short: "Add up a subscriber's records that have not been exported, and leave them there", Args: cobra.ExactArgs(1),
		RunE: withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, _ []string) error {
			if err := c.Follow(cmd.Context()); err != nil {
				return err
			}
			var records, up, down, ims uint64
			units := map[session.UsageKind]uint64{}
			// Every home is read: a deleted subscriber has none, and may still have records.
			var adding sync.Mutex
			failures := fanout.Map(c.Topology().HomesEver(imsi), func(home session.ShardID) error {
				return charging.PeekUnexported(cmd.Context(), c, home, imsi, func(page admin.LedgerPage) error {
					adding.Lock()
					defer adding.Unlock()
					for i := range page.Records {
						if u := &page.Records[i].Usage; u.IMSI == imsi {
							records, up, down = records+1, up+u.UplinkBytes, down+u.DownlinkBytes
							units[u.Kind] += uint64(u.Units)
							if u.Kind == session.UsageIMS {
								ims += u.UplinkBytes + u.DownlinkBytes
							}
						}
					}
					return nil
				})
			})
			if err := cmp.Or(failures...); err != nil {
				return err
			}
			if records == 0 { // zeros would pass for the bill of somebody who exists
				if _, err := c.Subscriber(cmd.Context(), imsi); err != nil {
					return fmt.Errorf("%v has no unexported records: %w", imsi, err)
				}
			}
			var t table
			t.row("records", count(records))
			t.row("uplink bytes", count(up))
			t.row("downlink bytes", count(down))
			t.row("of those, IMS", count(ims))
			t.row("call seconds", count(units[session.UsageCall]))
			t.row("events", count(units[session.UsageEvent]))
			t.row("SMS sent", count(units[session.UsageText]))
			t.row("SMS from apps", count(units[session.UsageTextIn]))
			return t.print(cmd)
		}),
	}
}
