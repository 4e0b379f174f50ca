// Package api is the operator's HTTP API. It holds no state: it checks a
// request, turns it into requests of package admin, and has the node carry
// those to the right shards.
//
// A ground node serves all of it, and beside it the doors of packages sbi and ims. A plane's node serves only its own health,
// readiness, metrics and status.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"baton/internal/model/federation"
	"baton/internal/network/flight"
	"baton/internal/network/pki"
	"baton/internal/operator/ims"
	"baton/internal/operator/metrics"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// Node is the process that the API runs in.
type Node interface {
	admin.Caller
	Status() admin.NodeStatus
	Topology() *federation.Topology
}

// TokenRelay has the signed tokens and revocations that reach the node, as node.TokenRelay does.
type TokenRelay interface {
	Arrived() <-chan struct{}
	Latest() signed.Set
	Doubt(inForce uint64) error
	Current() bool
}

// Config is what Serve needs.
type Config struct {
	// Take gives the node a document, which it checks.
	Take func(context.Context, signed.Document) error
	// FileText returns the node's federation file, in YAML.
	FileText func() []byte
	// Relay is nil for an API that has no peers.
	Relay TokenRelay
	// CallNode reads histories.
	CallNode NodeCaller
	// Grantor carries the voice grants of Rx.
	Grantor ims.Grantor
	// Roaming, unless it is nil, adds its counters to a ground node's metrics.
	Roaming metrics.Counting

	Dir         string // the federation's directory
	DataDir     string // the node's; the audit log goes in its folder "audit"
	Node        Node
	Credentials *pki.Credentials
	Log         *slog.Logger
	Flight      *flight.Recorder // may be nil
	// Warn raises a warning in the node's status, or lowers it if cause is nil.
	Warn func(code string, cause error)
}

// Serve serves the node's API until ctx ends, and then returns nil. A node
// with no `api` address serves nothing.
func Serve(ctx context.Context, cfg Config) error {
	t := cfg.Node.Topology()
	address := t.Node(cfg.Credentials.Node).API
	if address == "" {
		<-ctx.Done()
		return nil
	}
	endpoint, err := federation.ParseEndpoint(address)
	if err != nil {
		return err
	}
	s, err := newServer(cfg)
	if err != nil {
		return err
	}
	if cfg.Relay != nil { // before the first request
		s.guard.tokens.relayed(cfg.Relay.Latest())
	}
	server := &http.Server{
		Handler:           s,
		ReadHeaderTimeout: 5 * time.Second,
		ReadTimeout:       30 * time.Second,
		WriteTimeout:      time.Minute,
		IdleTimeout:       time.Minute,
		MaxHeaderBytes:    16 << 10,
		ErrorLog:          slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
		Protocols:         new(http.Protocols),
	}
	(&connections{limit: maxConnections}).bound(server)
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(!endpoint.TLS)
	serve := server.Serve
	certificate := s.certificate
	if endpoint.TLS {
		if err := certificate.load(); err != nil {
			return fmt.Errorf("the API at %s needs TLS; `baton enrol` issues a certificate: %w", address, err)
		}
		server.TLSConfig = &tls.Config{GetCertificate: certificate.get}
		serve = func(l net.Listener) error { return server.ServeTLS(l, "", "") }
	}
	listener, err := net.Listen("tcp", t.Node(cfg.Credentials.Node).BoundAPI(endpoint))
	if err != nil {
		return fmt.Errorf("the API: %w", err)
	}
	cfg.Log.Info("serving the API", "url", endpoint.URL())
	ended := make(chan error, 1)
	go func() { ended <- serve(listener) }()
	pulsing, stopPulse := context.WithCancel(ctx)
	defer stopPulse()
	go s.pulse.run(pulsing)
	if s.ims != nil {
		go s.ims.Run(pulsing)
	}
	go s.guard.audit.watch(pulsing, func(failure error) { cfg.Warn(admin.AuditFailing, failure) })
	reload := time.NewTicker(time.Second)
	defer reload.Stop()
	var arrived <-chan struct{}
	if cfg.Relay != nil {
		arrived = cfg.Relay.Arrived()
	}
	for {
		_ = s.guard.stale() // tells the relay what is in force; the node warns of any doubt
		select {
		case <-arrived:
			s.guard.tokens.relayed(cfg.Relay.Latest())
		case <-reload.C:
			rejected := s.guard.tokens.reload()
			if errors.Is(rejected, errTokensBehind) { // as every machine's is, once a token has changed
				rejected = nil
			}
			cfg.Warn(admin.TokensRejected, rejected)
			cfg.Warn(admin.CertificateEnds, certificate.reload())
		case err := <-ended:
			return errors.Join(err, s.guard.audit.close())
		case <-ctx.Done():
			return errors.Join(server.Close(), s.guard.audit.close())
		}
	}
}
