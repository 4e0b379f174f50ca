package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// listCommands notes every command below a path, as the binary's shell completion lists them.
func (t *timer) listCommands(ctx context.Context, path []string) error {
	out, err := t.command(ctx, "", slices.Concat([]string{"__complete"}, path, []string{""})...).Output()
	if err != nil {
		return err
	}
	isLeaf := true
	for line := range strings.Lines(string(out)) {
		name, _, described := strings.Cut(line, "\t")
		if !described || name == "help" || name == "completion" || strings.HasPrefix(name, "-") {
			continue
		}
		isLeaf = false
		if err := t.listCommands(ctx, slices.Concat(path, []string{name})); err != nil {
			return err
		}
	}
	if isLeaf {
		t.timed[strings.Join(path, " ")] = false
	}
	return nil
}

// listRoutes notes every route of a running node's OpenAPI description.
func (t *timer) listRoutes(ctx context.Context) error {
	out, err := t.request(ctx, "", http.MethodGet, "/openapi.json", "")
	if err != nil {
		return err
	}
	var description struct {
		Paths map[string]map[string]json.RawMessage
	}
	err = json.Unmarshal([]byte(out), &description)
	for path, methods := range description.Paths {
		for method := range methods {
			t.timed[strings.ToUpper(method)+" "+path] = false
		}
	}
	return err
}

// markTimed marks the command or route with which an action begins.
func (t *timer) markTimed(action string) {
	for name := range t.timed {
		if strings.HasPrefix(action+" ", name+" ") || strings.HasPrefix(action, name+"?") {
			t.timed[name] = true
		}
	}
}

func (t *timer) verdict() error {
	missed := slices.DeleteFunc(slices.Sorted(maps.Keys(t.timed)), func(name string) bool { return t.timed[name] })
	if t.failures+len(missed) > 0 {
		return fmt.Errorf("%d steps failed, and the scripts lack %d commands and routes: %s", t.failures, len(missed), strings.Join(missed, ", "))
	}
	return nil
}
