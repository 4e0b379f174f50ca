package federation_test

import (
	"strings"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
)

func TestANumberThatWouldBeReadAsAnotherIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"cores: [{weight: 0}]":                          "f:1: weight must be 1 or more",
		"cores: [{weight: 0x0}]":                        "f:1: weight must be 1 or more",
		"orbit: {cells: [{lat: 0, lon: 0, weight: 0}]}": "f:1: weight must be 1 or more",
		"orbit: {crosslink_km: 2.250}":                  "write 2250, or 2.2500",
		"orbit: {crosslink_km: 2.2500, cells: [{lat: 29.300, lon: 0, weight: 1}]}": "",
	} {
		err := yamlfile.Decode("f", []byte(text), new(federation.File), func() error { return nil })
		if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
}
