package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, statusCommand, drainCommand) }

func statusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show every shard, and what is wrong",
		Long:  "Status shows every shard as its leader sees it. It exits 0 if all is well, 1 if something is not, and 2 if no ground node answers.",
		Args:  cobra.NoArgs,
	}
	asJSON := cmd.Flags().Bool("json", false, "print everything that the leaders report")
	all := cmd.Flags().Bool("all", false, fmt.Sprintf("list every shard and every problem, also where there are over %d", mostLines))
	dir := dirFlag(cmd)
	cmd.RunE = withClient(dir, func(cmd *cobra.Command, c *client.Client, _ []string) error {
		c.Patience, c.Brief = time.Second, !*asJSON
		status, answers, err := c.RollCall(cmd.Context())
		if err != nil {
			return err
		}
		t := c.Topology()
		machines, releases := machineFindings(t, *dir, answers), releaseGroups(t, status, answers)
		troubles, notes := diagnose(t, status, machines)
		ofEdges, edgeNotes := diagnoseEdges(t, status)
		troubles, notes = slices.Concat(troubles, diagnoseLeaderless(t, answers), ofEdges), append(notes, edgeNotes...)
		inForce := t
		if upgradeNote(t, releases) != "" { // another operator may have finalised
			inForce = c.LaterFile(cmd.Context())
		}
		if note := upgradeNote(inForce, releases); note != "" {
			notes = append(notes, note)
		}
		if *asJSON {
			err = printJSON(cmd, struct {
				model.Status
				Machines findings       `json:"machines,omitempty"`
				Level    level.Level    `json:"level"`
				Releases []releaseGroup `json:"releases"`
			}{status, machines, inForce.LevelInForce(), releases})
		} else {
			if !*all {
				status, troubles, notes = keepExceptions(t, status, troubles, notes)
			}
			err = errors.Join(printStatus(cmd, status), printReleases(cmd, inForce, releases), printTroubles(cmd, status, troubles, notes))
		}
		if err == nil && len(troubles) > 0 {
			return errVerdict
		}
		return err
	})
	return cmd
}

func printStatus(cmd *cobra.Command, status model.Status) error {
	var t table
	t.row("SHARD", "UP", "LEADER", "SERVING", "STAGED", "OUTBOX", "SUBSCRIBERS", "SESSIONS", "PARKED", "UNEXPORTED")
	for _, shard := range status.Shards {
		s := shard.Leader
		if s == nil {
			t.row(shard.Name, "?", "none", "", "", "", "", "", "", "")
			continue
		}
		name, home := shard.Name, []any{"", "", "", ""}
		if s.Draining {
			name += " (draining)"
		}
		if shard.Kind == string(federation.Ground) {
			home = []any{count(s.Subscribers), count(s.Sessions), count(s.Parked), count(s.LedgerRecords + uint64(s.UnrecordedAccounts))}
		}
		t.row(append([]any{name, fmt.Sprintf("%d/%d", model.ReplicasUp(s), len(s.ReplicasUp)), s.Leader, count(s.Serving), count(s.Staged), count(s.OutboxRecords)}, home...)...)
	}
	if len(status.Shards) == 0 { // see keepExceptions
		t = table{}
		t.row("Every shard's nodes are sound.")
	}
	if err := t.print(cmd); err != nil {
		return err
	}
	if err := printSites(cmd, status.Sites); err != nil {
		return err
	}
	return printGateways(cmd, status.Gateways)
}

func printTroubles(cmd *cobra.Command, status model.Status, troubles, notes []string) error {
	if err := printEdges(cmd, status.Edges); err != nil {
		return err
	}
	if len(troubles) == 0 {
		troubles = []string{"All is well."}
	}
	for _, risk := range status.Risks {
		troubles = append(troubles, fmt.Sprintf("Warning: %s (%s).", risk.Text, risk.Code))
	}
	for _, note := range notes {
		troubles = append(troubles, "Note: "+note+".")
	}
	return say(cmd, "\n%s", strings.Join(troubles, "\n"))
}

// printSites prints nothing where each site is one whole core, as the shards' lines then say it all.
func printSites(cmd *cobra.Command, sites []model.SiteStatus) error {
	if !slices.ContainsFunc(sites, func(s model.SiteStatus) bool { return len(s.Cores) != 1 || s.Cores[0] != s.Name }) {
		return nil
	}
	var t table
	t.row("SITE", "UP", "LEADERS", "CORES", "GATEWAYS")
	for _, s := range sites {
		t.row(s.Name, fmt.Sprintf("%d/%d", s.NodesUp, s.Nodes), s.Leaders, strings.Join(s.Cores, ","), strings.Join(s.Gateways, ","))
	}
	if err := say(cmd, ""); err != nil {
		return err
	}
	return t.print(cmd)
}

// printGateways prints nothing until one has joined, as a note then says it all.
func printGateways(cmd *cobra.Command, nodes []model.GatewayStatus) error {
	if !slices.ContainsFunc(nodes, func(g model.GatewayStatus) bool { return g.State != model.GatewayNotJoined }) {
		return nil
	}
	var t table
	t.row("GATEWAY", "STATE", "SITE", "TALKING")
	for _, g := range nodes {
		t.row(g.Name, string(g.State), g.Site, count(int(g.Talking)))
	}
	if err := say(cmd, ""); err != nil {
		return err
	}
	return t.print(cmd)
}

func drainCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drain CORE",
		Short: "Have a core hand its sessions over and take no more",
		Long: "Drain waits until the core serves nobody and its usage has reached the homes. It exits 1 if that takes too long:\n" +
			"a phone that hears no other core stays, and is still served. One that loses its own core may still come.\n" +
			"A ground core goes on being a home and an anchor.",
		Args: cobra.ExactArgs(1),
	}
	off := cmd.Flags().Bool("off", false, "let the core take phones again")
	wait := cmd.Flags().Duration("wait", 2*time.Minute, "how long to wait for it to empty")
	cmd.RunE = withClient(dirFlag(cmd), func(cmd *cobra.Command, c *client.Client, args []string) error {
		c.SetTopology(c.LaterFile(cmd.Context()))
		core := c.Topology().CoreNamed(args[0])
		if core == nil {
			return fmt.Errorf("no core is named %q", args[0])
		}
		if *off {
			if err := c.Drain(cmd.Context(), core.ID, model.Drain{}); err != nil {
				return err
			}
			return say(cmd, "%s takes phones again.", core.Name)
		}
		if err := reshape.Drain(cmd.Context(), c, core, *wait, narrate(cmd)); err != nil {
			return verdictOf(cmd, err)
		}
		return say(cmd, "%[1]s is drained. `baton drain --off %[1]s` lets it take phones again.", core.Name)
	})
	return cmd
}
