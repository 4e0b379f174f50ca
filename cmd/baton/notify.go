package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/webhook"
)

func billingNotifyCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "notify URL", Short: "Send a signed webhook for each threshold that a subscriber has crossed", Args: cobra.ExactArgs(1)}
	every := cmd.Flags().Duration("every", 0, "keep going, with this pause between rounds, such as 5s")
	secretFile := cmd.Flags().String("secret-file", "", "has the secret that the receiver shares, in base64")
	dropRefused := cmd.Flags().Bool("drop-refused", false, "print each notice that the receiver refuses with a 4xx, and never send it again")
	cobra.CheckErr(cmd.MarkFlagRequired("secret-file"))
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		secret, err := os.ReadFile(*secretFile)
		if err != nil {
			return err
		}
		sender, err := webhook.NewSender(args[0], string(secret))
		if err != nil {
			return err
		}
		if *dropRefused {
			sender.Drop = func(n *model.Notice, why error) error {
				body, err := json.Marshal(n)
				return errors.Join(err, say(cmd, "Dropping %s: %v.", body, why))
			}
		}
		from := feed{dir: *dir, last: c.Topology()}
		return from.repeat(cmd, *every, "notices", func(ctx context.Context, c *client.Client) (uint64, error) { return sender.Deliver(ctx, c) })
	})
	return cmd
}
