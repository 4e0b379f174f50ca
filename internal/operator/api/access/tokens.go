// Package access says who may use the operator's API and how it is reached:
// tokens, roles, and which nodes need TLS.
package access

import (
	"cmp"
	"crypto/hmac"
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
	Monitor  Role = "monitor"   // see one node's own status and metrics, and nothing of any subscriber
	Reader   Role = "reader"    // look, but change nothing
	Billing  Role = "billing"   // look, and move the ledgers' cursors
	Places   Role = "places"    // look, and read histories, which say where phones have been
	Texts    Role = "texts"     // send and read the texts of the application that the token is named after, and nothing else
	AMF      Role = "amf"       // authenticate subscribers through the standard doors, and nothing else
	LocalAMF Role = "local-amf" // the same, also in the name of the federation's own network
	Partner  Role = "partner"   // see and bar the subscribers of its own networks, and nothing else
	Admin    Role = "admin"     // everything but reading texts
)

// Roles lists them all.
var Roles = []Role{Monitor, Reader, Billing, Places, Texts, AMF, LocalAMF, Partner, Admin}

// includes has the next lesser role of each that has one.
var includes = map[Role]Role{Billing: Reader, Places: Reader, Reader: Monitor, LocalAMF: AMF}

// Allows reports whether r may do what needs the other role.
func (r Role) Allows(needed Role) bool {
	return r == Admin || r == needed || r != "" && includes[r].Allows(needed)
}

func (r Role) known() bool { return slices.Contains(Roles, r) }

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
	// Networks are the serving networks of an amf or local-amf token, or a partner token's own, as MCC-MNC with spaces between.
	// An amf token that was made below level 4 has none written, and may name any.
	Networks string `yaml:"networks,omitempty" json:"networks,omitempty"`
}

// SpeaksFor reports whether the token is an application's own. It is named NAME, or NAME/anything so that there can be several.
func (k Token) SpeaksFor(application string) bool {
	name, _, _ := strings.Cut(k.Name, "/")
	return k.Role == Texts && name == application
}

// Tokens is the content of TokensFile.
type Tokens struct {
	Format int `yaml:"format"`
	// Revision counts the edits by `baton token`. A node never goes back to an earlier one.
	Revision uint64  `yaml:"revision,omitempty"`
	Tokens   []Token `yaml:"tokens"`
	// Revoked has the hashes of the tokens that `baton token` has ended, and of its withdrawals of networks. They show a list that was edited from a stale copy.
	Revoked []string `yaml:"revoked,omitempty"`
	// Issued has the hashes of the tokens that `baton token` has made, from level 5 on. See Keeping.
	Issued []string `yaml:"issued,omitempty"`
}

// LoadTokens reads a federation directory's tokens.
func LoadTokens(dir string) (*Tokens, error) {
	var t Tokens
	if err := yamlfile.Load(filepath.Join(dir, TokensFile), &t, t.validate); err != nil {
		return nil, err
	}
	return &t, nil
}

// remembered returns the tokens in a node's data directory, or nil if it has none or they are damaged.
// An earlier release's copy has no checksum. It yields, but for its revocations, to the first of the sound lists that is as late. Those may be nil.
func remembered(dataDir string, sound ...*Tokens) *Tokens {
	tokens, err := LoadTokens(dataDir)
	if err != nil || yamlfile.Verify(filepath.Join(dataDir, TokensFile)) != nil {
		return nil
	}
	i := slices.IndexFunc(sound, func(other *Tokens) bool { return other != nil && other.Revision >= tokens.Revision })
	if i >= 0 && !yamlfile.HasChecksum(filepath.Join(dataDir, TokensFile)) {
		return sound[i].Without(tokens.Revoked)
	}
	return tokens
}

// Remembered returns the tokens in a node's data directory, or nil. It takes the list among a node's signed documents and that of its machine's directory for the sound ones.
func Remembered(dataDir string, signedText []byte, dir string) *Tokens {
	own, _ := LoadTokens(dir) // nil if it cannot be read
	signed, err := ParseTokens(signedText)
	if err != nil {
		signed = nil
	}
	return remembered(dataDir, signed, own)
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
		lines = append(lines, fmt.Sprintln(k.SHA256, k.Role, k.Name)+k.Networks)
	}
	slices.Sort(lines)
	return admin.TokensEdition{Revision: t.Revision, Digest: digest(strings.Join(lines, ""))[:16]}
}

// Succeeds fails if the list lacks an edit that an earlier one has.
func (t *Tokens) Succeeds(old *Tokens) error {
	if t.Revision < old.Revision {
		return fmt.Errorf("it has revision %d, and %d is in force", t.Revision, old.Revision)
	}
	revoked := slices.Sorted(slices.Values(t.Revoked))
	for _, hash := range old.Revoked {
		if _, found := slices.BinarySearch(revoked, hash); !found {
			return errors.New("it lacks a revocation that is in force")
		}
	}
	return nil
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
		case slices.Contains(t.Revoked, hex.EncodeToString(hash)):
			return yamlfile.At(fmt.Errorf("token %q has been revoked", k.Name), "tokens", i)
		}
		if err := k.validateNetworks(); err != nil {
			return yamlfile.At(err, "tokens", i, "networks")
		}
		t.Tokens[i].SHA256 = hex.EncodeToString(hash) // it may be in capitals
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
func EditTokens(dir string, edit func(*Tokens) error) error {
	return rewriteTokens(dir, func(t *Tokens) error {
		t.Revision++
		return edit(t)
	})
}

