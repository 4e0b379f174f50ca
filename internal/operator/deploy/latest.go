package deploy

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/network/gossip"
	"baton/internal/network/pki"
	"baton/internal/operator/api/access"
)

// A machine's federation.yaml is only where its processes start from. They keep the later revisions that reach them, each in its own directory.

// Stateless is what a gateway or an edge starts with.
type Stateless struct {
	gossip.State
	Node        session.NodeID
	Credentials *pki.Credentials
	DataDir     string
}

func cacheDir(dir, nodeName string) string { return filepath.Join(dir, "cache", nodeName) }

// OpenStateless reads the files of the gateway or edge that pick chooses. dataDir may be empty.
func OpenStateless(dir, dataDir string, pick func(*federation.Topology) (session.NodeID, error)) (s Stateless, err error) {
	t, err := Load(dir)
	if err != nil {
		return s, err
	}
	id, err := pick(t)
	if err != nil {
		return s, err
	}
	s.Credentials, err = OwnCredentials(dir, t, id)
	if err != nil {
		return s, err
	}
	s.Node, s.DataDir = id, cmp.Or(dataDir, cacheDir(dir, t.NodeName(id)))
	s.State = gossip.Recall(t, s.DataDir, s.Credentials.VerifyFile)
	if still, err := pick(s.Topology); err != nil || still != id {
		return s, cmp.Or(err, fmt.Errorf("%s has been retired", t.NodeName(id)))
	}
	return s, s.Topology.CheckBound(id)
}

// OwnCredentials is Credentials for a process that is to run with them. It refuses another node's.
func OwnCredentials(dir string, t *federation.Topology, id session.NodeID) (*pki.Credentials, error) {
	credentials, err := Credentials(dir, t.NodeName(id))
	if err == nil && credentials.Node != t.Identity(id) {
		return nil, fmt.Errorf("%s has the credentials of %s; bundle this node's from the directory that added it", NodeDir(dir, t.NodeName(id)), t.NodeName(credentials.Node))
	}
	return credentials, err
}

// Latest returns the latest revision of t that a process of this machine has kept, with the revocations that it has. It may be t itself.
func Latest(dir string, t *federation.Topology) *federation.Topology {
	enrolled, _ := os.ReadDir(NodeDir(dir, "")) // with none, no process has kept anything
	for _, entry := range enrolled {
		name := entry.Name()
		credentials, err := Credentials(dir, name)
		if err != nil {
			continue
		}
		for _, dataDir := range []string{DataDir(dir, name), cacheDir(dir, name), filepath.Join(unitDisks, name)} {
			t = gossip.Later(t, dataDir, credentials.VerifyFile)
		}
	}
	return t
}

// Refresh saves Latest as the directory's federation file. It leaves alone a directory with secrets/, where an operator may be
// editing that file, and one whose file is bad: the command that reads it next says why.
func Refresh(dir string) error {
	return update(dir, func(t *federation.Topology) *federation.Topology { return Latest(dir, t) })
}

// KeepRevocations adds those of the file in force to the directory's federation file, on the terms of Refresh.
// A renewal revokes the earlier credentials too.
func KeepRevocations(dir string, inForce *federation.Topology) error {
	return update(dir, func(t *federation.Topology) *federation.Topology {
		if slices.ContainsFunc(t.Nodes(), func(id session.NodeID) bool { return Enrolled(dir, t.NodeName(id)) }) {
			// Its nodes would take a renewal for an edit, and they bring the whole revision.
			return t.WithRevokedIn(inForce)
		}
		return t.WithSerialsIn(inForce)
	})
}

func update(dir string, next func(*federation.Topology) *federation.Topology) error {
	if exists(filepath.Join(dir, access.SecretsDir)) {
		return nil
	}
	t, bad := Load(dir)
	if bad == nil {
		if latest := next(t); latest != t {
			return latest.Save(filepath.Join(dir, federation.FileName))
		}
	}
	return nil
}
