package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/network/gossip"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/signed"
)

// fileRoutes show and replace the node's federation file, and its tokens. The right to replace them lies in
// the authority's signature, so that no plane need be shown a token.
func (s *server) fileRoutes(cfg Config) {
	route(s, monitors, http.MethodGet, "/v1/node/file", "get-node-file", "Show the federation file that this node goes by",
		func(context.Context, *nothing) (*reply[model.NodeFile], error) {
			return &reply[model.NodeFile]{model.NodeFile{YAML: string(cfg.FileText())}}, nil
		})
	route(s, rule{role: access.Texts}, http.MethodGet, "/v1/node/credentials", "get-node-credentials", "List the nodes whose credentials this node knows to be revoked or renewed",
		func(context.Context, *nothing) (*reply[model.Credentials], error) {
			return &reply[model.Credentials]{model.Credentials{Credentials: cfg.Node.Topology().Credentials}}, nil
		})
	route(s, monitors, http.MethodPut, "/v1/node/file", "put-node-file", "Give this node a later revision of the federation file, signed by the authority",
		func(ctx context.Context, in *struct{ Body model.SignedFile }) (*nothing, error) {
			t, err := signedTopology(cfg, in.Body)
			if err != nil {
				return nil, err
			}
			if inForce := s.node.Topology(); t.Revision < inForce.Revision {
				return nil, huma.Error409Conflict(t.Succeeds(inForce).Error())
			}
			return nil, take(ctx, cfg, signed.New(signed.File, t.Revision, []byte(in.Body.YAML), in.Body.Signature))
		})
	route(s, monitors, http.MethodPut, "/v1/node/documents", "put-node-documents", "Give this node documents that the authority has signed",
		func(ctx context.Context, in *struct{ Body model.Documents }) (*nothing, error) {
			return nil, take(ctx, cfg, in.Body.Documents...)
		})
	route(s, changes.evenCutOff(), http.MethodGet, "/v1/tokens/backup", "back-up-tokens", "Show the hashes of the tokens that this node goes by",
		func(context.Context, *nothing) (*reply[model.NodeFile], error) {
			text, err := yamlfile.Encode(s.guard.tokens.inForce.Load())
			return &reply[model.NodeFile]{model.NodeFile{YAML: string(text)}}, err
		})
	route(s, monitors, http.MethodPut, "/v1/node/tokens", "put-node-tokens", "Give this node a later revision of the tokens, signed by the authority",
		func(ctx context.Context, in *struct{ Body model.SignedTokens }) (*nothing, error) {
			if err := cfg.Credentials.VerifyFile(in.Body.YAML, in.Body.Signature); err != nil {
				return nil, huma.Error403Forbidden(err.Error())
			}
			tokens, err := access.ParseTokens([]byte(in.Body.YAML))
			if err != nil {
				return nil, invalid(err)
			}
			refusal := s.guard.tokens.offered(ctx, tokens)
			_ = s.guard.stale()                          // as in Serve
			err = take(ctx, cfg, in.Body.Revocations...) // they hold even if another list has won
			if refusal != nil {
				return nil, huma.Error409Conflict(refusal.Error())
			}
			return nil, cmp.Or(err, take(ctx, cfg, signed.New(signed.Tokens, tokens.Revision, []byte(in.Body.YAML), in.Body.Signature)))
		})
}

// publishRoute is a ground node's. One shard's log gives out the revisions, so no two files share one.
func (s *server) publishRoute(cfg Config) {
	route(s, monitors, http.MethodPut, "/v1/node/file/publish", "publish-file", "Commit the next revision of the federation file, signed by the authority",
		func(ctx context.Context, in *struct{ Body signed.Document }) (*nothing, error) {
			t := s.node.Topology()
			if in.Body.Kind != signed.File {
				return nil, invalid(errors.New("only a federation file can be published"))
			}
			if _, err := gossip.NewState(t).With(in.Body, cfg.Credentials.VerifyFile); err != nil {
				return nil, huma.Error409Conflict(err.Error())
			}
			_, err := ask(ctx, s, t.GroundShards[0], admin.Publish{Document: in.Body})
			return nil, err
		})
}

func take(ctx context.Context, cfg Config, documents ...signed.Document) error {
	for _, d := range documents {
		if err := cfg.Take(ctx, d); err != nil {
			return huma.Error409Conflict(err.Error())
		}
	}
	return nil
}

func signedTopology(cfg Config, file model.SignedFile) (*federation.Topology, error) {
	if err := cfg.Credentials.VerifyFile(file.YAML, file.Signature); err != nil {
		return nil, huma.Error403Forbidden(err.Error())
	}
	t, err := federation.Parse(federation.FileName, []byte(file.YAML))
	if err != nil {
		return nil, invalid(err)
	}
	return t, nil
}
