package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, backupCommand, restoreCommand) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup DIR", Short: "Copy the homes' plans, subscribers and unexported records into a new directory, while they run", Args: cobra.ExactArgs(1)}
	final := cmd.Flags().Bool("final", false, "for a federation that is to be given up: first wait until no core holds usage, or else write nothing and exit 1")
	wait := cmd.Flags().Duration("wait", 2*time.Minute, "how long --final waits for that usage")
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, args []string) error {
		if *final {
			if err := reshape.AwaitUsage(cmd.Context(), c, *wait, narrate(cmd)); err != nil {
				return verdictOf(cmd, err)
			}
		}
		m, err := backup.Write(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		if m.Deleted > 0 {
			cmd.PrintErrf("%s subscribers had just been deleted, and are not in it.\n", count(m.Deleted))
		}
		status, _ := c.Status(cmd.Context()) // the backup is good without it
		for _, shard := range status.Shards {
			if shard.Leader == nil {
				cmd.PrintErrf("%s does not answer, and any usage that it holds is not in the backup. --final waits for that.\n", shard.Name)
			}
		}
		return say(cmd, "Backed up %s subscribers, %d plans and %s charging records to %s.\nIt is sealed, and opening it needs secrets/home.key and secrets/backup.key, which are not in it.",
			count(m.Subscribers), len(m.Plans), count(m.Records), args[0])
	})
	return cmd
}

const trustFlag = "trust-unsigned"

// opensBackups gives a command the flag that openBackup reads.
func opensBackups(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool(trustFlag, false, "take a backup of an earlier release, though nothing proves who made it")
	return cmd
}

// trustGiven is that flag, if it was given, for a command line that is suggested next.
func trustGiven(cmd *cobra.Command) string {
	if cmd.Flags().Changed(trustFlag) {
		return " --" + trustFlag
	}
	return ""
}

// openBackup opens a backup with the keys in a federation's directory.
func openBackup(cmd *cobra.Command, path, dir string) (*backup.Backup, deploy.HomeKeys, error) {
	keys, err := deploy.LoadHomeKeys(dir)
	if err != nil {
		return nil, keys, fmt.Errorf("a backup opens only with its federation's keys: %w", err)
	}
	trust, err := cmd.Flags().GetBool(trustFlag)
	if err != nil {
		return nil, keys, err
	}
	b, err := backup.Open(path, backup.Keys{Home: keys.Home, Backup: keys.Backup, TrustUnsigned: trust})
	return b, keys, err
}

func billingRecoverCommand(dir *string) *cobra.Command {
	return opensBackups(&cobra.Command{
		Use: "recover BACKUP", Short: "Print the unexported records that a backup holds, as JSON Lines", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, _, err := openBackup(cmd, args[0], *dir)
			if err != nil {
				return err
			}
			return b.WriteRecords(cmd.OutOrStdout())
		},
	})
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore DIR", Short: "Load a backup into the federation that `baton init --from-backup` made for it", Args: cobra.ExactArgs(1)}
	dir := dirFlag(opensBackups(cmd))
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		b, _, err := openBackup(cmd, args[0], *dir)
		if err != nil {
			return err
		}
		stage, err := b.Stage(cmd.Context(), c, *dir)
		if err != nil {
			return err
		}
		if stage == backup.Restored {
			return say(cmd, "This federation was restored before, and is left as it is.")
		}
		if err := reshape.OfferPublicFile(cmd.Context(), c, *dir); err != nil {
			return fmt.Errorf("the restore is unfinished; run it again: %w", err)
		}
		subscribers := b.Subscribers
		if stage == backup.Closed {
			subscribers, err = load(cmd, b, c)
			if err != nil {
				return fmt.Errorf("the restore is unfinished; run it again: %w", err)
			}
		}
		if err := b.OpenHomes(cmd.Context(), c, *dir); err != nil {
			return fmt.Errorf("everything is loaded, but a home is still closed; run the restore again: %w", err)
		}
		if b.Records > 0 {
			cmd.PrintErrf("Give billing the %s records that `baton billing recover %s%s` prints; it must skip each recordId that it has.\n", count(b.Records), args[0], trustGiven(cmd))
		}
		cmd.PrintErrln("Billing waits until you run each consumer's `billing export` or `load` once with --take-over, in the place where its records go now.")
		return say(cmd, "Restored %s subscribers. Repeat any bars, deletes, top-ups and imports since %s.",
			count(subscribers), b.Began.Format("2006-01-02 15:04:05 UTC"))
	})
	return cmd
}

// load says what was lost before any home opens, since a later run cannot.
func load(cmd *cobra.Command, b *backup.Backup, c *client.Client) (subscribers int, err error) {
	bar := newProgress("restoring", int64(b.Subscribers))
	loaded, err := b.Load(cmd.Context(), c, bar.add)
	bar.end()
	for _, imsi := range loaded.Unfixed {
		cmd.PrintErrf("%v has lost its fixed address, which is taken or not in the new pools.\n", imsi)
	}
	for _, imsi := range loaded.Unnumbered {
		cmd.PrintErrf("%v has lost its number, which went to another subscriber during the backup.\n", imsi)
	}
	for _, imsi := range loaded.Sharing {
		cmd.PrintErrf("%v shares its number with another subscriber; give one of them another.\n", imsi)
	}
	for _, imsi := range loaded.Barred {
		cmd.PrintErrf("%v is barred, since it has used up its epochs or profile versions; give its owner another IMSI.\n", imsi)
	}
	for _, name := range loaded.MissingPlans {
		cmd.PrintErrf("The backup lacks the plan %q, which now allows what the default does; set it with `baton plan set`.\n", name)
	}
	return loaded.Subscribers, err
}
