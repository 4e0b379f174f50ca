package charging

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// issue returns a certificate for loopback that may issue others, under the one key of the test. A nil issuer makes it a root.
func issue(t *testing.T, key ed25519.PrivateKey, name string, issuer *x509.Certificate) *x509.Certificate {
	wanted := &x509.Certificate{
		SerialNumber: new(big.Int).SetBytes([]byte(name)), Subject: pkix.Name{CommonName: name}, IPAddresses: []net.IP{{127, 0, 0, 1}},
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = wanted
	}
	der, err := x509.CreateCertificate(rand.Reader, wanted, issuer, key.Public(), key)
	must(t, err)
	certificate, err := x509.ParseCertificate(der)
	must(t, err)
	return certificate
}

func asPEM(kind string, der []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}))
}

// Bugs 422, 1241, 1242 and 1363.
func TestTheDefaultListOfRevokedCertificatesIsObeyed(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	root := issue(t, key, "root", nil)
	upper := issue(t, key, "upper", root)
	middle := issue(t, key, "middle", upper)
	leaf := issue(t, key, "leaf", middle)
	list := func(version int, issuer *x509.Certificate, lasts time.Duration, revoked ...*x509.Certificate) string {
		var l crl
		l.SignatureAlgorithm.Algorithm = asn1.ObjectIdentifier{1, 3, 101, 112} // Ed25519
		body := &l.TBSCertList
		body.Version, body.Signature, body.Issuer = version-1, l.SignatureAlgorithm, issuer.Subject.ToRDNSequence()
		body.ThisUpdate, body.NextUpdate = time.Now().UTC(), time.Now().UTC().Add(lasts)
		for _, c := range revoked {
			body.RevokedCertificates = append(body.RevokedCertificates, pkix.RevokedCertificate{SerialNumber: c.SerialNumber, RevocationTime: body.ThisUpdate})
		}
		der, err := asn1.Marshal(l)
		must(t, err)
		return asPEM("X509 CRL", der)
	}
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{leaf.Raw}, PrivateKey: key}}}
	server.StartTLS()
	defer server.Close()
	dir := filepath.Join(t.TempDir(), ".postgresql")
	t.Setenv("HOME", filepath.Dir(dir))
	must(t, os.Mkdir(dir, 0o700))
	roots := filepath.Join(dir, "root.crt")
	must(t, os.WriteFile(roots, []byte(asPEM("CERTIFICATE", root.Raw)+asPEM("CERTIFICATE", upper.Raw)+asPEM("CERTIFICATE", middle.Raw)), 0o600))
	const hour = time.Hour
	for _, c := range []struct{ mode, lists, want string }{
		{"verify-full", list(2, upper, hour) + list(2, middle, hour), "<nil>"},
		{"verify-full", list(1, upper, hour) + list(1, middle, hour), "<nil>"},
		{"verify-full", list(2, upper, hour, middle) + list(2, middle, hour), "revokes the certificate of CN=middle"},
		{"verify-ca", list(1, upper, hour) + list(1, middle, hour, leaf), "revokes the certificate of CN=leaf"},
		{"require", list(2, upper, hour) + list(2, middle, hour, leaf), "revokes the certificate of CN=leaf"},
		{"require", list(2, upper, hour) + list(2, middle, -hour), "has expired"},
		{"verify-full", list(2, upper, hour), "no list from CN=middle"},
		{"prefer", list(2, middle, hour, leaf), "revokes the certificate of CN=leaf"},
		{"prefer", list(2, middle, -hour), "<nil>"}, // its next attempt would be in clear text
		{"verify-full", list(2, root, hour, upper) + list(2, upper, hour) + list(2, middle, hour), "revokes the certificate of CN=upper"},
	} {
		must(t, os.WriteFile(filepath.Join(dir, "root.crl"), []byte(list(2, root, hour)+c.lists), 0o600))
		config, err := pgconn.ParseConfig("postgres://billing@127.0.0.1/billing?sslrootcert=" + roots + "&sslmode=" + c.mode)
		must(t, err)
		var conn *tls.Conn
		if err = obeyLibpq(config); err == nil {
			conn, err = tls.Dial("tcp", server.Listener.Addr().String(), config.TLSConfig)
		}
		if err == nil {
			must(t, conn.Close())
		}
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %s", c.mode, err, c.want)
		}
	}
}

// Bug 1368.
func TestRequireSSLVerifiesTheServerIfThereAreRoots(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	t.Setenv("HOME", t.TempDir())
	t.Setenv("PGREQUIRESSL", "1")
	other := issue(t, ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), "other", nil)
	for _, root := range []*x509.Certificate{server.Certificate(), other} {
		roots := filepath.Join(t.TempDir(), "root.crt")
		must(t, os.WriteFile(roots, []byte(asPEM("CERTIFICATE", root.Raw)), 0o600))
		config, err := pgconn.ParseConfig("postgres://billing@127.0.0.1/billing?sslrootcert=" + roots)
		must(t, err)
		must(t, obeyLibpq(config))
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), config.TLSConfig)
		if err == nil {
			must(t, conn.Close())
		}
		if (err != nil) != (root == other) {
			t.Errorf("under %v: %v", root.Subject, err)
		}
	}
}
