package main

import (
	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("credentials", "Shut nodes out, or give them new credentials, while the federation runs",
			credentialsCommand("revoke", "Shut nodes out at once, as after a theft", true),
			credentialsCommand("renew", "Give nodes new credentials, end their old ones, and restart them in turn", false))
	})
}

func credentialsCommand(verb, short string, revoke bool) func(*string) *cobra.Command {
	return func(dir *string) *cobra.Command {
		cmd := &cobra.Command{
			Use: verb + " NAME...", Short: short, Args: cobra.MinimumNArgs(1),
			Long: short + ".\nA NAME is a core (plane-1), a shard (plane-1.0) or a node (plane-1.0.2). It is safe to run again.",
		}
		reshapeFlags(cmd)
		var mayStop bool
		if revoke {
			cmd.Flags().BoolVar(&mayStop, "even-if-it-stops", false, "revoke a node although its ground shard, with others down, then has no majority")
		} else {
			cmd.Annotations = map[string]string{unfinishedAdvice: "start it, and check with `baton apply`. Then renew, by name, any node that was still to come: this command would issue all anew"}
		}
		cmd.RunE = func(cmd *cobra.Command, names []string) error {
			return withReshaper(dir, func(cmd *cobra.Command, r *reshape.Reshaper) error {
				t := r.Client.Topology()
				nodes, err := deploy.Named(t, t.Nodes(), names)
				if err != nil {
					return err
				}
				r.LeaveRetiring, r.MayStopShards = true, mayStop
				r.Revokes = revoke
				f := t.File
				for _, id := range nodes {
					c := t.Credential(id)
					switch {
					case !revoke:
						serial, err := deploy.NextSerial(*dir, t, id)
						if err != nil {
							return err
						}
						f.SetCredential(t.Renewed(id, serial))
					case !c.Revoked:
						f.SetCredential(federation.Credential{Node: c.Node, Serial: c.Serial + 1, Revoked: true, API: true})
					}
				}
				wish, err := federation.New(f)
				if err != nil {
					return err
				}
				return apply(cmd, r, wish, false)
			})(cmd, nil)
		}
		return cmd
	}
}
