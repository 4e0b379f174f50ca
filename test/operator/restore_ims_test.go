package operator

import (
	"net/netip"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
)

// Bugs 4007 and 4081. Each federation has a mirrored edge and an IMS, and follows the last at once.
func TestARestoreGivesOutNoIMSAddressOfAForerunner(t *testing.T) {
	t.Parallel()
	first := newSite(t)
	first.initWithEdges(1, 1, "--mirror")
	first.edit(func(f *federation.File) { f.Access.IMS.PCSCF = []netip.Addr{netip.MustParseAddr("192.0.2.60")} })
	first.ok("up", "ground-1")
	backup := filepath.Join(t.TempDir(), "backup")
	first.ok("backup", backup)
	first.ok("down")
	restore := func(pool string) []string {
		return []string{"init", "--from-backup", backup, "--keys-from", first.dir, "--stopped-at", "now", "--pool", pool}
	}

	second := newSite(t)
	second.says(0, "Route 10.", restore("10.192.0.0/10")...)
	was, is := first.topology(), second.topology()
	for _, pool := range is.DerivedPools() {
		for _, old := range append(was.DerivedPools(), was.Cores[0].Pool, is.Cores[0].Pool) {
			if pool.Overlaps(old) {
				t.Errorf("%v has addresses of %v", pool, old)
			}
		}
	}
	if len(is.DerivedPools()) != 2 || len(is.FormerIMSRanges) != 1 {
		t.Errorf("it has the ranges %v, and remembers %v", is.DerivedPools(), is.FormerIMSRanges)
	}
	newSite(t).says(2, "phones may hold", restore("10.64.0.0/16")...) // those were the first one's IMS addresses
	third := newSite(t)
	third.ok(restore("192.168.0.0/16")...)
	for _, pool := range third.topology().DerivedPools() {
		if h, found := federation.FirstHeld(is.HeldAfter(is.Made()), []federation.Pool{pool}, is.Made()); found {
			t.Errorf("%v has addresses of %v", pool, h.Pool)
		}
	}
}
