package operator

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"baton/internal/base/mono"
	"baton/internal/operator/api/model"
	"baton/internal/phone"
	"baton/internal/usage/charging"
)

// exported runs an export, and returns every record that has ever come to dir.
func (s *site) exported(dir string, flags ...string) (records []charging.Record) {
	s.ok(append([]string{"billing", "export", dir, "--format", "jsonl"}, flags...)...)
	paths, err := filepath.Glob(filepath.Join(dir, "ground*.jsonl"))
	must(s.t, err)
	for _, path := range paths {
		for line := range bytes.Lines([]byte(read(s.t, path))) {
			var r charging.Record
			must(s.t, json.Unmarshal(line, &r))
			records = append(records, r)
		}
	}
	return records
}

func TestTheBillMatchesTheBytesAcrossAHandoverAndABar(t *testing.T) {
	s := start(t, "--planes", "2", "--replicas", "1", "--no-orbit")
	s.provision(4)
	phones := s.street(4)
	phones.attach("plane-1")
	phones.call()
	phones.cover(true, "plane-1", "plane-2")
	phones.servedBy("plane-2")
	phones.talk()
	s.ok("subscriber", "bar", s.imsi(0))
	phones.await("the bar", func(i int, h handset) bool { return i != 0 || h.barred && h.upQuiet > 10 && h.downQuiet > 10 })
	phones.setCalling(false)
	time.Sleep(300 * time.Millisecond) // for the last frames to arrive
	phones.each(func(now mono.Time, p phone.Index, _ *handset) { phones.beam.Detach(now, p) })

	dir := t.TempDir()
	eventually(t, func() error {
		up, down := map[string]int64{}, map[string]int64{}
		for _, r := range s.exported(dir) {
			up[r.SubscriberIdentifier] += r.DataVolumeUplink
			down[r.SubscriberIdentifier] += r.DataVolumeDownlink
		}
		for i := range 4 {
			// The anchor may stop a barred phone's frame or two that its core had already carried.
			h, who, slack := phones.handset(i), "imsi-"+s.imsi(i), int64(0)
			if i == 0 {
				slack = 2 * uplinkBytes
			}
			if up[who] < h.up || up[who] > h.up+slack || down[who] != h.down {
				return fmt.Errorf("%s is billed %d up and %d down, and %d and %d arrived", who, up[who], down[who], h.up, h.down)
			}
		}
		return nil
	})
	s.says(0, "records         0", "billing", "show", s.imsi(1))
}

// postgres starts a server that listens only on a socket in its own directory.
func postgres(t testing.TB) (url string) {
	initdb, err := exec.LookPath("initdb")
	if debian, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb"); len(debian) > 0 {
		initdb, err = debian[len(debian)-1], nil
	}
	if err != nil {
		t.Skip("PostgreSQL's initdb is not installed; on Debian it is in the package postgresql")
	}
	dir, err := os.MkdirTemp("", "baton-postgres")
	must(t, err)
	t.Cleanup(func() { must(t, os.RemoveAll(dir)) })
	as := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root
		nobody, err := user.Lookup("nobody")
		must(t, err)
		uid, err := strconv.Atoi(nobody.Uid)
		must(t, err)
		must(t, os.Chown(dir, uid, -1))
		as.Credential = &syscall.Credential{Uid: uint32(uid)}
	}
	run := func(program string, args ...string) {
		cmd := exec.Command(filepath.Join(filepath.Dir(initdb), program), append(args, "-D", filepath.Join(dir, "data"))...)
		cmd.SysProcAttr, cmd.Dir = as, dir
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", program, err, out)
		}
	}
	run("initdb", "--auth=trust", "--username=billing", "--no-sync")
	run("pg_ctl", "start", "--wait", "--log", filepath.Join(dir, "log"), "-o", "-c listen_addresses='' -k "+dir)
	t.Cleanup(func() { run("pg_ctl", "stop", "--mode=immediate") })
	return "postgres://billing@/postgres?host=" + dir
}

