package replica_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc64"
	"slices"
	"strings"
	"time"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
	"baton/internal/replica"
	"baton/internal/replica/memdisk"
)

// maxMessages is many times what any test has reason to send.
const maxMessages = 1_000_000

// snapshotStep is how long a node does nothing else after each step of a snapshot.
const snapshotStep = 5 * ms

var crcTable = crc64.MakeTable(crc64.ECMA)

// node is one machine: a replica's Machine, Network and Disk, and its clock.
type node struct {
	w           *world
	index       int
	incarnation uint32
	acceptLoss  bool
	replica     *replica.Replica // nil while dead
	disk        *memdisk.Disk
	offset      time.Duration
	ppm         int64 // how fast the clock runs
	wakeAt      time.Duration

	pausedUntil         time.Duration
	diskDelay           time.Duration
	diskStuckUntil      time.Duration
	snapshotsStuckUntil time.Duration
	snapshotSteps       int
	shelved             int // chunks that it was allowed to take out of memory
	syncing             bool
	damaged             bool // it lost durable writes and has not yet recovered

	count, sum uint64 // the Machine's state
}

func (n *node) clock() mono.Time {
	return mono.Time(n.offset + n.w.now + time.Duration(int64(n.w.now)/1000*n.ppm/1000))
}

func (n *node) status() replica.Status {
	if n.replica == nil {
		return replica.Status{Leader: -1}
	}
	return n.replica.Status(n.clock())
}

func (n *node) forwards() bool { return n.clock() < n.status().ForwardUntil }

func (n *node) boot(firstStart bool) {
	n.count, n.sum, n.pausedUntil, n.syncing, n.wakeAt = 0, 0, 0, false, -1
	cfg := replica.Config{
		Index: n.index, Count: len(n.w.nodes), Incarnation: n.incarnation, FirstStart: firstStart, AcceptLoss: n.acceptLoss,
		Rand: n.w.source, LogBytes: n.w.logBytes, Steal: func(i int) mono.Steal { return n.w.steal[i] },
	}
	var err error
	if n.replica, err = replica.New(n.clock(), cfg, n.disk.Saved(), n, n, n); err != nil {
		n.w.violate("replica %d cannot start: %v", n.index, err)
		return
	}
	n.replica.Prefer(n.w.preferred)
}

func (n *node) start(firstStart bool) {
	n.boot(firstStart)
	n.do(func() {})
}

// kill cuts the power, with some of the queued writes done.
func (n *node) kill() {
	n.replica.Counters(n.w.counters)
	n.replica = nil
	n.disk.Crash(n.w.rand.IntN(n.disk.Pending() + 1))
}

func (n *node) replaceDisk(disk *memdisk.Disk) { n.disk, n.damaged = disk, true }

func (n *node) propose(size int) (accepted bool) {
	n.w.proposals++
	n.do(func() { accepted = n.replica.Propose(binary.BigEndian.AppendUint64(make([]byte, size), n.w.proposals)) })
	return accepted
}

// later runs f after d, unless the replica has died by then.
func (n *node) later(d time.Duration, f func()) {
	life := n.replica
	n.w.after(d, func() {
		if n.replica == life {
			f()
		}
	})
}

// do is one turn of the driver's loop.
func (n *node) do(f func()) {
	w := n.w
	if n.replica == nil {
		return
	}
	if w.now < n.pausedUntil {
		n.later(n.pausedUntil-w.now, func() { n.do(f) })
		return
	}
	f()
	next, err := n.replica.Flush(n.clock())
	if err != nil && n == w.ghost && strings.Contains(err.Error(), "has moved this node") {
		n.kill()
		return
	}
	if err != nil {
		w.violate("replica %d failed: %v", n.index, err)
	}
	n.damaged = n.damaged && n.status().Suspect
	w.check()
	if at := w.now + max(min(next.Sub(n.clock()), time.Hour), 0) + 50*time.Microsecond; n.wakeAt <= w.now || at < n.wakeAt {
		n.wakeAt = at
		n.later(at-w.now, func() {
			if n.wakeAt == at {
				n.do(func() {})
			}
		})
	}
}

