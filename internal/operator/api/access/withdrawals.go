package access

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
)

// The withdrawal of a network from a token is a revocation. It has a hash in Tokens.Revoked, and so holds whichever of two lists wins.
// A list loses the network when it first gets that hash. One that has both was edited afterwards, and has given the network back.

// grantDigits of a withdrawal's hash name its token and network. The rest are random, so that no two withdrawals are the same.
const grantDigits = 32

// everyNetwork stands in a withdrawal for all that a token has, in any list.
const everyNetwork = "*"

func (k Token) grantOf(network string) string {
	return digest(fmt.Sprintln("withdrawal", k.SHA256, network))[:grantDigits]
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
		withdrawn := k.grants()
		if len(networks) == 0 {
			withdrawn = []string{everyNetwork}
		}
		for _, network := range withdrawn {
			if k.Name == name && !slices.Contains(networks, network) {
				t.Revoked = append(t.Revoked, k.grantOf(network)+digest(rand.Text())[grantDigits:])
			}
		}
	}
	return nil
}

// narrowed returns the token without the networks that some hashes withdraw.
func (k Token) narrowed(hashes []string) Token {
	isWithdrawn := func(network string) bool {
		grant := k.grantOf(network)
		return slices.ContainsFunc(hashes, func(hash string) bool { return strings.HasPrefix(hash, grant) })
	}
	kept := slices.DeleteFunc(k.grants(), func(network string) bool { return isWithdrawn(network) || isWithdrawn(everyNetwork) })
	if len(kept) < len(k.grants()) {
		k.Networks = cmp.Or(strings.Join(kept, " "), NoNetworks)
	}
	return k
}