func TestPostgresGetsEachRecordOnceThoughTheConsumerIsKilled(t *testing.T) {
	t.Parallel()
	const subscribers, each = 500, 120
	url := postgres(t)
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	query := func(sql string) (n int) {
		t.Helper()
		must(t, db.QueryRow(t.Context(), sql).Scan(&n))
		return n
	}
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.says(0, "Delivered 0", "billing", "load", url)
	s.provision(subscribers)
	phones := s.street(subscribers)
	phones.attach("ground-1")
	phones.submit(each)
	s.awaitUnexported(subscribers * each)

	// A trigger holds the consumer at the last record of its second transaction while the test has a lock.
	_, err = db.Exec(t.Context(), `create function hold() returns trigger language plpgsql as 'begin perform pg_advisory_xact_lock(7); return new; end';
		create trigger hold before insert on charging_records for each row when (new.localRecordSequenceNumber = 39999) execute function hold()`)
	must(t, err)
	await := func(sql string, want int) {
		t.Helper()
		eventually(t, func() error {
			if got := query(sql); got != want {
				return fmt.Errorf("%s gives %d, not %d", sql, got, want)
			}
			return nil
		})
	}
	const stored, waiting = "select count(*) from charging_records", "select count(*) from pg_locks where locktype = 'advisory' and not granted"
	startHeld := func() (kill func()) {
		query("select 1 from pg_advisory_lock(7)")
		consumer := s.command("billing", "load", url)
		must(t, consumer.Start())
		kill = sync.OnceFunc(func() {
			if must(t, consumer.Process.Kill()); consumer.Wait() == nil {
				t.Error("the consumer finished before it was killed")
			}
		})
		t.Cleanup(kill)
		await(waiting, 1)
		return kill
	}
	release := func() { query("select 1 from pg_advisory_unlock(7)") }

	// The first dies with a transaction half done.
	startHeld()()
	release()
	await(stored, 20_000)

	// The second dies between the database's commit and the home's.
	kill := startHeld()
	s.signal("ground-1.0.0", syscall.SIGSTOP)
	release()
	await(stored, 40_000)
	kill()
	s.signal("ground-1.0.0", syscall.SIGCONT)
	s.awaitUnexported(subscribers*each - 20_000)
	s.says(0, "Delivered 20,000", "billing", "load", url)

	whole := query(fmt.Sprintf(`select count(*) from (select from charging_records group by subscriberIdentifier
		having count(*) = %[1]d and count(distinct serviceSpecificUnits) = %[1]d and count(distinct accessRecordId) = %[1]d) as whole`, each))
	if all := query(stored); whole != subscribers || all != subscribers*each {
		t.Errorf("%d of %d subscribers have each record once, among %d records", whole, subscribers, all)
	}
	s.awaitUnexported(0)

	query("update charging_cursors set position = position - 1 returning position")
	s.says(2, "the database was rolled back", "billing", "load", url)
}

func TestLoadNeedsFewRightsAndSaysWhoBlocksIt(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	execute := func(sql string) {
		t.Helper()
		_, err := db.Exec(t.Context(), sql)
		must(t, err)
	}
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.says(0, "Delivered 0", "billing", "load", url)
	s.provision(1)
	phones := s.street(1)
	phones.attach("ground-1")
	phones.submit(3)
	s.awaitUnexported(3)
	execute(`create user loader; revoke create on schema public from public;
		grant insert on charging_records to loader; grant select, insert, update on charging_cursors to loader;
		alter table charging_records enable row level security; create policy loads on charging_records for insert to loader with check (true)`) // bug 413
	url = strings.Replace(url, "billing@", "loader@", 1)

	execute("set idle_in_transaction_session_timeout = '40s'; begin; update charging_cursors set position = position")
	s.says(2, fmt.Sprintf("locked by process %d of user billing", db.PgConn().PID()), "billing", "load", url)
	execute("rollback")
	s.says(0, "Delivered 3", "billing", "load", url)
}

