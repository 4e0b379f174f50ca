// Command rewrite builds the simulation's test binary with timers that a seed can change:
//
//	go run ./internal/verify/sim/timers/rewrite bin/timers.test
//
// It finds the durations by their type, so it covers new ones. It changes copies of the sources, which go's -overlay puts in their place.
package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	internal   = "baton/internal/"
	simulation = internal + "verify/sim"
)

// packetPath lists the folders whose timers are changed. The leases' timers are in none of them.
var packetPath = []string{"dataplane", "gateway", "network/mesh", "node/driver", "phone", "protocol/frame", "protocol/radio", "usage/billing", "usage/meter"}

func onPacketPath(importPath string) bool {
	return slices.ContainsFunc(packetPath, func(folder string) bool { return strings.HasPrefix(importPath+"/", internal+folder+"/") })
}

// listed is what `go list` says of a package.
type listed struct {
	ImportPath, Dir, Export string
	GoFiles                 []string
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: rewrite TEST_BINARY")
	}
	if err := build(os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func build(binary string) (err error) {
	packages, err := list()
	if err != nil {
		return err
	}
	dir, err := os.MkdirTemp("", "timers")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	positions, replace := token.NewFileSet(), map[string]string{}
	exports := importer.ForCompiler(positions, "gc", func(path string) (io.ReadCloser, error) { return os.Open(packages[path].Export) })
	for _, p := range packages {
		if !onPacketPath(p.ImportPath) {
			continue
		}
		texts, err := rewritePackage(p, positions, exports)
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
	_, err = goTool("test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, simulation)
	return err
}

func goTool(args ...string) ([]byte, error) {
	command := exec.Command("go", args...)
	command.Stderr = os.Stderr
	return command.Output()
}

// list returns all that the simulation imports, by import path.
func list() (map[string]listed, error) {
	out, err := goTool("list", "-deps", "-export", "-json=ImportPath,Dir,Export,GoFiles", simulation)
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

// rewritePackage returns the new text of each file that uses a timer, by its path.
func rewritePackage(p listed, positions *token.FileSet, exports types.Importer) (map[string][]byte, error) {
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
		uses, path := findTimers(file, info, positions), positions.File(file.Pos()).Name()
		if len(uses) == 0 {
			continue
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		texts[path] = wrap(text, file, uses)
	}
	return texts, nil
}

// wrap puts a call round each use. Lines keep their numbers.
func wrap(text []byte, file *ast.File, uses []use) []byte {
	var out, declarations bytes.Buffer
	done := 0
	copyTo := func(at token.Pos) {
		offset := int(at - file.FileStart)
		out.Write(text[done:offset])
		done = offset
	}
	copyTo(file.Name.End())
	fmt.Fprintf(&out, "; import _timers %q", simulation+"/timers")
	for _, u := range uses {
		variable := "_timer_" + u.place
		fmt.Fprintf(&declarations, "var %s = _timers.Named(%q)\n", variable, u.timer)
		copyTo(u.Pos())
		fmt.Fprintf(&out, "_timers.Scale(%s, ", variable)
		copyTo(u.End())
		out.WriteString(")")
	}
	return slices.Concat(out.Bytes(), text[done:], declarations.Bytes())
}
