package operator

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/backup"
	"baton/internal/usage/charging"
)

// billed has subscriber 0 make that many records at a core, and waits until the ledgers keep that total.
func (s *site) billed(core string, records, total int) {
	phones := s.street(1)
	phones.attach(core)
	phones.submit(records)
	s.awaitUnexported(total)
	phones.stop()
}

// outpost is another machine, with a token and today's copy of the public files.
func (s *site) outpost() *site {
	host := newSite(s.t)
	must(s.t, os.Mkdir(host.dir, 0o700))
	for _, name := range []string{federation.FileName, access.AuthorityFile} {
		must(s.t, os.WriteFile(filepath.Join(host.dir, name), []byte(read(s.t, filepath.Join(s.dir, name))), 0o600))
	}
	host.env = []string{"BATON_TOKEN=" + s.adminToken()}
	return host
}

func (s *site) adminToken() string {
	token, err := access.Secret(s.dir, access.Admin)
	must(s.t, err)
	return token
}

func (s *site) putCursor(body string) (status int) {
	url, err := s.client().URL(s.topology().GroundShards[0].Node(0))
	must(s.t, err)
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodPut, url+"/v1/ledgers/ground-1.0/cursor", strings.NewReader(body))
	must(s.t, err)
	request.Header.Set("Authorization", "Bearer "+s.adminToken())
	request.Header.Set("Content-Type", "application/json")
	answer, err := http.DefaultClient.Do(request)
	must(s.t, err)
	must(s.t, answer.Body.Close())
	return answer.StatusCode
}

func TestNoPositionInAnOldLedgerPassesRecordsOfTheRestoredOne(t *testing.T) {
	t.Parallel()
	old, bills := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), t.TempDir()
	old.provision(1)
	old.billed("ground-1", 2, 2)
	host, stale := old.outpost(), old.client()
	host.exported(bills)
	if status := old.putCursor(`{"position": 2}`); status != http.StatusNoContent {
		t.Errorf("a cursor that names no ledger got %d before any restore", status)
	}
	dir := old.backUp()
	s := old.successor(dir)
	s.ok("restore", dir)
	s.billed("ground-1", 3, 3)

	home := s.topology().GroundShards[0]
	for _, late := range []string{`{"position": 2}`, fmt.Sprintf(`{"position": 2, "ledger": %q}`, old.topology().LedgerName(home))} {
		if status := s.putCursor(late); status != http.StatusConflict {
			t.Errorf("%s got %d", late, status)
		}
	}
	api := s.client()
	api.SetTopology(stale.Topology())
	if _, err := api.ReadLedger(t.Context(), home, 0, 1); err == nil {
		t.Error("the new ledger was read as the old one")
	}
	host.env = []string{"BATON_TOKEN=" + s.adminToken()}
	host.says(2, "--take-over", "billing", "export", bills, "--format", "jsonl") // as after any restore
	host.says(0, "Delivered 3", "billing", "export", bills, "--format", "jsonl", "--take-over")
	ids := map[string]bool{}
	for _, r := range host.exported(bills) {
		ids[r.RecordID] = true
	}
	if len(ids) != 5 || !ids[s.topology().LedgerName(home)+"_0"] {
		t.Errorf("a host with the old file has exported %v", ids)
	}
}

func TestFederationsThatAreMadeTogetherShareNoLedger(t *testing.T) {
	t.Parallel()
	seen := map[int64]bool{}
	for range 3 {
		s := newSite(t)
		s.ok("init", "--ground", "1", "--planes", "0", "--replicas", "1")
		seen[s.topology().Generation] = true
		if made := s.topology().Made(); time.Since(made).Abs() > time.Hour {
			t.Errorf("it was made at %v", made)
		}
	}
	if len(seen) != 3 {
		t.Errorf("three federations have the generations %v", seen)
	}
}

func TestRecordsNameAPlaneThatTheConsumersFileLacks(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1", "--no-orbit")
	s.provision(1)
	host, running := s.outpost(), s.client()
	s.ok("add-plane")
	s.ok("up", "plane-1")
	s.billed("plane-1", 1, 1)
	home := s.topology().GroundShards[0]
	page, err := running.ReadLedger(t.Context(), home, 0, 1)
	must(t, err)
	records := append(charging.Records(running.Topology(), home, page), host.exported(t.TempDir())...)
	if len(records) != 2 || records[0].NetworkFunctionName != "plane-1.0" || records[1] != records[0] {
		t.Errorf("got %+v", records)
	}
}

