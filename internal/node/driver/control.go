package driver

import (
	"sync/atomic"

	"baton/internal/base/mono"
	"baton/internal/control/shard"
)

const (
	// defaultMaxTasks bounds each of the control loop's mailboxes. Past it, messages or signals are shed; their senders repeat them.
	defaultMaxTasks = 1 << 17
	// signalsPerTurn is a few milliseconds of work. A heartbeat, a lease or a bar waits for no more of the phones' signals than that.
	signalsPerTurn = 1024
	// secretsPerTurn is as much work, since each request is also logged and fed to a core.
	secretsPerTurn = 256
)

// task is work for the control loop.
type task = func(*shard.Shard)

// ControlLoop drives the Shard. Only one goroutine may call its methods.
type ControlLoop struct {
	shard    *shard.Shard
	edge     *edge
	clock    func() mono.Time
	wake     func()
	maxTasks int

	tasks   mailbox[task] // from other nodes and the operator
	taken   []task
	signals backlog[task] // from the packet path, in order
	secrets backlog[task] // edges' requests for those, in order. A storm brings more than a slow leader can answer before its quorum lapses.
	retired func()        // to call once the byte counts are saved

	word atomic.Pointer[controlWord]
}

func (c *ControlLoop) submit(tasks ...task) {
	c.tasks.put(tasks...)
	c.wake()
}

// aside returns shard.Config's Aside, given Config's Spawn.
func (c *ControlLoop) aside(spawn func(func())) func(func() func()) {
	if spawn == nil {
		return nil
	}
	return func(work func() func()) {
		spawn(func() {
			finish := work()
			c.submit(func(*shard.Shard) { finish() })
		})
	}
}

// Turn takes the writes that have become durable and the tasks that wait, and a part of the signals.
// It returns when the next turn is due. An error is fatal.
func (c *ControlLoop) Turn(written ...uint64) (next mono.Time, err error) {
	// Tasks are taken before the clock is read, so none is handled at a time before it arose.
	c.taken = c.tasks.take(c.taken)
	c.signals.refill()
	c.secrets.refill()
	c.shard.Advance(c.clock())
	for _, id := range written {
		c.shard.Written(id)
	}
	for _, do := range c.taken {
		do(c.shard)
	}
	for _, do := range c.signals.next(signalsPerTurn) {
		do(c.shard)
	}
	if c.shard.TakesSecretRequests() {
		for _, do := range c.secrets.next(secretsPerTurn) {
			do(c.shard)
		}
	}
	next, err = c.shard.Flush()
	if c.signals.behind() || c.secrets.behind() && c.shard.TakesSecretRequests() {
		next = min(next, c.clock())
	}
	c.edge.flush()
	c.publishWord(c.clock())
	if c.retired != nil && c.shard.ReadingsSaved() {
		c.retired()
		c.retired = nil
	}
	return next, err
}

// Shard returns what the loop drives, to be read between turns.
func (c *ControlLoop) Shard() *shard.Shard { return c.shard }
