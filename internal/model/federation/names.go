package federation

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	"baton/internal/base/fanout"
	"baton/internal/model/session"
)

// hostPattern wants a letter in the last label, so that a mistyped IPv4 address is no name.
var hostPattern = regexp.MustCompile(`^([a-zA-Z0-9_-]+\.)*[a-zA-Z][a-zA-Z0-9-]*\.?$`)

// writtenNode is a Node as the file has it, where an address may have a name for its host.
type writtenNode struct {
	Address     writtenAddress `yaml:"address"`
	Listen      *netip.Addr    `yaml:"listen,omitempty"` // the library takes any Addr for empty
	API         string         `yaml:"api,omitempty"`
	Site        string         `yaml:"site,omitempty"`
	Retire      bool           `yaml:"retire,omitempty"`
	Incarnation uint32         `yaml:"incarnation,omitempty"`
	MovedFrom   *Node          `yaml:"moved_from,omitempty"`
}

type writtenAddress struct {
	host    string
	address netip.AddrPort
}

func (a writtenAddress) MarshalText() ([]byte, error) {
	return []byte((&Node{Address: a.address, Host: a.host}).Reached()), nil
}

func (a *writtenAddress) UnmarshalText(text []byte) error {
	host, portText, splitErr := net.SplitHostPort(string(text))
	port, portErr := strconv.ParseUint(portText, 10, 16)
	addr, addrErr := netip.ParseAddr(host)
	if splitErr != nil || portErr != nil || addrErr != nil && !hostPattern.MatchString(host) {
		return fmt.Errorf("node address %.80q is not an IPv4 address or a name, and a port up to 65535", text)
	}
	if addrErr != nil {
		a.host, addr = host, Nowhere
	}
	a.address = netip.AddrPortFrom(addr, uint16(port))
	return nil
}

// MarshalYAML writes a node's name, and not what that stood for.
func (n Node) MarshalYAML() (any, error) {
	w := writtenNode{writtenAddress{n.Host, n.Address}, nil, n.API, n.Site, n.Retire, n.Incarnation, n.MovedFrom}
	if n.Listen.IsValid() {
		w.Listen = &n.Listen
	}
	return w, nil
}

// UnmarshalYAML is the inverse of MarshalYAML.
func (n *Node) UnmarshalYAML(decode func(any) error) error {
	var w writtenNode
	err := decode(&w)
	*n = Node{Address: w.Address.address, Host: w.Address.host, API: w.API, Site: w.Site, Retire: w.Retire, Incarnation: w.Incarnation, MovedFrom: w.MovedFrom}
	if w.Listen != nil {
		n.Listen = *w.Listen
	}
	return err
}

// Nowhere is the address of a name that has not been resolved. No socket of Baton's may
// send to a broadcast address, so the node is simply out of reach.
var Nowhere = netip.AddrFrom4([4]byte{255, 255, 255, 255})

// Bound returns the UDP address that the node listens on.
func (n *Node) Bound() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(n.Listen, n.Address.Addr()), n.Address.Port())
}

// CheckBound fails while the node has no address to listen on. A socket that was bound to Nowhere would stay deaf after the name had come back.
func (n *Node) CheckBound() error {
	if n.Bound().Addr() == Nowhere {
		return fmt.Errorf("its own name, %s, does not resolve", n.Host)
	}
	return nil
}

// CheckBound also fails if the node would listen where the other machines cannot reach it.
func (t *Topology) CheckBound(id session.NodeID) error {
	n := t.Node(id)
	if n.Listen.IsValid() {
		return nil
	}
	return cmp.Or(n.CheckBound(), t.checkNotLoopback(n))
}

