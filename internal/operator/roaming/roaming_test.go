package roaming

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/free5gc/openapi/models"

	"baton/internal/model/federation"
	"baton/internal/model/federation/federationtest"
	"baton/internal/model/session"
	"baton/internal/protocol/admin"
	"baton/internal/protocol/aka"
	"baton/internal/protocol/peer"
)

const edge, otherEdge = session.NodeID(1), session.NodeID(2)

var (
	roamer = session.IMSI([]byte("999700000000001"))
	vector = aka.Vector{RAND: [16]byte{1}, AUTN: [16]byte{2}, XRESStar: [16]byte{3}}
	kseaf  = [32]byte{4}
)

// rig has a Desk with two partners. Their AUSF speaks through free5GC's types, and asks for a client certificate.
type rig struct {
	*Desk
	t        *testing.T
	supi     string
	instead  func(http.ResponseWriter, *http.Request) bool // reports whether it has answered
	put      []admin.Subscriber
	putFails error
	warning  error
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, supi: "imsi-" + roamer.String()}
	server := httptest.NewUnstartedServer(r)
	server.EnableHTTP2, server.TLS = true, &tls.Config{ClientAuth: tls.RequireAnyClientCert}
	server.Config.HTTP2 = &http.HTTP2Config{MaxConcurrentStreams: 2 * maxSteps}
	server.StartTLS()
	t.Cleanup(server.Close)
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	topology, dir := federationtest.Small(), t.TempDir()
	err = errors.Join(err, os.Mkdir(filepath.Join(dir, CredentialsDir), 0o700))
	for name, mnc := range map[string]string{"acme": "70", "slow": "71"} {
		topology.Partners = append(topology.Partners, federation.Partner{Name: name, MCC: "999", MNC: mnc, AUSF: server.URL + "/" + name, Plan: "visitors"})
		files := filepath.Join(dir, CredentialsDir, name)
		err = errors.Join(err, os.WriteFile(files+".ca.pem", certificate, 0o600),
			os.WriteFile(files+".pem", append(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), certificate...), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	r.Desk = NewDesk(Config{
		Dir: dir, HomeKey: [32]byte{5}, Topology: func() *federation.Topology { return topology },
		Warn: func(_ string, cause error) { r.warning = cause },
		Enrol: func(_ context.Context, s admin.Subscriber) error {
			r.put = append(r.put, s)
			return r.putFails
		},
	})
	return r
}

func (r *rig) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if r.instead != nil && r.instead(w, request) {
		return
	}
	in := json.NewDecoder(request.Body)
	in.DisallowUnknownFields()
	var answer any
	var info models.Ausf_UEAU_AuthenticationInfo
	switch hashed := aka.HRESStar(vector.RAND, vector.XRESStar); {
	case request.Method == http.MethodPost && in.Decode(&info) == nil && info.SupiOrSuci == "suci" && info.ServingNetworkName != "":
		w.Header().Set("Location", "https://elsewhere.invalid/nausf-auth/v1/ue-authentications/suci")
		w.WriteHeader(http.StatusCreated)
		answer = models.Ausf_UEAU_UEAuthenticationCtx{AuthType: "5G_AKA", Var5gAuthData: models.Ausf_UEAU_Av5gAka{
			Rand: hex.EncodeToString(vector.RAND[:]), Autn: hex.EncodeToString(vector.AUTN[:]), HxresStar: hex.EncodeToString(hashed[:]),
		}}
	case strings.HasSuffix(request.URL.Path, "/ue-authentications/suci/5g-aka-confirmation") && in.Decode(new(models.Ausf_UEAU_ConfirmationData)) == nil:
		answer = models.Ausf_UEAU_ConfirmationDataResponse{AuthResult: models.Ausf_UEAU_AuthResult_SUCCESS, Supi: r.supi, Kseaf: hex.EncodeToString(kseaf[:])}
	default:
		r.t.Errorf("the AUSF cannot read %s %s", request.Method, request.URL)
	}
	_ = json.NewEncoder(w).Encode(answer) // the client may have given up
}

// expect takes a step of acme's registration with that number.
func (r *rig) expect(want session.Cause, from session.NodeID, number uint64, step peer.RoamingStep) *peer.Roaming {
	r.t.Helper()
	got := r.Answer(from, &peer.AskRoaming{Number: number, Step: step, Partner: "acme", SUCI: "suci", RAND: [16]byte{9}, RESStar: vector.XRESStar})
	if got.Cause != want {
		r.t.Errorf("step %d got %q, and not %q; the warning is %v", step, got.Cause, want, r.warning)
	}
	return got
}

func (r *rig) register(want session.Cause, number uint64) *peer.Roaming {
	r.t.Helper()
	r.expect(session.CauseNone, edge, number, peer.PartnerChallenge)
	return r.expect(want, edge, number, peer.PartnerConfirm)
}

func TestOnlyTheEdgeThatRelayedTheSIMsAnswerCanAnswerTheHome(t *testing.T) {
	r := newRig(t)
	r.expect(session.CauseNone, edge, 1, peer.PartnerChallenge)
	r.expect(session.CauseNone, edge, 1, peer.PartnerResync)
	r.expect(session.CauseHomeBusy, edge, 1, peer.HomeChallenge)
	r.expect(session.CauseHomeBusy, otherEdge, 1, peer.PartnerConfirm)
	if got := r.expect(session.CauseNone, edge, 1, peer.PartnerConfirm); got.IMSI != roamer || got.KAMF != aka.KAMF(kseaf, roamer) || len(r.put) != 1 {
		t.Fatalf("it got %+v, and put %+v", got, r.put)
	}
	r.expect(session.CauseHomeBusy, edge, 1, peer.PartnerConfirm)
	r.expect(session.CauseHomeBusy, otherEdge, 1, peer.HomeChallenge)
	got := r.expect(session.CauseNone, edge, 1, peer.HomeChallenge)
	if home := aka.NewVector(aka.Keys{K: r.put[0].K, OPc: r.put[0].OPc}, 64, got.RAND, r.cfg.Topology().ServingNetwork()); got.RESStar != home.XRESStar {
		t.Error("the home would refuse the answer")
	}
}

