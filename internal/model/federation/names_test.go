package federation_test

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"baton/internal/base/yamlfile"
	"baton/internal/model/federation"
)

type nameServer map[string][]string

func (s nameServer) LookupNetIP(_ context.Context, _, host string) (found []netip.Addr, err error) {
	for _, text := range s[host] {
		found = append(found, netip.MustParseAddr(text))
	}
	if found == nil {
		return nil, errors.New("no such host")
	}
	return found, nil
}

func TestANodeFollowsItsNameAndOutlastsTheNameServer(t *testing.T) {
	watcher := federation.Watcher{Path: filepath.Join(t.TempDir(), federation.FileName)}
	if err := os.WriteFile(watcher.Path, []byte(strings.Replace(written, "10.0.0.2:", "sky.example:", 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	last, err := federation.Parse("file", []byte(written))
	if err != nil {
		t.Fatal(err)
	}
	adopt := func(next *federation.Topology) error {
		last = next
		return nil
	}
	for _, step := range []struct {
		answer []string
		want   string
	}{
		{nil, "255.255.255.255:17000"},
		{[]string{"::ffff:192.0.2.9"}, "192.0.2.9:17000"},
		{nil, "192.0.2.9:17000"},
		{[]string{"192.0.2.2", "192.0.2.1"}, "192.0.2.1:17000"},
	} {
		watcher.LookUpNow(nameServer{"sky.example": step.answer})
		if err := watcher.Check(last, adopt); err != nil {
			t.Fatal(err)
		}
		if got := last.Node(last.Nodes()[1]).Address.String(); got != step.want || (watcher.Unresolved == nil) != (step.answer != nil) {
			t.Errorf("with %v the node is at %s, want %s; %v", step.answer, got, step.want, watcher.Unresolved)
		}
	}
	text, err := yamlfile.Encode(last.File)
	if err != nil || !strings.Contains(string(text), "sky.example:17000") {
		t.Errorf("the name was lost: %v\n%s", err, text)
	}
}

// Bug 411.
func TestANameThatLeadsToLoopbackIsNamedAsTheCause(t *testing.T) {
	named, err := federation.Parse("file", []byte(strings.Replace(written, "10.0.0.2:", "sky.example:", 1)))
	if err != nil {
		t.Fatal(err)
	}
	for _, answer := range [][]string{{"127.0.1.1"}, {"127.0.1.1", "192.0.2.9"}} {
		resolved, warning := named.Resolve(t.Context(), nameServer{"sky.example": answer}, named)
		for _, got := range []error{warning, resolved.CheckBound(resolved.Nodes()[1])} {
			if strings.Contains(fmt.Sprint(got), "loopback address 127.0.1.1") != (len(answer) == 1) {
				t.Errorf("with %v: %v", answer, got)
			}
		}
	}
}
