package charging

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"baton/internal/control/home"
	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/level"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/stream"
	"baton/internal/usage/billing"
)

// overKept records are more than a ledger keeps behind its cursor, if it keepsFew.
const overKept = 270_000

// keepsFew has the ledgers drop records as at level 3, which takes far fewer of them to show.
func (h *homes) keepsFew() {
	for _, ledger := range h.ledgers {
		ledger.SetLevel(level.At(level.V3))
	}
}

// homes are two real ledgers, and the rules of their consumers.
type homes struct {
	t        *testing.T
	mu       sync.Mutex
	topology *federation.Topology
	states   map[session.ShardID]*home.State
	ledgers  map[session.ShardID]*billing.Ledger
	one, two session.ShardID
	losses   uint64
}

func newHomes(t *testing.T) *homes {
	ground := federationtest.Core{Kind: federation.Ground, Shards: 1, Replicas: 1}
	topology, err := federation.New(federationtest.File(64, ground, ground))
	must(t, err)
	h := &homes{t: t, topology: topology, one: topology.GroundShards[0], two: topology.GroundShards[1],
		states: map[session.ShardID]*home.State{}, ledgers: map[session.ShardID]*billing.Ledger{}}
	for _, shard := range topology.GroundShards {
		h.states[shard], h.ledgers[shard] = home.New(shard, topology, [32]byte{}, &stream.Set{}), &billing.Ledger{}
	}
	return h
}

func (h *homes) bill(shard session.ShardID, records int) {
	for range records {
		h.ledgers[shard].Add(0, shard, &session.Usage{IMSI: session.IMSI([]byte("001010000000001")), Kind: session.UsageMetered})
	}
}

func (h *homes) end(shard session.ShardID) uint64 { return h.ledgers[shard].Read(0, 0).End }

// pass has a consumer of the operator's own, which tells no home of another, take all that a ledger has.
func (h *homes) pass(shard session.ShardID) {
	must(h.t, h.states[shard].Consumers.CommitLedger(h.ledgers[shard], &admin.CommitLedger{Consumer: "own", Position: h.end(shard)}))
}

// view is the homes as one run of a consumer sees them.
type view struct {
	*homes
	consumer  string
	silent    session.ShardID
	stepsLeft int // it is killed at the last, before or after a request takes effect; never if zero
}

func (v *view) Topology() *federation.Topology { return v.topology }

func (v *view) request(shard session.ShardID, do func() error) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	killed := func() bool {
		if v.stepsLeft > 1 {
			v.stepsLeft--
		}
		return v.stepsLeft == 1
	}
	if shard == v.silent || killed() {
		return errCrash
	}
	if err := do(); err != nil || !killed() {
		return err
	}
	return errCrash
}

func (v *view) read(shard session.ShardID, r admin.ReadLedger) (page admin.LedgerPage, err error) {
	r.Consumer = v.consumer
	err = v.request(shard, func() error {
		page = v.states[shard].Consumers.ReadLedger(v.ledgers[shard], &r)
		return nil
	})
	return page, err
}

func (v *view) commit(shard session.ShardID, r admin.CommitLedger) error {
	return v.request(shard, func() error { return v.states[shard].Consumers.CommitLedger(v.ledgers[shard], &r) })
}

func (v *view) ReadLedger(_ context.Context, shard session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	return v.read(shard, admin.ReadLedger{From: from, Limit: limit})
}

func (v *view) RereadLedger(_ context.Context, shard session.ShardID, from uint64, limit int) (admin.LedgerPage, error) {
	return v.read(shard, admin.ReadLedger{From: from, Limit: limit, Again: true})
}

func (v *view) ReserveLedger(_ context.Context, shard session.ShardID, consumer string) error {
	return v.commit(shard, admin.CommitLedger{Consumer: consumer, Reserve: true})
}

