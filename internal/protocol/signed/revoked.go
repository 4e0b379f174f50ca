package signed

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"baton/internal/model/federation"
)

// Revoked is the content of a Revocations document: all that its writer knew to be revoked.
// It has no revision, so it needs no quorum and can clash with no other. A process goes by the union of all that it has.
type Revoked struct {
	Nodes  []federation.Credential
	Tokens []string // their hashes, in hex
}

// The text has a line for each entry.
const (
	nodeLine    = "node %s %d %t\n"
	tokenPrefix = "token "
)

// Text returns the text to sign, which is empty if nothing is revoked.
func (r Revoked) Text() (text []byte) {
	for _, c := range r.Nodes {
		if c.Revoked {
			text = fmt.Appendf(text, nodeLine, c.Node, c.Serial, c.API)
		}
	}
	for _, hash := range slices.Sorted(slices.Values(r.Tokens)) {
		text = fmt.Appendln(text, tokenPrefix+hash)
	}
	return text
}

// Revoked returns the union of the set's revocations.
func (s Set) Revoked() (r Revoked) {
	for _, d := range s {
		if d.Kind != Revocations {
			continue
		}
		for line := range strings.Lines(string(d.Text())) {
			c := federation.Credential{Revoked: true}
			if hash, isToken := strings.CutPrefix(line, tokenPrefix); isToken {
				r.Tokens = append(r.Tokens, strings.TrimSpace(hash))
			} else if _, err := fmt.Sscanf(line, nodeLine, &c.Node, &c.Serial, &c.API); err == nil {
				r.Nodes = append(r.Nodes, c)
			}
		}
	}
	return r
}

func includesLines(whole, part []byte) bool {
	has := map[string]bool{}
	for line := range bytes.Lines(whole) {
		has[string(line)] = true
	}
	for line := range bytes.Lines(part) {
		if !has[string(line)] {
			return false
		}
	}
	return true
}
