package operator

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/model"
	"baton/internal/operator/console/browsertest"
)

// restoredFrom stops the federation, and starts another from its backup.
func (s *site) restoredFrom(backup string) *site {
	s.ok("down")
	next := newSite(s.t)
	next.ok("init", "--from-backup", backup, "--keys-from", s.dir, "--stopped-at", "now", "--pool", "10.9.0.0/16")
	next.up()
	next.ok("restore", backup)
	return next
}

func (s *site) awaitEmergencies(count int, args ...string) (list model.Emergencies) {
	s.t.Helper()
	eventually(s.t, func() error {
		must(s.t, json.Unmarshal([]byte(s.ok(append([]string{"subscriber", "emergencies", "--json"}, args...)...)), &list))
		if len(list.Uses) != count {
			return fmt.Errorf("the uses are %+v, and not %d", list, count)
		}
		return nil
	})
	return list
}

func TestEmergencyCallsPassOnceTheyAreNamedAndTheirRecordsOutlastARestore(t *testing.T) {
	t.Parallel()
	s := start(t, "--planes", "0", "--replicas", "1")
	s.provision(2)
	naming := func(destination string) string {
		return s.wish(func(f *federation.File) {
			f.Destinations.Emergency = []netip.Prefix{netip.MustParsePrefix(destination)}
			f.Access.UnauthenticatedIMSIs = "0010199999999"
		})
	}
	s.says(2, "no access.unauthenticated_imsis", "subscriber", "add-stand-ins")
	s.says(2, "wider than a /16", "apply", naming("0.0.0.0/0"))
	s.says(2, "write 192.0.2.1/32 or 192.0.2.0/24", "apply", naming("192.0.2.1/24"))
	s.says(2, "in a pool", "apply", naming("100.64.0.9/32"))
	s.says(0, "Change the emergency destinations from [] to [192.0.2.1/32]", "apply", naming("192.0.2.1/32"))
	s.says(0, "Created 100 stand-ins; 0 ", "subscriber", "add-stand-ins")
	s.says(0, "Created 0 stand-ins; 100 ", "subscriber", "add-stand-ins")

	s.ok("subscriber", "bar", s.imsi(0))
	s.ok("subscriber", "set-balance", s.imsi(1), "0")
	phones := s.street(2)
	phones.attach("ground-1")
	phones.call()
	phones.stop()
	uses := s.awaitEmergencies(2).Uses
	if one := s.awaitEmergencies(1, s.imsi(1)).Uses[0]; one.Address != phones.handset(1).Address.String() || one.Core != "ground-1" {
		t.Errorf("the use is %+v", one)
	}
	t.Run("in the console", func(t *testing.T) {
		b := browsertest.Open(t, strings.TrimSpace(s.ok("console", "--admin")))
		b.Click("#show-emergencies")
		b.Shows("#timeline", s.imsi(1))
		b.Type("#search", s.imsi(0))
		b.Shows("#timeline tr[data-kind=emergency]", "Used the emergency service")
		b.CheckClean()
	})

	s.says(2, "from 16 to 255", "plan", "set", "talk", "--voice-rate", "8kbit")
	s.says(2, "from 16 to 255", "plan", "set", "talk", "--voice-rate", "300kbit")
	s.ok("plan", "set", "talk", "--listed-voice", "--free-destinations", "--slow-to", "64kbit", "--slow-prepaid")
	s.says(0, "listed, 48 kbit/s", "plan", "set", "talk", "--voice-rate", "48kbit")
	s.says(0, "64 kbit/s, prepaid too  -         yes", "plan", "set", "talk", "--rate", "32kbit")
	plans := s.ok("plan", "list")
	backup := filepath.Join(t.TempDir(), "backup")
	s.ok("backup", backup)
	next := s.restoredFrom(backup)
	next.says(0, plans, "plan", "list")
	next.says(0, "192.0.2.1/32", "plan", "destinations")
	if restored := next.awaitEmergencies(2).Uses; !slices.Equal(restored, uses) {
		t.Errorf("%+v were restored as %+v", uses, restored)
	}
}
