package crowd

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"baton/internal/base/cpu"
	"baton/internal/base/mono"
)

const (
	reportEvery      = 100 * time.Millisecond
	stormReportEvery = 2 * time.Millisecond // if a fault is to strike at some point of a storm
	// hurriedPace is how much sooner the next turn comes while slow work waits.
	hurriedPace = time.Millisecond
)

// order is a command, or why there will be no more.
type order struct {
	Command
	err error
}

// Run plays the crowd, taking Commands from in and writing Progress to out,
// until it is told to finish. Its last line of progress is final.
func (c *Crowd) Run(ctx context.Context, in io.Reader, out io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	orders := make(chan order, 1)
	go c.readOrders(ctx, in, orders)

	// While the runner is not reading, reports are skipped; each holds all that matters of those before.
	reports, written := make(chan Progress, 1), make(chan error)
	go func() {
		var err error
		for lines := json.NewEncoder(out); ; {
			p, more := <-reports
			if !more {
				written <- err
				return
			}
			if err == nil {
				err = lines.Encode(p)
			}
		}
	}()
	both, stop := context.WithCancel(ctx)
	gateway := make(chan error)
	go func() {
		c.runFirst()
		err := c.gateway.run(both)
		stop()
		gateway <- err
	}()
	c.runFirst()
	err := c.loop(both, orders, reports)
	stop()
	err = cmp.Or(<-gateway, err)
	if err == nil {
		err = c.finish(c.clock())
		reports <- c.report()
	}
	close(reports)
	return errors.Join(err, <-written)
}

func (c *Crowd) runFirst() {
	if c.ownMachine && runtime.NumCPU() > 2 {
		cpu.RunFirst()
	}
}

func (c *Crowd) readOrders(ctx context.Context, in io.Reader, orders chan<- order) {
	lines := json.NewDecoder(in)
	lines.DisallowUnknownFields()
	for {
		var o order
		o.err = lines.Decode(&o.Command)
		select {
		case orders <- o:
		case <-ctx.Done():
			return
		}
		c.socket.Wake()
		if o.err != nil || o.Do == Finish {
			return
		}
	}
}

func (c *Crowd) loop(ctx context.Context, orders <-chan order, reports chan<- Progress) error {
	var notBefore, next, reported mono.Time
	for ctx.Err() == nil {
		batch := c.stalls.Read(c.socket, notBefore, next)
		began := c.clock()
		select {
		case o := <-orders:
			if o.err != nil {
				return fmt.Errorf("read the runner's next command: %w", o.err)
			}
			if o.Do == Finish {
				return nil
			}
			if err := c.obey(began, o.Command); err != nil {
				return err
			}
		default:
		}
		var busy bool
		switch next, busy = c.turn(batch); {
		case !busy:
			notBefore = c.beat.after(began)
		case c.progress.Dialled: // a slow pace means a crowded machine, where hurrying would silence the nodes
			notBefore = began.Add(c.beat.pace - hurriedPace)
		}
		if began >= c.nextReport(reported) {
			reported = began
			if len(reports) < cap(reports) {
				reports <- c.report()
			}
		}
		next = min(next, c.nextReport(reported))
		if c.standard != nil && c.signalUntil(notBefore) {
			next = notBefore
		}
	}
	return context.Cause(ctx)
}

func (c *Crowd) nextReport(last mono.Time) mono.Time {
	if len(c.changed) > 0 && c.watched {
		return last.Add(stormReportEvery)
	}
	return last.Add(reportEvery)
}

func (c *Crowd) report() Progress {
	p := c.progress
	if c.standard != nil {
		p.Moving += c.standard.unproven
	}
	if c.texts != nil {
		p.Unsaved += c.texts.open
	}
	p.GatewayCPU = time.Duration(c.gateway.cpu.Load())
	for _, index := range c.changed {
		p.Storms = append(p.Storms, c.storms[index])
	}
	c.changed = c.changed[:0]
	return p
}
