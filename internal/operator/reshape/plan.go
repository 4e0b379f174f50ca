package reshape

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/model"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

// Plan is a change that has been checked.
type Plan struct {
	Lines   []string         // what will be done, for the operator
	Awaited []session.NodeID // nodes that must become ready, besides those that the change starts

	from, wish *federation.Topology
	founded    []session.CoreID // new cores, whose shards get a first start
}

// Plan compares a wish with the file in force, and refuses what cannot be done or would cost a promise. It changes nothing.
func (r *Reshaper) Plan(ctx context.Context, wished *federation.Topology) (*Plan, error) {
	if err := checkMajorities(r.topology(), wished); err != nil { // first, since no node that is to be revoked is asked anything
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	r.Client.Revoking = slices.DeleteFunc(wished.Nodes(), func(id session.NodeID) bool { return !wished.Revoked(id) })
	from, err := r.inForce(ctx, wished)
	if err != nil {
		return nil, err
	}
	wish, err := federation.New(carryOver(from, wished))
	if err != nil {
		return nil, err
	}
	r.Client.Revoking = slices.DeleteFunc(r.Client.Revoking, func(id session.NodeID) bool { return !wish.Revoked(id) })
	p := &Plan{from: from, wish: wish}
	for _, c := range wish.Cores {
		enrolled := func(id session.NodeID) bool {
			return id.Core() == c.ID && deploy.Enrolled(r.Machine.Dir, wish.NodeName(id))
		}
		// Nodes that share this directory take a new core from an edit in place, before it has credentials.
		if c.Kind != federation.Retired && (from.Core(c.ID) == nil || r.InPlace && r.neverRan(ctx, wish, &c, enrolled)) {
			p.founded = append(p.founded, c.ID)
		}
	}
	if err := r.check(ctx, p); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if p.describe(); !r.LeaveRetiring {
		p.describeRetiring(r.Abandoned)
	}
	return p, nil
}

// neverRan reports whether a plane has neither credentials here nor a node that answers.
func (r *Reshaper) neverRan(ctx context.Context, t *federation.Topology, c *federation.Core, enrolled func(session.NodeID) bool) bool {
	if c.Kind != federation.Plane || slices.ContainsFunc(t.Nodes(), enrolled) {
		return false
	}
	_, err := r.Client.NodeStatus(ctx, c.ID.Shard(0).Node(0))
	return err != nil
}

// carryOver returns the wish with what earlier steps have recorded, so that one copy can be applied again and again.
func carryOver(from, wish *federation.Topology) federation.File {
	f := wish.Clone()
	f.Revision = from.Revision
	for _, id := range wish.Nodes() {
		if from.Credential(id).Serial > wish.Credential(id).Serial {
			f.SetCredential(from.Credential(id))
		}
	}
	for _, c := range wish.Cores {
		if c.Retire && from.Is(c.ID, federation.Retired) {
			bury(&f, c)
		}
	}
	return f
}

// bury leaves only a plane's id and name in f.
func bury(f *federation.File, c federation.Core) {
	f.Cores[c.ID-1] = federation.Core{ID: c.ID, Name: c.Name, Kind: federation.Retired}
	f.Credentials = slices.DeleteFunc(slices.Clone(f.Credentials), func(of federation.Credential) bool { return strings.HasPrefix(of.Node, c.Name+".") })
}

// afterRetiring returns t without the planes that it asks to have retired.
func afterRetiring(t *federation.Topology) federation.File {
	f := t.Clone()
	for _, c := range t.Cores {
		if c.Retire {
			bury(&f, c)
		}
	}
	return f
}

func (r *Reshaper) check(ctx context.Context, p *Plan) error {
	for _, c := range p.wish.Cores {
		if c.Kind == federation.Retired && p.from.Is(c.ID, federation.Plane) {
			return fmt.Errorf("%s must be drained first: keep its kind and nodes, and add `retire: true`", c.Name)
		}
	}
	next := *p.wish
	next.Revision++
	if err := next.Succeeds(p.from); err != nil {
		return err
	}
	if err := checkMajorities(p.from, p.wish); err != nil {
		return err
	}
	if err := p.wish.CheckOutsidePools(placedAnew(p.from, p.wish)); err != nil {
		return err
	}
	last := afterRetiring(p.wish)
	if _, err := last.Sky(); err != nil {
		return fmt.Errorf("the orbit does not fit the planes that would be left: %w", err)
	}
	for _, name := range r.Abandoned {
		if !slices.ContainsFunc(last.Cores, func(c federation.Core) bool { return c.Name == name && c.Kind == federation.Retired }) {
			return fmt.Errorf("%.70q is to be abandoned, but is no plane with `retire: true`", name)
		}
	}
	for _, shard := range p.wish.GroundShards {
		site := p.wish.CriticalSite(shard)
		if site != 0 && p.from.CriticalSite(shard) == 0 {
			return fmt.Errorf("%s survives the loss of any site now, and would not survive that of %s", p.wish.ShardName(shard), p.wish.SiteName(site))
		}
	}
	for _, id := range p.from.GatewaysInService() {
		for _, route := range p.wish.Core(id.Core()).Routes {
			if p.wish.Node(id).Retire && len(p.wish.GatewayNodes(session.AddressOf(route.Addr()))) == 0 {
				return fmt.Errorf("no gateway node would be left for %v; add another first, or take out the route", route)
			}
		}
	}
	return r.checkShards(ctx, p)
}

func checkMajorities(from, wish *federation.Topology) error {
	for _, shard := range wish.GroundShards {
		if 2*revokedIn(wish, shard) >= wish.Replicas(shard) && revokedIn(wish, shard) > revokedIn(from, shard) {
			return fmt.Errorf("%s would lose its majority, and its subscribers their home. Renew or move one node at a time, or restore a backup", wish.ShardName(shard))
		}
	}
	return nil
}

func revokedIn(t *federation.Topology, shard session.ShardID) (n int) {
	for r := range t.Replicas(shard) {
		if t.Revoked(shard.Node(r)) {
			n++
		}
	}
	return n
}

// checkShards refuses to restart a node that its shard cannot do without, or to drain a plane that does not answer.
func (r *Reshaper) checkShards(ctx context.Context, p *Plan) error {
	restarting := slices.DeleteFunc(restarts(p.from, p.wish), p.from.Revoked)
	retiring := func(c federation.Core) bool { return c.Retire && !r.LeaveRetiring }
	if len(restarting) == 0 && !slices.ContainsFunc(p.wish.Cores, retiring) {
		return nil // a revocation must not wait for the slowest shard
	}
	status, err := r.statusAfterElections(ctx, restarting)
	if err != nil {
		return err
	}
	leaders := status.Leaders()
	for i, id := range restarting {
		if r.InPlace && i > 0 && restarting[i-1].Shard() == id.Shard() {
			return fmt.Errorf("the nodes of %s must move one at a time, and each step rewrites %s; apply a copy of it", p.from.ShardName(id.Shard()), federation.FileName)
		}
		err := CanSpare(p.from, leaders[id.Shard()], id)
		if err != nil && (!errors.Is(err, errShort) || !r.willStartAllOf(p.from, leaders[id.Shard()])) {
			return err
		}
	}
	for _, c := range p.wish.Cores {
		silent := func(s model.ShardStatus) bool { return s.Core == c.Name && s.Leader == nil }
		if retiring(c) && !slices.Contains(r.Abandoned, c.Name) && slices.ContainsFunc(status.Shards, silent) {
			return fmt.Errorf("%[1]s does not answer, and may hold usage that has not reached its homes. Start it, or give that up with --abandon %[1]s", c.Name)
		}
	}
	return nil
}

// statusAfterElections asks a few times while one of the nodes' shards is silent: a run that was killed may just have restarted its leader.
func (r *Reshaper) statusAfterElections(ctx context.Context, nodes []session.NodeID) (status model.Status, err error) {
	for range 4 { // each waits 1.5 s for a shard that is silent
		status, err = r.Client.Status(ctx)
		leaders := status.Leaders()
		if err != nil || !slices.ContainsFunc(nodes, func(id session.NodeID) bool { return leaders[id.Shard()] == nil }) {
			break
		}
	}
	return status, err
}

// willStartAllOf reports whether each node that a leader misses is one that Apply starts.
func (r *Reshaper) willStartAllOf(t *federation.Topology, leader *admin.NodeStatus) bool {
	r.Machine.Topology = t
	for replica, up := range leader.ReplicasUp {
		if !up && !r.starts(leader.Node.Shard().Node(replica)) {
			return false
		}
	}
	return true
}

var errShort = errors.New("another of its nodes is down or catching up")

// CanSpare fails unless a node's shard would serve on without it, and could fill its disk again. leader is nil if the shard is silent.
func CanSpare(t *federation.Topology, leader *admin.NodeStatus, id session.NodeID) error {
	shard := t.ShardName(id.Shard())
	switch {
	case t.Replicas(id.Shard()) < 3:
		return fmt.Errorf("%s cannot spare %s, since it has fewer than three nodes", shard, t.NodeName(id))
	case leader == nil:
		return fmt.Errorf("%s does not answer, and an empty node cannot recover without a majority of it; bring one back, or restore a backup", shard)
	}
	for r := range leader.ReplicasUp {
		if err := leader.Unsound(r); err != nil && r != id.Replica() && leader.Hears(id) {
			return fmt.Errorf("%s cannot spare %s while %w: %s %w", shard, t.NodeName(id), errShort, t.NodeName(id.Shard().Node(r)), err)
		}
	}
	return nil
}

// restarts lists the nodes, other than gateways, that need a new process to get from one file to the other.
func restarts(from, to *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(servers(to), func(id session.NodeID) bool {
		return from.Node(id) == nil || to.Revoked(id) || !moves(from, to, id) && from.Credential(id) == to.Credential(id)
	})
}

// placedAnew lists the nodes that are new or have moved.
func placedAnew(from, to *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(to.Nodes(), func(id session.NodeID) bool { return from.Node(id) != nil && !moves(from, to, id) })
}

func moves(from, to *federation.Topology, id session.NodeID) bool {
	was, is := from.Node(id), to.Node(id)
	return was.Reached() != is.Reached() || was.Listen != is.Listen || was.API != is.API
}

// servers lists the nodes of ground cores and planes.
func servers(t *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return t.Is(id.Core(), federation.Gateway) })
}

