package operator

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"baton/internal/model/federation"
	"baton/internal/operator/api/access"
	"baton/internal/operator/deploy"
)

func TestARevokedTokenEndsAtAMachineThatMissedTheCopy(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "0")
	secrets := map[string]string{}
	for _, name := range []string{"first", "second"} {
		secrets[name] = strings.TrimSpace(s.ok("token", "create", name, "--role", "admin"))
	}
	// The operator's machine has no nodes, and its file reaches no other.
	operator := s.copyFiles()
	holding := func(name string) desk {
		d := s.desk("ground-1.0.2")
		d.token = secrets[name]
		return d
	}
	holding("first").gets(200, "", "GET", "/v1/plans", "")
	operator.ok("token", "revoke", "first")
	holding("first").gets(401, "", "GET", "/v1/plans", "")
	s.says(2, "tokens.yaml is out of date", "token", "create", "third")

	s.ok("down", "ground-1.0.2")
	operator.says(1, "ground-1.0.2, at 127.0.0.1", "token", "revoke", "second")
	s.ok("up")
	holding("first").gets(401, "", "GET", "/v1/plans", "")
	operator.allIsWell() // which it is not while a node goes by other tokens
	holding("second").gets(401, "", "GET", "/v1/plans", "")
}

// startUnderTLS starts one ground core of three nodes.
func startUnderTLS(t *testing.T) *site {
	s, layout := newSite(t), newSite(t)
	layout.ok("init", "--ground", "1", "--planes", "0", "--port", fmt.Sprint(freePorts(t)))
	s.ok("init", "--from", layout.wish(func(f *federation.File) {
		for i := range f.Cores[0].Shards[0].Nodes {
			n := &f.Cores[0].Shards[0].Nodes[i]
			n.API = "https://" + n.API
		}
	}))
	s.up()
	return s
}

func TestARenewedNodeSharesNoKeyWithItsThief(t *testing.T) {
	t.Parallel()
	const node = "ground-1.0.2"
	s := startUnderTLS(t)
	s.provision(1)
	stolen, nodeDir := filepath.Join(t.TempDir(), "stolen"), deploy.NodeDir(s.dir, node)
	must(t, os.CopyFS(deploy.NodeDir(stolen, node), os.DirFS(nodeDir)))
	s.ok("credentials", "revoke", node)
	s.ok("credentials", "renew", node)
	s.allIsWell()
	was, err := deploy.Credentials(stolen, node)
	must(t, err)
	is, err := deploy.Credentials(s.dir, node)
	must(t, err)
	if was.StorageKey == is.StorageKey {
		t.Error("the storage key is the same")
	}

	// Its disk has records under both keys now.
	s.ok("subscriber", "bar", s.imsi(0))
	s.ok("restart", node)

	for _, name := range []string{access.KeyFile, access.CertificateFile} {
		must(t, os.Rename(filepath.Join(deploy.NodeDir(stolen, node), name), filepath.Join(nodeDir, name)))
	}
	s.reports("it went with earlier credentials of " + node)
}

// endCertificate has the federation's authority sign a node's API certificate again, to end at that time.
func (s *site) endCertificate(node string, at time.Time) {
	authority, err := tls.LoadX509KeyPair(filepath.Join(s.dir, access.AuthorityFile), filepath.Join(s.dir, access.SecretsDir, "api-ca.key"))
	must(s.t, err)
	path := filepath.Join(deploy.NodeDir(s.dir, node), access.CertificateFile)
	block, _ := pem.Decode([]byte(read(s.t, path)))
	leaf, err := x509.ParseCertificate(block.Bytes)
	must(s.t, err)
	leaf.NotAfter = at
	block.Bytes, err = x509.CreateCertificate(rand.Reader, leaf, authority.Leaf, leaf.PublicKey, authority.PrivateKey)
	must(s.t, err)
	must(s.t, os.WriteFile(path, pem.EncodeToMemory(block), 0o600))
}

func TestACertificateThatEndsIsReportedAndReplaced(t *testing.T) {
	t.Parallel()
	s := startUnderTLS(t)
	s.endCertificate("ground-1.0.1", time.Now().AddDate(0, 0, 20))
	s.reports("ground-1.0.1: its API's certificate is good only until")
	s.endCertificate("ground-1.0.2", time.Now().Add(-time.Hour))
	s.reports("ground-1.0.2: its API's certificate is refused: x509: certificate has expired")
	s.ok("enrol")
	s.allIsWell()
}

func TestARevocationWaitsForNoRetirement(t *testing.T) {
	t.Parallel()
	s := start(t, "--ground", "1", "--planes", "1")
	s.provision(1)
	s.street(1).attach("plane-1") // it hears no other core, so the plane never empties
	s.says(1, "still draining", "apply", "--wait", "1ms", s.wish(func(f *federation.File) { f.Cores[1].Retire = true }))
	s.ok("credentials", "revoke", "ground-1.0.2", "--wait", "1ms")
}
