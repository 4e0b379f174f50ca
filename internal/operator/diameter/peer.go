package diameter

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
)

const (
	// A peer may have maxUnanswered requests, of maxUnansweredBytes in all. More are answered DIAMETER_TOO_BUSY.
	maxUnanswered      = 4096
	maxUnansweredBytes = 16 << 20
	// A peer that takes no bytes for writePatience is dropped, and so is one that leaves a watchdog unanswered until the next (RFC 3539 3.4.1).
	writePatience = 10 * time.Second
	watchdogEvery = 30 * time.Second
)

// Peer is a CSCF's connection. It shares no queue with any other.
type Peer struct {
	federation.DiameterPeer
	realm  string
	server *Server
	tcp    *net.TCPConn
	conn   net.Conn // tcp, or TLS on it
	reader *bufio.Reader

	outbox                      chan []byte // nil closes the connection, once what is before it has gone
	unanswered, unansweredBytes atomic.Int64
	asked                       sync.Map // of chan *Message, by hop-by-hop identifier
	latest                      sync.Map // of chan struct{}, by Session-Id: closed once its latest request is answered

	closing sync.Once
	closed  chan struct{}
	why     error
}

func (p *Peer) close(why error) {
	p.closing.Do(func() {
		p.why = why
		close(p.closed)
		_ = p.tcp.Close() // nothing is left to do about an error
	})
}

func (p *Peer) application(id uint32) *Application {
	all := p.server.cfg.Applications
	if i := slices.IndexFunc(all, func(a Application) bool { return a.ID == id && slices.Contains(a.Roles, p.Role) }); i >= 0 {
		return &all[i]
	}
	return nil
}

// run returns why the connection has ended.
func (p *Peer) run(ctx context.Context) error {
	go p.write()
	go p.watch(ctx)
	for {
		m, f, err := read(p.reader)
		if m != nil {
			p.take(ctx, m, f)
		}
		if err != nil {
			p.send(nil)
			<-p.closed
			return errors.Join(p.why, err)
		}
	}
}

func (p *Peer) send(message []byte) {
	select {
	case p.outbox <- message:
	case <-p.closed:
	}
}

func (p *Peer) write() {
	w := bufio.NewWriter(p.conn)
	for {
		select {
		case message := <-p.outbox:
			err := p.tcp.SetWriteDeadline(time.Now().Add(writePatience))
			if err == nil {
				_, err = w.Write(message)
			}
			if err == nil && (message == nil || len(p.outbox) == 0) {
				err = w.Flush()
			}
			if err != nil || message == nil {
				p.close(err)
			}
		case <-p.closed:
			return
		}
	}
}

func (p *Peer) watch(ctx context.Context) {
	for {
		select {
		case <-time.After(watchdogEvery):
			if err := p.Ping(ctx, watchdogEvery); err != nil {
				p.close(fmt.Errorf("its watchdog: %w", err))
			}
		case <-p.closed:
			return
		}
	}
}

func (p *Peer) take(ctx context.Context, m *Message, f *Failure) {
	s := p.server
	if !m.isRequest() {
		if answers, awaited := p.asked.LoadAndDelete(m.hopByHop); awaited {
			answers.(chan *Message) <- m
		}
		return
	}
	s.requests.Add(1)
	application, size := p.application(m.Application), int64(0)
	for _, a := range m.AVPs {
		size += int64(len(a.Data)) + 40 // what an AVP takes in memory
	}
	if f == nil {
		f = p.vet(m, application)
	}
	switch {
	case f != nil && application != nil:
		p.send(s.answer(m, application.Always, f))
	case f != nil, m.Application == 0 && m.Command != capabilitiesExchange: // a peer that disconnects closes the connection itself
		p.send(s.answer(m, nil, f))
	case m.Application == 0:
		p.send(s.answer(m, p.capabilities(), nil))
	case p.unanswered.Load() >= maxUnanswered || p.unansweredBytes.Load() >= maxUnansweredBytes:
		p.send(s.answer(m, application.Always, &Failure{Code: TooBusy, Text: "too many of this peer's requests are unanswered"}))
	default:
		p.unanswered.Add(1)
		p.unansweredBytes.Add(size)
		await, done := p.turnOf(application, m)
		go func() {
			await()
			defer done()
			with, f := application.Answer(ctx, p, m)
			p.send(s.answer(m, slices.Concat(application.Always, with), f))
			p.unanswered.Add(-1)
			p.unansweredBytes.Add(-size)
		}()
	}
}

