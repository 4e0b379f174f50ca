package pki

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"baton/internal/model/session"
)

var someNode = session.CoreID(7).Shard(3).Node(2)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func issue(t testing.TB, seed byte) (*Authority, *Credentials) {
	t.Helper()
	a, err := NewAuthority(rand.NewChaCha8([32]byte{seed}))
	check(t, err)
	c, err := a.Issue(someNode)
	check(t, err)
	return a, c
}

func TestCredentialsAreAFunctionOfTheReader(t *testing.T) {
	_, a := issue(t, 1)
	_, same := issue(t, 1)
	_, other := issue(t, 2)
	if !reflect.DeepEqual(a, same) {
		t.Error("one seed gave two sets of credentials")
	}
	if a.StorageKey == other.StorageKey || a.MemberKey == other.MemberKey || a.MeshKey.Equal(other.MeshKey) || a.Key.Equal(other.Key) {
		t.Error("two seeds share a key")
	}
	if _, err := NewAuthority(strings.NewReader("short")); err == nil {
		t.Error("an exhausted reader made an authority")
	}
}

func TestVerifyNamesTheNodeOfThisFederationOnly(t *testing.T) {
	a, c := issue(t, 1)
	_, stranger := issue(t, 2)
	id, err := c.Verify(c.Certificate.Raw)
	if err != nil || id.Node != someNode || !bytes.Equal(id.MeshKey[:], c.MeshKey.PublicKey().Bytes()) {
		t.Errorf("got %v, %v", id, err)
	}
	ownSigner := &Authority{key: c.Key, Certificate: c.Certificate, rand: rand.NewChaCha8([32]byte{})}
	selfIssued, err := ownSigner.Issue(someNode + 1)
	check(t, err)
	for name, der := range map[string][]byte{
		"another federation's": stranger.Certificate.Raw,
		"the authority's":      a.Certificate.Raw,
		"signed by a node":     selfIssued.Certificate.Raw,
		"renamed":              bytes.Replace(c.Certificate.Raw, []byte("459522:"), []byte("459521:"), 1),
		"empty":                nil,
	} {
		if _, err := c.Verify(der); err == nil {
			t.Errorf("a certificate passed that is %s", name)
		}
	}
	if _, err := a.Issue(0); err == nil {
		t.Error("node zero got credentials")
	}
}

func TestSaveAndLoad(t *testing.T) {
	a, c := issue(t, 1)
	c.HomeKey[0], c.BackupKey[1] = 1, 2
	dir := t.TempDir()
	check(t, a.Save(filepath.Join(dir, "ca")))
	check(t, c.Save(filepath.Join(dir, "node")))
	loaded, err := Load(filepath.Join(dir, "node"))
	check(t, err)
	if loaded.Node != c.Node || !loaded.Key.Equal(c.Key) || !loaded.MeshKey.Equal(c.MeshKey) || !reflect.DeepEqual(loaded.secrets(nil), c.secrets(nil)) {
		t.Error("the credentials changed on disk")
	}
	a, err = LoadAuthority(filepath.Join(dir, "ca"))
	check(t, err)
	later, err := a.Issue(someNode + 1)
	check(t, err)
	if id, err := loaded.Verify(later.Certificate.Raw); err != nil || id.Node != someNode+1 || later.MemberKey != c.MemberKey {
		t.Errorf("a node added later is not a member: %v", err)
	}
	check(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && path != dir && info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %v", path, info.Mode())
		}
		return err
	}))
}

func TestLoadSaysWhatIsWrong(t *testing.T) {
	a, c := issue(t, 1)
	sibling, err := a.Issue(someNode + 1)
	check(t, err)
	_, stranger := issue(t, 2)
	takeFrom := func(other *Credentials, file string) func([]byte) []byte {
		dir := t.TempDir()
		check(t, other.Save(dir))
		text, err := os.ReadFile(filepath.Join(dir, file))
		check(t, err)
		return func([]byte) []byte { return text }
	}
	mixed := *c
	mixed.MeshKey = sibling.MeshKey
	for _, k := range []struct {
		file, cause string
		change      func([]byte) []byte
	}{
		{keyFile, "does not belong", takeFrom(sibling, keyFile)},
		{keyFile, "mesh key", takeFrom(&mixed, keyFile)},
		{certificateFile, "not from this federation", takeFrom(stranger, certificateFile)},
		{certificateFile, "no certificate", func([]byte) []byte { return []byte("hello") }},
		{keyFile, "missing or damaged", func(b []byte) []byte { return b[:len(b)-60] }},
		{keyFile, `format "2" is unknown`, func(b []byte) []byte { return bytes.ReplaceAll(b, []byte("Format: 1"), []byte("Format: 2")) }},
	} {
		dir := t.TempDir()
		check(t, c.Save(dir))
		path := filepath.Join(dir, k.file)
		text, err := os.ReadFile(path)
		check(t, err)
		check(t, os.WriteFile(path, k.change(text), 0o600))
		if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), k.cause) || !strings.Contains(err.Error(), path) {
			t.Errorf("want %q about %s, got %v", k.cause, k.file, err)
		}
	}
}

func FuzzVerify(f *testing.F) {
	a, c := issue(f, 1)
	f.Add(c.Certificate.Raw)
	f.Add(a.Certificate.Raw)
	f.Fuzz(func(t *testing.T, der []byte) {
		if id, err := c.Verify(der); err == nil && id.Node != someNode {
			t.Errorf("node %v was never issued a certificate", id.Node)
		}
	})
}

func FuzzLoad(f *testing.F) {
	_, c := issue(f, 1)
	dir := f.TempDir()
	check(f, c.Save(dir))
	text, err := os.ReadFile(filepath.Join(dir, keyFile))
	check(f, err)
	f.Add(text)
	f.Fuzz(func(t *testing.T, text []byte) {
		check(t, os.WriteFile(filepath.Join(dir, keyFile), text, 0o600))
		if loaded, err := Load(dir); err == nil && !loaded.Key.Equal(c.Key) {
			t.Error("another private key was taken")
		}
	})
}