// CatchUp replaces a federation directory's tokens with the latest of its own and some other lists, and returns the revision that it then has.
// It keeps the revocations and the new tokens of them all. If that makes another list than the latest, it has the next revision.
func CatchUp(dir string, others ...*Tokens) (revision uint64, err error) {
	err = rewriteTokens(dir, func(t *Tokens) error {
		lists := append(slices.Clip(others), t)
		merged := slices.MaxFunc(lists, func(a, b *Tokens) int { return cmp.Compare(a.Revision, b.Revision) })
		for _, list := range lists {
			merged = merged.Without(list.Revoked).Keeping(list)
		}
		*t = *merged
		if slices.ContainsFunc(others, func(list *Tokens) bool { return list.Revision == t.Revision && list.Edition() != t.Edition() }) {
			t.Revision++
		}
		revision = t.Revision
		return nil
	})
	return revision, err
}

func rewriteTokens(dir string, edit func(*Tokens) error) (err error) {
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
	return t.Save(dir)
}

// Add makes a token and returns its secret, which is kept nowhere.
func (t *Tokens) Add(name string, role Role) (string, error) {
	if !role.known() {
		return "", fmt.Errorf("role %q is none of %v", role, Roles)
	}
	if !namePattern.MatchString(name) || !utf8.ValidString(name) || utf8.RuneCountInString(name) > 64 {
		return "", errors.New("a token's name is 1 to 64 printable characters")
	}
	if slices.ContainsFunc(t.Tokens, func(k Token) bool { return k.Name == name }) {
		return "", fmt.Errorf("a token named %q exists; revoke it first", name)
	}
	secret := "baton_" + rand.Text()
	t.Tokens = append(t.Tokens, Token{Name: name, Role: role, SHA256: digest(secret)})
	return secret, nil
}

// ErrNoSuchToken is followed by the name.
var ErrNoSuchToken = errors.New("no token is named")

// Revoke removes every token of that name: a file that was merged by hand may have several.
func (t *Tokens) Revoke(name string) error {
	had := len(t.Tokens)
	for _, k := range t.Tokens {
		if k.Name == name {
			t.Revoked = append(t.Revoked, k.SHA256)
		}
	}
	t.Tokens = slices.DeleteFunc(t.Tokens, func(k Token) bool { return slices.Contains(t.Revoked, k.SHA256) })
	if len(t.Tokens) == had {
		return fmt.Errorf("%w %q", ErrNoSuchToken, name)
	}
	return nil
}

// Without returns the list with those hashes revoked too. It is t itself if they all are.
func (t *Tokens) Without(hashes []string) *Tokens {
	revoked := map[string]bool{}
	for _, hash := range t.Revoked {
		revoked[hash] = true
	}
	next := *t
	next.Revoked, next.Tokens = slices.Clip(t.Revoked), []Token{}
	for _, hash := range hashes {
		if !revoked[hash] {
			revoked[hash] = true
			next.Revoked = append(next.Revoked, hash)
		}
	}
	if len(next.Revoked) == len(t.Revoked) {
		return t
	}
	for _, k := range t.Tokens {
		if !revoked[k.SHA256] {
			next.Tokens = append(next.Tokens, k.narrowed(next.Revoked[len(t.Revoked):]))
		}
	}
	return &next
}

// Keeping returns the list with the tokens that were issued in another, and that its own writer never saw. It is t itself if there are none.
// Two operators who cannot reach each other may each make a token. One that was deleted by hand is still in Issued, and stays deleted.
func (t *Tokens) Keeping(other *Tokens) *Tokens {
	seen := slices.Sorted(slices.Values(t.Issued))
	unseen := slices.DeleteFunc(slices.Clone(other.Issued), func(hash string) bool {
		_, found := slices.BinarySearch(seen, hash)
		return found
	})
	if len(unseen) == 0 {
		return t
	}
	next := *t
	next.Issued, next.Tokens = slices.Concat(t.Issued, unseen), slices.Clip(t.Tokens)
	for _, k := range other.Tokens {
		listed := slices.ContainsFunc(t.Tokens, func(own Token) bool { return own.SHA256 == k.SHA256 })
		if !listed && slices.Contains(unseen, k.SHA256) && !slices.Contains(t.Revoked, k.SHA256) {
			next.Tokens = append(next.Tokens, k)
		}
	}
	return &next
}

// NoteIssued has other lists keep the token that Add has just made. Releases below level 5 cannot read the result.
func (t *Tokens) NoteIssued(secret string) { t.Issued = append(t.Issued, digest(secret)) }

// Holder returns what tells a token's requests from all others'. The next application of a name has tokens of the same names.
// A token from before level 5 goes by its name all the same, or a repeat would not be known across the upgrade.
func (t *Tokens) Holder(k Token) string {
	if k.Role == Texts && slices.Contains(t.Issued, k.SHA256) {
		return k.SHA256
	}
	return k.Name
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

// passPrefix begins a pass, and no token.
const passPrefix = "batonpass_"

// Pass returns what to show a node that is not trusted with a token. It works only at that node, and as a Monitor's at most.
// The node could have made it from its list of hashes, so it learns nothing.
func Pass(secret, node string) string { return passOf(digest(secret), node) }

func passOf(hash, node string) string {
	mac := hmac.New(sha256.New, []byte(hash))
	mac.Write([]byte(node))
	return passPrefix + hex.EncodeToString(mac.Sum(nil))
}

// FindPass returns the token that a node's pass stands for, with the role that the pass has.
func (t *Tokens) FindPass(pass, node string) (Token, bool) {
	if strings.HasPrefix(pass, passPrefix) {
		for _, k := range t.Tokens {
			if k.Role.Allows(Monitor) && hmac.Equal([]byte(pass), []byte(passOf(k.SHA256, node))) {
				k.Role = Monitor
				return k, true
			}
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
