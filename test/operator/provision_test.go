package operator

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
)

func TestCheckNeedsNoFederation(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	got := s.ok("subscriber", "import", "--check", write(t, "plan,imsi,k,op\ngold,310150000000001,"+simK+","+simOP))
	if want := `{"imsi":"310150000000001","msisdn":"","plan":"gold"}` + "\n"; got != want {
		t.Errorf("got %s", got)
	}
	s.says(2, `line 2: IMSI "3.1E+14"`, "subscriber", "import", "--check", write(t, "imsi,k,op\n3.1E+14,"+simK+","+simOP))
	twice := fmt.Sprintf("imsi,k,op,msisdn\n310150000000001,%s,%s,+44 7700 900001\n310150000000002,%[1]s,%[2]s,00447700900001", simK, simOP)
	s.says(2, "line 3: MSISDN 447700900001 is a duplicate of line 2", "subscriber", "import", "--check", write(t, twice))
	s.says(2, "baton init", "status")
}

func TestProvisioning(t *testing.T) {
	t.Parallel()
	for _, mnc := range []string{"01", "010"} {
		t.Run("MNC "+mnc, func(t *testing.T) {
			s := start(t, "--mnc", mnc, "--shards", "2", "--planes", "0", "--replicas", "1")
			s.says(2, "exists", "init")
			sims := s.provision(6000)
			phones := s.street(2)
			phones.attach("ground-1") // the IMSI has come through import and SUCI, and OP has become OPc
			s.importsAreAllOrNothing()
			s.editsOutlastAnImport(sims)
			s.exportThenImportChangesNothing()
			s.tokensHaveRoles()
			s.says(0, "is deleted", "subscriber", "delete", s.imsi(1))
			s.says(1, "no home has this IMSI", "subscriber", "show", s.imsi(1))
			phones.await("the deleted subscriber's loss of service", func(i int, h handset) bool { return i != 1 || h.barred || h.Address == 0 })
			s.ok("down")
			s.noFileHasAKey()
			s.ok("up")
			s.says(0, "5,999 unchanged", "subscriber", "import", write(t, s.ok("subscriber", "export")))
		})
	}
}

func (s *site) importsAreAllOrNothing() {
	good := fmt.Sprintf("imsi,k,opc,plan,home\n%s,%s,%s,,\n", s.imsi(7000), simK, simOPc)
	for row, cause := range map[string]string{
		"3.1E+14,K,K,,":             "line 3: IMSI \"3.1E+14\" is in scientific",
		"310150000000001,K,K,,":     "line 3: IMSI 310150000000001 is not of this network",
		s.imsi(7001) + ",K,K,gld,":  "line 3: plan \"gld\" does not exist",
		s.imsi(7001) + ",K,K,,mars": "line 3: home \"mars\" is not a ground core",
	} {
		s.says(2, cause, "subscriber", "import", write(s.t, good+strings.ReplaceAll(row, "K", simK)))
	}
	s.says(1, "no home has this IMSI", "subscriber", "show", s.imsi(7000))
	other := map[string]string{"ground-1": "ground-2", "ground-2": "ground-1"}[s.subscriber(s.imsi(5)).Home]
	s.says(2, "lives at another home", "subscriber", "add", s.imsi(5), "--k", simK, "--op", simOP, "--home", other)
}

