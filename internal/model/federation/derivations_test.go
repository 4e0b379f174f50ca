package federation_test

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/model/session"
)

// withRanges returns what `baton apply` would publish after old, and its verdict.
func withRanges(t *testing.T, old *federation.Topology, ims, sos string, at time.Time) (*federation.Topology, error) {
	f := old.Clone()
	f.Access.IMS.Addresses, f.Access.IMS.EmergencyAddresses = new(netip.MustParsePrefix(ims)), new(netip.MustParsePrefix(sos))
	f.InheritIMSRanges(&old.File, at)
	return topologyOf(t, f), f.CheckNewAddresses(&old.File, at)
}

// Bug 4007.
func TestAChangeOfRangesGivesOutNoAddressThatAPhoneMayHold(t *testing.T) {
	const ims, sos, spare = "10.64.0.0/10", "10.128.0.0/10", "10.192.0.0/10"
	now, first := time.Now(), savedAndLoaded(t, withIMS)
	want := func(what, verdict string, err error) {
		t.Helper()
		if !strings.Contains(fmt.Sprint(err), verdict) {
			t.Errorf("%s: got %v, want %s", what, err, verdict)
		}
	}
	try := func(what, verdict string, old *federation.Topology, ims, sos string, after time.Duration) *federation.Topology {
		t.Helper()
		next, err := withRanges(t, old, ims, sos, now.Add(after))
		want(what, verdict, err)
		return next
	}
	try("before an upgrade is finalised", "needs level 7", first, spare, sos, 0)
	first.Level = level.V7
	try("a swap", "phones may hold", first, sos, ims, 0)
	moved := try("a new range", "<nil>", first, spare, sos, 0)
	try("the old range, for emergencies", "phones may hold", moved, spare, ims, time.Minute)
	try("that, an hour later", "<nil>", moved, spare, ims, time.Hour)
	try("the way back", "<nil>", moved, ims, sos, time.Minute)

	want("by apply", "<nil>", moved.Succeeds(first))
	moved.FormerIMSRanges = nil
	want("by hand", "cannot change by hand", moved.Succeeds(first))

	first.FormerPools = []federation.FormerPool{{Pool: federation.Pool{First: netip.MustParseAddr("10.192.0.0"), Size: 1 << 22}, Until: now.Add(time.Hour)}}
	try("a pool from before a restore", "phones may hold", first, spare, sos, 0)
}

// Bug 4013.
func TestFormerRangesOutlastTheFilesSaving(t *testing.T) {
	first, changed := savedAndLoaded(t, withIMS), time.Now()
	first.Level = level.V7
	first.InheritIMSRanges(&federation.File{}, changed.Add(-time.Hour)) // it had no IMS until then
	moved, _ := withRanges(t, first, "172.16.0.0/12", "192.168.4.0/22", changed)
	text, err := yamlfile.Encode(moved.File)
	if err != nil {
		t.Fatal(err)
	}
	read, allocated := savedAndLoaded(t, string(text)), session.AddressOf(netip.MustParseAddr("100.64.1.2"))
	if got, ok := read.AddressAt(session.SOS, allocated, changed.Add(-2*time.Hour)); ok {
		t.Errorf("with no IMS the address is %v", got)
	}
	for after, want := range map[time.Duration]string{-time.Second: "10.128.1.2", time.Second: "192.168.5.2"} {
		if got, ok := read.AddressAt(session.SOS, allocated, changed.Add(after)); !ok || got.String() != want {
			t.Errorf("after %v the address is %v, and not %s, by\n%s", after, got, want, text)
		}
	}
}

// Bug 4259. The gateway would route a gNB's packets to a phone.
func TestChosenRangesHoldNoGNB(t *testing.T) {
	f := savedAndLoaded(t, withIMS).Clone()
	edge := f.Cores[slices.IndexFunc(f.Cores, func(c federation.Core) bool { return c.Edge != nil })].Edge
	for range 2 {
		if !f.ChooseIMSRanges() {
			t.Fatal("no ranges are free")
		}
		for _, p := range []*netip.Prefix{f.Access.IMS.Addresses, f.Access.IMS.EmergencyAddresses} {
			if p.Contains(edge.GNBs[0].Address) {
				t.Errorf("%v has the gNB", p)
			}
		}
		edge.GNBs[0].Address = f.Access.IMS.Addresses.Addr().Next()
	}
}
