package federation

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"time"

	"baton/internal/model/session"
)

// Limits of a federation.
const (
	MinLease    = 5 * time.Second
	MaxReplicas = 7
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
	case f.Format != Format:
		return fmt.Errorf("federation file format %d is unknown; this build reads format %d", f.Format, Format)
	case !mccPattern.MatchString(f.MCC) || !mncPattern.MatchString(f.MNC):
		return fmt.Errorf("mcc %q must have 3 digits and mnc %q 2 or 3; quote them to keep leading zeros", f.MCC, f.MNC)
	case f.Lease < MinLease:
		return fmt.Errorf("lease %v is below the least, %v", f.Lease, MinLease)
	case f.Bundle < 0 || f.Bundle > MaxBundle:
		return fmt.Errorf("bundle %v must be from 0 to %v", f.Bundle, MaxBundle)
	case len(f.Cores) > MaxCores:
		return fmt.Errorf("%d cores are more than the most, %d", len(f.Cores), MaxCores)
	}
	names, addresses := map[string]bool{}, map[netip.AddrPort]bool{}
	var grounds []*Core
	for i := range f.Cores {
		c := &f.Cores[i]
		if int(c.ID) != i+1 {
			return fmt.Errorf("core %q has id %d in place %d; ids count from 1 in order, so add new cores last", c.Name, c.ID, i+1)
		}
		if names[c.Name] {
			return fmt.Errorf("two cores are named %q", c.Name)
		}
		names[c.Name] = true
		if err := c.validate(addresses, grounds); err != nil {
			return fmt.Errorf("core %q: %w", c.Name, err)
		}
		if c.Kind == Ground {
			grounds = append(grounds, c)
		}
	}
	if len(grounds) == 0 {
		return errors.New("a federation needs at least one ground core")
	}
	return f.validateSites()
}

func (c *Core) validate(addresses map[netip.AddrPort]bool, grounds []*Core) error {
	switch {
	case !namePattern.MatchString(c.Name):
		return errors.New("a name is lower-case letters, digits and hyphens")
	case c.Kind != Ground && c.Kind != Plane && c.Kind != Gateway:
		return fmt.Errorf("kind %q is not ground, plane or gateway", c.Kind)
	case len(c.Shards) == 0 || len(c.Shards) > MaxShards:
		return fmt.Errorf("it has %d shards; it must have 1 to %d", len(c.Shards), MaxShards)
	}
	for _, s := range c.Shards {
		if len(s.Nodes) == 0 || len(s.Nodes) > MaxReplicas {
			return fmt.Errorf("a shard has %d nodes; it must have 1 to %d", len(s.Nodes), MaxReplicas)
		}
		for _, n := range s.Nodes {
			if !n.Address.Addr().Is4() || n.Address.Port() == 0 {
				return fmt.Errorf("node address %q is not an IPv4 address and port", n.Address)
			}
			if addresses[n.Address] {
				return fmt.Errorf("two nodes have the address %v", n.Address)
			}
			addresses[n.Address] = true
		}
	}
	for _, r := range c.Routes {
		if !r.Addr().Is4() {
			return fmt.Errorf("route %v is not IPv4", r)
		}
	}
	if c.Kind != Ground {
		return nil
	}
	if !c.Pool.First.Is4() || c.Pool.First.IsUnspecified() || c.Pool.Size == 0 ||
		uint64(session.AddressOf(c.Pool.First))+uint64(c.Pool.Size) > math.MaxUint32 {
		return errors.New("a ground core needs a pool: a first IPv4 address and a size that fits after it")
	}
	for _, other := range grounds {
		if a, b := c.Pool.block(), other.Pool.block(); a.Contains(b.First) || b.Contains(a.First) {
			return fmt.Errorf("its pool overlaps that of %q", other.Name)
		}
	}
	return nil
}
