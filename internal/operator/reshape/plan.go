package reshape

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
)

// Plan is a change that has been checked.
type Plan struct {
	Lines   []string         // what will be done, for the operator
	Awaited []session.NodeID // nodes that must become ready, besides those that the change starts
	// ShutsOut says that it ends some credentials, or that a node is revoked. It is not done until the gateways have the file too.
	ShutsOut bool

	from, wish *federation.Topology
	founded    []session.CoreID // new cores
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
	wish, err := carryOver(from, wished)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	r.Client.Revoking = slices.DeleteFunc(r.Client.Revoking, func(id session.NodeID) bool { return !wish.Revoked(id) })
	p := &Plan{from: from, wish: wish}
	p.ShutsOut = len(r.Client.Revoking) > 0 || !slices.Equal(from.Credentials, wish.Credentials)
	for _, c := range wish.Cores {
		if c.Kind != federation.Retired && from.Core(c.ID) == nil {
			p.founded = append(p.founded, c.ID)
		}
	}
	if err := r.admitCopy(p, wished.Revision); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := r.check(ctx, p); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	p.describe()
	if !r.LeaveRetiring {
		p.describeLayout(r.Abandoned, r.Removed)
		p.describeRetiring(r.Abandoned)
		p.describeRehoming()
		p.describeReanchoring()
	}
	return p, nil
}

// carryOver returns the wish with what earlier steps have recorded, so that one copy can be applied again and again.
func carryOver(from, wish *federation.Topology) (*federation.Topology, error) {
	f := wish.Clone()
	f.Revision, f.Level = from.Revision, max(f.Level, from.Level)
	f.RaiseIncarnations(from)
	f.KeepPairAddresses(from)
	for _, id := range wish.Nodes() {
		if from.Credential(id).Serial > wish.Credential(id).Serial {
			f.SetCredential(from.Credential(id))
		}
	}
	for _, c := range wish.Cores {
		if c.Retire && from.Is(c.ID, federation.Retired) {
			f.BuryCore(c.ID)
			continue
		}
		for s, shard := range c.Shards {
			if (shard.Retire || c.Retire) && from.Gone(c.ID.Shard(s)) {
				f.BuryShard(c.ID.Shard(s))
			}
		}
	}
	f.KeepOrbitalPlanes(from)
	f.InheritIMSRanges(&from.File, time.Now())
	if err := f.Announce(from); err != nil {
		return nil, err
	}
	return federation.New(f)
}

// afterRetiring returns t without the planes that it asks to have retired.
func afterRetiring(t *federation.Topology) federation.File {
	f := t.Clone()
	for _, c := range t.Cores {
		if c.Retire && c.Kind == federation.Plane {
			f.BuryCore(c.ID)
		}
	}
	return f
}

// retiredIn names the planes that a file has retired, and the shards that it has or asks to.
func retiredIn(f *federation.File) (names []string) {
	for _, c := range f.Cores {
		if c.Kind == federation.Retired {
			names = append(names, c.Name)
		}
		for s, shard := range c.Shards {
			if shard.Retire {
				names = append(names, fmt.Sprintf("%s.%d", c.Name, s))
			}
		}
	}
	return names
}

