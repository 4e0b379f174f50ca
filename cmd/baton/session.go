package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
)

func init() {
	commands = append(commands, func() *cobra.Command { return group("session", "Look at a live session", sessionShowCommand) })
}

func sessionShowCommand(dir *string) *cobra.Command {
	cmd := &cobra.Command{Use: "show IMSI", Short: "Show who serves a subscriber, what is staged, and its recent handovers", Args: cobra.ExactArgs(1)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	withCell := cmd.Flags().Bool("cell", false, "show the phone's cell, which takes the role places and is audited")
	cmd.RunE = withIMSI(dir, func(cmd *cobra.Command, c *client.Client, imsi session.IMSI, _ []string) error {
		read := c.Session
		if *withCell {
			read = c.SessionWithCell
		}
		s, err := read(cmd.Context(), imsi)
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(cmd, s)
		}
		return sessionTable(s).print(cmd)
	})
	return cmd
}

func sessionTable(s model.SessionView) *table {
	t := &table{}
	t.row("address", fmt.Sprintf("%s, anchored at %s", s.Address, s.Anchor))
	switch {
	case s.Parked:
		t.row("served by", "nobody: it is parked at its home, and resumes wherever the phone appears")
	case s.Recalled:
		t.row("served by", fmt.Sprintf("%s under epoch %d; the home has recalled it", s.Owner, s.Epoch))
	default:
		t.row("served by", fmt.Sprintf("%s under epoch %d", s.Owner, s.Epoch))
	}
	if s.Target == "" {
		t.row("staged at", "")
	} else {
		t.row("staged at", fmt.Sprintf("%s for epoch %d", s.Target, s.TargetEpoch))
	}
	for _, h := range s.Holdings {
		word := fmt.Sprintf("%s, epoch %d, profile version %d", h.State, h.Epoch, h.Version)
		if h.Cell != nil {
			word += ", cell " + cellText(h.Cell)
		}
		if h.Error != "" {
			word = "nothing: " + h.Error
		}
		t.row(h.Shard+" says", word)
		if h.LastRefusal != "" {
			t.row("last refusal", h.LastRefusal)
		}
	}
	for _, r := range s.Recent {
		what := r.How
		if r.To != "" {
			what += ": " + r.To
		}
		t.row(r.At.Format(time.RFC3339), fmt.Sprintf("%s, epoch %d", what, r.Epoch))
	}
	return t
}
