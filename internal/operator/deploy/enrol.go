package deploy

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/pki"
	"baton/internal/operator/api/access"
)

// A node's credentials hold the only keys to its disk, and nodes/NAME belongs on the node's machine. So that it is missing
// here proves nothing. Credentials are made from nothing only for a node with no disk to open, and otherwise from those in force.

// Change is a step from the federation file in force to another.
type Change struct {
	From, To *federation.Topology // From is nil for a new federation
	Emptied  []session.NodeID     // nodes that, by the operator's word, will start with empty disks
}

func (c Change) adds(id session.NodeID) bool { return c.From == nil || c.From.Node(id) == nil }

// diskless reports whether a node's next start needs none of its earlier storage keys.
func (c Change) diskless(id session.NodeID) bool {
	return c.adds(id) || c.To.Stateless(id) || slices.Contains(c.Emptied, id)
}

// rekeyedFile, among a node's credentials, says that they were made from nothing while a repair had it elsewhere.
// They do not open the disk that it left behind. It goes when the node returns, for which that disk must have gone.
const rekeyedFile = "rekeyed"

// returns reports whether a node goes back to the machine, and perhaps the disk, that a repair took it from.
func (c Change) returns(id session.NodeID) bool {
	return c.From.Node(id).MovedFrom != nil && c.To.Node(id).MovedFrom == nil
}

func (c Change) renews(id session.NodeID) bool {
	return !c.adds(id) && c.To.Credential(id).Serial > c.From.Credential(id).Serial
}

// needsCertificate reports whether a node's API moves to a host that its certificate does not name.
func (c Change) needsCertificate(id session.NodeID) bool {
	was, _ := federation.ParseEndpoint(c.From.Node(id).API) // a node need have none
	is, _ := federation.ParseEndpoint(c.To.Node(id).API)
	return is.TLS && (!was.TLS || was.Host != is.Host)
}

// Check fails if Enrol could not give a node what the change requires of it.
func (c Change) Check(dir string) error {
	for _, id := range c.To.Nodes() {
		if c.To.Revoked(id) || c.diskless(id) {
			continue
		}
		name := c.To.NodeName(id)
		if c.returns(id) && exists(filepath.Join(NodeDir(dir, name), rekeyedFile)) {
			return fmt.Errorf("%[1]s was given new keys while its own were lost, and they do not open the disk that it left behind. "+
				"Move %[2]s away on that machine, and add --empty-disk %[1]s", name, DataDir("", name))
		}
		if !c.renews(id) && !c.needsCertificate(id) {
			continue
		}
		held, err := heldCredentials(dir, c.From, id)
		if err != nil {
			return err
		}
		if held == nil {
			return ErrNotHere(name)
		}
	}
	return nil
}

// ErrNotHere says that a directory lacks a node's credentials, and what to do about it.
func ErrNotHere(nodeName string) error {
	return fmt.Errorf("%[1]s is not here or is out of date, and only it has the keys to that node's disk. Copy it from the node's machine; "+
		"or, if that is lost and the node will start empty, add --empty-disk %[2]s", NodeDir("", nodeName), nodeName)
}

// heldCredentials returns those of a node's credentials in dir, unless later ones have been issued under t.
// A change that was refused may have left some under its name that have another id.
func heldCredentials(dir string, t *federation.Topology, id session.NodeID) (*pki.Credentials, error) {
	if !Enrolled(dir, t.NodeName(id)) {
		return nil, nil
	}
	held, err := pki.Load(durable.CurrentDir(NodeDir(dir, t.NodeName(id))))
	if err != nil {
		return nil, err
	}
	serial := t.Credential(id).Serial
	if t.Revoked(id) && serial > 0 {
		serial-- // a revocation takes a serial, and issues nothing
	}
	if held.Serial < serial || held.Node != t.Identity(id) {
		return nil, nil
	}
	return held, nil
}

// NextSerial returns a serial that shuts out all that a node has been issued, also by a command that was killed before it could publish.
func NextSerial(dir string, t *federation.Topology, id session.NodeID) (uint32, error) {
	serial := t.Credential(id).Serial
	held, err := heldCredentials(dir, t, id)
	if held != nil {
		serial = max(serial, held.Serial)
	}
	return serial + 1, err
}

// Enrolled reports whether dir has a node's credentials.
func Enrolled(dir, nodeName string) bool { return exists(durable.CurrentDir(NodeDir(dir, nodeName))) }

// Enrolment is what Enrol has done.
type Enrolment struct {
	Written []session.NodeID // these got credentials or a TLS certificate
	NotHere []session.NodeID // these were left alone, since their credentials are elsewhere
}

