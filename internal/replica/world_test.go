package replica_test

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"baton/internal/base/mono"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

const ms = time.Millisecond

// world is a shard with simulated time, network and disks. It checks the
// package's promises after every event.
type world struct {
	rand   *rand.Rand
	source *rand.ChaCha8
	now    time.Duration
	events events
	nodes  []*node
	// ghost is the process that a move has left behind. The replicas in haunted reach it, and not its successor.
	ghost   *node
	haunted replica.Voters

	logBytes, ballast int
	preferred         []int
	steal             [replica.MaxCount]mono.Steal
	delay, jitter     time.Duration // one way
	loss, repeat      float64
	straggle          float64 // the share of messages that take up to 8 s more
	cut               [replica.MaxCount][replica.MaxCount]bool
	// intercept may take a message off the network by returning true.
	intercept func(m message) bool

	history   []record // every entry that any replica has applied
	leaders   map[uint64]int
	topTerm   []record // when each higher term first had a Leading replica
	settled   uint64
	proposals uint64
	sent      int
	trace     uint64
	counters  map[string]uint64 // of replicas that have died
	violation error
}

type record struct {
	index, sum uint64
	at         time.Duration
}

type message struct {
	from, to int
	bulk     bool
	data     []byte
}

type event struct {
	at  time.Duration
	seq int
	run func()
}

type events struct {
	list []event
	seq  int
}

func (e *events) Len() int      { return len(e.list) }
func (e *events) Swap(i, j int) { e.list[i], e.list[j] = e.list[j], e.list[i] }
func (e *events) Push(x any)    { e.list = append(e.list, x.(event)) }
func (e *events) Less(i, j int) bool {
	a, b := e.list[i], e.list[j]
	return a.at < b.at || a.at == b.at && a.seq < b.seq
}

func (e *events) Pop() any {
	last := e.list[len(e.list)-1]
	e.list = e.list[:len(e.list)-1]
	return last
}

func newWorld(seed uint64, count int) *world {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	w := &world{source: rand.NewChaCha8(key), delay: ms / 4, leaders: map[uint64]int{}, counters: map[string]uint64{}}
	w.rand = rand.New(w.source)
	for i := range count {
		w.nodes = append(w.nodes, &node{w: w, index: i, disk: new(memdisk.Disk), diskDelay: ms, offset: w.upTo(time.Hour)})
	}
	return w
}

// running returns a founded shard that replica 0 leads, and reports any violation when t ends.
func running(t *testing.T, count int, options ...func(*world)) *world {
	t.Helper()
	w := checked(t, count)
	for _, option := range options {
		option(w)
	}
	w.found(t)
	return w
}

func checked(t *testing.T, count int) *world {
	w := newWorld(1, count)
	t.Cleanup(func() {
		if w.violation != nil {
			t.Error(w.violation)
		}
	})
	return w
}

func (w *world) found(t *testing.T) {
	t.Helper()
	for _, n := range w.nodes {
		n.start(true)
	}
	w.within(t, 10*time.Second, "found the shard", w.healthy)
}

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func (w *world) violate(format string, args ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) after(d time.Duration, run func()) {
	w.events.seq++
	heap.Push(&w.events, event{w.now + d, w.events.seq, run})
}

