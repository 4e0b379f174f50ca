package federation

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"go4.org/netipx"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// A session has one allocated address. The addresses of its IMS and emergency PDU sessions are at the same offset in two other
// ranges. Edges and gateways turn them into the allocated one as a packet comes in, and back as it goes out, so cores know of neither.
//
//	an address of   exchanges packets with
//	the pools       anything but the two below
//	the IMS         the IMS's hosts, and other IMS addresses
//	an emergency    the emergency destinations

// The names of the two further data networks (GSMA NG.114).
const (
	IMSName = "ims"
	SOSName = "sos"
)

const maxPCSCFs = 4

var (
	defaultIMSAddresses = netip.MustParsePrefix("10.64.0.0/10")
	defaultSOSAddresses = netip.MustParsePrefix("10.128.0.0/10")
)

// IMS gives standard UEs a PDU session towards the carrier's IMS, beside their data. It is off unless it lists a P-CSCF.
type IMS struct {
	PCSCF              []netip.Addr   `yaml:"pcscf,omitempty"`               // up to 4 P-CSCFs; those that are emergency destinations are for emergency sessions
	Hosts              []netip.Prefix `yaml:"hosts,omitempty"`               // further prefixes that IMS sessions reach, such as media relays
	Addresses          *netip.Prefix  `yaml:"addresses,omitempty"`           // the addresses of IMS sessions; one prefix of this length must hold every pool (default 10.64.0.0/10)
	EmergencyAddresses *netip.Prefix  `yaml:"emergency_addresses,omitempty"` // the addresses of emergency sessions, under the same rule (default 10.128.0.0/10)
	Diameter           Diameter       `yaml:"diameter,omitempty"`            // the nodes and CSCFs that speak Cx and Rx
}

// HasIMS reports whether UEs may have IMS sessions.
func (f *File) HasIMS() bool { return len(f.Access.IMS.PCSCF) > 0 }

// AllHosts returns the P-CSCFs and the further hosts.
func (s *IMS) AllHosts() []netip.Prefix {
	all := slices.Clone(s.Hosts)
	for _, a := range s.PCSCF {
		all = append(all, netip.PrefixFrom(a, a.BitLen()))
	}
	return all
}

type imsIndex struct {
	derivations derivations
	hosts       addressSet
	pcscfs      []session.Address // of IMS sessions
	rx          bool
}

// HasRx reports whether a P-CSCF says which packets of IMS sessions are voice.
func (t *Topology) HasRx() bool { return t.ims.rx }

// IsSignalling reports whether a packet in the federation is between an IMS session and its P-CSCF, and is not voice.
func (t *Topology) IsSignalling(tagged, voice bool, far session.Address) bool {
	return tagged && !voice && slices.Contains(t.ims.pcscfs, far)
}

// AddressIn returns the address that a session has in a network. Without an IMS it has only one.
func (t *Topology) AddressIn(n session.Network, allocated session.Address) session.Address {
	return allocated ^ t.ims.derivations[n].flip
}

// BlockIn is AddressIn for a block of a pool.
func (t *Topology) BlockIn(n session.Network, b Block) Block {
	return Block{t.AddressIn(n, b.First), b.Size}
}

// Allocated returns the address from which another is derived, and that one's network. Any other is returned as it is.
func (t *Topology) Allocated(a session.Address) (session.Address, session.Network) {
	for n := session.IMS; n < session.NetworkCount; n++ {
		if d := &t.ims.derivations[n]; d.block.Contains(a) && t.AnchorOf(a^d.flip) != 0 {
			return a ^ d.flip, n
		}
	}
	return a, session.Internet
}

// NetworkFacing returns the network of a tagged packet, by the address at its other end. It reports false if no such packet is allowed.
func (t *Topology) NetworkFacing(far session.Address) (session.Network, bool) {
	if t.ExemptionOf(far) == session.Emergency {
		return session.SOS, t.HasIMS()
	}
	return session.IMS, t.HasIMS() && (t.ims.hosts.has(far) || t.AnchorOf(far) != 0)
}

// Enter gives a packet from a UE or from the data network the form that it has in the federation, and returns its network.
// It reports false, and changes nothing, if the packet would cross between networks.
func (t *Topology) Enter(ip session.Packet) (session.Network, bool) {
	if ip.Tagged() || !t.HasIMS() {
		return session.Internet, !ip.Tagged()
	}
	source, from := t.Allocated(ip.Source())
	destination, to := t.Allocated(ip.Destination())
	n, host := from, destination
	if from == session.Internet {
		n, host = to, source
	}
	switch {
	case n == session.Internet:
		return n, true
	case from != session.Internet && to != session.Internet:
		if from != session.IMS || to != session.IMS {
			return n, false
		}
	default:
		if facing, ok := t.NetworkFacing(host); !ok || facing != n || t.AnchorOf(host) != 0 {
			return n, false
		}
	}
	ip.Readdress(source, destination, true)
	return n, true
}

// Leave undoes Enter, for a packet of a network.
func (t *Topology) Leave(ip session.Packet, n session.Network) {
	if !ip.Tagged() {
		return
	}
	derive := func(a session.Address) session.Address {
		if t.AnchorOf(a) == 0 {
			return a
		}
		return t.AddressIn(n, a)
	}
	ip.Readdress(derive(ip.Source()), derive(ip.Destination()), false)
}