func (n *node) Apply(index uint64, entry []byte) {
	w := n.w
	n.sum = crc64.Update(n.sum, crcTable, entry[max(len(entry)-64, 0):])
	if n.count == uint64(len(w.history)) {
		w.history = append(w.history, record{index, n.sum, w.now})
	}
	if want := w.history[n.count]; want.index != index || want.sum != n.sum {
		w.violate("a committed entry was lost: replica %d applied entry %d where %d was another", n.index, index, want.index)
	}
	n.count++
}

// Snapshot pauses between the two halves of the state, so a change meanwhile spoils it.
func (n *node) Snapshot(pause func()) []*chunk.Chunk {
	count := n.count
	for range n.snapshotSteps {
		n.pausedUntil = max(n.pausedUntil, n.w.now) + snapshotStep
		pause()
	}
	return chunk.List(n.chunks(count, n.sum)...)
}

// chunks has an empty one, and one whose bytes depend on the state.
func (n *node) chunks(count, sum uint64) [][]byte {
	state := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, count), sum)
	return [][]byte{state, {}, bytes.Repeat(state[1:], n.w.ballast/15)}
}

func (n *node) Restore(saved []*chunk.Chunk) error {
	chunks, err := chunk.Contents(saved)
	if err != nil {
		return err
	}
	n.count, n.sum = binary.BigEndian.Uint64(chunks[0]), binary.BigEndian.Uint64(chunks[0][8:])
	if !slices.EqualFunc(chunks, n.chunks(n.count, n.sum), bytes.Equal) || n.count > 0 && n.w.history[n.count-1].sum != n.sum {
		return fmt.Errorf("no replica took this snapshot of %d entries", n.count)
	}
	return nil
}

func (n *node) Send(to int, bulk bool, data []byte) {
	w, m := n.w, message{n.index, to, bulk, data}
	w.sent++
	if w.sent > maxMessages {
		w.violate("messages are feeding on one another")
	}
	w.trace = crc64.Update(w.trace+uint64(w.now), crcTable, data[:min(len(data), 128)])
	if len(data) > 4<<20 || !bulk && len(data) > 200 {
		w.violate("replica %d sent %d bytes, bulk=%v", n.index, len(data), bulk)
	}
	if n.status().Suspect && replica.RaftType(data) != "" {
		w.violate("replica %d sent %s as a suspect", n.index, replica.RaftType(data))
	}
	if w.ghost != nil && n.index == w.ghost.index && (n == w.ghost) != w.haunted.Has(to) {
		return
	}
	if w.cut[n.index][to] || w.intercept != nil && w.intercept(m) || w.rand.Float64() < w.loss {
		return
	}
	for again := true; again; again = w.rand.Float64() < w.repeat {
		delay := w.delay + w.upTo(w.jitter)
		if w.rand.Float64() < w.straggle {
			delay += w.upTo(8 * time.Second)
		}
		w.after(delay, func() { w.deliver(m) })
	}
}

func (n *node) Shelve(*chunk.Chunk) { n.shelved++ }

func (n *node) Write(write replica.Write) {
	n.disk.Write(write)
	if !n.syncing {
		n.syncing = true
		n.later(n.diskDelay, n.sync)
	}
}

func (n *node) sync() {
	var ids []uint64
	switch now := n.w.now; {
	case now < n.diskStuckUntil:
	case now < n.snapshotsStuckUntil:
		ids = n.disk.SyncLog()
	default:
		ids = n.disk.Sync()
	}
	if n.syncing = n.disk.Pending() > 0; n.syncing {
		n.later(max(n.diskDelay, 5*ms), n.sync)
	}
	if len(ids) > 0 {
		n.do(func() {
			for _, id := range ids {
				n.replica.Written(n.clock(), id)
			}
		})
	}
}
