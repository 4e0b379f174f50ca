// Package layout checks the directions of imports between the folders of internal/.
package layout

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const prefix = "baton/internal/"

// layers lists the folders of internal/. Each may import only itself and those before it.
var layers = []string{"base", "model", "protocol", "replica", "network", "control", "dataplane", "node", "gateway", "tun", "phone", "edge", "operator", "verify"}

// strays gives the layer of each package that is filed by its subject, and not with the others of its layer.
var strays = map[string]string{
	"usage/balance": "control",
	"usage/billing": "control", "usage/meter": "dataplane", "usage/charging": "operator", "gateway/host": "tun", "gateway/egress": "tun",
	"history/event": "protocol", "history/assignment": "protocol", "history/eventstore": "node", "history/timeline": "operator",
	"texts/text": "protocol", "texts/sms": "protocol", "texts/smsc": "control", "texts/smpp": "operator",
}

type edge struct{ file, from, to string }

// imports returns every import of one internal package by another, leaving out tests.
func imports(t *testing.T) []edge {
	t.Helper()
	tree := os.DirFS("../../internal")
	var edges []edge
	err := fs.WalkDir(tree, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.ImportsOnly)
		if err != nil {
			return err
		}
		for _, spec := range file.Imports {
			imported, err := strconv.Unquote(spec.Path.Value)
			if err != nil {
				return err
			}
			to, internal := strings.CutPrefix(imported, prefix)
			if internal {
				edges = append(edges, edge{name, path.Dir(name), to})
			}
		}
		return nil
	})
	if err != nil || len(edges) == 0 {
		t.Fatalf("found %d imports: %v", len(edges), err)
	}
	return edges
}

func layerOf(pkg string) int {
	folder, _, _ := strings.Cut(pkg, "/")
	if layer, ok := strays[pkg]; ok {
		folder = layer
	}
	return slices.Index(layers, folder)
}

func TestAFolderImportsOnlyThoseAboveIt(t *testing.T) {
	for _, e := range imports(t) {
		from, to := layerOf(e.from), layerOf(e.to)
		switch {
		case from < 0 || to < 0:
			t.Errorf("%s imports %s, and one of them is in no layer", e.file, e.to)
		case to > from:
			t.Errorf("%s imports %s, which is below it", e.file, e.to)
		}
	}
}

const ownCopy = "the packet path keeps its own copy of the replicated state"

// forbidden lists imports that the order of the layers would allow. Each name stands for a package and all below it.
var forbidden = []struct{ from, to, why string }{
	{"control/home", "protocol/radio", "the access protocol ends in control/shard"},
	{"usage/billing", "protocol/admin", "the ledger knows nothing of the operator"},
	{"network/mesh", "protocol/admin", "the mesh knows nothing of the operator"},
	{"dataplane", "control", ownCopy},
	{"dataplane", "usage/billing", ownCopy},
	{"gateway", "control", ownCopy},
	{"gateway", "usage/billing", ownCopy},
	{"usage/meter", "control", ownCopy},
	{"usage/meter", "usage/billing", ownCopy},
}

func within(pkg, folder string) bool { return pkg == folder || strings.HasPrefix(pkg, folder+"/") }

func TestForbiddenImports(t *testing.T) {
	for _, e := range imports(t) {
		for _, rule := range forbidden {
			if within(e.from, rule.from) && within(e.to, rule.to) {
				t.Errorf("%s imports %s: %s", e.file, e.to, rule.why)
			}
		}
	}
}
