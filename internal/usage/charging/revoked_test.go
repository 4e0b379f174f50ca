package charging

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/big"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// Bug 422.
func TestTheDefaultListOfRevokedCertificatesIsObeyed(t *testing.T) {
	server := httptest.NewTLSServer(nil) // its certificate is its own issuer
	defer server.Close()
	issuer := *server.Certificate()
	issuer.KeyUsage |= x509.KeyUsageCRLSign
	home := t.TempDir()
	t.Setenv("HOME", home)
	must(t, os.Mkdir(filepath.Join(home, ".postgresql"), 0o700))
	for want, c := range map[string]struct {
		revoked *big.Int
		lasts   time.Duration
	}{
		"revokes the certificate": {issuer.SerialNumber, time.Hour},
		"has expired":             {big.NewInt(1), -time.Hour},
		"<nil>":                   {big.NewInt(1), time.Hour},
	} {
		list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
			Number: big.NewInt(1), ThisUpdate: issuer.NotBefore, NextUpdate: time.Now().Add(c.lasts),
			RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: c.revoked, RevocationTime: time.Now()}},
		}, &issuer, server.TLS.Certificates[0].PrivateKey.(crypto.Signer))
		must(t, err)
		must(t, os.WriteFile(filepath.Join(home, ".postgresql", "root.crl"), pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: list}), 0o600))
		config, err := pgconn.ParseConfig("postgres://billing@127.0.0.1/billing?sslmode=require")
		must(t, err)
		must(t, obeyLibpq(config))
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), config.TLSConfig)
		if err == nil {
			must(t, conn.Close())
		}
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
