package scenario

import (
	"slices"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

// Reshape changes the running federation with `baton apply`. A field that is zero stays as it is.
type Reshape struct {
	Lease                     time.Duration
	GroundShards, PlaneShards int
	AddressPool, Replicas     int
	Added, Retired            []session.CoreID
}

// AddedCore is a core that a reshape adds.
type AddedCore struct {
	Ground bool
	Number int // in its name
}

// added returns a core that a reshape adds, or nil for any other.
func (f Federation) added(c session.CoreID) *AddedCore {
	if i := int(c) - int(f.FirstAdded); i >= 0 && i < len(f.Added) {
		return &f.Added[i]
	}
	return nil
}

// CoreIDs lists every ground core and plane that the federation has at any time.
func (f Federation) CoreIDs() []session.CoreID {
	return append(coreRange(1, f.Cores()), coreRange(int(f.FirstAdded), int(f.FirstAdded)+len(f.Added)-1)...)
}

// coresOfKind lists those of them that are on the ground, or the others, in the order of their names.
func (f Federation) coresOfKind(ground bool) []session.CoreID {
	return slices.DeleteFunc(f.CoreIDs(), func(c session.CoreID) bool { return f.IsGround(c) != ground })
}

// inService leaves out the cores that the events read so far retire.
func (r *reader) inService(cores []session.CoreID) []session.CoreID {
	return slices.DeleteFunc(slices.Clone(cores), func(c session.CoreID) bool { return slices.Contains(r.retired, c) })
}

func (r *reader) reshape(n *node) Action {
	var a Reshape
	shards := r.between(1, federation.MaxShards)
	r.read(n, fields{
		"lease":        into(&a.Lease, r.atLeast(federation.MinLease)),
		"address_pool": into(&a.AddressPool, r.between(1, maxAddresses/maxGrownPools)),
		"ground":       func(n *node) { r.recount(n, &a, true) },
		"planes":       func(n *node) { r.recount(n, &a, false) },
		"shards": func(n *node) {
			r.read(n, fields{"ground": into(&a.GroundShards, shards), "plane": into(&a.PlaneShards, shards)})
		},
		"replicas": into(&a.Replicas, r.between(1, federation.MaxReplicas)),
	})
	addresses := r.Federation.AddressPool
	for _, e := range r.Events {
		if earlier, ok := e.Action.(Reshape); ok {
			addresses = max(addresses, earlier.AddressPool)
		}
	}
	switch {
	case a.Lease == 0 && !a.ChangesLayout():
		r.fail(n, "reshape: nothing would change")
	case a.AddressPool != 0 && a.AddressPool < addresses:
		r.fail(n, "reshape: a ground core's addresses can only grow")
	case a.Replicas != 0 && slices.ContainsFunc(r.Groups, func(g Group) bool { return g.Access == NR }):
		r.fail(n, "reshape: `replicas` cannot change beside `access: nr`")
	}
	return a
}

// maxGrownPools is how many pools of the size that a reshape may ask for fit among the lab's addresses.
const maxGrownPools = 16

// ChangesLayout reports whether it changes more than the lease.
func (a Reshape) ChangesLayout() bool {
	return a.GroundShards+a.PlaneShards+a.AddressPool+a.Replicas+len(a.Added)+len(a.Retired) > 0
}

// recount adds cores of one kind, or retires the last, so that there are as many as n says.
func (r *reader) recount(n *node, a *Reshape, ground bool) {
	f, wanted := &r.Federation, r.between(1, maxCoresOfKind)(n)
	have := r.inService(f.coresOfKind(ground))
	switch {
	case wanted == len(have):
	case r.Orbit != nil || slices.ContainsFunc(r.Groups, func(g Group) bool { return g.Access == NR }):
		r.fail(n, "reshape: the lab cannot change `%s` beside `orbit` or `access: nr`", n.name)
	case wanted < len(have):
		a.Retired = append(a.Retired, have[wanted:]...)
		r.retired = append(r.retired, have[wanted:]...)
	default:
		for range wanted - len(have) {
			a.Added = append(a.Added, f.FirstAdded+session.CoreID(len(f.Added)))
			f.Added = append(f.Added, AddedCore{ground, len(f.coresOfKind(ground)) + 1})
		}
	}
}

// checkReshapeOrder refuses a change of the layout whose place in time may not be its place in the list, by which cores are named.
func (r *reader) checkReshapeOrder(n *node, e Event) {
	changes := func(e Event) bool {
		a, reshapes := e.Action.(Reshape)
		return reshapes && a.ChangesLayout()
	}
	late := slices.ContainsFunc(r.Events, func(earlier Event) bool {
		return changes(earlier) && (earlier.At > e.At || earlier.Triggered || e.Triggered)
	})
	if changes(e) && (late || e.Times > 1) {
		r.fail(n, "reshape: list those that change more than the lease once each, in the order of their `at`")
	}
}

// LastCore returns the highest id of the cores between which the storm moves phones.
func (s *Storm) LastCore() session.CoreID {
	last := s.From
	for _, leg := range s.Legs {
		last = max(last, leg.To)
	}
	return last
}

// shortenNotices has no core told of a move before the reshape that adds one of its ends.
func (c *compiler) shortenNotices() {
	for _, step := range c.Steps {
		a, _ := step.Action.(Reshape)
		for i := 0; len(a.Added) > 0 && i < len(c.Storms); i++ {
			if s := &c.Storms[i]; slices.Contains(a.Added, s.LastCore()) {
				s.Notice = min(s.Notice, max(s.Opens-step.At-time.Millisecond, 0))
			}
		}
	}
}