func (r *Reshaper) check(ctx context.Context, p *Plan) error {
	for _, c := range p.wish.Cores {
		if c.Kind == federation.Retired && p.from.Is(c.ID, federation.Plane) {
			return fmt.Errorf("%s must be drained first: keep its kind and nodes, and add `retire: true`", c.Name)
		}
	}
	for _, shard := range shardsOf(p.from) {
		if p.wish.Gone(shard) {
			return fmt.Errorf("%s must be drained first: keep its nodes, and add `retire: true`", p.from.ShardName(shard))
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
	if err := p.wish.CheckNewAddresses(&p.from.File, time.Now()); err != nil {
		return err
	}
	if err := r.checkLayout(p); err != nil {
		return err
	}
	if err := checkOrder(p.from, p.wish); err != nil {
		return err
	}
	last := afterRetiring(p.wish)
	if _, err := last.Sky(); err != nil {
		return fmt.Errorf("the orbit does not fit the planes that would be left: %w", err)
	}
	if err := r.checkCover(p); err != nil {
		return err
	}
	if err := r.checkRemovals(p); err != nil {
		return err
	}
	for _, name := range r.Abandoned {
		if !slices.Contains(retiredIn(&last), name) {
			return fmt.Errorf("%.70q is to be abandoned, but is no plane with `retire: true`, nor such a shard", name)
		}
	}
	for _, shard := range p.wish.GroundShards {
		site := p.wish.CriticalSite(shard)
		if site != 0 && p.from.Replicas(shard) > 0 && p.from.CriticalSite(shard) == 0 {
			return fmt.Errorf("%s survives the loss of any site now, and would not survive that of %s", p.wish.ShardName(shard), p.wish.SiteName(site))
		}
	}
	if err := r.checkReanchoring(p); err != nil {
		return err
	}
	if err := r.checkRehoming(ctx, p); err != nil {
		return err
	}
	if err := r.checkLevel(ctx, p.from, p.wish); err != nil {
		return err
	}
	if err := r.checkGatewayChanges(ctx, p.from, p.wish); err != nil {
		return err
	}
	if err := r.checkPartners(ctx, p); err != nil {
		return err
	}
	if err := r.checkRevocations(ctx, p); err != nil {
		return err
	}
	if err := (deploy.Change{From: p.from, To: p.wish, Emptied: r.Emptied}).Check(r.Machine.Dir); err != nil {
		return err
	}
	return r.checkShards(ctx, p)
}

// restarts lists the nodes, other than gateways and edges, that need a new process to get from one file to the other.
func restarts(from, to *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(servers(to), func(id session.NodeID) bool { return !needsRestart(from, to, id) })
}

func needsRestart(from, to *federation.Topology, id session.NodeID) bool {
	edge := from.Identity(id)
	readdressed := from.IsMember(id) && to.IsMember(id) && from.MeshAddress(edge) != to.MeshAddress(edge) && to.Replicas(edge.Shard()) == federation.MaxMembers
	return from.Node(id) != nil && !to.Revoked(id) && (moves(from, to, id) || readdressed || from.Credential(id) != to.Credential(id))
}

// placedAnew lists the nodes that are new or have moved.
func placedAnew(from, to *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(to.Nodes(), func(id session.NodeID) bool { return from.Node(id) != nil && !moves(from, to, id) })
}

func moves(from, to *federation.Topology, id session.NodeID) bool {
	was, is := from.Node(id), to.Node(id)
	return was.Reached() != is.Reached() || was.Listen != is.Listen || was.API != is.API || was.Incarnation != is.Incarnation
}

// servers lists the nodes of ground cores and planes.
func servers(t *federation.Topology) []session.NodeID {
	return slices.DeleteFunc(t.Nodes(), func(id session.NodeID) bool { return t.Stateless(id) })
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
	if from.Level != wish.Level {
		line("Raise the level from %d to %d. The earlier release cannot run afterwards.", from.LevelInForce(), wish.LevelInForce())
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
	if !reflect.DeepEqual(from.AccessOrDefault(), wish.AccessOrDefault()) {
		line("Change access, for the gNBs and UEs that connect from now on.")
	}
	for _, partner := range wish.Partners {
		switch was := from.PartnerNamed(partner.Name); {
		case was == nil:
			line("Add the partner %s, of the network %s. It can never be renamed or removed.", partner.Name, partner.Network())
		case *was != partner:
			line("Change the agreement with %s, for its subscribers that register from now on. Those that have been here keep their plans.", partner.Name)
		}
	}
	for i, list := range wish.Destinations.Lists() {
		if was := from.Destinations.Lists()[i].Prefixes; !slices.Equal(was, list.Prefixes) {
			line("Change the %s destinations from %v to %v.", list.Name, was, list.Prefixes)
		}
	}
	for _, c := range wish.Cores {
		switch was := from.Core(c.ID); {
		case slices.Contains(p.founded, c.ID) && c.Kind == federation.Edge:
			line("Add the edge %[1]s. It serves when you run `baton up %[1]s` on its machine.", c.Name)
		case slices.Contains(p.founded, c.ID):
			line("Add the %s %s.", c.Kind, c.Name)
		case from.EdgeOf(c.ID.Shard(0).Node(0)) != nil && c.Shards[0].Nodes[0].Retire:
			line("Retire the edge %s.", c.Name)
		case len(from.Members(c.ID.Shard(0).Node(0))) == 1 && len(wish.Members(c.ID.Shard(0).Node(0))) > 1:
			line("Give %[1]s a second node. `baton up %[1]s` starts each on its machine.", c.Name)
		case len(from.Members(c.ID.Shard(0).Node(0))) > len(wish.Members(c.ID.Shard(0).Node(0))):
			line("Retire the second node of %s, which then has no mirror.", c.Name)
		case was != nil && !slices.Equal(was.Routes, c.Routes):
			line("Change the routes of %s from %v to %v.", c.Name, was.Routes, c.Routes)
		case was != nil && !reflect.DeepEqual(from.EdgeOf(c.ID.Shard(0).Node(0)), wish.EdgeOf(c.ID.Shard(0).Node(0))):
			line("Change the settings of %s. It takes its gNBs at once; restart it for another core or address.", c.Name)
		}
		if was := from.Core(c.ID); was != nil && c.Kind != federation.Retired && was.Capacity != c.Capacity {
			line("Change the capacity of %s to %v. Calls that it has admitted go on.", c.Name, c.Capacity)
		}
	}
	for _, id := range wish.Nodes() {
		p.describeGateway(id)
		switch {
		case from.Node(id) == nil || from.Credential(id) == wish.Credential(id):
		case wish.Revoked(id):
			line("Revoke the credentials of %s.", wish.NodeName(id))
		case wish.Stateless(id):
			line("Renew the credentials of %s. Start it with them.", wish.NodeName(id))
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
		case c.Retire && len(c.ShardIDs()) == 0:
		case c.Retire && c.Kind == federation.Ground:
			p.Lines = append(p.Lines, fmt.Sprintf("Retire %s: hand its sessions over, and move its subscribers and its addresses to other cores.", c.Name))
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