func (v *view) ReviveConsumer(_ context.Context, shard session.ShardID) error {
	return v.commit(shard, admin.CommitLedger{Consumer: v.consumer, Revive: true})
}

func (v *view) MoveCursor(_ context.Context, shard session.ShardID, position, tenure uint64) error {
	return v.commit(shard, admin.CommitLedger{Consumer: v.consumer, Position: position, Tenure: tenure})
}

func (v *view) BeginRound(_ context.Context, shard session.ShardID, to, tenure uint64) error {
	return v.commit(shard, admin.CommitLedger{Consumer: v.consumer, Position: to, Tenure: tenure, Storing: true})
}

func (v view) export(dir string, as Consumer) (uint64, error) {
	as.Name, as.Note = v.consumer, func(string) {}
	files, err := OpenFiles(dir, JSONLines, as)
	must(v.t, err)
	defer func() { must(v.t, files.Close()) }()
	return files.Deliver(v.t.Context(), &v)
}

func (v view) delivers(want uint64, dir string, as Consumer) {
	v.t.Helper()
	if got, err := v.export(dir, as); got != want || (err != nil) != (v.silent != 0) {
		v.t.Fatalf("%s got %d records of %d, and %v", v.consumer, got, want, err)
	}
}

func (v view) refuses(text, dir string) {
	v.t.Helper()
	if got, err := v.export(dir, Consumer{}); got != 0 || err == nil || !strings.Contains(err.Error(), text) {
		v.t.Fatalf("%s got %d records and %v, in place of %q", v.consumer, got, err, text)
	}
}

func TestALateReservationHidesNoGap(t *testing.T) {
	h, bills, finance := newHomes(t), t.TempDir(), t.TempDir()
	view{h, "default", 0, 0}.delivers(0, bills, Consumer{})
	view{h, "finance", h.two, 0}.delivers(0, finance, Consumer{})
	h.bill(h.two, 3)
	view{h, "default", h.one, 0}.delivers(3, bills, Consumer{})
	view{h, "default", 0, 0}.delivers(0, bills, Consumer{})
	view{h, "finance", 0, 0}.delivers(3, finance, Consumer{})
}

func TestAHomeThatLearnsOfAConsumerTooLateNamesTheGapAndKeepsTheRest(t *testing.T) {
	h, finance := newHomes(t), t.TempDir()
	h.keepsFew()
	view{h, "finance", h.two, 0}.delivers(0, finance, Consumer{})
	h.bill(h.two, overKept)
	h.pass(h.two)
	oldest := h.ledgers[h.two].Reread(0, 0).First
	view{h, "finance", 0, 0}.refuses(fmt.Sprint("lacks its records 0 to ", oldest-1), finance)
	h.bill(h.two, 10_000)
	h.pass(h.two)
	view{h, "finance", 0, 0}.refuses(fmt.Sprint("lacks its records 0 to ", oldest-1), finance)
	view{h, "finance", 0, 0}.delivers(h.end(h.two)-oldest, finance, Consumer{TakeOver: true})
}

func TestASecondStoreIsRefusedAtTheHomeThatTheFirstHasMissed(t *testing.T) {
	h, first := newHomes(t), t.TempDir()
	view{h, "finance", h.two, 0}.delivers(0, first, Consumer{})
	h.bill(h.two, 3)
	view{h, "finance", 0, 0}.refuses("have so far gone somewhere else", t.TempDir())
	view{h, "finance", 0, 0}.delivers(3, first, Consumer{})
}

