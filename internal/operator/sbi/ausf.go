package sbi

import (
	"encoding/hex"
	"net/http"
	"strings"

	"baton/internal/base/mono"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
)

const (
	ausfRoot     = "/nausf-auth/v1/ue-authentications"
	confirmation = "/5g-aka-confirmation"
)

type authenticationInfo struct {
	SupiOrSuci string `json:"supiOrSuci"`
	vectorRequest
}

type ueAuthenticationCtx struct {
	AuthType           string         `json:"authType"`
	AuthData           av5gAka        `json:"5gAuthData"`
	Links              map[string]any `json:"_links"`
	ServingNetworkName string         `json:"servingNetworkName"`
}

type av5gAka struct {
	RAND      string `json:"rand"`
	HXRESStar string `json:"hxresStar"`
	AUTN      string `json:"autn"`
}

type link struct {
	Href string `json:"href"`
}

// linkFor makes a LinksValueSchema, which is one link or a list of them. Open5GS
// reads only the first form, and free5GC's generated client only the second.
func linkFor(r *http.Request, href string) any {
	if strings.HasPrefix(r.UserAgent(), "OpenAPI-Generator/") {
		return []link{{href}}
	}
	return link{href}
}

type confirmationDataResponse struct {
	AuthResult string `json:"authResult"`
	SUPI       string `json:"supi,omitempty"`
	KSEAF      string `json:"kseaf,omitempty"`
}

// challenge starts 5G-AKA. The AMF gets only a hash of the expected response:
// it learns the SUPI and the key once the phone has answered (TS 33.501 clause 6.1.3.2).
func (s *Server) challenge(r *http.Request) (answer, *problem) {
	var info authenticationInfo
	if p := readBody(r, &info); p != nil {
		return answer{}, p
	}
	v, p := s.vector(r, info.SupiOrSuci, info.vectorRequest)
	if p != nil {
		return answer{}, p
	}
	id, ok := s.challenges.open(mono.Now(), challenge{
		home: v.home, kseaf: aka.KSEAF(v.KAUSF, info.ServingNetworkName),
		expected: admin.Confirm{IMSI: v.imsi, ServingNetwork: info.ServingNetworkName, RAND: v.RAND, RESStar: v.XRESStar},
	})
	if !ok {
		return answer{}, refuse(http.StatusServiceUnavailable, "NF_CONGESTION", "too many challenges await their confirmation")
	}
	location := apiRoot(r) + ausfRoot + "/" + id
	hashed := aka.HRESStar(v.RAND, v.XRESStar)
	return answer{http.StatusCreated, "application/3gppHal+json", location, ueAuthenticationCtx{
		AuthType:           authType,
		AuthData:           av5gAka{hex.EncodeToString(v.RAND[:]), hex.EncodeToString(hashed[:]), hex.EncodeToString(v.AUTN[:])},
		Links:              map[string]any{"5g-aka": linkFor(r, location+confirmation)},
		ServingNetworkName: info.ServingNetworkName,
	}}, nil
}

var noChallenge = refuse(http.StatusNotFound, "CONTEXT_NOT_FOUND", "the challenge has expired, was already confirmed, or came from another node")

// confirm judges the phone's response. A challenge takes one, right or wrong. A right one also needs
// the home's word that the SIM has not been revoked since, and stays open while the home is silent.
func (s *Server) confirm(r *http.Request) (answer, *problem) {
	response, p := readResponse(r)
	if p != nil {
		return answer{}, p
	}
	right := func(c *challenge) bool { return response != nil && session.Same(*response, c.expected.RESStar) }
	c, ok := s.challenges.takeUnless(mono.Now(), r.PathValue("id"), right)
	if !ok {
		return answer{}, noChallenge
	}
	result := confirmationDataResponse{AuthResult: "AUTHENTICATION_FAILURE"}
	if right(&c) {
		confirmed, _, p := askHome(r.Context(), s, c.home, c.expected.IMSI, c.expected, func(a admin.Confirmed) session.Cause { return a.Cause })
		if p != nil {
			return answer{}, p
		}
		if _, ok := s.challenges.take(mono.Now(), c.id); !ok {
			return answer{}, noChallenge
		}
		if confirmed.Cause == session.CauseNone {
			result = confirmationDataResponse{"AUTHENTICATION_SUCCESS", supi(c.expected.IMSI), hex.EncodeToString(c.kseaf[:])}
		}
	}
	return answer{status: http.StatusOK, contentType: "application/json", body: result}, nil
}

// readResponse returns nil for a null: the phone gave no response, or the AMF's own check failed.
func readResponse(r *http.Request) (*[16]byte, *problem) {
	var data struct {
		RESStar *string `json:"resStar"`
	}
	data.RESStar = new("") // only a null clears it
	switch p := readBody(r, &data); {
	case p != nil || data.RESStar == nil:
		return nil, p
	case *data.RESStar == "":
		return nil, missing("resStar")
	}
	var response [16]byte
	return &response, unhex("resStar", *data.RESStar, response[:])
}

// forget drops an open challenge. Of a confirmed one nothing is left to drop.
func (s *Server) forget(r *http.Request) (answer, *problem) {
	s.challenges.take(mono.Now(), r.PathValue("id"))
	return answer{status: http.StatusNoContent}, nil
}
