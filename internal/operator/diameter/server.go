package diameter

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"
	"golang.org/x/time/rate"

	"baton/internal/model/federation"
	"baton/internal/model/session"
)

const (
	// A connection has greetPatience to say who it is. Each listed address may have maxGreeting such, and all others together as many.
	greetPatience = 5 * time.Second
	maxGreeting   = 16
	followEvery   = 250 * time.Millisecond

	capabilitiesExchange, deviceWatchdog, disconnectPeer = 257, 280, 282
	relayApplication                                     = 0xffffffff
)

// Application is one of 3GPP's.
type Application struct {
	ID    uint32
	Roles []federation.CSCFRole // that it is offered to
	// Always is what each of its messages has.
	Always AVPs
	// InOrder has each request wait for the answer to the one before it, of the same session and connection.
	InOrder bool
	// Answer is called on a goroutine for each request, and must soon return. What it returns includes the result.
	Answer func(context.Context, *Peer, *Message) (AVPs, *Failure)
}

// Config is what a Server needs.
type Config struct {
	Self         session.NodeID
	Topology     func() *federation.Topology
	Applications []Application
	Certificate  func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	Log          *slog.Logger
	// Warn is told why the server cannot listen, or nil.
	Warn func(error)
}

// Server listens where the federation file says, and follows its changes. A peer has one connection, its latest.
type Server struct {
	cfg         Config
	host, realm string
	endToEnd    atomic.Uint32
	refusals    rate.Sometimes // that are logged

	requests, failures, refused atomic.Uint64

	mu       sync.Mutex
	peers    map[string]*Peer // by the file's host
	greeting map[netip.Addr]int
}

// NewServer returns a server that does nothing until it is run.
func NewServer(cfg Config) *Server {
	t := cfg.Topology()
	s := &Server{
		cfg: cfg, realm: t.IMSDomain(), host: t.OriginHost(cfg.Self), refusals: rate.Sometimes{First: 8, Interval: time.Second},
		peers: map[string]*Peer{}, greeting: map[netip.Addr]int{},
	}
	s.endToEnd.Store(uint32(time.Now().Unix()) << 20) // RFC 6733 3
	return s
}

// Counters adds the server's counters, if it has had any use.
func (s *Server) Counters(into map[string]uint64) {
	if s.requests.Load()+s.refused.Load() > 0 {
		into["diameter_requests"] += s.requests.Load()
		into["diameter_failures"] += s.failures.Load()
		into["diameter_peers_refused"] += s.refused.Load()
	}
}

// Peers returns those that are connected.
func (s *Server) Peers() []*Peer {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.peers))
}

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) {
	var bound netip.AddrPort
	unbind := func() {}
	follow := time.NewTicker(followEvery)
	defer follow.Stop()
	for ctx.Err() == nil {
		t := s.cfg.Topology()
		settings := &t.Access.IMS.Diameter
		if at := settings.ListenerOf(t.NodeName(s.cfg.Self)); at != bound {
			unbind()
			bound = netip.AddrPort{}
			var err error
			if unbind, err = s.listen(ctx, at); err == nil {
				bound = at
			}
			s.cfg.Warn(err)
		} else {
			s.cfg.Warn(nil)
		}
		for _, p := range s.Peers() {
			if !slices.Contains(settings.Peers, p.DiameterPeer) {
				p.close(errors.New("its entry in the federation file has changed"))
			}
		}
		select {
		case <-follow.C:
		case <-ctx.Done():
		}
	}
	unbind()
}

// listen returns the function that ends the listener and its connections.
func (s *Server) listen(ctx context.Context, at netip.AddrPort) (func(), error) {
	if !at.IsValid() {
		return func() {}, nil
	}
	listener, err := net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(at))
	if err != nil {
		return func() {}, fmt.Errorf("it cannot take Diameter: %w", err)
	}
	s.cfg.Log.Info("serving Diameter", "at", at, "host", s.host)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		for ctx.Err() == nil {
			if conn, err := listener.AcceptTCP(); err == nil {
				go s.serve(ctx, conn)
			} else {
				time.Sleep(followEvery) // it may be out of file descriptors
			}
		}
	}()
	return func() {
		cancel()
		_ = listener.Close() // nothing is left to do about an error
	}, nil
}

func (s *Server) serve(ctx context.Context, conn *net.TCPConn) {
	hangUp := func() { _ = conn.Close() }
	defer hangUp()
	defer context.AfterFunc(ctx, hangUp)()
	p, err := s.greet(conn)
	if err != nil {
		s.refused.Add(1)
		s.refusals.Do(func() { s.cfg.Log.Warn("a Diameter peer is refused", "from", conn.RemoteAddr().String(), "error", err) })
		return
	}
	s.cfg.Log.Info("a Diameter peer has connected", "host", p.Host)
	s.mu.Lock()
	former := s.peers[p.Host]
	s.peers[p.Host] = p
	s.mu.Unlock()
	if former != nil {
		former.close(errors.New("it has connected again"))
	}
	err = p.run(ctx)
	s.cfg.Log.Info("a Diameter peer has gone", "host", p.Host, "why", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.peers[p.Host] == p {
		delete(s.peers, p.Host)
	}
}

func (s *Server) countGreeting(from netip.Addr, change int) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.greeting[from] += change
	return s.greeting[from]
}

