package federation_test

import (
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

func TestAPartnerHasIMSIsOfItsOwnAndSendsNoKeysInClear(t *testing.T) {
	withTwo := func() federation.File {
		f := federationtest.Small().Clone()
		f.Partners = []federation.Partner{
			{Name: "acme", MCC: "999", MNC: "70", Plan: "visitors", AUSF: "https://ausf.example.net/roaming"},
			{Name: "other", MCC: "999", MNC: "710", Plan: "visitors", AUSF: "http://10.0.0.1:8000"},
		}
		return f
	}
	f := withTwo()
	if _, err := federation.New(f); err != nil || f.Public().Partners != nil {
		t.Fatalf("a good file is refused, or phones are told of its partners: %v", err)
	}
	type file = federation.File
	type partner = federation.Partner
	for want, spoil := range map[string]func(*file, *partner){
		"two partners":       func(_ *file, p *partner) { p.Name = "acme" },
		"small letters":      func(_ *file, p *partner) { p.Name = "../secrets/admin" },
		"keep leading zeros": func(_ *file, p *partner) { p.MNC = "7" },
		"begin with 999701":  func(_ *file, p *partner) { p.MNC = "701" },
		"this federation's":  func(f *file, p *partner) { p.MCC, p.MNC = f.MCC, f.MNC },
		"needs a plan":       func(_ *file, p *partner) { p.Plan = "" },
		"needs https":        func(_ *file, p *partner) { p.AUSF = "http://ausf.example.net" },
		"must be like":       func(_ *file, p *partner) { p.AUSF = "https://user:secret@ausf.example.net" },
	} {
		f := withTwo()
		spoil(&f, &f.Partners[1])
		if _, err := federation.New(f); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, and not %q", err, want)
		}
	}
}
