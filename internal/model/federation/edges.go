package federation

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"slices"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// An edge is a core of kind Edge with one node, or two (see pairs.go), so it is named, enrolled, revoked and reached on the mesh as any node is.
// To its gNBs it is an AMF, an SMF and a UPF. To the core that it stands in front of, it is their UEs' phones.

// The standard ports of NGAP (TS 38.412 clause 7) and GTP-U (TS 29.281 clause 4.4.2).
const (
	NGAPPort = 38412
	GTPPort  = 2152
)

// MaxGNBs is the most that one edge takes.
const MaxGNBs = 256

// Limits of Access.
const (
	MaxTAC = 0xfffffd // 0 and 0xfffffe are reserved (TS 23.003 clause 19.4.2.3)
	MinMTU = 576
	MaxMTU = session.MTU
)

// Access is what every edge tells its gNBs and UEs. It is one for the federation, so that no move causes a registration.
//
// NullScheme lets UEs send their IMSI in clear, as test UEs do by default. It is off because anybody who hears
// the radio then learns who is there. Turn it on for SIMs that lack the home's public key. See journal/edge-process.md.
//
// NullCiphering prefers NEA0, so that a capture of N2 shows the NAS messages. It is off because anybody could read
// them. Turn it on only to find out why a test UE is refused.
//
// UnauthenticatedIMSIs lets a UE with no usable SIM reach the emergency destinations: see standins.go. It is off
// because such a caller cannot be traced, and some countries forbid it. Turn it on where the law asks for it. See journal/emergency.md.
type Access struct {
	TAC           uint32       `yaml:"tac,omitempty"`            // the tracking area code (default 1)
	SST           uint8        `yaml:"sst,omitempty"`            // the one slice's type (default 1)
	SD            string       `yaml:"sd,omitempty"`             // the slice's differentiator, in 6 hex digits (default none)
	DNN           string       `yaml:"dnn,omitempty"`            // the data network's name (default internet)
	DNS           []netip.Addr `yaml:"dns,omitempty"`            // up to two DNS servers for UEs (default none)
	MTU           uint16       `yaml:"mtu,omitempty"`            // the MTU that UEs are told (default and at most 1300)
	NullScheme    bool         `yaml:"null_scheme,omitempty"`    // true lets UEs send their IMSI in clear
	NullCiphering bool         `yaml:"null_ciphering,omitempty"` // true leaves NAS unencrypted, so that a capture shows it

	IMS IMS `yaml:"ims,omitempty"` // a second PDU session, towards the carrier's IMS

	UnauthenticatedIMSIs string `yaml:"unauthenticated_imsis,omitempty"` // the first 10 to 14 digits of the IMSIs that are lent to emergency callers with no valid SIM
}

// EdgeConfig says which core an edge stands in front of, and where it meets its gNBs.
type EdgeConfig struct {
	Core string         `yaml:"core"` // the plane or ground core that serves the edge's UEs
	N2   netip.AddrPort `yaml:"n2"`   // the SCTP address and port at which gNBs reach it, usually port 38412
	N3   netip.AddrPort `yaml:"n3"`   // the UDP address and port of its GTP-U tunnels, usually port 2152
	// Address is a pointer, since the library takes any AddrPort for empty.
	Address *netip.AddrPort `yaml:"address,omitempty"` // with two nodes: the UDP address and port at which cores reach the active one (default: n3's address, and the first node's port)
	// SCTPOverUDP is a UDP port at N2's address. With one, the edge takes SCTP in UDP (RFC 6951), and not in IP. That needs
	// no privilege. It is off because few gNBs can send it. Turn it on for those that do. See journal/sctp.md.
	SCTPOverUDP uint16 `yaml:"sctp_over_udp,omitempty"` // a UDP port at which it takes SCTP in UDP (RFC 6951) instead, which needs no privilege
	GNBs        []GNB  `yaml:"gnbs"`                    // up to 256 gNBs that may connect
}

// GNB is a base station that an edge takes. N2 and N3 authenticate nobody, so its addresses are all that vouches for it.
type GNB struct {
	ID      uint32     `yaml:"id"`                 // the gNB ID of its NG Setup, unique in the federation
	Address netip.Addr `yaml:"address"`            // the address that its SCTP comes from
	N3      netip.Addr `yaml:"n3,omitempty"`       // the address at which its tunnels end (default: the same)
	GTPPort uint16     `yaml:"gtp_port,omitempty"` // the port at which its tunnels end (default 2152)
	Retains bool       `yaml:"retains,omitempty"`  // has no effect; a file of 0.7.0 may have it
}

// SameStation reports whether two entries have one ID and the same addresses.
func (g GNB) SameStation(other GNB) bool {
	return g.ID == other.ID && g.Address == other.Address && g.Tunnel() == other.Tunnel()
}

// Tunnel returns where the gNB's GTP-U tunnels end.
func (g GNB) Tunnel() netip.AddrPort {
	return netip.AddrPortFrom(cmp.Or(g.N3, g.Address), cmp.Or(g.GTPPort, GTPPort))
}

