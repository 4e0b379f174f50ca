// Command rewrite builds the simulation's test binary with state machines that count their work:
//
//	go run ./internal/verify/sim/loops/rewrite bin/loops.test
//
// It finds loops by their syntax, so it covers new ones.
package main

import (
	"fmt"
	"go/ast"
	"go/token"
	"go/types"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"baton/internal/verify/sim/overlay"
)

// replicated lists the folders whose code a log entry runs. Of base, only the unions are watched: a walk of a base/table is a loop of its caller's.
var replicated = []string{"base/wire", "control", "model/session", "protocol/admin", "protocol/peer", "protocol/stream", "usage/billing"}

// hooks gives what some functions must begin with.
var hooks = map[string]string{
	"shard.replicated.Apply": "defer _loops.Apply(entry, len(entry))();",
	"shard.Shard.apply":      "defer _loops.Apply(command, len(commands.Append(nil, command)))();",
	"wire.Union.Read":        "_loops.Reading(u.types, c.buf);",
}

// lazy lists the functions of packages slices, maps and sort that do not walk their arguments.
var lazy = []string{"All", "Backward", "BinarySearch", "BinarySearchFunc", "Chunk", "Clip", "Grow"}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: rewrite TEST_BINARY")
	}
	if err := overlay.Build(os.Args[1], replicated, edit); err != nil {
		log.Fatal(err)
	}
	for function := range hooks {
		log.Fatalf("%s was not found", function)
	}
}

// editor collects the inserts of one file.
type editor struct {
	file      *ast.File
	info      *types.Info
	positions *token.FileSet
	function  string
	labels    map[ast.Stmt]token.Pos
	inserts   []overlay.Insert
}

func edit(file *ast.File, info *types.Info, positions *token.FileSet) []overlay.Insert {
	e := &editor{file: file, info: info, positions: positions, labels: map[ast.Stmt]token.Pos{}}
	for _, declaration := range file.Decls {
		e.function = file.Name.Name
		if f, isFunction := declaration.(*ast.FuncDecl); isFunction {
			e.enter(f)
		}
		if file.Name.Name != "wire" {
			ast.Inspect(declaration, e.visit)
		}
	}
	if len(e.inserts) > 0 {
		e.insert(file.Name.End(), "; import _loops %q", overlay.Simulation+"/loops")
	}
	return e.inserts
}

func (e *editor) insert(at token.Pos, format string, args ...any) {
	e.inserts = append(e.inserts, overlay.Insert{At: at, Text: fmt.Sprintf(format, args...)})
}

func (e *editor) enter(f *ast.FuncDecl) {
	if f.Recv != nil {
		e.function += "." + strings.TrimPrefix(types.ExprString(f.Recv.List[0].Type), "*")
	}
	e.function += "." + f.Name.Name
	if hook, hooked := hooks[e.function]; hooked {
		e.insert(f.Body.Lbrace+1, "%s", hook)
		delete(hooks, e.function)
	}
}

// site declares one, and returns its variable.
func (e *editor) site(at token.Pos) string {
	p := e.positions.Position(at)
	name := filepath.Base(p.Filename)
	variable := fmt.Sprintf("_site_%s_%d", strings.TrimSuffix(name, ".go"), p.Offset)
	e.insert(e.file.FileEnd, "var %s = _loops.At(%q, \"%s/%s:%d\")\n", variable, e.function, e.file.Name.Name, name, p.Line)
	return variable
}

func (e *editor) visit(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.LabeledStmt:
		e.labels[n.Stmt] = n.Pos()
	case *ast.ForStmt:
		e.loop(n, n.Body)
	case *ast.RangeStmt:
		e.loop(n, n.Body)
	case *ast.CallExpr:
		for _, argument := range e.walked(n) {
			switch e.info.TypeOf(argument).Underlying().(type) {
			case *types.Slice, *types.Map:
				e.insert(argument.Pos(), "_loops.Walk(%s, ", e.site(argument.Pos()))
				e.insert(argument.End(), ")")
			}
		}
	}
	return true
}

func (e *editor) loop(loop ast.Stmt, body *ast.BlockStmt) {
	site := e.site(loop.Pos())
	start, labelled := e.labels[loop]
	if !labelled {
		start = loop.Pos()
	}
	e.insert(start, "%s.Begin(); ", site)
	e.insert(body.Lbrace+1, "%s.Turn();", site)
}

// walked returns the arguments that a built-in function, or one of the standard library, may go through from end to end.
func (e *editor) walked(call *ast.CallExpr) []ast.Expr {
	switch f := call.Fun.(type) {
	case *ast.Ident:
		_, builtIn := e.info.Uses[f].(*types.Builtin)
		if builtIn && (f.Name == "copy" || f.Name == "clear" || f.Name == "append" && call.Ellipsis.IsValid()) {
			return call.Args[len(call.Args)-1:]
		}
	case *ast.SelectorExpr:
		from := e.info.Uses[f.Sel].Pkg()
		if from != nil && slices.Contains([]string{"maps", "slices", "sort"}, from.Path()) && !slices.Contains(lazy, f.Sel.Name) {
			return call.Args
		}
	}
	return nil
}
