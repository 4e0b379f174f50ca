package layout

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"path/filepath"
	"strings"
	"testing"
)

// parts lists, by package, the types that state an invariant of their own fields. A reader can check that only if nothing else assigns them.
var parts = map[string]string{
	"phone": "monitor timers unwritten changedBooks usageReporter recordQueue troubleQueue reportWindow wallet sources strangerFilter recent",
	"control/home": "subscribers sessions feeds addresses directory plans bundles profiles notices allowances topUps barriers holds " +
		"assignments books consumers claims authentication mobility provisioning reanchoring rehoming",
}

// checked is a package with the types that it declares itself. Its imports are not read.
type checked struct {
	positions *token.FileSet
	files     []*ast.File
	scope     *types.Scope
	uses      map[*ast.Ident]types.Object
}

func check(t *testing.T, pkg string) checked {
	t.Helper()
	names, err := filepath.Glob("../../internal/" + pkg + "/*.go")
	if err != nil {
		t.Fatal(err)
	}
	c := checked{positions: token.NewFileSet(), uses: map[*ast.Ident]types.Object{}}
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		file, err := parser.ParseFile(c.positions, name, nil, 0)
		if err != nil {
			t.Fatal(err)
		}
		c.files = append(c.files, file)
	}
	lenient := types.Config{Error: func(error) {}}
	result, _ := lenient.Check(pkg, c.positions, c.files, &types.Info{Uses: c.uses}) // every import is an error
	c.scope = result.Scope()
	return c
}

// targets returns what a statement or a call of a built-in function changes.
func targets(n ast.Node) []ast.Expr {
	switch n := n.(type) {
	case *ast.AssignStmt:
		return n.Lhs
	case *ast.IncDecStmt:
		return []ast.Expr{n.X}
	case *ast.CallExpr:
		if name := types.ExprString(n.Fun); name == "delete" || name == "clear" {
			return n.Args[:1]
		}
	}
	return nil
}

// partOf returns the innermost part that a target lies in, or "".
func (c checked) partOf(target ast.Expr, owners map[types.Object]string) string {
	switch e := target.(type) {
	case *ast.IndexExpr:
		return c.partOf(e.X, owners)
	case *ast.SelectorExpr:
		if part := owners[c.uses[e.Sel]]; part != "" {
			return part
		}
		return c.partOf(e.X, owners)
	}
	return ""
}

func TestOnlyAPartsOwnMethodsAssignItsFields(t *testing.T) {
	for pkg, names := range parts {
		c, owners := check(t, pkg), map[types.Object]string{}
		for _, part := range strings.Fields(names) {
			for field := range c.scope.Lookup(part).Type().Underlying().(*types.Struct).Fields() {
				owners[field] = part
			}
		}
		for _, file := range c.files {
			for _, decl := range file.Decls {
				var receiver string
				if f, ok := decl.(*ast.FuncDecl); ok && f.Recv != nil {
					receiver = strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")
				}
				for n := range ast.Preorder(decl) {
					for _, target := range targets(n) {
						if part := c.partOf(target, owners); part != "" && part != receiver {
							t.Errorf("%s changes %s: give %s a method for that", c.positions.Position(n.Pos()), types.ExprString(target), part)
						}
					}
				}
			}
		}
	}
}
