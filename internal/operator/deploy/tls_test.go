package deploy

import (
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
)

// Bug 1522. A command that is killed between its two writes leaves a key that does not fit.
func TestEnrolReplacesAKeyThatIsMissingOrDoesNotFit(t *testing.T) {
	dir, from := create(t, DefaultLayout())
	to := edited(t, from, func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0].API = "192.0.2.1:7000" })
	_, err := Enrol(dir, Change{From: from, To: to})
	must(t, err)
	nodeDir := NodeDir(dir, "ground-1.0.0")
	certificate, key := filepath.Join(nodeDir, access.CertificateFile), filepath.Join(nodeDir, access.KeyFile)
	earlier, err := os.ReadFile(key)
	must(t, err)
	enrol := func(what string, want int) {
		done, err := Enrol(dir, Change{From: to, To: to})
		must(t, err)
		if _, err := tls.LoadX509KeyPair(certificate, key); err != nil || len(done.Written) != want {
			t.Errorf("with %s key it wrote to %d nodes: %v", what, len(done.Written), err)
		}
	}
	enrol("a good", 0)
	must(t, os.Remove(key))
	enrol("no", 1)
	must(t, os.WriteFile(key, []byte("damaged"), 0o600))
	enrol("a damaged", 1)
	must(t, os.WriteFile(key, earlier, 0o600))
	enrol("another", 1)
}

// Bug 4256.
func TestANodesCertificateHasItsNameInDiameter(t *testing.T) {
	dir, from := create(t, DefaultLayout())
	to := edited(t, from, func(f *federation.File) { f.Cores[0].Shards[0].Nodes[0].API = "192.0.2.1:7000" })
	_, err := Enrol(dir, Change{From: from, To: to})
	must(t, err)
	nodeDir := NodeDir(dir, "ground-1.0.0")
	pair, err := tls.LoadX509KeyPair(filepath.Join(nodeDir, access.CertificateFile), filepath.Join(nodeDir, access.KeyFile))
	must(t, err)
	must(t, errors.Join(pair.Leaf.VerifyHostname("192.0.2.1"), pair.Leaf.VerifyHostname("ground-1.0.0.ims.mnc001.mcc001.3gppnetwork.org")))
}
