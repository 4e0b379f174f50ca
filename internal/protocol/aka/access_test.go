package aka

import (
	"fmt"
	"testing"
)

// TS 33.501 has no test data for these keys. The values are what Open5GS derives (lib/crypt/ogs-kdf.c, commit 5a4a14e4d).
func TestTheKeysBelowKAMFAreThoseOfAnotherCore(t *testing.T) {
	var kamf [32]byte
	for i := range kamf {
		kamf[i] = byte(i + 1)
	}
	kenc, kint := NASKeys(kamf, 3, 2)
	kgnb := KgNB(kamf, 0x010203)
	first := NH(kamf, kgnb)
	for _, key := range []struct {
		name string
		got  any
		want string
	}{
		{"K_NASenc", kenc, "58b8419461b53685c6b641aee6d93893"},
		{"K_NASint", kint, "3b81fe1392d6043c3feb35a9a5678c21"},
		{"K_gNB", kgnb, "2263f260a7d5771dbb5f2fd52b11194ef8192283e49f3dcbf610774453088b2f"},
		{"the first NH", first, "71f01188d569a645b2fe26a757f3028c51a4b2040ca6ddfebf55f72ddca34cf1"},
		{"the second NH", NH(kamf, first), "a1fe68ba93caeec6c60c61f8dde8969952a00603ce0159885f066486f44ada52"},
	} {
		if got := fmt.Sprintf("%x", key.got); got != key.want {
			t.Errorf("%s is %s, and not %s", key.name, got, key.want)
		}
	}
}
