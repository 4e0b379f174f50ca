package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, enrolCommand) }

func emptyDiskFlag(cmd *cobra.Command) {
	cmd.Flags().StringSlice("empty-disk", nil, "these nodes' credentials are lost: issue others, with which they must start empty")
}

// emptied returns the nodes that --empty-disk names.
func emptied(cmd *cobra.Command, t *federation.Topology) ([]session.NodeID, error) {
	names, _ := cmd.Flags().GetStringSlice("empty-disk") // a command need not have the flag
	if len(names) == 0 {
		return nil, nil
	}
	return deploy.Named(t, t.Nodes(), names)
}

func enrolCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "enrol",
		Short: "Issue what new or moved nodes in the federation file lack: credentials and TLS certificates",
		Long: "Enrol issues credentials to new nodes, and TLS certificates to nodes that have moved or whose certificates end soon.\n" +
			"It exits 1 if it had to pass over a node, because the directory does not have that node's credentials.",
		Args: cobra.NoArgs,
	}
	dir := dirFlag(cmd)
	emptyDiskFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		c, err := connectAsAnybody(*dir)
		if err != nil {
			return err
		}
		defer c.Close()
		lock, err := deploy.Lock(*dir)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
		t := c.Topology()
		change := deploy.Change{To: t}
		change.From, err = lastGoodFile(cmd.Context(), *dir, c)
		if err != nil {
			return err
		}
		if change.From == nil || change.From.Revision < t.Revision { // nothing shows that any node is new
			change.From = t
		}
		change.Emptied, err = emptied(cmd, t)
		if err != nil {
			return err
		}
		ends, renewed, err := deploy.RenewAPIAuthority(*dir)
		if err != nil {
			return err
		}
		if renewed {
			cmd.PrintErrf("Renewed %s. Replace every copy of it before %s.\n", access.AuthorityFile, ends.UTC().Format(time.RFC3339))
		}
		done, err := deploy.Enrol(*dir, change)
		for _, id := range done.Written {
			err = errors.Join(err, say(cmd, "Wrote %s.", deploy.NodeDir(*dir, t.NodeName(id))))
		}
		switch {
		case err != nil:
			return err
		case len(done.NotHere) > 0:
			cmd.PrintErrf("Nothing was issued to %d nodes. For one: %v.\n", len(done.NotHere), deploy.ErrNotHere(t.NodeName(done.NotHere[0])))
			return errVerdict
		case len(done.Written) == 0:
			return say(cmd, "Every node has what it needs.")
		}
		return nil
	}
	return cmd
}
