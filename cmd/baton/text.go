package main

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/phone/tunnel"
	"baton/internal/protocol/admin"
	"baton/internal/texts/smpp"
	"baton/internal/texts/text"
)

func init() {
	commands = append(commands, func() *cobra.Command {
		return group("text", "Send and receive texts", textSendCommand, textInboxCommand, textMailboxCommand, textSMPPCommand)
	}, func() *cobra.Command {
		return group("application", "Say which programs may send and receive texts", applicationPutCommand, applicationListCommand, applicationDeleteCommand)
	})
}

func applicationPutCommand(dir *string) *cobra.Command {
	return &cobra.Command{
		Use: "put NAME NUMBER...", Short: "Create an application, or replace its numbers", Args: cobra.MinimumNArgs(2),
		Long: "An application receives at its numbers, and may send from them. One that ends in * is every number that begins so and is\n" +
			"no subscriber's. One with letters is a name from which it may send. Its token is made by `baton token create NAME --role texts`.",
		Example: "  baton application put weather 7000 Tidewater\n  baton application put interconnect '*'",
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.PutApplication(cmd.Context(), args[0], args[1:]); err != nil {
				return err
			}
			return say(cmd, "%s has %s.", args[0], strings.Join(args[1:], ", "))
		}),
	}
}

func applicationDeleteCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "delete NAME", Short: "Delete an application; the texts in its inbox fail", Args: cobra.ExactArgs(1),
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
			if err := c.DeleteApplication(cmd.Context(), args[0]); err != nil {
				return err
			}
			return say(cmd, "Deleted %s. Revoke its tokens too: the name cannot be used again while they last.", args[0])
		})}
}

func applicationListCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "list", Short: "List the applications", Args: cobra.NoArgs,
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
			all, err := c.Applications(cmd.Context())
			if err != nil {
				return err
			}
			var t table
			t.row("NAME", "WAITING", "NUMBERS")
			for _, a := range all {
				t.row(a.Name, count(a.Waiting), strings.Join(a.Numbers, ", "))
			}
			return t.print(cmd)
		})}
}

func textSendCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "send NUMBER TEXT", Short: "Send a text, and print its id once it is saved", Args: cobra.ExactArgs(2),
		Example: "  baton text send +447700900000 'Gale warning' --application weather\n  baton text send 7000 'All well' --phone texts",
	}
	flags := cmd.Flags()
	application := flags.String("application", "", "send it as this application")
	phoneDir := flags.String("phone", "", "have it sent by the running phone whose --texts is this `directory`")
	from := flags.String("from", "", "one of the application's numbers (default: its first that is no pattern)")
	var terms text.Terms
	flags.BoolVar(&terms.WantsReport, "report", false, "report its delivery, as a failure always is")
	flags.DurationVar(&terms.Validity, "validity", text.DefaultValidity, "how long it may wait for its receiver, up to 168h")
	cmd.MarkFlagsOneRequired("application", "phone")
	cmd.MarkFlagsMutuallyExclusive("application", "phone")
	cmd.MarkFlagsMutuallyExclusive("from", "phone")
	byAPI := withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		t := model.Text{From: *from, To: args[0], Text: args[1], Report: terms.WantsReport, ValiditySeconds: int(terms.Validity / time.Second)}
		ids, err := c.SendTexts(cmd.Context(), *application, []model.Text{t})
		if err != nil {
			return err
		}
		return say(cmd, "%s", ids[0])
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		to, err := text.ParseNumber(args[0])
		if err == nil {
			_, err = text.Split(to, args[1], terms) // JSON would mend what is not UTF-8
		}
		switch err := cmp.Or(err, refuseEmpty(cmd, "application", "phone", "from")); {
		case err != nil:
			return err
		case terms.Validity < time.Second:
			return errors.New("--validity must be a second at least")
		case *phoneDir == "":
			return byAPI(cmd, args)
		}
		var last tunnel.Progress
		err = tunnel.SendText(cmd.Context(), *phoneDir, tunnel.Draft{To: to, Text: args[1], Terms: terms}, func(p tunnel.Progress) {
			if p.Waiting && !last.Waiting {
				cmd.PrintErrln("The network cannot take it now. It waits in the phone's outbox.")
			}
			last = p
		})
		if err != nil {
			return err
		}
		return say(cmd, "%s", last.ID)
	}
	return cmd
}

func textInboxCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "inbox APPLICATION", Short: "Print an application's texts and reports as JSON lines; $BATON_TOKEN must be its own", Args: cobra.ExactArgs(1)}
	take := cmd.Flags().Bool("take", false, "drop them once they are printed, as delivered")
	follow := cmd.Flags().Bool("follow", false, "wait for more, until interrupted")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		var wait time.Duration
		if *follow {
			wait, c.Patience, c.FailIfDown = 15*time.Second, time.Hour, false
			go followDirectory(cmd.Context(), c, *dir)
		}
		ctx, out := cmd.Context(), bufio.NewWriter(cmd.OutOrStdout())
		for after := ""; ; {
			letters, err := c.Inbox(ctx, args[0], after, admin.MaxTexts, wait)
			if *follow && ctx.Err() != nil {
				return nil
			}
			for _, l := range letters {
				after, err = l.Number, cmp.Or(err, json.NewEncoder(out).Encode(l))
			}
			err = cmp.Or(err, out.Flush())
			if err == nil && *take && len(letters) > 0 {
				err = c.TakeLetters(ctx, args[0], after)
			}
			if err != nil || len(letters) == 0 && !*follow {
				return err
			}
		}
	})
	return cmd
}

// followDirectory has a client that runs for long go by each later revision of its directory's file, so that it finds nodes which have moved.
// It asks the nodes too, since nothing else may tell its machine of one that is revoked.
func followDirectory(ctx context.Context, c *client.Client, dir string) {
	const askNodesEvery = 5 * time.Second
	for asked := time.Now(); ctx.Err() == nil; time.Sleep(federation.RereadEvery) {
		_ = deploy.Refresh(dir) // as in connect
		if t, err := deploy.Load(dir); err == nil && t.IsLaterThan(c.Topology()) {
			c.SetTopology(t.WithRevokedIn(c.Topology()))
		}
		if time.Since(asked) >= askNodesEvery {
			c.LearnCredentials(ctx)
			_ = deploy.KeepRevocations(dir, c.Topology()) // or its next run asks again
			asked = time.Now()
		}
	}
}

func textMailboxCommand(dir *string) *cobra.Command {
	return &cobra.Command{Use: "mailbox IMSI", Short: "Count what waits for a subscriber", Args: cobra.ExactArgs(1),
		RunE: withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
			imsi, err := session.ParseIMSI(args[0])
			if err != nil {
				return err
			}
			box, err := c.Mailbox(cmd.Context(), imsi)
			if err != nil {
				return err
			}
			var t table
			t.row("texts", count(box.Texts))
			t.row("reports", count(box.Reports))
			if box.Oldest != nil {
				t.row("oldest", box.Oldest.Format(time.RFC3339))
			}
			t.row("own SMS behind a cut-off core's", count(box.Held))
			return t.print(cmd)
		})}
}

func textSMPPCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{
		Use: "smpp APPLICATION", Short: "Serve an application by SMPP 3.4; $BATON_TOKEN must be its own", Args: cobra.ExactArgs(1),
		Long: "Clients bind with the application's name as their system_id. Run one of these for an application, since two would both deliver its texts.",
	}
	flags := cmd.Flags()
	listen := flags.String("listen", "127.0.0.1:2775", "the `address` for clients")
	passwordFile := flags.String("password-file", "", "has the clients' password, of up to 8 characters")
	countryCode := flags.String("country-code", "", "the `digits` to put before a number whose TON is national; without them, such a number is refused")
	certificate := flags.String("tls-cert", "", "serve TLS with the certificate in this PEM `file`; without it, texts and the password travel in clear")
	key := flags.String("tls-key", "", "the `file` with that certificate's key")
	cobra.CheckErr(cmd.MarkFlagRequired("password-file"))
	cmd.MarkFlagsRequiredTogether("tls-cert", "tls-key")
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, args []string) error {
		secret, err := os.ReadFile(*passwordFile)
		server := &smpp.Server{API: c, Application: args[0], Password: strings.TrimSpace(string(secret)), CountryCode: *countryCode, Log: narrator(cmd)}
		if err == nil && (server.Password == "" || len(server.Password) > 8) {
			err = fmt.Errorf("%s must hold 1 to 8 characters, which is all that SMPP can carry", *passwordFile)
		}
		if err == nil && cmd.Flags().Changed("country-code") && !regexp.MustCompile(`^[1-9]\d{0,2}$`).MatchString(*countryCode) {
			err = fmt.Errorf("--country-code is 1 to 3 digits, such as 44, unlike %q", *countryCode)
		}
		if err == nil {
			_, err = c.Inbox(cmd.Context(), args[0], "", 1, 0)
		}
		var pair tls.Certificate
		if err == nil && *certificate != "" {
			pair, err = tls.LoadX509KeyPair(*certificate, *key)
		}
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *listen)
		if err != nil {
			return err
		}
		if *certificate != "" {
			listener = tls.NewListener(listener, &tls.Config{Certificates: []tls.Certificate{pair}})
		}
		c.Patience, c.FailIfDown = admin.KeyLifetime/2, false
		go followDirectory(cmd.Context(), c, *dir)
		server.Log.Printf("listening on %v", listener.Addr())
		return server.Serve(cmd.Context(), listener)
	})
	return cmd
}
