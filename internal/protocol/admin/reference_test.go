package admin

//go:generate go test -run TestTheReferenceIsCurrent -write-reference

import (
	"go/ast"
	"maps"
	"slices"
	"strings"
	"testing"

	"baton/internal/base/refdoc"
)

func TestTheReferenceIsCurrent(t *testing.T) {
	meanings := map[string]string{}
	for _, group := range refdoc.Nodes[*ast.GenDecl](t) {
		if !strings.HasPrefix(group.Doc.Text(), "The codes of warnings") {
			continue
		}
		for _, spec := range group.Specs {
			code := spec.(*ast.ValueSpec)
			meaning, documented := strings.CutPrefix(code.Doc.Text(), code.Names[0].Name+": ")
			if !documented {
				t.Errorf("%s needs a comment, after its name and a colon, that tells an operator what it means", code.Names[0])
			}
			meanings[refdoc.Literal(code.Values[0])] = meaning
		}
	}
	var page refdoc.Page
	page.Block("# Warnings")
	page.Block("Warnings appear in `baton status`, in the console, and in the metric `baton_warnings`. Each has a stable code, and a text that gives the details.")
	page.Table("Code", "What it means, and what to do")
	for _, code := range slices.Sorted(maps.Keys(meanings)) {
		page.Row(refdoc.Code(code), meanings[code])
	}
	page.Check(t, "../../../docs/reference/warnings.md")
}
