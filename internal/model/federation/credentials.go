package federation

import (
	"fmt"
	"slices"
	"strings"

	"baton/internal/base/yamlfile"
	"baton/internal/model/session"
)

// Credential says which of a node's certificates are good. A node that has no entry has serial zero.
type Credential struct {
	Node    string `yaml:"node" json:"node"`
	Serial  uint32 `yaml:"serial" json:"serial"`                       // certificates with a lower one are refused
	Revoked bool   `yaml:"revoked,omitempty" json:"revoked,omitempty"` // all are refused, and nothing is sent to the node
	// API says that the serial holds for the API's certificate too. Earlier releases did not renew that.
	API bool `yaml:"api,omitempty" json:"api,omitempty"`
	// LastRevoked is the Serial of an edge's latest revocation, once a renewal has ended that. See Topology.RevokedAt.
	LastRevoked uint32 `yaml:"last_revoked,omitempty" json:"last_revoked,omitempty"`
}

func (t *Topology) indexCredentials() error {
	t.credentials = map[session.NodeID]Credential{}
	for i, c := range t.Credentials {
		id, err := t.NodeNamed(c.Node)
		if err != nil {
			return yamlfile.At(err, "credentials", i)
		}
		if t.credentials[id].Node != "" {
			return yamlfile.At(fmt.Errorf("%s is listed twice", c.Node), "credentials", i)
		}
		if edge := t.Identity(id); edge != id {
			return yamlfile.At(fmt.Errorf("%s has the credentials of %s", c.Node, t.NodeName(edge)), "credentials", i)
		}
		holders := []session.NodeID{id}
		if t.Core(id.Core()).hasTwoMembers() {
			holders = append(holders, id.Shard().Node(1))
		}
		for _, holder := range holders {
			t.credentials[holder] = c
		}
		if c.Revoked {
			t.revoked = append(t.revoked, holders...)
		}
	}
	return nil
}

// Credential returns a node's entry. The members of a pair have one, since each holds all the keys of the other.
func (t *Topology) Credential(id session.NodeID) Credential {
	c := t.credentials[id]
	c.Node = t.NodeName(t.Identity(id))
	return c
}

// Revoked reports whether a node is shut out. It is asked for every datagram, of a list that is nearly always empty.
func (t *Topology) Revoked(id session.NodeID) bool { return slices.Contains(t.revoked, id) }

// SerialOf returns the least serial that a node's certificate may have.
func (t *Topology) SerialOf(id session.NodeID) uint32 { return t.credentials[id].Serial }

// RevokedAt returns the Serial of an edge's latest revocation, or zero. A thief may have any secret that it was given under a lower one.
func (t *Topology) RevokedAt(edge session.NodeID) uint32 {
	c := t.credentials[edge]
	if c.Revoked {
		return c.Serial
	}
	return c.LastRevoked
}

// Renewed returns a node's entry after a renewal.
func (t *Topology) Renewed(id session.NodeID, serial uint32) Credential {
	c := Credential{Node: t.NodeName(t.Identity(id)), Serial: serial, API: true}
	if t.Is(id.Core(), Edge) { // so no file below level 4 has the key
		c.LastRevoked = t.RevokedAt(id)
	}
	return c
}

// EndsCredentials reports whether some that were issued are good no longer, so that not only members may have the members' key.
func (t *Topology) EndsCredentials() bool {
	return len(t.Credentials) > 0 || slices.ContainsFunc(t.Cores, func(c Core) bool { return c.Kind == Retired })
}

// Admits reports whether a node may take part with a certificate of that serial.
func (t *Topology) Admits(id session.NodeID, serial uint32) bool {
	return t.Node(id) != nil && !t.Revoked(id) && serial >= t.credentials[id].Serial
}

// SetCredential replaces a node's entry, in a list of f's own. The order is by name, so that equal files have equal text.
func (f *File) SetCredential(c Credential) {
	f.Credentials = slices.DeleteFunc(slices.Clone(f.Credentials), func(old Credential) bool { return old.Node == c.Node })
	if c != (Credential{Node: c.Node}) {
		before := slices.IndexFunc(f.Credentials, func(other Credential) bool { return other.Node > c.Node })
		if before < 0 {
			before = len(f.Credentials)
		}
		f.Credentials = slices.Insert(f.Credentials, before, c)
	}
}

// keepsOut fails if t would let in a certificate that old refuses.
func (t *Topology) keepsOut(old *Topology) error {
	for _, id := range t.Nodes() {
		was, is := old.credentials[id], t.credentials[id]
		if was != is && old.Node(id) != nil && (is.Serial <= was.Serial || t.Revision == old.Revision) {
			return fmt.Errorf("the credentials of %s cannot change by hand: use `baton credentials`", t.NodeName(id))
		}
	}
	return nil
}

// dropCredentials removes the entries of the nodes whose names begin so.
func (f *File) dropCredentials(prefix string) {
	f.Credentials = slices.DeleteFunc(slices.Clone(f.Credentials), func(of Credential) bool { return strings.HasPrefix(of.Node, prefix) })
}

// WithRevokedIn is WithRevoked for another file's list, if that file is of the same federation.
func (t *Topology) WithRevokedIn(other *Topology) *Topology {
	if other.Fingerprint() != t.Fingerprint() {
		return t
	}
	return t.WithRevoked(other.Credentials)
}

// WithSerialsIn is WithRevokedIn, and takes the other file's renewals too.
func (t *Topology) WithSerialsIn(other *Topology) *Topology {
	if other.Fingerprint() != t.Fingerprint() {
		return t
	}
	return t.WithSerials(other.Credentials)
}

// WithSerials is WithRevoked, and takes the list's renewals too.
func (t *Topology) WithSerials(list []Credential) *Topology {
	for _, c := range list {
		if id, err := t.NodeNamed(c.Node); err == nil && c.Serial > t.credentials[id].Serial {
			t = t.withCredential(c)
		}
	}
	return t.WithRevoked(list)
}

func (t *Topology) withCredential(c Credential) *Topology {
	next := *t
	next.SetCredential(c)
	next.revoked = nil
	_ = next.indexCredentials() // every name is a node's, and is listed once
	return &next
}

// WithRevoked returns t with the revocations in a list that it has neither taken nor ended by a later renewal. It is t itself if there are none.
func (t *Topology) WithRevoked(list []Credential) *Topology {
	for _, c := range list {
		if !c.Revoked || slices.Contains(t.Credentials, c) {
			continue
		}
		id, err := t.NodeNamed(c.Node)
		had := t.credentials[id]
		if err != nil || had.Serial > c.Serial || had.Serial == c.Serial && had.Revoked {
			continue
		}
		t = t.withCredential(c)
	}
	return t
}