// indexIMS also checks the setting, which needs the pools and the destinations.
func (t *Topology) indexIMS() error {
	s := &t.Access.IMS
	switch {
	case !t.HasIMS() && len(s.Hosts) == 0 && s.Addresses == nil && s.EmergencyAddresses == nil && s.Diameter.empty():
		return nil
	case !t.HasIMS() || len(s.PCSCF) > maxPCSCFs || slices.ContainsFunc(s.PCSCF, func(a netip.Addr) bool { return !isMachine(a) }):
		return yamlfile.At(fmt.Errorf("pcscf must be from 1 to %d IPv4 addresses", maxPCSCFs), "pcscf")
	case len(t.PCSCFsOf(session.IMS)) == 0:
		return yamlfile.At(errors.New("every pcscf is an emergency destination; list one for other calls too"), "pcscf")
	case len(s.Hosts) > MaxDestinations:
		return yamlfile.At(fmt.Errorf("%d hosts are more than the most, %d", len(s.Hosts), MaxDestinations), "hosts")
	case strings.EqualFold(t.Access.DNN, IMSName) || strings.EqualFold(t.Access.DNN, SOSName):
		return fmt.Errorf("the dnn %q is the IMS's; give the data network another name", t.Access.DNN)
	}
	var pools netipx.IPSetBuilder
	for _, r := range t.Ranges() {
		if r.Size > 0 {
			pools.AddRange(r.Block().IPRange())
		}
	}
	inPools, _ := pools.IPSet() // the ranges have been checked
	for _, host := range s.AllHosts() {
		if err := t.checkIMSHost(host, inPools); err != nil {
			return err
		}
	}
	t.ims.hosts, t.ims.rx = newAddressSet(s.AllHosts()), s.Diameter.Has(PCSCF)
	for _, a := range t.PCSCFsOf(session.IMS) {
		t.ims.pcscfs = append(t.ims.pcscfs, session.AddressOf(a))
	}
	ims, sos := *cmp.Or(s.Addresses, &defaultIMSAddresses), *cmp.Or(s.EmergencyAddresses, &defaultSOSAddresses)
	if ims.Overlaps(sos) {
		return fmt.Errorf("the addresses %v and the emergency_addresses %v overlap", ims, sos)
	}
	if err := t.derive(session.IMS, ims, inPools); err != nil {
		return yamlfile.At(fmt.Errorf("addresses %v: %w", ims, err), "addresses")
	}
	if err := t.derive(session.SOS, sos, inPools); err != nil {
		return yamlfile.At(fmt.Errorf("emergency_addresses %v: %w", sos, err), "emergency_addresses")
	}
	if err := t.checkDiameter(); err != nil {
		return yamlfile.At(err, "diameter")
	}
	return nil
}

// PCSCFsOf returns the P-CSCFs that a network's sessions are told.
func (t *Topology) PCSCFsOf(n session.Network) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(t.Access.IMS.PCSCF), func(a netip.Addr) bool {
		facing, _ := t.NetworkFacing(session.AddressOf(a))
		return facing != n
	})
}

func (t *Topology) checkIMSHost(host netip.Prefix, pools *netipx.IPSet) error {
	routes := func(r route) bool { return r.prefix.Bits() <= host.Bits() && r.prefix.Overlaps(host) }
	switch {
	case !host.Addr().Is4() || host != host.Masked():
		return fmt.Errorf("the host %v is not an IPv4 prefix such as 192.0.2.0/24", host)
	case pools.OverlapsPrefix(host):
		return fmt.Errorf("%v is in a pool; the IMS must be on the data network", host)
	case !slices.ContainsFunc(t.routes, routes):
		return fmt.Errorf("no gateway has a route to %v", host)
	}
	return nil
}

// derive puts a network's addresses in a prefix. No pool may lie outside the one that it mirrors, so adding a pool changes no address.
func (t *Topology) derive(n session.Network, in netip.Prefix, pools *netipx.IPSet) error {
	if !in.Addr().Is4() || in != in.Masked() || in.Bits() == 0 {
		return errors.New("it is not an IPv4 prefix such as 10.64.0.0/10")
	}
	if pools.OverlapsPrefix(in) {
		return errors.New("it overlaps a pool; choose another")
	}
	ranges := pools.Ranges()
	if len(ranges) == 0 {
		return nil
	}
	first, last := ranges[0].From(), ranges[len(ranges)-1].To()
	mirrored := netip.PrefixFrom(first, in.Bits()).Masked()
	if !mirrored.Contains(last) {
		return fmt.Errorf("the pools run from %v to %v, which no /%d holds; choose a wider prefix", first, last, in.Bits())
	}
	t.ims.derivations[n] = derivationOf(first, in)

	others := t.machines()
	for _, r := range t.Ranges() {
		if r.Size == 0 {
			continue
		}
		derived := t.BlockIn(n, r.Block())
		if err := CheckRoutable([]Range{{First: derived.First.Addr(), Size: derived.Size}}); err != nil {
			return err
		}
		if i := slices.IndexFunc(others, func(p netip.Prefix) bool { return derived.IPRange().Overlaps(netipx.RangeOfPrefix(p)) }); i >= 0 {
			return fmt.Errorf("a phone could get an address in %v, which the file gives to a node or a server; choose another", others[i])
		}
	}
	return nil
}

// machines returns the addresses of every node and server in the file.
func (f *File) machines() []netip.Prefix {
	all, single := slices.Concat(f.Access.IMS.AllHosts(), f.Destinations.Emergency, f.Destinations.Free), slices.Clone(f.Access.DNS)
	for _, c := range f.Cores {
		for _, shard := range c.Shards {
			for _, n := range shard.Nodes {
				single = append(single, n.Addresses()...)
			}
		}
	}
	for _, a := range single {
		all = append(all, netip.PrefixFrom(a, a.BitLen()))
	}
	return all
}