func TestAFirstRoundThatIsKilledLeavesNoGapAndNoRefusal(t *testing.T) {
	h := newHomes(t)
	h.keepsFew()
	for _, shard := range h.topology.GroundShards {
		h.bill(shard, overKept)
		h.pass(shard)
	}
	for step, killed := 6, true; killed; step++ { // from when it has heard both homes
		dir, name := t.TempDir(), fmt.Sprint("finance-", step)
		_, err := view{h, name, 0, step}.export(dir, Consumer{})
		killed = errors.Is(err, errCrash)
		h.bill(h.one, 1)
		h.bill(h.two, 2)
		h.pass(h.one)
		h.pass(h.two)
		view{h, name, 0, 0}.delivers(3, dir, Consumer{})
		for shard, state := range h.states {
			must(t, state.Consumers.CommitLedger(h.ledgers[shard], &admin.CommitLedger{Consumer: name, Forget: true}))
		}
	}

	// This one was killed between the positions of two ledgers.
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, startingFile), nil, 0o600))
	must(t, writePosition(filepath.Join(dir, positionPrefix+h.topology.LedgerName(h.one)), h.end(h.one)))
	h.bill(h.two, 2)
	view{h, "default", 0, 0}.delivers(2, dir, Consumer{})
}

// Three consumers run, miss a home and are killed at random. Each must end with every record since it first had a position, once.
func TestEveryConsumerGetsEachRecordSinceItsFirstRound(t *testing.T) {
	for seed := range uint64(40) {
		h, random := newHomes(t), rand.New(rand.NewPCG(seed, 0))
		dirs := map[string]string{"a": t.TempDir(), "b": t.TempDir(), "c": t.TempDir()}
		names, owed := slices.Sorted(maps.Keys(dirs)), map[string]map[session.ShardID]uint64{}
		run := func(v view) error {
			_, err := v.export(dirs[v.consumer], Consumer{})
			if positions, _ := filepath.Glob(filepath.Join(dirs[v.consumer], positionPrefix+"*")); len(positions) > 0 && owed[v.consumer] == nil {
				owed[v.consumer] = map[session.ShardID]uint64{h.one: h.end(h.one), h.two: h.end(h.two)}
			}
			return err
		}
		for range 8 {
			h.bill(h.one, random.IntN(3))
			h.bill(h.two, random.IntN(3))
			err := run(view{h, names[random.IntN(3)], []session.ShardID{0, h.one, h.two}[random.IntN(3)], random.IntN(2) * random.IntN(20)})
			if err != nil && !errors.Is(err, errCrash) {
				t.Fatalf("seed %d: %v", seed, err)
			}
		}
		for _, name := range names {
			must(t, run(view{h, name, 0, 0}))
			got := map[string]int{}
			for line := range bytes.Lines(bytes.Join(collect(t, dirs[name]), nil)) {
				var record struct{ RecordID string }
				must(t, json.Unmarshal(line, &record))
				got[record.RecordID]++
			}
			for shard, from := range owed[name] {
				for p := range h.end(shard) {
					if id := fmt.Sprint(h.topology.LedgerName(shard), "_", p); got[id] > 1 || got[id] == 0 && p >= from {
						t.Fatalf("seed %d: %s has %s %d times", seed, name, id, got[id])
					}
				}
			}
		}
	}
}

// Bug 215. A home cannot keep every record, but none that it keeps is lost with the others.
func TestAStoreThatLosesTooManyRecordsIsToldSoAndGetsAllThatAreKept(t *testing.T) {
	const alwaysKept = 262_144
	h, dir := newHomes(t), t.TempDir()
	h.keepsFew()
	all := view{h, "own", 0, 0}
	all.delivers(0, dir, Consumer{})
	h.bill(h.one, overKept)
	h.pass(h.one) // as the store did, before it was rolled back to its first round
	oldest := h.ledgers[h.one].Reread(0, 0).First
	if overKept-oldest < alwaysKept {
		t.Errorf("the home keeps %d records", overKept-oldest)
	}
	if got, err := all.export(dir, Consumer{Refill: true}); got != 0 || err == nil || !strings.Contains(err.Error(), fmt.Sprint("keeps only those from ", oldest)) {
		t.Fatalf("it got %d records, and %v", got, err)
	}
	all.delivers(overKept-oldest, dir, Consumer{Refill: true, Force: true})
	all.delivers(0, dir, Consumer{})
}