func (s *site) editsOutlastAnImport(sims string) {
	imsi := s.imsi(0)
	s.ok("plan", "set", "Básico plus", "--rate", "2Mbit", "--voice=false")
	s.says(0, "no     yes   3 Mbit/s", "plan", "set", "Básico plus", "--rate", "3Mbit")
	s.ok("subscriber", "set-plan", imsi, "Básico plus")
	s.says(2, "postpaid", "subscriber", "top-up", imsi, "1MB")
	s.ok("subscriber", "set-balance", imsi, "1MB")
	s.says(0, "updated: plan Básico plus, 3,000,000 bytes", "subscriber", "top-up", imsi, "2MB", "--key", "pay-1")
	s.says(0, "unchanged: plan Básico plus, 3,000,000 bytes", "subscriber", "top-up", imsi, "2MB", "--key", "pay-1")
	s.says(2, "another subscriber or amount", "subscriber", "top-up", imsi, "9MB", "--key", "pay-1")
	s.says(2, "not an amount", "subscriber", "top-up", imsi, "1,5GB")
	s.says(2, "choose one in 100.", "subscriber", "fix-address", imsi, "192.0.2.1")
	s.ok("subscriber", "fix-address", imsi)
	s.ok("subscriber", "bar", imsi)
	before := s.subscriber(imsi)
	s.says(0, "0 created, 0 updated, 6,000 unchanged", "subscriber", "import", sims)
	s.ok("subscriber", "add", imsi, "--msisdn", "+15550100")
	after := s.subscriber(imsi)
	if before.SQN == 0 || after.SQN != before.SQN || !after.Barred || after.BalanceBytes != 3e6 || after.Plan != before.Plan || after.FixedAddress == "" {
		s.t.Errorf("%+v became %+v", before, after)
	}
	s.says(0, imsi+"  15550100", "subscriber", "list", "+1555")
	if listed := s.ok("subscriber", "list", imsi[:12], "--limit", "5000"); strings.Count(listed, "\n") != 1+1000 {
		s.t.Errorf("a prefix of 1,000 subscribers listed %d lines", strings.Count(listed, "\n"))
	}
}

func (s *site) exportThenImportChangesNothing() {
	first := s.ok("subscriber", "export")
	if !strings.Contains(first, "\n"+s.imsi(5999)+",unchanged,unchanged,447700905999,default,ground-") || strings.Count(first, "\n") != 6001 {
		s.t.Errorf("the export has %d lines, and begins %.300s", strings.Count(first, "\n"), first)
	}
	for _, text := range []string{first, s.ok("subscriber", "export", "--for-spreadsheet")} {
		s.says(0, "0 created, 0 updated, 6,000 unchanged", "subscriber", "import", write(s.t, text))
	}
	if s.ok("subscriber", "export") != first {
		s.t.Error("a second export differs")
	}
	s.says(2, "line 2: the subscriber is new", "subscriber", "import", write(s.t, "imsi,k,opc\n"+s.imsi(7000)+",unchanged,unchanged"))
}

func (s *site) tokensHaveRoles() {
	reader := *s
	reader.env = []string{"BATON_TOKEN=" + strings.TrimSpace(s.ok("token", "create", "noc"))}
	awaitExit := func(code int) {
		eventually(s.t, func() error {
			if _, stderr, got := reader.run("plan", "list"); got != code {
				return fmt.Errorf("exit %d: %s", got, stderr)
			}
			return nil
		})
	}
	awaitExit(0)
	reader.says(2, "role admin", "plan", "set", "free")
	s.ok("token", "revoke", "noc")
	awaitExit(2)
}

// noFileHasAKey looks through the nodes' disks, logs and audit logs.
func (s *site) noFileHasAKey() {
	var audited bool
	must(s.t, filepath.WalkDir(s.dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		for _, key := range []string{simK, simOP, simOPc} {
			if raw, _ := hex.DecodeString(key); bytes.Contains(content, raw) || bytes.Contains(content, []byte(key)) {
				s.t.Errorf("%s holds a SIM's key", path)
			}
		}
		audited = audited || entry.Name() == "audit.jsonl" && bytes.Contains(content, []byte(`"key":"pay-1"`))
		return err
	}))
	if !audited {
		s.t.Error("no audit log has the top-up")
	}
}

