package operator

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"baton/internal/operator/api/model"
)

func TestEachThresholdIsSentUnderOneIDUntilItsReceiverTakesIt(t *testing.T) {
	t.Parallel()
	key := []byte("a secret of 24 bytes or more")
	var mu sync.Mutex
	seen := map[string]string{} // by id
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // one that is cut short fails the signature
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(r.Header.Get("webhook-id") + "." + r.Header.Get("webhook-timestamp") + "." + string(body)))
		var n model.Notice
		if r.Header.Get("webhook-signature") != "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)) || json.Unmarshal(body, &n) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		mu.Lock()
		defer mu.Unlock()
		seen[r.Header.Get("webhook-id")] = fmt.Sprint(n.Data.MSISDN, " ", n.Type, " ", n.Data.Percent)
		if r.URL.Path == "/choosy" && n.Data.Percent == 80 {
			http.NotFound(w, r)
		}
		if r.URL.Path == "/moved" {
			http.Redirect(w, r, "/", http.StatusFound)
		}
	}))
	defer receiver.Close()

	s := start(t, "--ground", "1", "--planes", "0", "--replicas", "1")
	s.provision(1)
	farOff := fmt.Sprint(time.Now().AddDate(0, 0, 14).Day())
	s.ok("plan", "set", "default", "--allowance", "10kB", "--renews-on", farOff, "--notify-at", "100,80", "--notify-below", "3kB")
	s.ok("subscriber", "set-balance", s.imsi(0), "5kB")
	s.awaitSubscriber(0, "it has its month", func(v model.SubscriberView) bool { return v.BalanceBytes == 15_000 })
	phones := s.street(1)
	phones.attach("ground-1")
	phones.setCalling(true)
	s.awaitSubscriber(0, "it has stopped", func(v model.SubscriberView) bool { return v.BalanceBytes < 1300 })
	phones.stop()

	secret := write(t, "whsec_"+base64.StdEncoding.EncodeToString(key)+"\n")
	s.says(2, "base64", "billing", "notify", receiver.URL, "--secret-file", write(t, "short"))
	s.says(2, "302 Found", "billing", "notify", receiver.URL+"/moved", "--secret-file", secret)
	s.ok("down")
	s.up()
	backup := filepath.Join(t.TempDir(), "backup")
	s.ok("backup", backup)
	s.says(2, "keeps 1 notices", "billing", "notify", receiver.URL+"/choosy", "--secret-file", secret)
	s.says(0, "Delivered 1 notices", "billing", "notify", receiver.URL, "--secret-file", secret)
	s.says(0, "Delivered 0 notices", "billing", "notify", receiver.URL, "--secret-file", secret)
	s.restoredFrom(backup).says(0, "Delivered 3 notices", "billing", "notify", receiver.URL, "--secret-file", secret)
	mu.Lock()
	defer mu.Unlock()
	want := []string{"447700900000 allowance.used 100", "447700900000 allowance.used 80", "447700900000 balance.low 0"}
	if !slices.Equal(slices.Sorted(maps.Values(seen)), want) {
		t.Errorf("the receiver has %v", seen)
	}
}
