package eventstore

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"baton/internal/history/event"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

var monday = time.Date(2027, 1, 4, 0, 0, 0, 0, time.UTC).UnixMilli()

func imsiOf(n int) (imsi session.IMSI) {
	copy(imsi[:], fmt.Sprintf("00101%010d", n))
	return imsi
}

func open(t testing.TB, fs vfs.FS, dir string, maxBytes uint64) *Store {
	return Open(Config{FS: fs, Dir: dir, Keys: [][32]byte{{1}}, MaxBytes: maxBytes, Log: slog.New(slog.DiscardHandler), Failed: func(err error) { t.Error(err) }})
}

func read(t testing.TB, s *Store, q event.Query) event.Page {
	t.Helper()
	page, err := s.Read(&q)
	if err != nil {
		t.Fatal(err)
	}
	return page
}

func move(n int, unixMs int64) event.Event {
	return event.Event{Kind: event.Moved, IMSI: imsiOf(n), UnixMs: unixMs, How: admin.ByHandover, Core: 7, Other: 8, Cell: 1234, Epoch: 900}
}

// flushNow has the store's own goroutine write what waits, and trim.
func flushNow(s *Store) {
	for range 3 { // the third has room only once the first has been dealt with
		s.full <- struct{}{}
	}
}

func touch(s *Store, from, until int64) {
	for at := from; at <= until; at += 2000 {
		s.InTouch(at)
	}
}

func TestEventsAndGapsOutlastARestart(t *testing.T) {
	dir := t.TempDir()
	s := open(t, vfs.Default, dir, 1<<30)
	touch(s, monday, monday+10_000)
	for n := range 2000 {
		s.Record(move(n, monday+5000))
	}
	s.BeginEntry(monday, 0)
	for _, bytes := range []uint64{100, 20} {
		s.Billed(session.CoreID(7).Shard(0), session.Usage{IMSI: imsiOf(5), Epoch: 900, Kind: session.UsageMetered, UplinkBytes: bytes, SavedUnixMs: monday + 6000})
	}
	s.Close()

	s = open(t, vfs.Default, dir, 1<<30)
	defer s.Close()
	touch(s, monday+hourMs, monday+hourMs+4000)
	s.Record(move(5, monday+hourMs))
	page := read(t, s, event.Query{Span: event.Span{Until: monday + 2*hourMs}, IMSI: imsiOf(5), Limit: 10})
	used := event.Event{Kind: event.Used, IMSI: imsiOf(5), UnixMs: monday + 6000, Core: 7, Epoch: 900, Serial: uint32(monday / windowMs), Usage: event.Usage{UplinkBytes: 120}}
	if want := []event.Event{move(5, monday+hourMs), move(5, monday+5000), used}; !slices.Equal(page.Events, want) {
		t.Errorf("got %+v, want %+v", page.Events, want)
	}
	if want := []event.Span{{From: monday, Until: monday + 10_000}, {From: monday + hourMs, Until: monday + hourMs + 4000}}; !slices.Equal(page.Whole, want) {
		t.Errorf("whole in %v, want %v", page.Whole, want)
	}
}

// roomy gives a file system in memory the figures of a disk.
type roomy struct{ vfs.FS }

func (roomy) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

func TestAPowerCutLeavesAGapWhereItLosesEvents(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s := open(t, roomy{disk}, "h", 1<<30)
	defer s.Close()
	touch(s, monday, monday+windowMs+60_000)
	s.Record(move(1, monday))
	s.BeginEntry(monday+windowMs, 0)
	s.Billed(0, session.Usage{IMSI: imsiOf(1), UplinkBytes: 1, SavedUnixMs: monday + windowMs})
	flushNow(s)
	s.Record(move(1, monday+windowMs+60_000))

	after := open(t, roomy{disk.CrashClone(vfs.CrashCloneCfg{})}, "h", 1<<30)
	defer after.Close()
	page := read(t, after, event.Query{Span: event.Span{Until: monday + hourMs}, IMSI: imsiOf(1), Limit: 10})
	if want := []event.Span{{From: monday, Until: monday + windowMs}}; len(page.Events) != 1 || !slices.Equal(page.Whole, want) {
		t.Errorf("got %+v, want one event, and %v whole", page, want)
	}
}

