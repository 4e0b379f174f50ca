package api

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
)

const maxConnections = 2048

// connections bounds those of a server. A new one takes the place of that which has gone longest
// without a token's request. So holding connections open, which takes no token, keeps nobody out.
type connections struct {
	limit int

	mu     sync.Mutex
	open   map[net.Conn]*connection
	unused list.List // of *connection, longest first
}

type connection struct {
	all      *connections
	conn     net.Conn
	requests int           // with a token, under way
	place    *list.Element // in unused, unless there are such requests or it is closed
}

type connectionKey struct{}

// bound makes a server keep to the limit.
func (cs *connections) bound(server *http.Server) {
	cs.open = map[net.Conn]*connection{}
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, cs.add(conn))
	}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			cs.mu.Lock()
			defer cs.mu.Unlock()
			cs.forget(conn)
		}
	}
}

func (cs *connections) add(conn net.Conn) *connection {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c := &connection{all: cs, conn: conn}
	cs.open[conn], c.place = c, cs.unused.PushBack(c)
	if len(cs.open) > cs.limit {
		oldest := cs.unused.Front().Value.(*connection).conn
		cs.forget(oldest)
		if secure, ok := oldest.(*tls.Conn); ok {
			oldest = secure.NetConn() // a goodbye could wait for the peer
		}
		_ = oldest.Close() // it may be closed already
	}
	return c
}

func (cs *connections) forget(conn net.Conn) {
	if c := cs.open[conn]; c != nil {
		c.unlist()
		delete(cs.open, conn)
	}
}

func (c *connection) unlist() {
	if c.place != nil {
		c.all.unused.Remove(c.place)
		c.place = nil
	}
}

// holdConnection keeps a request's connection open until release.
func holdConnection(ctx context.Context) (release func()) {
	c, bounded := ctx.Value(connectionKey{}).(*connection)
	if !bounded {
		return func() {}
	}
	cs := c.all
	cs.mu.Lock()
	defer cs.mu.Unlock()
	c.requests++
	c.unlist()
	return func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		c.requests--
		if c.requests == 0 && cs.open[c.conn] == c {
			c.place = cs.unused.PushBack(c)
		}
	}
}
