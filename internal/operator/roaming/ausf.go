package roaming

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"baton/internal/model/session"
	"baton/internal/protocol/aka"
)

// CredentialsDir is in a federation's directory, and may have these for each partner. They are read afresh for each request.
//
//	NAME.token    a bearer token
//	NAME.pem      a client certificate, and its key
//	NAME.ca.pem   the authorities to trust, in place of the machine's
const CredentialsDir = "partners"

const maxAnswerBytes = 16 << 10

// ausf is a client of one partner's Nausf_UEAuthentication (TS 29.509), for 5G-AKA. It connects only to the
// API root in the federation file: it follows no redirect, and takes from a link only the name of the context.
type ausf struct {
	files string // the path of its credentials, less their endings

	mu           sync.Mutex
	certificates certificates // with which transport connects
	transport    *http.Transport
}

// certificates is the text of a partner's two PEM files.
type certificates struct{ own, authorities []byte }

func newAUSF(dir, partner string) *ausf {
	return &ausf{files: filepath.Join(dir, CredentialsDir, partner)}
}

var dialer = net.Dialer{Timeout: stepLimit}

// credential returns nil if there is no such file.
func (a *ausf) credential(ending string) ([]byte, error) {
	text, err := os.ReadFile(a.files + ending)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return text, err
}

// currentTransport returns one whose connections all have the certificates that are in the files now.
func (a *ausf) currentTransport() (*http.Transport, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	own, errOwn := a.credential(".pem")
	authorities, errAuthorities := a.credential(".ca.pem")
	if err := errors.Join(errOwn, errAuthorities); err != nil {
		return nil, err
	}
	if a.transport != nil {
		if bytes.Equal(own, a.certificates.own) && bytes.Equal(authorities, a.certificates.authorities) {
			return a.transport, nil
		}
		a.transport.CloseIdleConnections() // the others end once they have been idle
	}
	a.certificates = certificates{own, authorities}
	a.transport = &http.Transport{
		DialContext: dialer.DialContext, DialTLSContext: a.certificates.dial, IdleConnTimeout: time.Minute,
		Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{SendPingTimeout: stepLimit, PingTimeout: stepLimit},
	}
	a.transport.Protocols.SetHTTP2(true)
	a.transport.Protocols.SetUnencryptedHTTP2(true)
	return a.transport, nil
}

func (c certificates) dial(ctx context.Context, network, address string) (net.Conn, error) {
	config := &tls.Config{NextProtos: []string{"h2"}}
	if c.authorities != nil {
		config.RootCAs = x509.NewCertPool()
		config.RootCAs.AppendCertsFromPEM(c.authorities)
	}
	if c.own != nil {
		pair, err := tls.X509KeyPair(c.own, c.own)
		if err != nil {
			return nil, err
		}
		config.Certificates = []tls.Certificate{pair}
	}
	return (&tls.Dialer{NetDialer: &dialer, Config: config}).DialContext(ctx, network, address)
}

// octets is hex in JSON.
type octets []byte

func (o octets) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, o), nil }

func (o *octets) UnmarshalText(text []byte) (err error) {
	*o, err = hex.AppendDecode(nil, text)
	return err
}

type resync struct {
	RAND octets `json:"rand"`
	AUTS octets `json:"auts"`
}

type challenge struct {
	rand, autn, hxresStar [16]byte
	confirmAt             string
}

func (a *ausf) challenge(ctx context.Context, root, servingNetwork, suci string, r *resync) (*challenge, error) {
	request := struct {
		SUCI           string  `json:"supiOrSuci"`
		ServingNetwork string  `json:"servingNetworkName"`
		Resync         *resync `json:"resynchronizationInfo,omitempty"`
	}{suci, servingNetwork, r}
	var answer struct {
		AuthType string          `json:"authType"`
		Data     json.RawMessage `json:"5gAuthData"`
	}
	contexts := strings.TrimSuffix(root, "/") + "/nausf-auth/v1/ue-authentications"
	location, err := a.call(ctx, http.MethodPost, contexts, request, &answer)
	if err != nil {
		return nil, err
	}
	if answer.AuthType != "5G_AKA" {
		return nil, fmt.Errorf("its AUSF has chosen %.20q, and only 5G_AKA is supported", answer.AuthType)
	}
	var v struct{ RAND, AUTN, HXRESStar octets }
	if json.Unmarshal(answer.Data, &v) != nil || len(v.RAND) != 16 || len(v.AUTN) != 16 || len(v.HXRESStar) != 16 || location == "" {
		return nil, errors.New("its AUSF's challenge is malformed")
	}
	return &challenge{[16]byte(v.RAND), [16]byte(v.AUTN), [16]byte(v.HXRESStar), contexts + "/" + path.Base(location) + "/5g-aka-confirmation"}, nil
}

