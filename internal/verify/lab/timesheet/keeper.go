package timesheet

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/base/mono"
)

// sampleEvery shares no factor with the periods of voice, or of the processes' timers.
const sampleEvery = 211 * time.Millisecond

// Subject is a process to be sampled.
type Subject struct {
	Process
	PID func() int // zero while it is down
	// Progress, which only a node has, returns the sessions that it holds, and the usage records that it has yet to pass on.
	Progress func(context.Context) (held, unbilled int, err error)
}

type poll struct {
	at             mono.Time
	held, unbilled int
}

// Keep samples a host until ctx ends.
func Keep(ctx context.Context, host string, processors []int, subjects []Subject) (*Sheet, error) {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	s, meters := &Sheet{Host: host, Processors: len(processors)}, make([]meter, len(subjects))
	ctx, stop := context.WithCancel(ctx)
	var pollers sync.WaitGroup
	defer pollers.Wait()
	defer stop()
	for _, subject := range subjects {
		p := &subject.Process
		s.Processes = append(s.Processes, p)
		if subject.Progress != nil {
			pollers.Go(func() { p.polls = follow(ctx, subject.Progress) })
		}
	}
	var before Load
	for last := mono.Now(); ; {
		total, err := readLoad(fs, processors)
		if err != nil {
			return nil, err
		}
		now, load := mono.Now(), Load{}
		for state := range total {
			if len(s.Ticks) > 0 {
				load[state] = total[state] - before[state]
			}
		}
		s.Ticks, s.Load = append(s.Ticks, now), append(s.Load, load)
		for i, p := range s.Processes {
			p.Use = append(p.Use, meters[i].read(fs, subjects[i].PID(), now.Sub(last)))
		}
		before, last = total, now
		if !pause(ctx, sampleEvery) {
			return s, nil
		}
	}
}

func pause(ctx context.Context, d time.Duration) (goOn bool) {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// follow polls a node. One that is down leaves no poll.
func follow(ctx context.Context, progress func(context.Context) (int, int, error)) (polls []poll) {
	for pause(ctx, sampleEvery) {
		limited, cancel := context.WithTimeout(ctx, time.Second)
		if held, unbilled, err := progress(limited); err == nil {
			polls = append(polls, poll{mono.Now(), held, unbilled})
		}
		cancel()
	}
	return polls
}

// readLoad returns totals that may wrap, since only their differences are used.
func readLoad(fs procfs.FS, processors []int) (total Load, err error) {
	stat, err := fs.Stat()
	for _, processor := range processors {
		c := stat.CPU[int64(processor)]
		for state, seconds := range [...]float64{inUser: c.User + c.Nice, inKernel: c.System + c.IRQ + c.SoftIRQ, inIOWait: c.Iowait, stolen: c.Steal, idle: c.Idle} {
			total[state] += int32(int64(seconds*1000 + 0.5))
		}
	}
	return total, err
}

// meter is the kernel's totals for one life of a process, as of the last sample.
type meter struct {
	pid          int
	user, kernel uint // in hundredths of a second
	threads      map[int]procfs.ProcSchedstat
}

// read returns what a process has used since the last sample. One that ends loses that much.
func (m *meter) read(fs procfs.FS, pid int, elapsed time.Duration) (use Use) {
	process, err := fs.Proc(pid)
	if err != nil {
		return use
	}
	stat, statErr := process.Stat()
	threads, threadsErr := fs.AllThreads(pid)
	if errors.Join(statErr, threadsErr) != nil {
		return use
	}
	if pid != m.pid {
		*m = meter{pid: pid, threads: map[int]procfs.ProcSchedstat{}}
	}
	use[computing], use[calling] = 10*int32(stat.UTime-m.user), 10*int32(stat.STime-m.kernel)
	m.user, m.kernel = stat.UTime, stat.STime
	use[asleep] = int32(elapsed.Milliseconds())
	const millisecond = uint64(time.Millisecond)
	for _, thread := range threads {
		now, err := thread.Schedstat()
		stat, statErr := thread.Stat()
		if errors.Join(err, statErr) != nil { // it has ended
			continue
		}
		was := m.threads[thread.PID]
		m.threads[thread.PID] = now
		use[queued] += int32(now.WaitingNanoseconds/millisecond - was.WaitingNanoseconds/millisecond)
		use[busiest] = max(use[busiest], int32(now.RunningNanoseconds/millisecond-was.RunningNanoseconds/millisecond))
		if stat.State == "D" {
			use[onDisk] += int32(elapsed.Milliseconds())
		}
		if stat.State == "D" || stat.State == "R" {
			use[asleep] = 0
		}
	}
	return use
}
