package api

import (
	"crypto/tls"
	"fmt"
	"path/filepath"
	"sync/atomic"
	"time"

	"baton/internal/operator/api/access"
)

// certificate is the API's. It is read again while the node runs, so a new one needs no restart.
type certificate struct {
	nodeDir string
	inForce atomic.Pointer[tls.Certificate]
}

func (c *certificate) load() error {
	pair, err := tls.LoadX509KeyPair(filepath.Join(c.nodeDir, access.CertificateFile), filepath.Join(c.nodeDir, access.KeyFile))
	if err == nil {
		c.inForce.Store(&pair)
	}
	return err
}

func (c *certificate) get(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return c.inForce.Load(), nil
}

// reload says if the certificate that it is left with ends soon. Files that do not fit each other may be half copied, and change nothing.
func (c *certificate) reload() error {
	if c.inForce.Load() == nil { // the API needs none
		return nil
	}
	_ = c.load()
	if leaf := c.inForce.Load().Leaf; access.EndsSoon(leaf) {
		return fmt.Errorf("its API's certificate is good only until %s; `baton enrol` issues another, unless it is your own", leaf.NotAfter.UTC().Format(time.RFC3339))
	}
	return nil
}
