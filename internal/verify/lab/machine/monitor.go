// Package machine watches and tries the machines of a run. Of the federation's code it uses only the clock, and its monitor is
// a process of its own. So a stall that it sees is not Baton's.
package machine

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"baton/internal/base/mono"
	"baton/internal/verify/lab/echo"
)

const (
	// StallOver is the longest delay that is no stall.
	StallOver = 100 * time.Millisecond
	// tickEvery is how often each processor's timer fires.
	tickEvery = 10 * time.Millisecond
	// priority is above that of a packet loop which runs first.
	priority = 2
)

// Config says where a machine is, and with which others it exchanges echoes. A machine that is alone has neither.
type Config struct {
	Listen     netip.AddrPort
	Peers      []echo.Peer
	Processors []int
}

// Record is what a monitor saw.
type Record struct {
	// RealTime says that its timers ran before all other work. Otherwise a busy processor makes them late too.
	RealTime bool    `json:"real_time"`
	Mean     Load    `json:"mean"`
	Stalls   []Stall `json:"stalls"`
}

// Part is what has stalled.
type Part string

// The parts.
const (
	Processor Part = "processor" // the timer of one or more was late
	Network   Part = "network"   // no peer answered an echo
)

// Stall is a time for which a part of a machine did nothing.
type Stall struct {
	Of     Part      `json:"of"`
	From   mono.Time `json:"from_ns"`
	Until  mono.Time `json:"until_ns"`
	Before Load      `json:"before"` // the most in the second before it
}

// Watch monitors the machine until ctx ends. It takes over the scheduling of the whole process.
func Watch(ctx context.Context, cfg Config) (*Record, error) {
	runtime.GOMAXPROCS(len(cfg.Processors) + 4) // so that no timer waits for another goroutine
	record := &Record{RealTime: runBeforeAll()}
	late, failures := make([][]Stall, len(cfg.Processors)), make([]error, len(cfg.Processors)+2)
	var loads loads
	var silent []Stall
	var all sync.WaitGroup
	for i, processor := range cfg.Processors {
		all.Go(func() { late[i], failures[i+2] = tick(ctx, processor) })
	}
	all.Go(func() { loads, failures[0] = sample(ctx, cfg.Processors) })
	all.Go(func() { silent, failures[1] = listen(ctx, cfg) })
	all.Wait()
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	record.Mean, record.Stalls = between(loads[0], loads[len(loads)-1]), append(unite(slices.Concat(late...)), silent...)
	for i := range record.Stalls {
		record.Stalls[i].Before = loads.before(record.Stalls[i].From)
	}
	return record, nil
}

// runBeforeAll gives every thread a real-time priority, which later ones inherit. The kernel takes that only from root, or under an RLIMIT_RTPRIO.
func runBeforeAll() bool {
	threads, err := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		err = cmp.Or(err, unix.SchedSetAttr(thread.PID, &unix.SchedAttr{Policy: unix.SCHED_RR, Priority: priority}, 0))
	}
	return err == nil
}

// tick returns the times for which a timer on one processor was late.
func tick(ctx context.Context, processor int) (stalls []Stall, err error) {
	runtime.LockOSThread() // the thread ends with the goroutine
	var only unix.CPUSet
	only.Set(processor)
	if err := unix.SchedSetaffinity(0, &only); err != nil {
		return nil, err
	}
	pause := unix.NsecToTimespec(int64(tickEvery))
	for last := mono.Now(); ctx.Err() == nil; {
		// Go's own monitor follows each ordinary system call by polling every 20 µs, here at a real-time priority. A signal only makes a tick early.
		_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&pause)), 0, 0)
		due := last.Add(tickEvery)
		if last = mono.Now(); last.Sub(due) > StallOver {
			stalls = append(stalls, Stall{Of: Processor, From: due, Until: last})
		}
	}
	return stalls, nil
}

// unite joins the stalls that overlap.
func unite(stalls []Stall) (united []Stall) {
	slices.SortFunc(stalls, func(a, b Stall) int { return cmp.Compare(a.From, b.From) })
	for _, s := range stalls {
		if last := len(united) - 1; last >= 0 && s.From <= united[last].Until {
			united[last].Until = max(united[last].Until, s.Until)
		} else {
			united = append(united, s)
		}
	}
	return united
}

// listen returns the times for which no peer answered. A link that stalls alone may be its peer's fault.
func listen(ctx context.Context, cfg Config) ([]Stall, error) {
	if len(cfg.Peers) == 0 {
		return nil, nil
	}
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(cfg.Listen))
	if err != nil {
		return nil, err
	}
	began, beganAt := time.Now(), mono.Now()
	links, err := echo.Watch(ctx, conn, cfg.Peers)
	var merged echo.Link
	for _, l := range links {
		merged.Probes = append(merged.Probes, l.Probes...)
	}
	slices.SortFunc(merged.Probes, func(a, b echo.Probe) int { return a.Sent.Compare(b.Sent) })
	var stalls []Stall
	for _, s := range merged.Stalls(StallOver) {
		from := beganAt.Add(s.From.Sub(began))
		stalls = append(stalls, Stall{Of: Network, From: from, Until: from.Add(s.Lasted)})
	}
	return stalls, err
}