// checkNotLoopback fails if a node's name leads to loopback in a federation that spans machines. Many installers give a machine's own name such an address.
func (t *Topology) checkNotLoopback(n *Node) error {
	spans := slices.ContainsFunc(t.Nodes(), func(id session.NodeID) bool {
		other := t.Node(id).Address.Addr()
		return !other.IsLoopback() && other != Nowhere
	})
	if !spans || n.Host == "" || n.Host == "localhost" || !n.Address.Addr().IsLoopback() {
		return nil
	}
	return fmt.Errorf("on this machine %s leads to the loopback address %v, which other machines cannot reach; correct it in /etc/hosts", n.Host, n.Address.Addr())
}

// BoundAPI returns the TCP address that the node's API listens on. One on loopback stays there.
func (n *Node) BoundAPI(api Endpoint) string {
	if n.Listen.IsValid() && !api.Loopback {
		api.Host = n.Listen.String()
	}
	return api.Address()
}

// Resolver looks up names, as net.DefaultResolver does.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

const lookupLimit = 3 * time.Second

// Resolve returns t with the addresses that its names have now, or t itself if nothing differs.
// A name that fails keeps the address that it has in last, so that a name server's
// outage cuts nobody off. The error lists those names, and the topology is good all the same.
func (t *Topology) Resolve(ctx context.Context, resolver Resolver, last *Topology) (*Topology, error) {
	known := map[string]netip.Addr{}
	for _, id := range last.Nodes() {
		known[last.Node(id).Host] = last.Node(id).Address.Addr()
	}
	var hosts []string
	for _, id := range t.Nodes() {
		hosts = append(hosts, t.Node(id).Host)
	}
	slices.Sort(hosts)
	hosts = slices.DeleteFunc(slices.Compact(hosts), func(host string) bool { return host == "" })

	ctx, cancel := context.WithTimeout(ctx, lookupLimit)
	defer cancel()
	found, failures := fanout.Try(hosts, func(host string) ([]netip.Addr, error) { return resolver.LookupNetIP(ctx, "ip4", host) })
	for i, host := range hosts {
		if failures[i] != nil {
			failures[i] = fmt.Errorf("%s does not resolve", host)
			continue
		}
		// A name server may shuffle several addresses, and the node must not move with that.
		known[host] = slices.MinFunc(found[i], loopbackLast).Unmap()
	}
	resolved := t.withAddresses(known)
	for _, id := range resolved.Nodes() {
		if i, named := slices.BinarySearch(hosts, resolved.Node(id).Host); named && resolved.Node(id).Address.Addr().IsLoopback() {
			failures[i] = cmp.Or(failures[i], resolved.checkNotLoopback(resolved.Node(id)))
		}
	}
	return resolved, errors.Join(failures...)
}

func loopbackLast(a, b netip.Addr) int {
	switch {
	case a.IsLoopback() == b.IsLoopback():
		return a.Compare(b)
	case a.IsLoopback():
		return 1
	}
	return -1
}

func (t *Topology) withAddresses(byHost map[string]netip.Addr) *Topology {
	resolved := t
	for _, id := range t.Nodes() {
		n := t.Node(id)
		addr, known := byHost[n.Host]
		if n.Host == "" || !known || addr == n.Address.Addr() {
			continue
		}
		if resolved == t {
			resolved = new(*t)
			resolved.File = t.Clone()
		}
		resolved.Node(id).Address = netip.AddrPortFrom(addr, n.Address.Port())
	}
	return resolved
}

// Clone returns a copy whose nodes may be changed.
func (f File) Clone() File {
	f.Cores, f.Partners = slices.Clone(f.Cores), slices.Clone(f.Partners)
	for i := range f.Cores {
		c := &f.Cores[i]
		c.Shards = slices.Clone(c.Shards)
		for s := range c.Shards {
			c.Shards[s].Nodes = slices.Clone(c.Shards[s].Nodes)
		}
	}
	return f
}

// Reached returns the host and port at which others reach the node, by name if it has one.
func (n *Node) Reached() string {
	return net.JoinHostPort(cmp.Or(n.Host, n.Address.Addr().String()), strconv.Itoa(int(n.Address.Port())))
}