// until runs for at most limit, and reports whether done came true.
func (w *world) until(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for !done() {
		if w.violation != nil || w.events.Len() == 0 || w.events.list[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.run()
	}
	return true
}

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

func (w *world) within(t *testing.T, limit time.Duration, what string, done func() bool) time.Duration {
	t.Helper()
	start := w.now
	if !w.until(limit, done) {
		t.Fatalf("did not %s within %v\n%s", what, limit, w)
	}
	return w.now - start
}

func (w *world) String() (s string) {
	for _, n := range w.nodes {
		s += fmt.Sprintf("%d: alive=%v entries=%d clock=%d %+v\n", n.index, n.replica != nil, n.count, n.clock(), n.status())
	}
	return s
}

// leader returns the replica with a quorum in the highest term, or nil.
func (w *world) leader() (leader *node) {
	for _, n := range w.nodes {
		if s := n.status(); s.Quorum && (leader == nil || s.Term > leader.status().Term) {
			leader = n
		}
	}
	return leader
}

// healthy reports that every live replica forwards and has applied everything, and that the leader knows it.
func (w *world) healthy() bool {
	leader := w.leader()
	return leader != nil && leader.status().Settled == leader.status().Applied && !slices.ContainsFunc(w.nodes, func(n *node) bool {
		return n.replica != nil && (!n.forwards() || n.count != uint64(len(w.history)) || n.status().Stalled != "")
	})
}

func (w *world) snapshotsTake(d time.Duration) {
	for _, n := range w.nodes {
		n.snapshotSteps = int(d / snapshotStep)
	}
}

func (w *world) isolate(index int, cut bool) {
	for i := range w.nodes {
		w.cut[i][index], w.cut[index][i] = cut, cut
	}
}

// commit has the leader commit n entries of size bytes, one after another.
func (w *world) commit(t *testing.T, n, size int) {
	t.Helper()
	for range n {
		leader := w.leader()
		if leader == nil || !leader.propose(size) {
			t.Fatalf("no leader accepts a proposal\n%s", w)
		}
		want := leader.count + 1
		w.within(t, 2*time.Second, "commit", func() bool { return leader.count >= want })
	}
}

// load proposes at every leader, true or stale, until the given time.
func (w *world) load(gap time.Duration, size int, until time.Duration) {
	for _, n := range w.processes() {
		if n.status().Leading && w.now >= n.pausedUntil {
			n.propose(size)
		}
	}
	if w.now < until {
		w.after(w.upTo(2*gap), func() { w.load(gap, size, until) })
	}
}

func (w *world) counter(name string) uint64 {
	live := map[string]uint64{}
	for _, n := range w.nodes {
		if n.replica != nil {
			n.replica.Counters(live)
		}
	}
	return live[name] + w.counters[name]
}

func (w *world) deliver(m message) {
	n := w.nodes[m.to]
	if w.ghost != nil && w.ghost.index == m.to && w.haunted.Has(m.from) {
		n = w.ghost
	}
	n.do(func() { n.replica.Receive(n.clock(), m.from, slices.Clone(m.data)) })
}

func (w *world) check() {
	const drift = 100 * ms
	for _, n := range w.processes() {
		s := n.status()
		if s.Leading {
			if other, ok := w.leaders[s.Term]; ok && other != n.index {
				w.violate("replicas %d and %d both lead term %d", other, n.index, s.Term)
			}
			w.leaders[s.Term] = n.index
			if len(w.topTerm) == 0 || s.Term > w.topTerm[len(w.topTerm)-1].index {
				w.topTerm = append(w.topTerm, record{index: s.Term, at: w.now})
			}
		}
		if top := latest(w.topTerm, w.now-replica.QuorumWindow-drift/5); s.Quorum && s.Term < top {
			w.violate("replica %d has a quorum in term %d long after term %d began", n.index, s.Term, top)
		}
		if s.Settled > s.Applied {
			w.violate("replica %d settled %d but applied only %d", n.index, s.Settled, s.Applied)
		}
		w.settled = max(w.settled, s.Settled)
	}
	overdue := latest(w.history, w.now-replica.ForwardLease-drift)
	for _, n := range w.processes() {
		if s := n.status(); n.clock() < s.ForwardUntil && (s.Suspect || s.Applied < max(w.settled, overdue)) {
			w.violate("replica %d forwards with %+v, though %d is settled and %d is older than a lease", n.index, s, w.settled, overdue)
		}
	}
}

// latest returns the index of the last record made before t.
func latest(records []record, t time.Duration) uint64 {
	i, _ := slices.BinarySearchFunc(records, t, func(r record, t time.Duration) int { return int(r.at - t) })
	if i == 0 {
		return 0
	}
	return records[i-1].index
}
