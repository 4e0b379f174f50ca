package federation

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

const maxDiameterPeers = 256

// Diameter makes ground nodes the HSS and the policy function of the IMS.
type Diameter struct {
	Listen []DiameterListener `yaml:"listen,omitempty"` // the ground nodes that take Diameter
	Peers  []DiameterPeer     `yaml:"peers,omitempty"`  // up to 256 CSCFs; any other is refused
}

// DiameterListener is where one node does.
type DiameterListener struct {
	Node string         `yaml:"node"` // the name of a ground node
	At   netip.AddrPort `yaml:"at"`   // a TCP address and port of its machine
}

// ListenerOf returns where a node takes Diameter, which is not valid if it takes none.
func (d *Diameter) ListenerOf(node string) netip.AddrPort {
	if i := slices.IndexFunc(d.Listen, func(l DiameterListener) bool { return l.Node == node }); i >= 0 {
		return d.Listen[i].At
	}
	return netip.AddrPort{}
}

// CSCFRole says what a Diameter peer may ask.
type CSCFRole string

// The roles.
const (
	PCSCF CSCFRole = "pcscf"
	ICSCF CSCFRole = "icscf"
	SCSCF CSCFRole = "scscf"
)

// DiameterPeer is a CSCF.
type DiameterPeer struct {
	Host        string     `yaml:"host"`                   // its Origin-Host
	Role        CSCFRole   `yaml:"role"`                   // pcscf, which may use Rx; icscf, which may look subscribers up; or scscf, which may also get their IMS keys
	Address     netip.Addr `yaml:"address"`                // the address that it connects from
	URI         string     `yaml:"uri,omitempty"`          // scscf: its SIP URI, which it gives as Server-Name
	Certificate string     `yaml:"certificate,omitempty"`  // the SHA-256 fingerprint of its TLS certificate; it then speaks TLS, as must all at its address
	TrustedLink bool       `yaml:"trusted_link,omitempty"` // true lets it speak in clear from beyond loopback, as over IPsec or a private network
}

// SCSCF returns the name under which homes store an S-CSCF. It follows from the host, so it outlasts edits of the list.
func (p *DiameterPeer) SCSCF() session.SCSCF {
	return session.SCSCF(crc32.ChecksumIEEE([]byte(strings.ToLower(p.Host))) | 1)
}

// Fingerprint returns the bytes of Certificate, which may be written with colons.
func (p *DiameterPeer) Fingerprint() []byte {
	digest, err := hex.DecodeString(strings.ReplaceAll(p.Certificate, ":", ""))
	if err != nil {
		return nil
	}
	return digest
}

// Has reports whether some peer has a role.
func (d *Diameter) Has(role CSCFRole) bool {
	return slices.ContainsFunc(d.Peers, func(p DiameterPeer) bool { return p.Role == role })
}

// SCSCFNamed returns a listed S-CSCF, or nil.
func (d *Diameter) SCSCFNamed(name session.SCSCF) *DiameterPeer {
	for i := range d.Peers {
		if p := &d.Peers[i]; p.Role == SCSCF && p.SCSCF() == name {
			return p
		}
	}
	return nil
}

// IMSDomain returns the home domain that a USIM derives from its IMSI (TS 23.003 13.2). It is the Diameter realm too.
func (f *File) IMSDomain() string {
	return fmt.Sprintf("ims.mnc%03s.mcc%s.3gppnetwork.org", f.MNC, f.MCC)
}

// OriginHost returns a node's name in Diameter.
func (t *Topology) OriginHost(id session.NodeID) string { return t.NodeName(id) + "." + t.IMSDomain() }

func (d *Diameter) empty() bool { return len(d.Listen) == 0 && len(d.Peers) == 0 }

