// Package sbi is the home's door for other 5G cores: Nausf_UEAuthentication
// (TS 29.509) and Nudm_UEAuthentication (TS 29.503), for 5G-AKA.
//
// It holds no SIM keys and no SQN. Each vector comes from the subscriber's home
// shard. The server that mounts it supplies HTTP/2, TLS and access control.
package sbi

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"mime"
	"net/http"
	"strings"
	"time"

	"baton/internal/model/federation"
	"baton/internal/protocol/admin"
)

const (
	maxBodyBytes = 16 << 10
	// homeTimeout is well inside the 10 s that common AMFs wait for an answer.
	homeTimeout = 5 * time.Second
)

// Node reaches the home shards.
type Node interface {
	admin.Caller
	Topology() *federation.Topology
}

// Server serves the paths under /nausf-auth/ and /nudm-ueau/.
type Server struct {
	node       Node
	homeKey    [32]byte
	mayServeAs func(*http.Request, string) bool
	challenges *challenges
	mux        *http.ServeMux
}

// New returns a server that reveals SUCIs with the homes' private key.
// mayServeAs says whether a request may have keys in a serving network's name. It is asked only of one that wants keys.
func New(node Node, homeKey [32]byte, mayServeAs func(r *http.Request, name string) bool) *Server {
	s := &Server{node: node, homeKey: homeKey, mayServeAs: mayServeAs, challenges: newChallenges(maxChallenges), mux: http.NewServeMux()}
	s.route("POST "+ausfRoot, s.challenge)
	s.route("PUT "+ausfRoot+"/{id}"+confirmation, s.confirm)
	s.route("DELETE "+ausfRoot+"/{id}"+confirmation, s.forget)
	s.route("POST "+udmRoot+"/{identity}/security-information/generate-auth-data", s.generateAuthData)
	s.route("POST "+udmRoot+"/{identity}/auth-events", s.createAuthEvent)
	s.route("PUT "+udmRoot+"/{identity}/auth-events/{id}", s.removeAuthEvent)
	s.route("/", s.refuseUnknown)
	return s
}

// refuseUnknown tells a wrong method from a wrong path (TS 29.500 clause 5.2.7.2).
func (s *Server) refuseUnknown(r *http.Request) (answer, *problem) {
	var allowed []string
	for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodDelete} {
		if _, pattern := s.mux.Handler(&http.Request{Method: method, URL: r.URL}); strings.HasPrefix(pattern, method) {
			allowed = append(allowed, method)
		}
	}
	if len(allowed) == 0 {
		return answer{}, refuse(http.StatusNotFound, "RESOURCE_URI_STRUCTURE_NOT_FOUND", "this home serves the 5G-AKA operations only")
	}
	p := refuse(http.StatusMethodNotAllowed, "", "this resource does not take "+r.Method)
	p.header = http.Header{"Allow": {strings.Join(allowed, ", ")}}
	return answer{}, p
}

func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) { s.mux.ServeHTTP(w, r) }

// Counters adds the server's counters.
func (s *Server) Counters(into map[string]uint64) {
	into["sbi_challenges_refused"] += s.challenges.refused.Load()
	into["sbi_challenges_expired"] += s.challenges.expired.Load()
}

// answer is a successful response. One without a body has no content type.
type answer struct {
	status      int
	contentType string
	location    string
	body        any
}

// problem is ProblemDetails (TS 29.571 clause 5.2.4.1).
type problem struct {
	Status int         `json:"status"`
	Cause  string      `json:"cause,omitempty"`
	Detail string      `json:"detail"`
	header http.Header // that goes with it
}

func refuse(status int, cause, detail string) *problem {
	return &problem{Status: status, Cause: cause, Detail: detail}
}

func missing(field string) *problem {
	return refuse(http.StatusBadRequest, "MANDATORY_IE_MISSING", field+" is required")
}

func incorrect(detail string) *problem {
	return refuse(http.StatusBadRequest, "MANDATORY_IE_INCORRECT", detail)
}

func (s *Server) route(pattern string, operation func(*http.Request) (answer, *problem)) {
	s.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), homeTimeout)
		defer cancel()
		r = r.WithContext(ctx)
		r.Body = http.MaxBytesReader(w, r.Body, maxBodyBytes)
		a, p := operation(r)
		if p != nil {
			a = answer{status: p.Status, contentType: "application/problem+json", body: p}
			maps.Copy(w.Header(), p.header)
		}
		w.Header().Set("Cache-Control", "no-store")
		if a.location != "" {
			w.Header().Set("Location", a.location)
		}
		if a.body == nil {
			w.WriteHeader(a.status)
			return
		}
		w.Header().Set("Content-Type", a.contentType)
		w.WriteHeader(a.status)
		_ = json.NewEncoder(w).Encode(a.body) // fails only when the client has gone
	})
}

// readBody decodes a JSON request. Unknown members are ignored, as TS 29.500 clause 6.6.3 asks.
func readBody(r *http.Request, into any) *problem {
	if kind, _, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind != "application/json" {
		return refuse(http.StatusUnsupportedMediaType, "", "the body must be application/json")
	}
	if coding := r.Header.Get("Content-Encoding"); coding != "" && !strings.EqualFold(coding, "identity") { // RFC 7694 section 3
		p := refuse(http.StatusUnsupportedMediaType, "", "the body must not be compressed")
		p.header = http.Header{"Accept-Encoding": {"identity"}}
		return p
	}
	body, err := io.ReadAll(r.Body)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return refuse(http.StatusRequestEntityTooLarge, "", "the body is larger than 16 KiB")
	}
	if err == nil {
		err = json.Unmarshal(body, into)
	}
	if err != nil {
		return refuse(http.StatusBadRequest, "INVALID_MSG_FORMAT", err.Error())
	}
	return nil
}

// apiRoot is the scheme and authority by which the client reached this node.
func apiRoot(r *http.Request) string {
	if r.TLS != nil {
		return "https://" + r.Host
	}
	return "http://" + r.Host
}
