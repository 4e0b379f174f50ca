// Package refdoc lets a package's test generate its page of docs/reference from the code, so that the page cannot go stale.
// `go generate ./...` writes the pages. In any other run the test fails if its page differs from the one on disk. Only tests import it.
package refdoc

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

var write = flag.Bool("write-reference", false, "write the package's page of docs/reference, instead of checking it")

// Page is a Markdown page that is being built.
type Page struct{ text strings.Builder }

// Block adds a heading or a paragraph.
func (p *Page) Block(text string) { fmt.Fprintf(&p.text, "\n%s\n", text) }

// Table begins a table with those columns.
func (p *Page) Table(columns ...string) {
	p.text.WriteString("\n")
	p.Row(columns...)
	p.text.WriteString(strings.Repeat("|---", len(columns)) + "|\n")
}

// Row adds a row to the last table.
func (p *Page) Row(cells ...string) {
	for _, cell := range cells {
		oneLine := strings.Join(strings.Fields(cell), " ")
		fmt.Fprintf(&p.text, "| %s ", strings.ReplaceAll(oneLine, "|", `\|`))
	}
	p.text.WriteString("|\n")
}

// Check fails the test unless the file at path holds the page. Under `go generate` it writes the file.
func (p *Page) Check(t *testing.T, path string) {
	t.Helper()
	want := "<!-- Generated from the code by `go generate ./...`. Do not edit. -->\n" + p.text.String()
	if *write {
		if err := os.WriteFile(path, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	got, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if string(got) != want {
		t.Errorf("docs/reference/%s does not match the code; run `go generate ./...`", filepath.Base(path))
	}
}

// Nodes returns the syntax nodes of one type in the package under test, with their comments, in the order of the source.
func Nodes[N ast.Node](t *testing.T) (nodes []N) {
	t.Helper()
	names, err := filepath.Glob("*.go")
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, nil, parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			if n, ok := node.(N); ok {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

// Literal returns the value of a string literal, or "" for any other expression.
func Literal(e ast.Expr) string {
	literal, ok := e.(*ast.BasicLit)
	if !ok || literal.Kind != token.STRING {
		return ""
	}
	value, _ := strconv.Unquote(literal.Value) // the parser has accepted it
	return value
}

// Code marks text as code.
func Code(text string) string { return "`" + text + "`" }
