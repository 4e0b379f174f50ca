package sbi

// The AMF, the AUSF and the SIM in these tests are made from free5GC's HTTP
// client, Milenage and key derivation. This file imports nothing of Baton's.

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	ausf "github.com/free5gc/openapi/ausf/UEAU"
	"github.com/free5gc/openapi/models"
	udm "github.com/free5gc/openapi/udm/UEAU"
	"github.com/free5gc/util/milenage"
	"github.com/free5gc/util/ueauth"
)

// simAnswer is what a SIM and its phone compute from a challenge.
type simAnswer struct{ sqn, resStar, kausf, kseaf []byte }

func answerChallenge(t *testing.T, rand, autn string) simAnswer {
	t.Helper()
	sqn, _, ik, ck, res, err := milenage.GenerateKeysWithAUTN(simOPc, simK, fromHex(rand), fromHex(autn))
	if err != nil {
		t.Fatalf("the SIM rejects the challenge: %v", err)
	}
	derive := func(key []byte, fc string, parameters ...[]byte) []byte {
		var input [][]byte
		for _, p := range parameters {
			input = append(input, p, ueauth.KDFLen(p))
		}
		out, err := ueauth.GetKDFValue(key, fc, input...)
		if err != nil {
			t.Fatal(err)
		}
		return out
	}
	key, network := append(ck, ik...), []byte(visited)
	kausf := derive(key, ueauth.FC_FOR_KAUSF_DERIVATION, network, fromHex(autn)[:6])
	return simAnswer{
		sqn:     sqn,
		resStar: derive(key, ueauth.FC_FOR_RES_STAR_XRES_STAR_DERIVATION, network, fromHex(rand), res)[16:],
		kausf:   kausf,
		kseaf:   derive(kausf, ueauth.FC_FOR_KSEAF_DERIVATION, network),
	}
}

type amf struct {
	t      *testing.T
	client *ausf.APIClient
}

func newAMF(t *testing.T) amf {
	server, _ := newServer(t)
	return amfOf(t, server)
}

func amfOf(t *testing.T, server http.Handler) amf {
	config := ausf.NewConfiguration()
	config.SetBasePath(serveHTTP2(t, server))
	return amf{t, ausf.NewAPIClient(config)}
}

// start returns the context's identifier and the members of its Av5gAka.
func (a amf) start(identity string, resync *models.Udm_UEAU_ResynchronizationInfo) (string, map[string]string) {
	a.t.Helper()
	got, err := a.client.DefaultApi.UeAuthenticationsPost(a.t.Context(), &ausf.UeAuthenticationsPostRequest{
		RequestBody: &models.Ausf_UEAU_AuthenticationInfo{SupiOrSuci: identity, ServingNetworkName: visited, ResynchronizationInfo: resync},
	})
	if err != nil {
		a.t.Fatal(err)
	}
	ctx := got.Ausf_UEAU_UEAuthenticationCtx
	if want := got.Location + "/5g-aka-confirmation"; ctx.AuthType != "5G_AKA" || ctx.Links["5g-aka"][0].Href != want {
		a.t.Fatalf("context %+v, want 5G_AKA with a link to %s", ctx, want)
	}
	data := map[string]string{}
	for name, value := range ctx.Var5gAuthData.(map[string]any) {
		data[name] = value.(string)
	}
	return path.Base(got.Location), data
}

func (a amf) confirm(id string, resStar *string) (*models.Ausf_UEAU_ConfirmationDataResponse, error) {
	got, err := a.client.DefaultApi.UeAuthenticationsAuthCtxId5gAkaConfirmationPut(a.t.Context(),
		&ausf.UeAuthenticationsAuthCtxId5gAkaConfirmationPutRequest{AuthCtxId: &id, RequestBody: &models.Ausf_UEAU_ConfirmationData{ResStar: resStar}})
	if err != nil {
		return nil, err
	}
	return got.Ausf_UEAU_ConfirmationDataResponse, nil
}

// finish answers a challenge as the right SIM does, and returns the challenge's SQN.
func (a amf) finish(id string, data map[string]string) []byte {
	a.t.Helper()
	sim := answerChallenge(a.t, data["rand"], data["autn"])
	if hash := sha256.Sum256(append(fromHex(data["rand"]), sim.resStar...)); hex.EncodeToString(hash[16:]) != data["hxresStar"] {
		a.t.Fatalf("HXRES* %s is not the hash of the SIM's RES*", data["hxresStar"])
	}
	result, err := a.confirm(id, new(hex.EncodeToString(sim.resStar)))
	if err != nil || result.AuthResult != models.Ausf_UEAU_AuthResult_SUCCESS || result.Supi != exampleSUPI || result.Kseaf != hex.EncodeToString(sim.kseaf) {
		a.t.Fatalf("confirmation gave %+v, %v; want success for %s with KSEAF %x", result, err, exampleSUPI, sim.kseaf)
	}
	return sim.sqn
}

