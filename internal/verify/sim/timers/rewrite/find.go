package main

import (
	"fmt"
	"go/ast"
	"go/constant"
	"go/token"
	"go/types"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// use is an expression that gives a timer's value.
type use struct {
	ast.Expr
	timer string // its name, or for a literal its file and line
	place string // an identifier that no other use in the package has
}

// findTimers lists a file's uses of timers, in order. A timer is a duration constant of the packet path,
// or a literal such as 2*time.Second. Units are not timers: those are constants whose names end in Unit,
// and literals that convert, as in n*time.Second or d.Round(time.Second).
func findTimers(file *ast.File, info *types.Info, positions *token.FileSet) (uses []use) {
	ast.PreorderStack(file, nil, func(n ast.Node, stack []ast.Node) bool {
		switch n := n.(type) {
		case *ast.GenDecl:
			return n.Tok == token.VAR
		case *ast.ArrayType:
			return false
		case ast.Expr:
			if !isConstantDuration(info.Types[n]) {
				return true
			}
			at := positions.Position(n.Pos())
			base := strings.TrimSuffix(filepath.Base(at.Filename), ".go")
			u := use{Expr: n, place: fmt.Sprintf("%s_%d", base, at.Offset)}
			c, constants := constantOf(n, info), durationsIn(n, info)
			switch {
			case isSentinel(info.Types[n]):
				return false
			case c != nil && onPacketPath(c.Pkg().Path()) && !strings.HasSuffix(c.Name(), "Unit"):
				u.timer = c.Pkg().Name() + "." + c.Name()
			case len(constants) == 0 || slices.ContainsFunc(constants, isNamed):
				return true
			case converts(stack, info):
				return false
			default:
				u.timer = fmt.Sprintf("%s/%s.go:%d", file.Name.Name, base, at.Line)
			}
			uses = append(uses, u)
			return false
		}
		return true
	})
	return uses
}

func isConstantDuration(v types.TypeAndValue) bool { return v.Value != nil && isDuration(v.Type) }

// isSentinel reports whether a constant stands for "never" or "unknown".
func isSentinel(v types.TypeAndValue) bool {
	d, _ := constant.Int64Val(v.Value)
	return time.Duration(d).Abs() > 365*24*time.Hour
}

func isDuration(t types.Type) bool {
	return t.String() == "time.Duration" || t.String() == internal+"base/mono.Time"
}

// isNamed tells a constant of the product from time.Second and its like.
func isNamed(c *types.Const) bool { return c.Pkg().Path() != "time" }

// constantOf returns the duration constant that an expression names, or nil.
func constantOf(n ast.Node, info *types.Info) *types.Const {
	if selector, ok := n.(*ast.SelectorExpr); ok {
		n = selector.Sel
	}
	name, _ := n.(*ast.Ident)
	c, ok := info.Uses[name].(*types.Const)
	if !ok || !isDuration(c.Type()) {
		return nil
	}
	return c
}

func durationsIn(e ast.Expr, info *types.Info) (constants []*types.Const) {
	for n := range ast.Preorder(e) {
		if c := constantOf(n, info); c != nil {
			constants = append(constants, c)
		}
	}
	return constants
}

// converts reports whether the literal below these nodes is a unit.
func converts(stack []ast.Node, info *types.Info) bool {
	for _, n := range slices.Backward(stack) {
		switch n := n.(type) {
		case *ast.ParenExpr:
		case *ast.BinaryExpr:
			return n.Op == token.MUL || n.Op == token.QUO || n.Op == token.REM
		case *ast.CallExpr:
			if !info.Types[n.Fun].IsType() {
				method, ok := n.Fun.(*ast.SelectorExpr)
				return ok && (method.Sel.Name == "Round" || method.Sel.Name == "Truncate")
			}
		default:
			return false
		}
	}
	return false
}
