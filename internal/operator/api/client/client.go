// Package client calls the operator's API. It sends each request to the most
// fitting ground node, and moves on to the next when one is dead or paused.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
)

// Client calls one federation. It is safe for concurrent use.
type Client struct {
	// Revoking lists nodes that are about to be revoked. Like those that are, they are shown no token.
	Revoking []session.NodeID

	// Patience is how long one request is repeated while no node can answer it.
	// Set these before the first call.
	Patience time.Duration
	// FailIfDown ends a request early if no ground node has been listening for a second.
	FailIfDown bool
	// Brief has Status and NodeStatus ask only for what is amiss: see admin.NodeStatus.Abridge.
	Brief bool
	// Consumer names the ledgers' consumer that it is. With none it reads all that they keep, and commits as the default one.
	Consumer string
	// Slowed, unless it is nil, is told now and then what an import is waiting for.
	Slowed func(why error)

	topology atomic.Pointer[federation.Topology] // a handshake may outlast its request
	token    string
	http     *http.Client

	mu     sync.Mutex
	first  session.NodeID // to try, of a request that is near no shard; may be zero
	failed map[session.NodeID]time.Time
	unable map[session.CoreID]time.Time // when a node of each last answered 503
}

// ErrNoToken reports that no token was given, and that the directory has none.
var ErrNoToken = errors.New("no token: set BATON_TOKEN, or use the directory that `baton init` made")

// Open returns a client for the federation in dir, with the administrator's token kept there.
func Open(dir string) (*Client, error) { return OpenAs(dir, "") }

// OpenAs is Open with another token, unless that is empty.
func OpenAs(dir, token string) (*Client, error) {
	t, err := federation.Load(filepath.Join(dir, federation.FileName))
	if err != nil {
		return nil, err
	}
	c := &Client{Patience: 30 * time.Second, token: token, failed: map[session.NodeID]time.Time{}, unable: map[session.CoreID]time.Time{}}
	c.SetTopology(t)
	if token == "" {
		c.token, err = access.Secret(dir, access.Admin)
		if err != nil {
			return nil, fmt.Errorf("%w: %w", ErrNoToken, err)
		}
	}
	authority, err := os.ReadFile(filepath.Join(dir, access.AuthorityFile))
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", filepath.Join(dir, access.AuthorityFile))
	}
	dialer := &net.Dialer{Timeout: 5 * time.Second}
	c.http = &http.Client{Transport: &http.Transport{
		DialContext: dialer.DialContext,
		DialTLSContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			verify := func(state tls.ConnectionState) error { return c.refuseImpostor(address, state.PeerCertificates) }
			return (&tls.Dialer{NetDialer: dialer, Config: &tls.Config{RootCAs: roots, VerifyConnection: verify}}).DialContext(ctx, network, address)
		},
		MaxIdleConnsPerHost:   maxInFlight,
		IdleConnTimeout:       30 * time.Second,
		ExpectContinueTimeout: attemptLimit,
	}}
	return c, nil
}

// refuseImpostor shows no token to whoever has a node's address, and its former key or another node's.
func (c *Client) refuseImpostor(address string, chain []*x509.Certificate) error {
	leaf, t := chain[0], c.Topology()
	if leaf.Issuer.CommonName != access.AuthorityName { // the operator's own need name no node
		return nil
	}
	var endpoint federation.Endpoint
	id, err := t.NodeNamed(leaf.Subject.CommonName)
	if err == nil {
		endpoint, _ = federation.ParseEndpoint(t.Node(id).API) // a node need have none
	}
	switch {
	case endpoint.Address() != address:
		err = fmt.Errorf("it is that of %s, which is not at this address", leaf.Subject.CommonName)
	case access.Superseded(leaf, t.Credential(id)):
		err = fmt.Errorf("it went with earlier credentials of %s", t.NodeName(id))
	default:
		return nil
	}
	return &tls.CertificateVerificationError{UnverifiedCertificates: chain, Err: err}
}

// Topology returns the federation that the client goes by.
func (c *Client) Topology() *federation.Topology { return c.topology.Load() }

// SetTopology makes the client go by another file. No request may be under way.
func (c *Client) SetTopology(t *federation.Topology) { c.topology.Store(t) }

// Close drops the client's idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Error is a node's answer that it did not do what was asked.
type Error struct {
	Status int    `json:"status"`
	Detail string `json:"detail"`
	Errors []struct {
		Message  string `json:"message"`
		Location string `json:"location"`
	} `json:"errors"`

	behind  bool // the node has an earlier federation file than the client
	inDoubt bool // an earlier attempt at the request may have been carried out
}

func (e *Error) Error() string {
	text := cmp.Or(e.Detail, http.StatusText(e.Status))
	for _, more := range e.Errors {
		text += fmt.Sprintf("; %s: %s", more.Location, more.Message)
	}
	return text
}
