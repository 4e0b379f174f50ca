package api

import (
	"context"
	"net/http"
	"strings"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
)

func (s *server) partnersRoute() {
	route(s, looks, http.MethodGet, "/v1/partners", "list-partners", "List the roaming agreements",
		func(context.Context, *nothing) (*reply[model.Partners], error) {
			return &reply[model.Partners]{model.Partners{Partners: append([]federation.Partner{}, s.node.Topology().Partners...)}}, nil
		})
}

// orPartner opens a route to a partner's token too, for its own subscribers.
func (r rule) orPartner() rule {
	r.partners = true
	return r
}

// admits reports whether a token's role lets it make a request. A partner's request must name one of its own IMSIs,
// whether or not that exists, or the start of them: a wider search's cursors would count other networks' subscribers.
func (g *guard) admits(token access.Token, rule rule, r *http.Request) bool {
	if token.Role != access.Partner {
		return token.Role.Allows(rule.role)
	}
	imsi, inPath := strings.CutPrefix(r.URL.Path, "/v1/subscribers/")
	if !inPath {
		imsi = r.URL.Query().Get("prefix") + "0"
	}
	return rule.partners && maySee(g.topology(), token, imsi)
}

// maySee reports whether a token may know of a subscriber.
func maySee(t *federation.Topology, token access.Token, imsi string) bool {
	if token.Role != access.Partner {
		return true
	}
	p := t.PartnerOf(imsi)
	return p != nil && token.IsBoundTo(p.Network())
}