func TestTheDiskShowsNoEventInClear(t *testing.T) {
	disk := vfs.NewMem()
	s := open(t, roomy{disk}, "h", 1<<30)
	s.Record(event.Event{Kind: event.Created, IMSI: imsiOf(1), UnixMs: monday, Plan: "a-telling-name"})
	s.Close()
	names, err := disk.List("h")
	if err != nil || len(names) == 0 {
		t.Fatal(names, err)
	}
	for _, name := range names {
		file, err := disk.Open("h/" + name)
		if err != nil {
			t.Fatal(err)
		}
		if content, err := io.ReadAll(file); err != nil || bytes.Contains(content, []byte("a-telling-name")) {
			t.Errorf("%s has the event in clear, or %v", name, err)
		}
	}
}

func TestAFailedDiskBlocksNobodyAndMakesAGap(t *testing.T) {
	failing := &errorfs.Toggle{Injector: errorfs.ErrInjected.If(errorfs.Writes)}
	failed := make(chan error, 1)
	s := Open(Config{FS: roomy{errorfs.Wrap(vfs.NewMem(), failing)}, Dir: "h", Keys: [][32]byte{{1}}, MaxBytes: 1 << 30, Log: slog.New(slog.DiscardHandler), Failed: func(err error) { failed <- err }})
	defer s.Close()
	<-s.opened
	failing.On()
	e := move(1, monday)
	for ; s.Shed() == 0; e.UnixMs++ {
		s.InTouch(e.UnixMs)
		for range 1000 {
			s.Record(e)
		}
	}
	if err := <-failed; !strings.Contains(err.Error(), "injected error") {
		t.Errorf("it failed with %v", err)
	}
	s.InTouch(e.UnixMs + 1000)
	if whole := s.spans(); whole[len(whole)-1].Until >= e.UnixMs {
		t.Errorf("it claims %v, though it has shed since %d", whole, e.UnixMs)
	}
}

func TestTheOldestHoursGoAfterAWeekOrForRoom(t *testing.T) {
	for name, c := range map[string]struct {
		hours, everyHours, each int
		maxBytes                uint64
		least, most             int // hours with events that are kept
	}{
		"a week":  {hours: 240, everyHours: 12, each: 1, maxBytes: 1 << 30, least: 14, most: 15},
		"no room": {hours: 20, everyHours: 1, each: 50_000, maxBytes: 8 << 20, least: 4, most: 10},
	} {
		t.Run(name, func(t *testing.T) {
			s := open(t, roomy{vfs.NewMem()}, "h", c.maxBytes)
			defer s.Close()
			step := int64(c.everyHours) * hourMs
			for at := monday; at < monday+int64(c.hours)*hourMs; at += step {
				touch(s, at, at+step)
				for n := range c.each {
					s.Record(move(n, at))
				}
				flushNow(s)
			}
			page := read(t, s, event.Query{Span: event.Span{Until: monday + int64(c.hours)*hourMs}, IMSI: imsiOf(0), Limit: 1000})
			if len(page.Events) < c.least || len(page.Events) > c.most {
				t.Fatalf("%d hours are kept, want %d to %d", len(page.Events), c.least, c.most)
			}
			if oldest := page.Events[len(page.Events)-1].UnixMs; page.Whole[0].From <= oldest-step {
				t.Errorf("it claims %v, but has nothing before %d", page.Whole, oldest)
			}
		})
	}
}

