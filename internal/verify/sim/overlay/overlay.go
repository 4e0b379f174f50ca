// Package overlay builds the simulation's test binary from edited copies of the product's sources, which go's -overlay puts in their place.
package overlay

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	internal = "baton/internal/"
	// Simulation is the simulation's import path.
	Simulation = internal + "verify/sim"
)

// Insert is text to put in a file. It has no line break, unless it goes at the end, so that lines keep their numbers.
type Insert struct {
	At   token.Pos
	Text string
}

// Editor returns what to put in a file. Inserts at one place keep their order.
type Editor func(file *ast.File, info *types.Info, positions *token.FileSet) []Insert

// listed is what `go list` says of a package.
type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

// Build writes the simulation's test binary, with each file of the packages in some folders of internal/ edited.
func Build(binary string, folders []string, edit Editor) (err error) {
	packages, err := list()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "overlay")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	positions, replace := token.NewFileSet(), map[string]string{}
	exports := importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })
	for _, p := range packages {
		if !slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(p.ImportPath+"/", internal+folder+"/") }) {
			continue
		}
		texts, err := rewritePackage(p, positions, exports, edit)
		if err != nil {
			return err
		}
		for path, text := range texts {
			replace[path] = filepath.Join(dir, fmt.Sprint(len(replace), ".go"))
			if err := os.WriteFile(replace[path], text, 0o644); err != nil {
				return err
			}
		}
	}
	overlay := filepath.Join(dir, "overlay.json")
	text, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return err
	}
	if err := os.WriteFile(overlay, text, 0o644); err != nil {
		return err
	}
	_, err = goTool("test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, Simulation)
	return err
}

func goTool(args ...string) ([]byte, error) {
	command := exec.Command("go", args...)
	command.Stderr = os.Stderr
	return command.Output()
}

// list returns all that the simulation imports, by import path.
func list() (map[string]listed, error) {
	out, err := goTool("list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", Simulation)
	if err != nil {
		return nil, err
	}
	packages := map[string]listed{}
	for decoder := json.NewDecoder(bytes.NewReader(out)); decoder.More(); {
		var p listed
		if err := decoder.Decode(&p); err != nil {
			return nil, err
		}
		packages[p.ImportPath] = p
	}
	return packages, nil
}

// rewritePackage returns the new text of each file that is edited, by its path.
func rewritePackage(p listed, positions *token.FileSet, exports types.Importer, edit Editor) (map[string][]byte, error) {
	var files []*ast.File
	for _, name := range p.GoFiles {
		file, err := parser.ParseFile(positions, filepath.Join(p.Dir, name), nil, 0)
		if err != nil {
			return nil, err
		}
		files = append(files, file)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := (&types.Config{Importer: exports}).Check(p.ImportPath, positions, files, info); err != nil {
		return nil, err
	}
	texts := map[string][]byte{}
	for _, file := range files {
		inserts, path := edit(file, info, positions), positions.File(file.Pos()).Name()
		if len(inserts) == 0 {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		texts[path] = insert(text, file, inserts)
	}
	return texts, nil
}

func insert(text []byte, file *ast.File, inserts []Insert) []byte {
	slices.SortStableFunc(inserts, func(a, b Insert) int { return cmp.Compare(a.At, b.At) })
	var out []byte
	done := 0
	for _, in := range inserts {
		offset := int(in.At - file.FileStart)
		out, done = append(append(out, text[done:offset]...), in.Text...), offset
	}
	return append(out, text[done:]...)
}
