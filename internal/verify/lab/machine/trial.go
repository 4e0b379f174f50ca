package machine

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A machine has window datagrams on their way to its peers and back. That fills a network, and no queue. Lost ones are made up for every renewEvery.
	window, renewEvery = 128, 100 * time.Millisecond
	datagramBytes      = 200

	// A stall of sickStall drops calls whatever Baton does.
	sickStall = 300 * time.Millisecond
	// A hypervisor may take its own work from a full machine's time, so only what is stolen beyond the median counts.
	sickStolen = 0.1
	// Sound machines of one kind differ by up to a factor of two.
	sickSlowerBy = 3
	// With fewer packets a second than leastRate, the hosts meet on loopback.
	leastRate = 1000
)

// Trial is what a machine did under full load.
type Trial struct {
	Record
	// HashMBPerS is one processor's speed: the SHA-256 that it does in a second of its own time.
	HashMBPerS float64 `json:"hash_mb_per_s"`
}

// Strain keeps every processor and the network busy until ctx ends, and returns the processors' speed. The peers must do the same.
func Strain(ctx context.Context, cfg Config) (hashMBPerS float64, err error) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(len(cfg.Processors) + 4))
	speeds := make([]float64, len(cfg.Processors))
	var all sync.WaitGroup
	for i := range speeds {
		all.Go(func() { speeds[i] = hash(ctx) })
	}
	if len(cfg.Peers) > 0 {
		err = exchange(ctx, cfg)
	}
	all.Wait()
	return median(speeds), err
}

// hash takes the time that the network leaves a processor.
func hash(ctx context.Context) (mbPerS float64) {
	runtime.LockOSThread()                                     // the thread ends with the goroutine
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), 19) // anybody may yield
	used := func() float64 {
		var ts unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &ts) // every Linux has that clock
		return time.Duration(ts.Nano()).Seconds()
	}
	block, began, blocks := make([]byte, 100_000), used(), 0
	for ; blocks == 0 || ctx.Err() == nil; blocks++ {
		block[0] = sha256.Sum256(block)[0]
	}
	return float64(blocks*len(block)) / 1e6 / (used() - began)
}

// exchange answers the peers' datagrams, and sends one of its own for each answer. A datagram's first byte says which it is, and its second the round.
func exchange(ctx context.Context, cfg Config) error {
	const asking, answering = 0, 1
	conn, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(cfg.Listen))
	if err != nil {
		return err
	}
	datagram := make([]byte, datagramBytes)
	for round := byte(0); ctx.Err() == nil && (err == nil || errors.Is(err, os.ErrDeadlineExceeded)); round++ {
		datagram[0], datagram[1] = asking, round
		for i := range window {
			_, _ = conn.WriteToUDPAddrPort(datagram, cfg.Peers[i%len(cfg.Peers)].Address) // one that cannot be sent is lost
		}
		for err = conn.SetReadDeadline(time.Now().Add(renewEvery)); err == nil; {
			_, from, failed := conn.ReadFromUDPAddrPort(datagram)
			if err = failed; err == nil && (datagram[0] == asking || datagram[1] == round) {
				datagram[0] ^= answering
				_, _ = conn.WriteToUDPAddrPort(datagram, from)
			}
		}
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = nil
	}
	return errors.Join(err, conn.Close())
}

// Diagnose says what is wrong with each of the machines that were tried together, or nothing.
func Diagnose(trials []Trial) (faults []string) {
	var speeds, rates, stolen []float64
	for _, t := range trials {
		speeds, rates, stolen = append(speeds, t.HashMBPerS), append(rates, t.Mean.Received), append(stolen, t.Mean.Stolen)
	}
	usualSpeed, usualRate, usualStolen := median(speeds), median(rates), median(stolen)
	faults = make([]string, len(trials))
	for i, t := range trials {
		stall := slices.IndexFunc(t.Stalls, func(s Stall) bool { return s.Until.Sub(s.From) > sickStall })
		switch {
		case stall >= 0:
			s := t.Stalls[stall]
			faults[i] = fmt.Sprintf("its %s stalled for %d ms", s.Of, s.Until.Sub(s.From).Milliseconds())
		case t.Mean.Stolen > usualStolen+sickStolen:
			faults[i] = fmt.Sprintf("%.0f%% of its time was stolen", 100*t.Mean.Stolen)
		case t.HashMBPerS*sickSlowerBy < usualSpeed:
			faults[i] = fmt.Sprintf("a processor hashed %.0f MB a second, and the median one %.0f", t.HashMBPerS, usualSpeed)
		case t.Mean.Received*sickSlowerBy < usualRate && usualRate > leastRate:
			faults[i] = fmt.Sprintf("it received %.0f packets a second, and the median host %.0f", t.Mean.Received, usualRate)
		}
	}
	return faults
}

func median(values []float64) float64 { return slices.Sorted(slices.Values(values))[len(values)/2] }
