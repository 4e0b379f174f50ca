package drive

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
)

const (
	// callLimit outlasts the 5 s after which a node answers 503.
	callLimit = 7 * time.Second
	// callPatience is how long a call is repeated. It outlasts every fault of a home.
	callPatience = 30 * time.Second
)

// web is a client of the JSON API that is written from its manual, and chooses the node itself.
type web struct {
	http  *http.Client
	token string
	nodes []string // the ground nodes' addresses, core by core
	cores int
}

// call is one request, however often it is sent.
type call struct {
	method, path string
	body, answer any
	key          string // its Idempotency-Key, if any
	firstSent    time.Time
}

func subscriberPath(imsi session.IMSI) string { return "/v1/subscribers/" + imsi.String() }

func newWeb(dir string, api *client.Client) (*web, error) {
	token, tokenErr := access.Secret(dir, access.Admin)
	authority, err := os.ReadFile(filepath.Join(dir, access.AuthorityFile))
	if err := errors.Join(tokenErr, err); err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 16}
	t := api.Topology()
	w := &web{http: &http.Client{Timeout: callLimit, Transport: transport}, token: token, cores: len(t.GroundShards)}
	for _, home := range t.GroundShards {
		for replica := range t.Replicas(home) {
			url, err := api.URL(home.Node(replica))
			if err != nil {
				return nil, err
			}
			w.nodes = append(w.nodes, url)
		}
	}
	return w, nil
}

// nodeOf returns the number of a ground core's first node.
func (w *web) nodeOf(core int) int { return core * len(w.nodes) / w.cores }

// send makes one attempt, at any node by number. It returns the status, or zero if that does not say what became of the call.
func (w *web) send(ctx context.Context, node int, c *call) (status int) {
	var body []byte
	if c.body != nil {
		body, _ = json.Marshal(c.body) // it is a map of numbers and strings
	}
	request, err := http.NewRequestWithContext(ctx, c.method, w.nodes[node%len(w.nodes)]+c.path, bytes.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+w.token)
	request.Header.Set("Content-Type", "application/json")
	if c.key != "" {
		request.Header.Set("Idempotency-Key", c.key)
	}
	if c.firstSent.IsZero() {
		c.firstSent = time.Now()
	} else if c.key != "" {
		request.Header.Set("Idempotency-Age", strconv.FormatInt(time.Since(c.firstSent).Milliseconds(), 10))
	}
	response, err := w.http.Do(request)
	if err != nil {
		return 0
	}
	text, err := io.ReadAll(response.Body)
	if err == nil && c.answer != nil && response.StatusCode == http.StatusOK {
		err = json.Unmarshal(text, c.answer)
	}
	if errors.Join(err, response.Body.Close()) != nil || response.StatusCode == http.StatusServiceUnavailable || response.StatusCode == http.StatusTooManyRequests {
		return 0
	}
	return response.StatusCode
}

// insist sends a call to one node after another, until one says what became of it.
func (w *web) insist(ctx context.Context, node int, c *call) (status int) {
	for end := time.Now().Add(callPatience); ; node++ {
		if status = w.send(ctx, node, c); status != 0 || time.Now().After(end) || !pause(ctx, 100*time.Millisecond) {
			return status
		}
	}
}
