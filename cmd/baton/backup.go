package main

import (
	"fmt"
	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
	"baton/internal/operator/backup"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, backupCommand, restoreCommand) }

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "backup DIR", Short: "Copy the homes' plans, subscribers and unexported records into a new directory, while they run", Args: cobra.ExactArgs(1)}
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, args []string) error {
		m, err := backup.Write(cmd.Context(), c, args[0])
		if err != nil {
			return err
		}
		return say(cmd, "Backed up %s subscribers, %d plans and %s charging records to %s.\nIt is sealed, and opening it needs secrets/home.key and secrets/backup.key, which are not in it.",
			count(m.Subscribers), len(m.Plans), count(m.Records), args[0])
	})
	return cmd
}

// openBackup opens a backup with the keys in a federation's directory.
func openBackup(path, dir string) (*backup.Backup, deploy.HomeKeys, error) {
	keys, err := deploy.LoadHomeKeys(dir)
	if err != nil {
		return nil, keys, fmt.Errorf("a backup opens only with its federation's keys: %w", err)
	}
	b, err := backup.Open(path, keys.Home)
	return b, keys, err
}

func billingRecoverCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "recover BACKUP", Short: "Print the unexported records that a backup holds, as JSON Lines", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			b, _, err := openBackup(args[0], *dir)
			if err != nil {
				return err
			}
			return b.WriteRecords(cmd.OutOrStdout())
		},
	}
}

func restoreCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "restore DIR", Short: "Load a backup into the federation that `baton init --from-backup` made for it", Args: cobra.ExactArgs(1)}
	dir := dirFlag(cmd)
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		b, _, err := openBackup(args[0], *dir)
		if err != nil {
			return err
		}
		bar := newProgress("restoring", int64(b.Subscribers))
		done, err := b.Restore(cmd.Context(), c, bar.add)
		bar.end()
		if err != nil {
			return err
		}
		for _, imsi := range done.Unfixed {
			cmd.PrintErrf("%v has lost its fixed address, which is taken or not in the new pools.\n", imsi)
		}
		if b.Records > 0 {
			cmd.PrintErrf("Give billing the %s records that `baton billing recover %s` prints; it must skip each recordId that it has.\n", count(b.Records), args[0])
		}
		return say(cmd, "Restored %s subscribers as they were at %s. Repeat any bars, top-ups and imports since then.",
			count(done.Subscribers), b.Began.Format("2006-01-02 15:04:05 UTC"))
	})
	return cmd
}
