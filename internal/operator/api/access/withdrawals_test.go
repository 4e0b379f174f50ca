package access

import (
	"slices"
	"testing"
)

// Bug 1247.
func TestAWithdrawnNetworkStaysWithdrawnWhicheverListWins(t *testing.T) {
	edited := &Tokens{Tokens: []Token{{Name: "amf", Role: AMF, SHA256: digest("secret")}, {Name: "other", Role: AMF, Networks: "999-71"}}}
	for _, step := range []struct {
		networks []string
		inStale  string // the list from before the step, once it has the revocations
	}{
		{[]string{"999-70", "999-71"}, NoNetworks},
		{[]string{"999-70"}, "999-70"},
		{[]string{"999-70", "999-71"}, "999-70"},
		{[]string{"999-70"}, "999-70"},
		{nil, NoNetworks},
	} {
		stale := &Tokens{Tokens: slices.Clone(edited.Tokens), Revoked: slices.Clone(edited.Revoked)}
		if err := edited.Rebind("amf", step.networks); err != nil {
			t.Fatal(err)
		}
		got := stale.Without(edited.Revoked).Tokens
		if got[0].Networks != step.inStale || got[1].Networks != "999-71" {
			t.Errorf("after a binding to %v, a stale list has %+v", step.networks, got)
		}
		if own := edited.Without(append(stale.Revoked, digest("a third"))).Tokens[0].grants(); !slices.Equal(own, step.networks) {
			t.Errorf("a binding to %v has become %v", step.networks, own)
		}
	}
}

// Bug 1361.
func TestOneOperatorsWithdrawalIsNotTakenForAnothers(t *testing.T) {
	both := []string{"999-70", "999-71"}
	after := func(bindings ...[]string) *Tokens {
		list := &Tokens{Tokens: []Token{{Name: "amf", Role: AMF, Networks: "999-70 999-71"}}}
		for _, networks := range bindings {
			if err := list.Rebind("amf", networks); err != nil {
				t.Fatal(err)
			}
		}
		return list
	}
	if got := after(both[:1], both).Without(after(both[:1]).Revoked).Tokens[0].Networks; got != both[0] {
		t.Errorf("it has %s", got)
	}
}

// Bug 1247.
func TestAWithdrawalOfAllNetworksTakesOneThatAnotherOperatorAdded(t *testing.T) {
	for _, had := range []string{"999-70", NoNetworks} {
		after := func(networks ...string) *Tokens {
			list := &Tokens{Tokens: []Token{{Name: "amf", Role: AMF, Networks: had}}}
			if err := list.Rebind("amf", networks); err != nil {
				t.Fatal(err)
			}
			return list
		}
		if got := after("999-70", "999-71").Without(after().Revoked).Tokens[0].Networks; got != NoNetworks {
			t.Errorf("a token that had %s has %s", had, got)
		}
	}
}
