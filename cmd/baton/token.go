package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
	"baton/internal/operator/reshape"
)

func init() {
	commands = append(commands, consoleCommand, func() *cobra.Command {
		return group("token", "Say who may use the API", tokenCreateCommand, tokenBindCommand, tokenRevokeCommand, tokenListCommand)
	})
}

func tokenCreateCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "create NAME", Short: "Make a token, and print it this once", Args: cobra.ExactArgs(1)}
	role := cmd.Flags().String("role", string(access.Reader), "monitor, reader, billing, places, texts, amf, local-amf, partner or admin")
	networks := networksFlag(cmd)
	cmd.RunE = withTokens(dir, func(cmd *cobra.Command, r *reshape.Reshaper, name string) error {
		if _, err := deploy.Authority(*dir); err != nil { // elsewhere it would make a list that no node can be offered
			return err
		}
		binds := access.Role(*role).AsksForKeys() || len(*networks) > 0
		if access.Role(*role) == access.Partner && len(*networks) == 0 {
			return errors.New("a partner's token needs its network: give --network MCC-MNC")
		}
		var secret string
		err := access.EditTokens(*dir, func(t *access.Tokens) (err error) {
			secret, err = t.Add(name, access.Role(*role))
			t.NoteIssued(secret)
			if err == nil && binds {
				err = t.Bind(name, *networks)
			}
			return err
		})
		if err != nil {
			return err
		}
		if binds && len(*networks) == 0 && access.Role(*role) == access.AMF {
			cmd.PrintErrf("It gets no keys until you name its serving networks: baton token bind %q --network MCC-MNC\n", name)
		}
		// The token exists whichever nodes have yet to hear of it, and cannot be printed again.
		if err := offerTokens(cmd, r); err != nil && !errors.Is(err, errVerdict) {
			cmd.PrintErrln(err)
		}
		return errors.Join(say(cmd, "%s", secret), r.CheckTokens(cmd.Context())) // another directory may have made that revision first
	})
	return cmd
}

func networksFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringSlice("network", nil, "for amf and local-amf: the other serving networks in whose names it may have keys, as `MCC-MNC`; for partner: its own")
}

func tokenBindCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "bind NAME --network MCC-MNC", Short: "Replace the networks of an amf, local-amf or partner token", Args: cobra.ExactArgs(1)}
	networks := networksFlag(cmd)
	cmd.RunE = withTokens(dir, func(cmd *cobra.Command, r *reshape.Reshaper, name string) error {
		if _, err := deploy.Authority(*dir); err != nil {
			return err
		}
		if err := access.EditTokens(*dir, func(t *access.Tokens) error { return t.Rebind(name, *networks) }); err != nil {
			return err
		}
		if err := offerTokens(cmd, r); err != nil {
			return err
		}
		return say(cmd, "%s is bound to %d other networks.", name, len(*networks))
	})
	return cmd
}

func tokenRevokeCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "revoke NAME", Short: "End a token; exits 1 if a node may still take it", Args: cobra.ExactArgs(1),
		RunE: withTokens(dir, func(cmd *cobra.Command, r *reshape.Reshaper, name string) error {
			unknown := access.EditTokens(*dir, func(t *access.Tokens) error { return t.Revoke(name) })
			if unknown != nil && !errors.Is(unknown, access.ErrNoSuchToken) {
				return unknown
			}
			err := offerTokens(cmd, r) // an earlier run may have revoked it, and missed some nodes
			switch {
			case unknown != nil && err == nil:
				return fmt.Errorf("%w; if it has been revoked before, every node now knows that", unknown)
			case unknown != nil:
				cmd.PrintErrln(unknown)
			}
			if err != nil {
				return err
			}
			return say(cmd, "Revoked %s. Nodes pass that on to any that is away.", name)
		})}
}

// withTokens runs a command that edits the tokens. It takes no lock on the directory, so it need not wait for `baton apply`.
func withTokens(dir *string, run func(cmd *cobra.Command, r *reshape.Reshaper, name string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := connectAsAnybody(*dir)
		if err != nil {
			return err
		}
		defer c.Close()
		m, err := thisMachine(*dir, c, 0)
		if err != nil {
			return err
		}
		r := &reshape.Reshaper{Client: c, Machine: m, Later: c.LaterFile(cmd.Context())}
		if err := r.CheckTokens(cmd.Context()); err != nil {
			return err
		}
		return run(cmd, r, args[0])
	}
}

// offerTokens names the nodes that have not taken the directory's tokens, and makes the command exit 1 if there are any.
func offerTokens(cmd *cobra.Command, r *reshape.Reshaper) error {
	behind, err := r.OfferTokens(cmd.Context())
	if err != nil {
		return fmt.Errorf("no node was offered %s: %w", access.TokensFile, err)
	}
	t := r.Client.Topology()
	for _, id := range behind {
		cmd.PrintErrf("%s, at %s, has not taken %s. It gets them from any peer that has, when it is back. If none has, run `baton apply`.\n", t.NodeName(id), t.Node(id).Reached(), access.TokensFile)
	}
	if len(behind) > 0 {
		return errVerdict
	}
	return nil
}

func tokenListCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "list", Short: "List the tokens", Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			tokens, err := access.LoadTokens(*dir)
			if err != nil {
				return err
			}
			var t table
			t.row("TOKEN", "ROLE", "NETWORKS")
			for _, k := range tokens.Tokens {
				if k.Role.AsksForKeys() && k.Networks == "" {
					k.Networks = "any"
				}
				t.row(k.Name, k.Role, k.Networks)
			}
			return t.print(cmd)
		}}
}

func consoleCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "console", Short: "Print the web console's address, which signs in once, within 10 minutes", Args: cobra.NoArgs}
	dir := dirFlag(cmd)
	asAdmin := cmd.Flags().Bool("admin", false, "use the administrator's token, which can bar and top up, in place of the read-only one")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		token := os.Getenv("BATON_TOKEN")
		if token == "" && !*asAdmin {
			token, err = access.Secret(*dir, access.Reader)
			if err != nil {
				return fmt.Errorf("the console: %w", err)
			}
		}
		c, err := client.OpenAs(*dir, token)
		if err != nil {
			return err
		}
		defer c.Close()
		url, err := c.ConsoleURL(cmd.Context())
		if err != nil {
			return fmt.Errorf("the console: %w", err)
		}
		return say(cmd, "%s", url)
	}
	return cmd
}
