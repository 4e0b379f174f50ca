package shard

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/history/event"
	"baton/internal/history/eventstore"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

type storedHistory struct{ *eventstore.Store }

func (storedHistory) Backfill() event.Backfill { return event.Backfill{} }

// emptyHistory has the home go on from a snapshot, with a history that has nothing.
func (a *absence) emptyHistory() *eventstore.Store {
	snapshot := a.home.Snapshot()
	store := eventstore.Open(eventstore.Config{
		FS: vfs.NewMem(), Dir: eventstore.DirName, Keys: [][32]byte{{1}}, MaxBytes: 1 << 30, Log: slog.New(slog.DiscardHandler), Failed: func(error) {},
	})
	a.t.Cleanup(store.Close)
	a.home.cfg.History = storedHistory{store}
	succeed(a.t, replicated{a.home.Shard}.Restore(snapshot))
	return store
}

// Bug 1520. No replica sees the whole window.
func TestAWindowOfUsageOutlastsEveryDisk(t *testing.T) {
	w := newWorld(t, 1, oneOnGround, oneInOrbit)
	a := &absence{world: w, home: w.nodes[0], other: w.nodes[1]}
	a.emptyHistory()
	w.ask(a.home, a.home.id.Shard(), admin.PutSubscribers{Subscribers: []admin.Subscriber{{IMSI: numbered(0)}}})
	x := a.attach(0, a.other)
	for call := range uint32(3) {
		store := a.emptyHistory()
		a.submit(a.other, x, session.RecordID(call+1))
		a.run(2 * time.Second)
		page, err := store.Read(&event.Query{Span: event.Span{Until: a.home.agreedUnixMs() + time.Hour.Milliseconds()}, IMSI: x.IMSI, Limit: 100})
		succeed(t, err)
		var seconds uint32
		for _, e := range page.Events {
			seconds = max(seconds, e.Usage.CallSeconds)
		}
		if seconds != call+1 {
			t.Fatalf("the history has %d s of %d calls of 1 s: %+v", seconds, call+1, page.Events)
		}
	}
}
