package driver

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/control/shard"
)

// defaultMaxTasks bounds the control loop's backlog. Past it, messages and signals are shed; their senders repeat them.
const defaultMaxTasks = 1 << 17

// task is work for the control loop.
type task = func(*shard.Shard)

// ControlLoop drives the Shard. Only one goroutine may call its methods.
type ControlLoop struct {
	shard    *shard.Shard
	edge     *edge
	clock    func() mono.Time
	wake     func()
	maxTasks int

	tasks   mailbox[task]
	taken   []task
	retired func() // to call once the byte counts are saved

	lostHomes atomic.Pointer[lostHomes]
}

func (c *ControlLoop) submit(tasks ...task) {
	c.tasks.put(tasks...)
	c.wake()
}

func (c *ControlLoop) overloaded() bool { return c.tasks.len() >= c.maxTasks }

// Turn takes the writes that have become durable and the tasks that wait, and
// returns when the next turn is due. An error is fatal.
func (c *ControlLoop) Turn(written ...uint64) (next mono.Time, err error) {
	// Tasks are taken before the clock is read, so none is handled at a time before it arose.
	c.taken = c.tasks.take(c.taken)
	c.shard.Advance(c.clock())
	for _, id := range written {
		c.shard.Written(id)
	}
	for _, do := range c.taken {
		do(c.shard)
	}
	next, err = c.shard.Flush()
	c.edge.flush()
	c.publishLostHomes(c.clock())
	if c.retired != nil && c.shard.ReadingsSaved() {
		c.retired()
		c.retired = nil
	}
	return next, err
}

// Shard returns what the loop drives, to be read between turns.
func (c *ControlLoop) Shard() *shard.Shard { return c.shard }