func (t *Topology) checkDiameter() error {
	d := &t.Access.IMS.Diameter
	switch {
	case (len(d.Listen) == 0) != (len(d.Peers) == 0):
		return errors.New("diameter needs both listen and peers")
	case len(d.Peers) > maxDiameterPeers:
		return yamlfile.At(fmt.Errorf("%d peers are more than the most, %d", len(d.Peers), maxDiameterPeers), "peers")
	}
	for i, l := range d.Listen {
		name := l.Node
		coreName, _, _ := strings.Cut(name, ".")
		// Only the core is checked: a shard's nodes leave the file by themselves once it has been emptied.
		if core := t.CoreNamed(coreName); core == nil || !slices.Contains(t.Grounds, core.ID) || !nodeNamePattern.MatchString(name) {
			return yamlfile.At(fmt.Errorf("%q is not the name of a ground node, such as ground-1.0.2", name), "listen", i)
		}
		if !l.At.Addr().Is4() || l.At.Port() == 0 || l.At != d.ListenerOf(name) {
			return yamlfile.At(fmt.Errorf("%s needs one IPv4 address and port, such as 192.0.2.10:3868", name), "listen", i)
		}
	}
	for i := range d.Peers {
		if err := t.checkDiameterPeer(&d.Peers[i], d.Peers[:i]); err != nil {
			return yamlfile.At(fmt.Errorf("the peer %q: %w", d.Peers[i].Host, err), "peers", i)
		}
	}
	for i, l := range d.Listen {
		if err := t.checkBesideAPI(l); err != nil {
			return yamlfile.At(err, "listen", i)
		}
	}
	return nil
}

// checkBesideAPI fails if a listener would take its node's API's port, or needs a certificate that the API does not have.
func (t *Topology) checkBesideAPI(l DiameterListener) error {
	id, err := t.NodeNamed(l.Node)
	if err != nil {
		return nil //nolint:nilerr // its shard has been emptied
	}
	api, err := ParseEndpoint(t.Node(id).API)
	if err != nil {
		return nil //nolint:nilerr // it has no API
	}
	sameHost := l.At.Addr().IsUnspecified() || l.At.Addr().String() == api.Host
	speaksTLS := func(p DiameterPeer) bool { return p.Certificate != "" }
	switch {
	case sameHost && strconv.Itoa(int(l.At.Port())) == api.Port:
		return fmt.Errorf("%s serves its API at port %s; give Diameter another, such as 3868", l.Node, api.Port)
	case !api.TLS && slices.ContainsFunc(t.Access.IMS.Diameter.Peers, speaksTLS):
		return fmt.Errorf("a peer with a certificate needs TLS, which %s lacks while its api is on loopback; write that as https://%s", l.Node, api.Address())
	}
	return nil
}

var (
	nodeNamePattern     = regexp.MustCompile(`^[^.]+\.\d+\.\d$`)
	diameterHostPattern = regexp.MustCompile(`^[A-Za-z0-9.-]{1,255}$`)
	sipURIPattern       = regexp.MustCompile(`^sips?:[!-~]{1,250}$`)
)

func (t *Topology) isPhones(a session.Address) bool {
	allocated, _ := t.Allocated(a)
	return t.AnchorOf(allocated) != 0
}

func (t *Topology) checkDiameterPeer(p *DiameterPeer, earlier []DiameterPeer) error {
	switch {
	case !diameterHostPattern.MatchString(p.Host):
		return errors.New("host must be a host name")
	case p.Role != PCSCF && p.Role != ICSCF && p.Role != SCSCF:
		return errors.New("role must be pcscf, icscf or scscf")
	case !isMachine(p.Address):
		return errors.New("address must be the IPv4 address that it connects from")
	case t.isPhones(session.AddressOf(p.Address)):
		return errors.New("a phone could get its address")
	case p.Role == SCSCF && !sipURIPattern.MatchString(p.URI):
		return errors.New("an scscf needs its uri, such as sip:192.0.2.60:6060")
	case p.Role != SCSCF && p.URI != "":
		return errors.New("only an scscf has a uri")
	case p.Certificate != "" && len(p.Fingerprint()) != sha256.Size:
		return errors.New("certificate must be the 64 hex digits that `openssl x509 -fingerprint -sha256` prints")
	case p.Certificate == "" && !p.TrustedLink && !p.Address.IsLoopback():
		return errors.New("give its certificate, or set trusted_link if nobody else can send from its address or read its traffic")
	}
	for _, other := range earlier {
		switch {
		case other.SCSCF() == p.SCSCF():
			return fmt.Errorf("its host cannot be told from %q; give it another", other.Host)
		case other.Address == p.Address && (other.Certificate == "") != (p.Certificate == ""):
			return fmt.Errorf("it shares an address with %q, so both or neither need a certificate", other.Host)
		}
	}
	return nil
}
