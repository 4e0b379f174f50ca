package api

import (
	"context"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
)

// fileRoutes show and replace the node's federation file, and its tokens. The right to replace them lies in
// the authority's signature, so that no plane need be shown a token.
func (s *server) fileRoutes(cfg Config) {
	route(s, monitors, http.MethodGet, "/v1/node/file", "get-node-file", "Show the federation file that this node goes by",
		func(context.Context, *nothing) (*reply[model.NodeFile], error) {
			text, err := yamlfile.Encode(s.node.Topology().File)
			return &reply[model.NodeFile]{model.NodeFile{YAML: string(text)}}, err
		})
	route(s, monitors, http.MethodPut, "/v1/node/file", "put-node-file", "Give this node a later revision of the federation file, signed by the authority",
		func(ctx context.Context, in *struct{ Body model.SignedFile }) (*nothing, error) {
			if _, err := signedTopology(cfg, in.Body); err != nil {
				return nil, err
			}
			if err := cfg.Offer(ctx, in.Body.YAML, in.Body.Signature); err != nil {
				return nil, huma.Error409Conflict(err.Error())
			}
			return nil, nil
		})
	var claim fileClaim
	route(s, monitors, http.MethodPut, "/v1/node/file/claim", "claim-node-file", "Have this node keep a revision of the federation file for one writer",
		func(_ context.Context, in *struct{ Body model.FileClaim }) (*nothing, error) {
			t, err := signedTopology(cfg, in.Body.SignedFile)
			if err != nil {
				return nil, err
			}
			if err := claim.take(time.Now(), s.node.Topology().Revision, t.Revision, in.Body.By); err != nil {
				return nil, huma.Error409Conflict(err.Error())
			}
			return nil, nil
		})
	route(s, monitors, http.MethodPut, "/v1/node/tokens", "put-node-tokens", "Give this node a later revision of the tokens, signed by the authority",
		func(ctx context.Context, in *struct{ Body model.SignedFile }) (*nothing, error) {
			if err := cfg.Credentials.VerifyFile(in.Body.YAML, in.Body.Signature); err != nil {
				return nil, huma.Error403Forbidden(err.Error())
			}
			tokens, err := access.ParseTokens([]byte(in.Body.YAML))
			if err != nil {
				return nil, invalid(err)
			}
			err = s.guard.tokens.offered(ctx, tokens)
			if err == nil && cfg.Relay != nil {
				_ = s.guard.stale() // as in Serve
				err = cfg.Relay.PassOn(in.Body.YAML, in.Body.Signature)
			}
			if err != nil {
				return nil, huma.Error409Conflict(err.Error())
			}
			return nil, nil
		})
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