func TestAMFAuthenticatesEveryFormOfIdentity(t *testing.T) {
	a := newAMF(t)
	var last []byte
	// Routing indicators: none, another home, the right home, no core at all.
	for _, identity := range []string{exampleSUPI, "suci-0-274-012-0000-0-0-001002086", exampleSUCI(0), exampleSUCI(1), exampleSUCI(2), exampleSUCI(678)} {
		sqn := a.finish(a.start(identity, nil))
		if bytes.Compare(sqn, last) <= 0 {
			t.Errorf("%s: SQN %x after %x", identity, sqn, last)
		}
		last = sqn
	}
}

// resynchronise authenticates a SIM that is far ahead of its home.
func (a amf) resynchronise() {
	t := a.t
	_, data := a.start(exampleSUPI, nil)
	ahead := fromHex("7fff00000020")
	auts, err := milenage.GenerateAUTS(simOPc, simK, fromHex(data["rand"]), ahead)
	if err != nil {
		t.Fatal(err)
	}
	sqn := a.finish(a.start(exampleSUPI, &models.Udm_UEAU_ResynchronizationInfo{Rand: data["rand"], Auts: hex.EncodeToString(auts)}))
	if bytes.Compare(sqn, ahead) <= 0 {
		t.Errorf("SQN %x is not above the SIM's %x", sqn, ahead)
	}
}

func TestAFailedResponseRevealsNothingAndEndsTheChallenge(t *testing.T) {
	a := newAMF(t)
	for _, wrong := range []*string{new("00112233445566778899aabbccddeeff"), nil} {
		id, data := a.start(exampleSUCI(2), nil)
		result, err := a.confirm(id, wrong)
		if err != nil || result.AuthResult != models.Ausf_UEAU_AuthResult_FAILURE || result.Supi != "" || result.Kseaf != "" {
			t.Fatalf("a wrong response gave %+v, %v", result, err)
		}
		_, err = a.confirm(id, new(hex.EncodeToString(answerChallenge(t, data["rand"], data["autn"]).resStar)))
		if err == nil || !strings.HasPrefix(err.Error(), "404") {
			t.Fatalf("a second try gave %v, want 404", err)
		}
	}
}

func TestAUSFGetsAVectorAndReportsTheResult(t *testing.T) {
	const instance = "4947a69a-f61b-4bc1-b9da-47c9c5d14b64"
	server, _ := newServer(t)
	config := udm.NewConfiguration()
	config.SetBasePath(serveHTTP2(t, server))
	client := udm.NewAPIClient(config)

	got, err := client.GenerateAuthDataApi.GenerateAuthData(t.Context(), &udm.GenerateAuthDataRequest{
		SupiOrSuci:  new(exampleSUCI(0)),
		RequestBody: &models.Udm_UEAU_AuthenticationInfoRequest{ServingNetworkName: visited, AusfInstanceId: instance},
	})
	if err != nil {
		t.Fatal(err)
	}
	result := got.Udm_UEAU_AuthenticationInfoResult
	v := result.AuthenticationVector
	sim := answerChallenge(t, v.Rand, v.Autn)
	if result.Supi != exampleSUPI || v.AvType != "5G_HE_AKA" || v.XresStar != hex.EncodeToString(sim.resStar) || v.Kausf != hex.EncodeToString(sim.kausf) {
		t.Fatalf("%s got %+v; the SIM has RES* %x and KAUSF %x", result.Supi, v, sim.resStar, sim.kausf)
	}

	event := &models.Udm_UEAU_AuthEvent{NfInstanceId: instance, Success: true, TimeStamp: new(time.Now()), AuthType: "5G_AKA", ServingNetworkName: visited}
	created, err := client.ConfirmAuthApi.ConfirmAuth(t.Context(), &udm.ConfirmAuthRequest{Supi: &result.Supi, RequestBody: event})
	if err != nil || !created.Udm_UEAU_AuthEvent.Success {
		t.Fatalf("reporting the result gave %+v, %v", created, err)
	}
	// Its AUSF reports a failure twice, with no serving network: under the SUCI, and then under the SUPI.
	for _, identity := range []string{exampleSUCI(0), exampleSUPI} {
		failure := &models.Udm_UEAU_AuthEvent{NfInstanceId: instance, TimeStamp: new(time.Now()), AuthType: "5G_AKA"}
		if _, err := client.ConfirmAuthApi.ConfirmAuth(t.Context(), &udm.ConfirmAuthRequest{Supi: &identity, RequestBody: failure}); err != nil {
			t.Errorf("reporting a failure of %s gave %v", identity, err)
		}
	}
	event.AuthRemovalInd = true
	removal := &udm.DeleteAuthRequest{Supi: &result.Supi, AuthEventId: new(path.Base(created.Location)), RequestBody: event}
	if _, err := client.DeleteAuthApi.DeleteAuth(t.Context(), removal); err != nil {
		t.Fatal(err)
	}
}
