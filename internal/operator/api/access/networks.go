package access

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// Whoever has keys in a serving network's name can pose as that network to a phone. So the home checks that
// the asker is entitled to the name (TS 33.501 clause 6.1.2), and a token for the 5G interfaces lists its networks.

// NoNetworks is Token.Networks for a token that is bound, and to none yet.
const NoNetworks = "none"

var (
	networkPattern = regexp.MustCompile(`^(\d{3})-(\d{2,3})$`)
	servingPattern = regexp.MustCompile(`^5G:mnc(\d{3})\.mcc(\d{3})\.`)
)

// AsksForKeys reports whether tokens of a role are bound to serving networks.
func (r Role) AsksForKeys() bool { return r == AMF || r == LocalAMF }

// MayServeAs reports whether the token may have keys in a serving network's name. own is that of the federation.
func (k Token) MayServeAs(name, own string) bool {
	if name == own {
		return k.Role.Allows(LocalAMF)
	}
	if k.Networks == "" {
		return true
	}
	asked := servingPattern.FindStringSubmatch(name)
	return asked != nil && slices.ContainsFunc(strings.Fields(k.Networks), func(network string) bool {
		mcc, mnc, _ := strings.Cut(network, "-")
		return mcc == asked[2] && fmt.Sprintf("%03s", mnc) == asked[1]
	})
}

// IsBoundTo reports whether the token lists a network.
func (k Token) IsBoundTo(network string) bool {
	return slices.Contains(strings.Fields(k.Networks), network)
}

// Bind replaces the serving networks of every token of that name. Each is written as MCC-MNC.
func (t *Tokens) Bind(name string, networks []string) error {
	found := false
	for i, k := range t.Tokens {
		if k.Name != name {
			continue
		}
		found, k.Networks = true, NoNetworks
		if len(networks) > 0 {
			k.Networks = strings.Join(networks, " ")
		}
		if err := k.validateNetworks(); err != nil {
			return err
		}
		t.Tokens[i] = k
	}
	if !found {
		return fmt.Errorf("%w %q", ErrNoSuchToken, name)
	}
	return nil
}

func (k Token) validateNetworks() error {
	switch {
	case k.Networks == "":
		return nil
	case !k.Role.AsksForKeys() && k.Role != Partner:
		return fmt.Errorf("token %q has the role %s; only amf and local-amf have serving networks, and partner its own", k.Name, k.Role)
	case k.Networks == NoNetworks:
		return nil
	}
	for network := range strings.SplitSeq(k.Networks, " ") {
		if !networkPattern.MatchString(network) {
			return fmt.Errorf("the serving network %.20q is not MCC-MNC, such as 208-93", network)
		}
	}
	return nil
}