// confirm checks a response as the serving network must, and then has the AUSF judge it (TS 33.501 6.1.3.2.2).
func (a *ausf) confirm(ctx context.Context, c *challenge, resStar [16]byte) (imsi session.IMSI, kseaf [32]byte, err error) {
	var request struct {
		RESStar *octets `json:"resStar"` // null tells the AUSF that it was wrong
	}
	right := session.Same(aka.HRESStar(c.rand, resStar), c.hxresStar)
	if right {
		request.RESStar = new(octets(resStar[:]))
	}
	var answer struct {
		AuthResult, SUPI string
		KSEAF            octets
	}
	switch _, err := a.call(ctx, http.MethodPut, c.confirmAt, request, &answer); {
	case !right || answer.AuthResult == "AUTHENTICATION_FAILURE":
		return imsi, kseaf, errWrongResponse
	case err != nil:
		return imsi, kseaf, err
	}
	digits, isIMSI := strings.CutPrefix(answer.SUPI, "imsi-")
	imsi, err = session.ParseIMSI(digits)
	if answer.AuthResult != "AUTHENTICATION_SUCCESS" || !isIMSI || err != nil || len(answer.KSEAF) != len(kseaf) {
		return imsi, kseaf, errors.New("its AUSF's confirmation is malformed")
	}
	return imsi, [32]byte(answer.KSEAF), nil
}

// call returns the answer's Location.
func (a *ausf) call(ctx context.Context, method, target string, request, answer any) (string, error) {
	body, err := json.Marshal(request)
	if err != nil {
		return "", err
	}
	r, err := http.NewRequestWithContext(ctx, method, target, bytes.NewReader(body))
	if bad, ok := errors.AsType[*url.Error](err); ok { // its text may have an IMSI
		return "", bad.Err
	}
	token, unreadable := a.credential(".token")
	if err := errors.Join(err, unreadable); err != nil {
		return "", err
	}
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("User-Agent", "AMF") // TS 29.500 5.2.2.2
	if token != nil {
		r.Header.Set("Authorization", "Bearer "+string(bytes.TrimSpace(token)))
	}
	transport, err := a.currentTransport()
	if err != nil {
		return "", err
	}
	response, err := transport.RoundTrip(r)
	if err != nil {
		return "", fmt.Errorf("its AUSF does not answer: %w", err)
	}
	body, err = io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if err := errors.Join(err, response.Body.Close()); err != nil {
		return "", fmt.Errorf("its AUSF does not answer: %w", err)
	}
	if response.StatusCode >= http.StatusMultipleChoices {
		return "", refusal(response.StatusCode, body)
	}
	if json.Unmarshal(body, answer) != nil {
		return "", errors.New("its AUSF's answer is malformed")
	}
	return response.Header.Get("Location"), nil
}

// refusal tells the problems that are about one SIM (TS 29.509 6.1.7.3) from those that an operator must put right.
func refusal(status int, body []byte) error {
	var problem struct{ Cause string }
	_ = json.Unmarshal(body, &problem) // any other body has no cause
	switch problem.Cause {
	case "USER_NOT_FOUND", "AUTHENTICATION_REJECTED", "INVALID_HN_PUBLIC_KEY_IDENTIFIER", "INVALID_SCHEME_OUTPUT", "UNSUPPORTED_PROTECTION_SCHEME":
		return errRefused
	}
	return fmt.Errorf("its AUSF answers %d %.40q", status, problem.Cause)
}