// MarshalYAML leaves out an N3 that is not set. The library takes any Addr for empty.
func (g GNB) MarshalYAML() (any, error) {
	written := struct {
		ID      uint32      `yaml:"id"`
		Address netip.Addr  `yaml:"address"`
		N3      *netip.Addr `yaml:"n3,omitempty"`
		GTPPort uint16      `yaml:"gtp_port,omitempty"`
		Retains bool        `yaml:"retains,omitempty"`
	}{g.ID, g.Address, nil, g.GTPPort, g.Retains}
	if g.N3.IsValid() {
		written.N3 = &g.N3
	}
	return written, nil
}

// Serves reports whether cores of this kind serve phones. Their nodes keep a log, and relay for others.
func (k Kind) Serves() bool { return k == Ground || k == Plane }

// Stateless reports whether nodes of this kind keep no log. They have no leader, need no majority and relay for nobody.
func (k Kind) Stateless() bool { return k == Gateway || k == Edge }

// Stateless reports whether a node is a gateway's or an edge.
func (t *Topology) Stateless(n session.NodeID) bool {
	c := t.Core(n.Core())
	return c != nil && c.Kind.Stateless()
}

// AccessOrDefault returns the file's Access with its defaults filled in.
func (f *File) AccessOrDefault() Access {
	a := f.Access
	a.TAC, a.SST, a.DNN, a.MTU = cmp.Or(a.TAC, 1), cmp.Or(a.SST, 1), cmp.Or(a.DNN, "internet"), cmp.Or(a.MTU, MaxMTU)
	return a
}

// edgeIndex finds the edges that are not retired.
type edgeIndex struct {
	all    []session.NodeID
	cores  map[session.NodeID]session.CoreID
	gnbs   map[uint32]session.NodeID
	radios map[netip.AddrPort]bool
}

func (t *Topology) indexEdges() {
	t.edges = edgeIndex{cores: map[session.NodeID]session.CoreID{}, gnbs: map[uint32]session.NodeID{}, radios: map[netip.AddrPort]bool{}}
	for _, c := range t.Cores {
		if !c.isEdgeInService() {
			continue
		}
		id := c.ID.Shard(0).Node(0)
		t.edges.all = append(t.edges.all, id)
		t.edges.cores[id] = t.CoreNamed(c.Edge.Core).ID
		t.edges.radios[t.MeshAddress(id)] = true
		for _, g := range c.Edge.GNBs {
			t.edges.gnbs[g.ID] = id
		}
	}
}

func (c *Core) isEdgeInService() bool { return c.Kind == Edge && !c.Shards[0].Nodes[0].Retire }

// IsRetiredEdge is false for an edge that this file does not have yet.
func (t *Topology) IsRetiredEdge(n session.NodeID) bool {
	return t.Is(n.Core(), Edge) && !t.Core(n.Core()).isEdgeInService()
}

// Edges returns the edges that are not retired, in file order. The caller must not change the list.
func (t *Topology) Edges() []session.NodeID { return t.edges.all }

// EdgeOf returns an edge's settings, or nil if the node is no edge or is retired.
func (t *Topology) EdgeOf(n session.NodeID) *EdgeConfig {
	if t.CoreOfEdge(n) == 0 {
		return nil
	}
	return t.Core(n.Core()).Edge
}

// CoreOfEdge returns the core that an edge stands in front of, or zero if the node is no edge or is retired.
func (t *Topology) CoreOfEdge(n session.NodeID) session.CoreID { return t.edges.cores[n] }

// EdgesOf returns the edges in front of a core, in file order.
func (t *Topology) EdgesOf(core session.CoreID) []session.NodeID {
	return slices.DeleteFunc(slices.Clone(t.edges.all), func(n session.NodeID) bool { return t.CoreOfEdge(n) != core })
}

// EdgeOfGNB returns the edge that lists a gNB, or zero.
func (t *Topology) EdgeOfGNB(id uint32) session.NodeID { return t.edges.gnbs[id] }

// HasEdgeAt reports whether a phone's radio is the socket of an edge.
func (t *Topology) HasEdgeAt(radio session.Endpoint) bool { return t.edges.radios[radio.AddrPort()] }

// CheckEdgeStays fails if an edge that runs under old needs a new process for t. It takes every other change as it runs.
func (t *Topology) CheckEdgeStays(old *Topology, n session.NodeID) error {
	was, is := old.EdgeOf(n), t.EdgeOf(n)
	if is != nil && (was == nil || was.Core != is.Core || was.N2 != is.N2 || was.N3 != is.N3 || was.SCTPOverUDP != is.SCTPOverUDP || t.Replicas(n.Shard()) != old.Replicas(n.Shard()) ||
		t.Replicas(n.Shard()) == MaxMembers && t.MeshAddress(n) != old.MeshAddress(n)) {
		return fmt.Errorf("%s must be restarted for its new core or addresses", t.NodeName(n))
	}
	return nil
}

// KeepingEdgeOf returns t with an edge as old has it, for a process that has yet to be restarted. It returns old if that edge no longer fits.
func (t *Topology) KeepingEdgeOf(old *Topology, n session.NodeID) *Topology {
	f := t.Clone()
	f.Cores[n.Core()-1] = *old.Core(n.Core())
	if kept, err := New(f); err == nil {
		return kept
	}
	return old
}

