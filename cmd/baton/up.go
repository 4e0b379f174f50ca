package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, upCommand, downCommand, restartCommand, replaceCommand) }

// machineCommand makes a command whose arguments select nodes of this machine.
func machineCommand(use, short string, run func(*cobra.Command, *deploy.Machine, []session.NodeID) error) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Long: short + ".\nA NAME is a core (plane-1), a shard (plane-1.0) or a node (plane-1.0.2)."}
	dir := dirFlag(cmd)
	patience := cmd.Flags().Duration("wait", 2*time.Minute, "how long a node may take to become ready")
	cmd.RunE = func(cmd *cobra.Command, names []string) error {
		c, err := connectAsAnybody(*dir)
		if err != nil {
			return err
		}
		defer c.Close()
		m, err := thisMachine(*dir, c, *patience)
		if err != nil {
			return err
		}
		if cmd.Name() != "down" { // every other command starts nodes
			if err := checkUnedited(cmd.Context(), *dir, c); err != nil {
				return err
			}
		}
		nodes, err := m.Select(names)
		if err != nil {
			return err
		}
		return adviseToken(run(cmd, m, nodes))
	}
	return cmd
}

// adviseToken explains a refusal to a command that was run with no token.
func adviseToken(err error) error {
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusUnauthorized {
		return fmt.Errorf("%w. This command asks the nodes for their status: put a `reader` token in $BATON_TOKEN", err)
	}
	return err
}

func thisMachine(dir string, c *client.Client, patience time.Duration) (m *deploy.Machine, err error) {
	m = &deploy.Machine{Topology: c.Topology(), Prober: c, Patience: patience}
	m.Dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	m.Executable, err = os.Executable()
	return m, err
}

// connectAsAnybody needs no token, and nor does readiness, so a machine that holds no secrets can start its nodes.
func connectAsAnybody(dir string) (*client.Client, error) {
	c, err := connect(dir)
	if errors.Is(err, client.ErrNoToken) {
		return client.OpenAs(dir, "none")
	}
	return c, err
}

// checkFiles fails if a node would refuse the federation's files.
func checkFiles(ctx context.Context, dir string, c *client.Client) error {
	_, err := lastGoodFile(ctx, dir, c)
	return err
}

// lastGoodFile is checkFiles, and returns the federation file that the nodes have accepted, if it can find one.
func lastGoodFile(ctx context.Context, dir string, c *client.Client) (*federation.Topology, error) {
	if _, err := access.LoadTokens(dir); err != nil {
		return nil, err
	}
	return deploy.CheckLayout(ctx, dir, c.Topology(), c)
}

// checkUnedited is checkFiles, and also fails if the federation file has an edit that is not in force.
func checkUnedited(ctx context.Context, dir string, c *client.Client) error {
	lastGood, err := lastGoodFile(ctx, dir, c)
	if err != nil {
		return err
	}
	return deploy.CheckUnedited(c.Topology(), lastGood)
}

// loadUnedited reads the federation file, and refuses one that the nodes would. It adds the revocations that they know of.
func loadUnedited(ctx context.Context, dir string) (*federation.Topology, error) {
	c, err := connectAsAnybody(dir)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	t := c.Topology().WithRevoked(deploy.Latest(dir, c.Topology()).Credentials)
	c.SetTopology(t)
	if inForce, silence := c.FileInForce(ctx); silence == nil {
		t = t.WithRevoked(inForce.Credentials)
	}
	return t, checkUnedited(ctx, dir, c)
}

func upCommand() *cobra.Command {
	var firstStart, acceptLoss bool
	cmd := machineCommand("up [NAME...]", "Start this machine's nodes, and leave them running",
		func(cmd *cobra.Command, m *deploy.Machine, nodes []session.NodeID) error {
			m.AcceptLoss = acceptLoss
			started, err := m.Up(cmd.Context(), nodes, firstStart)
			if err != nil {
				return err
			}
			return say(cmd, "Started %d nodes; all %d are ready. Their logs are in %s.\n`baton status` shows them, `baton console` gives the console's address, and `baton down` stops them.",
				started, len(nodes), filepath.Join(m.Dir, "run"))
		})
	cmd.Flags().BoolVar(&firstStart, "first-start", false, "for shards that span machines: this is their very first start, on every machine")
	cmd.Flags().BoolVar(&acceptLoss, "accept-loss", false, acceptLossUsage)
	return cmd
}

func downCommand() *cobra.Command {
	return machineCommand("down [NAME...]", "Stop the nodes that `baton up` started; their data stays",
		func(cmd *cobra.Command, m *deploy.Machine, nodes []session.NodeID) error {
			stopped, err := m.Down(cmd.Context(), nodes)
			if err := errors.Join(err, say(cmd, "Stopped %d nodes.", stopped)); err != nil {
				return err
			}
			left := slices.DeleteFunc(nodes, func(id session.NodeID) bool { return !m.Supervised(id) })
			for _, id := range left {
				cmd.PrintErrf("%s still runs, under a supervisor such as systemd. Stop it there.\n", m.Topology.NodeName(id))
			}
			if len(left) > 0 {
				return errVerdict
			}
			return nil
		})
}

func restartCommand() *cobra.Command {
	return machineCommand("restart [NAME...]", "Restart this machine's nodes in turn, with this binary, while their shards keep serving",
		func(cmd *cobra.Command, m *deploy.Machine, nodes []session.NodeID) error {
			for _, id := range nodes {
				if !m.Runs(id) {
					return fmt.Errorf("%s was not started by `baton up`, or has stopped; start it first", m.Topology.NodeName(id))
				}
			}
			err := m.Restart(cmd.Context(), nodes, func(name string, took time.Duration) {
				cmd.PrintErrf("%s is back after %v\n", name, took.Round(10*time.Millisecond))
			})
			if err != nil {
				return err
			}
			return say(cmd, "Restarted %d nodes.", len(nodes))
		})
}

func replaceCommand() *cobra.Command {
	cmd := machineCommand("replace NAME", "Start a node again with an empty disk, which it fills from its shard",
		func(cmd *cobra.Command, m *deploy.Machine, nodes []session.NodeID) error {
			if len(nodes) != 1 {
				return errors.New("name one node, such as " + m.Topology.NodeName(nodes[0]))
			}
			aside, err := m.Wipe(cmd.Context(), nodes[0])
			if err != nil {
				return err
			}
			if aside != "" {
				cmd.PrintErrf("Its old data is in %s. Delete that soon: it keeps the keys of SIMs that are deleted later.\n", aside)
			}
			if _, err := m.Up(cmd.Context(), nodes, false); err != nil {
				return err
			}
			return say(cmd, "%s has caught up and is ready.", m.Topology.NodeName(nodes[0]))
		})
	cmd.Args = cobra.ExactArgs(1)
	return cmd
}
