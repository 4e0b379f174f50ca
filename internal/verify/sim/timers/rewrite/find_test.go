package main

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"slices"
	"testing"
)

func TestTimersAreFoundAndUnitsAreNot(t *testing.T) {
	const source = `package leg
import "time"
const wait, twice, ageUnit = time.Second, 2 * wait, time.Millisecond
var gaps = []time.Duration{40 * time.Millisecond}
func f(d time.Duration, n int) bool {
	d = d.Round(time.Second) + time.Duration(n)*time.Second + 3*ageUnit + 1
	n = int(d / time.Duration(time.Millisecond))
	return d > wait/2+twice || d < time.Minute
}`
	positions := token.NewFileSet()
	file, err := parser.ParseFile(positions, "a.go", source, 0)
	if err != nil {
		t.Fatal(err)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := (&types.Config{Importer: importer.Default()}).Check(internal+"dataplane/leg", positions, []*ast.File{file}, info); err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, u := range findTimers(file, info, positions) {
		got = append(got, u.timer)
	}
	if want := []string{"leg/a.go:4", "leg.wait", "leg.twice", "leg/a.go:8"}; !slices.Equal(got, want) {
		t.Errorf("found %v, want %v", got, want)
	}
}
