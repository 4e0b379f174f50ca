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
	"baton/internal/operator/reshape"
)

func init() { commands = append(commands, repairCommand) }

// repair is one run of `baton repair`.
type repair struct {
	dir, site string
	to        []string
	back      bool
}

func repairCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "repair SITE",
		Short: "Move a lost site's nodes to other sites, or back again",
		Long: "Repair gives each ground node of a lost site a place at another, in the federation file. It starts those that land on\n" +
			"this machine, says what to do for the rest, and waits until all have caught up. It is safe to run again.",
		Example: "  baton repair site-1\n  baton repair site-1 --to site-4=10.0.4.1,site-4=10.0.4.2\n  baton repair site-1 --return",
		Args:    cobra.ExactArgs(1),
	}
	dir, r := dirFlag(cmd), repair{}
	cmd.Flags().StringSliceVar(&r.to, "to", nil, "the machines to use, as SITE=ADDRESS; the site may be new (default: those of the sites that are up)")
	cmd.Flags().BoolVar(&r.back, "return", false, "the site is back: move its nodes there again")
	reshapeFlags(cmd)
	cmd.MarkFlagsMutuallyExclusive("to", "return")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		r.dir, r.site = *dir, args[0]
		return withReshaper(dir, r.run)(cmd, nil)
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

func (r *repair) findsSite(t *federation.Topology) bool {
	return len(deploy.GroundNodesAt(t, r.site))+len(deploy.MovedFrom(t, r.site)) > 0
}

// run works out the file that the repair wants, and applies it.
func (r *repair) run(cmd *cobra.Command, reshaper *reshape.Reshaper) error {
	ctx, began := cmd.Context(), time.Now()
	t := reshaper.Client.Topology()
	if sited := deploy.WithSitesByMachine(t); !r.findsSite(t) || len(deploy.GroundNodesAt(sited, r.site)) > len(deploy.GroundNodesAt(t, r.site)) {
		t = sited
	}
	wish, err := r.wish(ctx, reshaper.Client, t)
	if err != nil {
		return err
	}
	if !r.back { // their disks stay at the lost site
		leaving, _ := r.nodes(t)
		reshaper.Emptied = append(reshaper.Emptied, leaving...)
	}
	reshaper.LeaveRetiring = true
	plan, err := reshaper.Plan(ctx, wish)
	if err != nil {
		return err
	}
	_, placed := r.nodes(wish)
	plan.Awaited = slices.DeleteFunc(slices.Clone(placed), wish.Revoked)
	for _, line := range plan.Lines {
		cmd.PrintErrln(line)
	}
	// Nodes that are down elsewhere, as at a second lost site, are no failure of this repair.
	if _, err := reshaper.Apply(ctx, plan); err != nil {
		return verdictOf(cmd, err)
	}
	for _, id := range placed {
		if wish.Revoked(id) {
			cmd.PrintErrf("%[1]s has its place, but is revoked. `baton credentials renew %[1]s` starts it there.\n", wish.NodeName(id))
		}
	}
	took := time.Since(began).Round(100 * time.Millisecond)
	if r.back {
		return say(cmd, "%s has its %d nodes again, ready after %v.", r.site, len(plan.Awaited), took)
	}
	return say(cmd, "%d nodes are ready at other sites after %v. When %s is back, run `baton repair %[3]s --return`.", len(plan.Awaited), took, r.site)
}

func (r *repair) wish(ctx context.Context, c *client.Client, t *federation.Topology) (*federation.Topology, error) {
	if !r.findsSite(t) {
		return nil, fmt.Errorf("no ground node is at a site named %.70q, or has been moved from one; `baton status` lists the sites", r.site)
	}
	waiting, _ := r.nodes(t)
	if len(waiting) == 0 {
		return t, nil
	}
	if err := checkFiles(ctx, r.dir, c); err != nil {
		return nil, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	leaders := status.Leaders()
	for _, id := range waiting {
		leader := leaders[id.Shard()]
		if !r.back && leader != nil && leader.Hears(id) {
			return nil, fmt.Errorf("%s is not lost: %s is up. To leave a working site, give its nodes new places with `baton apply`", r.site, t.NodeName(id))
		}
		if err := reshape.CanSpare(t, leader, id); err != nil {
			if leader == nil && !r.back {
				err = fmt.Errorf("%w. If a restarted node only waits for the lost one, you need neither: "+
					"move the lost one with `baton apply --at-once`, as docs/guides/recover.md says under \"A shard has stopped\"", err)
			}
			return nil, err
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
	for _, site := range model.StatusOf(t, status.Shards).Sites {
		if len(r.to) == 0 && site.NodesUp > 0 {
			hosts = append(hosts, deploy.HostsAt(t, site.Name)...)
		}
	}
	return hosts, nil
}
