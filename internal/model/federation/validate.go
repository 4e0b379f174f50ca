package federation

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"baton/internal/base/yamlfile"
)

// Limits of a federation.
const (
	MinLease    = 5 * time.Second
	MaxReplicas = 7
	MaxWeight   = 400_000 // so that the weights of all cores add up within 32 bits
	MaxShards   = 256
	MaxCores    = 9999 // a SUCI's routing indicator has four digits
)

var (
	mccPattern  = regexp.MustCompile(`^\d{3}$`)
	mncPattern  = regexp.MustCompile(`^\d{2,3}$`)
	namePattern = regexp.MustCompile(`^[a-z][a-z0-9-]*$`)
)

func (f *File) validate() error {
	switch {
	case f.Format == 0:
		return fmt.Errorf("it lacks `format: %d`, so it is not a whole federation file", Format)
	case f.Format != Format:
		return yamlfile.At(fmt.Errorf("federation file format %d is unknown; this build reads format %d", f.Format, Format), "format")
	case !mccPattern.MatchString(f.MCC):
		return yamlfile.At(fmt.Errorf("mcc %q must have 3 digits; keep leading zeros", f.MCC), "mcc")
	case !mncPattern.MatchString(f.MNC):
		return yamlfile.At(fmt.Errorf("mnc %q must have 2 or 3 digits; keep leading zeros", f.MNC), "mnc")
	case f.Lease < MinLease:
		return yamlfile.At(fmt.Errorf("lease %v is below the least, %v", f.Lease, MinLease), "lease")
	case f.Bundle < 0 || f.Bundle > MaxBundle:
		return yamlfile.At(fmt.Errorf("bundle %v must be from 0 to %v", f.Bundle, MaxBundle), "bundle")
	case len(f.Cores) > MaxCores:
		return yamlfile.At(fmt.Errorf("%d cores are more than the most, %d", len(f.Cores), MaxCores), "cores")
	}
	if err := f.validateLevel(); err != nil {
		return yamlfile.At(err, "level")
	}
	names, addresses := map[string]bool{}, map[writtenAddress]bool{}
	var grounds []*Core
	for i := range f.Cores {
		c := &f.Cores[i]
		if int(c.ID) != i+1 {
			return yamlfile.At(fmt.Errorf("core %q has id %d in place %d; ids count from 1 in order, so add new cores last", c.Name, c.ID, i+1), "cores", i, "id")
		}
		if names[c.Name] {
			return yamlfile.At(fmt.Errorf("two cores are named %q", c.Name), "cores", i, "name")
		}
		names[c.Name] = true
		if err := c.validate(addresses, grounds); err != nil {
			return yamlfile.At(fmt.Errorf("core %q: %w", c.Name, err), "cores", i)
		}
		if err := f.validateCapacity(c); err != nil {
			return yamlfile.At(fmt.Errorf("core %q: %w", c.Name, err), "cores", i, "capacity")
		}
		if c.Kind == Ground {
			grounds = append(grounds, c)
		}
	}
	if len(grounds) == 0 {
		return errors.New("a federation needs at least one ground core")
	}
	return cmp.Or(f.validateSites(), f.validateEdges(), f.validateLayout(), f.validateOrbitalPlanes(), f.validateDestinations(), f.validatePartners())
}

func (c *Core) validate(addresses map[writtenAddress]bool, grounds []*Core) error {
	switch {
	case !namePattern.MatchString(c.Name):
		return yamlfile.At(errors.New("a name is lower-case letters, digits and hyphens"), "name")
	case c.Retire && !c.Kind.Serves():
		return yamlfile.At(errors.New("only a plane or a ground core can be retired"), "retire")
	case c.Kind == Retired && len(c.Shards)+len(c.Routes) > 0:
		return yamlfile.At(errors.New("to retire a plane, leave its kind and add `retire: true`"), "kind")
	case c.Kind == Retired:
		return nil
	case !c.Kind.Serves() && !c.Kind.Stateless():
		return yamlfile.At(fmt.Errorf("kind %q is not ground, plane, gateway or edge", c.Kind), "kind")
	case len(c.Shards) == 0 || len(c.Shards) > MaxShards:
		return yamlfile.At(fmt.Errorf("it has %d shards; it must have 1 to %d", len(c.Shards), MaxShards), "shards")
	case c.Weight < 0 || c.Weight > MaxWeight:
		return yamlfile.At(fmt.Errorf("weight %d must be from 1 to %d", c.Weight, MaxWeight), "weight")
	case c.Kind != Gateway && len(c.Routes) > 0:
		return yamlfile.At(errors.New("only a gateway has routes"), "routes")
	case c.Kind != Ground && len(c.MorePools) > 0:
		return yamlfile.At(errors.New("only a ground core has pools"), "more_pools")
	}
	for s, shard := range c.Shards {
		if shard.Retire && !c.Kind.Serves() {
			return yamlfile.At(errors.New("only the shards of a plane or a ground core can be retired"), "shards", s, "retire")
		}
		if len(shard.Nodes) == 0 && !shard.Retire || len(shard.Nodes) > MaxReplicas {
			err := fmt.Errorf("a shard has %d nodes; it must have 1 to %d", len(shard.Nodes), MaxReplicas)
			if retired := slices.IndexFunc(shard.Nodes, func(n Node) bool { return n.Retire }); retired >= 0 {
				return yamlfile.At(fmt.Errorf("%w. Write the new node in place of this retired one", err), "shards", s, "nodes", retired)
			}
			return yamlfile.At(err, "shards", s)
		}
		for r, n := range shard.Nodes {
			if n.Retire && !c.Kind.Stateless() {
				return yamlfile.At(errors.New("only a gateway's nodes and edges can be retired singly"), "shards", s, "nodes", r, "retire")
			}
			if err := n.validate(addresses); err != nil {
				return yamlfile.At(err, "shards", s, "nodes", r)
			}
		}
	}
	if removed := c.Kind == Ground && c.Retire && len(c.ShardIDs()) == 0; !removed && !slices.ContainsFunc(c.Shards, func(s Shard) bool { return !s.Retire }) {
		return yamlfile.At(errors.New("it needs a shard that is not to be retired: append one, or retire the core instead"), "shards")
	}
	for i, r := range c.Routes {
		if !r.Addr().Is4() {
			return yamlfile.At(fmt.Errorf("route %v is not IPv4", r), "routes", i)
		}
	}
	return c.validatePools(grounds)
}

func (n Node) validate(addresses map[writtenAddress]bool) error {
	switch {
	case !n.Address.Addr().Is4() || n.Address.Addr().IsUnspecified() || n.Address.Port() == 0:
		return yamlfile.At(fmt.Errorf("node address %q is not the IPv4 address of a machine, and a port", n.Address), "address")
	case n.Listen.IsValid() && (!n.Listen.Is4() || n.Listen.IsUnspecified()):
		return yamlfile.At(fmt.Errorf("listen %v is not the IPv4 address of a machine", n.Listen), "listen")
	case addresses[writtenAddress{n.Host, n.Address}]:
		return yamlfile.At(fmt.Errorf("two nodes have the address %v", n.Address), "address")
	}
	addresses[writtenAddress{n.Host, n.Address}] = true
	if n.API == "" {
		return nil
	}
	_, err := ParseEndpoint(n.API)
	return yamlfile.At(err, "api")
}
