package scenario

import (
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/parser"
)

// node is YAML reduced to what a scenario needs: text, lists and maps, each with its line.
type node struct {
	kind  kind
	line  int    // zero if it came from an override
	name  string // the key that it stands under
	text  string
	items []*node // of a list or a map
}

type kind uint8

const (
	nothing kind = iota
	scalar
	list
	mapping
)

// maxNodes bounds a file once its aliases are expanded.
const maxNodes = 1_000_000

func (n *node) child(name string) *node {
	if i := slices.IndexFunc(n.items, func(c *node) bool { return c.name == name }); i >= 0 {
		return n.items[i]
	}
	return nil
}

// readTree parses one YAML document.
func (r *reader) readTree(text []byte) *node {
	file, err := parser.ParseBytes(text, 0)
	var bad yaml.Error
	switch {
	case errors.As(err, &bad):
		r.failAt(bad.GetToken().Position.Line, "%s", bad.GetMessage())
	case err != nil:
		r.failAt(1, "%v", err)
	case len(file.Docs) > 1 && file.Docs[1].Body != nil:
		r.failAt(file.Docs[1].Body.GetToken().Position.Line, "a scenario is one YAML document")
	case len(file.Docs) > 0 && file.Docs[0].Body != nil:
		return r.convert(file.Docs[0].Body, "", map[string]ast.Node{})
	}
	return &node{line: 1}
}

func (r *reader) convert(from ast.Node, name string, anchors map[string]ast.Node) *node {
	n := &node{name: name, line: from.GetToken().Position.Line}
	if r.nodes++; r.nodes > maxNodes {
		r.fail(n, "the file has more than %d values", maxNodes)
	}
	if r.err != nil {
		return n
	}
	switch v := from.(type) {
	case *ast.NullNode:
	case *ast.AnchorNode:
		key := v.Name.GetToken().Value
		delete(anchors, key)
		n = r.convert(v.Value, name, anchors)
		anchors[key] = v.Value
	case *ast.AliasNode:
		key := v.Value.GetToken().Value
		target, ok := anchors[key]
		if !ok {
			r.fail(n, "no anchor is named %q", key)
			break
		}
		delete(anchors, key) // so that it cannot contain itself
		n = r.convert(target, name, anchors)
		anchors[key] = target
	case *ast.SequenceNode:
		n.kind = list
		for _, item := range v.Values {
			n.items = append(n.items, r.convert(item, name, anchors))
		}
	case *ast.MappingNode:
		n.kind = mapping
		var merged []*node
		for _, entry := range v.Values {
			item := r.convert(entry.Value, entry.Key.GetToken().Value, anchors)
			item.line = entry.Key.GetToken().Position.Line
			if entry.Key.IsMergeKey() && item.kind == mapping {
				merged = append(merged, item.items...)
			} else {
				n.items = append(n.items, item)
			}
		}
		n.items = append(n.items, slices.DeleteFunc(merged, func(m *node) bool { return n.child(m.name) != nil })...)
	case *ast.StringNode, *ast.IntegerNode, *ast.FloatNode, *ast.BoolNode:
		n.kind, n.text = scalar, v.GetToken().Value
	default:
		r.fail(n, "%s: a YAML %s has no meaning in a scenario", name, strings.ToLower(from.Type().String()))
	}
	return n
}

// override applies one "path=value". A step of the path is a key, a place in a
// list from 0, or a group's name. Under `expect`, the rest of the path is one key.
func (r *reader) override(root *node, setting string) {
	path, text, ok := strings.Cut(setting, "=")
	if !ok || path == "" {
		r.failAt(0, "%q is not key=value", setting)
		return
	}
	inner := reader{Scenario: r.Scenario}
	value := inner.readTree([]byte(text))
	if inner.err != nil {
		r.failAt(0, "the value of %s is not YAML", path)
		return
	}
	steps := strings.Split(path, ".")
	if steps[0] == "expect" {
		steps = strings.SplitN(path, ".", 2)
	}
	at := root
	for _, step := range steps {
		next := at.descend(step)
		if next == nil {
			r.failAt(0, "%s: %s has no entry %q", path, at.name, step)
			return
		}
		at = next
	}
	value.name = at.name
	*at = *value
	at.forgetLines()
}

func (n *node) descend(step string) *node {
	if n.kind == list {
		for i, item := range n.items {
			if name := item.child("name"); step == strconv.Itoa(i) || name != nil && name.text == step {
				return item
			}
		}
		return nil
	}
	if n.kind == scalar {
		return nil
	}
	if n.kind = mapping; n.child(step) == nil {
		n.items = append(n.items, &node{name: step})
	}
	return n.child(step)
}

func (n *node) forgetLines() {
	n.line = 0
	for _, item := range n.items {
		item.forgetLines()
	}
}

// plain converts the tree to what the YAML encoder takes.
func (n *node) plain() any {
	switch n.kind {
	case scalar:
		return n.text
	case list:
		items := []any{}
		for _, item := range n.items {
			items = append(items, item.plain())
		}
		return items
	case mapping:
		items := yaml.MapSlice{}
		for _, item := range n.items {
			items = append(items, yaml.MapItem{Key: item.name, Value: item.plain()})
		}
		return items
	}
	return nil
}
