package sbi

import (
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"time"
)

const udmRoot = "/nudm-ueau/v1"

type authenticationInfoRequest struct {
	AUSFInstanceID string `json:"ausfInstanceId"`
	vectorRequest
}

type authenticationInfoResult struct {
	AuthType string    `json:"authType"`
	Vector   av5GHeAka `json:"authenticationVector"`
	SUPI     string    `json:"supi"`
}

type av5GHeAka struct {
	AvType   string `json:"avType"`
	RAND     string `json:"rand"`
	XRESStar string `json:"xresStar"`
	AUTN     string `json:"autn"`
	KAUSF    string `json:"kausf"`
}

type authEvent struct {
	NFInstanceID       string    `json:"nfInstanceId"`
	Success            bool      `json:"success"` // free5GC leaves out a false
	TimeStamp          time.Time `json:"timeStamp"`
	AuthType           string    `json:"authType"`
	ServingNetworkName string    `json:"servingNetworkName"`
}

// generateAuthData gives another core's AUSF a whole home environment vector.
func (s *Server) generateAuthData(r *http.Request) (answer, *problem) {
	var request authenticationInfoRequest
	if p := readBody(r, &request); p != nil {
		return answer{}, p
	}
	if request.AUSFInstanceID == "" {
		return answer{}, missing("ausfInstanceId")
	}
	v, p := s.vector(r, r.PathValue("identity"), request.vectorRequest)
	if p != nil {
		return answer{}, p
	}
	return answer{status: http.StatusOK, contentType: "application/json", body: authenticationInfoResult{
		AuthType: authType,
		SUPI:     supi(v.imsi),
		Vector: av5GHeAka{
			AvType:   "5G_HE_AKA",
			RAND:     hex.EncodeToString(v.RAND[:]),
			XRESStar: hex.EncodeToString(v.XRESStar[:]),
			AUTN:     hex.EncodeToString(v.AUTN[:]),
			KAUSF:    hex.EncodeToString(v.KAUSF[:]),
		},
	}}, nil
}

// createAuthEvent acknowledges an AUSF's report of a result, without which that
// AUSF fails the authentication. The report is not kept: a UDM uses it only to
// vet Nudm_UECM registrations, and this home takes none.
func (s *Server) createAuthEvent(r *http.Request) (answer, *problem) {
	event, p := s.readAuthEvent(r)
	return answer{http.StatusCreated, "application/json", apiRoot(r) + r.URL.EscapedPath() + "/" + rand.Text(), event}, p
}

func (s *Server) removeAuthEvent(r *http.Request) (answer, *problem) {
	_, p := s.readAuthEvent(r)
	return answer{status: http.StatusNoContent}, p
}

func (s *Server) readAuthEvent(r *http.Request) (event authEvent, p *problem) {
	if p := readBody(r, &event); p != nil {
		return event, p
	}
	if event.NFInstanceID == "" || event.TimeStamp.IsZero() || event.AuthType == "" {
		return event, missing("each of nfInstanceId, timeStamp and authType")
	}
	// free5GC reports a failure with no serving network, and under the SUCI that it was given.
	if event.Success || event.ServingNetworkName != "" {
		if p := checkServingNetwork(event.ServingNetworkName); p != nil {
			return event, p
		}
	}
	imsi, _, p := identify(r.PathValue("identity"), s.homeKey)
	if p == nil {
		_, p = s.findHome(r.Context(), imsi)
	}
	return event, p
}
