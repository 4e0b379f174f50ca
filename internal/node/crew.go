package node

import (
	"errors"
	"fmt"
	"runtime"
	"sync"

	"baton/internal/base/udp"
	"baton/internal/model/session"
	"baton/internal/node/driver"
)

// crew is the forwarders' sockets, which share the node's port.
type crew struct {
	group   udp.Group
	sockets []udp.Socket
	// needed is closed when the node first spreads. Until then the forwarders have no thread and no buffers.
	needed chan struct{}
	need   func()
}

// hire opens a socket for each forwarder that the process has a processor for. If it fails, the node works with none.
func (c *crew) hire(socket udp.Socket) (err error) {
	c.needed = make(chan struct{})
	c.need = sync.OnceFunc(func() { close(c.needed) })
	var ok bool
	if c.group, ok = socket.(udp.Group); !ok {
		return nil
	}
	if c.sockets, err = c.group.Split(forwardersFor(runtime.GOMAXPROCS(0))); err != nil {
		return fmt.Errorf("packets can use only one processor: %w", err)
	}
	return nil
}

// forwardersFor returns as many as get equal shares of the slices. Even one keeps packets out of the log's queue.
func forwardersFor(processors int) int {
	n := min(processors, session.Slices)
	for session.Slices%n != 0 {
		n++
	}
	return n
}

func (c *crew) ports() (ports []driver.Port) {
	for _, s := range c.sockets {
		ports = append(ports, driver.Port{Socket: s, Wake: s.Wake})
	}
	return ports
}

func (c *crew) steer(on bool) error {
	c.need()
	return c.group.Steer(on)
}

func (c *crew) wake() {
	c.need()
	for _, s := range c.sockets {
		s.Wake()
	}
}

func (c *crew) close() (err error) {
	for _, s := range c.sockets {
		err = errors.Join(err, s.Close())
	}
	return err
}
