package access

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// The withdrawal of a network from a token is a revocation. It has a hash in Tokens.Revoked, and so holds whichever of two lists wins.
// A list loses the network when it first gets that hash. One that has both was edited afterwards, and has given the network back.

// withdrawal returns the hash of the nth withdrawal of a network from the token.
func (k Token) withdrawal(network string, nth int) string {
	return digest(fmt.Sprintln("withdrawal", k.SHA256, network, nth))
}

// grants returns the token's networks. The empty one stands for all, where none is written.
func (k Token) grants() []string {
	if k.Networks == NoNetworks || k.Networks == "" && !k.Role.AsksForKeys() {
		return nil
	}
	return strings.Split(k.Networks, " ")
}

// Rebind is Bind for a token that other lists may have.
func (t *Tokens) Rebind(name string, networks []string) error {
	before := slices.Clone(t.Tokens)
	if err := t.Bind(name, networks); err != nil {
		return err
	}
	for _, k := range before {
		for _, network := range k.grants() {
			if k.Name != name || slices.Contains(networks, network) {
				continue
			}
			nth := 0
			for slices.Contains(t.Revoked, k.withdrawal(network, nth)) {
				nth++
			}
			t.Revoked = append(t.Revoked, k.withdrawal(network, nth))
		}
	}
	return nil
}

// narrowed returns the token without the networks whose withdrawals are news. isNews has a key for every revoked hash.
func (k Token) narrowed(isNews map[string]bool) Token {
	kept := slices.DeleteFunc(k.grants(), func(network string) bool {
		for nth := 0; ; nth++ {
			news, revoked := isNews[k.withdrawal(network, nth)]
			if news || !revoked {
				return news
			}
		}
	})
	if len(kept) < len(k.grants()) {
		k.Networks = cmp.Or(strings.Join(kept, " "), NoNetworks)
	}
	return k
}
