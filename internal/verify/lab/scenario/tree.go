package scenario

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v4"

	"baton/internal/base/yamlfile"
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

func (n *node) child(name string) *node {
	if i := slices.IndexFunc(n.items, func(c *node) bool { return c.name == name }); i >= 0 {
		return n.items[i]
	}
	return nil
}

// readTree parses one YAML document.
func (r *reader) readTree(text []byte) *node {
	root, fault := yamlfile.Parse(text)
	if fault != nil {
		r.failAt(fault.Line, "%s", fault.Text)
		return &node{line: 1}
	}
	return convert(root, "")
}

func convert(from *yaml.Node, name string) *node {
	n := &node{name: name, line: from.Line}
	switch {
	case yamlfile.IsNull(from):
	case from.Kind == yaml.SequenceNode:
		n.kind = list
		for _, item := range from.Content {
			n.items = append(n.items, convert(item, name))
		}
	case from.Kind == yaml.MappingNode:
		n.kind = mapping
		for key, value := range yamlfile.Entries(from) {
			item := convert(value, key.Value)
			item.line = key.Line
			n.items = append(n.items, item)
		}
	default:
		n.kind, n.text = scalar, from.Value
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
	value.setLine(0)
	r.set(root, path, value)
}

// set puts a value in the place that a path names.
func (r *reader) set(root *node, path string, value *node) {
	steps := strings.Split(path, ".")
	if steps[0] == "expect" {
		steps = strings.SplitN(path, ".", 2)
	}
	at := root
	for _, step := range steps {
		next := at.descend(step)
		if next == nil {
			r.fail(value, "%s: %s has no entry %q", path, at.name, step)
			return
		}
		at = next
	}
	name := at.name
	*at = *value
	at.name = name
}

// descend takes one step of an override's path: to a list's item, by index or name, or to a mapping's key, which it adds if need be.
// It returns nil for a scalar, or a list with no such item.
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
	n.kind = mapping
	if n.child(step) == nil {
		n.items = append(n.items, &node{name: step})
	}
	return n.child(step)
}

func (n *node) setLine(line int) {
	n.line = line
	for _, item := range n.items {
		item.setLine(line)
	}
}

// plain converts the tree to what the YAML encoder takes.
func (n *node) plain() *yaml.Node {
	switch n.kind {
	case nothing:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: "null"}
	case scalar:
		return plainText(n.text)
	}
	plain := &yaml.Node{Kind: yaml.SequenceNode}
	if n.kind == mapping {
		plain.Kind = yaml.MappingNode
	}
	for _, item := range n.items {
		if n.kind == mapping {
			plain.Content = append(plain.Content, plainText(item.name))
		}
		plain.Content = append(plain.Content, item.plain())
	}
	return plain
}

func plainText(text string) *yaml.Node {
	return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: text}
}
