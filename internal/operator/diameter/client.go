package diameter

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fiorix/go-diameter/v4/diam/avp"
)

// Client is a CSCF's end of a connection, which the lab plays. It answers every request with success.
type Client struct {
	conn        net.Conn
	origin      AVPs
	realm       string
	application uint32
	lastID      atomic.Uint32
	asked       sync.Map // of chan *Message, by hop-by-hop identifier
	gone        chan struct{}
}

// Greet takes a connection through the capabilities exchange, and closes it if that fails.
func Greet(ctx context.Context, conn net.Conn, host, realm string, application uint32) (*Client, error) {
	c := &Client{conn: conn, origin: AVPs{Bytes(avp.OriginHost, host), Bytes(avp.OriginRealm, realm)}, realm: realm, application: application, gone: make(chan struct{})}
	go c.read()
	code, err := c.exchange(ctx, &Message{flags: requestFlag, Command: capabilitiesExchange, AVPs: append(AVPs{Of3GPP(application)}, c.origin...)})
	if err == nil && code != Success {
		err = fmt.Errorf("the capabilities exchange has the result %d", uint32(code))
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close ends the connection.
func (c *Client) Close() { _ = c.conn.Close() } // nothing is left to do about an error

func (c *Client) read() {
	defer close(c.gone)
	for r := bufio.NewReader(c.conn); ; {
		m, _, err := read(r)
		switch {
		case err != nil:
			return
		case m.isRequest():
			m.flags, m.AVPs = 0, append(AVPs{Success.AVP()}, c.origin...)
			_, _ = c.conn.Write(m.encode()) // or the next read fails
		default:
			if answers, awaited := c.asked.Load(m.hopByHop); awaited {
				answers.(chan *Message) <- m
			}
		}
	}
}

// Ask sends a request of a session, and returns the result.
func (c *Client) Ask(ctx context.Context, command uint32, session string, with ...AVP) (Code, error) {
	return c.exchange(ctx, &Message{
		flags: requestFlag | proxiableFlag, Application: c.application, Command: command,
		AVPs: slices.Concat(AVPs{Bytes(avp.SessionID, session)}, c.origin, AVPs{Bytes(avp.DestinationRealm, c.realm)}, with),
	})
}

func (c *Client) exchange(ctx context.Context, m *Message) (Code, error) {
	m.hopByHop = c.lastID.Add(1)
	m.endToEnd = m.hopByHop
	answers := make(chan *Message, 1)
	c.asked.Store(m.hopByHop, answers)
	defer c.asked.Delete(m.hopByHop)
	if _, err := c.conn.Write(m.encode()); err != nil {
		return 0, err
	}
	select {
	case answer := <-answers:
		return answer.result(), nil
	case <-c.gone:
		return 0, ErrGone
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

// result is zero if an answer has none.
func (m *Message) result() Code {
	if code, _ := m.NumberOr(avp.ResultCode, 0); code != 0 {
		return Code(code)
	}
	group, _ := m.Find(avp.ExperimentalResult)
	members, malformed := group.Members()
	code, badCode := members.NumberOr(avp.ExperimentalResultCode, 0)
	if code == 0 || cmp.Or(malformed, badCode) != nil {
		return 0
	}
	return Experimental + Code(code)
}
