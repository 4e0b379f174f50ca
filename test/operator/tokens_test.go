package operator

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"baton/internal/operator/api/access"
)

func TestAStaleListOfTokensIsNotEditedWhileTheNodesAreDown(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	path := filepath.Join(s.dir, access.TokensFile)
	s.ok("token", "create", "leaver")
	stale := read(t, path)
	s.ok("token", "revoke", "admin") // the command's own
	s.ok("down")
	must(t, os.WriteFile(path, []byte(stale), 0o644))
	s.says(2, "tokens.yaml is out of date", "token", "revoke", "leaver")
}

func TestRevocationsAtTheSameTimeAllHold(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	const tokens = 8
	for i := range tokens {
		s.ok("token", "create", fmt.Sprint("leaver-", i))
	}
	var revoking sync.WaitGroup
	for i := range tokens {
		revoking.Go(func() { s.says(0, "Revoked", "token", "revoke", fmt.Sprint("leaver-", i)) })
	}
	revoking.Wait()
	if left := s.ok("token", "list"); strings.Contains(left, "leaver") {
		t.Errorf("some are left:\n%s", left)
	}
}

// Bug 404.
func TestAnAMFTokenGetsKeysOnlyInTheNamesOfItsOwnNetworks(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	s.provision(1)
	d := s.desk("ground-1.0.0")
	asks := func(want int, network string) {
		t.Helper()
		d.gets(want, "", "POST", "/nausf-auth/v1/ue-authentications", fmt.Sprintf(`{"supiOrSuci": "imsi-%s", "servingNetworkName": "5G:%s.3gppnetwork.org"}`, s.imsi(0), network))
	}
	d.token = strings.TrimSpace(s.ok("token", "create", "partner", "--role", "amf"))
	asks(403, "mnc093.mcc208")
	s.says(2, "is not MCC-MNC", "token", "bind", "partner", "--network", "20893")
	s.says(2, "only amf and local-amf", "token", "create", "noc", "--network", "208-93")
	s.ok("token", "bind", "partner", "--network", "208-93,310-260,001-01")
	asks(201, "mnc093.mcc208")
	asks(201, "mnc260.mcc310")
	asks(403, "mnc015.mcc234")
	asks(403, "mnc001.mcc001")
	d.token = strings.TrimSpace(s.ok("token", "create", "own", "--role", "local-amf"))
	asks(201, "mnc001.mcc001")
	asks(403, "mnc093.mcc208")
}