func TestAFixedAddressIsNeverHandedOut(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1", "--pool", "10.9.0.0/29") // six addresses
	s.provision(9)
	s.says(0, "fixed address 10.9.0.3", "subscriber", "fix-address", s.imsi(8), "10.9.0.3")
	s.says(2, "taken", "subscriber", "fix-address", s.imsi(7), "10.9.0.3")
	phones := s.street(7)
	phones.dial("ground-1")
	phones.await("an address or a refusal", func(_ int, h handset) bool { return h.Address != 0 || h.refusal == session.CausePoolExhausted })
	held := map[string]int{}
	for i := range 7 {
		held[phones.handset(i).Address.String()]++
	}
	if held["10.9.0.3"] != 0 || held["0.0.0.0"] != 2 || len(held) != 6 {
		t.Errorf("the phones hold %v", held)
	}
}

func TestTheAPIOverTLS(t *testing.T) {
	t.Parallel()
	s, port := newSite(t), freePorts(t)
	s.ok("init", "--from", write(t, fmt.Sprintf(`{mcc: "001", mnc: "01", lease: 60s, cores: [{id: 1, name: ground-1, kind: ground, pool: {first: 10.9.0.1, size: 9},
  shards: [{nodes: [{address: "127.0.0.1:%d", api: "https://127.0.0.1:%[1]d"}]}]}]}`, port)))
	s.up()
	s.says(0, "All is well", "status")
	s.says(0, fmt.Sprintf("https://127.0.0.1:%d/#ticket=", port), "console")
	answer, err := http.Get(fmt.Sprintf("http://127.0.0.1:%d/healthz", port))
	must(t, err)
	if must(t, answer.Body.Close()); answer.StatusCode == http.StatusOK {
		t.Error("it answers in the clear too")
	}
	other := newSite(t)
	other.ok("init")
	must(t, os.Rename(filepath.Join(other.dir, access.AuthorityFile), filepath.Join(s.dir, access.AuthorityFile)))
	s.says(2, "unknown authority", "status")
}

func TestAnImportBringsSQNsBarsAndBalancesOnce(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	path := write(t, "imsi,k,op,opc,sqn,barred,balance_bytes\n"+strings.Join([]string{s.imsi(0), simK, simOP, simOPc, "0x1234", "true", "5000"}, ","))
	s.ok("subscriber", "import", path)
	if got := s.subscriber(s.imsi(0)); got.SQN < 0x1234 || !got.Barred || !got.Prepaid || got.BalanceBytes != 5000 {
		t.Errorf("it came as %+v", got)
	}
	s.ok("subscriber", "unbar", s.imsi(0))
	s.ok("subscriber", "set-balance", s.imsi(0), "7kB")
	s.says(2, "line 2: the subscriber exists, with another bar or balance", "subscriber", "import", path)
	s.says(0, "1 unchanged", "subscriber", "import", path, "--bar-and-balance", "keep")
	if got := s.subscriber(s.imsi(0)); got.Barred || got.BalanceBytes != 7000 {
		t.Errorf("a second import left %+v", got)
	}
	edited := write(t, strings.Replace(s.ok("subscriber", "export"), "false,7000", "true,9000", 1))
	s.says(2, "another bar or balance", "subscriber", "import", edited)
	s.says(0, "1 updated", "subscriber", "import", edited, "--bar-and-balance", "replace")
	s.says(0, "1 unchanged", "subscriber", "import", edited)
	if got := s.subscriber(s.imsi(0)); !got.Barred || got.BalanceBytes != 9000 {
		t.Errorf("an edited export left %+v", got)
	}
}

func TestNoPoolMayHoldANodesAddress(t *testing.T) {
	t.Parallel()
	newSite(t).says(2, "holds 10.0.0.1, which is an address of ground-1.0.0", "init", "--host", "10.0.0.1,10.0.0.2,10.0.0.3", "--pool", "10.0.0.0/8")
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1", "--pool", "198.18.9.0/24")
	s.says(2, "which is an address of plane-1.0.0", "add-plane", "--host", "198.18.9.7")
	s.says(2, "which is an address of gateway.0.0", "apply", s.wish(func(f *federation.File) {
		f.Cores[1].Shards[0].Nodes[0].Listen = netip.MustParseAddr("198.18.9.7")
	}))
}
