// Package deploy lays out a federation's directory and runs its nodes on one machine.
//
//	federation.yaml, tokens.yaml, api-ca.pem   every machine; no secrets
//	nodes/NAME/                                that node's machine only
//	secrets/                                   the operator's machine only
//	first-start/NAME                           a new node that has yet to be started from here
//	data/NAME/, run/                           what running nodes write
package deploy

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"time"

	"baton/internal/base/durable"
	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
	"baton/internal/model/level"
	"baton/internal/network/pki"
	"baton/internal/operator/api/access"
	"baton/internal/protocol/aka"
)

// Create makes a federation in dir with new home keys: its file, its
// authorities, every node's credentials, and a token of each role.
func Create(dir string, f federation.File) (*federation.Topology, error) {
	return CreateWithKeys(dir, f, NewHomeKeys())
}

// CreateWithKeys is Create for a federation that takes over another's SIMs and backups.
func CreateWithKeys(dir string, f federation.File, keys HomeKeys) (*federation.Topology, error) {
	t, err := complete(f, keys)
	if err != nil {
		return nil, err
	}
	resolved, _ := t.Resolve(context.Background(), net.DefaultResolver, t) // a name that fails is in no pool
	if err := cmp.Or(resolved.CheckOutsidePools(t.Nodes()), federation.CheckRoutable(t.Ranges())); err != nil {
		return nil, err
	}
	for _, name := range []string{federation.FileName, access.SecretsDir, "nodes"} {
		if path := filepath.Join(dir, name); exists(path) {
			return nil, fmt.Errorf("%s exists, and a new federation would lose its keys; choose another directory", path)
		}
	}
	if err := durable.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	if err := durable.MkdirAll(authorityDir(dir), 0o700); err != nil {
		return nil, err
	}
	authority, err := pki.NewAuthority(rand.Reader)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(authority.Save(authorityDir(dir)), keys.save(dir), createAPIAuthority(dir), createTokens(dir)); err != nil {
		return nil, err
	}
	t.AuthorityKey = string(cmp.Or(keys.phones, authority).PublicKey())
	if _, err := Enrol(dir, Change{To: t}); err != nil {
		return nil, err
	}
	return t, t.Save(filepath.Join(dir, federation.FileName))
}

// complete fills in what belongs to one particular federation, and checks the whole.
func complete(f federation.File, keys HomeKeys) (*federation.Topology, error) {
	public := aka.PublicKey(keys.Home)
	f.HomePublicKey = hex.EncodeToString(public[:])
	f.Format = cmp.Or(f.Format, federation.Format)
	if f.Restore.Backup == "" { // a successor has its forerunners' level, and level 3 is written as none
		f.Level = cmp.Or(f.Level, level.Newest)
	}
	f.Generation = cmp.Or(f.Generation, federation.NewGeneration(time.Now()))
	if _, err := f.Sky(); err != nil {
		return nil, yamlfile.At(err, "orbit")
	}
	return federation.New(f)
}

func createTokens(dir string) error {
	var tokens access.Tokens
	for _, role := range []access.Role{access.Admin, access.Reader, access.Monitor} {
		secret, err := tokens.Add(string(role), role)
		if err != nil {
			return err
		}
		if err := writeSecret(access.SecretPath(dir, role), []byte(secret+"\n")); err != nil {
			return err
		}
	}
	return tokens.Save(dir)
}

// Authority loads the federation's authority.
func Authority(dir string) (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(authorityDir(dir))
	if err != nil {
		return nil, fmt.Errorf("this needs the %s folder that `baton init` made: %w", access.SecretsDir, err)
	}
	return authority, nil
}

// Credentials loads a node's credentials from a federation's directory.
func Credentials(dir, nodeName string) (*pki.Credentials, error) {
	credentials, err := pki.Load(durable.CurrentDir(NodeDir(dir, nodeName)))
	if err != nil {
		return nil, fmt.Errorf("the credentials of %s (`baton enrol` issues them): %w", nodeName, err)
	}
	return credentials, nil
}

// Load reads the federation file of a federation's directory.
func Load(dir string) (*federation.Topology, error) {
	t, err := federation.Load(filepath.Join(dir, federation.FileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no %s; name the federation's directory with --dir, or make one with `baton init`", dir, federation.FileName)
	}
	return t, err
}

// NodeDir returns the directory of a node's credentials.
func NodeDir(dir, nodeName string) string { return filepath.Join(dir, "nodes", nodeName) }

// DataDir returns the default directory of a node's state.
func DataDir(dir, nodeName string) string { return filepath.Join(dir, "data", nodeName) }

func authorityDir(dir string) string { return filepath.Join(dir, access.SecretsDir, "authority") }

// exists also says yes when it cannot tell, so that nothing is overwritten in doubt.
func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