func (p *Plan) describe() {
	from, wish := p.from, p.wish
	line := func(format string, args ...any) { p.Lines = append(p.Lines, fmt.Sprintf(format, args...)) }
	switch {
	case wish.Lease > from.Lease:
		line("Lengthen the lease from %v to %v.", from.Lease, wish.Lease)
	case wish.Lease < from.Lease:
		line("Shorten the lease from %v to %v. The homes honour those already given, for up to %[1]v more.", from.Lease, wish.Lease)
	}
	if from.Turn() != wish.Turn() {
		line("Change the bundle from %v to %v, for each node from its next restart.", from.Turn(), wish.Turn())
	}
	if from.Unmarked != wish.Unmarked {
		line("Change unmarked to %v.", wish.Unmarked)
	}
	if !from.TopUpsKnownFrom.Equal(wish.TopUpsKnownFrom) {
		line("Change top_ups_known_from. A top-up that the restored backup includes would count again, if it is no longer refused.")
	}
	if !reflect.DeepEqual(from.Orbit, wish.Orbit) {
		line("Change the orbit.")
	}
	for _, c := range wish.Cores {
		switch was := from.Core(c.ID); {
		case slices.Contains(p.founded, c.ID):
			line("Add the %s %s.", c.Kind, c.Name)
		case was != nil && !slices.Equal(was.Routes, c.Routes):
			line("Change the routes of %s from %v to %v.", c.Name, was.Routes, c.Routes)
		}
	}
	for _, id := range wish.Nodes() {
		p.describeGateway(id)
		switch {
		case from.Node(id) == nil || from.Credential(id) == wish.Credential(id):
		case wish.Revoked(id):
			line("Revoke the credentials of %s.", wish.NodeName(id))
		case wish.Is(id.Core(), federation.Gateway):
			line("Renew the credentials of %s. It is shut out until you restart it with them.", wish.NodeName(id))
		default:
			line("Renew the credentials of %s, and restart it.", wish.NodeName(id))
		}
		site := wish.SiteName(wish.Site(id))
		switch {
		case from.Node(id) == nil:
		case moves(from, wish, id):
			line("Move %s from %s to %s.", wish.NodeName(id), place(from, id), place(wish, id))
		case from.SiteName(from.Site(id)) != site:
			line("Count %s as at the site %q.", wish.NodeName(id), site)
		}
	}
}

