package client_test

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"baton/internal/operator/api/access"
	"baton/internal/operator/api/client"
	"baton/internal/operator/deploy"
)

// Bug 1450.
func TestNoTokenIsShownToAnotherNodesCertificate(t *testing.T) {
	for holder, trusted := range map[string]bool{"ground-1.0.0": true, "plane-1.0.0": false} {
		var shown atomic.Bool
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { shown.Store(true) }))
		layout := deploy.DefaultLayout()
		layout.Grounds, layout.Planes, layout.Replicas = 1, 1, 1
		file, err := layout.File()
		if err != nil {
			t.Fatal(err)
		}
		file.Cores[0].Shards[0].Nodes[0].API = fmt.Sprint("https://", server.Listener.Addr())
		file.Cores[1].Shards[0].Nodes[0].API = "https://127.0.0.1:1"
		dir := t.TempDir()
		topology, err := deploy.Create(dir, file)
		if err != nil {
			t.Fatal(err)
		}
		pair, err := tls.LoadX509KeyPair(filepath.Join(deploy.NodeDir(dir, holder), access.CertificateFile), filepath.Join(deploy.NodeDir(dir, holder), access.KeyFile))
		if err != nil {
			t.Fatal(err)
		}
		server.TLS = &tls.Config{Certificates: []tls.Certificate{pair}}
		server.StartTLS()
		c, err := client.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.NodeFile(t.Context(), topology.Nodes()[0]); shown.Load() != trusted {
			t.Errorf("the certificate of %s was shown the token: %v (%v)", holder, shown.Load(), err)
		}
		server.Close()
	}
}
