package store

import (
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"baton/internal/base/chunk"
	"baton/internal/base/mono"
	"baton/internal/replica"
)

// shard is three replicas on real stores, goroutines and clocks. Whichever
// leads keeps window entries in flight until total are applied.
type shard struct {
	t                testing.TB
	entry            []byte
	window, logBytes int
	total            atomic.Int64
	members          [3]member
	mu               sync.Mutex
	sums             []uint32 // after each entry, as first applied
}

type delivery struct {
	from int
	msg  []byte
}

type member struct {
	*shard
	index   int
	fs      vfs.FS
	dir     string
	inbox   chan delivery
	stop    chan struct{}
	stopped sync.WaitGroup
	count   atomic.Int64
	sound   atomic.Bool // it has recovered and holds a lease
	sum     uint32
}

func (m *member) Apply(_ uint64, entry []byte) {
	m.sum = crc32.Update(m.sum+1, crc32.IEEETable, entry[:8])
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := int(m.count.Add(1)); n > len(m.sums) {
		m.sums = append(m.sums, m.sum)
	} else if m.sums[n-1] != m.sum {
		m.t.Errorf("replica %d differs at entry %d", m.index, n)
	}
}

func (m *member) Snapshot(func()) []*chunk.Chunk {
	return chunk.List(binary.BigEndian.AppendUint64(nil, uint64(m.count.Load())<<32|uint64(m.sum)), make([]byte, m.logBytes/2))
}

func (m *member) Restore(saved []*chunk.Chunk) error {
	chunks, err := chunk.Contents(saved)
	if err != nil {
		return err
	}
	state := binary.BigEndian.Uint64(chunks[0])
	m.count.Store(int64(state >> 32))
	m.sum = uint32(state)
	return nil
}

func (m *member) Send(to int, _ bool, msg []byte) {
	select {
	case m.members[to].inbox <- delivery{m.index, msg}:
	default:
	}
}

func (s *shard) start(disk func() (vfs.FS, string)) {
	for i := range s.members {
		m := &s.members[i]
		m.shard, m.index, m.inbox = s, i, make(chan delivery, 4096)
		m.fs, m.dir = disk()
	}
	for i := range s.members {
		s.members[i].start(true)
	}
	s.t.Cleanup(func() {
		for i := range s.members {
			s.members[i].halt()
		}
	})
	s.advance(1)
}

// advance waits until every replica has applied n more entries.
func (s *shard) advance(n int) {
	total, deadline := s.total.Add(int64(n)), time.Now().Add(time.Minute)
	for i := range s.members {
		for m := &s.members[i]; m.count.Load() < total || !m.sound.Load(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				s.t.Fatalf("replica %d has %d entries of %d", i, m.count.Load(), total)
			}
		}
	}
}

func (m *member) start(first bool) {
	disk, saved, err := Open(m.fs, m.dir, key, owner, nil)
	must(m.t, err)
	m.count.Store(0)
	m.sound.Store(false)
	m.sum, m.stop = 0, make(chan struct{})
	cfg := replica.Config{Index: m.index, Count: len(m.members), FirstStart: first, Rand: rand.Reader, LogBytes: m.logBytes}
	r, err := replica.New(mono.Now(), cfg, saved, m, m, disk)
	must(m.t, err)
	m.stopped.Go(func() {
		if err := errors.Join(m.loop(r, disk), disk.Close()); err != nil {
			m.t.Error(err)
		}
	})
}

func (m *member) halt() {
	close(m.stop)
	m.stopped.Wait()
}

func (m *member) loop(r *replica.Replica, disk *Store) error {
	timer, entry := time.NewTimer(0), slices.Clone(m.entry)
	var proposed int64
	for {
		select {
		case <-m.stop:
			return nil
		case <-timer.C:
		case d := <-m.inbox:
			r.Receive(mono.Now(), d.from, d.msg)
		case c := <-disk.Done():
			if c.Err != nil {
				return c.Err
			}
			r.Written(mono.Now(), c.ID)
		}
		for again := true; again; {
			now := mono.Now()
			next, err := r.Flush(now)
			if err != nil {
				return err
			}
			timer.Reset(next.Sub(now))
			status, applied := r.Status(now), m.count.Load()
			m.sound.Store(now < status.ForwardUntil)
			if again = false; !status.Leading || proposed < applied {
				proposed = applied
			}
			for ; status.Leading && proposed < min(applied+int64(m.window), m.total.Load()); proposed, again = proposed+1, true {
				if binary.BigEndian.PutUint64(entry, uint64(now)); !r.Propose(entry) {
					break
				}
			}
		}
	}
}