// Enrol gives credentials to the nodes that a change adds or renews, and a TLS certificate to each that needs one.
func Enrol(dir string, c Change) (done Enrolment, err error) {
	if err := c.Check(dir); err != nil {
		return done, err
	}
	authority, err := Authority(dir)
	if err != nil {
		return done, err
	}
	keys, err := LoadHomeKeys(dir)
	if err != nil {
		return done, err
	}
	for _, id := range slices.DeleteFunc(c.To.Nodes(), c.To.Revoked) {
		written, err := c.enrol(dir, authority, keys, id)
		switch {
		case errors.Is(err, errElsewhere):
			done.NotHere = append(done.NotHere, id)
		case err != nil:
			return done, fmt.Errorf("%s: %w", c.To.NodeName(id), err)
		case written:
			done.Written = append(done.Written, id)
		}
	}
	return done, nil
}

var errElsewhere = errors.New("the node's credentials are elsewhere")

func (c Change) enrol(dir string, authority *pki.Authority, keys HomeKeys, id session.NodeID) (written bool, err error) {
	if edge := c.To.Identity(id); edge != id {
		return shareCredentials(dir, c.To, edge, id)
	}
	name, credential, inForce := c.To.NodeName(id), c.To.Credential(id), c.To
	if c.renews(id) {
		inForce = c.From
	}
	held, err := heldCredentials(dir, inForce, id)
	switch {
	case err != nil:
		return false, err
	case held == nil && !c.diskless(id):
		return false, errElsewhere
	case c.adds(id) && !c.To.Stateless(id):
		if err := allowFirstStart(dir, name); err != nil {
			return false, err
		}
	}
	if at := durable.CurrentDir(NodeDir(dir, name)); at != NodeDir(dir, name) { // a renewal was cut short
		if err := durable.Rename(at, NodeDir(dir, name)); err != nil {
			return false, err
		}
	}
	written = held == nil || held.Serial < credential.Serial
	if written {
		credentials, err := authority.Reissue(id, credential.Serial)
		if err != nil {
			return false, err
		}
		if c.To.Is(id.Core(), federation.Ground) {
			credentials.HomeKey, credentials.BackupKey = keys.Home, keys.Backup
		}
		if err := c.setStorageKeys(authority, credentials, held); err != nil {
			return false, err
		}
		if err := saveCredentials(NodeDir(dir, name), credentials, held == nil && c.To.Node(id).MovedFrom != nil); err != nil {
			return false, err
		}
	}
	if mark := filepath.Join(NodeDir(dir, name), rekeyedFile); !c.adds(id) && c.returns(id) && exists(mark) {
		if err := durable.Remove(mark); err != nil {
			return false, err
		}
	}
	certified, err := certify(dir, NodeDir(dir, name), c.To.Node(id).API, c.To.OriginHost(id), credential)
	return written || certified, err
}

// shareCredentials gives an edge's second member those of its first, which has been enrolled. So a takeover is no more to a core than a restart.
func shareCredentials(dir string, t *federation.Topology, edge, member session.NodeID) (written bool, err error) {
	shared, err := Credentials(dir, t.NodeName(edge))
	if err != nil {
		return false, err
	}
	held, err := heldCredentials(dir, t, member)
	if err != nil || held != nil && held.Certificate.Equal(shared.Certificate) {
		return false, err
	}
	return true, saveCredentials(NodeDir(dir, t.NodeName(member)), shared, false)
}

// setStorageKeys gives a node its next storage key, and those that open its disk if any are held.
// Two directories can each issue credentials of one serial, and neither can tell whose the node runs with. So these keys are derived.
func (c Change) setStorageKeys(authority *pki.Authority, issued, held *pki.Credentials) (err error) {
	if c.From == nil { // only one directory founds a federation
		return nil
	}
	occasion := pki.KeysLost
	if c.adds(issued.Node) {
		occasion = pki.Joining
	} else if c.renews(issued.Node) {
		occasion = pki.Renewal
	}
	issued.StorageKey, err = authority.StorageKey(issued.Node, issued.Serial, occasion)
	if err != nil || held == nil {
		return err
	}
	madeElsewhere, err := authority.StorageKey(held.Node, held.Serial, pki.KeysLost)
	issued.FormerStorageKeys = slices.Compact(append(held.FormerStorageKeys, held.StorageKey, madeElsewhere))
	return err
}

// saveCredentials makes the node's directory appear, or change, whole or not at all. It keeps the API's certificate.
func saveCredentials(nodeDir string, credentials *pki.Credentials, rekeyed bool) error {
	draft := nodeDir + ".new"
	if err := os.RemoveAll(draft); err != nil {
		return err
	}
	if err := durable.MkdirAll(draft, 0o700); err != nil {
		return err
	}
	for _, name := range []string{access.CertificateFile, access.KeyFile} {
		text, err := os.ReadFile(filepath.Join(nodeDir, name))
		if err == nil {
			err = durable.WriteFile(filepath.Join(draft, name), text, 0o600)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if rekeyed || exists(filepath.Join(nodeDir, rekeyedFile)) {
		if err := writeMark(filepath.Join(draft, rekeyedFile)); err != nil {
			return err
		}
	}
	if err := credentials.Save(draft); err != nil {
		return err
	}
	if exists(nodeDir) {
		if err := durable.KeepAccess(draft, nodeDir); err != nil {
			return err
		}
	}
	return durable.ReplaceDir(draft, nodeDir)
}
