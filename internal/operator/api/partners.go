package api

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/api/access"
	"baton/internal/operator/api/model"
	"baton/internal/protocol/admin"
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

// A roamer is created only at its IMSI's default home, so that one's claim is enough, and no other home need answer.

// strayWait is how long the other homes have to say that they hold a roamer. Only an import into release 0.6.0 or earlier can have put it there.
const strayWait = time.Second

// RoamerEnroller returns what creates a roamer, or gives it its keys and leaves its plan, on a node that need serve no API.
// If the roamer's home does not answer, its error is admin.ErrUnavailable.
func RoamerEnroller(node Node) func(context.Context, admin.Subscriber) error {
	s := &server{node: newOnceOnly(node)}
	return func(ctx context.Context, sub admin.Subscriber) error {
		search, stop := context.WithTimeout(ctx, strayWait)
		defer stop()
		_, home, err := s.find(search, sub.IMSI)
		if err != nil {
			home = node.Topology().DefaultHome(sub.IMSI)
		}
		results, err := s.putBy(ctx, round{subscribers: model.Subscribers{{Subscriber: sub}}, enrolsAt: home})
		if err != nil {
			return errors.Join(admin.ErrUnavailable, err)
		}
		return model.Failure(results[0].Outcome)
	}
}

// misplacesRoamer reports whether a row would create a roamer at any but its default home.
func (r *round) misplacesRoamer(i int, home session.CoreID) bool {
	t := r.topology
	return r.found[i].home == 0 && home != t.DefaultHome(r.imsi(i)) && t.PartnerOf(r.imsi(i).String()) != nil
}
