// Package ims is what the carrier's IMS needs of a core: an HSS, over Cx (TS 29.228, 29.229), and a policy function, over Rx (TS 29.214).
//
// It holds no subscriber, key or SQN. Those are at the homes, so any ground node takes any request, and a CSCF may fail over between them.
package ims

import (
	"context"
	"crypto/tls"
	"log/slog"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"baton/internal/model/federation"
	"baton/internal/model/session"
	"baton/internal/operator/diameter"
	"baton/internal/protocol/admin"
)

// answerPatience outlasts an election, and is inside the 5 s for which Kamailio waits.
const answerPatience = 4 * time.Second

// Node reaches the shards. It makes each change at most once.
type Node interface {
	admin.Caller
	Topology() *federation.Topology
}

// Config is what a Server needs.
type Config struct {
	Self        session.NodeID
	Node        Node
	Grantor     Grantor
	Certificate func(*tls.ClientHelloInfo) (*tls.Certificate, error) // for peers that speak TLS
	Log         *slog.Logger
	Warn        func(code string, cause error)
}

// Server serves Diameter, if the federation file says that its node does.
type Server struct {
	*diameter.Server
	hss    *hss
	policy *policy
}

// NewServer returns a server that does nothing until it is run.
func NewServer(cfg Config) *Server {
	const noStateMaintained = 1
	h := &hss{homes: newHomes(cfg.Node), domain: cfg.Node.Topology().IMSDomain()}
	p := newPolicy(cfg.Node, cfg.Grantor)
	h.server = diameter.NewServer(diameter.Config{
		Self: cfg.Self, Topology: cfg.Node.Topology, Certificate: cfg.Certificate, Log: cfg.Log,
		Warn: func(cause error) { cfg.Warn(admin.DiameterDown, cause) },
		Applications: []diameter.Application{{
			ID: cxApplication, Roles: []federation.CSCFRole{federation.ICSCF, federation.SCSCF}, Answer: h.answer,
			Always: diameter.AVPs{diameter.Of3GPP(cxApplication), diameter.Number(avp.AuthSessionState, noStateMaintained)},
		}, {
			ID: rxApplication, Roles: []federation.CSCFRole{federation.PCSCF}, Answer: p.answer, InOrder: true,
			Always: diameter.AVPs{diameter.Number(avp.AuthApplicationID, rxApplication)},
		}},
	})
	return &Server{h.server, h, p}
}

// Run serves until ctx ends.
func (s *Server) Run(ctx context.Context) {
	go s.hss.sendTerminations(ctx)
	go s.policy.forgetOld(ctx)
	s.Server.Run(ctx)
}

func refuse(code diameter.Code, text string) *diameter.Failure {
	return &diameter.Failure{Code: code, Text: text}
}

func unavailable(err error) *diameter.Failure { return refuse(diameter.TooBusy, err.Error()) }
