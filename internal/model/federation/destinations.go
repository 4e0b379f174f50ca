package federation

import (
	"fmt"
	"net/netip"
	"slices"

	"go4.org/netipx"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

const (
	// MaxDestinations bounds each list of Destinations.
	MaxDestinations = 256
	// widestExempt keeps a slip of the pen from making much of the internet free.
	widestExempt = 16
)

// Destinations lists the addresses whose traffic is treated apart. Phones have these lists too.
type Destinations struct {
	Emergency []netip.Prefix `yaml:"emergency,omitempty"` // prefixes that every phone reaches, unbilled and before all other calls
	Free      []netip.Prefix `yaml:"free,omitempty"`      // prefixes that plans with free destinations reach unbilled
	Voice     []netip.Prefix `yaml:"voice,omitempty"`     // the only prefixes with which plans with listed voice have calls
}

// DestinationList is one of the lists.
type DestinationList struct {
	Name      string
	Prefixes  []netip.Prefix
	Exemption session.Exemption
}

// Lists returns them all, also those that are empty.
func (d *Destinations) Lists() []DestinationList {
	return []DestinationList{{"emergency", d.Emergency, session.Emergency}, {"free", d.Free, session.Free}, {"voice", d.Voice, session.Charged}}
}

// HasEmergency reports whether the operator has named any emergency destination.
func (f *File) HasEmergency() bool { return len(f.Destinations.Emergency) > 0 }

func (f *File) validateDestinations() error {
	for _, list := range f.Destinations.Lists() {
		if len(list.Prefixes) > MaxDestinations {
			return yamlfile.At(fmt.Errorf("%d destinations are more than the most, %d", len(list.Prefixes), MaxDestinations), "destinations", list.Name)
		}
		for i, prefix := range list.Prefixes {
			if err := f.validateDestination(prefix, list.Exemption); err != nil {
				return yamlfile.At(err, "destinations", list.Name, i)
			}
		}
	}
	return nil
}

func (f *File) validateDestination(prefix netip.Prefix, e session.Exemption) error {
	switch {
	case !prefix.Addr().Is4():
		return fmt.Errorf("the destination %v is not IPv4", prefix)
	case prefix != prefix.Masked():
		return fmt.Errorf("the destination %v is unclear: write %v/32 or %v", prefix, prefix.Addr(), prefix.Masked())
	case e == session.Charged:
		return nil
	case prefix.Bits() < widestExempt:
		return fmt.Errorf("the destination %v is wider than a /%d, and all its traffic would go unbilled", prefix, widestExempt)
	}
	routed := false
	for _, c := range f.Cores {
		routed = routed || slices.ContainsFunc(c.Routes, func(r netip.Prefix) bool { return r.Bits() <= prefix.Bits() && r.Overlaps(prefix) })
		if c.Kind == Ground && slices.ContainsFunc(c.Pools(), func(p Pool) bool { return p.Block().IPRange().Overlaps(netipx.RangeOfPrefix(prefix)) }) {
			return fmt.Errorf("the destination %v is in a pool of %s; it must be on the data network", prefix, c.Name)
		}
	}
	if !routed {
		return fmt.Errorf("no gateway has a route to the destination %v", prefix)
	}
	return nil
}

// addressSet is one list, indexed. Every packet's address is looked up, and its first octet rules nearly all of them out.
type addressSet struct {
	firstOctets [256 / 64]uint64
	all         *netipx.IPSet
}

func newAddressSet(prefixes []netip.Prefix) (s addressSet) {
	var b netipx.IPSetBuilder
	for _, p := range prefixes {
		b.AddPrefix(p)
		for octet := int(p.Addr().As4()[0]); octet <= int(netipx.PrefixLastIP(p).As4()[0]); octet++ {
			s.firstOctets[octet/64] |= 1 << (octet % 64)
		}
	}
	s.all, _ = b.IPSet() // the prefixes have been checked
	return s
}

func (s *addressSet) mayHave(a session.Address) bool { return s.firstOctets[a>>30]>>(a>>24%64)&1 != 0 }

func (s *addressSet) has(a session.Address) bool { return s.mayHave(a) && s.all.Contains(a.Addr()) }

type destinationIndex struct{ exempt, emergency, voice addressSet }

func indexDestinations(d *Destinations) destinationIndex {
	return destinationIndex{newAddressSet(slices.Concat(d.Emergency, d.Free)), newAddressSet(d.Emergency), newAddressSet(d.Voice)}
}

// ExemptionOf returns the exemption of the traffic with an address.
func (t *Topology) ExemptionOf(far session.Address) session.Exemption {
	if !t.destinations.exempt.mayHave(far) {
		return session.Charged
	}
	return t.destinations.exemptionOf(far)
}

func (d *destinationIndex) exemptionOf(far session.Address) session.Exemption {
	switch {
	case !d.exempt.has(far):
		return session.Charged
	case d.emergency.has(far):
		return session.Emergency
	}
	return session.Free
}

// CarriesVoice reports whether a plan takes marked packets to or from an address for voice.
func (t *Topology) CarriesVoice(plan *session.Service, far session.Address) bool {
	return !plan.ListedVoice || t.destinations.voice.has(far)
}