func TestPagesOfSilencesHaveEverySubscriberOnce(t *testing.T) {
	s := open(t, roomy{vfs.NewMem()}, "h", 1<<30)
	defer s.Close()
	const subscribers = 20_000
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(2 * subscribers) {
		s.Record(event.Event{Kind: event.Silence, IMSI: imsiOf(n / 2), UnixMs: monday})
	}
	q, seen := event.Query{Span: event.Span{From: monday, Until: monday + 1}, Limit: 3000}, 0
	for page := (event.Page{More: true}); page.More; q.After = page.Last {
		page = read(t, s, q)
		for _, e := range page.Events {
			if e.IMSI != imsiOf(seen/2) {
				t.Fatalf("silence %d is of %v", seen, e.IMSI)
			}
			seen++
		}
	}
	if seen != 2*subscribers {
		t.Errorf("got %d silences", seen)
	}
}

// BenchmarkAWeek fills a store as the busiest shard of docs/sizing.md would: 100,000 attached phones that each move every 7 minutes, 30% of them with usage.
func BenchmarkAWeek(b *testing.B) {
	const phones, minutes = 100_000, 7 * 24 * 60
	imsis := make([]session.IMSI, phones)
	for n := range imsis {
		imsis[n] = imsiOf(n * 37)
	}
	s := open(b, vfs.Default, b.TempDir(), 8<<30)
	defer s.Close()
	for minute := range int64(minutes) {
		at := monday + minute*60_000
		touch(s, at, at+60_000)
		s.BeginEntry(at, uint64(minute)*phones*3/10)
		for n, imsi := range imsis {
			e := event.Event{Kind: event.Moved, IMSI: imsi, UnixMs: at + int64(n%60_000), How: admin.ByHandover, Core: 7, Other: 8, Cell: session.Cell(n % 20_000), Epoch: session.Epoch(1000 + (int(minute)+n%7)/7)}
			if (int(minute)+n)%7 == 0 {
				s.Record(e)
			}
			if n%10 < 3 {
				s.Billed(e.Core.Shard(0), session.Usage{IMSI: imsi, Epoch: e.Epoch, UplinkBytes: 260_000, DownlinkBytes: 260_000, SavedUnixMs: e.UnixMs})
			}
		}
		s.full <- struct{}{}
	}
	flushNow(s)
	filling := b.Elapsed()
	n := 0
	for b.Loop() {
		n += 10
		if page := read(b, s, event.Query{Span: event.Span{Until: monday + minutes*60_000}, IMSI: imsis[n%phones], Limit: 5000}); len(page.Events) < 4000 || s.Shed() > 0 {
			b.Fatalf("got %d events, and %d were shed", len(page.Events), s.Shed())
		}
	}
	b.ReportMetric(float64(s.db.Metrics().DiskSpaceUsage())/1e9, "GB")
	b.ReportMetric(filling.Seconds(), "s-to-fill")
}

// Bug 1061.
func TestEveryReaderGetsWordOfShedEvents(t *testing.T) {
	s := open(t, roomy{vfs.NewMem()}, "h", 1<<30)
	defer s.Close()
	shed := event.Event{Kind: event.Shed, UnixMs: monday, LengthMs: 5000}
	s.Record(shed)
	for _, imsi := range []session.IMSI{{}, imsiOf(1)} {
		if page := read(t, s, event.Query{Span: event.Span{From: monday, Until: monday + 1}, IMSI: imsi, ServedBy: 7, Limit: 9}); !slices.Equal(page.Events, []event.Event{shed}) {
			t.Errorf("a reader of %q gets %+v", imsi, page.Events)
		}
	}
}

// Bug 2502.
func TestTheSilencesComeWithTheMovesThatMayUndoThem(t *testing.T) {
	s := open(t, roomy{vfs.NewMem()}, "h", 1<<30)
	defer s.Close()
	missed := event.Event{Kind: event.Silence, IMSI: imsiOf(1), UnixMs: monday, Symptom: session.SymptomEdgeDown, Lasting: true}
	for _, e := range []event.Event{missed, move(1, monday+50), move(2, monday+50)} {
		s.Record(e)
	}
	got := read(t, s, event.Query{Span: event.Span{From: monday, Until: monday + 100}, Limit: 10}).Events
	if !slices.Equal(got, []event.Event{missed, move(1, monday+50)}) {
		t.Errorf("got %+v", got)
	}
}