func TestLoadNamesWhatADatabaseFromBeforeItsFirstRoundLacks(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.billed("ground-1", 3, 3)

	// A connection that outlasted its round could lead to a server that has failed over.
	consumer, err := charging.OpenPostgres(t.Context(), url, charging.Consumer{Note: func(note string) { t.Error(note) }})
	must(t, err)
	defer func() { must(t, consumer.Close()) }()
	_, err = consumer.Deliver(t.Context(), s.client())
	must(t, err)
	eventually(t, func() error {
		var others int
		must(t, db.QueryRow(t.Context(), "select count(*) from pg_stat_activity where backend_type = 'client backend' and pid <> pg_backend_pid()").Scan(&others))
		if others > 0 {
			return fmt.Errorf("%d connections are kept between rounds", others)
		}
		return nil
	})

	_, err = db.Exec(t.Context(), "truncate charging_records, charging_cursors")
	must(t, err)
	s.says(2, "lacks its records 0 to 2", "billing", "load", url)
	s.says(0, "at record 3", "billing", "load", url, "--take-over")
}

func TestOnlyABackupThatTheHomesSignedIsBelieved(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	dir := s.backUp()
	s.ok("billing", "recover", dir)
	path := filepath.Join(dir, "manifest.json")
	signed := read(t, path)
	for refusal, forge := range map[string]func(*backup.Manifest){
		"has been changed": func(m *backup.Manifest) { m.Signature = nil },
		"not the keys":     func(m *backup.Manifest) { m.SHA256["ground-1.0.records.jsonl.sealed"] = strings.Repeat("0", 64) },
		"manifest.json":    func(m *backup.Manifest) { m.Began = m.Began.Add(time.Hour) },
		"--trust-unsigned": func(m *backup.Manifest) { m.Format = 2 },
	} {
		var m backup.Manifest
		must(t, json.Unmarshal([]byte(signed), &m))
		forge(&m)
		text, err := json.Marshal(m)
		must(t, err)
		must(t, os.WriteFile(path, text, 0o600))
		s.says(2, refusal, "billing", "recover", dir)
		s.says(2, refusal, "restore", dir)
		newSite(t).says(2, refusal, "init", "--from-backup", dir, "--keys-from", s.dir, "--stopped-at", "now")
	}
}

func TestAnImportThatIsRepeatedAfterARestoreReissuesNoSQN(t *testing.T) {
	t.Parallel()
	old := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	old.provision(1)
	dir := old.backUp()
	sims := write(t, fmt.Sprintf("imsi,k,opc,sqn\n%s,%s,%s,0x20000000\n%s,%[2]s,%[3]s,0x20000000\n", old.imsi(0), simK, simOPc, old.imsi(1)))
	s := old.successor(dir)
	s.ok("restore", dir)
	s.ok("subscriber", "import", sims)
	s.says(0, "2 unchanged", "subscriber", "import", sims)
	for i := range 2 {
		if sqn := s.subscriber(s.imsi(i)).SQN; sqn < 0x20000000+3600*100*32 {
			t.Errorf("subscriber %d goes on from %#x, which leaves no margin for what the old home issued", i, sqn)
		}
	}
}

func TestAHomeThatIsLostAfterARestoreIsNotRestoredAgain(t *testing.T) {
	t.Parallel()
	old := start(t, "--planes", "0", "--replicas", "1")
	old.provision(8)
	dir := old.backUp()
	s := old.successor(dir)
	s.ok("restore", dir)
	for _, home := range []string{"ground-2.0", "ground-1.0"} {
		s.ok("down")
		must(t, os.RemoveAll(filepath.Join(s.dir, "data", home+".0")))
		must(t, os.RemoveAll(filepath.Join(s.dir, "run")))
		s.ok("up", "--first-start", "--wait", "40s")
		s.says(2, "ground-2.0 has lost its state", "restore", dir)
	}
}
