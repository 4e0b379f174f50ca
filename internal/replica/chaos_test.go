package replica_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed of TestChaos")
	seeds     = flag.Uint64("seeds", 200, "how many seeds TestChaos runs")
)

const chaosFor = 40 * time.Second

// chaos runs a loaded shard through random faults, heals it, and demands progress.
func chaos(seed uint64, trustDisks bool) *world {
	counts := []int{3, 3, 3, 5, 5, 1, 2, 3, 4, 7}
	return endure(newWorld(seed, counts[seed%uint64(len(counts))]), trustDisks, chaosFor, (*faults).inject)
}

// pairChaos keeps one of three replicas away for long stretches, so that the faults hit a pair as it forms, lasts and ends.
func pairChaos(seed uint64) *world {
	w := newWorld(seed, 3)
	w.preferred = []int{0}[:seed%2]
	return endure(w, false, 3*chaosFor, (*faults).injectIntoPair)
}

func endure(w *world, trustDisks bool, length time.Duration, inject func(*faults)) *world {
	w.logBytes, w.ballast = 4<<10<<w.rand.IntN(6), w.rand.IntN(8<<10)
	w.delay = []time.Duration{ms / 4, ms / 4, 10 * ms, 100 * ms}[w.rand.IntN(4)]
	f := faults{world: w, trustDisks: trustDisks, old: make([][]*memdisk.Disk, len(w.nodes))}
	for _, n := range w.nodes {
		n.ppm = w.rand.Int64N(20_000) - 10_000
		w.after(w.upTo(time.Second), func() { n.start(true) })
	}
	if !w.until(20*time.Second, func() bool { return w.now > time.Second && w.healthy() }) {
		w.violate("the shard was not founded\n%s", w)
	}
	end := w.now + length
	w.load(20*ms, w.rand.IntN(200), end+5*time.Second)
	for pace := 300 * ms << w.rand.IntN(5); w.now < end; w.run(w.upTo(pace)) {
		inject(&f)
	}
	f.heal()
	w.haunted = 0
	w.run(5 * time.Second)
	if !w.until(time.Minute, w.healthy) {
		w.violate("the shard did not heal\n%s", w)
	}
	// Stragglers may still unseat a leader, so the last entry is proposed until it commits.
	want := len(w.history) + 1
	w.load(100*ms, 0, w.now+5*time.Second)
	if !w.until(20*time.Second, func() bool { return len(w.history) >= want && w.healthy() }) {
		w.violate("the healed shard made no progress\n%s", w)
	}
	return w
}

type faults struct {
	*world
	trustDisks bool
	old        [][]*memdisk.Disk
}

// injectIntoPair lets a pair form, or nearly, and then strikes it several times.
func (f *faults) injectIntoPair() {
	f.heal()
	f.run(f.upTo(4 * time.Second))
	order := f.rand.Perm(3)
	third, pair := order[0], order[1:]
	f.isolate(third, true)
	f.run(3*time.Second + f.upTo(2*time.Second))
	for range 1 + f.rand.IntN(8) {
		n := f.nodes[pair[f.rand.IntN(2)]]
		f.old[n.index] = append(f.old[n.index], n.disk.Clone())
		switch f.rand.IntN(8) {
		case 0, 1, 2:
			f.crash(n)
		case 3:
			f.inject()
		case 4: // the other two get the chance to go on without n, and then n is all that one of them can reach
			f.isolate(third, false)
			f.isolate(n.index, true)
			f.run(f.upTo(replica.PairLease * 3 / 2))
			fallthrough
		case 5:
			f.isolate(n.index, false)
			f.isolate(third, true)
			f.crash(f.nodes[3-third-n.index])
		case 6:
			f.cut[third][n.index], f.cut[n.index][third] = false, false
		case 7:
			f.cut[n.index][3-third-n.index] = !f.cut[n.index][3-third-n.index]
		}
		f.run(f.upTo(100 * ms << f.rand.IntN(7)))
	}
}

func (f *faults) inject() {
	n := f.nodes[f.rand.IntN(len(f.nodes))]
	if leader := f.leader(); leader != nil && f.rand.IntN(3) == 0 {
		n = leader
	}
	f.old[n.index] = append(f.old[n.index], n.disk.Clone())
	switch f.rand.IntN(16) {
	case 0, 1, 2, 3:
		f.crash(n)
	case 4:
		if f.rand.IntN(3) == 0 {
			for _, n := range f.nodes {
				f.crash(n)
			}
		}
	case 5:
		n.pausedUntil = f.now + f.upTo(5*time.Second)
	case 6:
		f.isolate(n.index, true)
	case 7:
		f.cut[n.index][f.rand.IntN(len(f.nodes))] = true
	case 8:
		side := f.rand.Uint64()
		for i := range f.nodes {
			for j := range f.nodes {
				f.cut[i][j] = side>>i&1 != side>>j&1
			}
		}
	case 9:
		f.loss, f.repeat, f.straggle, f.jitter = f.rand.Float64()*0.3, f.rand.Float64()*0.2, f.rand.Float64()*0.1, f.upTo(50*ms)
	case 10:
		n.diskStuckUntil = f.now + f.upTo(5*time.Second)
	case 11:
		n.diskDelay, n.snapshotsStuckUntil = f.upTo(100*ms), f.now+f.upTo(5*time.Second)
	case 12:
		f.loss, f.jitter = 0, 0
	default:
		f.cut = [replica.MaxCount][replica.MaxCount]bool{}
	}
}

