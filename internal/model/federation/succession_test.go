package federation_test

import (
	"net/netip"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
)

// addCore appends a core of one node.
func addCore(f *federation.File, kind federation.Kind) {
	cores := make([]federationtest.Core, len(f.Cores)+1)
	cores[len(f.Cores)] = federationtest.Core{Kind: kind, Shards: 1, Replicas: 1}
	f.Cores = append(f.Cores, federationtest.File(1, cores...).Cores[len(f.Cores)])
}

func retire(f *federation.File) { f.Cores[2].Kind, f.Cores[2].Shards = federation.Retired, nil }

func revoke(f *federation.File) {
	f.SetCredential(federation.Credential{Node: "plane-3.0.0", Serial: 1, Revoked: true})
}

func TestNoLaterFileLetsARevokedCertificateIn(t *testing.T) {
	f := sample()
	revoke(&f)
	old := topologyOf(t, f)
	f.Revision++
	for serial, allowed := range []bool{false, false, true} {
		f.SetCredential(federation.Credential{Node: "plane-3.0.0", Serial: uint32(serial)})
		if err := topologyOf(t, f).Succeeds(old); (err == nil) != allowed {
			t.Errorf("serial %d: %v", serial, err)
		}
	}
}

func TestWhatALayoutMayGainAndLose(t *testing.T) {
	old := topologyOf(t, sample())
	for _, c := range []struct {
		refusal string
		shared  bool // nodes that differ in it must not shake hands
		edit    func(*federation.File)
	}{
		{"", false, func(f *federation.File) { addCore(f, federation.Plane); addCore(f, federation.Gateway) }},
		{"", false, func(f *federation.File) {
			f.Cores[0].Weight, f.Bundle, f.Cores[3].Routes = 1, federation.MaxBundle, nil
		}},
		{"", false, func(f *federation.File) {
			f.Cores[0].Shards[0].Nodes[1] = federation.Node{Address: netip.MustParseAddrPort("192.0.2.1:1"), API: "a:1", Site: "annex"}
		}},
		{"the network", true, func(f *federation.File) { f.MNC = "001" }},
		{"home_public_key", true, func(f *federation.File) { f.HomePublicKey = strings.Repeat("0", 64) }},
		{"the lease cannot change from 5s to 10s", false, func(f *federation.File) { f.Lease *= 2 }},
		{"", false, func(f *federation.File) { f.Lease *= 2; f.Revision++ }},
		{"the generation", true, func(f *federation.File) { f.Generation++ }},
		{"restore", true, func(f *federation.File) { f.Restore.LostSeconds++ }},
		{"the list of ground cores", true, func(f *federation.File) { addCore(f, federation.Ground) }},
		{"core 2 cannot change", true, func(f *federation.File) { f.Cores[1].Name = "other" }},
		{"the pool of ground-2", true, func(f *federation.File) { f.Cores[1].Pool.Size++ }},
		{"the weight of ground-2", true, func(f *federation.File) { f.Cores[1].Weight++ }},
		{"shard of ground-1 cannot change from [3 3 3] to [3 3]", true, func(f *federation.File) { f.Cores[0].Shards = f.Cores[0].Shards[:2] }},
		{"shard of ground-1", true, func(f *federation.File) { f.Cores[0].Shards[2].Nodes = f.Cores[0].Shards[2].Nodes[:1] }},
		{"shard of plane-3", false, func(f *federation.File) { f.Cores[2].Shards[1].Nodes = f.Cores[2].Shards[1].Nodes[:1] }},
		{"core 3 cannot change", false, func(f *federation.File) { f.Cores[2].Kind = federation.Gateway }},
		{"", false, func(f *federation.File) { f.Cores[2].Retire = true }},
		{"plane-3 cannot be removed by hand", false, retire},
		{"", false, func(f *federation.File) { retire(f); f.Revision++ }},
		{"the credentials of plane-3.0.0 cannot change by hand", false, revoke},
		{"", false, func(f *federation.File) { revoke(f); f.Revision++ }},
		{"gateway-4 cannot be removed", false, func(f *federation.File) { f.Cores = f.Cores[:3] }},
	} {
		f := sample()
		c.edit(&f)
		edited := topologyOf(t, f)
		if err := edited.Succeeds(old); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("got %v, want %q", err, c.refusal)
		}
		if differ := edited.Fingerprint() != old.Fingerprint(); differ != c.shared {
			t.Errorf("%q: the fingerprints differ: %v", c.refusal, differ)
		}
	}
}
