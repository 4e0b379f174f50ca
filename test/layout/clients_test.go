package layout

import (
	"go/ast"
	"testing"
)

// Bug 4008. A client keeps its copy of the federation file through upgrades, so only a node knows the level.
func TestNoClientGoesByTheLevelInItsFile(t *testing.T) {
	for _, pkg := range []string{"operator/api/client", "operator/webhook", "texts/smpp", "usage/charging"} {
		c := check(t, pkg)
		for _, file := range c.files {
			ast.Inspect(file, func(n ast.Node) bool {
				if s, ok := n.(*ast.SelectorExpr); ok && (s.Sel.Name == "AtLevel" || s.Sel.Name == "LevelInForce") {
					t.Errorf("%v asks its own file for the level", c.positions.Position(s.Pos()))
				}
				return true
			})
		}
	}
}
