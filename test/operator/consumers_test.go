package operator

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/usage/charging"
)

func TestARestoredFederationKeepsRecordsForEveryConsumer(t *testing.T) {
	t.Parallel()
	old, bills, archive, late := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), t.TempDir(), t.TempDir(), t.TempDir()
	old.provision(1)
	old.ok("billing", "export", bills)
	old.ok("billing", "export", archive, "--consumer", "archive")
	dir := old.backUp()
	old.ok("billing", "export", late, "--consumer", "late")
	s := old.successor(dir)
	s.ok("restore", dir)
	s.billed("ground-1", 3, 3)
	s.says(2, "give --refill after a rollback", "billing", "export", t.TempDir()) // as before the restore
	s.says(0, "Delivered 3", "billing", "export", bills, "--take-over")
	s.says(0, "Delivered 3", "billing", "export", archive, "--consumer", "archive", "--take-over")
	s.says(0, "Delivered 3", "billing", "export", late, "--consumer", "late", "--take-over")
}

func TestABackupWithManyConsumersRestores(t *testing.T) {
	t.Parallel()
	old := start(t, "--planes", "0", "--replicas", "1")
	old.provision(1)
	api := old.client()
	for _, home := range old.topology().GroundShards {
		for i := range admin.MaxConsumers - 1 {
			api.Consumer = fmt.Sprint("worker-", home, "-", i)
			must(t, api.CommitLedger(t.Context(), home, 0))
		}
	}
	bills := t.TempDir()
	old.ok("billing", "export", bills)
	before, dir := old.ok("billing", "consumers"), old.backUp()
	s := old.successor(dir)
	s.ok("restore", dir)
	if after := s.ok("billing", "consumers"); after != before {
		t.Errorf("the consumers were\n%s\nand are\n%s", before, after)
	}
	s.billed("ground-1", 3, 3)
	s.says(0, "Delivered 3", "billing", "export", bills, "--take-over")
}

func TestAHomeThatAConsumersFirstRoundMissedKeepsRecordsForIt(t *testing.T) {
	t.Parallel()
	s, bills, finance := start(t, "--planes", "0", "--replicas", "1"), t.TempDir(), t.TempDir()
	s.ok("subscriber", "add", s.imsi(0), "--k", simK, "--opc", simOPc, "--home", "ground-2")
	files, err := charging.OpenFiles(finance, charging.CSV, charging.Consumer{Name: "finance"})
	must(t, err)
	api := s.client()
	api.Consumer = "finance"
	_, err = files.Deliver(t.Context(), without{api, s.topology().GroundShards[1]})
	if must(t, files.Close()); err == nil {
		t.Fatal("the first round reached every home")
	}
	s.billed("ground-1", 3, 3)
	s.says(0, "Delivered 3", "billing", "export", bills)
	s.says(0, "Delivered 3", "billing", "export", finance, "--consumer", "finance")
}

func TestAnInvalidConsumerNameLeavesTheDirectoryFree(t *testing.T) {
	t.Parallel()
	s, bills := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), t.TempDir()
	s.says(2, "up to 64 letters", "billing", "export", bills, "--consumer", "x y")
	s.ok("billing", "export", bills, "--consumer", "x-y")
}

func TestLoadEveryWaitsForADatabaseThatIsDownAtItsStart(t *testing.T) {
	t.Parallel()
	url, sockets, _ := strings.Cut(postgres(t), "host=")
	s, link := start(t, "--ground", "1", "--planes", "0", "--replicas", "1"), filepath.Join(t.TempDir(), "sockets")
	load := s.command("billing", "load", url+"host="+link, "--every", "100ms")
	said, err := load.StderrPipe()
	must(t, err)
	must(t, load.Start())
	defer func() { must(t, errors.Join(load.Process.Signal(syscall.SIGTERM), load.Wait())) }()
	if line, err := bufio.NewReader(said).ReadString('\n'); err != nil || !strings.Contains(line, "The next round will try again") {
		t.Fatalf("it says %q, and %v", line, err)
	}
	must(t, os.Symlink(sockets, link))
	eventually(t, func() error {
		if listed := s.ok("billing", "consumers"); !strings.Contains(listed, admin.DefaultConsumer) {
			return errors.New(listed)
		}
		return nil
	})
}

// without is the ledgers, less one home's.
type without struct {
	charging.Source
	home session.ShardID
}

func (w without) ReadLedger(ctx context.Context, home session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	if home == w.home {
		return admin.LedgerPage{}, syscall.EHOSTUNREACH
	}
	return w.Source.ReadLedger(ctx, home, from, limit)
}

func TestAStoreMovesOnlyItsOwnConsumersCursorAndCanBeRefilled(t *testing.T) {
	t.Parallel()
	url, bills := postgres(t), t.TempDir()
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.ok("billing", "export", bills)
	s.billed("ground-1", 3, 3)
	load := []string{"billing", "load", url, "--consumer", "fraud"}
	s.says(0, "Delivered 3", load...)
	s.says(2, "give --consumer fraud", "billing", "load", url)
	s.says(2, "give --consumer default", "billing", "export", bills, "--consumer", "fraud")
	s.says(0, "Delivered 3", "billing", "export", bills)
	s.awaitUnexported(0)

	// The database fails over to a standby that lacks the last commit, and the directory is restored from an old copy.
	db, err := pgx.Connect(t.Context(), url)
	must(t, err)
	defer func() { must(t, db.Close(t.Context())) }()
	_, err = db.Exec(t.Context(), "delete from charging_records where localRecordSequenceNumber > 0; update charging_cursors set position = 1")
	must(t, err)
	s.says(2, "give --refill", load...)
	s.says(0, "Delivered 2", append(load, "--refill")...)
	s.says(0, "Delivered 0", load...)
	var stored int
	if must(t, db.QueryRow(t.Context(), "select count(*) from charging_records").Scan(&stored)); stored != 3 {
		t.Errorf("the database has %d of 3 records", stored)
	}
	must(t, os.WriteFile(filepath.Join(bills, fmt.Sprint(".position-ground-1.0_", s.topology().Generation)), []byte("2\n"), 0o600))
	s.says(2, "lacks its records 2 to 2", "billing", "export", bills)
	s.says(0, "Delivered 1", "billing", "export", bills, "--refill")
}

// Bug 320.
func TestATakeOverStopsTheJobThatWasLeftRunning(t *testing.T) {
	t.Parallel()
	load, export := []string{"billing", "load", postgres(t)}, []string{"billing", "export", t.TempDir()}
	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	s.ok(export...)
	s.ok(append(load, "--take-over")...)
	s.billed("ground-1", 3, 3)
	s.says(2, "another place took over this consumer at record 0", export...)
	s.says(0, "Delivered 3", load...)
	s.ok("billing", "export", t.TempDir(), "--take-over")
	s.says(2, "another place took over this consumer at record 3", load...)
}

// Bug 337. The old job has not run since the take-over, so only the backup knows of that.
func TestARestoreLeavesTheOldStoreStopped(t *testing.T) {
	t.Parallel()
	left, next := t.TempDir(), t.TempDir()
	old := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	old.provision(1)
	old.ok("billing", "export", left)
	old.ok("billing", "export", next, "--take-over")
	dir := old.backUp()
	s := old.successor(dir)
	s.ok("restore", dir)
	s.billed("ground-1", 3, 3)
	s.says(2, "another place took over this consumer", "billing", "export", left)
	s.says(0, "Delivered 3", "billing", "export", next, "--take-over")
}
