package sbi

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"regexp"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/admin"
)

const authType = "5G_AKA"

// hintLimit is how long the home that a SUCI names may take, before the subscriber is looked for at every home.
const hintLimit = time.Second

var servingNetworkPattern = regexp.MustCompile(`^5G:mnc\d{3}\.mcc\d{3}\.3gppnetwork\.org(:[A-F0-9]{11})?$`)

// vectorRequest is what the two services' requests have in common.
type vectorRequest struct {
	ServingNetworkName string `json:"servingNetworkName"`
	Resynchronization  *struct {
		RAND string `json:"rand"`
		AUTS string `json:"auts"`
	} `json:"resynchronizationInfo"`
}

func checkServingNetwork(name string) *problem {
	if name == "" {
		return missing("servingNetworkName")
	}
	if !servingNetworkPattern.MatchString(name) {
		return incorrect("servingNetworkName must look like 5G:mnc001.mcc001.3gppnetwork.org")
	}
	return nil
}

func (r vectorRequest) parse() (admin.NewVector, *problem) {
	request := admin.NewVector{ServingNetwork: r.ServingNetworkName, Resync: r.Resynchronization != nil}
	p := checkServingNetwork(r.ServingNetworkName)
	if request.Resync {
		p = cmp.Or(p, unhex("rand", r.Resynchronization.RAND, request.RAND[:]), unhex("auts", r.Resynchronization.AUTS, request.AUTS[:]))
	}
	return request, p
}

// vector is one that a home has made.
type vector struct {
	admin.Vector
	imsi session.IMSI
	home session.ShardID
}

// vector has the subscriber's home make a vector, which uses up an SQN.
func (s *Server) vector(from *http.Request, supiOrSuci string, r vectorRequest) (v vector, p *problem) {
	request, p := r.parse()
	if p != nil {
		return v, p
	}
	ctx, t := from.Context(), s.node.Topology()
	// Whoever has keys for that name can pose as that network to the phone (TS 33.501 clause 6.1.2).
	if !s.mayServeAs(from, r.ServingNetworkName) {
		return v, refuse(http.StatusForbidden, "SERVING_NETWORK_NOT_AUTHORIZED",
			"this token may not have keys in that name: `baton token bind` lists its networks, and the home's own needs the role local-amf")
	}
	imsi, routing, p := identify(supiOrSuci, s.homeKey)
	if p != nil {
		return v, p
	}
	if t.PartnerOf(imsi.String()) != nil { // the keys that a roamer has here are not its SIM's
		return v, causeProblem(session.CauseUnknownSubscriber)
	}
	request.IMSI = imsi
	// Many SIMs carry a routing indicator that means nothing here, so it is only a hint.
	if t.IsRealm(routing) {
		hinted, cancel := context.WithTimeout(ctx, hintLimit)
		home := t.HomeShard(routing, imsi)
		made, err := admin.Do(hinted, s.node, home, request)
		cancel()
		if err == nil && made.Cause != session.CauseUnknownSubscriber {
			return vector{made, imsi, home}, causeProblem(made.Cause)
		}
	}
	v.imsi = imsi
	v.Vector, v.home, p = askHome(ctx, s, 0, imsi, request, func(v admin.Vector) session.Cause { return v.Cause })
	return v, cmp.Or(p, causeProblem(v.Cause))
}

// askHome asks a subscriber's home, which it finds unless one is given. It follows a subscriber that has just gone to another.
func askHome[A any](ctx context.Context, s *Server, home session.ShardID, imsi session.IMSI, request admin.Request[A], cause func(A) session.Cause) (A, session.ShardID, *problem) {
	var answer A
	for {
		if home != 0 {
			var err error
			answer, err = admin.Do(ctx, s.node, home, request)
			if err != nil {
				return answer, home, callProblem(err)
			}
			if cause(answer) != session.CauseUnknownSubscriber || len(s.node.Topology().Issuers()) == 0 {
				return answer, home, nil
			}
		}
		found, p := s.findHome(ctx, imsi)
		if home != 0 && p != nil && p.Status == http.StatusNotFound {
			return answer, home, nil
		}
		if p != nil {
			return answer, home, p
		}
		home = found
	}
}

func (s *Server) findHome(ctx context.Context, imsi session.IMSI) (session.ShardID, *problem) {
	switch _, home, err := admin.Find(ctx, s.node, s.node.Topology(), imsi); {
	case err != nil:
		return 0, callProblem(err)
	case home == 0:
		return 0, causeProblem(session.CauseUnknownSubscriber)
	default:
		return home, nil
	}
}

func callProblem(err error) *problem {
	if errors.Is(err, admin.ErrUnavailable) {
		return causeProblem(session.CauseHomeUnreachable)
	}
	return refuse(http.StatusInternalServerError, "AV_GENERATION_PROBLEM", err.Error())
}

func causeProblem(cause session.Cause) *problem {
	switch cause {
	case session.CauseNone:
		return nil
	case session.CauseUnknownSubscriber:
		return refuse(http.StatusNotFound, "USER_NOT_FOUND", cause.String())
	case session.CauseBarred, session.CauseAuthentication:
		return refuse(http.StatusForbidden, "AUTHENTICATION_REJECTED", cause.String())
	case session.CauseHomeBusy:
		return refuse(http.StatusServiceUnavailable, "NF_CONGESTION", cause.String())
	case session.CauseHomeUnreachable:
		return refuse(http.StatusServiceUnavailable, "", cause.String())
	default:
		return refuse(http.StatusInternalServerError, "AV_GENERATION_PROBLEM", cause.String())
	}
}
