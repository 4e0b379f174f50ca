// Package access says who may use the operator's API and how it is reached:
// tokens, roles, and which nodes need TLS.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/gofrs/flock"

	"baton/internal/base/yamlfile"
	"baton/internal/protocol/admin"
)

// Role is what a token allows.
type Role string

// The roles.
const (
	Reader  Role = "reader"  // look, but change nothing
	Billing Role = "billing" // look, and move the ledgers' cursors
	AMF     Role = "amf"     // authenticate subscribers through the standard doors, and nothing else
	Admin   Role = "admin"   // everything
)

// Allows reports whether r may do what needs the other role.
func (r Role) Allows(needed Role) bool {
	return r == Admin || r == needed || r == Billing && needed == Reader
}

func (r Role) known() bool { return r == Reader || r == Billing || r == AMF || r == Admin }

// TokensFile lists the tokens of a federation's directory, by their hashes only.
const TokensFile = "tokens.yaml"

// SecretsDir holds what only the operator's own machine needs.
const SecretsDir = "secrets"

// Files that TLS uses: the first in the federation's directory, the others in a node's.
const (
	AuthorityFile   = "api-ca.pem"
	CertificateFile = "api.pem"
	KeyFile         = "api.key"
)

const tokensFormat = 1

// A count in the pattern would cost every process 2 MB.
var namePattern = regexp.MustCompile(`^\PC+$`)

// Token is one line of TokensFile.
type Token struct {
	Name   string `yaml:"name" json:"name"`
	Role   Role   `yaml:"role" json:"role"`
	SHA256 string `yaml:"sha256" json:"-"`
}

// Tokens is the content of TokensFile.
type Tokens struct {
	Format int `yaml:"format"`
	// Revision counts the edits by `baton token`. A node never goes back to an earlier one.
	Revision uint64  `yaml:"revision,omitempty"`
	Tokens   []Token `yaml:"tokens"`
}

// LoadTokens reads a federation directory's tokens.
func LoadTokens(dir string) (*Tokens, error) {
	var t Tokens
	if err := yamlfile.Load(filepath.Join(dir, TokensFile), &t, t.validate); err != nil {
		return nil, err
	}
	return &t, nil
}

// ParseTokens is LoadTokens for text in memory.
func ParseTokens(text []byte) (*Tokens, error) {
	var t Tokens
	return &t, yamlfile.Decode(TokensFile, text, &t, t.validate)
}

// Edition tells one list of tokens from another.
func (t *Tokens) Edition() admin.TokensEdition {
	var lines []string
	for _, k := range t.Tokens {
		lines = append(lines, fmt.Sprintln(k.SHA256, k.Role, k.Name))
	}
	slices.Sort(lines)
	return admin.TokensEdition{Revision: t.Revision, Digest: digest(strings.Join(lines, ""))[:16]}
}

func (t *Tokens) validate() error {
	if t.Format != tokensFormat {
		return yamlfile.At(fmt.Errorf("token file format %d is unknown; this build reads format %d", t.Format, tokensFormat), "format")
	}
	for i, k := range t.Tokens {
		hash, err := hex.DecodeString(k.SHA256)
		switch {
		case !k.Role.known():
			return yamlfile.At(fmt.Errorf("token %q has the unknown role %q", k.Name, k.Role), "tokens", i, "role")
		case err != nil || len(hash) != sha256.Size:
			return yamlfile.At(fmt.Errorf("the sha256 of token %q is not 64 hex digits", k.Name), "tokens", i, "sha256")
		}
	}
	return nil
}

// Save writes the tokens, replacing the old file in a single step.
func (t *Tokens) Save(dir string) error {
	t.Format = tokensFormat
	return yamlfile.Save(filepath.Join(dir, TokensFile), t, 0o644)
}

// EditTokens changes a federation directory's tokens. It holds a lock, so that
// a token made at the same moment cannot undo a revocation.
func EditTokens(dir string, edit func(*Tokens) error) (err error) {
	lock := flock.New(filepath.Join(dir, "."+TokensFile+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Unlock()) }()
	t, err := LoadTokens(dir)
	if err != nil {
		return err
	}
	if err := edit(t); err != nil {
		return err
	}
	t.Revision++
	return t.Save(dir)
}

// Add makes a token and returns its secret, which is kept nowhere.
func (t *Tokens) Add(name string, role Role) (string, error) {
	if !role.known() {
		return "", fmt.Errorf("role %q is not %s, %s, %s or %s", role, Reader, Billing, AMF, Admin)
	}
	if !namePattern.MatchString(name) || !utf8.ValidString(name) || utf8.RuneCountInString(name) > 64 {
		return "", errors.New("a token's name is 1 to 64 printable characters")
	}
	if slices.ContainsFunc(t.Tokens, func(k Token) bool { return k.Name == name }) {
		return "", fmt.Errorf("a token named %q exists; revoke it first", name)
	}
	secret := "baton_" + rand.Text()
	t.Tokens = append(t.Tokens, Token{name, role, digest(secret)})
	return secret, nil
}

// Revoke removes every token of that name: a file that was merged by hand may have several.
func (t *Tokens) Revoke(name string) error {
	had := len(t.Tokens)
	t.Tokens = slices.DeleteFunc(t.Tokens, func(k Token) bool { return k.Name == name })
	if len(t.Tokens) == had {
		return fmt.Errorf("no token is named %q", name)
	}
	return nil
}

// Find returns the token that has this secret. It compares hashes, so its
// timing tells nothing of any secret.
func (t *Tokens) Find(secret string) (Token, bool) {
	hash := digest(secret)
	for _, k := range t.Tokens {
		if k.SHA256 == hash {
			return k, true
		}
	}
	return Token{}, false
}

func digest(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

// SecretPath returns where `baton init` leaves the first token of a role.
func SecretPath(dir string, role Role) string {
	return filepath.Join(dir, SecretsDir, string(role)+".token")
}

// Secret reads the first token of a role.
func Secret(dir string, role Role) (string, error) {
	text, err := os.ReadFile(SecretPath(dir, role))
	return strings.TrimSpace(string(text)), err
}
