package operator

import (
	"errors"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
)

// midRound is a `billing load` that a trigger holds while it stores three records.
type midRound struct {
	*site
	load []string
	db   *pgx.Conn
	job  *exec.Cmd
	wait func() error
}

// loadAndHold needs a site with one subscriber and no record, and a database that `load` has run on.
func (s *site) loadAndHold(url string, flags ...string) *midRound {
	t := s.t
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	m := &midRound{site: s, load: []string{"billing", "load", url}, db: db}
	_, err = db.Exec(t.Context(), `create function hold() returns trigger language plpgsql as 'begin perform pg_advisory_xact_lock(7); return new; end';
		create trigger hold before insert on charging_records for each row execute function hold(); select pg_advisory_lock(7)`)
	must(t, err)
	s.billed("ground-1", 3, 3)
	m.job = s.command(append(m.load, flags...)...)
	must(t, m.job.Start())
	m.wait = sync.OnceValue(m.job.Wait)
	t.Cleanup(m.kill)
	eventually(t, func() error {
		if m.count("pg_locks where locktype = 'advisory' and not granted") == 0 {
			return errors.New("the load has not reached the trigger")
		}
		return nil
	})
	return m
}

func (m *midRound) count(rows string) (n int) {
	must(m.t, m.db.QueryRow(m.t.Context(), "select count(*) from "+rows).Scan(&n))
	return n
}

func (m *midRound) kill() {
	_ = m.job.Process.Kill() // it may have ended
	_ = m.wait()
}

func (m *midRound) release() {
	_, err := m.db.Exec(m.t.Context(), "select pg_advisory_unlock(7)")
	must(m.t, err)
}

func (m *midRound) have(inDatabase, inFiles int, dir string) {
	m.t.Helper()
	if stored, exported := m.count("charging_records"), len(m.exported(dir)); stored != inDatabase || exported != inFiles {
		m.t.Errorf("the database has %d records and the directory %d, in place of %d and %d", stored, exported, inDatabase, inFiles)
	}
}

func loading(t *testing.T) (s *site, url string) {
	t.Parallel()
	url = postgres(t)
	s = start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.ok("billing", "load", url)
	return s, url
}

func takeOver(dir string, flags ...string) []string {
	return append([]string{"billing", "export", dir, "--format", "jsonl", "--take-over"}, flags...)
}

// Bug 351.
func TestALoadThatIsInTheMidstOfARoundAtATakeOverAloneHasThatRound(t *testing.T) {
	s, url := loading(t)
	m, next := s.loadAndHold(url), t.TempDir()
	s.run(takeOver(next)...)
	m.release()
	_ = m.wait()
	s.says(0, "Delivered 0", takeOver(next)...)
	m.have(3, 0, next)
	s.billed("ground-1", 2, 2)
	s.says(2, "another place took over this consumer at record 3", m.load...)
	m.have(3, 2, next)
}

func TestATakeOverWaitsForALoadThatWasKilledInARound(t *testing.T) {
	s, url := loading(t)
	m, next := s.loadAndHold(url, "--take-over"), t.TempDir()
	m.kill()
	m.release()
	for range 2 {
		s.says(2, "was storing the records 0 to 2", takeOver(next)...)
	}
	s.billed("ground-1", 2, 5)
	s.says(2, "another place took over this consumer at record 3", m.load...)
	s.says(0, "Delivered 2", takeOver(next)...)
	m.have(3, 2, next)
}

func TestALoadThatWasKilledInARoundMayTakeOverFromItself(t *testing.T) {
	t.Parallel()
	url, s := postgres(t), start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.ok("billing", "export", t.TempDir())
	s.says(2, "have so far gone somewhere else", "billing", "load", url)
	m := s.loadAndHold(url, "--take-over") // its first round
	m.kill()
	m.release()
	s.says(0, "Delivered 3", append(m.load, "--take-over")...)
	s.awaitUnexported(0)
}

func TestATakeOverMayAbandonTheRoundOfADatabaseThatIsGone(t *testing.T) {
	s, url := loading(t)
	m, next := s.loadAndHold(url), t.TempDir()
	m.kill()
	m.release()
	s.says(2, "goes with --take-over", "billing", "export", next, "--force")
	s.says(0, "Delivered 3", takeOver(next, "--force")...)
	s.says(2, "another place took over this consumer at record 0", m.load...)
	m.have(0, 3, next)
}

// restoredFromBeforeATakeOver moves billing to a directory after a backup, and restores that.
func (s *site) restoredFromBeforeATakeOver(next string) *site {
	backup := s.backUp()
	s.ok(takeOver(next)...)
	restored := s.successor(backup)
	restored.ok("restore", backup)
	return restored
}

func TestARestoreFromBeforeATakeOverDoublesNoRecord(t *testing.T) {
	old, url := loading(t)
	next := t.TempDir()
	s := old.restoredFromBeforeATakeOver(next)
	m, export := s.loadAndHold(url, "--take-over"), takeOver(next) // the old job is given the flag by mistake
	s.says(2, "was storing the records 0 to 2", export...)
	m.release()
	must(t, m.wait())
	s.says(0, "at record 3; the earlier ones were exported before", export...)
	s.says(2, "another place took over", m.load...)
}

// Bug 352.
func TestARestoreFromBeforeATakeOverLeavesTheOldStoreStopped(t *testing.T) {
	t.Parallel()
	old, left := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), t.TempDir()
	old.provision(1)
	old.ok("billing", "export", left)
	next := t.TempDir()
	s := old.restoredFromBeforeATakeOver(next)
	s.billed("ground-1", 3, 3)
	s.says(2, "only the records of another federation", "billing", "export", left)
	s.says(0, "Delivered 3", takeOver(next)...)
	s.says(2, "another place took over", "billing", "export", left)
}

// Bug 367.
func TestADatabaseFromBeforeItsTakeOverIsRefilledWithItsOwnRecords(t *testing.T) {
	t.Parallel()
	url, s := postgres(t), start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.billed("ground-1", 3, 3)
	s.ok("billing", "export", t.TempDir())
	s.billed("ground-1", 2, 2)
	s.says(0, "Delivered 2", "billing", "load", url, "--take-over")
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	lose := func() {
		_, err := db.Exec(t.Context(), "drop table charging_records, charging_cursors")
		must(t, err)
	}
	lose()
	s.says(2, "the records 0 to 2", "billing", "load", url, "--refill")
	s.says(0, "Delivered 2", "billing", "load", url, "--refill", "--since", "2")
	s.says(0, "Delivered 0", "billing", "load", url)
	lose()
	_, asked, _ := s.run("billing", "load", url, "--refill")
	answer := regexp.MustCompile(`--refill --since \S+`).FindString(asked)
	s.says(0, "Delivered 2", append([]string{"billing", "load", url}, strings.Fields(answer)...)...)
	lose()
	s.says(0, "Delivered 5", "billing", "load", url, "--refill", "--force")
}
