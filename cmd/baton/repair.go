package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/client"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
)

func init() { commands = append(commands, repairCommand) }

// repair is one run of `baton repair`.
type repair struct {
	cmd       *cobra.Command
	dir, site string
	to        []string
	back      bool
	patience  time.Duration
}

func repairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair SITE",
		Short: "Move a lost site's nodes to other sites, or back again",
		Long: "Repair gives each ground node of a lost site a place at another, in the federation file. It starts those that land on\n" +
			"this machine, says what to copy and run for the rest, and waits until all have caught up. It is safe to run again.",
		Example: "  baton repair site-1\n  baton repair site-1 --to site-4=10.0.4.1,site-4=10.0.4.2\n  baton repair site-1 --return",
		Args:    cobra.ExactArgs(1),
	}
	dir, r := dirFlag(cmd), repair{cmd: cmd}
	cmd.Flags().StringSliceVar(&r.to, "to", nil, "the machines to use, as SITE=ADDRESS; the site may be new (default: those of the sites that are up)")
	cmd.Flags().BoolVar(&r.back, "return", false, "the site is back: move its nodes there again")
	cmd.Flags().DurationVar(&r.patience, "wait", 10*time.Minute, "how long the moved nodes may take to become ready")
	cmd.MarkFlagsMutuallyExclusive("to", "return")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r.dir, r.site = *dir, args[0]
		// Each step connects afresh, since the first changes the file that a client goes by.
		if err := withClient(dir, r.rewriteFile)(cmd, nil); err != nil {
			return err
		}
		return withClient(dir, r.startNodes)(cmd, nil)
	}
	return cmd
}

// nodes returns the nodes that have yet to be moved, and those that are where this repair wants them.
func (r *repair) nodes(t *federation.Topology) (waiting, placed []session.NodeID) {
	if r.back {
		return deploy.MovedFrom(t, r.site), deploy.GroundNodesAt(t, r.site)
	}
	// Nodes that an earlier repair moved to this site name their first one, so all that were ever moved are awaited.
	placed = slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return t.Node(id).MovedFrom == nil })
	return deploy.GroundNodesAt(t, r.site), placed
}

func (r *repair) rewriteFile(cmd *cobra.Command, c *client.Client, _ []string) error {
	t := c.Topology()
	if len(deploy.GroundNodesAt(t, r.site))+len(deploy.MovedFrom(t, r.site)) == 0 {
		return fmt.Errorf("no ground node is at a site named %.70q, or has been moved from one; `baton status` lists the sites", r.site)
	}
	waiting, _ := r.nodes(t)
	if len(waiting) == 0 {
		return nil
	}
	if err := checkFiles(cmd.Context(), r.dir, c); err != nil {
		return err
	}
	status, err := c.Status(cmd.Context())
	if err != nil {
		return err
	}
	next, err := r.plan(t, status, waiting)
	if err != nil {
		return err
	}
	if err := deploy.SaveMoves(r.dir, next, waiting); err != nil {
		return err
	}
	for _, id := range waiting {
		cmd.PrintErrf("%s moves to %s, at %v\n", t.NodeName(id), next.Node(id).Site, next.Node(id).Address)
	}
	// A node that was only cut off or paused, or that stood in, may still run here.
	m, err := thisMachine(r.dir, c, r.patience)
	if err == nil {
		_, err = m.Down(cmd.Context(), waiting)
	}
	return err
}

// plan refuses unless the shards go on without the nodes that are to move.
func (r *repair) plan(t *federation.Topology, status model.Status, waiting []session.NodeID) (*federation.Topology, error) {
	leaders := status.Leaders()
	for _, id := range waiting {
		leader := leaders[id.Shard()]
		switch {
		case leader == nil:
			return nil, fmt.Errorf("%s does not answer, and an empty node cannot recover without a majority of it; bring one back, or restore a backup", t.ShardName(id.Shard()))
		case !r.back && leader.Hears(id):
			return nil, fmt.Errorf("%s is not lost: %s is up. To leave a working site, stop its nodes first", r.site, t.NodeName(id))
		case r.back && (model.ReplicasUp(leader) < len(leader.ReplicasUp) || len(leader.VotedOut) > 0) && leader.Hears(id):
			return nil, fmt.Errorf("%s cannot spare %s while another of its nodes is down or catching up", t.ShardName(id.Shard()), t.NodeName(id))
		}
	}
	if r.back {
		return deploy.WithSiteBack(t, r.site)
	}
	hosts, err := r.hosts(t, status)
	if err != nil {
		return nil, err
	}
	return deploy.WithoutSite(t, r.site, hosts)
}

func (r *repair) hosts(t *federation.Topology, status model.Status) (hosts []deploy.Host, err error) {
	for _, text := range r.to {
		site, address, _ := strings.Cut(text, "=")
		parsed, err := parseHosts([]string{address})
		if err != nil || site == "" || site == r.site {
			return nil, fmt.Errorf("--to %.70q is not another site and the IPv4 address of a machine there, such as site-4=10.0.4.1", text)
		}
		hosts = append(hosts, deploy.Host{Site: site, Address: parsed[0]})
	}
	for _, site := range status.Sites {
		if len(r.to) == 0 && site.NodesUp > 0 {
			hosts = append(hosts, deploy.HostsAt(t, site.Name)...)
		}
	}
	return hosts, nil
}

func (r *repair) startNodes(cmd *cobra.Command, c *client.Client, _ []string) error {
	t, began := c.Topology(), time.Now()
	m, err := thisMachine(r.dir, c, r.patience)
	if err != nil {
		return err
	}
	_, placed := r.nodes(t)
	local := slices.DeleteFunc(slices.Clone(placed), func(id session.NodeID) bool { return !m.Has(id) })
	if slices.ContainsFunc(t.Nodes(), func(id session.NodeID) bool { return !m.Has(id) }) {
		cmd.PrintErrf("Copy %s to every machine, the gateways' too.\n", federation.FileName)
	}
	for _, id := range placed {
		if !m.Has(id) {
			cmd.PrintErrf("Copy %s to %v, and there run: baton up %s\n", deploy.NodeDir(r.dir, t.NodeName(id)), t.Node(id).Address.Addr(), t.NodeName(id))
		}
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), r.patience)
	defer cancel()
	if _, err := m.Up(ctx, local, false); err != nil {
		return err
	}
	for _, id := range placed {
		if t.Node(id).API == "" {
			continue
		}
		if err := c.WaitReady(ctx, id); err != nil {
			return fmt.Errorf("%w; run this command again to go on waiting", err)
		}
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	if r.back {
		return say(cmd, "%s has its %d nodes again, ready after %v.", r.site, len(placed), took)
	}
	return say(cmd, "%d nodes are ready at other sites after %v. When %s is back, run `baton repair %[3]s --return`.", len(placed), took, r.site)
}
