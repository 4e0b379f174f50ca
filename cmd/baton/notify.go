package main

import (
	"os"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/client"
	"baton/internal/operator/webhook"
)

func billingNotifyCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "notify URL", Short: "Send a signed webhook for each threshold that a subscriber has crossed", Args: cobra.ExactArgs(1)}
	every := cmd.Flags().Duration("every", 0, "keep going, with this pause between rounds, such as 5s")
	secretFile := cmd.Flags().String("secret-file", "", "has the secret that the receiver shares, in base64")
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
		from := feed{dir: *dir, last: c.Topology()}
		return from.repeat(cmd, *every, "notices", sender.Deliver)
	})
	return cmd
}