var (
	sdPattern  = regexp.MustCompile(`^([0-9a-fA-F]{6})?$`)
	dnnPattern = regexp.MustCompile(`^[a-zA-Z0-9-]{1,62}(\.[a-zA-Z0-9-]{1,62})*$`)
)

func (a Access) validate() error {
	switch {
	case a.TAC > MaxTAC:
		return yamlfile.At(fmt.Errorf("tac %d must be from 1 to %d", a.TAC, MaxTAC), "tac")
	case !sdPattern.MatchString(a.SD):
		return yamlfile.At(fmt.Errorf("sd %.20q must have 6 hex digits", a.SD), "sd")
	case !dnnPattern.MatchString(a.DNN) || len(a.DNN) > 62:
		return yamlfile.At(fmt.Errorf("dnn %.70q must be up to 62 letters, digits, hyphens and dots", a.DNN), "dnn")
	case len(a.DNS) > 2 || slices.ContainsFunc(a.DNS, func(server netip.Addr) bool { return !isMachine(server) }):
		return yamlfile.At(errors.New("dns must be one or two IPv4 addresses"), "dns")
	case a.MTU < MinMTU || a.MTU > MaxMTU:
		return yamlfile.At(fmt.Errorf("mtu %d must be from %d to %d", a.MTU, MinMTU, MaxMTU), "mtu")
	}
	return nil
}

func isMachine(a netip.Addr) bool {
	return a.Is4() && !a.IsUnspecified() && !a.IsMulticast() && a != Nowhere
}

// validateEdges runs after each core has passed Core.validate.
func (f *File) validateEdges() error {
	if err := f.AccessOrDefault().validate(); err != nil {
		return yamlfile.At(err, "access")
	}
	if err := f.validateStandIns(); err != nil {
		return yamlfile.At(err, "access", "unauthenticated_imsis")
	}
	listedBy := map[uint32]string{}
	for i := range f.Cores {
		c := &f.Cores[i]
		if err := f.validateEdge(c, listedBy); err != nil {
			return yamlfile.At(fmt.Errorf("core %q: %w", c.Name, err), "cores", i)
		}
	}
	return nil
}

func (f *File) validateEdge(c *Core, listedBy map[uint32]string) error {
	switch {
	case c.Kind != Edge && c.Edge != nil:
		return yamlfile.At(errors.New("only a core of kind edge has `edge`"), "edge")
	case c.Kind != Edge:
		return nil
	case len(c.Shards) != 1 || len(c.Shards[0].Nodes) > MaxMembers:
		return yamlfile.At(errors.New("an edge has one shard of one or two nodes"), "shards")
	case slices.ContainsFunc(c.Shards[0].Nodes, func(n Node) bool { return n.API != "" }):
		return yamlfile.At(errors.New("an edge has no api; its core speaks for it"), "shards", 0, "nodes")
	case !c.isEdgeInService():
		return nil
	case c.Edge == nil:
		return errors.New("an edge needs `edge`, with its core, n2, n3 and gnbs")
	}
	e := c.Edge
	behind := slices.IndexFunc(f.Cores, func(other Core) bool { return other.Name == e.Core && other.Kind.Serves() })
	switch {
	case behind < 0:
		return yamlfile.At(fmt.Errorf("%.70q is no plane or ground core", e.Core), "edge", "core")
	case f.Cores[behind].Retire:
		return yamlfile.At(fmt.Errorf("%s is to be retired: first hand this edge's UEs over, and add `retire: true` to its node", e.Core), "edge", "core")
	case f.Cores[behind].Shards[0].Retire:
		return yamlfile.At(fmt.Errorf("an edge needs the first shard of %s, so that cannot be retired", e.Core), "edge", "core")
	case len(e.GNBs) > MaxGNBs:
		return yamlfile.At(fmt.Errorf("it has %d gNBs; an edge has %d at most", len(e.GNBs), MaxGNBs), "edge", "gnbs")
	case !isMachine(e.N2.Addr()) || e.N2.Port() == 0:
		return yamlfile.At(fmt.Errorf("n2 must be the IPv4 address of a machine and a port, such as 127.0.0.1:%d", NGAPPort), "edge", "n2")
	case !isMachine(e.N3.Addr()) || e.N3.Port() == 0:
		return yamlfile.At(fmt.Errorf("n3 must be the IPv4 address of a machine and a port, such as 127.0.0.1:%d", GTPPort), "edge", "n3")
	}
	for i, g := range e.GNBs {
		switch {
		case !isMachine(g.Address) || !isMachine(g.Tunnel().Addr()):
			return yamlfile.At(fmt.Errorf("the addresses of gNB %d must be IPv4 addresses of a machine", g.ID), "edge", "gnbs", i)
		case listedBy[g.ID] != "":
			return yamlfile.At(fmt.Errorf("gNB %d is listed by %s already", g.ID, listedBy[g.ID]), "edge", "gnbs", i)
		}
		listedBy[g.ID] = c.Name
	}
	return f.validatePair(c)
}
