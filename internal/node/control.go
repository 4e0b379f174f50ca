package node

import (
	"sync/atomic"
	"time"

	"baton/internal/base/mono"
	"baton/internal/control/shard"
	"baton/internal/replica/store"
)

// task is work for the control loop.
type task = func(*shard.Shard)

// controlLoop drives the Shard.
type controlLoop struct {
	shard *shard.Shard
	edge  *edge
	disk  *store.Store

	tasks   mailbox[task]
	backlog atomic.Int64 // of tasks
	wake    chan struct{}

	retiring    bool
	metersSaved chan struct{}
	stop        chan struct{}
	stopped     chan struct{}
	err         error // why it stopped by itself
}

func newControlLoop(disk *store.Store) *controlLoop {
	return &controlLoop{
		disk: disk, wake: make(chan struct{}, 1),
		metersSaved: make(chan struct{}), stop: make(chan struct{}), stopped: make(chan struct{}),
	}
}

func (c *controlLoop) submit(tasks ...task) {
	c.backlog.Store(int64(c.tasks.put(tasks...)))
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *controlLoop) run() {
	defer close(c.stopped)
	timer := time.NewTimer(0)
	defer timer.Stop()
	var tasks []task
	for c.err == nil {
		var written store.Completion
		select {
		case <-c.stop:
			return
		case written = <-c.disk.Done():
		case <-c.wake:
		case <-timer.C:
		}
		if c.err = written.Err; c.err != nil {
			return
		}
		// Tasks are taken before the clock is read, so none is handled at a time before it arose.
		tasks = c.tasks.take(tasks)
		c.backlog.Store(0)
		c.shard.Advance(mono.Now())
		if written.ID != 0 {
			c.shard.Written(written.ID)
		}
		for _, t := range tasks {
			t(c.shard)
		}
		var next mono.Time
		next, c.err = c.shard.Flush()
		c.edge.flush()
		if c.retiring && c.shard.MetersSaved() {
			c.retiring = false
			close(c.metersSaved)
		}
		timer.Reset(next.Sub(mono.Now()))
	}
}