// crash kills n and starts it later, with an empty or old disk if only a minority would then have one.
func (f *faults) crash(n *node) {
	if n.replica == nil {
		return
	}
	n.kill()
	damaged := 1
	for _, other := range f.nodes {
		if other != n && other.damaged {
			damaged++
		}
	}
	if old := f.old[n.index]; 2*damaged < len(f.nodes) {
		switch f.rand.IntN(3) {
		case 0:
			n.replaceDisk(new(memdisk.Disk))
		case 1:
			if len(old) > 0 {
				n.replaceDisk(old[f.rand.IntN(len(old))].Clone())
			}
		}
	}
	f.after(f.upTo(10*ms<<f.rand.IntN(11)), func() { f.restart(n) })
}

func (f *faults) restart(n *node) {
	if n.replica != nil {
		return
	}
	n.boot(false)
	if f.trustDisks {
		n.replica.TrustDisk(n.clock())
	}
	n.do(func() {})
}

func (f *faults) heal() {
	f.cut = [replica.MaxCount][replica.MaxCount]bool{}
	f.loss, f.repeat, f.straggle, f.jitter = 0, 0, 0, 0
	for _, n := range f.nodes {
		n.diskDelay = ms
		f.restart(n)
	}
}

func TestChaos(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if w := chaos(seed, false); w.violation != nil {
				t.Errorf("%v\nreplay with -run TestChaos$ -seed %d -seeds 1", w.violation, seed)
			}
		})
	}
}

func TestChaosInPairs(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if w := pairChaos(seed); w.violation != nil {
				t.Errorf("%v\nreplay with -run TestChaosInPairs$ -seed %d -seeds 4", w.violation, seed)
			}
		})
	}
}

func TestChaosWithLongSnapshots(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(seed, []int{3, 3, 5, 1}[seed%4])
			w.snapshotsTake(w.upTo(400 * ms))
			if endure(w, false, chaosFor, (*faults).inject); w.violation != nil {
				t.Errorf("%v\nreplay with -run TestChaosWithLongSnapshots -seed %d -seeds 4", w.violation, seed)
			}
		})
	}
}

func TestChaosInPairsReachesRareBranches(t *testing.T) {
	reached := map[string]uint64{}
	for seed := range uint64(6) {
		w := pairChaos(seed)
		for _, name := range []string{"voter_changes", "recoveries_vouched", "orphans_committed", "leadership_transfers"} {
			reached[name] += w.counter("replica_" + name)
		}
		if n := w.counter("replica_malformed_messages"); n > 0 {
			t.Errorf("seed %d: replicas refused %d of each other's messages", seed, n)
		}
	}
	for name, n := range reached {
		if n == 0 {
			t.Errorf("no seed had any %s", name)
		}
	}
}

// On these seeds a suspect on a slow link must copy hundreds of entries.
func TestChaosWithLongCopies(t *testing.T) {
	for _, seed := range []uint64{1029, 1383, 2742, 3197, 5396} {
		if w := chaos(seed, false); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

// On these seeds a pair has a new leader whose disk is stuck, and the network repeats messages.
func TestChaosWithAcknowledgementsHeldBack(t *testing.T) {
	for _, seed := range []uint64{1952, 3321, 3597, 4887, 9120, 9942} {
		if w := chaos(seed, false); w.violation != nil {
			t.Errorf("seed %d: %v", seed, w.violation)
		}
	}
}

func TestChaosReplaysAndReachesRareBranches(t *testing.T) {
	reached := map[string]uint64{}
	for seed := range uint64(10) {
		a, b := chaos(seed, false), chaos(seed, false)
		if a.trace != b.trace || a.now != b.now {
			t.Errorf("seed %d ran differently the second time", seed)
		}
		for _, name := range []string{"stale_messages", "leader_changes", "leadership_transfers", "snapshots_taken", "snapshots_installed"} {
			reached[name] += a.counter("replica_" + name)
		}
		if n := a.counter("replica_malformed_messages"); n > 0 {
			t.Errorf("seed %d: replicas refused %d of each other's messages", seed, n)
		}
	}
	for name, n := range reached {
		if n == 0 {
			t.Errorf("no seed had any %s", name)
		}
	}
}

func TestChaosNoticesTrustedDisks(t *testing.T) {
	for seed := range uint64(20) {
		if chaos(seed, true).violation != nil {
			return
		}
	}
	t.Error("no seed failed with recovery off")
}
