package deploy

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"baton/internal/base/durable"
	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
)

const certificateYears = 10

func apiAuthorityFiles(dir string) (certificate, key string) {
	return filepath.Join(dir, access.AuthorityFile), filepath.Join(dir, access.SecretsDir, "api-ca.key")
}

// createAPIAuthority makes the authority that browsers and the CLI trust for the nodes' APIs.
func createAPIAuthority(dir string) error {
	certificate, key := apiAuthorityFiles(dir)
	return issue(certificate, key, nil, &x509.Certificate{
		Subject:               pkix.Name{CommonName: access.AuthorityName},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	})
}

// loadAPIAuthority returns the first certificate in the file that fits the key. The others are the operator's own, or have been renewed.
func loadAPIAuthority(dir string) (tls.Certificate, error) {
	certificatePath, keyPath := apiAuthorityFiles(dir)
	certificates, err := os.ReadFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := os.ReadFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	for block, rest := pem.Decode(certificates); block != nil; block, rest = pem.Decode(rest) {
		if authority, err := tls.X509KeyPair(pem.EncodeToMemory(block), key); err == nil {
			return authority, nil
		}
	}
	return tls.Certificate{}, fmt.Errorf("%s has no certificate for %s", certificatePath, keyPath)
}

// RenewAPIAuthority gives the authority another ten years with the same key, if it ends soon. Every copy of its file must then be replaced.
func RenewAPIAuthority(dir string) (ends time.Time, renewed bool, err error) {
	authority, err := loadAPIAuthority(dir)
	if err != nil || !access.EndsSoon(authority.Leaf) {
		return ends, false, nil //nolint:nilerr // Enrol reports that, if any node needs the authority
	}
	path, _ := apiAuthorityFiles(dir)
	old, err := os.ReadFile(path)
	if err != nil {
		return ends, false, err
	}
	template := *authority.Leaf
	template.SerialNumber, template.NotAfter = nil, time.Now().AddDate(certificateYears, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, authority.PrivateKey)
	if err != nil {
		return ends, false, err
	}
	return authority.Leaf.NotAfter, true, durable.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), old...), 0o644)
}

// certify issues a node's TLS certificate if its API needs one, and it has none or an outdated one.
// A Diameter peer checks it for the node's Origin-Host.
func certify(dir, nodeDir, api, originHost string, credential federation.Credential) (issued bool, err error) {
	certificate := filepath.Join(nodeDir, access.CertificateFile)
	if api == "" {
		return false, nil
	}
	endpoint, err := federation.ParseEndpoint(api)
	if err != nil || !endpoint.TLS {
		return false, err
	}
	authority, err := loadAPIAuthority(dir)
	if err != nil || exists(certificate) && !outdated(nodeDir, authority.Leaf, endpoint.Host, credential) {
		return false, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: credential.Node, SerialNumber: fmt.Sprint(credential.Serial)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		DNSNames:    []string{originHost},
	}
	if ip := net.ParseIP(endpoint.Host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = append(template.DNSNames, endpoint.Host)
	}
	return true, issue(certificate, filepath.Join(nodeDir, access.KeyFile), &authority, template)
}

// outdated reports whether the authority issued a certificate for another host or for earlier
// credentials, or one whose key is lost, or that ends soon and could end later. The operator's own is never replaced.
func outdated(nodeDir string, authority *x509.Certificate, host string, credential federation.Credential) bool {
	path := filepath.Join(nodeDir, access.CertificateFile)
	text, _ := os.ReadFile(path) // what cannot be read is not ours
	block, _ := pem.Decode(text)
	if block == nil {
		return false
	}
	_, err := tls.LoadX509KeyPair(path, filepath.Join(nodeDir, access.KeyFile))
	keyLost := err != nil && !errors.Is(err, fs.ErrPermission)
	certificate, err := x509.ParseCertificate(block.Bytes)
	return err == nil && certificate.CheckSignatureFrom(authority) == nil &&
		(keyLost || certificate.VerifyHostname(host) != nil || access.Superseded(certificate, credential) || access.EndsSoon(certificate) && !access.EndsSoon(authority))
}

// issue writes a new key and its certificate, which signs itself if there is no authority.
func issue(certificatePath, keyPath string, authority *tls.Certificate, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(certificateYears, 0, 0)
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	if authority.Leaf.NotAfter.Before(template.NotAfter) { // so that the node's warning covers both
		template.NotAfter = authority.Leaf.NotAfter
	}
	der, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writeSecret(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: private})); err != nil {
		return err
	}
	return durable.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o644)
}
