package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"baton/internal/operator/api/access"
)

// Bug 1440.
func TestAnOperatorsAuthorityMayComeFirstInTheFile(t *testing.T) {
	dir, was := create(t, spread())
	other, _ := create(t, spread())
	ours, err := os.ReadFile(filepath.Join(dir, access.AuthorityFile))
	must(t, err)
	theirs, err := os.ReadFile(filepath.Join(other, access.AuthorityFile))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, access.AuthorityFile), append(theirs, ours...), 0o600))
	if done, err := Enrol(dir, Change{From: was, To: withSerial(t, was, was.Nodes()[0], 1)}); err != nil || len(done.Written) != 1 {
		t.Errorf("enrolled %v, %v", done, err)
	}
}

// Bug 1441.
func TestARenewedCertificateOutlastsItsFirstAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir, topology := create(t, spread())
		time.Sleep(time.Until(time.Now().AddDate(certificateYears, 0, -1)))
		if done, err := Enrol(dir, Change{From: topology, To: topology}); err != nil || len(done.Written) > 0 {
			t.Errorf("under an authority that ends tomorrow, it renewed %v, %v", done.Written, err)
		}
		_, _, err := RenewAPIAuthority(dir)
		must(t, err)
		_, err = Enrol(dir, Change{From: topology, To: topology})
		must(t, err)
		time.Sleep(48 * time.Hour)

		authorities, err := os.ReadFile(filepath.Join(dir, access.AuthorityFile))
		must(t, err)
		roots, nodeDir := x509.NewCertPool(), NodeDir(dir, "ground-1.0.0")
		roots.AppendCertsFromPEM(authorities)
		pair, err := tls.LoadX509KeyPair(filepath.Join(nodeDir, access.CertificateFile), filepath.Join(nodeDir, access.KeyFile))
		must(t, err)
		_, err = pair.Leaf.Verify(x509.VerifyOptions{Roots: roots})
		must(t, err)
	})
}