func TestRecordsThatATriggerFilesElsewhereAreStoredOnce(t *testing.T) {
	t.Parallel()
	url := postgres(t)
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.ok("billing", "load", url)
	_, err = db.Exec(t.Context(), `create table this_month () inherits (charging_records);
		create function file() returns trigger language plpgsql as 'begin
			if exists (select from this_month where recordid = new.recordid) then raise ''% came twice'', new.recordid; end if;
			insert into this_month values (new.*); return null; end';
		create trigger file before insert on charging_records for each row execute function file()`)
	must(t, err)
	s.provision(1)
	phones := s.street(1)
	phones.attach("ground-1")
	phones.submit(3)
	s.awaitUnexported(3)
	s.says(0, "Delivered 3", "billing", "load", url)
	s.awaitUnexported(0)
	s.says(1, "no home has this IMSI", "billing", "show", s.imsi(1))
}

func TestEachConsumerGetsEveryRecordAndNoneTakesAnothers(t *testing.T) {
	t.Parallel()
	url, bills, mistake := postgres(t), t.TempDir(), t.TempDir()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	phones := s.street(1)
	phones.attach("ground-1")
	s.says(0, "Delivered 0", "billing", "export", bills)
	phones.submit(3)
	s.awaitUnexported(3)
	s.says(2, "have so far gone somewhere else", "billing", "export", mistake)
	s.says(2, "have so far gone somewhere else", "billing", "load", url)

	// A pooler would hand the session, with whatever was prepared in it, to the next client.
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	_, err = db.Exec(t.Context(), `create function shared() returns trigger language plpgsql as 'begin
			if exists (select from pg_prepared_statements) then raise ''a statement was left in the session''; end if; return new; end';
		create trigger shared before update on charging_cursors for each row execute function shared()`)
	must(t, err)
	s.says(0, "Delivered 3", "billing", "load", url, "--consumer", "warehouse")
	s.says(0, "default    3\nwarehouse  0", "billing", "consumers")
	s.says(0, "Delivered 3", "billing", "export", bills)
	s.awaitUnexported(0)

	phones.submit(2)
	s.awaitUnexported(2)
	s.says(0, "Delivered 2", "billing", "export", mistake, "--take-over")
	s.awaitUnexported(2)
	s.says(0, "had 2 records to take", "billing", "forget", "warehouse")
	s.awaitUnexported(0)
}

func (s *site) awaitUnexported(records int) {
	s.t.Helper()
	eventually(s.t, func() error {
		var status model.Status
		stdout, _, _ := s.run("status", "--json")
		must(s.t, json.Unmarshal([]byte(stdout), &status))
		held := 0
		for _, shard := range status.Shards {
			if shard.Leader != nil {
				held += int(shard.Leader.LedgerRecords)
			}
		}
		if held != records {
			return fmt.Errorf("the ledgers hold %d records, not %d", held, records)
		}
		return nil
	})
}

// BenchmarkBilling times the commands that take a million records from two homes of three replicas.
func BenchmarkBilling(b *testing.B) {
	const subscribers, each = 10_000, 100
	s := start(b, "--planes", "0")
	s.provision(subscribers)
	phones := s.street(subscribers)
	phones.attach("ground-1")
	for _, args := range [][]string{
		{"export", b.TempDir(), "--format=csv"}, {"export", b.TempDir(), "--format=jsonl"}, {"export", b.TempDir(), "--format=parquet"}, {"load", postgres(b)},
	} {
		b.Run(strings.Join(slices.Delete(slices.Clone(args), 1, 2), ""), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				phones.submit(each)
				s.awaitUnexported(subscribers * each)
				b.StartTimer()
				s.says(0, "Delivered 1,000,000", slices.Concat([]string{"billing"}, args, []string{"--take-over"})...)
			}
		})
	}
}