// turnOf gives a request its place in its session, as it is read. await returns once those before it are done.
func (p *Peer) turnOf(application *Application, m *Message) (await, done func()) {
	if !application.InOrder {
		return func() {}, func() {}
	}
	id, _ := m.Find(avp.SessionID)
	session, answered := string(id.Data), make(chan struct{})
	before, waits := p.latest.Swap(session, answered)
	await = func() {
		if waits {
			<-before.(chan struct{})
		}
	}
	return await, func() {
		p.latest.CompareAndDelete(session, answered)
		close(answered)
	}
}

// vet makes the checks that are common to all requests.
func (p *Peer) vet(m *Message, application *Application) *Failure {
	switch {
	case m.flags&errorFlag != 0:
		return &Failure{Code: invalidHeaderBits, Text: "a request has no E bit"}
	case m.Application == 0 && (m.Command == capabilitiesExchange || m.Command == deviceWatchdog || m.Command == disconnectPeer):
		return nil
	case m.Application == 0:
		return &Failure{Code: CommandUnsupported, Text: fmt.Sprintf("there is no command %d", m.Command)}
	case application == nil:
		return &Failure{Code: applicationUnsupported, Text: fmt.Sprintf("the role %s has no application %d", p.Role, m.Application)}
	}
	for _, a := range m.AVPs {
		if vendor := a.Key.vendor(); !a.Optional && vendor != 0 && vendor != TGPP.vendor() && vendor != etsi.vendor() {
			return &Failure{avpUnsupported, fmt.Sprintf("no AVP of vendor %d is known", vendor), &a}
		}
	}
	if _, f := m.Need(avp.SessionID); f != nil {
		return f
	}
	realm, f := m.Need(avp.DestinationRealm)
	if f == nil && !strings.EqualFold(string(realm.Data), p.server.realm) {
		f = &Failure{Code: realmNotServed, Text: "this realm is " + p.server.realm}
	}
	return f
}

// ErrGone reports that a peer's connection has ended.
var ErrGone = errors.New("the connection has ended")

// Ask sends the peer a request, in a session of its own, and waits for any answer.
func (p *Peer) Ask(ctx context.Context, patience time.Duration, application, command uint32, with ...AVP) error {
	s := p.server
	id := s.endToEnd.Add(1)
	return p.ask(ctx, patience, &Message{
		flags: requestFlag | proxiableFlag, Application: application, Command: command, hopByHop: id, endToEnd: id,
		AVPs: slices.Concat(
			AVPs{Bytes(avp.SessionID, fmt.Sprintf("%s;%d;%d", s.host, time.Now().Unix(), id))}, p.application(application).Always, s.origin(),
			AVPs{Bytes(avp.DestinationHost, p.Host), Bytes(avp.DestinationRealm, p.realm)}, with),
	})
}

// Ping returns nil once the peer has read all that it was sent before.
func (p *Peer) Ping(ctx context.Context, patience time.Duration) error {
	id := p.server.endToEnd.Add(1)
	return p.ask(ctx, patience, &Message{flags: requestFlag, Command: deviceWatchdog, hopByHop: id, endToEnd: id, AVPs: p.server.origin()})
}

func (p *Peer) ask(ctx context.Context, patience time.Duration, m *Message) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	answers := make(chan *Message, 1)
	p.asked.Store(m.hopByHop, answers)
	defer p.asked.Delete(m.hopByHop)
	for outbox, message := p.outbox, m.encode(); ; {
		select {
		case outbox <- message:
			outbox = nil
		case <-answers:
			return nil
		case <-p.closed:
			return ErrGone
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
