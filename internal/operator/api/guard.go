package api

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/felixge/httpsnoop"
	"golang.org/x/time/rate"

	"baton/internal/model/federation"
	"baton/internal/network/gossip"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
)

const maxBodyBytes = 4 << 20

// allowances bounds each token on each node, by its role. A request past a
// bound is refused at once with 429.
var allowances = map[access.Role]struct{ perSecond, burst, atOnce int }{
	access.Monitor:  {perSecond: 200, burst: 400, atOnce: 32},
	access.Reader:   {perSecond: 200, burst: 400, atOnce: 32},
	access.Places:   {perSecond: 20, burst: 400, atOnce: 8},
	access.Partner:  {perSecond: 20, burst: 400, atOnce: 2},
	access.Billing:  {perSecond: 1000, burst: 2000, atOnce: 32},
	access.Texts:    {perSecond: 2000, burst: 4000, atOnce: 64},
	access.AMF:      {perSecond: 5000, burst: 5000, atOnce: 256},
	access.LocalAMF: {perSecond: 5000, burst: 5000, atOnce: 256},
	access.Admin:    {perSecond: 5000, burst: 10000, atOnce: 256},
}

// rule says who may use a route, and whether each use is audited.
type rule struct {
	role    access.Role // empty: anybody
	audited bool
	// locatesWith names a parameter with which the route shows a place, and so has the rule locates.
	locatesWith string
	application applicationRule
	partners    bool // see orPartner
	cutOff      bool // see evenCutOff
}

// evenCutOff is for a route that an operator needs while no shard has a leader, and that shows nothing of any subscriber.
// A node serves it by the tokens that it has, as it does the monitor's routes.
func (r rule) evenCutOff() rule {
	r.cutOff = true
	return r
}

// guard stands before every route. It checks the token, the role, the size
// and the rate, in that order, and keeps the audit log.
type guard struct {
	mux   *http.ServeMux
	rules map[string]rule // by the mux's pattern
	audit *auditLog

	node     string        // its name
	file     func() string // the digest of its federation file
	plane    string        // the name of this node, if it is one of a plane and so takes passes
	topology func() *federation.Topology
	tokens   *tokenKeeper
	relay    TokenRelay
	budgets  sync.Map // access.Token to *budget

	requests, unauthorised, oversized, throttled atomic.Uint64
}

type budget struct {
	rate  *rate.Limiter
	slots chan struct{}
}

type tokenKey struct{}

// tokenOf returns the token of a request that needs one.
func tokenOf(ctx context.Context) access.Token { return ctx.Value(tokenKey{}).(access.Token) }

func newGuard(cfg Config) (*guard, error) {
	t, self := cfg.Node.Topology(), cfg.Credentials.Node
	onGround := t.Is(self.Core(), federation.Ground)
	documents := gossip.Recall(cfg.Node.Topology(), cfg.DataDir, cfg.Credentials.VerifyFile).Documents
	tokens, err := newTokenKeeper(cfg.Dir, cfg.DataDir, documents, onGround)
	g := &guard{mux: http.NewServeMux(), rules: map[string]rule{}, audit: newAuditLog(cfg.DataDir, cfg.Log), tokens: tokens, relay: cfg.Relay}
	g.file, g.topology = digestOf(cfg.Node), cfg.Node.Topology
	g.node = t.NodeName(self)
	if !onGround {
		g.plane = g.node
	}
	return g, err
}

// digestOf works out each file's digest once, since anybody may ask for it.
func digestOf(node Node) func() string {
	var mu sync.Mutex
	var of *federation.Topology
	var digest string
	return func() string {
		mu.Lock()
		defer mu.Unlock()
		if t := node.Topology(); t != of {
			of, digest = t, t.Digest()
		}
		return digest
	}
}

func (g *guard) handle(pattern string, r rule, h http.Handler) {
	g.rules[pattern] = r
	g.mux.Handle(pattern, h)
}

