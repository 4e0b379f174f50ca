package eventstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/history/event"
	"baton/internal/model/session"
)

// Bug 885. A log has ten entries in one window, a second apart, each with a record of one byte. The node stops after five.
func TestUsageAcrossARestartIsWholeOrNotClaimed(t *testing.T) {
	timeOf := func(entry uint64) int64 { return monday + 1000*int64(entry+1) }
	apply := func(s *Store, from, until uint64) {
		for entry := from; entry < until; entry++ {
			s.BeginEntry(timeOf(entry), entry)
			s.Billed(0, session.Usage{IMSI: imsiOf(1), UplinkBytes: 1, SavedUnixMs: timeOf(entry)})
		}
		s.InTouch(timeOf(until))
	}
	for name, c := range map[string]struct {
		killed    bool
		snapshot  uint64 // the entries that the next life does not apply
		wantBytes uint64
	}{
		"a stop, with no snapshot":         {false, 0, 10},
		"a stop after a snapshot":          {false, 3, 10},
		"a stop at a snapshot":             {false, 5, 10},
		"a stop, and a sibling's snapshot": {false, 7, 8},
		"a kill, with no snapshot":         {true, 0, 10},
		"a kill after a snapshot":          {true, 3, 7},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			s := open(t, roomy{disk}, "h", 1<<30)
			apply(s, 0, 5)
			flushNow(s)
			if c.killed {
				disk = disk.CrashClone(vfs.CrashCloneCfg{})
			}
			s.Close()

			s = open(t, roomy{disk}, "h", 1<<30)
			defer s.Close()
			if c.snapshot > 0 {
				s.BeginEntry(timeOf(c.snapshot-1), c.snapshot)
			}
			apply(s, c.snapshot, 10)
			touch(s, timeOf(10), monday+windowMs+10_000)
			page, bytes := read(t, s, event.Query{Span: event.Span{Until: monday + hourMs}, IMSI: imsiOf(1), Limit: 10}), uint64(0)
			for _, e := range page.Events {
				bytes = max(bytes, e.Usage.UplinkBytes) // as a reader merges them
			}
			last := page.Whole[len(page.Whole)-1]
			if bytes != c.wantBytes || last.Has(timeOf(10)) != (bytes == 10) || !last.Has(monday+windowMs+5000) {
				t.Errorf("it has %d bytes, want %d, and claims %v", bytes, c.wantBytes, page.Whole)
			}
		})
	}
}

// Bug 1562. Of ten entries with a byte each, a snapshot has three and its checkpoint five. The node is killed after seven.
func TestUsageOutlastsAKillAfterACheckpoint(t *testing.T) {
	apply := func(s *Store, from, until int64) {
		for entry := from; entry < until; entry++ {
			s.BeginEntry(monday+entry, uint64(entry))
			s.Billed(0, session.Usage{IMSI: imsiOf(1), UplinkBytes: 1, SavedUnixMs: monday + entry})
		}
	}
	disk := vfs.NewCrashableMem()
	s := open(t, roomy{disk}, "h", 1<<30)
	defer s.Close()
	apply(s, 0, 5)
	s.Checkpoint()
	apply(s, 5, 7)
	flushNow(s)

	after := open(t, roomy{disk.CrashClone(vfs.CrashCloneCfg{})}, "h", 1<<30)
	defer after.Close()
	apply(after, 3, 10)
	bytes := uint64(0)
	for _, e := range read(t, after, event.Query{Span: event.Span{Until: monday + hourMs}, IMSI: imsiOf(1), Limit: 10}).Events {
		bytes = max(bytes, e.Usage.UplinkBytes)
	}
	if bytes != 10 {
		t.Errorf("it has %d bytes of 10", bytes)
	}
}
