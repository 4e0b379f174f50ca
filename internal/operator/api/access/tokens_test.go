package access

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestNoNameSpoilsTheFile(t *testing.T) {
	dir := t.TempDir()
	for name, allowed := range map[string]bool{"? x": true, "!x y": true, "007": true, "null": true, "Zoë's desk": true, "": false, "a\nb": false, "\xff": false} {
		var tokens Tokens
		secret, err := tokens.Add(name, Reader)
		if (err == nil) != allowed {
			t.Errorf("%q: %v", name, err)
		}
		if err := tokens.Save(dir); err != nil {
			t.Fatal(err)
		}
		loaded, err := LoadTokens(dir)
		if err != nil {
			t.Fatalf("%q: %v", name, err)
		}
		if token, found := loaded.Find(secret); found != allowed || found && token.Name != name {
			t.Errorf("%q came back as %+v", name, token)
		}
	}
}

func TestABadFileIsRefusedWithItsLine(t *testing.T) {
	dir := t.TempDir()
	for text, want := range map[string]string{
		"format: 1\ntokens: !x y":                               "tokens.yaml:2: the tag",
		"format: 1\ntokens:\n- {name: a, role: boss}":           "tokens.yaml:3: token \"a\" has the unknown role",
		"format: 1\ntokens:\n- {name: a, role: amf, sha256: 1}": "tokens.yaml:3: the sha256",
		"": "tokens.yaml:1: the file is empty",
	} {
		if err := os.WriteFile(filepath.Join(dir, TokensFile), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := LoadTokens(dir); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func TestRevokingANameEndsEveryTokenThatHasIt(t *testing.T) {
	tokens := Tokens{Tokens: []Token{{"desk", Admin, digest("one"), ""}, {"other", Admin, digest("two"), ""}, {"desk", Admin, digest("three"), ""}}}
	if err := tokens.Revoke("desk"); err != nil || len(tokens.Tokens) != 1 || tokens.Tokens[0].Name != "other" {
		t.Errorf("%+v are left, %v", tokens.Tokens, err)
	}
}

// Bug 991.
func TestCatchingUpEndsATieOfTwoLists(t *testing.T) {
	dir := t.TempDir()
	var lists []*Tokens
	for _, name := range []string{"one", "two"} {
		list := &Tokens{Revision: 1}
		secret, err := list.Add(name, Reader)
		list.NoteIssued(secret)
		if err != nil || list.Save(dir) != nil {
			t.Fatal("the list was not made:", err)
		}
		lists = append(lists, list)
	}
	for range 2 {
		revision, err := CatchUp(dir, lists...)
		merged, unread := LoadTokens(dir)
		if err != nil || unread != nil || revision != 2 || len(merged.Tokens) != 2 {
			t.Errorf("the directory has %+v: %v, %v", merged, err, unread)
		}
	}
}
