package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
)

func init() {
	commands = append(commands, consoleCommand, func() *cobra.Command {
		return group("token", "Say who may use the API; nodes read "+access.TokensFile+" again every second", tokenCreateCommand, tokenRevokeCommand, tokenListCommand)
	})
}

func tokenCreateCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "create NAME", Short: "Make a token, and print it this once", Args: cobra.ExactArgs(1)}
	role := cmd.Flags().String("role", string(access.Reader), "reader, billing, amf or admin")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		var secret string
		err := access.EditTokens(*dir, func(t *access.Tokens) (err error) {
			secret, err = t.Add(args[0], access.Role(*role))
			return err
		})
		if err != nil {
			return err
		}
		return say(cmd, "%s", secret)
	}
	return cmd
}

func tokenRevokeCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "revoke NAME", Short: "End a token", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := access.EditTokens(*dir, func(t *access.Tokens) error { return t.Revoke(args[0]) }); err != nil {
				return err
			}
			return say(cmd, "Revoked %s. Copy %s to the other machines, if there are any.", args[0], access.TokensFile)
		}}
}

func tokenListCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "list", Short: "List the tokens", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			tokens, err := access.LoadTokens(*dir)
			if err != nil {
				return err
			}
			var t table
			t.row("TOKEN", "ROLE")
			for _, k := range tokens.Tokens {
				t.row(k.Name, k.Role)
			}
			return t.print(cmd)
		}}
}

func consoleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "console", Short: "Print the web console's address, with a token in it", Args: cobra.NoArgs}
	dir := dirFlag(cmd)
	asAdmin := cmd.Flags().Bool("admin", false, "use the administrator's token, which can bar and top up, in place of the read-only one")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		role, token := access.Reader, os.Getenv("BATON_TOKEN")
		if *asAdmin {
			role = access.Admin
		}
		url, err := c.ReadyURL(cmd.Context())
		if err == nil && token == "" {
			token, err = access.Secret(*dir, role)
		}
		if err != nil {
			return fmt.Errorf("the console: %w", err)
		}
		return say(cmd, "%s/#token=%s", url, token)
	})
	return cmd
}
