package charging

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// crl is a list of revoked certificates. The successor of this type refuses lists of version 1, which `openssl ca` writes and libpq takes.
type crl = pkix.CertificateList

// obeyDefaultCRL checks the server's chain against libpq's default list, if there is such a file.
// Like libpq, it does so only where there are roots.
func (c *connection) obeyDefaultCRL() error {
	path := filepath.Join(os.Getenv("HOME"), ".postgresql", "root.crl")
	if found, _ := os.Stat(path); found == nil { // as for libpq, a home that a service may not enter has none
		return nil
	}
	for _, a := range c.attempts() {
		if a.TLSConfig == nil || a.TLSConfig.RootCAs == nil {
			continue
		}
		strict := verifiesByRootFile(a.TLSConfig)
		lists, err := readCRLs(path)
		if err != nil && strict {
			return fmt.Errorf("%s: %w", path, err)
		}
		a.TLSConfig.VerifyConnection = revocations{path, lists, a.TLSConfig.RootCAs, strict}.check
	}
	return nil
}

func verifiesByRootFile(config *tls.Config) bool {
	if config.InsecureSkipVerify && config.VerifyPeerCertificate == nil {
		return false
	}
	system, _ := x509.SystemCertPool() // nil if there is none
	return !config.RootCAs.Equal(system)
}

func readCRLs(path string) (lists []*crl, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "X509 CRL" {
			continue
		}
		list, err := x509.ParseDERCRL(block.Bytes) //nolint:staticcheck // see crl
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

// revocations is the lists of one file, and the roots that they go with.
type revocations struct {
	path  string
	lists []*crl
	roots *x509.CertPool
	// strict demands a chain, and a current list for all of it. Otherwise only a revocation refuses the server:
	// the next attempt may be in clear text, and nobody keeps the lists of all the machine's roots.
	strict bool
}

// check goes by verified chains, since a server need not send an intermediate authority that the file of roots has.
func (r revocations) check(state tls.ConnectionState) error {
	options := optionsFor(state.PeerCertificates, r.roots)
	chains, err := state.PeerCertificates[0].Verify(options)
	if err != nil && r.strict {
		return err
	}
	all := slices.Concat(chains...)
	for i := 0; i < len(all); i++ {
		if err := r.checkCertificate(all[i]); err != nil {
			return err
		}
		for _, issuer := range issuersOf(*all[i], options) {
			if !slices.ContainsFunc(all, issuer.Equal) {
				all = append(all, issuer)
			}
		}
	}
	return nil
}

// issuersOf goes on where Verify ends a chain: at an intermediate authority that is among the roots.
func issuersOf(certificate x509.Certificate, options x509.VerifyOptions) (issuers []*x509.Certificate) {
	certificate.Raw = certificate.RawTBSCertificate // so that it is not itself found there
	chains, _ := certificate.Verify(options)        // a true root has none
	for _, chain := range chains {
		issuers = append(issuers, chain[1:]...)
	}
	return issuers
}

// checkCertificate demands a current list from a certificate's issuer, and that none names it. The file is the user's own, and is trusted as its roots are.
func (r revocations) checkCertificate(certificate *x509.Certificate) error {
	names := func(e pkix.RevokedCertificate) bool { return e.SerialNumber.Cmp(certificate.SerialNumber) == 0 }
	listed, current := false, false
	for _, list := range r.lists {
		var issuer pkix.Name
		issuer.FillFromRDNSequence(&list.TBSCertList.Issuer)
		if issuer.String() != certificate.Issuer.String() {
			continue
		}
		if slices.ContainsFunc(list.TBSCertList.RevokedCertificates, names) {
			return fmt.Errorf("%s revokes the certificate of %v", r.path, certificate.Subject)
		}
		listed = true
		current = current || list.TBSCertList.NextUpdate.IsZero() || !list.HasExpired(time.Now())
	}
	switch {
	case !r.strict:
	case !listed:
		return fmt.Errorf("%s has no list from %v", r.path, certificate.Issuer)
	case !current:
		return fmt.Errorf("%s has expired; get a later list from %v", r.path, certificate.Issuer)
	}
	return nil
}
