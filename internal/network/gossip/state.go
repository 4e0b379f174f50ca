// Package gossip brings the federation's signed documents to every node, gateway and edge: the federation
// file, its public part, the tokens and the revocations. Each process pulls what it lacks, so none needs a quorum.
//
// State and Peer are pure, and the simulation runs them. Follower gives a process's State a goroutine, a disk and name look-ups.
package gossip

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"go.yaml.in/yaml/v4"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/network/pki"
	"baton/internal/protocol/signed"
)

// State is what a process goes by. It is immutable, and its Topology has every revocation of its Documents.
type State struct {
	Topology  *federation.Topology
	Documents signed.Set
	// These are Topology in YAML, and the digest of that. Encoding takes milliseconds, and far longer among hundreds of cores.
	text   []byte
	digest string
}

// NewState returns the state of a process that has only its machine's file.
func NewState(t *federation.Topology) State { return State{}.goingBy(t) }

// Text returns Topology in YAML. The caller must not change it.
func (s *State) Text() []byte { return s.text }

// With checks a document, and returns the state that has it. It may take tens of milliseconds.
func (s State) With(d signed.Document, verify signed.Verifier) (State, error) {
	if d.Kind == signed.PublicFile && s.Topology.AuthorityKey != "" { // after a restore, that key is a forerunner's
		verify = pki.PublicKey(s.Topology.AuthorityKey).VerifyFile
	}
	text, err := d.Open(verify)
	if err != nil || !s.Documents.Lacks(d.Version) {
		return s, err
	}
	t, err := s.check(d.Version, text)
	if err != nil {
		return s, err
	}
	next := s
	next.Documents = s.Documents.With(d)
	switch {
	case d.Kind == signed.Revocations:
		return next.goingBy(s.Topology), nil
	case d.Kind == signed.File && t.Revision > s.Topology.Revision:
		next, err = next.WithFile(t)
	case d.Kind == signed.File && s.corrects(t):
		return next.goingBy(t.WithRevoked(s.Topology.Credentials)), nil
	}
	if err != nil {
		return s, err
	}
	return next, nil
}

// corrects reports whether a signed file is to replace the unsigned copy of the same revision that the process started from,
// which an edit or damage has changed. The difference must be one that a running process could follow in a later revision.
func (s State) corrects(t *federation.Topology) bool {
	if t == s.Topology || t.Revision != s.Topology.Revision {
		return false
	}
	later := *t.WithRevoked(s.Topology.Credentials)
	differs := later.Digest() != s.digest
	later.Revision++
	return differs && later.Succeeds(s.Topology) == nil
}

// WithFile returns the state that goes by another federation file. The caller vouches for its source.
func (s State) WithFile(t *federation.Topology) (State, error) {
	next := s.goingBy(t)
	if err := next.Topology.Succeeds(s.Topology); err != nil {
		return s, err
	}
	if t.Revision == s.Topology.Revision && next.digest != s.digest {
		return s, federation.ErrEdited
	}
	return next, nil
}

func (s State) goingBy(t *federation.Topology) State {
	t = t.WithRevoked(s.Documents.Revoked().Nodes)
	if t != s.Topology {
		s.text, _ = yamlfile.Encode(&t.File) // a File always encodes
		s.Topology, s.digest = t, federation.DigestOf(s.text)
	}
	return s
}

// check is parse, but does not read whole a file that the process has already, or the public one, which it only passes on.
// Every process takes each revision at the same moment, so those that share a machine would hold up each other's packets.
func (s State) check(v signed.Version, text []byte) (*federation.Topology, error) {
	switch {
	case v.Kind == signed.File && bytes.Equal(text, s.text):
		return s.Topology, checkRevision(v, s.Topology.Revision)
	case v.Kind == signed.PublicFile: // its signature shows its kind
		var stated struct{ Revision uint64 }
		head, _, _ := bytes.Cut(text, []byte("\nmcc:")) // a File's revision is encoded before this key
		err := yaml.Unmarshal(head, &stated)
		return nil, cmp.Or(err, checkRevision(v, stated.Revision))
	}
	return parse(v, text)
}

// parse fails unless a signed text is of the kind and revision that its unsigned header gives. It returns the federation file, if it is one.
func parse(v signed.Version, text []byte) (t *federation.Topology, err error) {
	var stated struct {
		Revision uint64
		Cores    []any
	}
	switch v.Kind {
	case signed.File, signed.PublicFile:
		t, err = federation.Parse(federation.FileName, text)
		if err != nil {
			return nil, err
		}
		stated.Revision = t.Revision
	case signed.Tokens:
		if yaml.Unmarshal(text, &stated) != nil || stated.Cores != nil {
			return nil, errors.New("it is not a list of tokens")
		}
	case signed.Revocations:
	}
	if err := checkRevision(v, stated.Revision); err != nil {
		return nil, err
	}
	return t, nil
}

func checkRevision(v signed.Version, stated uint64) error {
	if stated != v.Revision {
		return fmt.Errorf("it has revision %d, and was sent as %d", stated, v.Revision)
	}
	return nil
}
