package aka

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
)

// The profile B example of TS 33.501 Annex C.4.4.
const (
	exampleHomePrivate = "f1ab1074477ebcc7f554ea1c5fc368b1616730155e0041ac447d6301975fecda"
	exampleHomePublic  = "0272da71976234ce833a6907425867b82e074d44ef907dfb4b3e21c1c2256ebcd1"
	exampleOutputB     = "039aab8376597021e855679a9778ea0b67396e68c66df32c0f41e9acca2da9b9d1" + "46a33fc271" + "6ac7dae96aa30a4d"
)

func exampleKeyB() *ecdh.PrivateKey {
	return must(ecdh.P256().NewPrivateKey(must(hex.DecodeString(exampleHomePrivate))))
}

func TestProfileBRevealsTheStandardsExample(t *testing.T) {
	key := exampleKeyB()
	if got := hex.EncodeToString(Compressed(key.PublicKey())); got != exampleHomePublic {
		t.Errorf("the public key is %s", got)
	}
	imsi, err := RevealB("274", "012", must(hex.DecodeString(exampleOutputB)), key)
	if err != nil || imsi.String() != "274012001002086" {
		t.Errorf("it reveals %v, %v", imsi, err)
	}
}

func TestProfileBRefusesAnyChangeToAnOutput(t *testing.T) {
	key, good := exampleKeyB(), must(hex.DecodeString(exampleOutputB))
	for i := range good {
		changed := slices.Clone(good)
		changed[i] ^= 1
		for _, output := range [][]byte{changed, good[:i]} {
			if _, err := RevealB("274", "012", output, key); !errors.Is(err, ErrBadSUCI) {
				t.Errorf("%x gives %v", output, err)
			}
		}
	}
}

func TestEachHomeKeyHasItsOwnProfileBKey(t *testing.T) {
	one, again, other := ProfileBKey([32]byte{1}), ProfileBKey([32]byte{1}), ProfileBKey([32]byte{2})
	if !one.Equal(again) || bytes.Equal(one.Bytes(), other.Bytes()) {
		t.Error("the key does not follow from the home key alone")
	}
}

func FuzzRevealB(f *testing.F) {
	key, good := exampleKeyB(), must(hex.DecodeString(exampleOutputB))
	f.Add(good)
	f.Fuzz(func(t *testing.T, output []byte) {
		if _, err := RevealB("274", "012", output, key); (err == nil) != bytes.Equal(output, good) {
			t.Errorf("%x gives %v", output, err)
		}
	})
}
