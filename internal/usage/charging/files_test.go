package charging

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/deploy"
	"baton/internal/protocol/admin"
)

var errCrash = errors.New("the consumer crashes here")

// ledger is one home shard's. It crashes its consumer at a chosen step: before
// or after any request takes effect.
type ledger struct {
	topology       *federation.Topology
	committed, end uint64
	stepsLeft      int
	known          bool
}

func newLedger(t *testing.T, records uint64) *ledger {
	layout := deploy.DefaultLayout()
	layout.Grounds = 1
	f, err := layout.File()
	must(t, err)
	f.Format, f.Generation, f.HomePublicKey = federation.Format, 7, strings.Repeat("00", 32)
	topology, err := federation.New(f)
	must(t, err)
	return &ledger{topology: topology, end: records}
}

func (l *ledger) Topology() *federation.Topology { return l.topology }

func (l *ledger) step() error {
	if l.stepsLeft == 1 { // a consumer that has crashed stays so
		return errCrash
	}
	if l.stepsLeft > 0 {
		l.stepsLeft--
	}
	return nil
}

func (l *ledger) ReadLedger(_ context.Context, _ session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	page := admin.LedgerPage{First: max(from, l.committed), Committed: l.committed, End: l.end, Known: l.known}
	if l.known {
		page.Cursors = []admin.Cursor{{Consumer: admin.DefaultConsumer, Position: l.committed}}
	}
	for p := page.First; p < l.end && len(page.Records) < limit; p++ {
		page.Records = append(page.Records, admin.Charge{Served: session.CoreID(2).Shard(0), Usage: session.Usage{
			IMSI: session.IMSI([]byte("001010000000001")), Session: 0xab, Epoch: 3, Address: 0x64400001, Kind: session.UsageMetered,
			UplinkBytes: p, DownlinkBytes: 1000, SavedUnixMs: 1_800_000_000_123,
		}})
	}
	return page, l.step()
}

func (l *ledger) RereadLedger(ctx context.Context, home session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	return l.ReadLedger(ctx, home, from, limit)
}

func (l *ledger) ReserveLedger(context.Context, session.ShardID, string) error { return l.step() }

func (l *ledger) ReviveConsumer(context.Context, session.ShardID) error { return l.step() }

func (l *ledger) BeginRound(context.Context, session.ShardID, uint64, uint64) error { return l.step() }

func (l *ledger) MoveCursor(_ context.Context, _ session.ShardID, position, _ uint64) error {
	if err := l.step(); err != nil {
		return err
	}
	l.committed = max(l.committed, position)
	return l.step()
}

func deliver(t *testing.T, dir string, format Format, l *ledger) error {
	files, err := OpenFiles(dir, format, Consumer{Note: func(note string) { t.Log(note) }})
	must(t, err)
	_, err = files.Deliver(t.Context(), l)
	must(t, files.Close())
	return err
}

// collect takes the finished files away, as a billing system would, and returns their content.
func collect(t *testing.T, dir string) (contents [][]byte) {
	paths, err := filepath.Glob(filepath.Join(dir, "[^.]*"))
	must(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		must(t, errors.Join(err, os.Remove(path)))
		contents = append(contents, content)
	}
	return contents
}

func TestACrashAtAnyStepStillGivesEachRecordOnce(t *testing.T) {
	for crashAt, crashed := 1, true; crashed; crashAt++ {
		l, dir := newLedger(t, pageRecords+10), t.TempDir()
		l.stepsLeft = crashAt
		err := deliver(t, dir, CSV, l)
		if crashed = errors.Is(err, errCrash); !crashed && (err != nil || crashAt < 5) {
			t.Fatalf("step %d: %v", crashAt, err)
		}
		contents := collect(t, dir)
		l.end, l.stepsLeft = l.end+5, 0
		must(t, deliver(t, dir, CSV, l))
		var next uint64
		for _, content := range append(contents, collect(t, dir)...) {
			rows, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
			must(t, err)
			for _, row := range rows[1:] {
				if want := fmt.Sprint("ground-1.0_7_", next); row[0] != want {
					t.Fatalf("after a crash at step %d, record %s came in place of %s", crashAt, row[0], want)
				}
				next++
			}
		}
		if left, _ := filepath.Glob(filepath.Join(dir, ".ground*")); next != l.end || l.committed != l.end || len(left) > 0 {
			t.Fatalf("after a crash at step %d: %d of %d delivered, %d committed, %q left", crashAt, next, l.end, l.committed, left)
		}
	}
}

func TestRecordsThatWentElsewhereAreMissed(t *testing.T) {
	for _, atFirst := range []uint64{0, 10} {
		l, bill := newLedger(t, atFirst), t.TempDir()
		must(t, deliver(t, bill, CSV, l))
		collect(t, bill)
		l.end = 15
		must(t, deliver(t, t.TempDir(), CSV, l))
		for _, l.end = range []uint64{15, 20} {
			err := deliver(t, bill, CSV, l)
			if err == nil || !strings.Contains(err.Error(), fmt.Sprintf("lacks its records %d to 14", atFirst)) || l.committed != 15 {
				t.Fatalf("got %v, with the cursor at %d", err, l.committed)
			}
		}
		must(t, os.Remove(filepath.Join(bill, ".position-ground-1.0_7")))
		must(t, deliver(t, bill, CSV, l))
		if l.committed != 20 {
			t.Errorf("the export went on to %d", l.committed)
		}
	}
}

func TestTheFormatsAgree(t *testing.T) {
	content := map[Format][]byte{}
	for _, format := range []Format{CSV, JSONLines, Parquet} {
		l, dir := newLedger(t, 6), t.TempDir()
		l.committed = 5
		must(t, deliver(t, dir, format, l))
		content[format] = collect(t, dir)[0]
	}
	const want = "ground-1.0_7_5,200,ground-1.0,5,imsi-001010000000001,iSMF,plane-1.0,ground-1.0_7_sab,100.64.0.1,2027-01-15T08:00:00.123Z,0,1,1,1005,5,1000,0,3,"
	if got := string(content[CSV]); got != strings.Join(Columns, ",")+"\n"+want+"\n" {
		t.Errorf("the CSV is %s", got)
	}
	var fields map[string]any
	must(t, json.Unmarshal(content[JSONLines], &fields))
	for i, cell := range strings.Split(want, ",") {
		if fmt.Sprint(fields[Columns[i]]) != cell || len(fields) != len(Columns) {
			t.Errorf("%s is %v in JSON and %s in CSV", Columns[i], fields[Columns[i]], cell)
		}
	}
	var fromJSON Record
	must(t, json.Unmarshal(content[JSONLines], &fromJSON))
	rows, err := parquet.Read[Record](bytes.NewReader(content[Parquet]), int64(len(content[Parquet])))
	if err != nil || !reflect.DeepEqual(rows, []Record{fromJSON}) {
		t.Errorf("Parquet has %+v, %v", rows, err)
	}
	if names := slices.Concat(parquet.SchemaOf(Record{}).Columns()...); !slices.Equal(names, Columns) {
		t.Errorf("Parquet's columns are %q", names)
	}
}

func TestOneDirectoryHasOneWriter(t *testing.T) {
	dir := t.TempDir()
	first, err := OpenFiles(dir, CSV, Consumer{})
	must(t, err)
	if _, err := OpenFiles(dir, CSV, Consumer{}); err == nil {
		t.Error("a second export was let in")
	}
	must(t, first.Close())
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
