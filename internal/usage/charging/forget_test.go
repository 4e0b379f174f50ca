package charging

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

func (h *homes) forget(consumer string, shards ...session.ShardID) {
	for _, shard := range shards {
		must(h.t, h.states[shard].Consumers.CommitLedger(h.ledgers[shard], &admin.CommitLedger{Consumer: consumer, Forget: true}))
	}
}

// forgotten returns homes that have forgotten the consumer finance, and the store that it had.
func forgotten(t *testing.T) (h *homes, old string) {
	h, old = newHomes(t), t.TempDir()
	view{h, "finance", 0, 0}.delivers(0, old, Consumer{})
	h.forget("finance", h.one, h.two)
	return h, old
}

// Bug 306.
func TestANewStoreUndoesAForgettingAtTheHomeThatItHadMissed(t *testing.T) {
	for _, thenMisses := range []bool{false, true} {
		h, _ := forgotten(t)
		dir, second := t.TempDir(), view{h, "finance", 0, 0}
		view{h, "finance", h.two, 0}.delivers(0, dir, Consumer{})
		if h.bill(h.two, 3); thenMisses {
			second.silent = h.one
		}
		second.delivers(3, dir, Consumer{})
	}
}

func TestANewStoreOfAForgottenConsumerMayBeKilledAtAnyStep(t *testing.T) {
	for step, killed := 2, true; killed; step++ {
		h, _ := forgotten(t)
		dir := t.TempDir()
		_, err := view{h, "finance", 0, step}.export(dir, Consumer{})
		killed = errors.Is(err, errCrash)
		h.bill(h.one, 1)
		h.bill(h.two, 2)
		view{h, "finance", 0, 0}.delivers(3, dir, Consumer{})
	}
}

func TestAForgottenStoreIsRefusedAlsoAtAHomeThatItNeverReached(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	view{h, "finance", h.two, 0}.delivers(0, dir, Consumer{})
	h.forget("finance", h.one, h.two)
	h.bill(h.two, 3)
	for range 2 {
		view{h, "finance", 0, 0}.refuses("has been forgotten", dir)
	}
	view{h, "finance", 0, 0}.delivers(3, dir, Consumer{TakeOver: true})
}

func TestAStoreThatIsRefusedUndoesNoForgettingUnderWay(t *testing.T) {
	h, old := newHomes(t), t.TempDir()
	view{h, "finance", 0, 0}.delivers(0, old, Consumer{})
	h.forget("finance", h.one)
	view{h, "finance", 0, 0}.refuses("have so far gone somewhere else", t.TempDir())
	h.forget("finance", h.two)
	h.bill(h.one, 3)
	view{h, "finance", 0, 0}.refuses("has been forgotten", old)
}

// forgetting has the consumer forgotten just before its cursor comes.
type forgetting struct{ *view }

func (f forgetting) MoveCursor(ctx context.Context, shard session.ShardID, position, tenure uint64) error {
	f.forget(f.consumer, shard)
	return f.view.MoveCursor(ctx, shard, position, tenure)
}

func TestATakeOverFinishesTheFileThatAForgettingLeftHidden(t *testing.T) {
	h, dir := newHomes(t), t.TempDir()
	finance := view{h, "finance", 0, 0}
	finance.delivers(0, dir, Consumer{})
	h.bill(h.one, 3)
	files, err := OpenFiles(dir, JSONLines, Consumer{Name: "finance"})
	must(t, err)
	_, err = files.Deliver(t.Context(), forgetting{&finance})
	must(t, files.Close())
	hidden, _ := filepath.Glob(filepath.Join(dir, "*"+ready))
	if err == nil || len(hidden) != 1 {
		t.Fatalf("the round ended with %v, and left %q", err, hidden)
	}
	h.bill(h.one, 2)
	h.pass(h.one)
	finance.refuses("has been forgotten", dir)
	finance.delivers(2, dir, Consumer{TakeOver: true})
	if _, err := os.Stat(hidden[0]); err == nil {
		t.Error("the file is still hidden")
	}
	hasPositions(t, dir, 0, 1, 2, 3, 4)
}

// dying has an export die just before its cursor goes.
type dying struct{ *view }

func (dying) MoveCursor(context.Context, session.ShardID, uint64, uint64) error { return errCrash }

func TestAHiddenFileIsNotShownAfterAnotherPlaceHasTakenItsRecords(t *testing.T) {
	h, first := newHomes(t), t.TempDir()
	finance := view{h, "finance", 0, 0}
	finance.delivers(0, first, Consumer{})
	h.bill(h.one, 3)
	files, err := OpenFiles(first, JSONLines, Consumer{Name: "finance"})
	must(t, err)
	if _, err := files.Deliver(t.Context(), dying{&finance}); !errors.Is(err, errCrash) {
		t.Fatal(err)
	}
	must(t, files.Close())
	h.bill(h.one, 2)
	must(t, finance.MoveCursor(t.Context(), h.one, 5, 0)) // as a consumer of the operator's own does
	finance.refuses("gone on somewhere else", first)
	hasPositions(t, first)
}
