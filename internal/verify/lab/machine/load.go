package machine

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"baton/internal/base/mono"
)

// sampleEvery is 25 of the kernel's ticks, in which it counts processor time.
const sampleEvery = 250 * time.Millisecond

// Load is how much of a machine was in use.
type Load struct {
	Busy   float64 `json:"busy"`   // of its processors' time, from 0 to 1
	Stolen float64 `json:"stolen"` // likewise, by its hypervisor
	// Packets a second, on all its interfaces but loopback:
	Received float64 `json:"received_per_s"`
	Sent     float64 `json:"sent_per_s"`
}

// reading is the kernel's counters at one time.
type reading struct {
	at                 mono.Time
	busy, stolen, idle float64
	received, sent     uint64
}

// loads is readings in order.
type loads []reading

// sample returns two readings or more, of which the last follows the end of ctx.
func sample(ctx context.Context, processors []int) (all loads, err error) {
	for {
		over := ctx.Err() != nil && len(all) > 0
		r, err := read(processors)
		all = append(all, r)
		if over || err != nil {
			return all, err
		}
		select {
		case <-ctx.Done():
		case <-time.After(sampleEvery):
		}
	}
}

func read(processors []int) (reading, error) {
	r := reading{at: mono.Now()}
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return r, err
	}
	stat, err := fs.Stat()
	if err != nil {
		return r, err
	}
	for _, processor := range processors {
		c := stat.CPU[int64(processor)]
		r.busy += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		r.idle += c.Idle + c.Iowait
		r.stolen += c.Steal
	}
	interfaces, err := fs.NetDev()
	delete(interfaces, "lo")
	r.received, r.sent = interfaces.Total().RxPackets, interfaces.Total().TxPackets
	return r, err
}

func between(a, b reading) Load {
	busy, stolen := b.busy-a.busy, b.stolen-a.stolen
	all, seconds := max(busy+stolen+b.idle-a.idle, 1e-9), b.at.Sub(a.at).Seconds()
	return Load{busy / all, stolen / all, (float64(b.received) - float64(a.received)) / seconds, (float64(b.sent) - float64(a.sent)) / seconds}
}

// before returns the most of each figure, over the samples that ended in the second before t.
func (l loads) before(t mono.Time) (most Load) {
	for i := 1; i < len(l) && l[i].at <= t; i++ {
		if t.Sub(l[i].at) < time.Second {
			one := between(l[i-1], l[i])
			most = Load{max(most.Busy, one.Busy), max(most.Stolen, one.Stolen), max(most.Received, one.Received), max(most.Sent, one.Sent)}
		}
	}
	return most
}
