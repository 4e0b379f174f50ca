package charging

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// obeyDefaultCRL refuses the certificates that libpq's default list revokes, if there is such a file.
func (c *connection) obeyDefaultCRL() error {
	path := filepath.Join(os.Getenv("HOME"), ".postgresql", "root.crl")
	if found, _ := os.Stat(path); found == nil { // as for libpq, a home that a service may not enter has none
		return nil
	}
	lists, err := readCRLs(path)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, a := range c.attempts() {
		if a.TLSConfig != nil {
			a.TLSConfig.VerifyConnection = func(state tls.ConnectionState) error { return checkRevoked(path, lists, state.PeerCertificates) }
		}
	}
	return nil
}

func readCRLs(path string) (lists []*x509.RevocationList, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	if len(lists) == 0 {
		return nil, errors.New("it holds no list of revoked certificates in PEM")
	}
	return lists, nil
}

func checkRevoked(path string, lists []*x509.RevocationList, chain []*x509.Certificate) error {
	for _, certificate := range chain {
		names := func(e x509.RevocationListEntry) bool { return e.SerialNumber.Cmp(certificate.SerialNumber) == 0 }
		for _, list := range lists {
			switch {
			case !bytes.Equal(list.RawIssuer, certificate.RawIssuer):
			case slices.ContainsFunc(list.RevokedCertificateEntries, names):
				return fmt.Errorf("%s revokes the certificate of %v", path, certificate.Subject)
			case !list.NextUpdate.IsZero() && time.Now().After(list.NextUpdate):
				return fmt.Errorf("%s has expired; get a later list from %v", path, list.Issuer)
			}
		}
	}
	return nil
}
