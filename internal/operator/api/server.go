package api

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"golang.org/x/sync/singleflight"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/operator/console"
	"baton/internal/operator/deploy"
	"baton/internal/operator/ims"
	"baton/internal/operator/metrics"
	"baton/internal/operator/sbi"
	"baton/internal/protocol/admin"
)

// How long a shard may take before the answer is 503.
const (
	callLimit   = 5 * time.Second
	statusLimit = 1500 * time.Millisecond // for questions whose answer may be "it is silent"
)

// server holds the routes of one node.
type server struct {
	node        Node
	callNode    NodeCaller
	sealer      admin.KeySealer
	guard       *guard
	api         huma.API
	pulse       pulse
	ims         *ims.Server // nil at a plane
	certificate *certificate

	imports   importGate
	decoders  decoders
	readiness singleflight.Group
}

func newServer(cfg Config) (*server, error) {
	g, err := newGuard(cfg)
	if err != nil {
		return nil, err
	}
	config := huma.DefaultConfig("Baton", "1")
	config.Info.Description = "Provisioning, billing and operations. Any ground node takes any request. A change is safe to repeat under its Idempotency-Key."
	config.DocsPath, config.SchemasPath, config.CreateHooks = "", "", nil
	config.Transformers = []huma.Transformer{shortRefusals}
	config.Formats = map[string]huma.Format{"application/json": boundedJSON, "json": boundedJSON}
	config.Components.SecuritySchemes = map[string]*huma.SecurityScheme{"token": {Type: "http", Scheme: "bearer"}}
	s := &server{node: newOnceOnly(newRationed(cfg.Node)), sealer: admin.NewKeySealer(cfg.Credentials.BackupKey), callNode: cfg.CallNode, guard: g, api: humago.New(g.mux, config), imports: newImportGate(), decoders: newDecoders()}

	s.certificate = &certificate{nodeDir: deploy.NodeDir(cfg.Dir, cfg.Node.Topology().NodeName(cfg.Credentials.Node))}
	s.nodeRoutes()
	s.fileRoutes(cfg)
	s.targetsRoute()
	s.flightRoute(cfg.Flight)
	counting := []metrics.Counting{g}
	if cfg.Node.Topology().Is(cfg.Credentials.Node.Core(), federation.Ground) {
		s.publishRoute(cfg)
		s.subscriberRoutes()
		s.bulkRoutes()
		s.homeRoutes()
		s.signatureRoute(cfg.Credentials.BackupKey)
		s.planRoutes()
		s.coreRoutes()
		s.moveRoutes()
		s.ledgerRoutes()
		s.noticeRoutes()
		s.textRoutes()
		s.partnersRoute()
		s.historyRoutes()
		doors := sbi.New(s.node, cfg.Credentials.HomeKey, func(r *http.Request, name string) bool {
			return g.mayServeAs(r, name, s.node.Topology().ServingNetwork())
		})
		s.ims = ims.NewServer(ims.Config{Self: cfg.Credentials.Node, Node: newOnceOnly(cfg.Node), Grantor: cfg.Grantor, Certificate: s.certificate.get, Log: cfg.Log, Warn: cfg.Warn})
		counting = append(counting, doors, s.ims)
		if cfg.Roaming != nil {
			counting = append(counting, cfg.Roaming)
		}
		g.handle("/nausf-auth/", rule{role: access.AMF}, doors)
		g.handle("/nudm-ueau/", rule{role: access.AMF}, doors)
		g.handle("GET /console/overview", looks, console.Overview(cfg.Node))
		tickets := &console.Tickets{}
		g.handle("POST /console/tickets", looks, http.HandlerFunc(tickets.Issue))
		g.handle("POST /console/token", public, http.HandlerFunc(tickets.Redeem))
		for _, pattern := range console.Patterns() {
			g.handle(pattern, public, console.Pages())
		}
	}
	g.handle("GET /metrics", monitors, metrics.Handler(cfg.Node, counting...))
	return s, nil
}

// The rules of routes.
var (
	public   = rule{}
	monitors = rule{role: access.Monitor}
	looks    = rule{role: access.Reader}
	locates  = rule{role: access.Places, audited: true}
	changes  = rule{role: access.Admin, audited: true}
)

// reply is an answer with a JSON body.
type reply[T any] struct{ Body T }

// route adds a route to the mux, the guard and the OpenAPI description.
func route[I, O any](s *server, r rule, method, path, id, summary string, handler func(context.Context, *I) (*O, error)) {
	op := huma.Operation{OperationID: id, Method: method, Path: path, Summary: summary, MaxBodyBytes: maxBodyBytes, BodyReadTimeout: 30 * time.Second}
	if r.role != "" {
		op.Security = []map[string][]string{{"token": {string(r.role)}}}
	}
	if r.audited && method != http.MethodGet {
		op.Parameters = repeatHeaders()
	}
	op.Middlewares = huma.Middlewares{s.wholeQuery, s.decoders.takeTurns}
	s.guard.rules[method+" "+path] = r
	huma.Register(s.api, op, afterDecoding(handler))
}

// ask carries a request to a shard, and turns its failure into the API's answer.
func ask[A any](ctx context.Context, s *server, shard session.ShardID, request admin.Request[A]) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	answer, err := admin.Do(ctx, s.node, shard, request)
	if err != nil {
		err = s.shardError(shard, err)
	}
	return answer, err
}

// shardError is the answer to give for a shard's refusal or silence.
func (s *server) shardError(shard session.ShardID, err error) error {
	name := s.node.Topology().ShardName(shard)
	if errors.Is(err, admin.ErrNoPlan) || errors.Is(err, admin.ErrNoApplication) {
		return huma.Error404NotFound(err.Error())
	}
	if refusal, ok := errors.AsType[admin.Refusal](err); ok {
		return huma.Error409Conflict(name + " refused: " + refusal.Reason)
	}
	return huma.NewError(http.StatusServiceUnavailable, name+": "+err.Error())
}

// invalid answers that a request cannot be met as it is written. The value that
// the error quotes may be a key in the wrong field.
func invalid(err error) error {
	return huma.Error422UnprocessableEntity(model.KeyPattern.ReplaceAllString(err.Error(), "…"))
}