func TestLoadedShardSurvivesPowerCutsAndEmptyDisks(t *testing.T) {
	s := &shard{t: t, entry: make([]byte, 1000), window: 32, logBytes: 256 << 10}
	s.start(func() (vfs.FS, string) { return vfs.NewCrashableMem(), dir })
	for _, victims := range [][]int{{1}, {0}, {0, 1, 2}, {2}, {1}, {2, 0, 1}} {
		half := s.total.Add(2000) - 1000
		for s.members[victims[0]].count.Load() < half {
			time.Sleep(time.Millisecond)
		}
		// Replicas stop before their disks are copied, so that none acknowledges what its copy lacks.
		for _, i := range victims {
			s.members[i].halt()
		}
		for _, i := range victims {
			s.members[i].fs = s.members[i].fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		}
		s.members[victims[0]].fs = vfs.NewCrashableMem()
		for _, i := range victims {
			s.members[i].start(false)
		}
		s.advance(10)
	}
}

// BenchmarkCommit commits entries on three replicas whose stores share the temporary directory's disk.
func BenchmarkCommit(b *testing.B) {
	for _, c := range []struct{ size, window int }{{100, 1}, {100, 256}, {64 << 10, 32}} {
		b.Run(fmt.Sprintf("bytes=%d/window=%d", c.size, c.window), func(b *testing.B) {
			const entries = 5000
			s := &shard{t: b, entry: make([]byte, c.size), window: c.window, logBytes: 16 << 20}
			s.start(func() (vfs.FS, string) { return vfs.Default, b.TempDir() })
			b.SetBytes(int64(entries * c.size))
			for b.Loop() {
				s.advance(entries)
			}
			b.ReportMetric(float64(b.N*entries)/b.Elapsed().Seconds(), "entries/s")
		})
	}
}

// BenchmarkAppendDuringSnapshot times single log writes while a 1 GiB snapshot goes to the same disk.
func BenchmarkAppendDuringSnapshot(b *testing.B) {
	s, _, err := Open(vfs.Default, b.TempDir(), key, owner, nil)
	must(b, err)
	snapshot := &replica.Snapshot{Position: replica.Position{Index: 1}, Chunks: slices.Repeat(chunk.List(make([]byte, 1<<20)), 1024)}
	var waits []time.Duration
	for id := uint64(1); b.Loop(); {
		s.Write(replica.Write{ID: 1, Snapshot: snapshot})
		for saved := false; !saved; {
			id++
			start := time.Now()
			s.Write(replica.Write{ID: id, State: replica.State{Term: id}})
			for c := (Completion{}); c.ID != id; saved = saved || c.ID == 1 {
				c = <-s.Done()
				must(b, c.Err)
			}
			waits = append(waits, time.Since(start))
		}
	}
	closeStore(b, s)
	slices.Sort(waits)
	b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1000, "max-ms")
}

// BenchmarkIdle reports what one replica and its store cost while nothing is proposed.
func BenchmarkIdle(b *testing.B) {
	s := &shard{t: b, entry: make([]byte, 8), window: 1}
	s.start(func() (vfs.FS, string) { return vfs.Default, b.TempDir() })
	cpu := func() time.Duration {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before, replicas := cpu(), float64(len(s.members))
	for b.Loop() {
		time.Sleep(time.Second)
	}
	b.ReportMetric(100*(cpu()-before).Seconds()/b.Elapsed().Seconds()/replicas, "%cpu")
	b.ReportMetric(float64(runtime.NumGoroutine())/replicas, "goroutines")
}