func (p *Plan) describeRetiring(abandoned []string) {
	for _, c := range p.wish.Cores {
		switch {
		case c.Retire && slices.Contains(abandoned, c.Name):
			p.Lines = append(p.Lines, fmt.Sprintf("Retire %s as it is: its calls drop, and the usage that it holds is lost.", c.Name))
		case c.Retire:
			p.Lines = append(p.Lines, fmt.Sprintf("Retire %s: hand its sessions over, wait for its usage, and remove it.", c.Name))
		}
	}
}

// describeGateway says whether a node of a gateway core that exists comes into service, or leaves it.
func (p *Plan) describeGateway(id session.NodeID) {
	was, is, name := slices.Contains(p.from.GatewaysInService(), id), slices.Contains(p.wish.GatewaysInService(), id), p.wish.NodeName(id)
	switch {
	case is && !was && !slices.Contains(p.founded, id.Core()):
		p.Lines = append(p.Lines, fmt.Sprintf("Add the gateway node %[1]s. It takes its share when you run `baton gateway %[1]s`.", name))
	case was && !is:
		p.Lines = append(p.Lines, fmt.Sprintf("Retire the gateway node %s. Stop it once the data network no longer routes to it.", name))
	}
}

func place(t *federation.Topology, id session.NodeID) string {
	text := t.Node(id).Reached()
	if t.Node(id).API != "" && t.Node(id).API != text {
		text += " (API " + t.Node(id).API + ")"
	}
	if t.Node(id).Site != "" {
		text += " at " + t.Node(id).Site
	}
	return text
}
