package main

import (
	"encoding/json"
	"testing"

	"baton/internal/operator/api/model"
)

// Bug 853.
func TestABalanceSaysHowMuchOfItExpires(t *testing.T) {
	for view, want := range map[string]string{
		`{"prepaid":true,"balance_bytes":17}`:                                              "17 bytes prepaid",
		`{"prepaid":true,"balance_bytes":17,"allowance_bytes":10,"bundles":[{"bytes":2}]}`: "17 bytes prepaid (12 of them in its allowance and bundles)",
	} {
		var s model.SubscriberView
		if err := json.Unmarshal([]byte(view), &s); err != nil {
			t.Fatal(err)
		}
		if got := payment(s); got != want {
			t.Errorf("%s reads %q", view, got)
		}
	}
}
