package session

import "testing"

func TestEachIMSIHasItsOwnKey(t *testing.T) {
	seen := map[uint64]string{0: "nothing"}
	for _, text := range []string{"000000", "0000000", "000000000000000", "001010", "0010100", "101000", "001010000000001", "001010000000010", "999999999999999"} {
		imsi, err := ParseIMSI(text)
		if other, taken := seen[imsi.Key()]; err != nil || taken {
			t.Errorf("%s has the key of %s; error %v", text, other, err)
		}
		seen[imsi.Key()] = text
	}
	if key := (IMSI{'0', '0', '1', ':', '1', '0'}).Key(); key != 0 {
		t.Errorf("what is not digits has the key %x", key)
	}
}