// Counters implements metrics.Counting.
func (g *guard) Counters(into map[string]uint64) {
	into["api_requests"] = g.requests.Load()
	into["api_refused_token"] = g.unauthorised.Load()
	into["api_refused_size"] = g.oversized.Load()
	into["api_refused_rate"] = g.throttled.Load()
	into["api_audit_failures"] = g.audit.failures.Load()
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	g.requests.Add(1)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set(model.NodeHeader, g.node)
	w.Header().Set(model.RevisionHeader, fmt.Sprint(g.topology().Revision))
	if r.URL.Path == "/healthz" {
		w.Header().Set(model.FileHeader, g.file())
	}
	_, pattern := g.mux.Handler(r)
	if pattern == "" {
		g.refuseUnrouted(w, r)
		return
	}
	rule := g.rules[pattern]
	if rule.locatesWith != "" && r.URL.Query().Has(rule.locatesWith) {
		rule = locates
	}
	if rule.role == "" {
		g.mux.ServeHTTP(w, r)
		return
	}
	w.Header().Set("Cache-Control", "no-store")
	if rule.role != access.Monitor && g.tokens.doubted.Load() {
		refuse(w, http.StatusServiceUnavailable, "this node cannot read its "+access.TokensFile+", which may revoke a token; copy the file to its machine again")
		return
	}
	if why := g.stale(); why != nil && rule.role != access.Monitor {
		refuse(w, http.StatusServiceUnavailable, "this node may not know of a revoked token: "+why.Error())
		return
	}
	token, known := g.identify(r)
	if known && rule.role != access.Monitor && !rule.cutOff && g.relay != nil && !g.relay.Current() {
		if !g.awaitCurrent(r.Context()) {
			refuse(w, http.StatusServiceUnavailable, "no ground shard's leader answers this node, so it may not know of a revoked token; use another")
			return
		}
		token, known = g.identify(r)
	}
	if !known {
		g.unauthorised.Add(1)
		w.Header().Set("WWW-Authenticate", "Bearer")
		refuse(w, http.StatusUnauthorized, "send a valid token as `Authorization: Bearer TOKEN`")
		return
	}
	release, ok := g.admit(token)
	if !ok {
		g.throttled.Add(1)
		w.Header().Set("Retry-After", "1")
		a := allowances[token.Role]
		refuse(w, http.StatusTooManyRequests, fmt.Sprintf("this token may make %d requests a second, %d at once", a.perSecond, a.atOnce))
		return
	}
	defer release()
	defer holdConnection(r.Context())()
	admitted := g.admits(token, rule, r)
	serve := func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !admitted:
			g.unauthorised.Add(1)
			refuse(w, http.StatusForbidden, fmt.Sprintf("this needs a token with the role %s, and this one has %s", rule.role, token.Role))
		case !rule.application.admits(token, r):
			g.unauthorised.Add(1)
			refuse(w, http.StatusForbidden, "this needs the application's own token: make one with `baton token create APPLICATION --role texts`")
		case r.ContentLength > maxBodyBytes:
			g.oversized.Add(1)
			refuse(w, http.StatusRequestEntityTooLarge, fmt.Sprintf("a body may have %d bytes at most; send smaller batches", maxBodyBytes))
		default:
			ctx, err := withRepeat(r.Context(), g.tokens.inForce.Load().Holder(token), r.Header)
			if err != nil {
				refuse(w, http.StatusBadRequest, err.Error())
				return
			}
			g.mux.ServeHTTP(w, r.WithContext(context.WithValue(ctx, tokenKey{}, token)))
		}
	}
	if rule.audited || !admitted || !rule.application.admits(token, r) {
		g.audit.around(w, r, token, serve)
		return
	}
	serve(w, r)
}

// stale says why the tokens in force may be from before a revocation, or returns nil.
func (g *guard) stale() error {
	if g.relay == nil {
		return nil
	}
	return g.relay.Doubt(g.tokens.inForce.Load().Revision)
}

// currentPatience outlasts a round of asking the leaders, so a node that has just come back refuses nobody.
const currentPatience = 2 * time.Second

// awaitCurrent reports whether the node has caught up with a leader's tokens in time. Those are then in force.
func (g *guard) awaitCurrent(ctx context.Context) bool {
	for giveUp := time.Now().Add(currentPatience); !g.relay.Current(); time.Sleep(currentPatience / 100) {
		if ctx.Err() != nil || time.Now().After(giveUp) {
			return false
		}
	}
	g.tokens.relayed(g.relay.Latest())
	return true
}

// refuseUnrouted gives the mux's own 404 or 405 the form of the routes' errors.
func (g *guard) refuseUnrouted(w http.ResponseWriter, r *http.Request) {
	g.mux.ServeHTTP(httpsnoop.Wrap(w, httpsnoop.Hooks{
		WriteHeader: func(httpsnoop.WriteHeaderFunc) httpsnoop.WriteHeaderFunc {
			return func(status int) { refuse(w, status, "this node has no such route; /openapi.json lists them") }
		},
		Write: func(httpsnoop.WriteFunc) httpsnoop.WriteFunc {
			return func(text []byte) (int, error) { return len(text), nil }
		},
	}), r)
}

// mayServeAs is for a route that learns from a request's body in which serving network's name it wants keys. It must answer 403 if that is false.
func (g *guard) mayServeAs(r *http.Request, name, own string) bool {
	token := tokenOf(r.Context())
	if token.MayServeAs(name, own) {
		return true
	}
	g.unauthorised.Add(1)
	line := newAuditLine(r, token)
	line.Status = http.StatusForbidden
	g.audit.write(token.Role, line, false)
	return false
}

func (g *guard) identify(r *http.Request) (access.Token, bool) {
	scheme, secret, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	tokens := g.tokens.inForce.Load()
	token, known := tokens.Find(secret)
	if !known && g.plane != "" {
		token, known = tokens.FindPass(secret, g.plane)
	}
	return token, known && strings.EqualFold(scheme, "Bearer")
}

// admit charges a request to its token's budget.
func (g *guard) admit(token access.Token) (release func(), ok bool) {
	found, ok := g.budgets.Load(token)
	if !ok {
		a := allowances[token.Role]
		found, _ = g.budgets.LoadOrStore(token, &budget{rate.NewLimiter(rate.Limit(a.perSecond), a.burst), make(chan struct{}, a.atOnce)})
	}
	b := found.(*budget)
	if !b.rate.Allow() {
		return nil, false
	}
	select {
	case b.slots <- struct{}{}:
		return func() { <-b.slots }, true
	default:
		return nil, false
	}
}

// refuse answers in the form of the routes' own errors.
func refuse(w http.ResponseWriter, status int, detail string) {
	w.Header().Set("Content-Type", "application/problem+json")
	w.WriteHeader(status)
	// A failed write means that the client has gone, and nobody is left to tell.
	_ = json.NewEncoder(w).Encode(huma.NewError(status, detail))
}