func TestAnAUSFThatPassesEverythingAdmitsNoWrongResponseAndNobodyElsesSubscriber(t *testing.T) {
	r := newRig(t)
	r.expect(session.CauseNone, edge, 9, peer.PartnerChallenge)
	if got := r.Answer(edge, &peer.AskRoaming{Number: 9, Step: peer.PartnerConfirm, Partner: "acme"}); got.Cause != session.CauseAuthentication {
		t.Errorf("a wrong response got %+v", got)
	}
	for i, supi := range []string{"imsi-001010000000001", "imsi-999710000000001", "imsi-99970", "nai-999700000000001", ""} {
		r.supi = supi
		r.register(session.CauseHomeBusy, uint64(i))
		r.expect(session.CauseHomeBusy, edge, uint64(i), peer.HomeChallenge)
	}
	if len(r.put) > 0 {
		t.Errorf("it put %+v", r.put)
	}
}

func TestOnlyWhatAnOperatorMustMendRaisesAWarning(t *testing.T) {
	r := newRig(t)
	for i, c := range []struct {
		status        int
		body, warning string
		cause         session.Cause
	}{
		{404, `{"cause": "USER_NOT_FOUND"}`, "none", session.CauseUnknownSubscriber},
		{500, `{"cause": "AV_GENERATION_PROBLEM"}`, "AV_GENERATION_PROBLEM", session.CauseHomeBusy}, // bug 4254
		{404, `{"cause": "CONTEXT_NOT_FOUND"}`, "CONTEXT_NOT_FOUND", session.CauseHomeBusy},
		{403, `{"cause": "SERVING_NETWORK_NOT_AUTHORIZED"}`, "SERVING_NETWORK_NOT_AUTHORIZED", session.CauseHomeBusy},
		{404, `<html>`, "answers 404", session.CauseHomeBusy},
		{307, ``, "answers 307", session.CauseHomeBusy},
		{201, `{"authType": "EAP_AKA_PRIME", "5gAuthData": "AQ=="}`, "only 5G_AKA", session.CauseHomeBusy},
		{201, `{"authType": "5G_AKA", "5gAuthData": {"rand": "00"}}`, "malformed", session.CauseHomeBusy},
		{201, strings.Repeat(" ", 1<<20), "malformed", session.CauseHomeBusy},
	} {
		r.instead = func(w http.ResponseWriter, _ *http.Request) bool {
			w.Header().Set("Location", "/slow")
			http.Error(w, c.body, c.status)
			return true
		}
		r.expect(c.cause, edge, uint64(i), peer.PartnerChallenge)
		if got := cmp.Or(r.warning, errors.New("none")); !strings.Contains(got.Error(), c.warning) {
			t.Errorf("the warning after case %d is %v", i, got)
		}
		r.instead = nil
		r.register(session.CauseNone, uint64(100+i))
		if r.warning != nil {
			t.Errorf("the warning has stayed: %v", r.warning)
		}
	}
	r.putFails = admin.ErrUnavailable
	r.register(session.CauseHomeBusy, 199)
	if r.warning != nil {
		t.Errorf("the partner is blamed for a silent home: %v", r.warning)
	}
	r.putFails = errors.New("no such plan")
	r.register(session.CauseHomeBusy, 200)
	if !strings.Contains(cmp.Or(r.warning, errNotNow).Error(), `the plan "visitors": no such plan`) {
		t.Errorf("the warning is %v", r.warning)
	}
}

func TestAPartnerThatHangsUsesUpOnlyItsOwnRoom(t *testing.T) {
	r := newRig(t)
	ask := func(number int) session.Cause {
		return r.Answer(edge, &peer.AskRoaming{Number: uint64(number), Step: peer.PartnerChallenge, Partner: "slow", SUCI: "suci"}).Cause
	}
	ask(-1) // so that the others share its connection
	arrived, release := make(chan struct{}, maxSteps+1), make(chan struct{})
	r.instead = func(_ http.ResponseWriter, request *http.Request) bool {
		if strings.HasPrefix(request.URL.Path, "/slow/") {
			arrived <- struct{}{}
			<-release
		}
		return false
	}
	var asking sync.WaitGroup
	for i := range maxSteps {
		asking.Go(func() { ask(i) })
		<-arrived
	}
	if cause := ask(maxSteps); cause != session.CauseHomeBusy || len(arrived) > 0 {
		t.Errorf("a step past the limit got %q, or was sent", cause)
	}
	r.register(session.CauseNone, 1)
	close(release)
	asking.Wait()
}

// Bug 975.
func TestAPartnersCertificatesTakeEffectOnAConnectionThatIsOpen(t *testing.T) {
	for _, name := range []string{"acme.pem", "acme.ca.pem"} {
		r := newRig(t)
		file := filepath.Join(r.cfg.Dir, CredentialsDir, name)
		r.register(session.CauseNone, 1)
		if err := os.Rename(file, file+".away"); err != nil {
			t.Fatal(err)
		}
		r.expect(session.CauseHomeBusy, edge, 2, peer.PartnerChallenge)
		if err := os.Rename(file+".away", file); err != nil {
			t.Fatal(err)
		}
		r.register(session.CauseNone, 3)
	}
}
