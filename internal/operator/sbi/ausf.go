package sbi

import (
	"crypto/subtle"
	"encoding/hex"
	"net/http"
	"strings"

	"baton/internal/base/mono"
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
	imsi, v, p := s.vector(r.Context(), info.SupiOrSuci, info.vectorRequest)
	if p != nil {
		return answer{}, p
	}
	id, ok := s.challenges.open(mono.Now(), challenge{
		imsi: imsi, expected: v.XRESStar, kseaf: aka.KSEAF(v.KAUSF, info.ServingNetworkName),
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

// confirm judges the phone's response. A challenge takes one, right or wrong.
func (s *Server) confirm(r *http.Request) (answer, *problem) {
	var data struct {
		RESStar *string `json:"resStar"` // null: the phone gave none, or the AMF's own check failed
	}
	if p := readBody(r, &data); p != nil {
		return answer{}, p
	}
	var response [16]byte
	if data.RESStar != nil {
		if p := unhex("resStar", *data.RESStar, response[:]); p != nil {
			return answer{}, p
		}
	}
	c, ok := s.challenges.take(mono.Now(), r.PathValue("id"))
	if !ok {
		return answer{}, refuse(http.StatusNotFound, "CONTEXT_NOT_FOUND", "the challenge has expired, was already confirmed, or came from another node")
	}
	result := confirmationDataResponse{AuthResult: "AUTHENTICATION_FAILURE"}
	if data.RESStar != nil && subtle.ConstantTimeCompare(response[:], c.expected[:]) == 1 {
		result = confirmationDataResponse{"AUTHENTICATION_SUCCESS", supi(c.imsi), hex.EncodeToString(c.kseaf[:])}
	}
	return answer{status: http.StatusOK, contentType: "application/json", body: result}, nil
}

// forget drops an open challenge. Of a confirmed one nothing is left to drop.
func (s *Server) forget(r *http.Request) (answer, *problem) {
	s.challenges.take(mono.Now(), r.PathValue("id"))
	return answer{status: http.StatusNoContent}, nil
}