// greet takes a connection through the capabilities exchange.
func (s *Server) greet(tcp *net.TCPConn) (*Peer, error) {
	from := tcp.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	listed := slices.DeleteFunc(slices.Clone(s.cfg.Topology().Access.IMS.Diameter.Peers), func(p federation.DiameterPeer) bool { return p.Address != from })
	if len(listed) == 0 {
		from = netip.Addr{}
	}
	defer s.countGreeting(from, -1)
	if s.countGreeting(from, 1) > maxGreeting {
		return nil, errors.New("too many connections have yet to say who they are")
	}
	if err := tcp.SetDeadline(time.Now().Add(greetPatience)); err != nil {
		return nil, err
	}
	p := &Peer{server: s, tcp: tcp, conn: tcp, outbox: make(chan []byte, maxUnanswered), closed: make(chan struct{})}
	if len(listed) > 0 && listed[0].Certificate != "" {
		secured := tls.Server(tcp, &tls.Config{GetCertificate: s.cfg.Certificate, ClientAuth: tls.RequireAnyClientCert})
		if err := secured.Handshake(); err != nil {
			return nil, err
		}
		shown := sha256.Sum256(secured.ConnectionState().PeerCertificates[0].Raw)
		p.conn, listed = secured, slices.DeleteFunc(listed, func(p federation.DiameterPeer) bool { return !bytes.Equal(p.Fingerprint(), shown[:]) })
	}
	p.reader = bufio.NewReader(p.conn)
	m, f, err := read(p.reader)
	if m == nil {
		return nil, err
	}
	if f == nil {
		f = p.identify(m, listed)
	}
	if _, err = p.conn.Write(s.answer(m, p.capabilities(), f)); f != nil {
		return nil, f
	}
	return p, errors.Join(err, tcp.SetDeadline(time.Time{}))
}

// identify finds the peer among those that its connection may be.
func (p *Peer) identify(m *Message, listed []federation.DiameterPeer) *Failure {
	host, _ := m.Find(avp.OriginHost)
	i := slices.IndexFunc(listed, func(p federation.DiameterPeer) bool { return strings.EqualFold(p.Host, string(host.Data)) })
	switch {
	case !m.isRequest() || m.Command != capabilitiesExchange:
		return &Failure{Code: unknownPeer, Text: "the first message must be a Capabilities-Exchange-Request"}
	case i < 0:
		return &Failure{Code: unknownPeer, Text: fmt.Sprintf("the federation file lists no peer %.255q with this address and certificate", host.Data)}
	}
	realm, f := m.Need(avp.OriginRealm)
	if f != nil {
		return f
	}
	p.DiameterPeer, p.realm = listed[i], string(realm.Data)
	offered := m.All(avp.AuthApplicationID)
	for _, group := range m.All(avp.VendorSpecificApplicationID) {
		members, _ := group.Members() // one that is malformed offers what it has
		offered = append(offered, members.All(avp.AuthApplicationID)...)
	}
	for _, a := range offered {
		if id, _ := a.Number(); id == relayApplication || p.application(id) != nil {
			return nil
		}
	}
	return &Failure{Code: noCommonApplication, Text: fmt.Sprintf("it offers no application of the role %s", p.Role)}
}

// Of3GPP returns the AVP that names an application.
func Of3GPP(application uint32) AVP {
	return Group(avp.VendorSpecificApplicationID, Number(avp.VendorID, TGPP.vendor()), Number(avp.AuthApplicationID, application))
}

func (p *Peer) capabilities() AVPs {
	const ipv4 = 1
	own := p.tcp.LocalAddr().(*net.TCPAddr).AddrPort().Addr().Unmap()
	l := AVPs{
		Bytes(avp.HostIPAddress, append([]byte{0, ipv4}, own.AsSlice()...)), Number(avp.VendorID, 0),
		Bytes(avp.ProductName, "Baton").optional(), Number(avp.SupportedVendorID, TGPP.vendor()),
	}
	for _, a := range p.server.cfg.Applications {
		if slices.Contains(a.Roles, p.Role) {
			l = append(l, Of3GPP(a.ID))
		}
	}
	return l
}

func (s *Server) origin() AVPs {
	return AVPs{Bytes(avp.OriginHost, s.host), Bytes(avp.OriginRealm, s.realm)}
}

// answer codes the answer to a request. The base protocol's own get their result here.
func (s *Server) answer(to *Message, with AVPs, f *Failure) []byte {
	m := *to
	m.flags &= proxiableFlag
	m.AVPs = nil
	if id, found := to.Find(avp.SessionID); found {
		m.AVPs = AVPs{id}
	}
	var result AVPs
	switch {
	case f != nil:
		s.failures.Add(1)
		result = f.avps()
	case to.Application == 0:
		result = AVPs{Success.AVP()}
	}
	if f != nil && f.Code.isProtocolError() {
		m.flags |= errorFlag
	}
	m.AVPs = slices.Concat(m.AVPs, s.origin(), result, with, to.All(avp.ProxyInfo))
	return m.encode()
}
