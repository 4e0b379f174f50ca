package flight

import (
	"errors"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/base/udp"
)

func ms(n int) mono.Time { return mono.Time(time.Hour).Add(time.Duration(n) * time.Millisecond) }

func requireEvents(t *testing.T, r *Recorder, want ...Event) {
	t.Helper()
	if got := r.Read(0).Events; !slices.Equal(got, want) {
		t.Fatalf("recorded\n%+v, want\n%+v", got, want)
	}
}

func TestAReaderSeesOnlyWholeEventsAndCountsTheRest(t *testing.T) {
	const total = 20 * slots
	r := New()
	var writing sync.WaitGroup
	writing.Go(func() {
		for i := range uint64(total) {
			r.Note(Event{At: mono.Time(i), Kind: Stall, Value: i, Count: i})
		}
	})
	var seen, next uint64
	for next < total {
		got := r.Read(next)
		for _, e := range got.Events {
			if uint64(e.At) != e.Value || e.Count != e.Value || e.Value < next || e.Value >= got.Next {
				t.Fatalf("reading from %d to %d gave %+v", next, got.Next, e)
			}
		}
		seen, next = seen+uint64(len(got.Events))+got.Overwritten, got.Next
	}
	writing.Wait()
	if all := r.Read(0); seen != total || len(all.Events) != slots || all.Overwritten != total-slots {
		t.Fatalf("%d of %d are accounted for; at the end %d are kept and %d overwritten", seen, total, len(all.Events), all.Overwritten)
	}
}

func openRing(t *testing.T, file string) (r *Recorder, path string) {
	t.Helper()
	r, err := Open(file, "node")
	path, _ = Path(file, "node")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = os.Remove(path) })
	return r, path
}

func federationFile(t *testing.T) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "federation.yaml")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	return file
}

func TestTheNextProcessGoesOnInTheRingAndRecordsTheOutage(t *testing.T) {
	file := federationFile(t)
	first, path := openRing(t, file)
	first.Note(Event{Kind: Gate, Value: 1})
	lastTurn := mono.Now()
	first.Alive(lastTurn)
	if err := first.file.Close(false); err != nil { // as the kernel does after a kill
		t.Fatal(err)
	}
	openRing(t, file)
	got, err := ReadFile(path, 0)
	if err != nil || len(got.Events) != 4 || got.Events[1].Kind != Gate || got.Events[2].Kind != Down || got.Events[2].At != lastTurn {
		t.Fatalf("the ring holds %+v, %v", got, err)
	}
}

func TestOnlyTheRingOfADeadProcessWhoseFederationIsGoneIsRemoved(t *testing.T) {
	for _, c := range []struct{ dead, gone bool }{{true, true}, {true, false}, {false, true}} {
		file := federationFile(t)
		r, path := openRing(t, file)
		r.Alive(mono.Now().Add(time.Hour))
		if c.dead {
			r.Alive(1)
		}
		if c.gone {
			_ = os.Remove(file)
		}
		removeOrphans(filepath.Dir(path))
		if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) != (c.dead && c.gone) {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestStatesAreRecordedWhenTheyChangeAndLikeDecisionsAreCounted(t *testing.T) {
	r := New()
	for i, level := range []uint64{0, 5, 5, 0, 0} {
		r.Set(Event{At: ms(i), Kind: Level, Value: level})
	}
	for i := range 1500 {
		r.Tally(Event{At: ms(i / 10), Kind: Legs, Peer: 1})
	}
	r.Tally(Event{At: ms(150), Kind: Legs, Peer: 2})
	requireEvents(t, r, Event{At: ms(1), Kind: Level, Value: 5}, Event{At: ms(3), Kind: Level},
		Event{At: ms(0), Kind: Legs, Peer: 1, Count: 1000}, Event{At: ms(100), Kind: Legs, Peer: 1, Count: 500}, Event{At: ms(150), Kind: Legs, Peer: 2, Count: 1})
}

func TestOnlyASteadySenderHasGaps(t *testing.T) {
	r, edge, idle := New(), netip.MustParseAddrPort("192.0.2.1:7"), netip.MustParseAddrPort("192.0.2.2:7")
	var s Senders
	for at := 0; at < 2000; at += 10 {
		if at <= 500 || at >= 700 {
			s.Arrive(r, ms(at), &udp.Datagram{From: edge})
		}
		if at%200 == 0 {
			s.Arrive(r, ms(at), &udp.Datagram{From: idle})
		}
	}
	s.Arrive(r, ms(2300), &udp.Datagram{From: edge, Waited: 300 * time.Millisecond}) // the reader's own stall
	requireEvents(t, r, Event{At: ms(500), Lasted: 200 * time.Millisecond, Kind: Gap, Value: PackAddress(edge)})
	if got := UnpackAddress(PackAddress(edge)); got != edge {
		t.Errorf("%v is unpacked as %v", edge, got)
	}
}

func TestRisesOfDropsAreSampled(t *testing.T) {
	r := New()
	var s Sampler
	for at, n := range []uint64{0, 1, 3, 3, 3} {
		s.Sample(r, ms(50*at), func(m map[string]uint64) { m["dropped_late"] += n; m["dropped_copies"] += n; m["links_cut"] += n })
	}
	requireEvents(t, r, Event{At: ms(0), Lasted: sampleEvery, Kind: Drops, Count: 3, Reason: "dropped_late"})
}

// sleeper is a socket on which nothing comes for twice leastStall.
type sleeper struct{}

func (sleeper) Read(_, _ mono.Time) []udp.Datagram {
	time.Sleep(2 * leastStall)
	return nil
}

func TestASleepIsAStallOnlyPastItsDeadline(t *testing.T) {
	for until, want := range map[mono.Time]int{mono.Never: 0, 0: 1} {
		l := Loop{Recorder: New()}
		l.Read(sleeper{}, 0, until)
		if got := l.Recorder.Read(0).Events; len(got) != want {
			t.Errorf("a wait until %d recorded %+v", until, got)
		}
	}
}

func TestRecordingAllocatesNothing(t *testing.T) {
	r, e := New(), Event{Kind: Legs, Reason: "a reason"}
	if n := testing.AllocsPerRun(100, func() { r.Note(e); r.Set(e); r.Tally(e) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkNote(b *testing.B) {
	r := New()
	for b.Loop() {
		r.Note(Event{Kind: Route, Reason: "the last fell silent"})
	}
}

func BenchmarkDatagram(b *testing.B) {
	r, s, d := New(), new(Senders), udp.Datagram{From: netip.MustParseAddrPort("192.0.2.1:7")}
	for b.Loop() {
		s.Arrive(r, ms(0), &d)
	}
}

type empty struct{}

func (empty) Read(_, _ mono.Time) []udp.Datagram { return nil }

func BenchmarkTurn(b *testing.B) {
	l := Loop{Recorder: New()}
	for b.Loop() {
		l.Read(empty{}, 0, mono.Never)
	}
}
